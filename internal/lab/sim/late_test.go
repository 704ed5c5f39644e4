package sim

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/replica"
)

// withThreeVotersToo also plays a script on clusters like those of the stock clients' tests, in which
// one faulty voter leaves a bare majority.
func withThreeVotersToo(t *testing.T, name string, script func(*trial) Figures) {
	onEachGeography(t, name, script)
	t.Run(name+"/three_voters", func(t *testing.T) {
		runTrials(t, Options{Geography: "kestrel", Voters: 3, Readers: 2}, script)
	})
}

// The stock clients' tests demand this on real processes, where a busy machine can blur it.
// A node's clients have gone before it leaves, so its own reads count only until then.
func TestNoReadFailsWhileANodeStopsAndReturns(t *testing.T) {
	takesLong(t)
	t.Parallel()
	withThreeVotersToo(t, "in_turn", func(c *trial) (worst Figures) {
		for _, n := range []*Node{c.leader, c.aResponder()} {
			from := c.Now()
			n.Leave()
			c.Await(n.String()+" has left", leaveWithin, func() bool { return !n.Up() })
			c.Run(time.Second)
			n.Start()
			c.Await(n.String()+" is back", 10*time.Second, n.Serving)
			back := c.Now()
			c.Run(2 * time.Second)
			f := Worst(c.load.Measure(from, back, c.Others(n)...), c.load.Measure(back, back+time.Second, c.Nodes()...))
			if f.Refused > 0 {
				c.Failf("no progress: reads failed while %s restarted: %v", n, f)
			}
			worst = Worst(worst, f)
		}
		c.load.Stop()
		return worst
	})
}

func TestNoReadFailsInAShortFreeze(t *testing.T) {
	takesLong(t)
	t.Parallel()
	withThreeVotersToo(t, "responder", func(c *trial) Figures { return c.freezeFailsNoRead(c.aResponder()) })
	withThreeVotersToo(t, "leader", func(c *trial) Figures { return c.freezeFailsNoRead(c.leader) })
}

func (c *trial) freezeFailsNoRead(frozen *Node) Figures {
	from := c.Now() - 300*ms // for those in flight
	frozen.Pause()
	c.Run(3 * time.Second)
	frozen.Wake()
	c.Run(4 * time.Second)
	c.load.Stop()
	f := c.load.Measure(from, c.Now(), c.Nodes()...)
	if f.Refused > 0 {
		c.Failf("no progress: reads failed: %v", f)
	}
	return f
}

// The first thing that the loop takes after a freeze is a client's command, and not a peer's message.
func TestAFreezeDoesNotCountAgainstTheCommandsAfterIt(t *testing.T) {
	for name, args := range map[string][]string{"read": {"GET", "k"}, "write": {"SET", "other", "v"}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
				_, others := w.cast()
				frozen := others[0]
				frozen.Pause()
				w.Run(4 * time.Second)
				outcome := errors.New("no answer")
				done := func(_ []byte, err error) { outcome = err }
				if p := frozen.process; name == "read" {
					p.replica.Read(p.encode(args, 0), 0, done)
				} else {
					p.replica.Submit(p.machine.Quote(p.encode(args, 0)), 0, done)
				}
				frozen.Wake()
				w.Run(3 * time.Second)
				if outcome != nil {
					w.Failf("no progress: %v", outcome)
				}
			})
		})
	}
}

// These count as much as 100,000 short keys, and are quicker to play.
func TestManyKeysThatFallDueTogetherEndWithinASecond(t *testing.T) {
	takesLong(t)
	t.Parallel()
	endTogether(t, 8000, 1000)
}

func TestFourTimesAsManyKeysThatFallDueTogetherEndWithinASecond(t *testing.T) {
	takesLong(t)
	t.Parallel()
	endTogether(t, 8000, 4000)
}

func TestTwelveTimesAsManyKeysThatFallDueTogetherEndWithinASecond(t *testing.T) {
	takesLong(t) // It writes 100 MB.
	t.Parallel()
	fallDueTogether(t, true, 24_000, 4000, func(w *World, last string, due time.Duration) {
		lapses := w.Counters().LeaseLapses
		w.Run(max(w.Nodes()[0].dueOf(last)+defaultOffset/2-w.Now(), 0))
		for _, n := range w.Nodes() {
			r := n.send("EXISTS", last).Wait()
			if r.Reply != ":0\r\n" || r.Path == Forwarded {
				w.Failf("wrong answer: the last key is not absent at %s", n)
			}
			w.atMost("the last key's overrun", w.Now()-due, time.Second)
		}
		awaitClearing(w, last)
		if w.Counters().LeaseLapses > lapses {
			w.Failf("too slow: a lease has lapsed")
		}
	})
}

// endTogether is at level 0, where only the leader's chore ends keys.
func endTogether(t *testing.T, keys, keySize int) {
	fallDueTogether(t, false, keys, keySize, func(w *World, last string, due time.Duration) {
		awaitClearing(w, last)
		w.atMost("the last key's overrun", w.Now()-due, time.Second)
	})
}

func awaitClearing(w *World, key string) {
	w.Await("the last key is removed", 10*time.Second, func() bool { return w.Nodes()[0].process.peek("EXISTS", key) == ":0\r\n" })
}

func fallDueTogether(t *testing.T, isNewest bool, keys, keySize int, check func(w *World, last string, due time.Duration)) {
	const perWrite = 100
	prefix := strings.Repeat("k", keySize)
	playAll(t, 1, 1, func(seed uint64, trace io.Writer) Result {
		return Play(Options{Seed: seed, Voters: 3, Geography: "kestrel", Newest: isNewest, Trace: trace}, func(w *World) {
			a := &attack{World: w, answers: map[string]int{}}
			w.cast()
			n := w.Nodes()[0]
			lead := time.Duration(keys/perWrite) * 75 * ms
			due := w.Now() + lead
			for first := 0; first < keys; first += perWrite {
				var steps []string
				for i := range perWrite {
					steps = append(steps, fmt.Sprintf("SET %s%06d x PX %d", prefix, first+i, (due-w.Now()).Milliseconds()))
				}
				a.send(n, 1, transaction(steps...)...)
				w.Run(40 * ms)
			}
			a.expect("ok")
			w.Run(due - w.Now())
			check(w, fmt.Sprintf("%s%06d", prefix, keys-1), due)
		})
	})
}

func TestAMassDeleteHoldsUpNoOtherUsersScan(t *testing.T) {
	var keys []string
	underAttack(t, func(a *attack) { keys = storeKeysOnDisk(a) }, func(a *attack) {
		n := a.Nodes()[0]
		a.send(n, 1, append([]string{"DEL"}, keys...)...)
		a.Run(100 * ms)
		asked := a.Now()
		scan := n.Scan("DBSIZE")
		a.Await("the scan is answered", answerWithin, func() bool { return scan.Outcome == history.Done })
		a.atMost("the other user's DBSIZE", a.Now()-asked, 1500*ms)
	})
}
