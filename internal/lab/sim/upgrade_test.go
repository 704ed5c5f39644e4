package sim

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

var (
	oldBuild = Build{}
	newBuild = Build{Newest: 1}
)

// novelKey stands for the new build's feature: a write to it is one that the old build would misread.
const novelKey = "novel"

// useFeature does nothing unless the node's server would take a command of the new level.
func (n *Node) useFeature() {
	if n.Up() && n.process.machine.Level() == newBuild.Newest {
		n.send("SET", novelKey, n.world.unique())
	}
}

// forbidMisreading fails the run if an old build ever runs on a disk that has a use of the feature.
func (w *World) forbidMisreading() {
	isNovel := func(e wire.Entry) bool { return bytes.Contains(e.Command, []byte(novelKey)) }
	for _, n := range w.nodes {
		if !n.Up() || n.process.build != oldBuild {
			continue
		}
		if n.process.machine.Level() > 0 || slices.ContainsFunc(n.disk.entries, isNovel) {
			w.Failf("wrong answer: the old build at %s has taken in what only the new one can read", n)
		}
	}
	w.After(20*ms, w.forbidMisreading)
}

func (n *Node) restartAs(build Build) {
	n.Build = build
	n.restart()
}

// roll restarts some nodes with a build, one at a time.
func (w *World) roll(build Build, nodes ...*Node) {
	for _, n := range nodes {
		n.Leave()
		w.Await("it has stopped", 2*leaveWithin, func() bool { return !n.Up() })
		n.restartAs(build)
		w.Await("it serves again", recoverWithin, n.Serving)
	}
	w.Run(time.Second) // for the last offer
}

func (n *Node) raiseLevel() *Order {
	seen := n.Status().Moment
	return n.order("raise the level", func(r *replica.Replica, done machine.Done) {
		replica.RaiseLevel(r, seen, newBuild.Newest, done)
	})
}

func (w *World) perchUpgrade() *Command {
	return w.Perch(w.File(), "upgrade", func(ctx context.Context, c *admin.Client) error {
		_, err := c.Upgrade(ctx)
		return err
	})
}

func (w *World) rollAndRaise() {
	w.roll(newBuild, w.nodes...)
	w.perchUpgrade().Must()
	w.forbidMisreading()
}

func (w *World) mustBeAtLevel(level wire.Level) {
	for _, n := range where(w.nodes, (*Node).Up) {
		if n.Status().Level != level || n.process.machine.Level() != level {
			w.Failf("wrong answer: %s is at level %d and uses %d, not %d", n, n.Status().Level, n.process.machine.Level(), level)
		}
	}
}

// mustStopAsTooOld then gives the nodes the new build, as their operator would.
func (w *World) mustStopAsTooOld(nodes ...*Node) {
	for _, n := range nodes {
		if !w.Until(5*time.Second, func() bool { return n.TooOld != nil }) {
			w.Failf("wrong answer: the old build at %s goes on", n)
		}
		n.Build = newBuild
	}
}

func TestR29NodesGoBackUntilTheLevelIsRaised(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		w.forbidMisreading()
		load := w.StartLoad("k:", 10*loadGap, w.Nodes())
		w.roll(newBuild, w.nodes...)
		w.mustBeAtLevel(0)
		w.roll(oldBuild, w.nodes...)
		w.roll(newBuild, w.nodes[:3]...)
		if err := w.perchUpgrade().Wait(recoverWithin); err == nil || !strings.Contains(err.Error(), "missing at "+w.nodes[3].String()) {
			w.Failf("wrong answer: beside a reader of the old build, perch upgrade ended with %v", err)
		}
		w.roll(newBuild, w.nodes[3])
		w.perchUpgrade().Must()
		w.mustBeAtLevel(1)
		load.Stop()
		w.Run(time.Second)
		for _, n := range w.nodes {
			n.TrimLog()
			n.restart()
		}
		w.mustBeAtLevel(1)
	})
}

func TestR29ARestartVoidsAnOffer(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		w.roll(newBuild, w.nodes...)
		w.roll(oldBuild, w.nodes[3])
		if w.AwaitLeader().raiseLevel().Wait() == nil {
			w.Failf("wrong answer: the raise succeeded after a reader had gone back")
		}
		w.mustBeAtLevel(0)
		w.Run(time.Second)
		if offers := w.ledger.newest.Levels.Offers; len(offers) != 3 {
			w.Failf("unbounded: three processes have the new build, and the checkpoint has the offers %v", offers)
		}
	})
}

func TestR29NoRaiseWhileAMemberIsDown(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		w.roll(newBuild, w.nodes...)
		w.nodes[3].Crash()
		w.Run(2 * time.Second)
		if err := w.AwaitLeader().raiseLevel().Wait(); !errors.Is(err, machine.ErrTryAgain) {
			w.Failf("wrong answer: the raise ended with %v", err)
		}
	})
}

func TestR29ALateOrderRaisesNothing(t *testing.T) {
	scenario(t, even(1, 0, replica.Tuning{}), func(w *World) {
		n := w.nodes[0]
		w.roll(newBuild, n)
		n.Pause()
		n.raiseLevel()
		w.Run(11 * time.Second)
		n.Wake()
		w.Run(time.Second)
		w.mustBeAtLevel(0)
	})
}

// The leader passes on a use of the feature without knowing that the raise is chosen.
func TestR29GoingBackWhileTheRaiseIsInFlight(t *testing.T) {
	scenario(t, even(5, 0, replica.Tuning{Lenient: true, Patience: 5 * time.Second}), func(w *World) {
		w.roll(newBuild, w.nodes...)
		leader, others := w.cast()
		origin, victim := others[0], others[1]
		w.forbidMisreading()
		chosen := leader.Status().Chosen
		alter(leader, func(r *wire.Report) { r.Accepted, r.Chosen, r.Released = chosen, chosen, 0 })
		withhold(victim, sentBy(anything, others...))
		withhold(leader, sentBy(is[*wire.Submit], victim))
		origin.raiseLevel()
		victim.restartAs(oldBuild)
		w.Await("the raise is chosen", time.Second, func() bool { return origin.Status().Level == 1 })
		origin.send("SET", novelKey, "1")
		w.mustStopAsTooOld(victim)
		if leader.Status().Level != 0 {
			w.Failf("the script has let the leader see the raise chosen")
		}
	})
}

func TestR29AnOldBuildThatChoosesTheRaiseStops(t *testing.T) {
	scenario(t, even(1, 0, replica.Tuning{}), func(w *World) {
		n := w.nodes[0]
		w.roll(newBuild, n)
		steps := len(n.disk.steps)
		n.raiseLevel()
		for !slices.ContainsFunc(n.disk.entries, func(e wire.Entry) bool { return e.Raise != 0 }) && w.Now() < time.Minute {
			w.Run(ms / 10)
		}
		n.Crash()
		n.disk.steps = n.disk.steps[:min(steps, len(n.disk.steps))]
		n.restartAs(oldBuild)
		if !n.Up() {
			w.Failf("the script has left more than the raise on the disk")
		}
		w.mustStopAsTooOld(n)
	})
}

func TestR29AnOldBuildDoesNotStart(t *testing.T) {
	for name, prepare := range map[string]func(n *Node, stepsBefore int){
		"on a newer checkpoint": func(n *Node, _ int) {
			n.disk.entries = n.disk.entries[:n.disk.checkpointSlot()-n.disk.trimmed]
		},
		"on a newer log": func(n *Node, steps int) {
			n.disk.steps = n.disk.steps[:steps]
			n.disk.firm = min(n.disk.firm, steps)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
				n := w.nodes[0]
				steps := len(n.disk.steps)
				w.rollAndRaise()
				n.set(novelKey, "1")
				w.Run(time.Second)
				n.disk.firm = len(n.disk.steps)
				n.Crash()
				prepare(n, steps)
				n.restartAs(oldBuild)
				if n.Up() {
					w.Failf("wrong answer: the old build has started")
				}
				n.Build = newBuild
			})
		})
	}
}

func TestR29AnEmptyOldBuildStops(t *testing.T) {
	for name, hide := range map[string]func(*World, *Node){
		"at the first message": func(w *World, _ *Node) {
			for _, source := range w.nodes {
				source.SnapshotRate = 1
			}
		},
		"at a snapshot": func(_ *World, n *Node) { // as if the raise had come during the transfer
			starve(n)
			withhold(n, func(m *wire.Message) bool {
				m.Log.Level = 0
				return false
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
				w.rollAndRaise()
				n := w.nodes[0]
				n.set(novelKey, "1")
				w.Run(time.Second)
				hide(w, n)
				n.SwapDisk(&Disk{})
				w.Run(time.Second)
				n.restartAs(oldBuild)
				w.mustStopAsTooOld(n)
				if n.disk.checkpoint() != nil {
					w.Failf("wrong answer: the old build has installed a snapshot")
				}
			})
		})
	}
}

// Nodes change builds at random, and the level is raised whenever it can be, among the usual faults.
func TestR29UpgradesAmidFaults(t *testing.T) {
	t.Parallel()
	playAll(t, 1, effort(2, 24, 100), func(seed uint64, trace io.Writer) Result {
		options := drawOptions(seed)
		options.Newest = false
		options.Trace = trace
		return Play(options, func(w *World) {
			w.roll(newBuild, w.nodes...)
			w.forbidMisreading()
			n := &nemesis{World: w, traffic: w.startTraffic()}
			n.start()
			n.later(w.between(0, time.Second), n.meddleWithBuilds)
			w.Run(8 * time.Second)
			n.stopped = true
			for _, node := range w.nodes {
				node.Build = newBuild
			}
			for range 8 { // An old process may yet meet the raise.
				w.Heal()
				w.Run(500 * ms)
			}
			n.traffic.stopped = true
			w.keepStarting()
		})
	})
}

// keepStarting starts each node that has stopped for its build, as a service manager would.
func (w *World) keepStarting() {
	for _, n := range w.nodes {
		if n.TooOld != nil {
			n.Start()
		}
	}
	w.After(100*ms, w.keepStarting)
}

func (n *nemesis) meddleWithBuilds() {
	w := n.World
	for _, node := range w.nodes {
		node.useFeature()
		if node.TooOld != nil {
			node.restartAs(newBuild)
		}
	}
	if w.chance(0.5) {
		pick(w, w.nodes...).raiseLevel()
	}
	if node := n.victim(); w.chance(0.5) {
		n.later(w.scale(time.Microsecond, 100*ms), func() {
			node.Build = oldBuild
			n.bounce(node)
		})
		n.later(n.span(), func() {
			node.Build = newBuild
			n.bounce(node)
		})
	}
	n.later(w.between(300*ms, 2*time.Second), n.meddleWithBuilds)
}
