package codec

import (
	"github.com/perchdb/perch/internal/codec/pb"
	"github.com/perchdb/perch/internal/wire"
)

func packParcelName(n wire.ParcelName) *pb.ParcelName {
	return &pb.ParcelName{Origin: uint64(n.Origin), Number: n.Number}
}

func unpackParcelName(p *pb.ParcelName) wire.ParcelName {
	return wire.ParcelName{Origin: wire.Incarnation(p.GetOrigin()), Number: p.GetNumber()}
}

func packOmission(o wire.Omission) *pb.Omission {
	return &pb.Omission{Index: int64(o.Index), Parcel: packParcelName(o.Parcel)}
}

func unpackOmission(p *pb.Omission) wire.Omission {
	return wire.Omission{Index: int(p.Index), Parcel: unpackParcelName(p.Parcel)}
}
