package intake

import (
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/admission"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

// Every node keeps all the data, so disks of one size fill together. Each voter says in its reports
// when its disk is nearly full, and origins refuse writes before those reach the log. What is in the
// log runs everywhere, however full a disk is, so replicas cannot come to differ.
//
// Where voters have shares, a replica (R37) is as full as its fullest node. One share may fill before the others, and
// writes to those then go on. They still add to what is common on the full disks, so they too end once those run low.

const (
	// pacedWork is the work that an origin starts in a second while room is short. That is
	// 2 MiB of commands, or about twice as much of values that are rewritten.
	pacedWork = 32 << 20

	// tightSpeedup is how many times faster than that plain writes may go, while a small disk still has room.
	tightSpeedup = 8

	// Reads that take a slot may be this far ahead of their pace.
	readBurst = time.Second

	// choreOverdraft is the bytes of chores that a leader orders each time that the room for them runs out.
	// That ends some thousands of locks and sessions while an operator makes room.
	choreOverdraft = 256 << 10
)

// room is the space on the replicas' disks, and the turns that commands take while it is short.
type room struct {
	level machine.Room
	full  share.Spans // the bins that some replica stores on a disk that is not Ample

	writes, plainWrites, reads pacer
}

// A pacer is when the next command of some kind has its turn, on the monotonic clock.
type pacer time.Duration

// spend puts that off by the time that so much work takes at the pace.
func (p *pacer) spend(mono time.Duration, work int) {
	*p = pacer(max(time.Duration(*p), mono-peers.Beat) + time.Duration(work)*time.Second/pacedWork)
}

func (p pacer) isAfter(mono time.Duration) bool { return time.Duration(p) > mono }

// RoomFlags returns what a node's reports say of the room on its disk.
func RoomFlags(own machine.Room) wire.Flags {
	switch own {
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

// WatchRoom works out the room that the voters have, as far as they are heard. While a majority has
// enough, a minority with small disks runs out and stops, as it would after any other failure.
// Once the disks are filling together, the fullest decides, so that deletions take no voter out.
func (in *Intake) WatchRoom() {
	table := in.cfg.Peers
	in.room.level, in.room.full = machine.Ample, in.room.full[:0]
	scarce := table.CountVoters(table.ReplicaSaying(wire.DiskScarce))
	switch {
	case scarce == 0 || table.CountVoters(peers.Any)-scarce >= table.View().Majority():
		return
	case table.CountVoters(table.ReplicaSaying(wire.DiskExhausted)) > 0:
		in.room.level = machine.Exhausted
	case table.CountVoters(table.ReplicaSaying(wire.DiskLow)) > 0:
		in.room.level = machine.Low
	default:
		in.room.level = machine.Scarce
	}
	for _, m := range table.View().Members {
		if p := table.Get(m.Node); roster.ReplicaOf(m) != "" && p.Is(wire.DiskScarce) {
			in.room.full = append(in.room.full, m.Share.Span())
		}
	}
}

// hasRoomFor is LacksRoom for a client's write, which may keep clear of the full shares.
func (in *Intake) hasRoomFor(quote machine.Quote) bool {
	if in.room.level == machine.Ample { // To ask the quote is to parse.
		return true
	}
	return !in.LacksRoom(quote.NeedsRoom()) || in.room.level == machine.Scarce && quote.KeepsClearOf(in.room.full)
}

// Room returns what WatchRoom last found.
func (in *Intake) Room() machine.Room { return in.room.level }

// LacksRoom is the rule for all that is about to be logged, given how full the disks may be for it.
func (in *Intake) LacksRoom(needs machine.Room) bool { return in.room.level > needs }

// DisksAreFull reports whether writes are refused for want of space, and would be even if every voter
// that is silent came back with room. The stream gives way to nothing less, or a pause could cost its entries.
func (in *Intake) DisksAreFull() bool {
	if in.room.level == machine.Ample {
		return false
	}
	table := in.cfg.Peers
	return len(table.View().Voters)-table.CountVoters(table.ReplicaSaying(wire.DiskScarce)) < table.View().Majority()
}

// pace notes a write that starts. Even a deletion takes space, and news of a disk takes a few tenths of a second
// to reach the origins. At full speed, the writes that are still taken would use up the headroom in that time.
func (in *Intake) pace(mono time.Duration, t *ticket, excess int) {
	if !in.keepsToPace(t) {
		return
	}
	work, turns := admission.WorkPerByte*t.Size+excess, &in.room.writes
	if in.hasPlainPace(excess) {
		work /= tightSpeedup
		turns = &in.room.plainWrites
	}
	turns.spend(mono, work)
}

// isPaced reports whether a write with so much excess work must wait for its turn.
func (in *Intake) isPaced(mono time.Duration, t *ticket, excess int) bool {
	turns := in.room.writes
	if in.hasPlainPace(excess) {
		turns = in.room.plainWrites
	}
	return turns.isAfter(mono) && in.keepsToPace(t)
}

// hasPlainPace reports whether a write takes its turns apart from the rewrites of large values.
// A few of those use up a whole second, and would fail small writes although the disks have room.
func (in *Intake) hasPlainPace(excess int) bool { return in.room.level == machine.Ample && excess == 0 }

// keepsToPace spares light users, so that a flood cannot keep an operator from deleting.
func (in *Intake) keepsToPace(t *ticket) bool {
	return !in.bearsFullSpeed() && !t.IsRead && !in.IsLight(t.Quote.User())
}

// bearsFullSpeed is never true of a small disk: each byte is saved several times, and those in flight could outweigh its headroom.
func (in *Intake) bearsFullSpeed() bool {
	isTight := in.cfg.DiskTight != nil && in.cfg.DiskTight()
	return in.room.level == machine.Ample && !isTight
}

// PaceLoggedRead notes a read that takes a slot. Most are saved only in the log, which is cut short on a full disk.
// So those are never refused for good, but must not come faster than the cuts.
func (in *Intake) PaceLoggedRead(mono time.Duration, command []byte) {
	if in.room.level != machine.Ample {
		in.room.reads.spend(mono, admission.WorkPerByte*wire.CommandSize(len(command)))
	}
}

// HasRoomForLoggedRead reports whether a heavy user's read may take a slot. Such reads take half
// of the origin's room at most, so that they cannot crowd writes out.
func (in *Intake) HasRoomForLoggedRead(now awake.Time, mono time.Duration, stuck *wire.Write) bool {
	return in.cfg.Flight.Commands < MaxWrites/2 && in.hasWindow(now, stuck) && !in.room.reads.isAfter(mono+readBurst)
}

// ChoreRoom keeps a leader's chores to the room on the disks. They take turns apart from the clients' deletions.
type ChoreRoom struct {
	turns     pacer
	overdrawn int
}

// IsPaced reports whether the next chore must wait for its turn.
func (c *ChoreRoom) IsPaced(mono time.Duration) bool { return c.turns.isAfter(mono) }

// AdmitsChore charges for a chore of a size, or reports that it must be dropped. A later round finds it again.
func (in *Intake) AdmitsChore(mono time.Duration, c *ChoreRoom, needs machine.Room, size int) bool {
	if in.room.level == machine.Ample {
		c.overdrawn = 0
	}
	if in.LacksRoom(needs) {
		if c.overdrawn >= choreOverdraft {
			return false
		}
		c.overdrawn += size
	}
	if !in.bearsFullSpeed() {
		work := admission.WorkPerByte * size
		if in.hasPlainPace(0) {
			work /= tightSpeedup
		}
		c.turns.spend(mono, work)
	}
	return true
}
