package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// These are for a reader that returns with chosen slots which a restart from disks has written over (R21).

// A rollbackScript has every voter go back to a copy of its disk. The readers then lack nothing.
type rollbackScript struct {
	isCold  bool // the copies are from a stop of the whole cluster, so both logs go on with a restart
	adds    bool // the lost slots add a reader
	removes bool // the lost slots remove the last reader
	staysUp bool // the readers are only cut off
}

func (s rollbackScript) play(w *World) (voters, readers []*Node) {
	leader, _ := w.cast()
	voters = w.Voters()
	readers = w.Others(voters...)
	leader.set("k", "outdated")
	w.Run(time.Second)
	var disks []*Disk
	for _, n := range voters {
		disks = append(disks, n.CopyDisk())
	}
	if s.isCold {
		restartAll(w.Nodes()...)
	}
	if s.adds {
		readers = append(readers, leader.enlist())
	}
	if s.removes {
		readers[len(readers)-1].Crash()
		leader.disown(readers[len(readers)-1:])
	}
	w.AwaitLeader().set("k", "new")
	w.Run(2 * time.Second)
	w.expectFork(w.Nodes()...)
	if s.staysUp {
		split(voters, readers)
	} else {
		for _, n := range readers {
			n.disk.steps = n.disk.steps[:max(n.disk.firm, 1)] // A power cut takes back every checkpoint that it may.
			n.Crash()
		}
	}
	for i, n := range voters {
		n.SwapDisk(disks[i])
	}
	w.Run(time.Second) // for what is on its way to be lost
	for _, n := range voters {
		n.Start()
	}
	w.awaitServing(voters...) // A restart needs no reader.
	return voters, readers
}

func restartAll(nodes ...*Node) {
	for _, n := range nodes {
		n.crashAfterSync()
	}
	for _, n := range nodes {
		n.Start()
	}
	nodes[0].world.awaitServing(nodes...)
}

func mustStopForTheReader(reader *Node, voters []*Node) {
	reader.world.Run(2 * time.Second)
	for _, n := range append(voters, reader) {
		if n.get("k").OK() {
			n.world.Failf("wrong answer: %s answers from old data, although a reader has shown more", n)
		}
		n.mustSay("old copies", "perch recover --keep")
	}
	if !reader.forked {
		reader.world.Failf("wrong answer: the reader has set the only copy of a write aside")
	}
}

// mustGoOnWithoutTheWrite has the operator accept the loss.
func mustGoOnWithoutTheWrite(w *World, voters []*Node) {
	w.perchKeep(FileOf(w.Nodes(), nil), voters[0]).Must()
	for _, n := range where(w.Nodes(), func(n *Node) bool { return !n.Up() }) {
		n.Start()
	}
	w.Run(5 * time.Second)
	mustAllRead(w, "outdated")
}

// acceptLossShownBy lets the voters meet a node that is cut off, and has what their restart has lost. They must stop.
// The operator then keeps their side, while the node is cut off again.
func acceptLossShownBy(witness *Node, voters ...*Node) {
	w := witness.world
	w.expectFork(voters...)
	links := append(From([]*Node{witness}, voters), From(voters, []*Node{witness})...)
	defer withhold(witness, sentBy(anything, voters[1:]...))()
	links.Mend()
	w.Await("the voters stop", time.Second, func() bool { return all(voters, (*Node).hasStopped) })
	for _, n := range where(voters, func(n *Node) bool { return n.disk.findings.Stop.Undecided == nil }) {
		w.Failf("the log forks, or else %s was stopped for good for nothing", n)
	}
	links.Cut(Drop)
	w.Run(time.Second)
	w.perchKeep(FileOf(voters, nil), voters[0]).Must()
	w.awaitServing(voters...)
	for _, n := range voters {
		n.forked = false
	}
}

func mustAllRead(w *World, value string) {
	w.awaitServing(w.Nodes()...)
	for _, n := range w.Nodes() {
		if n.hasStopped() || !n.readsValue(value) {
			w.Failf("no progress: %s does not serve the voters' data", n)
		}
	}
}

func TestR21AReaderStopsVotersThatHaveLostItsWrites(t *testing.T) {
	for name, c := range map[string]struct {
		rollbackScript
		voters    int
		meanwhile func(voters []*Node)
	}{
		"hot copies":      {voters: 3},
		"cold copies":     {voters: 3, rollbackScript: rollbackScript{isCold: true}},
		"a sole voter":    {voters: 1},
		"cut off":         {voters: 3, rollbackScript: rollbackScript{staysUp: true}},
		"later writes":    {voters: 5, meanwhile: func(voters []*Node) { voters[0].set("other", "later") }},
		"another restart": {voters: 3, meanwhile: func(voters []*Node) { restartAll(voters...) }},
	} {
		t.Run(name, func(t *testing.T) {
			// The second reader has the same writes, and returns only after their loss has been accepted.
			scenario(t, even(c.voters, 2, replica.Tuning{}), func(w *World) {
				voters, readers := c.play(w)
				if c.meanwhile != nil {
					c.meanwhile(voters)
				}
				if c.staysUp {
					w.Links().Mend()
				} else {
					readers[0].Start()
				}
				mustStopForTheReader(readers[0], voters)
				for _, n := range voters {
					n.restart()
				}
				mustStopForTheReader(readers[0], voters)
				mustGoOnWithoutTheWrite(w, voters)
			})
		})
	}
}

func TestR21AReaderKeepsItsWritesUntilTheVotersHaveHeardOfThem(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		voters, readers := rollbackScript{}.play(w)
		readers[0].Outbound().Cut(Drop)
		readers[0].Start()
		w.Run(5 * time.Second)
		w.Links().Mend()
		mustStopForTheReader(readers[0], voters)
		mustGoOnWithoutTheWrite(w, voters)
	})
}

// The voters then judge by the reader's Proof, which is late here.
func TestR21AReaderWithOtherMembersKeepsItsWritesUntilItsProofHasArrived(t *testing.T) {
	scenario(t, even(3, 2, replica.Tuning{}), func(w *World) {
		voters, readers := rollbackScript{removes: true}.play(w)
		var stops []func()
		for _, n := range voters {
			stops = append(stops, withhold(n, is[*wire.Proof]))
		}
		readers[0].Start()
		w.Run(time.Second)
		for _, stop := range stops {
			stop()
		}
		if !readers[0].forked {
			w.Failf("wrong answer: the reader has set the only copy of a write aside")
		}
		mustStopForTheReader(readers[0], voters)
		for _, n := range readers {
			n.SwapDisk(&Disk{})
		}
		w.ledger.newest = voters[0].disk.checkpoint()
		mustGoOnWithoutTheWrite(w, voters)
	})
}

func TestR21AReaderThatWasAddedAfterTheCopiesStopsTheVoters(t *testing.T) {
	for name, c := range map[string]struct {
		rollbackScript
		voters int
	}{
		"hot copies":   {voters: 3},
		"cold copies":  {voters: 3, rollbackScript: rollbackScript{isCold: true}},
		"a sole voter": {voters: 1},
		"cut off":      {voters: 3, rollbackScript: rollbackScript{staysUp: true}},
	} {
		playCase(t, name, even(c.voters, 0, replica.Tuning{}), func(w *World) {
			c.adds = true
			voters, readers := c.play(w)
			if c.staysUp {
				w.Links().Mend()
			} else {
				readers[0].Start()
			}
			mustStopForTheReader(readers[0], voters)
			for _, n := range voters {
				n.restart()
			}
			mustStopForTheReader(readers[0], voters)
			mustKeepVotersBeside(readers[0], voters)
		})
	}
}

func TestR21AForgedSignatureStopsNoVoterThatHasRestarted(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		voters, readers := rollbackScript{adds: true}.play(w)
		for _, n := range voters {
			defer alter(n, func(p *wire.Proof) {
				p.Signatures = slices.Clone(p.Signatures)
				for i := range p.Signatures {
					p.Signatures[i].MAC[0]++
				}
			})()
		}
		readers[0].Start()
		w.Run(5 * time.Second)
		readers[0].Crash()
		w.ledger.newest = voters[0].disk.checkpoint()
		w.awaitServing(voters...)
	})
}

// mustKeepVotersBeside has the operator accept the loss of slots that changed the members, while the reader that has them still runs.
func mustKeepVotersBeside(reader *Node, voters []*Node) {
	w := reader.world
	w.ledger.newest = voters[0].disk.checkpoint()
	w.perchKeep(FileOf(voters, nil), voters[0]).Must()
	w.Run(5 * time.Second)
	w.awaitServing(voters...)
	for _, n := range voters {
		if n.hasStopped() || !n.readsValue("outdated") {
			w.Failf("no progress: %s does not serve the voters' data", n)
		}
	}
	reader.Crash()
}

func TestR21TheLossOfAChangeOfMembersCanBeAcceptedWhileItsWitnessRuns(t *testing.T) {
	scenario(t, even(3, 2, replica.Tuning{}), func(w *World) {
		voters, readers := rollbackScript{removes: true}.play(w)
		readers[0].Start()
		mustStopForTheReader(readers[0], voters)
		readers[1].SwapDisk(&Disk{})
		readers[1].Start()
		mustKeepVotersBeside(readers[0], voters)
	})
}

// The folder is from a copy of the cluster, or from a side that was given up.
func TestR21AStrayReaderStopsNoCluster(t *testing.T) {
	for name, meanwhile := range map[string]func(reader *Node, voters []*Node){
		"it has followed the restart": func(reader *Node, _ []*Node) {
			stray := reader.CopyDisk()
			reader.SwapDisk(&Disk{})
			reader.Start()
			reader.world.awaitServing(reader)
			reader.world.Run(time.Second)
			reader.SwapDisk(stray)
		},
		"the voters have changed": func(_ *Node, voters []*Node) {
			w := voters[0].world
			w.Await("a reader is promoted", recoverWithin, func() bool { return voters[0].Promote(w.Nodes()[4]).Wait() == nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(3, 2, replica.Tuning{}), func(w *World) {
				voters, readers := rollbackScript{}.play(w)
				readers[1].SwapDisk(&Disk{})
				readers[1].Start()
				w.awaitServing(readers[1])
				meanwhile(readers[0], voters)
				readers[0].Start()
				w.Run(5 * time.Second)
				mustAllRead(w, "outdated")
			})
		})
	}
}
