package codec

import (
	"github.com/perchdb/perch/internal/peer/codec/pb"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func packOmissions(omissions []wire.Omission) (packed []*pb.Omission) {
	for _, o := range omissions {
		packed = append(packed, &pb.Omission{Index: o.Index, Digest: o.Digest[:]})
	}
	return packed
}

func unpackOmissions(packed []*pb.Omission) (omissions []wire.Omission) {
	for _, p := range packed {
		omissions = append(omissions, wire.Omission{Index: p.Index, Digest: unpackDigest(p.Digest)})
	}
	return omissions
}

// unpackDigest turns one of the wrong length into one that no bytes have.
func unpackDigest(p []byte) (d wire.Digest) {
	if len(p) == len(d) {
		d = wire.Digest(p)
	}
	return d
}
