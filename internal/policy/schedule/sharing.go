package schedule

import "time"

// SharedChain is the chain of every range.
const SharedChain = 0x5bd1e995

const (
	// keyTime is the guess at what a key will cost, when its write is ordered. Most cost a
	// thousandth of it, and one that has to be read from the disk about four times as much.
	keyTime = 250 * time.Microsecond

	// Commands cannot run for longer than the time that passes, so they count this many times
	// over. A user who takes over a quarter of the loop then has a growing backlog.
	loopShare = 4

	// A user whose backlog passes maxBacklog has a chain of its own for apartTime.
	maxBacklog = 125 * time.Millisecond
	apartTime  = time.Minute

	// apartBit tells the chain of user zero from the shared one.
	apartBit = 1 << 31
)

// Sharing decides which users share a chain.
//
// A chain runs in log order, so the users on it cannot take turns: a command that reads
// thousands of keys from the disk holds up every write behind it. But if each user had its own
// chain, the waits of a connection that reads two users' keys would add up (R20).
//
// So users share until one of them could delay the others. Each has a backlog, which shrinks
// as time passes. It grows by a guess when a write is ordered, since afterwards it is too late
// to take that write off the chain, and by the real cost when it runs.
type Sharing struct {
	users map[uint32]*sharer
}

type sharer struct {
	busyUntil  time.Duration
	apartUntil time.Duration
}

// Order takes a command that is being ordered on a chain, or on none if that is zero. It
// returns the chain to put in the log.
func (s *Sharing) Order(now time.Duration, user uint32, keys int, chain uint32) uint32 {
	u := s.of(user)
	u.add(now, keyTime*time.Duration(keys))
	if chain == 0 || now >= u.apartUntil {
		return chain
	}
	return (chain ^ user<<1 ^ apartBit) | 1 // never zero
}

// IsApart reports whether a user's commands could delay the others.
func (s *Sharing) IsApart(now time.Duration, user uint32) bool { return now < s.of(user).apartUntil }

// Charge takes the time that a user's command took to run.
func (s *Sharing) Charge(now time.Duration, user uint32, took time.Duration) {
	s.of(user).add(now, took*loopShare)
}

func (s *Sharing) of(user uint32) *sharer {
	if s.users == nil {
		s.users = map[uint32]*sharer{}
	}
	u := s.users[user]
	if u == nil {
		u = &sharer{}
		s.users[user] = u
	}
	return u
}

func (u *sharer) add(now, cost time.Duration) {
	u.busyUntil = max(u.busyUntil, now) + cost
	if u.busyUntil > now+maxBacklog {
		u.busyUntil = now + maxBacklog
		u.apartUntil = now + apartTime
	}
}
