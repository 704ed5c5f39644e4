package codec

import (
	"time"

	"github.com/perchdb/perch/internal/peer/codec/pb"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func packNotice(n *wire.Notice) *pb.Notice {
	return &pb.Notice{
		Number: n.Number, Author: uint64(n.Author), After: uint64(n.After),
		StopTime: int64(n.StopTime), ClockBound: int64(n.ClockBound), TrueTime: n.TrueTime,
	}
}

func unpackNotice(p *pb.Notice) wire.Notice {
	return wire.Notice{
		Number: p.GetNumber(), Author: wire.Author(p.GetAuthor()), After: wire.Slot(p.GetAfter()),
		StopTime: time.Duration(p.GetStopTime()), ClockBound: time.Duration(p.GetClockBound()), TrueTime: p.GetTrueTime(),
	}
}

func packAnnounced(a wire.Announced) *pb.Announced {
	return &pb.Announced{Notice: packNotice(&a.Notice), Keys: a.Keys}
}

func unpackAnnounced(p *pb.Announced) wire.Announced {
	return wire.Announced{Notice: unpackNotice(p.Notice), Keys: each(p.Keys, orNil)}
}

func packNoticeRun(r wire.NoticeRun) *pb.NoticeRun {
	return &pb.NoticeRun{Origin: uint64(r.Origin), From: r.From, Through: r.Through}
}

func unpackNoticeRun(p *pb.NoticeRun) wire.NoticeRun {
	return wire.NoticeRun{Origin: wire.Incarnation(p.Origin), From: p.From, Through: p.Through}
}
