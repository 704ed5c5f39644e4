package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/wire"
)

// These tests give each region of kestrel two readers besides its voter, so that every
// lease is guarded (R18).

var threeARegion = Options{Geography: "kestrel", Readers: 10}

func TestAFrozenNodeIsFenced(t *testing.T) {
	for _, role := range []struct {
		name   string
		choose func(*trial) *Node
		limit  time.Duration
	}{
		{"reader", (*trial).aReader, 430 * ms},
		{"voter", (*trial).anotherVoter, 430 * ms},
		{"leader", (*trial).theLeader, 600 * ms},
	} {
		for how, stop := range map[string]func(*Node){"paused": (*Node).Pause, "killed": (*Node).Crash} {
			t.Run(role.name+"_"+how, func(t *testing.T) {
				runTrials(t, threeARegion, func(c *trial) Figures {
					stopped := role.choose(c)
					stop(stopped)
					c.Run(3 * time.Second)
					c.Heal()
					c.Run(2 * time.Second)
					f := c.finish(c.Others(stopped))
					c.atMost(fmt.Sprintf("with %s stopped, write stall", stopped), f.Stall, role.limit)
					c.readsStayedLocal(f)
					return f
				})
			})
		}
	}
}

// A guardian's word is not gathered. It goes out at once, and then with each beat's report.
func TestAFrozenReaderOfALargeClusterIsFenced(t *testing.T) {
	options := threeARegion
	options.Tuning.LargeCluster = 1
	runTrials(t, options, func(c *trial) Figures { return c.freezeReader(c.Node("apn-2"), 350*ms) })
}

func (c *trial) freezeReader(reader *Node, limit time.Duration) Figures {
	c.mark()
	reader.Pause()
	c.Run(time.Second)
	f := c.finish(c.Others(reader))
	c.atMost(fmt.Sprintf("with %s frozen, write stall", reader), f.Stall, limit)
	c.readsStayedLocal(f)
	return f
}

func TestGuardiansAreRenamedAfterARestart(t *testing.T) {
	runTrials(t, threeARegion, func(c *trial) Figures {
		c.Node("apn-3").restart()
		c.Run(2500 * ms)
		return c.freezeReader(c.Node("apn-2"), 430*ms)
	})
}

// The log reaches it a second late. Its guardians do not take it back, though the voters would.
func TestWritesDoNotWaitForAWokenNodeToCatchUp(t *testing.T) {
	runTrials(t, threeARegion, func(c *trial) Figures {
		reader := c.Node("apn-2")
		reader.Pause()
		reader.Inbound().Slow(time.Second, wire.LogLane)
		c.Run(300 * ms)
		reader.Wake()
		c.Run(2 * time.Second)
		f := c.finish(c.Others(reader))
		c.atMost("write stall", f.Stall, 430*ms)
		return f
	})
}

func TestANodeOutlivesBothOfItsGuardians(t *testing.T) {
	runTrials(t, threeARegion, func(c *trial) Figures {
		survivor := c.Node("sae-1")
		for _, guardian := range survivor.guardians() {
			guardian.Crash()
		}
		c.Run(100 * ms)
		c.Await("it has a plain lease", 300*ms, survivor.Leased)
		c.Run(time.Second)
		f := c.finish(c.Others(survivor.guardians()...))
		c.atMost("write stall", f.Stall, 750*ms)
		return f
	})
}

// A guardian that wakes starts a new run of local grants, and one that stays away changes the
// terms. Both bring new floors, which must not make reads wait for the writes in flight.
func TestAFrozenNeighbourHoldsUpNoReads(t *testing.T) {
	options := threeARegion
	options.MaxClockOffset = ms
	for _, length := range []time.Duration{100 * ms, 3 * time.Second} {
		t.Run(length.String(), func(t *testing.T) {
			scenario(t, options, func(w *World) {
				leader, _ := heat(w, "k")
				frozen, reader := w.Node("use-2"), w.Node("use-3")
				var slowest time.Duration
				busy := func(d time.Duration) {
					for end := w.Now() + d; w.Now() < end; w.Run(10 * ms) {
						leader.send("SET", "k", w.unique())
						reader.send("GET", "k").Then(func(r *Request) { slowest = max(slowest, time.Duration(r.Return-r.Call)) })
					}
				}
				busy(time.Second)
				slowest = 0
				frozen.Pause()
				busy(length)
				frozen.Wake()
				busy(1500 * ms)
				w.atMost("the slowest read", slowest, 100*ms)
			})
		})
	}
}

// A node that was cut off comes back with plain terms, since its guardians stopped answering.
// While it was away it counted as fenced, so no voter barred it (R10). Writes must not wait for
// it to catch up. Here that takes 3 s, as it does after a long cut under load, or with a snapshot.
func TestWritesDoNotWaitForANodeThatReturnsBehind(t *testing.T) {
	for role, choose := range map[string]func(*trial) *Node{"reader": (*trial).aReader, "voter": (*trial).anotherVoter} {
		t.Run(role, func(t *testing.T) {
			runTrials(t, Options{Geography: "kestrel", Readers: 10}, func(c *trial) Figures {
				away := choose(c)
				away.Links().Cut(Drop)
				c.Run(4 * time.Second)
				c.mark()
				c.Heal()
				c.After(3*time.Second, starve(away))
				c.Run(3 * time.Second)
				f := c.finish(c.Others(away))
				c.atMost(fmt.Sprintf("after the return of %s, write stall", away), f.Stall, c.Floor(c.Nodes())+300*ms)
				return f
			})
		})
	}
}
