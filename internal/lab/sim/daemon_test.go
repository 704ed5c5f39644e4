package sim

import (
	"cmp"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// These scenarios are for R17. As with R9, the audit at the end of each run finds stale reads.

func TestDaemonSeeds(t *testing.T) {
	t.Parallel()
	const usual = 100
	count := cmp.Or(*seedsFlag, effort(12, usual, 300))
	results := playAll(t, *firstFlag, count, func(seed uint64, trace io.Writer) Result { return DaemonChaos(seed, trace, *messagesFlag) })
	for _, name := range []string{
		"write stamped in true time chosen", "stamped write chosen", "daemon's error changed", "daemon went silent",
		"daemon lost its sources", "clock stepped behind its daemon", "kind of bound changed",
	} {
		seeds := len(where(results, func(r Result) bool { return r.Probes[name] > 0 }))
		t.Logf("%5d of %d seeds: %s", seeds, len(results), name)
		if len(results) >= usual && seeds < len(results)/10 {
			t.Errorf("too few seeds reached %q", name)
		}
	}
}

const goodClock = 100 * time.Microsecond

var withDaemons = Options{Geography: "kestrel", DaemonError: goodClock}

// setDaemon gives a node's daemon an error, and a time that is so much ahead of true time.
func (n *Node) setDaemon(most, ahead time.Duration) {
	n.Daemon.Error = most
	n.Daemon.Ahead = ahead
}

func (n *Node) bounded() bool { return n.Up() && n.Status().Clock.Fault == "" }

// settleDaemons waits until every node has a bound and the leader is in its place.
func settleDaemons(w *World) {
	w.Await("every node has a bound", 10*time.Second, func() bool { return all(w.Nodes(), (*Node).bounded) })
	mustStamp(w, "k", 3*time.Second)
	if w.probes["write stamped in true time chosen"] == 0 {
		w.Failf("the script's nodes do not use their daemons")
	}
}

// sweep writes a key at every node in turn, and reads it everywhere each millisecond. So it
// finds a node that shows the old value just after another has shown the new one.
func sweep(w *World, lasts time.Duration) {
	for end, i := w.Now()+lasts, 0; w.Now() < end; i++ {
		if i%50 == 0 {
			w.nodes[i/50%len(w.nodes)].send("SET", "k", w.unique())
		}
		for _, n := range w.Nodes() {
			n.send("GET", "k")
		}
		w.Run(ms)
	}
}

// Every clock is at one end of its interval or the other.
func TestR17IntervalsThatOnlyJustHold(t *testing.T) {
	scenario(t, withDaemons, func(w *World) {
		for i, n := range w.Nodes() {
			n.setDaemon(15*ms, time.Duration(i%2*2-1)*15*ms)
		}
		settleDaemons(w)
		sweep(w, time.Second)
	})
}

// The poor clock is slow, so the node releases by its peers' word.
func TestR17PoorClockSlowsOnlyItsOwnReads(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for name, spoil := range map[string]func(*Node){
		"poor":           func(n *Node) { n.setDaemon(300*ms, -300*ms) },
		"poor_and_fast":  func(n *Node) { n.setDaemon(300*ms, 300*ms) },
		"silent":         func(n *Node) { n.Daemon.Silent = true },
		"unsynchronised": func(n *Node) { n.Daemon.Unsynchronised = true },
	} {
		for _, who := range []string{"follower", "leader"} {
			t.Run(name+"_"+who, func(t *testing.T) {
				scenario(t, withDaemons, func(w *World) {
					settleDaemons(w)
					before := contend(w)
					poor := w.Node("sae-1")
					if who == "leader" {
						poor = w.AwaitLeader()
					}
					spoil(poor)
					churn(w, "k", 12*time.Second) // A leader keeps its turn for ten seconds.
					if w.AwaitLeader() == poor {
						w.Failf("too slow: %s still leads", poor)
					}
					after := contend(w)
					for _, n := range w.Nodes() {
						n.logf("slowest read and write: %v, then %v", before[n], after[n])
					}
					checkOnlyOneSlowed(w, poor, before, after, who == "leader")
				})
			})
		}
	}
}

// checkOnlyOneSlowed allows for the worse place of a new leader.
func checkOnlyOneSlowed(w *World, poor *Node, before, after map[*Node]slowest, moved bool) {
	slack := 5 * ms
	if moved {
		slack = 50 * ms
	}
	for _, n := range w.Others(poor) {
		if after[n].read > before[n].read+slack || after[n].write > before[n].write+slack {
			w.Failf("too slow: %s went from %v to %v", n, before[n], after[n])
		}
	}
	nearest := slices.MinFunc(w.Others(poor), func(a, b *Node) int { return cmp.Compare(w.RoundTrip(poor, a), w.RoundTrip(poor, b)) })
	if limit := before[poor].write + w.RoundTrip(poor, nearest)/2 + slack + 5*ms; after[poor].write > limit {
		w.Failf("too slow: a write at %s took %v, though a peer's word could have ended it in %v", poor, after[poor].write, limit)
	}
}

type slowest struct{ read, write time.Duration }

func (s slowest) String() string { return millis(s.read) + ", " + millis(s.write) }

// contend churns a key, and returns how long each node's slowest requests took.
func contend(w *World) map[*Node]slowest {
	first := len(w.requests)
	churn(w, "k", 2*time.Second)
	w.Run(time.Second)
	worst := map[*Node]slowest{}
	for _, r := range w.requests[first:] {
		s, took := worst[r.node], time.Duration(r.Return-r.Call)
		if r.Path == Write {
			s.write = max(s.write, took)
		} else {
			s.read = max(s.read, took)
		}
		worst[r.node] = s
	}
	return worst
}

// A node's word is its own earliest time, and a hearer adds less than the time that has passed.
func TestR17PeersWordIsNotEarly(t *testing.T) {
	scenario(t, Options{Geography: "kestrel", Readers: 1, DaemonError: goodClock}, func(w *World) {
		w.Node("use-2").setDaemon(40*ms, 40*ms) // a millisecond from use-1
		settleDaemons(w)
		sweep(w, time.Second)
	})
}

// In each case the clock is then wrong by too little for a comparison to show.
func TestR17SourceThatFailsMeansNoBound(t *testing.T) {
	for name, fail := range map[string]func(*Node){
		"unsynchronised": func(n *Node) {
			n.Daemon.Unsynchronised = true
			n.Daemon.Ahead = -5 * ms
		},
		"silent": func(n *Node) {
			n.Daemon.Silent = true
			n.world.After(600*ms, func() { n.slow(0.003, 3*time.Second) }) // as a daemon that died while slewing leaves it
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, withDaemons, func(w *World) {
				settleDaemons(w)
				n := w.Node("apn-1")
				fail(n)
				churn(w, "k", 2*time.Second)
				sweep(w, time.Second)
			})
		})
	}
}

// The daemon consults its sources once a second, and needs four updates to believe the step.
func TestR17ClockStepsBehindItsDaemon(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for name, by := range map[string]time.Duration{"hour_ahead": time.Hour, "hour_back": -time.Hour, "ahead": 22 * ms, "back": -22 * ms} {
		t.Run(name, func(t *testing.T) {
			scenario(t, withDaemons, func(w *World) {
				agreeClocks(w)
				for _, n := range w.Nodes() {
					n.setDaemon(9*ms, 0) // So a small step leaves it close to the others.
				}
				stray := w.Node("apn-1")
				stray.Daemon.UpdateEvery = time.Second
				settleDaemons(w)
				stray.SetWallError(by)
				sweep(w, 3*time.Second)
				w.Await("it has a bound again", 5*time.Second, stray.bounded)
				sweep(w, 300*ms)
			})
		})
	}
}

// The step leaves the clock too near to most others to be named, but it no longer meets the leader's interval.
func TestR17ClockStepsUnnamed(t *testing.T) {
	scenario(t, withDaemons, func(w *World) {
		agreeClocks(w)
		for _, n := range w.Nodes() {
			n.setDaemon(30*ms, -26*ms)
		}
		w.Node("use-1").setDaemon(30*ms, 20*ms)
		stray := w.Node("apn-1")
		stray.Daemon.UpdateEvery = time.Second
		settleDaemons(w)
		stray.SetWallError(-21 * ms)
		sweep(w, 3*time.Second)
	})
}

// A daemon's source is wrong, or smears a leap second that the others do not.
func TestR17DaemonThatIsWrongIsCaught(t *testing.T) {
	takesLong(t)
	for name, ahead := range map[string]time.Duration{"ahead": 80 * ms, "behind": -80 * ms, "hour_ahead": time.Hour} {
		t.Run(name, func(t *testing.T) {
			scenario(t, withDaemons, func(w *World) {
				settleDaemons(w)
				wrong := w.Node("apn-1")
				wrong.Daemon.Ahead = ahead
				churn(w, "k", 4*time.Second)
				for _, n := range w.Nodes() {
					if n.bounded() == (n == wrong) {
						w.Failf("wrong answer: %s says of its clock %+v", n, n.Status().Clock)
					}
				}
			})
		})
	}
}

// slow makes both of a node's clocks lose a share of their time for a while.
func (n *Node) slow(share float64, lasts time.Duration) {
	n.SetDrift(-share)
	for at := ms; at <= lasts; at += ms {
		n.world.After(at, func() { n.setWallError(n.wallError - time.Duration(share*float64(ms))) })
	}
	n.world.After(lasts, func() { n.SetDrift(0) })
}

// A node starts while its daemon works off a correction, by slowing both clocks by a fiftieth.
func TestR17DaemonSlewsTheClock(t *testing.T) {
	scenario(t, withDaemons, func(w *World) {
		n := w.Node("apn-1")
		n.SetWallError(160 * ms)
		n.slow(0.02, 8*time.Second)
		n.restart()
		settleDaemons(w)
		sweep(w, time.Second)
	})
}

// Half way through a rolling change, three files have one kind of bound and two the other.
// Wall clocks agree with each other, but are 60 ms from true time.
func TestR17FilesOfBothKinds(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for _, lead := range []wire.NodeID{"use-1", "usw-1"} {
		for name, ahead := range map[string]time.Duration{"walls_ahead": 60 * ms, "walls_behind": -60 * ms} {
			t.Run(string(lead)+"_"+name, func(t *testing.T) {
				scenario(t, Options{Geography: "kestrel", Readers: 2, DaemonError: goodClock}, func(w *World) {
					for _, n := range w.Nodes() {
						n.SetWallError(ahead)
					}
					for _, name := range []wire.NodeID{"usw-1", "apn-1", "usw-2"} {
						w.Node(name).restartWith(ms, ahead)
					}
					w.Run(3 * time.Second)
					if !all(w.Nodes(), (*Node).bounded) {
						w.Failf("the script's nodes do not all have a bound")
					}
					w.AwaitLeader().MoveLeader(w.Node(lead)).Must()
					mustStamp(w, "k", 3*time.Second)
				})
			})
		}
	}
}

// Every node loses its bound just after a write is stamped.
func TestR17WaitEndsWithoutAnyBound(t *testing.T) {
	scenario(t, withDaemons, func(w *World) {
		settleDaemons(w)
		leader := w.AwaitLeader()
		for _, n := range w.Nodes() {
			alter(n, func(r *wire.Report) { r.Passed = 0 })
		}
		churn(w, "k", 600*ms) // until the peers' last word has expired
		mustStamp(w, "k", 100*ms)
		for _, n := range w.Nodes() {
			n.Daemon.Unsynchronised = true
		}
		leader.set("k", "last")
	})
}
