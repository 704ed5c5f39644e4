package codec

import (
	"slices"

	"github.com/perchdb/perch/internal/peer/codec/pb"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func packSignature(s wire.Signature) *pb.Signature {
	return &pb.Signature{
		Node: string(s.Node), Key: s.Key, Era: uint64(s.Era), Version: s.Version,
		Slot: uint64(s.Slot), Digest: s.Digest, Mac: s.MAC[:],
	}
}

func unpackSignature(p *pb.Signature) wire.Signature {
	s := wire.Signature{
		Node: wire.NodeID(p.Node), Key: p.Key, Era: wire.Era(p.Era), Version: p.Version,
		Slot: wire.Slot(p.Slot), Digest: p.Digest,
	}
	copy(s.MAC[:], p.Mac)
	return s
}

func packProof(p *wire.Proof) *pb.Proof {
	return &pb.Proof{Signatures: each(p.Signatures, packSignature), Serves: p.Serves, Voters: names[string](p.Voters)}
}

func unpackProof(p *pb.Proof) *wire.Proof {
	return &wire.Proof{Signatures: each(p.Signatures, unpackSignature), Serves: p.Serves, Voters: names[wire.NodeID](p.Voters)}
}

func packStop(s *wire.Stop) *pb.Stop {
	p := &pb.Stop{Slot: uint64(s.Slot), Digest: s.Digest}
	if s.Signature != nil {
		p.Signature = packSignature(*s.Signature)
	}
	if f := s.Undecided; f != nil {
		p.Sides = f.Sides[:]
		p.Round = f.Round
	}
	return p
}

func unpackStop(p *pb.Stop) *wire.Stop {
	s := &wire.Stop{Slot: wire.Slot(p.Slot), Digest: p.Digest}
	if p.Signature != nil {
		s.Signature = new(unpackSignature(p.Signature))
	}
	if len(p.Sides) == 2 {
		s.Undecided = &wire.Fork{Sides: [2]uint64(p.Sides), Round: p.Round}
	}
	return s
}

// unpackRemoved also reads checkpoints of disk format 4, which kept only the addresses that names had lost.
func unpackRemoved(p *pb.Checkpoint) []wire.NodeID {
	removed := names[wire.NodeID](p.Removed)
	if len(removed) > 0 {
		return removed
	}
	for _, former := range p.FormerAddresses {
		isMember := slices.ContainsFunc(p.Members, func(m *pb.Member) bool { return m.Node == former.Node })
		if node := wire.NodeID(former.Node); !isMember && !slices.Contains(removed, node) {
			removed = append(removed, node)
		}
	}
	return removed
}
