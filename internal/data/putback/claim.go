package putback

import "sync"

type claimState uint8

const (
	open      claimState = iota // the pop has taken nothing so far, and its client waits
	holding                     // it has taken elements, and its client waits
	abandoned                   // its client will get no reply; whatever it takes is put back
	closed                      // the elements have gone to the client, or back to their key
)

// A Claim decides whether the elements of one pop go to its client or back to their key. The pop's outcome
// and its client's departure come in either order, and on any goroutines.
//
//	open ──Learn──► holding ──Deliver──► closed
//	  │                └──────Abandon──► closed, and put back
//	  └──Abandon──► abandoned ──Learn──► closed, and put back
//
// A nil Claim stands for a command that is no pop, and does nothing.
type Claim struct {
	pop     Pop
	putBack func(reply []byte) // it must not block

	mu    sync.Mutex
	state claimState
	reply []byte // only while holding
}

// NewClaim returns one that calls putBack at most once.
func NewClaim(pop Pop, putBack func(reply []byte)) *Claim { return &Claim{pop: pop, putBack: putBack} }

// Learn takes the outcome of an attempt, which must not change afterwards. Only the last attempt may take anything.
func (c *Claim) Learn(reply []byte) {
	if c == nil || !c.pop.Took(reply) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch c.state {
	case open:
		c.state, c.reply = holding, reply
	case abandoned:
		c.state = closed
		c.putBack(reply)
	default:
		panic("putback: a pop has taken elements twice")
	}
}

// IsHolding reports whether there are elements to be delivered.
func (c *Claim) IsHolding() bool {
	if c == nil {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.state == holding
}

// Deliver says that the client may have got the elements.
func (c *Claim) Deliver() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.state != holding {
		panic("putback: a reply is being delivered whose elements are not held")
	}
	c.state, c.reply = closed, nil
}

// Abandon says that nothing more will be delivered. After Deliver it does nothing.
func (c *Claim) Abandon() {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch c.state {
	case open:
		c.state = abandoned
	case holding:
		reply := c.reply
		c.state, c.reply = closed, nil
		c.putBack(reply)
	}
}
