package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/wire"
)

// newNarrowTrial has links of 2 MB a second, of which the log takes the given share.
func newNarrowTrial(w *World, percent int) *trial {
	const rate = 2 << 20
	c := newTrial(w, 0)
	c.lighten(100 * ms)
	w.queueLinks(rate)
	value := strings.Repeat("v", rate*percent/100/len(w.nodes)/int(time.Second/loadGap))
	var write func()
	write = func() {
		for _, n := range c.nodes {
			n.send("SET", "bulk:"+n.String(), value)
		}
		if !c.load.stopped {
			c.After(loadGap, write)
		}
	}
	write()
	c.Run(2 * time.Second)
	c.mark()
	return c
}

// queueLinks is like narrow, but its queues come before the links, whose jitter then reorders nothing.
func (w *World) queueLinks(rate int) {
	queue := w.narrowing(w.Links(), rate)
	w.Intercept(func(from, to *Node, m *wire.Message) (bool, time.Duration) {
		link := from.Link(to)
		drop, wait := queue(from, to, m)
		if drop || wait == 0 {
			return drop, 0
		}
		if link.cut != 0 {
			return false, 0
		}
		w.After(wait, func() { link.carry(m, 0) })
		return true, 0
	})
}

func TestAPauseOnNarrowLinksCostsNoTakeover(t *testing.T) {
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newNarrowTrial(w, 70)
		paused := c.Node("sae-1")
		paused.Pause()
		c.After(3*time.Second, paused.Wake)
		c.keepsWriting(c.Others(paused), 12*time.Second, time.Second)
		if c.Counters().Ballots > c.before.Ballots {
			c.Failf("too slow: a healthy leader was replaced")
		}
	})
}

func TestNarrowLinksRecoverFromACutOfAll(t *testing.T) {
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newNarrowTrial(w, 80)
		c.atMost("write stall after the links are mended", c.cutAllLinks(), 3*time.Second)
	})
}

// cutAllLinks does so for 3 s, and returns the longest stall of the writes that begin afterwards.
func (c *trial) cutAllLinks() time.Duration {
	c.Links().Cut(Hold)
	c.Run(3 * time.Second)
	c.Links().Mend()
	c.start = c.Now() + 500*ms // finish looks that far back
	c.Run(15 * time.Second)
	return c.finish(c.Nodes()).Stall
}

func TestLeaderPausesOnNarrowLinks(t *testing.T) {
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newNarrowTrial(w, 70)
		c.leader.Pause()
		c.After(3*time.Second, c.leader.Wake)
		c.keepsWriting(c.Others(c.leader), 12*time.Second, 1500*ms)
	})
}
