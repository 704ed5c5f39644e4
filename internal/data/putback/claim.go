package putback

import (
	"cmp"
	"errors"
	"slices"
	"time"
)

// ErrHungUp is the reply to a pop whose client has hung up before it.
var ErrHungUp = errors.New("ERR the connection was closed before this reply, so the pop's elements are put back: close it only after the last reply")

// knowledge is what a holder knows of a pop.
type knowledge uint8

const (
	inFlight knowledge = iota // its outcome will come
	inDoubt                   // the log must be asked
	taken                     // it has taken elements, which the claim has
	empty                     // it has taken none
	passed                    // its elements have gone to the client, or back to their key, or have been given up
)

// A Claim decides whether the elements of one attempt of a pop go to its client or back to their key. The pop's outcome
// and its client's departure come in either order, and on any goroutines.
//
//	inFlight ──Learn──► taken ──Deliver, or its pushes──► passed
//	   │  └────Learn──► empty
//	   └──Doubt──► inDoubt ──Learn, or the log's answer──► taken or empty
//
// Once it is abandoned it is its Queue's, and can no longer be delivered.
// A nil Claim stands for a command that is no pop, and does nothing.
type Claim struct {
	queue *Queue
	id    ID
	place uint64 // in the order in which the queue's claims were opened
	nonce []byte // nil unless it is from Queue.OpenOwn

	// These are under the queue's lock.
	pop         Pop
	state       knowledge
	abandonedAt time.Time // zero while its client waits
	reply       []byte    // only while taken
	sent        int       // bytes of the reply that may have reached the client
	isStray     bool      // see Strays
	weight      int       // toward its queue's being full

	// These belong to the queue's goroutine.
	pushes   []Push // nil until the first is sent; those that are over have no Args
	unpushed int
	hasLost  bool // it has been counted as given up
}

// Names returns the pop's names for an Escrow and for a History, if it is from Queue.OpenOwn.
func (c *Claim) Names() (_ ID, nonce []byte) { return c.id, c.nonce }

func (c *Claim) isOpen() bool      { return c.state < empty }
func (c *Claim) isAbandoned() bool { return !c.abandonedAt.IsZero() }

// locked does nothing for a nil Claim.
func (c *Claim) locked(do func()) {
	if c != nil {
		c.queue.mu.Lock()
		defer c.queue.mu.Unlock()
		do()
	}
}

// Learn takes the pop's outcome, which is nil if it has not run and never will. The claim keeps the reply.
func (c *Claim) Learn(reply []byte) { c.locked(func() { c.learn(c.pop, reply) }) }

func (c *Claim) learn(pop Pop, reply []byte) {
	switch {
	case c.state > inDoubt: // The pop's own reply and the log's answer are the same.
	case pop.Took(reply):
		c.state, c.pop, c.reply = taken, pop, reply
		c.reweigh()
	default:
		c.end(empty)
	}
}

// Doubt says that the outcome may never come by itself. The pop must go under ONCE, or be ahead of any later write in its origin's order.
func (c *Claim) Doubt() {
	c.locked(func() {
		if c.state == inFlight {
			c.state = inDoubt
		}
	})
}

// HasTaken reports whether the pop's reply has elements, which have not been delivered.
func (c *Claim) HasTaken() (has bool) {
	c.locked(func() { has = c.state == taken })
	return has
}

// Deliver says that the client may get the elements.
func (c *Claim) Deliver() {
	c.locked(func() {
		if c.state != taken || c.isAbandoned() {
			panic("putback: a reply is being delivered whose elements are not held for its client")
		}
		c.end(passed)
	})
}

// Pass is Learn and Deliver, for a holder that is its own client. It keeps nothing of the reply.
func (c *Claim) Pass(reply []byte) {
	c.locked(func() {
		if c.learn(c.pop, reply); c.state == taken {
			c.end(passed)
		}
	})
}

// Abandon says that nothing more will be delivered. After Deliver it does nothing.
func (c *Claim) Abandon() { c.locked(c.abandon) }

// AbandonAfter is Abandon for a reply of which some bytes have left. No element that has begun to is put back, since the client may have acted on it.
func (c *Claim) AbandonAfter(bytes int) {
	c.locked(func() {
		c.sent = bytes
		c.abandon()
	})
}

// Respell comes before AbandonAfter, if the client was sent the same reply in another form than Learn had.
func (c *Claim) Respell(reply []byte) { c.locked(func() { c.reply = reply }) }

func (c *Claim) abandon() {
	if c.isOpen() && !c.isAbandoned() {
		c.abandonedAt = time.Now()
		c.queue.owe(c)
		c.reweigh()
	}
}

func (c *Claim) end(state knowledge) {
	c.queue.noteEnd(c, state)
	c.state, c.reply = state, nil
	c.reweigh()
}

// reweigh follows each change of a claim. It counts from when it is known that no client will get its elements.
func (c *Claim) reweigh() {
	weight := 0
	if c.isOpen() && (c.isStray || c.isAbandoned()) {
		weight = claimSize + len(c.reply)
	}
	if weight != c.weight {
		c.queue.weigh(weight - c.weight)
		c.weight = weight
	}
}

func newestFirst(a, b *Claim) int { return cmp.Compare(b.place, a.place) }

// Strays are the claims of a client that has gone, whose later pops may still be running.
// They are abandoned together, so that their elements regain their order. The zero value has none.
type Strays struct {
	claims []*Claim
	bytes  int
}

// Add takes a claim, which may be nil. Those that fill a queue go at once, since no pop of their user starts until they have.
func (s *Strays) Add(c *Claim) {
	c.locked(func() {
		c.isStray = true
		c.reweigh()
		s.claims, s.bytes = append(s.claims, c), s.bytes+c.weight
	})
	if s.bytes >= fullBytes {
		s.Abandon()
	}
}

// Abandon is for the connection's end.
func (s *Strays) Abandon() {
	slices.SortFunc(s.claims, newestFirst)
	for _, c := range s.claims {
		c.Abandon()
	}
	*s = Strays{}
}
