package codec

import (
	"slices"

	"github.com/perchdb/perch/internal/codec/pb"
	"github.com/perchdb/perch/internal/wire"
)

func packQuery(q *wire.Query) *pb.Query {
	p := &pb.Query{Reads: pointers[pb.Read](len(q.Reads))}
	for i, r := range q.Reads {
		*p.Reads[i] = pb.Read{Id: r.ID, Command: r.Command, Connection: r.Connection, Large: r.Large}
	}
	return p
}

func unpackQuery(p *pb.Query) *wire.Query {
	q := &wire.Query{Reads: slices.Grow([]wire.Read(nil), len(p.Reads))}
	for _, r := range p.Reads {
		q.Reads = append(q.Reads, wire.Read{ID: r.Id, Command: orNil(r.Command), Connection: r.Connection, Large: r.Large})
	}
	return q
}

func packAnswer(a *wire.Answer) *pb.Answer {
	p := &pb.Answer{Asker: uint64(a.Asker), Replies: pointers[pb.Reply](len(a.Replies))}
	for i, r := range a.Replies {
		*p.Replies[i] = pb.Reply{Id: r.ID, Verdict: uint32(r.Verdict), Bytes: r.Bytes, Serial: r.Serial}
	}
	return p
}

func unpackAnswer(p *pb.Answer) *wire.Answer {
	a := &wire.Answer{Asker: wire.Incarnation(p.Asker), Replies: slices.Grow([]wire.Reply(nil), len(p.Replies))}
	for _, r := range p.Replies {
		a.Replies = append(a.Replies, wire.Reply{ID: r.Id, Verdict: wire.ReadVerdict(r.Verdict), Bytes: orNil(r.Bytes), Serial: r.Serial})
	}
	return a
}

// pointers returns so many new values, for two allocations.
func pointers[T any](count int) []*T {
	values := make([]T, count)
	all := make([]*T, count)
	for i := range values {
		all[i] = &values[i]
	}
	return all
}
