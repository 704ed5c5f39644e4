package codec

import (
	"github.com/perchdb/perch/internal/peer/codec/pb"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func packFetch(f *wire.Fetch) *pb.Fetch {
	return &pb.Fetch{Attempt: uint64(f.Attempt), Burst: f.Burst, After: uint64(f.After), Through: uint64(f.Through), Bytes: f.Bytes}
}

func unpackFetch(p *pb.Fetch) *wire.Fetch {
	return &wire.Fetch{Attempt: wire.Era(p.Attempt), Burst: p.Burst, After: wire.Slot(p.After), Through: wire.Slot(p.Through), Bytes: p.Bytes}
}

func packPage(p *wire.Page, room *entryRoom) *pb.Page {
	return &pb.Page{Attempt: uint64(p.Attempt), Entries: room.packEntries(p.Entries), Ends: p.Ends, Trimmed: p.Trimmed}
}

func unpackPage(p *pb.Page) *wire.Page {
	return &wire.Page{Attempt: wire.Era(p.Attempt), Entries: unpackEntries(p.Entries), Ends: p.Ends, Trimmed: p.Trimmed}
}
