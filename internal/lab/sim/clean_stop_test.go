package sim

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"
)

// A voter that stopped cleanly gets no more trust than one that crashed. These two histories forked
// the log while it did: see journal/bugs/restart-with-a-voter-down-stops-all.md.

// stop stops a node cleanly.
func (n *Node) stop() {
	n.Leave()
	n.world.Await("it has left", leaveWithin-ms, func() bool { return !n.Up() })
}

// eachKindOfStop plays a script with 3, 5 and 7 voters, of which a bare majority runs: the leader and
// its followers. The rest have crashed.
func eachKindOfStop(t *testing.T, script func(leader *Node, followers, rest []*Node, stop func(*Node))) {
	for name, stop := range map[string]func(*Node){"clean": (*Node).stop, "crash": (*Node).Crash} {
		for _, voters := range []int{3, 5, 7} {
			t.Run(fmt.Sprintf("%s_of_%d", name, voters), func(t *testing.T) {
				scenario(t, even(voters, 0, lenient), func(w *World) {
					leader, others := w.cast()
					rest := others[voters/2:]
					for _, n := range rest {
						n.Crash()
					}
					script(leader, others[:voters/2], rest, stop)
				})
			})
		}
	}
}

// moveToAnotherMachine cuts a node off, and starts another machine under its name. That one's disk lacks nothing.
func (n *Node) moveToAnotherMachine() (twin *Node) {
	twin = n.replace()
	twin.restartOn(n.CopyDisk())
	n.Links().Cut(Drop)
	return twin
}

// mustNotGoOn starts a replaced leader's followers where they reach only that leader. They must not answer from their log.
func mustNotGoOn(leader *Node, followers []*Node) {
	w := leader.world
	side := append([]*Node{leader}, followers...)
	split(side, w.Others(side...))
	w.Run(100 * ms) // for what is on its way to arrive
	From(side, side).Mend()
	keepOldAddress(leader, followers...)
	for _, n := range followers {
		n.Start()
	}
	w.Run(6 * time.Second)
	for _, n := range side {
		n.mustRefuse("k")
	}
	leader.Crash()
}

// No disk is old or lost, and one name has a second process.
func TestR13StoppedVoterDoesNotUndoARecovery(t *testing.T) {
	takesLong(t)
	t.Parallel()
	eachKindOfStop(t, func(leader *Node, followers, rest []*Node, stop func(*Node)) {
		w := leader.world
		stop(followers[0])
		twin := leader.moveToAnotherMachine()
		recovering := append([]*Node{twin}, rest...)
		split(recovering, followers)
		for _, n := range rest {
			n.Start()
		}
		w.Run(time.Second)
		twin.Recover().Must()
		w.awaitServing(recovering...)
		twin.set("k", "new")
		mustNotGoOn(leader, followers)
	})
}

// Only the followers ever have old disks, and they are a minority. One name has a second process, and nobody forces a recovery.
func TestR13StoppedVoterDoesNotUndoARestart(t *testing.T) {
	takesLong(t)
	t.Parallel()
	eachKindOfStop(t, func(leader *Node, followers, rest []*Node, stop func(*Node)) {
		w := leader.world
		before := map[*Node]*Disk{}
		after := map[*Node]*Disk{}
		for _, n := range followers {
			before[n] = n.CopyDisk()
			stop(n)
			after[n] = n.CopyDisk()
		}
		twin := leader.moveToAnotherMachine()
		for _, n := range followers {
			n.restartOn(before[n])
		}
		for _, n := range rest {
			n.Start()
		}
		w.Await("they serve", recoverWithin, func() bool { return all(slices.Concat(followers, rest), (*Node).Serving) })
		twin.set("k", "new")
		for _, n := range followers {
			n.SwapDisk(after[n])
		}
		mustNotGoOn(leader, followers)
	})
}

// Of the three voters that ran, one stops cleanly and another crashes.
func TestRecoveryAfterACleanStopDoesNotWait(t *testing.T) {
	scenario(t, even(5, 0, lenient), func(w *World) {
		_, others := w.cast()
		others[2].Crash()
		others[3].Crash()
		others[0].stop()
		others[1].restart()
		others[0].Start()
		w.Run(2 * time.Second)
		began := w.Now()
		if err := w.PerchRecover().Wait(recoverWithin); err != nil || w.Now() > began+10*time.Second {
			w.Failf("too slow: the recovery took %v: %v", w.Now()-began, err)
		}
	})
}

// A recovery is interrupted once its leader has proposed, and the other voter in it goes back to its disk from
// before. All voters are then up, but in two eras. They say so, and the command finishes what it began.
func TestRecoveryThatLostADiskHalfwayCanBeFinished(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		w.cast()
		starter, forgetful, absent := w.Nodes()[0], w.Nodes()[1], w.Nodes()[2]
		starter.set("k", "v")
		w.Run(time.Second)
		absent.Crash()
		forgetful.stop()
		stopped := forgetful.CopyDisk()
		forgetful.Start()
		starter.restart()
		w.Run(2 * time.Second)
		feed := starve(forgetful)
		w.PerchRecover()
		w.Await("the recovery has proposed", recoverWithin, func() bool { return starter.disk.last() > stopped.last() })
		w.interruptCommands()
		forgetful.restartOn(stopped)
		feed()
		absent.Start()
		w.Run(5 * time.Second)
		absent.mustSay("run `perch recover` again")
		w.finishRecovery()
		w.awaitServing(w.Nodes()...)
		absent.get("k")
	})
}

// TestCleanStopSeeds adds clean stops in a bare majority to the usual faults.
func TestCleanStopSeeds(t *testing.T) {
	takesLong(t)
	t.Parallel()
	play := func(seed uint64, trace io.Writer) Result {
		options := drawOptions(seed)
		options.Trace, options.Messages = trace, *messagesFlag
		options.Voters = []int{3, 3, 4, 5, 5, 6, 7}[seed%7]
		return Play(options, func(w *World) {
			n := &nemesis{World: w, traffic: w.startTraffic()}
			n.traffic.silence = 0.8
			n.start()
			n.gap = w.scale(500*ms, 8*time.Second)
			for range 2 {
				w.Run(w.between(time.Second, 3*time.Second))
				n.leaveABareMajority(nil)
				w.Run(w.between(5*time.Second, 10*time.Second))
			}
			n.stopped = true
			w.Heal()
			n.traffic.stopped = true
		})
	}
	playAll(t, *firstFlag, cmp.Or(*seedsFlag, effort(10, 100, 300)), play)
	for _, seed := range []uint64{247, 290} { // They found the case of TestRecoveryAfterACleanStopDoesNotWait.
		playAll(t, seed, 1, play)
	}
}

// TestCleanStopsAmidRecoveries is TestRecoverySeeds with outages in which voters stop cleanly.
func TestCleanStopsAmidRecoveries(t *testing.T) {
	t.Parallel()
	const usual = 40
	outage := func(n *nemesis) {
		voters := shuffled(n.World, n.Voters())
		majority := len(voters)/2 + 1
		for _, absent := range voters[majority:] {
			n.takeAway(absent)
		}
		for _, survivor := range some(n.World, voters[:majority]) {
			n.later(n.span(), func() { n.leave(survivor) })
		}
	}
	play := func(seed uint64, trace io.Writer, messages bool) Result {
		return Play(recoveryOptions(seed, trace, messages), func(w *World) {
			w.playRecoveries(recoveryFaults(w), outage, outage, (*nemesis).outage)
		})
	}
	sweepSeeds(t, effort(5, usual, 200), usual, play, "left gracefully")
}

// TestTwinsAfterACleanStopSeeds starts two machines from the disk of a clean stop, and lets each of the other nodes reach one of them.
func TestTwinsAfterACleanStopSeeds(t *testing.T) {
	t.Parallel()
	names := []string{"pause", "stall", "cut", "partition", "delay", "late lane", "bad link", "leader move"}
	play := func(seed uint64, trace io.Writer) Result {
		options := drawOptions(seed)
		options.Voters = []int{3, 3, 4, 5, 7}[seed%5]
		options.Trace = trace
		options.Messages = *messagesFlag
		return Play(options, func(w *World) {
			n := &nemesis{World: w, traffic: w.startTraffic()}
			n.traffic.silence = 0.8
			n.start()
			n.faults = where(faults, func(f fault) bool { return slices.Contains(names, f.name) })
			n.gap = w.scale(time.Second, 8*time.Second)
			w.Run(w.between(0, 2*time.Second))
			voters := shuffled(w, w.Voters())
			first, away := voters[0], voters[len(voters)/2+1:]
			links := split(away, w.Others(away...))
			first.Leave()
			w.Await("it has stopped", 2*leaveWithin, func() bool { return !first.Up() })
			loyal := where(w.Others(first), func(other *Node) bool { return slices.Contains(away, other) != w.chance(0.3) })
			others := w.Others(append(loyal, first)...)
			links.Mend()
			second := first.replace()
			second.dismissed = true // Either may halt.
			second.restartOn(first.CopyDisk())
			keepOldAddress(first, loyal...)
			split(append(loyal, first), pick(w, others, nil))
			split([]*Node{first}, others)
			split([]*Node{second}, loyal)
			first.Start()
			w.Run(w.between(4*time.Second, 8*time.Second))
			n.stopped = true
			n.traffic.stopped = true
			first.Crash()
			second.Crash()
			second.halted = false
		})
	}
	playAll(t, *firstFlag, cmp.Or(*seedsFlag, effort(5, 40, 100)), play)
}

// TestStoppedCopiesAfterAnOutage gets a cluster going by any means after a clean stop and the loss of another voter.
// The disks of that stop are then put back, and meet only the voters that had stayed with them.
func TestStoppedCopiesAfterAnOutage(t *testing.T) {
	takesLong(t)
	t.Parallel()
	play := func(seed uint64, trace io.Writer) Result {
		options := drawOptions(seed)
		options.Voters = []int{3, 3, 4, 5, 7}[seed%5]
		options.Trace = trace
		options.Messages = *messagesFlag
		return Play(options, playStoppedCopies)
	}
	playAll(t, *firstFlag, cmp.Or(*seedsFlag, effort(5, 40, 100)), play)
	playAll(t, 1409, 1, play) // It found the case of TestRecoveryThatLostADiskHalfwayCanBeFinished.
}

func playStoppedCopies(w *World) {
	traffic := w.startTraffic()
	traffic.silence = 0.8
	voters := shuffled(w, w.Voters())
	stayed, away := voters[:len(voters)/2+1], voters[len(voters)/2+1:]
	for _, n := range away {
		n.Crash()
	}
	stopped := stayed[:pick(w, 1, len(away))]
	copies := map[*Node]*Disk{}
	for _, n := range stopped {
		n.Leave()
		w.Await("it has stopped", 2*leaveWithin, func() bool { return !n.Up() })
		copies[n] = n.CopyDisk()
	}
	survivor := stayed[len(stayed)-1]
	soon := func(do func()) { w.After(pick(w, 0, w.between(0, 3*time.Second)), do) }
	for _, n := range slices.Concat(stopped, away) {
		soon(n.Start)
	}
	var twin *Node
	replace := func() {
		twin = survivor.replace()
		twin.dismissed = true // Either may halt.
		survivor.Links().Cut(Drop)
	}
	soon(pick(w, survivor.Pause, survivor.Leave, survivor.restart, func() { survivor.Links().Cut(Drop) }, replace, replace))
	for end := w.Now() + pick(w, 5*time.Second, 10*time.Second, 28*time.Second); w.Now() < end; w.Run(time.Second) {
		w.interruptCommands()
		w.PerchRecover()
	}
	w.interruptCommands()

	w.Links().Mend()
	split(stayed, w.Others(stayed...))
	survivor.Wake()
	for _, n := range stopped {
		n.restartOn(copies[n])
		if twin != nil {
			keepOldAddress(survivor, n)
		}
	}
	w.Run(4 * time.Second)
	traffic.stopped = true
	if twin != nil {
		survivor.Crash()
	}
	w.Heal()
	w.finishRecovery() // One may have been interrupted halfway.
}
