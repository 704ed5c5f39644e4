package sim

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// Each error is within the margin that the nodes' check of each other's clocks allows on such links.
func TestR9AClockWithinTheChecksMarginHidesNoAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		bound, ahead time.Duration
	}{
		"slow voter":      {bound: ms, ahead: -12 * ms},
		"fast voter":      {bound: ms, ahead: 12 * ms},
		"with wide bound": {bound: 50 * ms, ahead: -60 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, Options{Voters: 3, RoundTrip: 260 * ms, MaxClockOffset: c.bound}, func(w *World) {
				agreeClocks(w)
				wrong := w.nodes[len(w.nodes)-1]
				wrong.restartWith(c.bound, c.ahead)
				readAfterEachWrite(w, 6*time.Second)
				if clock := wrong.Status().Clock; (clock.Ahead - c.ahead).Abs() > 2*ms {
					w.Failf("the status does not name a clock that is %v ahead: %+v", c.ahead, clock)
				}
				if clock := w.nodes[0].Status().Clock; clock.Ahead != 0 {
					w.Failf("the status names a good clock: %+v", clock)
				}
			})
		})
	}
}

// A node whose clock seems that far out allows for its error, so even two reads of a write that is still in flight agree.
func TestR9AClockWithinTheChecksMarginLetsNoTwoReadsDisagree(t *testing.T) {
	t.Parallel()
	for name, ahead := range map[string]time.Duration{"slow": -12 * ms, "fast": 12 * ms} {
		t.Run(name, func(t *testing.T) {
			scenario(t, Options{Voters: 3, RoundTrip: 260 * ms, MaxClockOffset: ms}, func(w *World) {
				agreeClocks(w)
				_, others := w.cast()
				others[0].restartWith(ms, ahead)
				readAfterEachRead(w)
			})
		})
		t.Run(name+" daemon", func(t *testing.T) {
			scenario(t, Options{Voters: 3, RoundTrip: 260 * ms, DaemonError: ms / 2}, func(w *World) {
				_, others := w.cast()
				others[0].restartWithDaemonAhead(ahead * 5 / 6)
				readAfterEachRead(w)
			})
		})
	}
}

// On a busy machine a queue on one way hides the error now and then, from the node itself and from the write's origin.
func TestR9NoReadIsStaleOnceAClockIsNamed(t *testing.T) {
	t.Parallel()
	for name, ahead := range map[string]time.Duration{"slow": -5 * ms, "fast": 5 * ms} {
		t.Run(name, func(t *testing.T) {
			scenario(t, Options{Voters: 3, RoundTrip: 260 * ms, MaxClockOffset: ms}, func(w *World) {
				agreeClocks(w)
				_, others := w.cast()
				wrong := others[0]
				wrong.restartWith(ms, ahead)
				w.Await("the clock is named", recoverWithin, func() bool { return wrong.Status().Clock.Ahead != 0 })
				queued := wrong.Outbound()
				if ahead < 0 {
					queued = wrong.Inbound()
				}
				queued.Slow(2*ahead.Abs(), wire.ControlLane)
				readAfterEachWrite(w, 6*time.Second)
				queued.Mend()
				readAfterEachRead(w)
			})
		})
	}
}

// Each of the two clocks is within the bound of the third voter's, so neither is named.
func TestR9TwoClocksJustApartHideNoAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	for name, readers := range map[string]int{"slow voter": 0, "slow reader": 1} {
		t.Run(name, func(t *testing.T) {
			scenario(t, Options{Voters: 3, Readers: readers, RoundTrip: 260 * ms, MaxClockOffset: 50 * ms}, func(w *World) {
				w.clockRecord = newClockRecord(w) // Two reads of a write that is still in flight may disagree.
				agreeClocks(w)
				fast, slow := w.nodes[1], w.nodes[len(w.nodes)-1]
				fast.restartWith(50*ms, 30*ms)
				slow.restartWith(50*ms, -30*ms)
				readAfterEachWrite(w, 6*time.Second)
				for _, n := range w.nodes {
					if clock := n.Status().Clock; clock.Ahead != 0 || clock.Fault != "" {
						w.Failf("the script's wrong clocks were noticed at %s: %+v", n, clock)
					}
				}
			})
		})
	}
}

// The last reader is in a region that has no voter, which would notice the error.
func TestR9AReadersClockWithinTheChecksMarginHidesNoAcknowledgedWrite(t *testing.T) {
	playSeeds(t, 2, Options{Geography: "kestrel", Voters: 3, Readers: 2, MaxClockOffset: ms}, func(w *World) {
		w.clockRecord = newClockRecord(w)
		agreeClocks(w)
		wrong := w.nodes[len(w.nodes)-1]
		wrong.restartWith(ms, -5*ms)
		readAfterEachWrite(w, 5*time.Second)
		if fault := wrong.Status().Clock.Fault; fault != "" {
			w.Failf("the script's wrong clock, of %s, was noticed: %s", wrong, fault)
		}
	})
}

func TestR17ADaemonWithinTheChecksMarginHidesNoAcknowledgedWrite(t *testing.T) {
	scenario(t, Options{Voters: 3, RoundTrip: 260 * ms, DaemonError: ms / 2}, func(w *World) {
		w.cast()
		w.nodes[2].restartWithDaemonAhead(-10 * ms)
		readAfterEachWrite(w, 6*time.Second)
	})
}

func (n *Node) restartWithDaemonAhead(ahead time.Duration) {
	n.Crash()
	n.Daemon.Ahead = ahead
	n.Start()
	n.world.Await("it serves again", recoverWithin, n.Serving)
}

// readAfterEachRead writes a key at the leader. Each read of it, at any node, is followed at once by one at every node.
func readAfterEachRead(w *World) {
	leader, _ := w.cast()
	for end := w.Now() + 6*time.Second; w.Now() < end; {
		leader.send("SET", "k", w.unique())
		for range 20 {
			for _, first := range w.nodes {
				first.send("GET", "k").Then(func(*Request) {
					for _, second := range w.nodes {
						second.send("GET", "k")
					}
				})
			}
			w.Run(5 * ms)
		}
	}
}

// readAfterEachWrite increments a key at any node, and reads it at all of them as soon as that is acknowledged.
func readAfterEachWrite(w *World, lasts time.Duration) {
	number := func(r *Request) int {
		lines := strings.Fields(r.Reply)
		n, _ := strconv.Atoi(strings.TrimPrefix(lines[len(lines)-1], ":")) // Null counts as zero.
		return n
	}
	stamped := w.Counters().Stamped
	for end := w.Now() + lasts; w.Now() < end; w.Run(60 * ms) {
		pick(w, w.nodes...).send("INCR", "k").Then(func(write *Request) {
			for _, n := range w.nodes {
				n.send("GET", "k").Then(func(read *Request) {
					if write.OK() && read.OK() && number(read) < number(write) {
						w.Failf("wrong answer: %s read %d after %d was acknowledged", n, number(read), number(write))
					}
				})
			}
		})
	}
	if w.Counters().Stamped == stamped {
		w.Failf("the script's writes were not stamped")
	}
}
