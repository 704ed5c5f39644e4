package codec

import (
	"time"

	"github.com/perchdb/perch/internal/codec/pb"
	"github.com/perchdb/perch/internal/wire"
)

func packTerms(t wire.Terms) *pb.Terms {
	if t.Plain() {
		return nil
	}
	return &pb.Terms{First: packPeer(t[0]), Second: packPeer(t[1])}
}

func unpackTerms(p *pb.Terms) wire.Terms {
	return wire.Terms{unpackPeer(p.GetFirst()), unpackPeer(p.GetSecond())}
}

func packDebt(d wire.Debt) *pb.Debt {
	return &pb.Debt{Node: string(d.Holder.Node), Incarnation: uint64(d.Holder.Incarnation), Terms: packTerms(d.Terms)}
}

func unpackDebt(p *pb.Debt) wire.Debt {
	holder := wire.Peer{Node: wire.NodeID(p.Node), Incarnation: wire.Incarnation(p.Incarnation)}
	return wire.Debt{Holder: holder, Terms: unpackTerms(p.Terms)}
}

func packLocalRenew(r *wire.LocalRenew) *pb.LocalRenew {
	return &pb.LocalRenew{Sent: int64(r.Sent), Length: int64(r.Length), Highest: uint64(r.Highest)}
}

func unpackLocalRenew(p *pb.LocalRenew) *wire.LocalRenew {
	return &wire.LocalRenew{Sent: time.Duration(p.Sent), Length: time.Duration(p.Length), Highest: wire.Slot(p.Highest)}
}

func packLocalGrant(g *wire.LocalGrant) *pb.LocalGrant {
	return &pb.LocalGrant{
		Holder: uint64(g.Holder), Sent: int64(g.Sent), Length: int64(g.Length),
		Floor: uint64(g.Floor), Ballot: packBallot(g.Ballot), Stutters: g.Stutters,
	}
}

func unpackLocalGrant(p *pb.LocalGrant) *wire.LocalGrant {
	return &wire.LocalGrant{
		Holder: wire.Incarnation(p.Holder), Sent: time.Duration(p.Sent), Length: time.Duration(p.Length),
		Floor: wire.Slot(p.Floor), Ballot: unpackBallot(p.Ballot), Stutters: p.Stutters,
	}
}
