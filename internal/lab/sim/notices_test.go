package sim

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// announcing is a cluster in which every write has a notice, and a node keeps its lease without the log.
var announcing = Options{Geography: "kestrel", MaxClockOffset: ms, Tuning: replica.Tuning{Lenient: true, AlwaysAnnounce: true}}

// castForNotices returns the leader, a node that writes, and one that reads.
func castForNotices(w *World) (leader, origin, reader *Node) {
	w.Run(3 * time.Second) // for the leader to move to its place
	leader, others := w.cast()
	origin, reader = others[0], others[1]
	writeAndWatch(origin, "k") // So a write gets a stop time even if its notice does not count.
	w.Run(time.Second)
	if w.probes["announced write chosen"] == 0 {
		w.Failf("the script's write had no notice")
	}
	return leader, origin, reader
}

// withholdWrites keeps an origin's writes from any leader. Its probes pass, so it suspects nobody.
func withholdWrites(origin *Node) (stop func()) {
	return origin.world.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
		s, ok := m.Body.(*wire.Submit)
		return ok && m.From.Node == origin.Name && len(s.Writes) > 0, 0
	})
}

// readOnceAcknowledged leaves the read to the audit.
func readOnceAcknowledged(write *Request, reader *Node, key string) {
	if write.Wait().OK() {
		reader.get(key)
	}
}

func awaitSweep(w *World) {
	w.Await("a sweep is chosen", 2*time.Second, func() bool { return w.probes["sweep chosen"] > 0 })
	w.Run(400 * ms)
}

func TestR30ANoticeStandsInForAReceipt(t *testing.T) {
	scenario(t, announcing, func(w *World) {
		_, origin, reader := castForNotices(w)
		feed := starve(reader)
		origin.set("k", "new")
		read := reader.send("GET", "k")
		if other := reader.get("other"); !other.OK() || time.Duration(other.Return-other.Call) > 5*ms {
			w.Failf("too slow: %v", other)
		}
		w.Run(50 * ms)
		feed()
		w.Await("the read is answered", 450*ms, func() bool { return read.Answered })
		if w.Counters().Forwarded > 0 {
			w.Failf("too slow: %v was forwarded", read)
		}
	})
}

func TestR30ALostNoticeIsNotReported(t *testing.T) {
	scenario(t, announcing, func(w *World) {
		_, origin, reader := castForNotices(w)
		starve(reader)
		deliver := withhold(reader, is[*wire.Notices])
		write := origin.Send("SET k new")
		w.Run(200 * ms)
		deliver()
		origin.Send("SET other new")
		readOnceAcknowledged(write, reader, "k")
	})
}

func TestR30ASweptNoticeDoesNotCount(t *testing.T) {
	scenario(t, announcing, func(w *World) {
		_, origin, reader := castForNotices(w)
		submit := withholdWrites(origin)
		write := origin.Send("SET k new")
		awaitSweep(w)
		starve(reader)
		submit()
		readOnceAcknowledged(write, reader, "k")
	})
}

func TestR30ASnapshotMayHideASweep(t *testing.T) {
	scenario(t, announcing, func(w *World) {
		leader, origin, reader := castForNotices(w)
		submit, feed := withholdWrites(origin), starve(origin)
		write := origin.Send("SET k new")
		awaitSweep(w)
		swept := leader.Status().Chosen
		w.Await("the sweep is saved", time.Second, func() bool { return leader.Status().Saved >= swept })
		origin.install(leader.CopyDisk())
		feed()
		starve(reader)
		submit()
		readOnceAcknowledged(write, reader, "k")
	})
}

func TestR30ASweepSparesLaterNotices(t *testing.T) {
	scenario(t, announcing, func(w *World) {
		leader, origin, reader := castForNotices(w)
		feed := starve(reader)
		submit := withholdWrites(origin)
		orphan := origin.Send("SET k orphan")
		awaitSweep(w)
		submit()
		w.Run(500 * ms)
		fedThrough := leader.Status().Received
		write := origin.Send("SET k new")
		w.Run(300 * ms)
		alter(reader, func(a *wire.Append) {
			a.Entries = where(a.Entries, func(e wire.Entry) bool { return e.Slot <= fedThrough })
		})
		feed()
		if !orphan.Wait().OK() || !write.Wait().OK() {
			w.Failf("no progress: %v, %v", orphan, write)
		}
		reader.get("k")
	})
}

func TestR30ANoticeDoesNotCountUnderALaterBallot(t *testing.T) {
	scenario(t, announcing, func(w *World) {
		leader, _, _ := castForNotices(w)
		backup := w.Node(leader.Status().Backups[0])
		rest := w.Others(leader, backup)
		origin, reader := rest[0], rest[1]
		for _, n := range w.Others(reader) {
			withhold(n, is[*wire.Notices]) // So none of them asks for a sweep.
		}
		withholdWrites(reader)
		submit := withholdWrites(origin)
		write := origin.Send("SET k new")
		w.Run(20 * ms)
		leader.Crash()
		w.awaitNewLeader(leader).set("other", "new")
		w.Run(200 * ms)
		starve(reader)
		submit()
		readOnceAcknowledged(write, reader, "k")
	})
}

func TestR30AWriteToAllKeysHasNoNotice(t *testing.T) {
	scenario(t, announcing, func(w *World) {
		_, origin, reader := castForNotices(w)
		starve(reader)
		readOnceAcknowledged(origin.Send("FLUSHALL"), reader, "k")
	})
}

func TestR30AConnectionKeepsItsOrder(t *testing.T) {
	takesLong(t)
	large := "SET near " + strings.Repeat("v", 5000)
	alone := "MSET" + strings.Repeat(" near later", 100)
	for name, send := range map[string]func(*Connection){
		"in_one_round":    func(c *Connection) { c.Send("SET wide earlier", "SET near later") },
		"in_two_batches":  func(c *Connection) { c.Send("SET wide earlier", large, "SET near later") },
		"alone_in_a_slot": func(c *Connection) { c.Send("SET wide earlier", alone) },
		"in_two_rounds": func(c *Connection) {
			c.Send("SET wide earlier")
			c.world.Run(20 * ms)
			c.Send("SET near later")
		},
		"as_notices_end": func(c *Connection) {
			alter(c.node, func(r *wire.Report) { r.Flags &^= wire.WantsNotices })
			for range 40 {
				c.Send("SET wide " + c.world.unique())
				c.world.Run(5 * ms)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, announcing, func(w *World) {
				leader, origin, _ := castForNotices(w)
				leader.Pin("near", origin.Region).Must()
				w.Run(time.Second)
				send(origin.Connect())
				w.Run(2 * time.Second) // The audit compares the log with each connection's order.
			})
		})
	}
}

func TestR30ARegionalWritePassesAnotherConnections(t *testing.T) {
	scenario(t, announcing, func(w *World) {
		leader, origin, _ := castForNotices(w)
		leader.Pin("near", origin.Region).Must()
		w.Run(time.Second)
		wide := origin.Pipeline("SET wide earlier")[0]
		near := origin.Pipeline("SET near later")[0]
		if gain := time.Duration(wide.Wait().Return - near.Wait().Return); gain < 50*ms {
			w.Failf("too slow: the regional write was answered only %v sooner", gain)
		}
	})
}

// slowestRead reads a key on some nodes for two seconds.
func slowestRead(w *World, nodes []*Node, key string) (slowest time.Duration) {
	var reads []*Request
	for range 100 {
		for _, n := range nodes {
			reads = append(reads, n.send("GET", key))
		}
		w.Run(20 * ms)
	}
	for _, r := range reads {
		if !r.Wait().OK() {
			w.Failf("too slow: %v", r)
		}
		slowest = max(slowest, time.Duration(r.Return-r.Call))
	}
	return slowest
}

func TestR30ACrashedOriginHoldsReadsBriefly(t *testing.T) {
	scenario(t, announcing, func(w *World) {
		_, origin, _ := castForNotices(w)
		origin.Send("SET k new")
		w.Run(20 * ms)
		origin.Crash()
		slowest := slowestRead(w, w.Others(origin), "k")
		t.Logf("the slowest read took %v", slowest)
		if slowest > 400*ms || w.probes["sweep chosen"] == 0 {
			w.Failf("too slow: a read took %v, after %d sweeps", slowest, w.probes["sweep chosen"])
		}
	})
}

// Promise 5 holds while notices are in use.
func TestR30WritesResumeWithinASecond(t *testing.T) {
	takesLong(t)
	for _, name := range []wire.NodeID{"use-1", "apn-1"} {
		t.Run(string(name), func(t *testing.T) {
			scenario(t, Options{Geography: "kestrel"}, func(w *World) {
				pinRegionalPrefixes(w)
				load := startRegionalLoad(w, 2000)
				w.Await("the planner asks for notices", 5*time.Second, func() bool { return w.Counters().Announced > 0 })
				w.Run(w.between(time.Second, 2*time.Second))
				victim := w.Node(name)
				victim.Pause()
				w.Run(2 * time.Second)
				load.stopped = true
				w.Run(time.Second)
				for _, r := range slices.Concat(load.requests["regional writes"], load.requests["global writes"]) {
					if r.node != victim && (!r.OK() || time.Duration(r.Return-r.Call) > time.Second) {
						w.Failf("too slow: %v", r)
					}
				}
			})
		})
	}
}

// withNotices makes a chaotic run's options fit for notices, and has them sent.
func withNotices(options Options) Options {
	options.Tuning.AlwaysAnnounce = true
	options.NoClockBound = false
	if options.MaxClockOffset == 0 {
		options.DaemonError = time.Duration(options.Seed%2) * ms
	}
	return options
}

func TestSeedsWithNotices(t *testing.T) {
	takesLong(t)
	t.Parallel()
	const usual = 60
	play := func(seed uint64, trace io.Writer, messages bool) Result {
		options := withNotices(drawOptions(seed))
		options.Scripts = seed%5 == 0
		options.Edge = seed%5 == 1
		options.Sessions = seed%5 == 2
		if seed%5 == 3 {
			options = withChildren(options)
		}
		return chaos(options, trace, messages)
	}
	sweepSeeds(t, effort(8, usual, 150), usual, play,
		"announced write chosen", "announced write ordered by a later ballot", "sweep chosen",
		"roster change chosen", "member change chosen", "rejoin chosen", "snapshot installed")
}
