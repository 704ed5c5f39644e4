package sim

import (
	"crypto/sha256"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

var megabyte = strings.Repeat("v", 1_000_000)

// sendLargeWrite makes all links carry 50 Mbit/s, and sends a megabyte through a voter that does not lead.
func (c *trial) sendLargeWrite() *Request {
	c.queueLinks(c.Links(), 50e6/8)
	return c.anotherVoter().send("SET", "large", megabyte)
}

// countBulk counts the bytes of the large messages on the log's lane.
func (w *World) countBulk() *int {
	bytes := 0
	w.Intercept(func(_, to *Node, m *wire.Message) (bool, time.Duration) {
		if m.Body.Lane() == wire.LogLane && m.Weight() > 16<<10 && to.process != nil {
			bytes += m.Weight()
		}
		return false, 0
	})
	return &bytes
}

func TestALargeValueStaysOffTheLogsLane(t *testing.T) {
	runTrials(t, Options{Geography: "kestrel"}, func(c *trial) Figures {
		bulk := c.countBulk()
		large := c.sendLargeWrite()
		f := c.keepsWriting(c.Nodes(), 1500*ms, 450*ms) // Its own node's writes share a queue with the parcel.
		if !large.OK() || *bulk > 0 {
			c.Failf("too slow: the log's lanes carried %d bytes of it, and it succeeded: %t", *bulk, large.OK())
		}
		return f
	})
}

func TestWritesResumeAtAnyStageOfALargeOne(t *testing.T) {
	runTrials(t, Options{Geography: "kestrel"}, func(c *trial) Figures {
		large := c.sendLargeWrite()
		c.Run(c.between(0, 700*ms))
		c.mark()
		c.leader.Pause()
		f := c.keepsWriting(c.Others(c.leader), 2*time.Second, time.Second)
		if !large.OK() {
			c.Failf("no progress: the large write failed")
		}
		return f
	})
}

// Over these connections the parcel takes longer than any other command may wait.
func TestAConnectionKeepsItsOrderBehindAParcel(t *testing.T) {
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newColdTrial(w)
		n := c.Node("apn-1")
		for _, r := range n.Pipeline("SET k "+megabyte, "SET k small") {
			if !r.Wait().OK() {
				c.Failf("no progress: a write of the pipeline failed")
			}
		}
		if !strings.Contains(n.get("k").Reply, "small") {
			c.Failf("wrong answer: the small write passed the large one")
		}
		c.keepsWriting(c.Nodes(), 0, 400*ms)
	})
}

func TestALargeWriteSurvivesTheLossOfItsParcel(t *testing.T) {
	for name, isLost := range map[string]func(*wire.Message) bool{
		"it_never_arrives": is[*wire.Parcel],
		"nobody_says_so":   is[*wire.ParcelHeld],
		"it_is_forgotten":  func(m *wire.Message) bool { return len(m.Omitted) > 0 },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
				leader, others := w.cast()
				w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) { return isLost(m), 0 })
				others[0].send("SET", "large", megabyte)
				w.Run(6 * time.Second)
				if !strings.Contains(leader.get("large").Reply, megabyte) {
					w.Failf("no progress: %s lacks the value", leader)
				}
			})
		})
	}
}

func TestTwoLargeValuesOfOneSizeAreNotMixedUp(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		others[0].set("k", megabyte+"old")
		others[0].set("k", megabyte+"new")
		if !strings.Contains(leader.get("k").Reply, "new") {
			w.Failf("wrong answer: the second write has the value of the first")
		}
	})
}

// Every voter holds the tail, and none has saved it.
func TestATakeoverDoesNotSendTheTailAgain(t *testing.T) {
	takesLong(t)
	scenario(t, even(5, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		w.slowDisks(500*ms, w.Nodes()...)
		for range 32 {
			leader.send("SET", w.unique(), megabyte[:32<<10])
		}
		w.Run(100 * ms)
		w.slowDisks(ms, w.Nodes()...)
		bulk := w.countBulk()
		leader.Crash()
		others[0].set("k", "v")
		if *bulk > 0 {
			w.Failf("too slow: %d bytes of the tail were sent again", *bulk)
		}
	})
}

// The old leader holds other commands in the same slots. The new one is made to guess that it holds the chosen ones.
func TestOmittedBytesAreNotTakenFromAnotherBallot(t *testing.T) {
	takesLong(t)
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		old, others := w.cast()
		old.Links().Cut(Drop)
		for range 20 {
			old.send("SET", "k", "lost")
			w.Run(2 * ms)
		}
		others[0].set("k", "kept")
		stop := withhold(old, func(m *wire.Message) bool {
			a, ok := m.Body.(*wire.Append)
			if !ok || len(m.Omitted) > 0 {
				return false
			}
			shrunk := *a
			shrunk.Entries = slices.Clone(a.Entries)
			for i := range shrunk.Entries {
				if e := &shrunk.Entries[i]; strings.Contains(string(e.Command), "kept") {
					m.Omitted = append(m.Omitted, wire.Omission{Index: uint32(i), Digest: sha256.Sum256(e.Command)})
					e.Command = nil
				}
			}
			m.Body = &shrunk
			return false
		})
		old.Links().Mend()
		w.Run(time.Second)
		stop()
	})
}

// Here most commands count as large, so that parcels and omissions meet every fault.
func TestSeedsWithParcels(t *testing.T) {
	t.Parallel()
	const usual = 60
	sweepSeeds(t, effort(10, usual, 150), usual, func(seed uint64, trace io.Writer, messages bool) Result {
		options := drawOptions(seed)
		options.Voters = max(options.Voters, 3)
		options.Tuning.Parcels.MinOmitted = 1
		options.Tuning.Parcels.MinParcel = []int{1, 48, 1 << 20}[seed/6%3]
		return chaos(options, trace, messages)
	}, "writes left out their parcel", "a promise left out a tail", "the log left out a tail")
}

func TestWaitingWritesLeaveRoomForForwardedReads(t *testing.T) {
	takesLong(t)
	scenario(t, even(3, 0, replica.Tuning{FlightBytes: 512 << 10}), func(w *World) {
		leader, others := w.cast()
		leader.Pin("far:", string(leader.Name)).Must()
		leader.set("far:k", "v")
		w.Run(time.Second)
		withhold(leader, is[*wire.Parcel])
		large := others[0].send("SET", "large", megabyte)
		w.Run(10 * ms)
		if read := others[0].Send("GET far:k").Wait(); !read.OK() {
			w.Failf("no progress: the read was refused")
		}
		large.Wait()
	})
}
