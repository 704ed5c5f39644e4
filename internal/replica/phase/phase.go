// Package phase says how far a process has come, and what it may therefore do.
//
//	Empty ──► Joining ──► CatchingUp ──► Joined
//
// A process never goes back along that line. From any phase with data it may be Frozen for a while, or Stopped for good.
//
//	             MayFollow   MayPropose   MayVote   MayGrant   MayAnswer
//	Empty
//	Joining      yes                                           yes
//	CatchingUp   yes         yes                               yes
//	Joined       yes         yes          yes       yes        yes
//	Frozen                                                     yes
//	Stopped                                       to itself
//
// Each is only one of the conditions. To vote, a node must also be a voter, and to answer a read it needs a lease.
package phase

import "github.com/perchdb/perch/internal/protocol/wire"

// A Phase is where a process stands.
type Phase uint8

const (
	// Empty has neither founded a cluster nor got a snapshot of one. It has no view, and only listens and reports.
	Empty Phase = iota

	// Joining has data. A disk may be an old copy that passes every checksum, so no start is
	// trusted: the process first asks the others to choose its Join in the log (R13).
	Joining

	// CatchingUp has seen its Join chosen, and has yet to save the log through that slot.
	CatchingUp

	// Joined has saved it, and plays its full part.
	Joined

	// Frozen was sealed by a forced recovery. It takes no part in its era again, and goes on if the recovery starts another (R14).
	Frozen

	// Stopped has found that its log has forked. It hears nothing, changes nothing and answers no client.
	// It stays up to say why, to its operator and to its peers (R21).
	Stopped
)

// State is the phase of one process.
//
// Invariant: reached <= Joined, and joinSlot is set if and only if reached >= CatchingUp.
type State struct {
	reached  Phase
	joinSlot wire.Slot
	isFrozen func() bool
	stop     *wire.Stop
}

// New returns the State of a process that has yet to read its disk. Package recovery decides when it is frozen.
func New(isFrozen func() bool) State { return State{isFrozen: isFrozen} }

// Current returns the phase.
func (s *State) Current() Phase {
	switch {
	case s.stop != nil:
		return Stopped
	case s.isFrozen():
		return Frozen
	}
	return s.reached
}

// MayFollow reports whether the process may receive the log, promise and lead in the ordinary way.
func (s *State) MayFollow() bool {
	p := s.Current()
	return p == Joining || p == CatchingUp || p == Joined
}

// MayPropose reports whether the log would take the process's writes. It ignores those of one whose Join it lacks.
func (s *State) MayPropose() bool {
	p := s.Current()
	return p == CatchingUp || p == Joined
}

// MayVote reports whether the process may say that it has joined, and so count toward the majority that replaces a leader (R13, R14).
func (s *State) MayVote() bool { return s.Current() == Joined }

// MayGrant reports whether the process may grant leases. Before it has caught up, its floors could be too low (R2, R13).
// One that has stopped since then hears and sends no renewal, so it can grant only to itself.
func (s *State) MayGrant() bool { return s.HasJoined() && !s.IsFrozen() }

// MayAnswer reports whether the process may answer clients from its own data (R21).
func (s *State) MayAnswer() bool { return !s.IsEmpty() && !s.IsStopped() }

// IsEmpty reports whether the process has no data.
func (s *State) IsEmpty() bool { return s.reached == Empty }

// IsFrozen reports whether a recovery has sealed the process. It may have stopped since.
func (s *State) IsFrozen() bool { return s.isFrozen() }

// IsStopped reports whether the process must never serve again.
func (s *State) IsStopped() bool { return s.stop != nil }

// HasJoined reports whether the process has ever been Joined. It may be Frozen or Stopped now.
func (s *State) HasJoined() bool { return s.reached == Joined }

// JoinSlot returns a slot at or after the process's Join, or zero until it has seen that chosen.
func (s *State) JoinSlot() wire.Slot { return s.joinSlot }

// WhyStopped returns nil unless the process is Stopped.
func (s *State) WhyStopped() *wire.Stop { return s.stop }

// NoteData follows a checkpoint: from the disk, from a founding, or from a snapshot at any later time.
func (s *State) NoteData() { s.reached = max(s.reached, Joining) }

// NoteJoinChosen moves on to CatchingUp.
func (s *State) NoteJoinChosen(slot wire.Slot) {
	assert(s.reached == Joining, "a process with data joins once (R13)")
	if slot != 0 { // A checkpoint that names this process before the first slot shows no Join.
		s.reached, s.joinSlot = CatchingUp, slot
	}
}

// NoteSaved is told through which slot the log is on disk. It reports whether that has moved the process on to Joined.
func (s *State) NoteSaved(through wire.Slot) (hasJoined bool) {
	if s.reached != CatchingUp || through < s.joinSlot {
		return false
	}
	assert(!s.isFrozen(), "a frozen process does not join, since that would lift its seal (R14)")
	s.reached = Joined
	return true
}

// Stop moves to Stopped.
func (s *State) Stop(why *wire.Stop) {
	assert(why != nil && s.stop == nil, "a process stops once, and keeps its first reason (R21)")
	s.stop = why
}

func assert(holds bool, invariant string) {
	if !holds {
		panic("phase: broken invariant: " + invariant)
	}
}
