package sequence

import (
	"testing"
	"time"
)

// unread is a connection whose host has no room to take its input.
type unread struct{ timer func() }

func (*unread) Alive() bool                        { return true }
func (*unread) Input() (received int, more bool)   { return 0, true }
func (c *unread) After(_ time.Duration, do func()) { c.timer = do }

type command struct{ Place }

func (*command) Answer() bool { return false }
func (*command) Start()       {}
func (*command) Abort(Cause)  {}
func (*command) Reply()       {}

func TestARefusalOutlastsCommandsThatKeepItsConnectionUnread(t *testing.T) {
	c := &unread{}
	q := New[*command](c, nil, nil)
	add := func(kind Kind) *command {
		added := &command{Place{Kind: kind}}
		q.Add(added)
		return added
	}
	refused := add(Write)
	add(Barrier) // never ends
	add(Write)
	refused.End(Refused)
	q.Finish(refused)
	q.Advance()
	for range 2 * maxIntervals {
		c.timer()
	}
	if !add(Write).Vetoed() {
		t.Error("the rest of the pipeline is not refused")
	}
}

// hungUp is a connection whose client may have gone.
type hungUp struct {
	unread
	gone bool
}

func (c *hungUp) Alive() bool { return !c.gone }

// A timer keeps the connection and all its commands in memory.
func TestARefusalLeavesNoTimerOnceTheClientHasGone(t *testing.T) {
	c := &hungUp{}
	q := New[*command](c, nil, nil)
	refused := &command{Place{Kind: Write}}
	q.Add(refused)
	q.Add(&command{Place{Kind: Write}})
	refused.End(Refused)
	q.Finish(refused)
	c.gone = true
	for range 2 * maxIntervals {
		fire := c.timer
		c.timer = nil
		fire()
		if c.timer == nil {
			return
		}
	}
	t.Error("the queue still looks for the end of the pipeline")
}

// silent is a connection whose client waits for its replies.
type silent struct{ unread }

func (*silent) Input() (received int, more bool) { return 0, false }

func TestASilenceBeforeARefusalCountsAsItsPause(t *testing.T) {
	for silence, isWithheld := range map[time.Duration]bool{100 * time.Millisecond: true, time.Second: false} {
		c := &silent{}
		q := New[*command](c, nil, nil)
		q.Silence = func() time.Duration { return silence }
		refused := &command{Place{Kind: Write}}
		q.Add(refused)
		refused.End(Refused)
		q.Finish(refused)
		c.timer()
		if q.WithholdsReply() != isWithheld {
			t.Errorf("after a silence of %v, the reply is withheld: %t", silence, !isWithheld)
		}
	}
}

func TestARefusalOutlastsAWaitOfItsHost(t *testing.T) {
	c := &unread{}
	q := New[*command](c, nil, nil)
	refused, behind := &command{Place{Kind: Write}}, &command{Place{Kind: Write}}
	q.Add(refused)
	refused.End(Refused)
	q.Finish(refused)
	q.Expect(true)
	if q.Advance(); !q.Idle() {
		t.Error("a reply is withheld, and the host may be waiting for it")
	}
	for range 2 * maxIntervals {
		c.timer()
	}
	if q.Add(behind); !behind.Vetoed() || !q.WithholdsReply() {
		t.Error("the rest of the pipeline is not refused")
	}
}
