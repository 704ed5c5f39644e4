package codec

import (
	"time"

	"github.com/perchdb/perch/internal/peer/codec/pb"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func packListing(l *wire.Listing) *pb.Listing {
	distances := each(l.Distances, func(d wire.Distance) *pb.Distance {
		return &pb.Distance{Region: d.Region, RoundTrip: int64(d.RoundTrip)}
	})
	return &pb.Listing{
		Version: l.Version, Region: l.Region, Client: l.Client, Replica: l.Replica, Sentinel: l.Sentinel,
		Serving: l.Serving, Stopping: l.Stopping, Told: l.Told, Unnamed: l.Unnamed, Masters: l.Masters, Distances: distances,
	}
}

func unpackListing(p *pb.Listing) *wire.Listing {
	distances := each(p.Distances, func(d *pb.Distance) wire.Distance {
		return wire.Distance{Region: d.Region, RoundTrip: time.Duration(d.RoundTrip)}
	})
	return &wire.Listing{
		Version: p.Version, Region: p.Region, Client: p.Client, Replica: p.Replica, Sentinel: p.Sentinel,
		Serving: p.Serving, Stopping: p.Stopping, Told: p.Told, Unnamed: p.Unnamed, Masters: names[string](p.Masters), Distances: distances,
	}
}
