package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// unformed describes so many empty nodes, each in a region of its own.
func unformed(nodes int) Options {
	options := even(nodes, 0, replica.Tuning{})
	options.Unformed = true
	return options
}

func chosenNodes(nodes []*Node, indexes ...int) (voters []*Node) {
	for _, i := range indexes {
		voters = append(voters, nodes[i])
	}
	return voters
}

func (c *Command) mustFail(why string) {
	if err := c.Wait(recoverWithin); err == nil || !strings.Contains(err.Error(), why) {
		c.world.Failf("wrong answer: perch %s ended with %v, and not with %q", c.what, err, why)
	}
}

func (n *Node) mustStayEmpty(d time.Duration) {
	if n.world.Until(d, func() bool { return n.Status().Cluster != 0 }) {
		n.world.Failf("wrong answer: %s has joined a cluster", n)
	}
}

func TestInitWithAnEditedFileDoesNotFinishAnother(t *testing.T) {
	scenario(t, unformed(6), func(w *World) {
		nodes := w.Nodes()
		nodes[2].Links().Cut(Drop)
		_ = w.Init(FileOf(nodes[:3], nil)).Wait(3 * time.Second) // It cannot finish.
		w.Init(FileOf(chosenNodes(nodes, 0, 1, 3, 4, 5), nil)).mustFail("another cluster file")
		w.Init(FileOf(nodes[:1], nodes[1:3])).mustFail("another cluster file")
		moved := FileOf(nodes[:3], nil)
		moved.Nodes[0].Region = "elsewhere"
		w.Init(moved).mustFail("another cluster file")

		finish := w.Init(FileOf(chosenNodes(nodes, 2, 0, 1), nil))
		w.After(time.Second, nodes[2].Links().Mend)
		finish.Must()
	})
}

func TestOfTwoInitsThatShareAVoterOneFormsACluster(t *testing.T) {
	scenario(t, unformed(9), func(w *World) {
		nodes := w.Nodes()
		w.Init(FileOf(chosenNodes(nodes, 0, 1, 2, 3, 8), nil))
		w.Init(FileOf(nodes[4:], nil))
		w.Run(5 * time.Second)
	})
}

// The node that they share is a reader, which a restart from disks would not wait for.
func TestOfTwoInitsThatShareANodeOneFormsACluster(t *testing.T) {
	scenario(t, unformed(7), func(w *World) {
		nodes := w.Nodes()
		w.Init(FileOf(nodes[:3], nodes[6:]))
		w.Init(FileOf(nodes[3:6], nodes[6:]))
		w.Run(5 * time.Second)
	})
}

func TestAClusterWaitsUntilItsFoundersHaveSavedIt(t *testing.T) {
	for name, index := range map[string]int{"voter": 2, "reader": 3} {
		t.Run(name, func(t *testing.T) {
			scenario(t, unformed(4), func(w *World) {
				nodes := w.Nodes()
				slow := nodes[index]
				slow.SyncTime = 3 * time.Second
				init := w.Init(FileOf(nodes[:3], nodes[3:]))
				w.Await("the cluster starts", recoverWithin, func() bool { return nodes[0].Status().Started })
				if slow.disk.checkpoint() == nil {
					w.Failf("too soon: the cluster has started, and a crash would let %s found another", slow)
				}
				init.Must()
			})
		})
	}
}

func TestAnInterruptedRestoreIsFinishedOnlyByItself(t *testing.T) {
	scenario(t, even(5, 0, replica.Tuning{}), func(w *World) {
		w.AwaitLeader().set("k", "v")
		o := &operations{World: w}
		o.loseCluster()
		o.stopLeftover()
		file := FileOf(o.machines[:3], o.machines[3:])
		first := w.Restore(file, "monday")
		first.Filter = func(to *Node, verb string, isAnswer bool) (bool, time.Duration) {
			if verb == "restore" && isAnswer && to.process.replica.Status().Cluster != 0 { // The data is installed, and nothing else is saved.
				first.Interrupt()
				to.restart()
			}
			return false, 0
		}
		first.mustFail("interrupted")
		w.Heal() // The leftover runs again.
		w.Run(2 * time.Second)
		w.Restore(file, "tuesday").mustFail("another cluster file or backup")
		w.Init(file).mustFail("another cluster file or backup")
		if o.leftover != nil {
			w.Restore(file, "monday").mustFail("stop " + o.leftover.String() + ",")
		}
		o.stopLeftover()
		w.Restore(file, "monday").Must()
		w.Heal()
		w.Restore(file, "monday").mustFail("already exists")
		o.machines[3].get("k")
	})
}

func TestAnEmptyNodeJoinsNoClusterThatHasStopped(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		nodes := w.Nodes()
		nodes[0].Pause()
		nodes[1].Pause()
		w.Run(3 * time.Second)
		nodes[3].Empty()
		nodes[3].mustStayEmpty(3 * time.Second)
	})
}

func TestAnEmptyNodeCopiesOnlyNodesInItsFile(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		nodes := w.Nodes()
		emptied := nodes[3]
		emptied.File = FileOf([]*Node{emptied}, nil)
		emptied.Empty()
		emptied.mustStayEmpty(3 * time.Second)

		named := nodes[1] // The first is nearer.
		emptied.File = FileOf([]*Node{emptied, named}, nil)
		emptied.restart()
		w.Await("it has joined", recoverWithin, emptied.Serving)
		if source := emptied.process.store.source; source != named {
			w.Failf("wrong answer: %s copied %s, which its file does not name", emptied, source)
		}
	})
}

func TestAnEmptyNodeWaitsIfItsFileNamesTwoRunningClusters(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		stranger, emptied := w.Nodes()[0], w.Nodes()[2]
		stop := w.Intercept(func(from, to *Node, m *wire.Message) (bool, time.Duration) {
			if to == emptied && m.From.Node == stranger.Name {
				m.Cluster = clusterID + 1
			}
			return false, 0
		})
		emptied.Empty()
		emptied.mustStayEmpty(2 * time.Second)
		stop()
	})
}

// The node at the source's address may have changed since it was chosen.
func TestASnapshotOfAnUnexpectedClusterIsDiscarded(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		emptied := others[0]
		emptied.Empty()
		w.Await("it fetches", time.Second, func() bool { return emptied.process.store.source != nil })
		ofAnother := *leader.disk.checkpoint()
		ofAnother.Cluster++
		ofAnother.Slot += 1000
		unstarted := *leader.disk.checkpoint()
		unstarted.Ballot = wire.Ballot{}
		install := func() error { return errors.New("it was installed") }
		for _, n := range []*Node{emptied, others[1]} {
			for _, c := range []*wire.Checkpoint{&ofAnother, &unstarted} {
				if _, err := n.process.replica.Restore(c, install); err != nil {
					w.Failf("wrong answer: %s was given %+v, and %v", n, c, err)
				}
			}
		}
	})
}

func TestANameThatIsAddedAgainIsNotPromotedForItsLastProcess(t *testing.T) {
	scenario(t, even(3, 1, longLeases), func(w *World) {
		w.earlierRelease = true
		leader, others := w.cast()
		reader := others[2]
		// Its last report from before the removal says this, and is believed until it falls silent.
		w.Intercept(func(from, _ *Node, m *wire.Message) (bool, time.Duration) {
			if report, ok := m.Body.(*wire.Report); ok && m.From.Node == reader.Name {
				fit := *report
				fit.Flags |= wire.Witness | wire.Leased
				m.Body = &fit
			}
			return false, 0
		})
		leader.RemoveMember(reader).Must()
		addAgain(leader, reader)
		w.Run(40 * ms) // Until the voters say that they have saved the addition, any promotion is refused.
		if err := leader.Promote(reader).Wait(); !errors.Is(err, machine.ErrTryAgain) || !strings.Contains(err.Error(), "has not joined") {
			w.Failf("wrong answer: the promotion of a member that has never joined ended with %v", err)
		}
		w.Heal()
		reader.Empty()
	})
}

func TestALateRemovalSparesANodeThatWasAddedAgain(t *testing.T) {
	takesLong(t)
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		w.earlierRelease = true
		_, others := w.cast()
		reader, file := others[2], w.File()
		late := w.Member(file, "remove", reader)
		late.Filter = func(_ *Node, verb string, _ bool) (bool, time.Duration) {
			if verb == verbStatus {
				return false, 0
			}
			late.Interrupt()
			return false, 10 * time.Second
		}
		late.mustFail("interrupted")
		w.Member(file, "remove", reader).Must()
		bringBack(others[0], reader)
		w.awaitQuietOperators()
		w.Run(time.Second)
		if len(w.Members()) != 4 {
			w.Failf("wrong answer: %s was removed by an order from before it was added", reader)
		}
	})
}

// Copies of a process's join and of its first write may be held up anywhere.
func TestALateJoinDoesNotReviveARemovedProcess(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		w.earlierRelease = true
		leader, _ := w.cast()
		reader := w.NewNode(leader.Region)
		var copies []*wire.Message
		stop := w.Intercept(func(from, _ *Node, m *wire.Message) (bool, time.Duration) {
			if submit, ok := m.Body.(*wire.Submit); ok && from == reader && len(submit.Writes) > 0 {
				copies = append(copies, m)
			}
			return false, 0
		})
		leader.AddMember(reader).Must()
		w.Await("the reader serves", recoverWithin, reader.Serving)
		reader.Send("INCR k").Wait()
		stop()
		leader.RemoveMember(reader).Must()
		reader.Crash()
		leader.MoveLeader(w.Others(leader, reader)[0]).Must() // A new leader has forgotten the process.
		w.Run(time.Second)
		leader = w.AwaitLeader()
		addAgain(leader, reader)
		for _, m := range copies {
			late := *m
			late.To = leader.Name
			reader.Link(leader).send(&late)
			w.Run(100 * ms)
		}
		if r := leader.get("k"); r.Reply != "$1\r\n1\r\n" {
			w.Failf("wrong answer: after one INCR, %v", r)
		}
		reader.Empty()
	})
}

// An empty node may copy a stale peer in the last moments of a lease. Its disk must still not
// count in a restart, since it has forgotten what it accepted.
func TestR14EmptiedVotersThatCopyAStalePeerDoNotCount(t *testing.T) {
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		three, two := w.Nodes()[:3], w.Nodes()[3:]
		three[0].set("k", "old")
		links := split(three, two)
		three[0].set("k", "new")
		three[0].Pause()
		w.Intercept(func(_, to *Node, m *wire.Message) (bool, time.Duration) {
			if report, ok := m.Body.(*wire.Report); ok && m.Cluster != 0 && to.Status().Cluster == 0 {
				leased := *report
				leased.Flags |= wire.Leased
				m.Body = &leased
			}
			return false, 0
		})
		three[1].Empty()
		three[2].Empty()
		links.Mend()
		w.Await("both have copied", 5*time.Second, func() bool { return three[1].Status().Started && three[2].Status().Started })
		w.Run(5 * time.Second)
		for _, n := range w.Others(three[0]) {
			n.mustRefuse("k")
		}
	})
}

// This is the fork that equal ids rule out. The simulator must see it as it happens.
func TestTheSimulatorNoticesASkippedWrite(t *testing.T) {
	err := Play(unformed(4), func(w *World) {
		nodes := w.Nodes()
		all := membersOf(FileOf(nodes[:3], nodes[3:]))
		for i, n := range nodes {
			members := all
			if i == 0 {
				members = all[:3]
			}
			if err := n.process.replica.Found(clusterID, members); err != nil {
				t.Fatal(err)
			}
		}
		w.ledger.checkpoints = nil // They would give it away sooner.
		w.Run(5 * time.Second)
		nodes[3].Send("SET k v").Wait()
	}).Err
	if err == nil || !strings.Contains(err.Error(), "only one of") {
		t.Errorf("the run ended with %v", err)
	}
}

// The cluster began as one node, and that node still has the file of those days when it is emptied.
func TestInitDoesNotTakeANodeThatARunningClusterCalls(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		leader.set("k", "v")
		w.Run(100 * ms)
		leader.Backup("monday")
		emptied := others[0]
		emptied.File = FileOf([]*Node{emptied}, nil)
		emptied.Empty()
		w.Run(time.Second)
		w.Init(emptied.File).mustFail("running cluster")
		w.Restore(emptied.File, "monday").mustFail("running cluster")
		emptied.File = nil
		emptied.restart()
	})
}

// A script empties a voter, starts it and runs the command at once. The peers take a second to reach it again.
func TestFoundingDoesNotTakeANodeThatHasOnlyJustStarted(t *testing.T) {
	for name, backup := range map[string]string{"init": "", "restore": "monday"} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
				leader, others := w.cast()
				leader.set("k", "v")
				w.Run(100 * ms)
				leader.Backup("monday")
				emptied := others[0]
				emptied.File = FileOf([]*Node{emptied}, nil)
				stop := w.Intercept(func(_, to *Node, _ *wire.Message) (bool, time.Duration) { return to == emptied, 0 })
				emptied.Crash()
				w.Run(time.Second)
				emptied.Empty()
				w.After(time.Second, stop)
				o := &operations{World: w}
				o.attempt(emptied.File, backup).mustFail("running cluster")
				emptied.File = nil
				emptied.restart()
			})
		})
	}
}

// restartBesideAnEmptiedReader takes the backup "monday", and restarts all the voters.
func restartBesideAnEmptiedReader(w *World) (emptied *Node) {
	leader, others := w.cast()
	leader.set("k", "v")
	w.Run(100 * ms)
	leader.Backup("monday")
	leader.set("k", "later")
	emptied = others[2]
	emptied.Crash()
	for _, n := range w.Voters() {
		n.restart()
	}
	w.Run(100 * ms)
	emptied.Empty()
	return emptied
}

// The voters have restarted and have a leader, but grant no leases yet. The emptied reader hears them all.
func TestRestoreDoesNotTakeANodeThatAClusterWithoutLeasesCalls(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		emptied := restartBesideAnEmptiedReader(w)
		w.Await("there is a leader", recoverWithin, func() bool { return w.Leader() != nil })
		w.Run(200 * ms)
		if slices.ContainsFunc(w.nodes, (*Node).Leased) {
			w.Failf("the script is too late: a node holds a lease")
		}
		w.Restore(FileOf([]*Node{emptied}, nil), "monday").mustFail("running cluster")
	})
}

// The restore comes before the restarted voters have chosen anything.
func TestRestoreDoesNotTakeANodeThatARestartingClusterCalls(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		emptied := restartBesideAnEmptiedReader(w)
		w.Run(200 * ms)
		w.Restore(FileOf([]*Node{emptied}, nil), "monday").mustFail("running cluster")
	})
}

// After a power cut, one voter is back long before the others. It looks like the last node of a lost cluster.
func TestRestoreDoesNotTakeANodeThatTheFirstVoterBackCalls(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		emptied := restartBesideAnEmptiedReader(w)
		first := w.Voters()[0]
		for _, n := range w.Others(first, emptied) {
			n.Crash()
		}
		w.Run(time.Minute)
		file := FileOf([]*Node{emptied}, nil)
		w.Restore(file, "monday").mustFail("stop " + first.String() + ",")
		w.Init(file).mustFail("stop " + first.String() + ",")
	})
}

// A new, empty machine has the name of the old voter that calls, and answers in its place.
func TestRestoreDoesNotTakeANodeThatTheNamesakeOfAFounderCalls(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		emptied := restartBesideAnEmptiedReader(w)
		old := w.Voters()[0]
		for _, n := range w.Others(old, emptied) {
			n.Crash()
		}
		w.Run(time.Second)
		old.replace()
		w.Run(10 * time.Second)
		w.Restore(FileOf([]*Node{emptied}, nil), "monday").mustFail("stop " + old.String() + ",")
	})
}

// The emptied machine has a new name, so the handshake lets no message through. The simulator
// has no handshake: the script cuts the links, and reports each dial as the transport does.
func TestRestoreDoesNotTakeANodeThatTurnsItsCallersAway(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		emptied := restartBesideAnEmptiedReader(w)
		emptied.Links().Cut(Drop)
		caller := w.Voters()[0]
		for range 10 {
			emptied.onLoop(fromOperator, func(p *process) { p.replica.NoteRefused(caller.Name) })
			w.Run(time.Second)
		}
		w.Restore(FileOf([]*Node{emptied}, nil), "monday").mustFail("stop " + caller.String() + ",")
	})
}

// The voters are all down for a moment, as in a quick restart.
func TestRestoreDoesNotTakeANodeThatAClusterHasJustCalled(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		emptied := restartBesideAnEmptiedReader(w)
		w.Run(200 * ms)
		for _, n := range w.Voters() {
			n.Crash()
		}
		w.Run(time.Second)
		w.Restore(FileOf([]*Node{emptied}, nil), "monday").mustFail("running cluster")
	})
}

// The operator does what the refusal says. The leftover node may then come back.
func TestRestoreGoesOnOnceALeftoverNodeIsStopped(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		leader, _ := w.cast()
		leader.set("k", "v")
		w.Run(100 * ms)
		leader.Backup("monday")
		o := &operations{World: w, machines: w.Others(leader)}
		o.startAfresh()
		w.ledger = newLedger()
		w.Run(time.Second)
		file := FileOf(o.machines, nil)
		w.Restore(file, "monday").mustFail("stop " + leader.String() + ", keep the data, and wait 3s")
		leader.Crash()
		w.Run(3 * time.Second)
		w.Restore(file, "monday").Must()
		leader.Start()
		o.machines[0].get("k")
	})
}

// Of the nodes that get their orders together, the leftover calls one, and another has only just started.
func TestARefusalIsNotHiddenByANodeThatHasOnlyJustStarted(t *testing.T) {
	scenario(t, even(4, 0, replica.Tuning{}), func(w *World) {
		w.cast()
		leftover, machines := w.Nodes()[0], w.Nodes()[1:]
		w.Run(100 * ms)
		leftover.Backup("monday")
		o := &operations{World: w, machines: machines}
		o.startAfresh()
		w.ledger = newLedger()
		w.Intercept(func(_, to *Node, m *wire.Message) (bool, time.Duration) {
			return m.From.Node == leftover.Name && to != machines[1], 0
		})
		w.Run(2 * time.Second)
		machines[2].restart()
		file := FileOf(machines, nil)
		w.Restore(file, "monday").mustFail("stop " + leftover.String() + ",")
		leftover.Crash()
		w.Run(4 * time.Second)
		w.Restore(file, "monday").Must()
	})
}

// The operators' runs demand every acknowledged write of either backup, so none may run after the first.
func TestOperatorsLetNoUnreadWriteRunAfterABackup(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, _ := w.cast()
		w.awaitServing(w.nodes...)
		for unreadFor := 50 * ms; unreadFor < 3*time.Second; unreadFor += 50 * ms {
			write := &onceWrite{args: []string{"ONCE", w.unique(), "SET", "late", w.unique()}}
			leader.sendCopy(write, unreadFor)
		}
		o := &operations{World: w}
		o.loseCluster()
		taken := time.Duration(w.operators.backups["monday"].header.Taken.UnixNano()) - epoch
		for _, r := range w.requests {
			if r.OK() && time.Duration(r.Return) > taken {
				w.Failf("the first backup was taken at %v, before %v", taken, r)
			}
		}
		o.formCluster()
	})
}
