package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/wire"
)

// sendLargeWrite makes all links carry 50 Mbit/s, and sends a megabyte through a voter that does not lead.
func (c *trial) sendLargeWrite() (*Request, string) {
	c.Links().Set("50 Mbit/s", func(l *Link) { l.Rate = 50e6 / 8 })
	value := strings.Repeat("v", 1<<20)
	return c.anotherVoter().send("SET", "large", value), value
}

func TestASmallWriteIsNotBehindALargeOne(t *testing.T) {
	runTrials(t, Options{Geography: "kestrel"}, func(c *trial) Figures {
		usual := c.load.Measure(c.Now()-time.Second, c.Now()-500*ms, c.Nodes()...)
		large, _ := c.sendLargeWrite()
		c.Run(1500 * ms)
		f := c.finish(c.Nodes())
		c.atMost("the slowest small write", f.WriteMax, usual.WriteMax+20*ms)
		if !large.Wait().OK() {
			c.Failf("the large write failed")
		}
		return f
	})
}

func TestWritesResumeWithinASecondBehindALargeOne(t *testing.T) {
	runTrials(t, Options{Geography: "kestrel"}, func(c *trial) Figures {
		c.sendLargeWrite()
		c.Run(c.between(0, 900*ms))
		c.mark()
		c.leader.Pause()
		c.Run(2 * time.Second)
		f := c.finish(c.Others(c.leader))
		c.atMost("write stall", f.Stall, 850*ms)
		return f
	})
}

func TestALargeWriteSurvivesTheLossOfItsParcel(t *testing.T) {
	for name, lose := range map[string]func(c *trial){
		"it never arrives": func(c *trial) {
			c.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
				_, isParcel := m.Body.(*wire.Parcel)
				return isParcel, 0
			})
		},
		"it is forgotten before it is named": func(c *trial) {
			c.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
				if len(m.Omitted) > 0 {
					return false, 10 * time.Second
				}
				return false, 0
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, Options{Geography: "kestrel"}, func(w *World) {
				c := newTrial(w, 0)
				c.load.Stop()
				lose(c)
				_, value := c.sendLargeWrite()
				c.Run(20 * time.Second)
				for _, n := range c.Nodes() {
					if !strings.Contains(n.get("large").Reply, value) {
						c.Failf("no progress: %s lacks the value", n)
					}
				}
			})
		})
	}
}
