package replica

import (
	"fmt"

	"github.com/perchdb/perch/internal/wire"
)

// Every node keeps all the data, so disks of one size fill together. Each voter says in its reports
// when its disk is nearly full, and origins refuse writes before those reach the log. What is in the
// log runs everywhere, however full a disk is, so replicas cannot come to differ.

// ErrDisksFull refuses a write for want of room on the voters' disks.
var ErrDisksFull = fmt.Errorf("%w: the cluster's disks are nearly full; delete keys, or give the nodes more space", ErrTryAgain)

// Room says how full a disk is.
type Room uint8

// The degrees, from the emptiest disk to the fullest.
const (
	Ample     Room = iota
	Scarce         // there is room only for writes that remove data
	Exhausted      // there is none for those either, since each adds to the stream
)

func (r Room) String() string { return [...]string{"ample", "scarce", "exhausted"}[r] }

func (r *Replica) roomFlags() wire.Flags {
	if r.cfg.DiskRoom == nil {
		return 0
	}
	switch r.cfg.DiskRoom() {
	case Scarce:
		return wire.DiskScarce
	case Exhausted:
		return wire.DiskScarce | wire.DiskExhausted
	default:
		return 0
	}
}

// clusterRoom returns the room that the voters have, as far as they are heard. While a majority has
// enough, a minority with small disks runs out and stops, as it would after any other failure.
// Once the disks are filling together, the fullest decides, so that deletions take no voter out.
func (r *Replica) clusterRoom() Room {
	scarce := r.countVoters(saying(wire.DiskScarce))
	switch {
	case scarce == 0 || r.countVoters(saying(0))-scarce >= r.chosen.view.Majority():
		return Ample
	case r.countVoters(saying(wire.DiskExhausted)) == 0:
		return Scarce
	}
	return Exhausted
}
