package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/machine"
)

// enlist starts a new node in n's region, and has n add it as a reader.
func (n *Node) enlist() *Node {
	w := n.world
	added := w.NewNode(n.Region)
	n.AddMember(added).Must()
	w.awaitServing(added)
	w.Run(3 * time.Second)
	return added
}

// bury stops a voter for good, and has n remove it.
func (n *Node) bury(dead *Node) {
	dead.Crash()
	dead.halted = true
	n.RemoveMember(dead).Must()
	n.world.Run(time.Second)
}

// replaceDead follows the operator's guide for a dead voter, and returns its successor.
func (n *Node) replaceDead(dead *Node) *Node {
	n.bury(dead)
	added := n.enlist()
	grow(n.world, []*Node{added})
	return added
}

func restartAllWithFile(w *World, listed []*Node) {
	voters := w.Voters()
	for _, n := range voters {
		n.Crash()
		n.File = FileOf(listed, nil)
	}
	for _, n := range voters {
		n.Start()
	}
	w.awaitServing(voters...)
	voters[0].get("k")
}

func TestR14RestartGoesOnBesideARemovedVoter(t *testing.T) {
	for name, voters := range map[string]int{"three": 3, "five": 5} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(voters, 0, lenient), func(w *World) {
				w.cast()
				first := w.Voters()
				first[0].replaceDead(first[2])
				restartAllWithFile(w, w.Nodes())
			})
		})
	}
}

func TestR14RestartGoesOnBesideRemovedVoters(t *testing.T) {
	for name, change := range map[string]func(w *World, first []*Node) (listed []*Node){
		"replaced_and_the_file_left_alone": func(_ *World, first []*Node) []*Node {
			first[0].replaceDead(first[2])
			return first
		},
		"two_replaced_and_the_file_only_added_to": func(w *World, first []*Node) []*Node {
			first[0].replaceDead(first[2])
			first[0].replaceDead(first[1])
			return w.Nodes()
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(3, 0, lenient), func(w *World) {
				w.cast()
				restartAllWithFile(w, change(w, w.Voters()))
			})
		})
	}
}

// The removed voter still runs, and only one voter's file has it. If an earlier release removed it,
// that voter hears it, but the owner of the ballot does not.
func TestR14ARestartThatWaitsForARunningRemovedVoterSaysSo(t *testing.T) {
	scenario(t, even(4, 0, lenient), func(w *World) {
		w.earlierRelease = true
		voters, removed := shrinkToThree(w)
		for _, n := range voters {
			n.File = FileOf(voters, nil)
		}
		stale := voters[2]
		stale.File = FileOf(w.Nodes(), nil)
		w.awaitServing(voters...)
		for restarts := 0; stale.Serving(); restarts++ { // It does not wait if it gets to own a ballot itself.
			if restarts == 100 {
				w.Failf("the script has missed the wait: %s serves after every restart", stale)
			}
			w.Run(time.Second)
			removed.Crash()
			for _, n := range voters {
				n.restartOn(n.CopyDisk())
			}
			removed.halted = false
			removed.Start()
			w.Until(20*time.Second, stale.Serving)
		}
		if why := stale.Status().Waiting; !strings.Contains(why, removed.String()) || !w.correctFiles() {
			w.Failf("no progress: %s waits, and says only that %s", stale, why)
		}
		w.awaitServing(voters...)
	})
}

// The new voter can be promoted first, and the dead one removed afterwards.
func TestR15VoterIsAddedBesideADeadOne(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		w.cast()
		first := w.Voters()
		first[2].Crash()
		w.Run(2 * time.Second)
		grow(w, []*Node{first[0].enlist()})
		first[0].bury(first[2])
		restartAllWithFile(w, w.Voters())
	})
}

// copyDisks returns a function that cuts the first voters off from all other nodes, and gives some the disks that they have now.
func copyDisks(w *World, first, forgetful []*Node) (putBack func()) {
	disks := map[*Node]*Disk{}
	for _, n := range forgetful {
		disks[n] = n.CopyDisk()
	}
	return func() {
		split(first, w.Others(first...))
		for _, n := range forgetful {
			n.SwapDisk(disks[n])
		}
		w.Run(500 * ms) // A report that was still on its way would tell the old disks that they are old.
	}
}

// mustNotRestart starts the first voters, with a file that has every node but the last that was promoted.
func mustNotRestart(w *World, first []*Node) {
	nodes := w.Nodes()
	for _, n := range first {
		if n.File == nil {
			n.File = FileOf(nodes[:len(nodes)-1], nil)
		}
		n.Start()
	}
	w.Run(5 * time.Second)
	first[0].mustRefuse("k")
}

// shrinkToThree removes the last of four voters.
func shrinkToThree(w *World) (first []*Node, removed *Node) {
	w.cast()
	voters := w.Voters()
	voters[0].bury(voters[3])
	return voters[:3], voters[3]
}

// Three voters grow to five while one is down, and no file is told. The operator removes that voter when
// told to, and empties its folder. It comes back, and the two others do so with old disks.
func TestR15ClusterDoesNotGrowBehindAVotersBack(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		w.cast()
		first := w.Voters()
		asked, down := first[0], first[2]
		down.Crash()
		w.Run(2 * time.Second)
		putBack := copyDisks(w, first, first[:2])
		for len(w.Voters()) < 5 {
			added := asked.enlist()
			err := asked.Promote(added).Wait()
			if errors.Is(err, machine.ErrTryAgain) && strings.Contains(err.Error(), down.String()) {
				asked.RemoveMember(down).Must()
				down.SwapDisk(&Disk{})
				w.Run(time.Second)
				asked.Promote(added).Must()
			}
			w.Run(2 * time.Second)
		}
		asked.set("k", "new")
		putBack()
		for _, n := range first {
			n.File = FileOf(first, nil)
		}
		mustNotRestart(w, first)
	})
}

// The one good disk has the new members only in the tail of its log, and its own file is too old to cause any doubt.
func TestR14OldDisksWaitBesideATailWithNewMembers(t *testing.T) {
	scenario(t, even(4, 0, lenient), func(w *World) {
		w.earlierRelease = true
		first, returned := shrinkToThree(w)
		down := first[2]
		checkpoints := down.CopyDisk()
		putBack := copyDisks(w, first, first[:2])
		bringBack(first[0], returned)
		added := []*Node{returned, first[0].enlist()}
		down.forgetWhatWasChosenSince(checkpoints)
		down.File = FileOf(first, nil)
		w.Run(2 * time.Second)
		grow(w, added)
		putBack()
		mustNotRestart(w, first)
	})
}

// An earlier release let a cluster grow while a voter was down. This one does not, so the third old disk stands for that voter's.
func TestR14OldDisksWaitAfterGrowthUnderAnEarlierRelease(t *testing.T) {
	scenario(t, even(4, 0, lenient), func(w *World) {
		w.earlierRelease = true
		first, returned := shrinkToThree(w)
		putBack := copyDisks(w, first, first)
		bringBack(first[0], returned)
		grow(w, []*Node{returned, first[0].enlist()})
		putBack()
		mustNotRestart(w, first)
	})
}

// A removal is chosen only after the operator has corrected the files, and then the majority restarts.
func TestR14RestartGoesOnAfterALateRemoval(t *testing.T) {
	if err := Chaos(28027482, nil, false).Err; err != nil {
		t.Fatal(err)
	}
}
