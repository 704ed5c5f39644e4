package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// grow promotes the readers, and has a write acknowledged.
func grow(w *World, readers []*Node) {
	first := w.Nodes()[0]
	for _, n := range readers {
		first.Promote(n).Must()
		w.Run(2 * time.Second)
	}
	first.set("k", "new")
}

// outgrow makes voters of the readers, and then cuts those off. The first voters stop, and a
// majority of them get their disks from before. The others have been down all along.
func outgrow(w *World) (first, added []*Node) {
	w.cast()
	first, added = w.Nodes()[:w.options.Voters], w.Nodes()[w.options.Voters:]
	forgetful := first[:len(first)/2+1]
	for _, n := range first[len(forgetful):] {
		n.Crash()
	}
	w.Run(2 * time.Second)
	disks := map[*Node]*Disk{}
	for _, n := range forgetful {
		disks[n] = n.CopyDisk()
	}
	grow(w, added)
	split(first, added)
	w.Run(100 * ms) // for what is on its way to arrive
	for _, n := range forgetful {
		n.SwapDisk(disks[n])
	}
	return first, added
}

func TestR14OldDisksOfASmallerClusterWait(t *testing.T) {
	for name, options := range map[string]Options{
		"one_of_three": even(1, 2, lenient),
		"one_of_two":   even(1, 1, lenient),
		"two_of_five":  even(3, 2, lenient),
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, options, func(w *World) {
				first, added := outgrow(w)
				for _, n := range first {
					n.Start()
				}
				w.Run(5 * time.Second)
				first[0].mustRefuse("k")
				first[0].mustSay("waits for "+added[0].String(), "correct the file", "perch recover")
			})
		})
	}
}

// The files have the fourth voter, but not yet the fifth. The two old disks are half
// of the file's voters, and still a minority of the cluster's.
func TestR14OldDisksWaitWithAFileThatIsOneVoterBehind(t *testing.T) {
	raceScenario(t, even(3, 2, lenient), func(w *World) {
		first, added := outgrow(w)
		listed := append(slices.Clone(first), added[0])
		for _, n := range first {
			n.File = FileOf(listed, added[1:])
			n.Start()
		}
		w.Run(5 * time.Second)
		first[0].mustRefuse("k")
		first[0].mustSay("waits for " + added[0].String())
	})
}

// Only one voter has today's file, and its reports do not say in time that it has doubts.
func TestR14OneVotersDoubtStopsARestart(t *testing.T) {
	scenario(t, even(3, 2, lenient), func(w *World) {
		first, added := outgrow(w)
		for _, n := range first[:2] {
			n.File = FileOf(first, added)
			alter(n, func(r *wire.Report) { r.Flags &^= wire.Outgrown })
		}
		for _, n := range first {
			n.Start()
		}
		w.Run(5 * time.Second)
		first[0].mustRefuse("k")
	})
}

// The file is as old as the disk, but the node hears the others before it is cut off.
func TestR14OldDiskRemembersThatOthersWereAhead(t *testing.T) {
	withAndWithoutProofs(t, hearOthersBeforeACut)
}

func hearOthersBeforeACut(t *testing.T, prepare func(old *Node)) {
	scenario(t, even(1, 2, lenient), func(w *World) {
		w.earlierRelease = true
		first, added := outgrow(w)
		old := first[0]
		prepare(old)
		old.File = FileOf(first, added)
		starve(old)
		old.Links().Mend()
		old.Start()
		w.Run(2 * time.Second)
		old.Links().Cut(Drop)
		w.Run(5 * time.Second)
		old.mustRefuse("k")
		old.mustSay("its data is old")
	})
}

// The new voter has its promotion and a write in its log, and does not know that they were chosen.
func TestR14OldDiskAsksANewVoterForItsLog(t *testing.T) {
	scenario(t, even(1, 1, lenient), func(w *World) {
		old, others := w.cast()
		added := others[0]
		disk, checkpoints := old.CopyDisk(), added.CopyDisk()
		grow(w, others)
		old.SwapDisk(disk)
		added.forgetWhatWasChosenSince(checkpoints)
		old.Start()
		added.Start()
		w.awaitServing(old, added)
		old.get("k")
	})
}

// forgetWhatWasChosenSince stops a node with all of its log, as if it had heard of nothing chosen since a copy was taken.
func (n *Node) forgetWhatWasChosenSince(old *Disk) {
	n.Crash()
	n.disk.steps = old.steps
	n.disk.firm = old.firm
	n.disk.vote.Released = old.vote.Released
	n.disk.vote.Chosen = old.vote.Chosen
}

// The same with two old disks of five. Only one voter has today's file, and in most seeds it does not own the restart's ballot.
func TestR14OwnerWithAnOldFileAsksTheNewVotersToo(t *testing.T) {
	scenario(t, even(3, 2, lenient), func(w *World) {
		copies := []*Disk{w.Nodes()[3].CopyDisk(), w.Nodes()[4].CopyDisk()}
		first, added := outgrow(w)
		for _, n := range w.Others(first[1]) {
			n.File = FileOf(first, added)
		}
		for i, n := range added {
			n.forgetWhatWasChosenSince(copies[i])
		}
		w.Links().Mend()
		for _, n := range w.Nodes() {
			n.Start()
		}
		w.awaitServing(first...)
		first[2].get("k")
	})
}

// The new voters were empty before they were added. What they said then reaches the old disk long after.
func TestR14LateWordOfAnEmptyNewcomerDoesNotCount(t *testing.T) {
	scenario(t, even(1, 0, lenient), func(w *World) {
		old, _ := w.cast()
		disk := old.CopyDisk()
		var late []func()
		stop := w.Intercept(func(from, to *Node, m *wire.Message) (bool, time.Duration) {
			if to == old && m.Cluster == 0 {
				late = append(late, func() { from.Link(to).carry(m, 0) })
			}
			return false, 0
		})
		added := []*Node{w.NewNode(old.Region), w.NewNode(old.Region)}
		for _, n := range added {
			old.AddMember(n).Must()
			w.awaitServing(n)
		}
		stop()
		w.Run(3 * time.Second)
		grow(w, added)
		split([]*Node{old}, added)
		w.Run(100 * ms) // for what is on its way to arrive
		old.restartOn(disk)
		w.Run(2 * time.Second)
		old.Links().Mend()
		stop = withhold(old, func(m *wire.Message) bool { return true })
		for range 60 {
			for _, deliver := range late {
				deliver()
			}
			w.Run(50 * ms)
		}
		old.mustRefuse("k")
		stop()
	})
}

// The new voters lose their disks in turn, and each is repaired before the next. The old disk hears
// each while it is empty, and then only late copies of that. No more than two disks of five are ever bad.
func TestR14NewcomersThatAreEmptyInTurnDoNotCount(t *testing.T) {
	scenario(t, even(1, 4, lenient), func(w *World) {
		old, added := w.cast()
		disk := old.CopyDisk()
		grow(w, added)
		links := split([]*Node{old}, added)
		w.Run(100 * ms) // for what is on its way to arrive
		old.restartOn(disk)
		w.awaitServing(added...)

		var emptied *Node
		late := map[*Node]*wire.Message{}
		stop := w.Intercept(func(from, to *Node, m *wire.Message) (bool, time.Duration) {
			switch {
			case to == old && from == emptied && m.Via == "" && is[*wire.Report](m):
				late[from] = m
			case to == old && m == late[from]:
			case to == old:
				return from != emptied || m.Via != "", 0
			case from == old:
				return to != emptied || !is[*wire.Report](m) && !is[*wire.Renew](m), 0
			case from == emptied || to == emptied:
				return true, 0
			}
			return false, 0
		})
		links.Mend()
		run := func(span time.Duration) {
			for range span / (50 * ms) {
				for _, n := range added {
					if m := late[n]; m != nil && n != emptied {
						n.Link(old).carry(m, 0)
					}
				}
				w.Run(50 * ms)
			}
		}
		for _, n := range added {
			emptied = n
			n.restartOn(&Disk{})
			run(time.Second)
			emptied = nil
			run(5 * time.Second)
			if late[n] == nil || !n.disk.vote.Whole {
				w.Failf("the script has missed its case")
			}
		}
		old.mustRefuse("k")
		stop()
	})
}

// A file that is ahead of the log, or still has a dead voter that was removed, need not stop a restart.
func TestR14RestartGoesOnBesideAHarmlessFile(t *testing.T) {
	t.Run("removed", func(t *testing.T) {
		scenario(t, even(3, 0, lenient), func(w *World) {
			leader, others := w.cast()
			others[0].File = w.File()
			others[1].Crash()
			others[1].halted = true
			leader.RemoveMember(others[1]).Must()
			w.Run(time.Second)
			others[0].restart()
			w.awaitServing(leader, others[0])
		})
	})
	t.Run("not_yet_added", func(t *testing.T) {
		scenario(t, even(1, 0, lenient), func(w *World) {
			first, _ := w.cast()
			first.File = FileOf([]*Node{first, w.NewNode(first.Region), w.NewNode(first.Region)}, nil)
			first.restart()
			w.awaitServing(first)
		})
	})
}

// The file has one name too many, of a voter that is yet to be added. The nodes would see just the same if
// their disks were old, and that voter had the last copy of a write.
func TestR14RestartWaitsForASpareVoterAndSaysWhy(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		w.cast()
		voters := w.Voters()
		spare := w.NewNode(voters[0].Region)
		spare.Crash()
		spare.halted = true
		for _, n := range voters {
			n.Crash()
			n.File = FileOf(w.Nodes(), nil)
		}
		w.Heal()
		w.Run(10 * time.Second)
		for _, n := range voters {
			n.mustRefuse("k")
			n.mustSay("waits for "+spare.String(), "correct the file")
		}
		spare.Start() // An empty one has no write.
		w.awaitServing(voters...)
	})
}

// The file is of another attempt to form a cluster, whose other voters will never answer.
func TestR14RestartGoesOnOnceTheFileIsCorrected(t *testing.T) {
	scenario(t, unformed(3), func(w *World) {
		nodes := w.Nodes()
		alone := nodes[0]
		w.Init(FileOf(nodes[:1], nil)).Must()
		for _, n := range nodes[1:] {
			n.Crash()
		}
		alone.File = FileOf(nodes, nil)
		alone.restart()
		w.Run(3 * time.Second)
		alone.mustSay("correct the file")
		alone.File = FileOf(nodes[:1], nil)
		alone.restart()
		w.awaitServing(alone)
	})
}

func TestR14RecoveryGoesOnWithoutTheVotersOfAWrongFile(t *testing.T) {
	scenario(t, even(1, 0, lenient), func(w *World) {
		first, _ := w.cast()
		absent := w.NewNode(first.Region)
		absent.Crash()
		first.File = FileOf([]*Node{first, absent}, nil)
		first.restart()
		w.Run(3 * time.Second)
		first.mustRefuse("k")
		w.PerchRecover().Must()
	})
}

// The files are true, and have so few voters more than the disks that they cause no doubt. But a good disk has
// the promotion of a passing voter in its tail. With that voter, a minority of today's could make the next changes.
func TestR14AFileIsJudgedAgainAfterAChangeInTheTail(t *testing.T) {
	for name, c := range map[string]struct {
		voters    int
		isEmptied bool
	}{
		"the_removed_voter_is_emptied":      {4, true},
		"the_removed_voter_has_an_old_disk": {2, false},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(c.voters, 2, lenient), func(w *World) {
				w.cast()
				nodes := w.Nodes()
				first, passing, added := nodes[:c.voters], nodes[c.voters], nodes[c.voters+1]
				forgetful, good := first[:c.voters/2], first[c.voters/2:]
				asked := first[0]
				for _, n := range good[1:] {
					n.Crash()
				}
				w.Run(2 * time.Second)
				checkpoints, passingDisk := good[0].CopyDisk(), passing.CopyDisk()
				putBack := copyDisks(w, w.Others(added), forgetful)
				asked.Promote(passing).Must()
				w.Run(2 * time.Second)
				good[0].forgetWhatWasChosenSince(checkpoints)
				w.Run(3 * time.Second)
				grow(w, []*Node{added})
				expel(asked, passing)
				asked.set("k", "newer")

				putBack()
				if c.isEmptied {
					passingDisk = &Disk{}
				}
				passing.halted = false
				passing.restartOn(passingDisk)
				for _, n := range first {
					n.Start()
				}
				w.Run(10 * time.Second)
				asked.mustRefuse("k")
				asked.mustSay("waits for " + added.String())
				w.Links().Mend()
				w.awaitServing(asked)
				asked.get("k")
			})
		})
	}
}

// All disks are good, and a removal is only in their tails. The files list a spare, and are ignored at first, so each voter
// must promise again once the removal is chosen. The removed node is not heard to do so.
func TestR14RestartGoesOnPastARemovalInTheTail(t *testing.T) {
	for name, index := range map[string]int{"of_a_voter": 3, "of_a_reader": 4} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(4, 1, lenient), func(w *World) {
				w.cast()
				members := slices.Clone(w.Nodes())
				asked, removed := members[0], members[index]
				file := FileOf(append(w.Voters(), w.NewNode(asked.Region)), nil)
				var checkpoints []*Disk
				for _, n := range members {
					checkpoints = append(checkpoints, n.CopyDisk())
				}
				expel(asked, removed)
				asked.set("k", "new")
				for i, n := range members {
					n.forgetWhatWasChosenSince(checkpoints[i])
					n.File = file
				}
				w.Run(500 * ms)
				stop := w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
					promise, ok := m.Body.(*wire.Promise)
					return ok && m.From.Node == removed.Name && promise.Before == 0, 0
				})
				defer stop()
				removed.halted = false
				for _, n := range members {
					n.Start()
				}
				first := asked.Status().Lead.Ballot.Round + 1
				w.Await("the first ballot has a leader", 5*time.Second, func() bool {
					return w.Leader() != nil && w.Leader().Status().Lead.Ballot.Round == first
				})
				w.awaitServing(members[:3]...)
				asked.get("k")
			})
		})
	}
}
