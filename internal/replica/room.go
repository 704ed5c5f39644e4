package replica

import (
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/admission"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Every node keeps all the data, so disks of one size fill together. Each voter says in its reports
// when its disk is nearly full, and origins refuse writes before those reach the log. What is in the
// log runs everywhere, however full a disk is, so replicas cannot come to differ.

// pacedWork is the work that an origin starts in a second while room is short. That is
// 2 MiB of commands, or about twice as much of values that are rewritten.
const pacedWork = 32 << 20

// tightSpeedup is how many times faster than that plain writes may go, while a small disk still has room.
const tightSpeedup = 8

func (r *Replica) roomFlags() wire.Flags {
	if r.cfg.DiskRoom == nil {
		return 0
	}
	switch r.cfg.DiskRoom() {
	case machine.Scarce:
		return wire.DiskScarce
	case machine.Exhausted:
		return wire.DiskScarce | wire.DiskExhausted
	default:
		return 0
	}
}

// clusterRoom returns the room that the voters have, as far as they are heard. While a majority has
// enough, a minority with small disks runs out and stops, as it would after any other failure.
// Once the disks are filling together, the fullest decides, so that deletions take no voter out.
func (r *Replica) clusterRoom() machine.Room {
	scarce := r.countVoters(saying(wire.DiskScarce))
	switch {
	case scarce == 0 || r.countVoters(saying(0))-scarce >= r.chosen.view.Majority():
		return machine.Ample
	case r.countVoters(saying(wire.DiskExhausted)) == 0:
		return machine.Scarce
	}
	return machine.Exhausted
}

// disksAreFull reports whether writes are refused for want of space, and would be even if every voter
// that is silent came back with room. The stream gives way to nothing less, or a pause could cost its entries.
func disksAreFull(r *Replica) bool {
	if r.life.room == machine.Ample {
		return false
	}
	view := r.chosen.view
	return len(view.Voters)-r.countVoters(saying(wire.DiskScarce)) < view.Majority()
}

// pace notes a write that starts. Even a deletion takes space, and news of a disk takes a few tenths of a second
// to reach the origins. At full speed, the writes that are still taken would use up the headroom in that time.
func (r *Replica) pace(t *ticket) {
	if !r.keepsToPace(t) {
		return
	}
	work := admission.WorkPerByte*t.size + t.reserved
	until := &r.intake.pacedUntil
	if r.hasPlainPace(t.reserved) {
		work /= tightSpeedup
		until = &r.intake.plainPacedUntil
	}
	*until = max(*until, r.now.Mono-beat) + time.Duration(work)*time.Second/pacedWork
}

// isPaced reports whether a write with so much excess work must wait for its turn.
func (r *Replica) isPaced(t *ticket, excess int) bool {
	until := r.intake.pacedUntil
	if r.hasPlainPace(excess) {
		until = r.intake.plainPacedUntil
	}
	return r.now.Mono < until && r.keepsToPace(t)
}

// hasPlainPace reports whether a write takes its turns apart from the rewrites of large values.
// A few of those use up a whole second, and would fail small writes although the disks have room.
func (r *Replica) hasPlainPace(excess int) bool { return r.life.room == machine.Ample && excess == 0 }

// keepsToPace spares light users, so that a flood cannot keep an operator from deleting. On a small
// disk, writes never go at full speed: each byte is saved several times, and those in flight could outweigh its headroom.
func (r *Replica) keepsToPace(t *ticket) bool {
	tight := r.cfg.DiskTight != nil && r.cfg.DiskTight()
	if r.life.room == machine.Ample && !tight {
		return false
	}
	return !t.read && !r.intake.accounts.IsLight(t.quote.User())
}
