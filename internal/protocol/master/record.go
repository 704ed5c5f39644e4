// Package master decides which node is each region's master, so that no change of master
// makes a stock client apply a write twice (R22).
//
//	record.go   what the log says, and how an entry changes it
//	keeper.go   what a node may conclude from its reads of the record: the rule and its argument
//	failure.go  replacing a master that has fallen silent
//	move.go     a master gives a region up by itself
//
// Any node takes any write, so a master is only the place to which sentinels send a region's
// clients. But several clients hang up when they hear of a new master, and send their
// unanswered writes again. So the old master must have answered all of theirs by then.
//
// The package has no goroutines, sockets or clock. Package sentinel runs it on real ones,
// and the simulator runs the same code on simulated ones.
package master

import (
	"cmp"
	"maps"
	"slices"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// State says whether a region has a master.
type State string

const (
	// Seated is the usual state, and the only one in which sentinels name the node.
	Seated State = "seated"

	// Closing means that the node is letting its clients go. It will name its successor itself.
	Closing State = "closing"

	// Vacant means that another node has given up on this one. It may reclaim the seat
	// until a successor has taken it.
	Vacant State = "vacant"
)

// A Seat says who is one region's master. The zero Term stands for a region that has never had one.
type Seat struct {
	Region  string      `json:"region"`
	Node    wire.NodeID `json:"node"`
	Address string      `json:"address"` // of the node's client port
	State   State       `json:"state"`
	Term    uint64      `json:"term"` // the record's Version when the seat last changed
}

// A Record is part of the replicated state. It is empty until some client asks a sentinel,
// so a cluster without Sentinel clients pays nothing. A Record is never changed.
type Record struct {
	Cluster uint64 `json:"cluster"` // see Of
	Version uint64 `json:"version"` // counts the changes
	Seats   []Seat `json:"seats"`   // sorted by region

	// Evicted has the Version at which each node last lost a vacant seat. From it, a node that was
	// away learns that it may have clients, even if it missed all of its time as a master.
	Evicted map[wire.NodeID]uint64 `json:"evicted,omitempty"`
}

// Of returns the record as it holds in a cluster. A backup brings another cluster's record along,
// whose seats would send this one's clients there.
func (r *Record) Of(cluster uint64) *Record {
	if r.Cluster == cluster {
		return r
	}
	return &Record{Cluster: cluster}
}

// Seat returns a region's seat, which has only its Region set if the record lacks it.
func (r *Record) Seat(region string) Seat {
	if i, found := r.find(region); found {
		return r.Seats[i]
	}
	return Seat{Region: region}
}

func (r *Record) find(region string) (int, bool) {
	return slices.BinarySearchFunc(r.Seats, region, func(s Seat, region string) int { return cmp.Compare(s.Region, region) })
}

// Apply returns the record after a log entry. Each of its seats states the Term that it replaces, and is
// ignored if the seat has changed since. So an entry may be late or repeated, and rivals may race.
func (r *Record) Apply(changes []Seat) *Record {
	next := &Record{Cluster: r.Cluster, Version: r.Version, Seats: slices.Clone(r.Seats), Evicted: maps.Clone(r.Evicted)}
	for _, seat := range changes {
		if seat.Term == next.Seat(seat.Region).Term {
			next.replace(seat)
		}
	}
	return next
}

func (r *Record) replace(seat Seat) {
	r.Version++
	seat.Term = r.Version
	i, found := r.find(seat.Region)
	if !found {
		r.Seats = slices.Insert(r.Seats, i, seat)
		return
	}
	if old := r.Seats[i]; old.State == Vacant && old.Node != seat.Node {
		if r.Evicted == nil {
			r.Evicted = map[wire.NodeID]uint64{}
		}
		r.Evicted[old.Node] = r.Version
	}
	r.Seats[i] = seat
}

// in returns the change that puts the seat in another state.
func (s Seat) in(state State) Seat {
	s.State = state
	return s
}

// givenTo returns the change that names a master.
func (s Seat) givenTo(c Candidate) Seat {
	s.Node = c.Node
	s.Address = c.Address
	return s.in(Seated)
}
