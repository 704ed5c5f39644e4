package replica

import (
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/admission"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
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
	case machine.Low:
		return wire.DiskScarce | wire.DiskLow
	case machine.Exhausted:
		return wire.DiskScarce | wire.DiskLow | wire.DiskExhausted
	default:
		return 0
	}
}

// clusterRoom returns the room that the voters have, as far as they are heard. While a majority has
// enough, a minority with small disks runs out and stops, as it would after any other failure.
// Once the disks are filling together, the fullest decides, so that deletions take no voter out.
func (r *Replica) clusterRoom() machine.Room {
	scarce := r.peers.CountVoters(peers.Saying(wire.DiskScarce))
	switch {
	case scarce == 0 || r.peers.CountVoters(peers.Any)-scarce >= r.chosen.view.Majority():
		return machine.Ample
	case r.peers.CountVoters(peers.Saying(wire.DiskExhausted)) > 0:
		return machine.Exhausted
	case r.peers.CountVoters(peers.Saying(wire.DiskLow)) > 0:
		return machine.Low
	}
	return machine.Scarce
}

// lacksRoom is the rule for all that is about to be logged, given how full the disks may be for it.
func (r *Replica) lacksRoom(needs machine.Room) bool {
	return r.life.room > needs
}

// disksAreFull reports whether writes are refused for want of space, and would be even if every voter
// that is silent came back with room. The stream gives way to nothing less, or a pause could cost its entries.
func disksAreFull(r *Replica) bool {
	if r.life.room == machine.Ample {
		return false
	}
	view := r.chosen.view
	return len(view.Voters)-r.peers.CountVoters(peers.Saying(wire.DiskScarce)) < view.Majority()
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
	r.spendTurns(until, work)
}

// spendTurns puts off the next turn of some kind of command by the time that so much work takes at the pace.
func (r *Replica) spendTurns(until *time.Duration, work int) {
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

// keepsToPace spares light users, so that a flood cannot keep an operator from deleting.
func (r *Replica) keepsToPace(t *ticket) bool {
	return !r.bearsFullSpeed() && !t.read && !r.intake.accounts.IsLight(t.quote.User())
}

// bearsFullSpeed is never true of a small disk: each byte is saved several times, and those in flight could outweigh its headroom.
func (r *Replica) bearsFullSpeed() bool {
	tight := r.cfg.DiskTight != nil && r.cfg.DiskTight()
	return r.life.room == machine.Ample && !tight
}

// paceLoggedRead notes a read that takes a slot. Most are saved only in the log, which is cut short on a full disk.
// So those are never refused for good, but must not come faster than the cuts.
func (r *Replica) paceLoggedRead(command []byte) {
	if r.life.room != machine.Ample {
		r.spendTurns(&r.reads.pacedUntil, admission.WorkPerByte*wire.CommandSize(len(command)))
	}
}

func (r *Replica) readsOutrunTheDisks() bool {
	const burst = time.Second
	return r.now.Mono+burst < r.reads.pacedUntil
}

// choreOverdraft is the bytes of chores that a leader orders each time that the room for them runs out.
// That ends some thousands of locks and sessions while an operator makes room.
const choreOverdraft = 256 << 10

// choreRoom keeps the leader's chores to the room on the disks. They take turns apart from the clients' deletions.
type choreRoom struct {
	pacedUntil time.Duration
	overdrawn  int
}

// admits charges for a chore, or reports that it must be dropped. A later round finds it again.
func (c *choreRoom) admits(r *Replica, chore []byte) bool {
	if r.life.room == machine.Ample {
		c.overdrawn = 0
	}
	if r.lacksRoom(r.cfg.Machine.ChoreNeedsRoom(chore)) {
		if c.overdrawn >= choreOverdraft {
			return false
		}
		c.overdrawn += len(chore)
	}
	if !r.bearsFullSpeed() {
		work := admission.WorkPerByte * len(chore)
		if r.hasPlainPace(0) {
			work /= tightSpeedup
		}
		r.spendTurns(&c.pacedUntil, work)
	}
	return true
}
