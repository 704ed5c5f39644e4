package sequence

import "github.com/perchdb/perch/internal/wire"

// A read that the gate refuses goes to another node. If the next one left only when that was
// back, a connection would make one read in each round trip. So the reads behind it are sent
// at once, to the same responder, as followers. Each answer is checked when its turn
// comes, and one that fails the check is thrown away. The read then starts afresh, as if it
// had never left.
//
// A follower's answer is used only if the read took effect after all before it (R20):
//
//   - The last read that another node answered was answered by the same incarnation, under a
//     lower serial number. That node keeps a connection's reads in the order of their numbers.
//   - No read that this node answered has shown a write that was revealed here after the
//     follower left. Such a read is made after the one before it is back, but its values had
//     been the same since before the follower left. So it could have been made in between.
//
// While the queue has a read that must leave, those that this node could answer go along too,
// since the first check hardly ever fails. The second is mostly for keys that only this
// node's region responds for.

// The number of commands that may be looked at for followers halves whenever answers are
// thrown away, and grows with each command that is done. That bounds the wasted reads to
// a few for each useful one.
const (
	minReach    = 16
	maxReach    = 1 << 15
	reachGrowth = 4
)

// A Serial places a forwarded read among all that one run of a responder has taken. The
// zero Serial is for an answer that came any other way.
type Serial struct {
	Responder wire.Incarnation
	Number    uint64
}

func (s Serial) follows(earlier Serial) bool {
	return s.Responder == earlier.Responder && s.Number > earlier.Number
}

// A journey is the part of a Place for a read that is with another node.
type journey struct {
	serial   *Serial // valid once the read has ended as Answered
	follower bool
	leftAt   uint64 // the gate's count of revealed writes, when a follower left
}

// forwarding is the part of a Queue for such reads.
type forwarding struct {
	// The first so many commands have gone to the responder, or stay here for their turn.
	responder wire.NodeID
	reached   int
	reach     int

	followers   int    // in the queue, back or not
	lastRefused uint64 // the number of the last read that the gate would have refused on arrival

	lastSerial Serial // of the last command that ended anywhere but at the gate
	shown      uint64 // the latest revealed write that the gate's answers may have shown
}

// Forwarded is for Command.Start to call when it has sent its read to a responder, and for
// Command.Follow likewise. The serial must be filled in before End.
func (q *Queue[C]) Forwarded(p *Place, responder wire.NodeID, serial *Serial) {
	p.serial = serial
	if p.follower {
		return
	}
	f := &q.forwarding
	f.responder = responder
	f.reached = 1
	f.lastRefused = max(f.lastRefused, p.number)
	if f.followers > 0 {
		f.reach = max(f.reach/2, minReach)
	}
}

// Followers returns about how many reads have left before their turn, and may yet be of use.
func (q *Queue[C]) Followers() int { return min(q.forwarding.followers, q.forwarding.reached) }

// sendFollowers goes as far as the next write.
func (q *Queue[C]) sendFollowers() {
	f := &q.forwarding
	for f.reached > 0 && f.reached < min(len(q.commands), f.reach) {
		c := q.commands[f.reached]
		switch c.place().Kind {
		case Write, Barrier:
			return
		case Read:
			if !q.sendFollower(c) {
				return
			}
		}
		f.reached++
	}
}

// sendFollower reports whether those behind a read may leave.
func (q *Queue[C]) sendFollower(c C) bool {
	f, p := &q.forwarding, c.place()
	if p.follower {
		if !p.finished {
			return false // it left behind a read that has since started afresh
		}
		q.withdraw(c)
	}
	local := q.gate.Allows(q.Now(), p.Keys)
	if local && f.lastRefused < q.commands[0].place().number {
		return true // or a busy connection would never come back to this node's own gate
	}
	p.follower = true
	p.leftAt = q.gate.Revealed()
	if !c.Follow(f.responder) {
		p.follower = false
		return local
	}
	f.followers++
	return true
}

// judgeFollower takes a follower that is back, and has come to the front. It either counts
// as started and finished from now on, or has never left.
func (q *Queue[C]) judgeFollower(c C) {
	f, p := &q.forwarding, c.place()
	inOrder := p.outcome == Answered && p.serial.follows(f.lastSerial)
	if !inOrder || f.shown > p.leftAt {
		q.withdraw(c)
		return
	}
	p.follower = false
	f.followers--
	q.started++
	q.doomed = max(q.doomed-1, 0)
	q.noteFinished(p)
}

func (q *Queue[C]) withdraw(c C) {
	p := c.place()
	p.journey = journey{}
	p.finished = false
	q.forwarding.followers--
	c.Withdraw()
}

// noteShown comes after the gate has let a read look at its keys.
func (q *Queue[C]) noteShown(hashes []uint64) {
	if f := &q.forwarding; f.followers > 0 {
		f.shown = max(f.shown, q.gate.LastRevealed(hashes))
	}
}

// noteAnsweredElsewhere comes after any command that was started, unless the gate answered it.
func (f *forwarding) noteAnsweredElsewhere(p *Place) {
	f.lastSerial = Serial{}
	if p.outcome == Answered && p.serial != nil {
		f.lastSerial = *p.serial
	}
}

func (f *forwarding) noteDequeued() {
	if f.reached > 0 {
		f.reached--
		f.reach = min(f.reach+reachGrowth, maxReach)
	}
}
