package sim

import (
	"cmp"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/once"
)

// These are the seeds of TestSeeds that have short ticks, in their order. Nothing is scripted.
func TestSeedsWithShortTicks(t *testing.T) {
	t.Parallel()
	playAll(t, *firstFlag, cmp.Or(*seedsFlag, effort(4, 16, 16)), func(index uint64, trace io.Writer) Result {
		return Chaos(index/2*8+index%2, trace, *messagesFlag)
	})
}

// quickTicks is the standard rule, at a twenty-fifth of its length.
func quickTicks() Options {
	options := even(3, 0, lenient)
	options.Once = once.Standard
	options.Once.Interval /= 25
	options.Tuning.ChoreInterval = ms
	return options
}

func stockWrite(command string) *onceWrite { return &onceWrite{args: strings.Fields(command)} }

func statedWrite(command string, tick once.Tick) *onceWrite {
	return &onceWrite{args: strings.Fields(command), stated: true, tick: tick}
}

func (n *Node) mustApply(write *onceWrite) {
	if r := n.sendCopy(write, 0).Wait(); !r.OK() {
		n.world.Failf("no progress: %v, with the reply %q", r, r.Reply)
	}
}

func (n *Node) awaitTick(tick once.Tick) {
	n.world.Await("the tick comes", 2*n.world.tokenLife(), func() bool { return n.Tick() >= tick })
}

// The origin of a write resends it for ever, and the token of its repeat lasts under 170 s.
func TestOnceOutlivesALongCut(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		others[0].Links().Cut(Drop)
		others[0].Send("ONCE token INCR n").Wait()
		leader.Send("ONCE token INCR n").Wait()
		w.Run(170 * time.Second)
		w.Heal()
		w.Run(time.Second)
		others[0].mustApply(stockWrite("ONCE next INCR n")) // so the old write has used up its number
	})
}

func TestOnceWriteSitsInASocket(t *testing.T) {
	scenario(t, quickTicks(), func(w *World) {
		leader, others := w.cast()
		write := stockWrite("ONCE token INCR n")
		others[0].Pause()
		others[0].sendCopy(write, 2*w.tokenLife()+time.Second) // it is read once its node has caught up
		leader.mustApply(write)
		w.Run(2 * w.tokenLife())
		others[0].Wake()
		w.Run(2 * time.Second)
	})
}

// The last copy arrives at the end of the window, and reaches the log just after the token has gone.
func TestStockRepeatsAtTheEndOfTheirWindow(t *testing.T) {
	scenario(t, quickTicks(), func(w *World) {
		leader, others := w.cast()
		leader.awaitTick(20)
		write, sent := stockWrite("ONCE token INCR n"), w.Now()
		leader.mustApply(write)
		ran := leader.Tick()
		w.Run(sent + w.options.Once.Window() - w.Now())
		links := From(others[:1], w.Nodes())
		links.Cut(Drop)
		others[0].sendCopy(write, 0)
		leader.awaitTick(ran + w.options.Once.Lifetime)
		links.Mend()
		w.Run(time.Second)
	})
}

// A stock client's window holds, though slow disks make the leader propose each tick many times.
func TestResentTicksCountOnce(t *testing.T) {
	scenario(t, quickTicks(), func(w *World) {
		leader, _ := w.cast()
		write, sent := stockWrite("ONCE token INCR n"), w.Now()
		leader.mustApply(write)
		for _, n := range w.Nodes() {
			n.SyncTime = time.Second
		}
		w.Run(3 * time.Second)
		w.Heal()
		w.Run(sent + w.options.Once.Window() - w.Now())
		leader.sendCopy(write, 0).Wait()
	})
}

func TestStatedTickHasNoTimeLimit(t *testing.T) {
	for name, ahead := range map[string]once.Tick{"seen": 0, "future": 3} {
		t.Run(name, func(t *testing.T) {
			scenario(t, quickTicks(), func(w *World) {
				leader, others := w.cast()
				leader.awaitTick(leader.Tick() + 1)
				write := statedWrite("ONCE token INCR n", leader.Tick()+ahead)
				for end := w.Now() + 2*w.tokenLife(); w.Now() < end; w.Run(50 * ms) {
					leader.sendCopy(write, 0)
				}
				others[0].mustApply(statedWrite("ONCE next INCR n", others[0].Tick()))
			})
		})
	}
}

func TestRestartedNodeForgetsTokensWithTheOthers(t *testing.T) {
	options := quickTicks()
	options.TokenMemory = 1400
	scenario(t, options, func(w *World) {
		leader, others := w.cast()
		for i := range 150 {
			if i%30 == 29 {
				others[0].restart()
			}
			leader.sendCopy(stockWrite("ONCE "+w.unique()+" INCR n"), 0)
			w.Run(70 * ms)
		}
		if w.probes["no memory for a token"] == 0 {
			w.Failf("unbounded: no token was refused")
		}
	})
}

func TestTokensFitTheSmallestNode(t *testing.T) {
	options := quickTicks()
	options.TokenMemory = 373
	scenario(t, options, func(w *World) {
		leader, _ := w.cast()
		smallest, largest := w.Nodes()[0], w.Nodes()[2]
		leader.MoveLeader(largest)
		w.Await("the largest node leads", time.Second, func() bool { return w.Leader() == largest })
		w.Run(time.Second)
		taken := 0
		for range 30 {
			if largest.sendCopy(stockWrite("ONCE "+w.unique()+" INCR n"), 0).Wait().OK() {
				taken++
			}
		}
		const leastToken = 35
		if taken == 0 || int64(taken)*leastToken > smallest.tokenMemory() {
			w.Failf("unbounded: %d tokens were taken, and a node has %d bytes", taken, smallest.tokenMemory())
		}
	})
}
