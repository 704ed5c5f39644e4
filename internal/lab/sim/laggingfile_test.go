package sim

import (
	"testing"
	"time"
)

// growToFive adds two voters, of which no file is told. Then two of the first voters get old disks, and
// the third comes back with its own. It was removed while it was down, and still has its old file.
func growToFive(w *World, first, listed []*Node, putBack func()) {
	grow(w, []*Node{first[0].enlist(), first[0].enlist()})
	putBack()
	first[0].File = FileOf(listed, nil)
	first[1].File = FileOf(listed, nil)
	first[2].File = FileOf(first, nil)
	first[2].halted = false
	mustNotRestart(w, first)
}

// In each case two disks of five are old, and the files were true until after the disks were copied.
func TestR14OldDisksWaitWithAFileThatIsTwoVotersBehind(t *testing.T) {
	takesLong(t)
	t.Run("a_dead_voter_was_replaced", func(t *testing.T) {
		scenario(t, even(3, 0, lenient), func(w *World) {
			w.cast()
			first := w.Voters()
			putBack := copyDisks(w, first, first[:2])
			first[0].replaceDead(first[2])
			growToFive(w, first, w.Voters(), putBack)
		})
	})
	t.Run("a_voter_was_added_beside_a_dead_one", func(t *testing.T) {
		scenario(t, even(3, 0, lenient), func(w *World) {
			w.cast()
			first := w.Voters()
			first[2].Crash()
			w.Run(2 * time.Second)
			putBack := copyDisks(w, first, first[:2])
			grow(w, []*Node{first[0].enlist()})
			listed := w.Voters()
			first[0].bury(first[2])
			growToFive(w, first, listed, putBack)
		})
	})
	t.Run("a_dead_voter_was_replaced_under_an_earlier_name", func(t *testing.T) {
		scenario(t, even(4, 0, lenient), func(w *World) {
			w.earlierRelease = true
			w.cast()
			first, returned := w.Voters()[:3], w.Voters()[3]
			first[0].bury(returned)
			putBack := copyDisks(w, first, first[:2])
			first[0].bury(first[2])
			first[0].promoteAgain(returned)
			growToFive(w, first, w.Voters(), putBack)
		})
	})
}

// promoteAgain has n make a voter of a name that was removed.
func (n *Node) promoteAgain(removed *Node) {
	bringBack(n, removed)
	n.world.Run(3 * time.Second)
	grow(n.world, []*Node{removed})
}

// Five voters become three, of which two are new. The files have all seven. One of today's voters and two
// that were removed come back on old disks, and the two others were removed while they were down.
func TestR14OldDisksOfRemovedVotersWait(t *testing.T) {
	takesLong(t)
	for name, founders := range map[string]int{"new_names": 5, "earlier_names": 7} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(founders, 0, lenient), func(w *World) {
				w.earlierRelease = name == "earlier_names"
				w.cast()
				first, earlier := w.Voters()[:5], w.Voters()[5:]
				asked := first[0]
				for _, n := range earlier {
					asked.bury(n)
				}
				putBack := copyDisks(w, first, first[:3])
				first[3].Crash()
				asked.bury(first[4])
				asked.bury(first[3])
				for _, n := range earlier {
					asked.promoteAgain(n)
				}
				for len(w.Voters()) < 5 {
					grow(w, []*Node{asked.enlist()})
				}
				asked.bury(first[2])
				asked.bury(first[1])
				asked.set("k", "newer")
				putBack()
				for _, n := range first {
					n.File = FileOf(w.Nodes(), nil)
					n.halted = false
				}
				mustNotRestart(w, first)
			})
		})
	}
}

// The files have the three voters of the old disks, and one that an earlier release removed. That looks
// like a file that is merely stale, but the cluster has grown to five, and two disks of those are old.
func TestR14OldDisksWaitForANameThatTheyTakeForRemoved(t *testing.T) {
	takesLong(t)
	for name, replace := range map[string]func(asked, dead, removed *Node){
		"the_name_has_returned": func(asked, dead, removed *Node) {
			asked.promoteAgain(removed)
			asked.bury(dead)
		},
		"the_files_are_as_old_as_the_disks": func(asked, dead, _ *Node) {
			asked.replaceDead(dead)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(4, 0, lenient), func(w *World) {
				w.earlierRelease = true
				first, removed := shrinkToThree(w)
				listed := w.Nodes()
				first[2].Crash()
				w.Run(2 * time.Second)
				putBack := copyDisks(w, first, first[:2])
				replace(first[0], first[2], removed)
				growToFive(w, first, listed, putBack)
			})
		})
	}
}
