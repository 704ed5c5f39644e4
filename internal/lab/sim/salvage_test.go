package sim

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// salvage returns the data that perch backup folder would find on some disks.
func (w *World) salvage(disks ...*Disk) (keys map[string]bool) {
	var boots []machine.Boot
	for _, d := range disks {
		boots = append(boots, d.boot())
	}
	latest, boot, err := replica.Merge(boots)
	if err != nil {
		w.Failf("no progress: %v", err)
	}
	state := disks[latest].state()
	err = replica.Replay(boot, kv.NewMachine(state), func(save *machine.Save) error {
		state.Apply(save.Mutations)
		return nil
	})
	if err != nil {
		w.Failf("no progress: %v", err)
	}
	keys = map[string]bool{}
	state.Scan(machine.Data, nil, nil, func(key, _ []byte) bool {
		keys[string(key)] = true
		return true
	})
	return keys
}

// A leader that is cut off goes on taking writes, and so ends with the longest log.
func TestSalvageKeepsWhatTheShorterLogAcknowledged(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		w.KeepCommandsApart()
		deposed, others := w.cast()
		reader := others[2]
		deposed.Links().Cut(Drop)
		for range 30 {
			deposed.send("SET", "unchosen", w.unique())
		}
		w.awaitNewLeader(deposed).set("acknowledged", "v")
		w.Run(100 * ms)
		reader.cutPower() // It has the write only in its log.
		long, short := deposed.CopyDisk(), reader.CopyDisk()
		if long.last() <= short.last() || w.salvage(long)["acknowledged"] {
			w.Failf("the script has missed its case")
		}
		if !w.salvage(long, short)["acknowledged"] || !w.salvage(short, long)["acknowledged"] {
			w.Failf("wrong answer: the backup lacks an acknowledged write that one of its disks has")
		}
	})
}

// Recoveries start, fail and overlap, on good disks. At any moment, a backup from the folders of any
// majority must have all that is chosen, whatever eras they are in.
func TestSeedsThatSalvageAnyMajority(t *testing.T) {
	playRecoverySeeds(t, func(seed uint64, trace io.Writer, messages bool) Result {
		return Play(recoveryOptions(seed, trace, messages), func(w *World) {
			var check func()
			check = func() {
				w.checkSalvage()
				w.After(w.between(0, 300*ms), check)
			}
			w.After(0, check)
			faults := where(recoveryFaults(w), func(f fault) bool { return f.name != "membership" })
			w.playRecoveries(faults, (*nemesis).outage, (*nemesis).outageDuringSnapshot)
		})
	}, "folders of different eras were merged")
}

func (w *World) checkSalvage() {
	majority := len(w.Voters())/2 + 1
	nodes := shuffled(w, where(w.Voters(), func(n *Node) bool { return n.disk.vote.Whole }))
	if len(nodes) < majority {
		return
	}
	nodes = nodes[:majority]
	var boots []machine.Boot
	for _, n := range nodes {
		boots = append(boots, n.disk.boot())
		w.probeIf(n.disk.vote.Promised.Era != nodes[0].disk.vote.Promised.Era, "folders of different eras were merged")
	}
	_, merged, err := replica.Merge(boots)
	if err != nil {
		w.Failf("no progress: a backup from %v: %v", nodes, err)
	}
	for slot, chosen := range w.ledger.commands {
		i := int(slot) - int(merged.Checkpoint.Slot) - 1
		if i >= len(merged.Entries) || i >= 0 && !bytes.Equal(merged.Entries[i].Command, chosen.value) {
			w.Failf("wrong answer: a backup from %v lacks a write that is chosen", nodes)
		}
	}
}

// The voter that a recovery on an old disk went on without has saved a write that the others lack.
func TestSalvageNamesTheSideThatARecoveryWentOnWith(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		absent, survivors := loseAWrite(w)
		_, _, err := replica.Merge([]machine.Boot{absent.disk.boot(), survivors[0].disk.boot(), survivors[1].disk.boot()})
		if sides, ok := errors.AsType[*replica.SidesError](err); !ok || !slices.Equal(sides.Latest, []int{1, 2}) {
			w.Failf("wrong answer: folders whose logs differ gave %#v", err)
		}
		if !w.salvage(survivors[0].disk, survivors[1].disk)["other"] {
			w.Failf("wrong answer: the backup lacks the write from after the recovery")
		}
		absent.Start()
		w.demandProgress()
		w.ledger.newest = w.AwaitLeader().disk.checkpoint() // The lost log may have been longer.
	})
}

// The running majority has overruled a recovery of former voters. The command must not tell the operator
// to restore that recovery's side, although its era is the younger.
func TestSalvageNamesNoSideThatWasOverruled(t *testing.T) {
	t.Run("proofs", func(t *testing.T) { salvageAnOverruledSide(t, (*World).expectFork) })
	t.Run("no_proofs", func(t *testing.T) { // No node may then stop, or report a difference.
		salvageAnOverruledSide(t, func(_ *World, overruled ...*Node) {
			for _, n := range overruled {
				withhold(n, is[*wire.Proof])
			}
		})
	})
}

func salvageAnOverruledSide(t *testing.T, prepare func(w *World, overruled ...*Node)) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		w.earlierRelease = true
		forgetful, replaced, running, links := recoverFormerVoters(w)
		overruled := replaced.CopyDisk()
		prepare(w, forgetful, replaced)
		links.Mend()
		w.Run(10 * time.Second)
		w.emptyStopped()
		replaced.Crash()
		_, _, err := replica.Merge([]machine.Boot{overruled.boot(), running[0].disk.boot(), running[1].disk.boot()})
		if sides, ok := errors.AsType[*replica.SidesError](err); !ok || slices.Contains(sides.Latest, 0) {
			w.Failf("wrong answer: the folders of an overruled recovery and of the cluster gave %#v", err)
		}
		w.mustKeepWhatWasAcknowledged(running)
		forgetful.restartOn(&Disk{})
	})
}

// An old disk forgets two recoveries, so the era that the cluster goes on with ranks below the one that it lost.
func TestSalvageDoesNotGuessByRank(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		w.cast()
		w.acceptLosses()
		lost, forgetful, absent := w.Nodes()[0], w.Nodes()[1], w.Nodes()[2]
		absent.Crash()
		old := forgetful.CopyDisk()
		w.awaitServing(lost, forgetful)
		w.withAFastClock(func() { recoverTwice(w, []*Node{lost, forgetful}) })
		lost.set("k", "lost")
		lost.Crash()
		forgetful.SwapDisk(old)
		w.recoverFrom(forgetful, absent)
		absent.set("k", "acknowledged")
		_, _, err := replica.Merge([]machine.Boot{lost.disk.boot(), absent.disk.boot()})
		if sides, ok := errors.AsType[*replica.SidesError](err); !ok || slices.Contains(sides.Latest, 0) {
			w.Failf("wrong answer: the folders of a lost era and of the cluster gave %#v", err)
		}
		lost.Start()
		w.demandProgress()
		w.ledger.newest = w.AwaitLeader().disk.checkpoint() // The lost log may have been longer.
	})
}

// One recovery loses a write, and acknowledges another. Through all later outages, a backup from any
// two of the three folders must have the second, if the operator takes the side that the command names.
func TestSeedsThatSalvageAfterALossyRecovery(t *testing.T) {
	playRecoverySeeds(t, func(seed uint64, trace io.Writer, messages bool) Result {
		options := even(3, 0, replica.Tuning{})
		options.Seed = seed
		options.Trace = trace
		options.Messages = messages
		return Play(options, func(w *World) {
			absent, survivors := loseAWrite(w)
			w.acceptLosses()
			var check func()
			check = func() {
				w.checkLatestSide()
				w.After(w.between(0, 300*ms), check)
			}
			w.After(0, check)
			for _, n := range some(w, survivors) {
				pick(w, n.cutPower, n.Crash, n.Pause)()
				w.After(w.between(0, 3*time.Second), n.Start)
				w.After(w.between(0, 8*time.Second), n.Wake)
			}
			w.After(w.between(0, 3*time.Second), absent.Start)
			faults := where(recoveryFaults(w), func(f fault) bool { return f.name != "membership" })
			w.playRecoveries(faults, (*nemesis).outage)
			w.demandProgress()
			w.ledger.newest = w.AwaitLeader().disk.checkpoint() // The lost log may have been longer.
		})
	}, "a side was named")
}

func (w *World) checkLatestSide() {
	nodes := shuffled(w, where(w.Voters(), func(n *Node) bool { return n.disk.vote.Whole }))
	if len(nodes) < 2 {
		return
	}
	nodes = nodes[:2]
	latest, merged, err := replica.Merge([]machine.Boot{nodes[0].disk.boot(), nodes[1].disk.boot()})
	if sides, ok := errors.AsType[*replica.SidesError](err); ok && len(sides.Latest) == 1 {
		w.probes["a side was named"]++
		nodes = []*Node{nodes[sides.Latest[0]]}
		latest, merged, err = replica.Merge([]machine.Boot{nodes[0].disk.boot()})
	}
	if err != nil {
		w.Failf("no progress: a backup from %v: %v", nodes, err)
	}
	isTheWrite := func(e wire.Entry) bool { return bytes.Contains(e.Command, []byte("other")) }
	if !nodes[latest].disk.everWrote("other", "v") && !slices.ContainsFunc(merged.Entries, isTheWrite) {
		w.Failf("wrong answer: a backup from %v lacks the write from after the recovery", nodes)
	}
}
