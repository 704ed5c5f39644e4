package sim

import (
	"io"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// These are for R25. The audit at the end of each run finds stale reads.

// withChildren has nodes lend in two runs of three even while writes must wait for that.
func withChildren(options Options) Options {
	options.Children = true
	options.Tuning.AlwaysLend = options.Seed/6%3 != 2
	return options
}

func TestSeedsWithCaches(t *testing.T) {
	t.Parallel()
	const usual = 90
	play := func(seed uint64, trace io.Writer, messages bool) Result {
		options := withChildren(drawOptions(seed))
		switch seed % 5 {
		case 0:
			options.Edge = true
		case 1:
			options.Scripts = true
		case 2:
			options.MaxClockOffset, options.DaemonError = 0, ms
		case 3:
			options.Readers, options.Tuning.LargeCluster = 4, 1
		}
		return chaos(options, trace, messages)
	}
	sweepSeeds(t, effort(10, usual, 150), usual, play,
		"cached answered", "a receipt was withheld", "a cache started afresh", "a fill was not kept", "a hit had entries of two parents",
		"stamped write chosen", "write stamped in true time chosen", "receipts gathered", "roster change chosen", "member change chosen",
		"a hit in an edge's pipeline", "snapshot installed", "left gracefully", "FLUSHALL in the log", "EXPIRED in the log")
}

func TestRecoverySeedsWithCaches(t *testing.T) {
	t.Parallel()
	const usual = 20
	play := func(seed uint64, trace io.Writer, messages bool) Result {
		options := withChildren(recoveryOptions(seed, trace, messages))
		if seed%5 < 2 {
			return lossyRecoveryChaos(options)
		}
		return recoveryChaos(options)
	}
	sweepSeeds(t, effort(3, usual, 40), usual, play, "cached answered", "a cache started afresh")
}

var (
	alwaysLends     = replica.Tuning{Lenient: true, AlwaysLend: true}
	lendsLongLeased = replica.Tuning{Lenient: true, AlwaysLend: true, LeaseMargin: 2 * time.Second}
)

// near describes a cluster whose writes are much quicker than a sub-lease, so that each needs all the rules.
func near(voters, readers int, tuning replica.Tuning) Options {
	return Options{Voters: voters, Readers: readers, RoundTrip: 2 * ms, NoClockBound: true, Tuning: tuning}
}

// cache returns once the child answers a GET of a key by itself.
func (c *Child) cache(key string) *Child {
	c.world.Await("the child has "+key, 5*time.Second, func() bool {
		r := c.send("GET", key)
		return r.OK() && r.Path == Cached
	})
	return c
}

// poll reads a key every millisecond for a while.
func (c *Child) poll(key string, over time.Duration) {
	for end := c.world.Now() + over; c.world.Now() < end; c.world.Run(ms) {
		c.send("GET", key)
	}
}

// family returns the leader, another node, and that node's child, which has the old value of "k".
func (w *World) family() (leader, parent *Node, child *Child) {
	leader, others := w.cast()
	parent = others[len(others)-1]
	leader.set("k", "old")
	return leader, parent, w.NewChild(parent).cache("k")
}

func TestR25WritesWaitForAChildThatIsCutOff(t *testing.T) {
	for name, write := range map[string]func(leader, parent *Node){
		"set":           func(leader, _ *Node) { leader.Send("SET k new") },
		"at_the_parent": func(_, parent *Node) { parent.Send("SET k new") },
		"flush":         func(leader, _ *Node) { leader.Send("FLUSHALL") },
		"script":        func(leader, _ *Node) { leader.send(evalSteps("EVAL", "SET k new")...) },
		"after_a_roster_change": func(leader, _ *Node) {
			leader.Pin("k", leader.String())
			leader.world.After(5*ms, func() { leader.Send("SET k new") })
		},
		"after_a_removal": func(leader, parent *Node) {
			leader.RemoveMember(parent)
			leader.world.After(5*ms, func() { leader.Send("SET k new") })
		},
		"after_a_revocation": func(leader, parent *Node) {
			parent.process.lender.Revoke("")
			leader.Send("SET k new")
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, near(3, 1, alwaysLends), func(w *World) {
				leader, parent, child := w.family()
				child.Cut = true
				write(leader, parent)
				child.poll("k", 100*ms)
				child.Cut = false
				w.Run(30 * ms) // A miss would replace the entry before any grant came.
				child.poll("k", 30*ms)
			})
		})
	}
}

func TestR25AbsentKeysAndKeysThatExpire(t *testing.T) {
	scenario(t, near(3, 0, alwaysLends), func(w *World) {
		leader, _, child := w.family()
		child.cache("ban")
		leader.Send("SET ban yes PX 400").Wait()
		child.cache("ban")
		w.Await("the key has expired", 3*time.Second, func() bool { return leader.get("ban").Reply == "$-1\r\n" })
		child.poll("ban", 20*ms)
	})
}

func TestR25AScriptWritesAKeyThatItDoesNotName(t *testing.T) {
	scenario(t, near(3, 0, alwaysLends), func(w *World) {
		leader, _, child := w.family()
		child.poll(jobs[0], 20*ms)
		leader.send(evalSteps("EVAL", "SET "+jobs[0]+" new")...).Wait()
		child.poll(jobs[0], 20*ms)
	})
}

func TestR25AChildWakesWithItsCache(t *testing.T) {
	scenario(t, near(3, 0, alwaysLends), func(w *World) {
		leader, _, child := w.family()
		child.cache("quiet").Pause()
		leader.set("k", "new")
		child.Send("GET k")
		w.Others(leader)[0].restart() // Another node's return takes nothing from this one's children.
		w.Run(3 * time.Second)
		child.Wake()
		child.poll("k", 30*ms)
		if r := child.Send("GET quiet"); !r.OK() {
			w.Failf("too slow: a lapse emptied the cache")
		}
	})
}

func TestR25ASubLeaseEndsWithItsParentsLease(t *testing.T) {
	scenario(t, near(3, 0, alwaysLends), func(w *World) {
		leader, parent, child := w.family()
		parent.Links().Cut(Drop)
		leader.Send("SET k new")
		child.poll("k", time.Second)
	})
}

func TestR25AParentThatLeavesKeepsItsLeaseForItsChildren(t *testing.T) {
	scenario(t, near(3, 1, alwaysLends), func(w *World) {
		leader, parent, child := w.family()
		child.Cut = true
		parent.Leave()
		leader.Send("SET k new")
		child.poll("k", 100*ms)
		w.Await("the parent has left", time.Second, func() bool { return !parent.Up() })
		start := w.Now()
		leader.set("k", "newer")
		w.atMost("a write after a clean stop", w.Now()-start, 30*ms)
	})
}

// The child's clock is as slow, and its parent's as fast, as a daemon can make them.
func TestR25SubLeasesAllowForOppositeSlews(t *testing.T) {
	scenario(t, near(3, 0, alwaysLends), func(w *World) {
		_, parent, child := w.family()
		parent.slow(-defaultSlew, time.Second)
		child.SetDrift(-defaultSlew)
		w.Run(100 * ms)
		child.Cut = true
		parent.Send("SET k new")
		child.poll("k", 100*ms)
	})
}

func TestR25AGrantCountsFromItsRequest(t *testing.T) {
	scenario(t, near(3, 0, alwaysLends), func(w *World) {
		leader, _, child := w.family()
		child.Delay = 40 * ms
		w.Run(100 * ms)
		child.Cut = true
		leader.Send("SET k new")
		child.poll("k", 200*ms)
	})
}

func TestR25AKeyWithAWriteInFlightIsNotLent(t *testing.T) {
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		leader, _, child := w.family()
		w.Run(time.Second) // Stop times begin.
		leader.Send("SET k new")
		child.poll("k", 500*ms)
	})
}

func TestR25AFillThatItsTagOvertakesIsNotKept(t *testing.T) {
	scenario(t, near(3, 0, alwaysLends), func(w *World) {
		leader, _, child := w.family()
		child.Send("GET other")
		child.Delay = 200 * ms // of the reply alone
		w.Run(2 * childTrip)
		child.Delay = 0
		leader.set("other", "new")
		w.Run(200 * ms)
		child.poll("other", 10*ms)
	})
}

// Writes to such a key are released without the parent, which here never even receives them.
func TestR25AKeyIsLentOnlyByItsResponders(t *testing.T) {
	scenario(t, near(3, 0, alwaysLends), func(w *World) {
		leader, parent, child := w.family()
		leader.Pin("k", leader.String()).Must()
		child.poll("k", 50*ms)
		starve(parent)
		leader.set("k", "new")
		child.poll("k", 50*ms)
	})
}

func TestR25ACacheOutlivesTheLossOfAnotherRange(t *testing.T) {
	scenario(t, near(3, 0, alwaysLends), func(w *World) {
		leader, parent, child := w.family()
		leader.Pin("other", leader.String()).Must()
		w.Run(200 * ms)
		if r := child.send("GET", "k"); !r.OK() || r.Path != Cached {
			t.Error("the cache was emptied")
		}
		leader.set("k", "new")
		child.poll("k", 50*ms)
		leader.Pin("k", leader.String()).Must()
		starve(parent)
		leader.set("k", "newest")
		child.poll("k", 50*ms)
	})
}

func TestR25AParentSkipsTheWrite(t *testing.T) {
	for name, skip := range map[string]func(leader, parent *Node){
		"by_a_snapshot": func(leader, parent *Node) { parent.install(leader.CopyDisk()) },
		"by_a_restart":  func(_, parent *Node) { parent.restart() },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, near(3, 0, alwaysLends), func(w *World) {
				leader, parent, child := w.family()
				parent.Links().Cut(Drop)
				child.Cut = true
				leader.set("k", "new")
				w.Run(300 * ms)
				skip(leader, parent)
				w.Heal()
				w.Await("the parent serves", 10*time.Second, parent.Serving)
				child.Cut = false
				w.Run(200 * ms)
				child.cache("k")
			})
		})
	}
}

// The leader takes the parent for a node at an older ballot, whose receipts are the slots that it has seen chosen (R6).
func TestR25ASlotSeenChosenIsNoReceipt(t *testing.T) {
	scenario(t, near(3, 1, alwaysLends), func(w *World) {
		leader, parent, child := w.family()
		withhold(leader, func(m *wire.Message) bool {
			if report, ok := m.Body.(*wire.Report); ok && m.From.Node == parent.Name {
				older := *report
				older.Lead.Ballot.Round--
				m.Body = &older
			}
			return false
		})
		child.Cut = true
		for range 10 { // Reports tell of what is chosen only along with other news.
			leader.send("SET", "k", w.unique())
			child.poll("k", 5*ms)
		}
	})
}

func TestR25ASpeakerPassesOnNoWithheldReceipt(t *testing.T) {
	tuning := alwaysLends
	tuning.LargeCluster = 1
	scenario(t, near(3, 6, tuning), func(w *World) {
		leader, others := w.cast()
		child := w.NewChild(w.readersBeside(others[0])[1])
		for range 10 { // The parent's own reports come once a beat, and each may meet its speaker's.
			child.Cut = false
			child.cache("k").Cut = true
			leader.send("SET", "k", w.unique())
			for range 15 {
				leader.send("SET", "other", w.unique())
				child.poll("k", 5*ms)
			}
		}
	})
}

// The log reaches the parent so late that the stop time comes before the end of a sub-lease, or has passed.
func TestR25ALateWriteIsNotExcusedByItsStopTime(t *testing.T) {
	for name, options := range map[string]Options{"bound": {MaxClockOffset: ms}, "daemons": {DaemonError: goodClock}} {
		t.Run(name, func(t *testing.T) {
			options.Geography, options.Tuning = "kestrel", lendsLongLeased
			scenario(t, options, func(w *World) {
				_, parent, child := w.family()
				w.Run(2 * time.Second)
				for late := 100 * ms; late < 260*ms; late += 20 * ms {
					parent.Inbound().Slow(late, wire.LogLane)
					child.Cut = false
					child.cache("k")
					write := parent.send("SET", "k", w.unique())
					for !write.Answered {
						w.Run(childTrip)
						child.Cut = child.Cut || !parent.process.gate.IsQuiet(toBytes([]string{"k"}))
					}
					child.poll("k", 5*ms)
				}
			})
		})
	}
}

// The first read of a pipeline misses. Before its node answers, the second's key is written, and then its own.
func TestR25AnEdgeTakesAHitOnlyInTurn(t *testing.T) {
	scenario(t, near(3, 0, alwaysLends), func(w *World) {
		leader, parent, child := w.family()
		slow := w.Others(leader, parent)[0]
		leader.Pin("", leader.String(), parent.String()).Must()
		e := w.connectToEdge(once.NewSender(w.unique))
		e.nodes, e.cache = []*Node{slow}, child.cache("k")
		slow.Pause()
		first := e.send("GET", "first")
		second := e.send("GET", "k")
		leader.set("k", "new")
		leader.set("first", "new")
		slow.Wake()
		first.Wait()
		second.Wait()
		e.HangUp()
	})
}
