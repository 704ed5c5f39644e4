package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// expel removes a node, and waits until it has stopped.
func expel(asked, removed *Node) {
	asked.RemoveMember(removed).Must()
	asked.world.Await("the removed node halts", 10*time.Second, func() bool { return removed.halted })
}

// bringBack adds a removed name again, as an empty reader.
func bringBack(asked, removed *Node) {
	removed.halted = false
	removed.Empty()
	asked.AddMember(removed).Must()
	asked.world.Await("the node serves again", recoverWithin, removed.Serving)
}

// mustGetNoData fails if anything but a report is sent to a node.
func mustGetNoData(thief *Node) (stop func()) {
	w := thief.world
	return w.Intercept(func(from, to *Node, m *wire.Message) (bool, time.Duration) {
		if _, isReport := m.Body.(*wire.Report); to == thief && !isReport {
			w.Failf("wrong answer: %s sent a %T to %s, which was removed", from, m.Body, thief)
		}
		return false, 0
	})
}

// The thief has the removed node's key, and sends what it likes. Its name is still in every cluster file.
func TestR15ARemovedNameGetsNothingAndChangesNothing(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		thief, voter := others[2], others[0]
		file := w.File()
		for _, n := range w.Nodes() {
			n.File = file
		}
		leader.set("k", "v")
		expel(leader, thief)
		stop := mustGetNoData(thief)
		defer stop()

		stolen := wire.Peer{Node: thief.Name, Incarnation: 1}
		victim := wire.Peer{Node: voter.Name, Incarnation: voter.process.incarnation}
		before := leader.Status()
		forge := func(from wire.Peer, via wire.NodeID, to *Node, body wire.Body) {
			thief.Link(to).send(&wire.Message{Cluster: before.Cluster, From: from, To: to.Name, Via: via, Body: body})
		}
		attack := func(seq uint64) {
			report := &wire.Report{Seq: seq, Lead: before.Lead, Feed: leader.Name}
			report.Lead.Ballot.Round += 1000
			displace := &wire.Submit{Writes: []wire.Write{{Join: &wire.Join{Peer: wire.Peer{Node: voter.Name, Incarnation: 1}, Replaces: victim.Incarnation}}}}
			for _, to := range w.Others(thief) {
				forge(stolen, "", to, report)
				forge(stolen, "", to, &wire.Query{ID: seq, Command: leader.process.encode([]string{"GET", "k"}, 0)})
			}
			forge(stolen, "", leader, displace)
			forge(victim, thief.Name, leader, displace)
			w.Run(50 * ms)
			if s := leader.Status(); s.Lead.Ballot.Round >= report.Lead.Ballot.Round || !voter.Up() {
				w.Failf("wrong answer: a removed node has changed the ballot or the members")
			}
		}
		for seq := range uint64(200) {
			if seq == 20 {
				others[1].restart()
			}
			attack(seq + 1)
		}
		for _, m := range leader.Status().Members {
			if m.Incarnation == 1 {
				w.Failf("wrong answer: a removed node has displaced %s", m.Node)
			}
		}
	})
}

// The node names a feed, and never hears an answer to anything. So the log would go on flowing to it.
func TestR15TheLogStopsFlowingToARemovedNode(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		removed := others[2]
		removed.Pause()
		leader.RemoveMember(removed).Must()
		w.Run(500 * ms)
		stop := mustGetNoData(removed)
		defer stop()
		leader.set("k", "v")
		w.Run(time.Second)
	})
}

func TestR15ANodeThatWasAwayLearnsOfItsRemoval(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		removed := others[0]
		disk := removed.CopyDisk()
		removed.Links().Cut(Drop)
		leader.RemoveMember(removed).Must()
		w.Run(20 * time.Second)
		stop := mustGetNoData(removed)
		removed.Links().Mend()
		w.Await("the removed node halts", 5*time.Second, func() bool { return removed.halted })

		// A new process waits to be added, and says so.
		removed.halted = false
		removed.restartOn(disk)
		w.Run(5 * time.Second)
		if why := removed.Status().Waiting; !strings.Contains(why, "perch member add") {
			w.Failf("no progress: the removed node waits because %q", why)
		}
		stop()
		leader.AddMember(removed).Must()
		w.Await("the node serves again", recoverWithin, removed.Serving)
	})
}

// The old disk is one of two, and has the other voter's removal as its last change.
func TestR15AnOldDiskHearsANameThatWasAddedAgain(t *testing.T) {
	scenario(t, even(2, 0, replica.Tuning{}), func(w *World) {
		first, others := w.cast()
		returned := others[0]
		expel(first, returned)
		w.Run(time.Second)
		disk := first.CopyDisk()
		bringBack(first, returned)
		w.Run(3 * time.Second)
		first.Promote(returned).Must()
		first.set("k", "new")
		first.restartOn(disk)
		w.Await("both serve", 3*recoverWithin, func() bool { return first.Serving() && returned.Serving() })
		first.get("k")
	})
}

// Most disks are old, which is beyond any promise. The returned node has what they lack, and is heard in time.
func TestR15ARestartWaitsForAListedCaller(t *testing.T) {
	rollBackBesideAListedCaller(t, func(*Node) {})
}

// A recovery does not heed the caller's claim, so it must wait until the caller has been heard.
func TestR15ARecoveryWaitsForAListedCaller(t *testing.T) {
	rollBackBesideAListedCaller(t, func(voter *Node) {
		voter.world.Run(500 * ms)
		voter.Recover().Must()
	})
}

func rollBackBesideAListedCaller(t *testing.T, then func(voter *Node)) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		returned, voter := others[0], others[1]
		expel(leader, returned)
		w.Run(time.Second)
		disks := []*Disk{leader.CopyDisk(), voter.CopyDisk()}
		bringBack(leader, returned)
		leader.set("k", "new")
		w.Run(time.Second)
		leader.restartOn(disks[0])
		voter.restartOn(disks[1])
		then(voter)
		w.Await("a voter serves", 3*recoverWithin, leader.Serving)
		leader.get("k")
	})
}

// A voter misses the return of a name, and then has no majority without it.
func TestR15ACorrectedFileEndsALockOut(t *testing.T) { correctAFile(t, 0) }

// The voter hears a majority through the returned name well before the log tells it of that return.
func TestR15ACorrectedFileEndsALockOutIfTheLogComesLate(t *testing.T) { correctAFile(t, time.Second) }

func correctAFile(t *testing.T, logDelay time.Duration) {
	scenario(t, even(4, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		returned, stale, spare := others[0], others[1], others[2]
		expel(leader, returned)
		stale.File = FileOf(w.Others(returned), nil)
		stale.Links().Cut(Drop)
		bringBack(leader, returned)
		w.Run(3 * time.Second)
		leader.Promote(returned).Must()
		leader.Crash()
		stale.Links().Mend()
		split([]*Node{stale}, []*Node{spare})
		w.Run(10 * time.Second)
		s := stale.Status()
		if !slices.Contains(s.ShutOut, returned.Name) || !strings.Contains(s.Waiting, "it refuses "+returned.String()) {
			w.Failf("wrong answer: the file does not name %s, yet %s shuts out %v, and says %q", returned, stale, s.ShutOut, s.Waiting)
		}
		stop := w.Intercept(func(_, to *Node, m *wire.Message) (bool, time.Duration) {
			if m.Body.Lane() == wire.LogLane && to == stale && stale.Status().MembersVersion == s.MembersVersion {
				return false, logDelay
			}
			return false, 0
		})
		defer stop()
		stale.File = FileOf(w.Nodes(), nil)
		w.Await("both serve", recoverWithin, func() bool { return stale.Serving() && returned.Serving() })
	})
}

// A peer that is behind says that the name was removed, which is no longer true.
func TestR15ALateDismissalSparesANameThatWasAddedAgain(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		returned := others[2]
		expel(leader, returned)
		removedAt := leader.Status().MembersVersion
		bringBack(leader, returned)
		stop := w.Intercept(func(_, to *Node, m *wire.Message) (bool, time.Duration) {
			if report, ok := m.Body.(*wire.Report); ok && to == returned {
				late := *report
				late.Flags |= wire.ShutsOut | wire.Dismisses
				late.MembersVersion = removedAt
				m.Body = &late
			}
			return false, 0
		})
		defer stop()
		w.Run(3 * time.Second)
		if !returned.Up() {
			w.Failf("no progress: a member has stopped")
		}
	})
}

// returnBesideAnOldDisk removes two of three voters and adds them again. It returns the third,
// with a copy of its disk from when it was alone, and the file of that day.
func returnBesideAnOldDisk(w *World) (first *Node, disk *Disk, returned []*Node) {
	first, returned = w.cast()
	for _, n := range returned {
		expel(first, n)
	}
	w.Run(time.Second)
	disk = first.CopyDisk()
	for _, n := range returned {
		bringBack(first, n)
		w.Run(3 * time.Second)
		first.Promote(n).Must()
	}
	first.set("k", "new")
	first.File = FileOf([]*Node{first}, nil)
	return first, disk, returned
}

// One disk of three is old, and so is its cluster file. Only the calls of the other two show that.
func TestR15AnOldDiskDoesNotGoOnAloneWhileReturnedNamesCall(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		first, disk, returned := returnBesideAnOldDisk(w)
		first.restartOn(disk)
		w.Run(3 * time.Second)
		first.mustRefuse("k")
		links := split([]*Node{first}, returned)
		w.Run(10 * time.Second)
		first.mustRefuse("k")
		if why := first.Status().Waiting; !strings.Contains(why, "cluster file") {
			w.Failf("no progress: it waits because %q", why)
		}
		links.Mend()
		first.File = w.File()
		w.awaitServing(w.Nodes()...)
		first.get("k")
	})
}

// The recovery has undone the removal, and a voter that knew of it comes back.
func TestR15ARemovalThatARecoveryUndidUnsettlesNobody(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		knowing, others := w.cast()
		w.acceptLosses()
		forgetful, kept := others[0], others[1]
		disk := forgetful.CopyDisk()
		kept.Crash()
		knowing.RemoveMember(kept).Must()
		w.Run(time.Second)
		knowing.File = FileOf([]*Node{knowing, forgetful}, nil)
		knowing.Crash()
		forgetful.restartOn(disk)
		kept.Start()
		w.Run(2 * time.Second)
		forgetful.Recover().Must()
		w.awaitServing(forgetful, kept)
		w.Run(3 * time.Second)
		knowing.Start()
		for range 100 {
			w.Run(100 * ms)
			if !kept.Serving() {
				w.Failf("no progress: a voter of the recovered cluster says %q", kept.Status().Waiting)
			}
		}
		knowing.File = w.File()
	})
}

// A thief's claim of more of the log stops no running cluster, and no recovery.
func TestR15AFalseClaimHoldsUpOnlyARestart(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		thief := others[2]
		voters := w.Others(thief)
		leader.set("k", "v")
		expel(leader, thief)
		claim := func() {
			for range 60 {
				for _, to := range voters {
					s := to.Status()
					report := &wire.Report{Seq: 1, Lead: s.Lead, Chosen: 1 << 60}
					thief.Link(to).send(&wire.Message{Cluster: s.Cluster, From: wire.Peer{Node: thief.Name, Incarnation: 1}, To: to.Name, Body: report})
				}
				w.Run(50 * ms)
			}
		}
		for _, n := range voters {
			n.restart()
			claim()
			w.awaitServing(voters...)
		}
		for _, n := range voters {
			n.restart()
		}
		claim()
		leader.Recover().Must()
		w.awaitServing(voters...)
		leader.get("k")
	})
}

// The operator has not yet taken the name out of the file. The node has not missed any return of it.
func TestR15ANodeThatIsCutOffStillShutsOutARemovedName(t *testing.T) {
	knownbug.Shows(t, "removed-node-keeps-its-key", "would send a snapshot", func(t *testing.T) {
		scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
			leader, others := w.cast()
			thief, voter := others[2], others[0]
			voter.File = w.File()
			expel(leader, thief)
			split([]*Node{voter}, []*Node{leader, others[1]})
			w.Run(10 * time.Second)
			if !slices.Contains(voter.Status().ShutOut, thief.Name) {
				w.Failf("wrong answer: %s would send a snapshot to %s, which was removed", voter, thief)
			}
		})
	})
}

// mustYield mends the links of a node that has gone on alone. It must stop serving at once, and keep its data.
// That must outlast the contact, and a restart. With a true file, it then joins the others.
func mustYield(first *Node, returned []*Node, links Links) {
	w := first.world
	mustBeSilenced := func() {
		if first.Serving() {
			w.Failf("wrong answer: %s still serves its own log", first)
		}
		first.mustRefuse("k")
		if first.send("SET", "k", "lost").Wait().Outcome != history.Refused {
			w.Failf("wrong answer: %s still takes writes", first)
		}
		if s := first.Status(); len(s.Members) != 1 || !strings.Contains(s.Waiting, "cluster file") {
			w.Failf("wrong answer: %s has the members %v, and waits because %q", first, s.Members, s.Waiting)
		}
	}
	links.Mend()
	w.Run(time.Second)
	mustBeSilenced()
	links = split([]*Node{first}, returned)
	w.Run(10 * time.Second)
	mustBeSilenced()
	links.Mend()
	first.restart()
	w.Run(3 * time.Second)
	mustBeSilenced()
	first.File = w.File()
	first.restart()
	w.Await("it serves the cluster's log", 3*recoverWithin, func() bool { return first.Serving() && len(first.Status().Members) > 1 })
	first.get("k")
}

// The old disk has an old file too, and hears nobody until it has gone on alone. No node could notice that in time.
func TestR15AnOldDiskThatWentOnAloneYieldsToReturnedNames(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		first, disk, returned := returnBesideAnOldDisk(w)
		links := split([]*Node{first}, returned)
		w.Run(200 * ms) // for what is on its way to arrive
		w.expectFork(first)
		first.restartOn(disk)
		w.awaitServing(w.Nodes()...)
		mustYield(first, returned, links)
	})
}

// The old disk is held out of a restart, and the operator overrules that. It then goes on in an era of its own.
func TestR15AnOldDiskThatWasRecoveredYieldsToReturnedNames(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		first, disk, returned := returnBesideAnOldDisk(w)
		w.acceptLosses()
		first.restartOn(disk)
		w.Run(3 * time.Second)
		links := split([]*Node{first}, returned)
		w.Run(3 * time.Second)
		first.Recover().Must()
		w.awaitServing(w.Nodes()...)
		mustYield(first, returned, links)
	})
}

// The old disk is cut off from today's other voters, and only a reader whose name has returned can pass on their word.
func TestR15AnOldDiskYieldsToVotersBehindAReturnedName(t *testing.T) {
	scenario(t, even(1, 3, replica.Tuning{}), func(w *World) {
		first, others := w.cast()
		returned, promoted := others[0], others[1:]
		expel(first, returned)
		w.Run(time.Second)
		disk := first.CopyDisk()
		bringBack(first, returned)
		for _, n := range promoted {
			w.Run(3 * time.Second)
			first.Promote(n).Must()
		}
		goOnAloneUntilRelayed(first, disk, promoted, returned)
	})
}

// goOnAloneUntilRelayed starts a node alone on an old disk, and then lets it reach the voters through one relay.
func goOnAloneUntilRelayed(first *Node, disk *Disk, voters []*Node, relay *Node) {
	w := first.world
	first.set("k", "new")
	first.File = FileOf([]*Node{first}, nil)
	direct := split([]*Node{first}, voters)
	relayed := split([]*Node{first}, []*Node{relay})
	w.Run(200 * ms) // for what is on its way to arrive
	w.expectFork(first)
	first.restartOn(disk)
	w.awaitServing(w.Nodes()...)
	relayed.Mend()
	w.Run(2 * time.Second)
	if first.Serving() && len(first.Status().Members) < len(w.Nodes()) {
		w.Failf("wrong answer: %s still serves its own log", first)
	}
	direct.Mend()
	first.File = w.File()
	first.restart()
}

// The old disk is cut off from the voters whose names have returned, and their word comes through a reader.
func TestR15AnOldDiskYieldsToReturnedNamesBehindAReader(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		first, others := w.cast()
		returned, reader := others[:2], others[2]
		for _, n := range returned {
			expel(first, n)
		}
		w.Run(time.Second)
		disk := first.CopyDisk()
		for _, n := range returned {
			bringBack(first, n)
			w.Run(3 * time.Second)
			first.Promote(n).Must()
		}
		goOnAloneUntilRelayed(first, disk, returned, reader)
	})
}

// goOnAsTwoOfFive has two old disks of five go on by themselves. It returns the other voters, of which the first two
// have names that those disks take for removed.
func goOnAsTwoOfFive(w *World) (old, later []*Node) {
	leader, others := w.cast()
	old = []*Node{leader, others[0]}
	later = others[1:]
	for _, n := range later[:2] {
		expel(leader, n)
	}
	w.Run(time.Second)
	disks := []*Disk{old[0].CopyDisk(), old[1].CopyDisk()}
	oldFile := FileOf(old, nil)
	for _, n := range later[:2] {
		bringBack(leader, n)
	}
	for _, n := range later {
		w.Run(3 * time.Second)
		leader.Promote(n).Must()
	}
	leader.set("k", "new")
	split(old, later)
	for _, n := range old {
		n.Crash()
	}
	w.Run(200 * ms) // for what is on its way to arrive
	w.expectFork(old...)
	for i, n := range old {
		n.File = oldFile
		n.restartOn(disks[i])
	}
	w.awaitServing(w.Nodes()...)
	return old, later
}

// mustYieldTo lets the old disks reach some voters, and checks that they stop. Then it puts all right.
func mustYieldTo(old, heard []*Node) {
	w := old[0].world
	append(From(old, heard), From(heard, old)...).Mend()
	w.Run(2 * time.Second)
	for _, n := range old {
		if n.Serving() && len(n.Status().Members) < len(w.Nodes()) {
			w.Failf("wrong answer: %s still serves its own log", n)
		}
	}
	w.filters = nil
	w.Links().Mend()
	for _, n := range old {
		n.File = w.File()
		n.restart()
	}
}

// Two disks of five are old. It takes two voters to stop them, and only one of those that they hear is shut out.
func TestR15AReturnedNameAndANewVoterCountTogether(t *testing.T) {
	scenario(t, even(4, 1, replica.Tuning{}), func(w *World) {
		old, later := goOnAsTwoOfFive(w)
		w.Intercept(func(_, to *Node, m *wire.Message) (bool, time.Duration) {
			return m.From.Node == later[0].Name && slices.Contains(old, to), 0 // by a relay too
		})
		mustYieldTo(old, later[1:])
	})
}

func TestR15TwoOldDisksYieldToOneReturnedName(t *testing.T) {
	knownbug.Shows(t, "old-disks-go-on-alone", "still serves its own log", func(t *testing.T) {
		scenario(t, even(4, 1, replica.Tuning{}), func(w *World) {
			old, later := goOnAsTwoOfFive(w)
			mustYieldTo(old, later[:1])
		})
	})
}

// growFromOldDisk has a node go on alone from an old disk and an old file, cut off from the other members, and
// gives it two new voters. It returns the voters of that side.
func growFromOldDisk(first *Node, disk *Disk, others []*Node) (old []*Node) {
	w := first.world
	spares := []*Node{w.NewNode(first.Region), w.NewNode(first.Region)}
	old = append([]*Node{first}, spares...)
	for _, n := range old {
		n.Crash()
	}
	split(old, others)
	w.Run(200 * ms) // for what is on its way to arrive
	w.expectFork()
	first.File = FileOf([]*Node{first}, nil)
	first.restartOn(disk)
	w.awaitServing(first, others[0], others[1])
	for _, n := range spares {
		n.File = FileOf([]*Node{first}, spares)
		n.restartOn(&Disk{})
		first.AddMember(n).Must()
		w.awaitServing(n)
		w.Run(3 * time.Second)
		first.Promote(n).Must()
	}
	return old
}

// The old side has changed its members more often than the true one.
func TestR21ASideThatGrewFromAnOldDiskStopsNoTrueVoter(t *testing.T) {
	knownbug.Shows(t, "old-disks-go-on-alone", "was stopped for nothing", func(t *testing.T) {
		scenario(t, even(1, 2, replica.Tuning{}), func(w *World) {
			first, promoted := w.cast()
			w.Run(3 * time.Second)
			disk := first.CopyDisk()
			grow(w, promoted)
			old := growFromOldDisk(first, disk, promoted)
			w.expectFork(old...)
			w.Links().Mend()
			w.Run(6 * time.Second)
		})
	})
}

// Each side has changed its members twice. Both logs would read the same if the other side were the true one.
func TestR21AnOldDiskWithAsManyChangesStopsServing(t *testing.T) {
	knownbug.Shows(t, "old-disks-go-on-alone", "serves the old log", func(t *testing.T) {
		scenario(t, even(1, 2, replica.Tuning{}), func(w *World) {
			first, promoted := w.cast()
			w.Run(3 * time.Second)
			disk := first.CopyDisk()
			grow(w, promoted)
			w.expectFork(first)
			first.File = FileOf([]*Node{first}, promoted)
			first.Links().Cut(Drop)
			w.Run(200 * ms) // for what is on its way to arrive
			first.restartOn(disk)
			w.Await("it serves alone", 20*time.Second, first.Serving)
			for _, unheard := range promoted {
				w.Run(time.Second)
				first.RemoveMember(unheard).Must()
			}
			first.Links().Mend()
			w.Run(6 * time.Second)
			mustNotServeOldLog(time.Second, first)
		})
	})
}

// The old disk has a true file and waits. The operator overrules that, and then changes its members more often than the cluster has.
func TestR14ARecoveredOldDiskCostsNoTrueVoterItsData(t *testing.T) {
	knownbug.Shows(t, "old-disks-go-on-alone", "has lost its data", func(t *testing.T) {
		scenario(t, even(1, 2, replica.Tuning{}), func(w *World) {
			first, promoted := w.cast()
			w.Run(3 * time.Second)
			disk := first.CopyDisk()
			grow(w, promoted)
			w.expectFork()
			first.File = w.File()
			split([]*Node{first}, promoted)
			w.Run(200 * ms) // for what is on its way to arrive
			first.restartOn(disk)
			w.Run(3 * time.Second)
			first.Recover().Must()
			w.awaitServing(w.Nodes()...)
			for _, unheard := range promoted {
				first.RemoveMember(unheard).Must()
				w.Run(time.Second)
			}
			first.AddMember(promoted[0]).Must()
			w.Run(time.Second)
			w.Links().Mend()
			for range 200 {
				w.Run(50 * ms)
				for _, n := range promoted {
					if len(n.Status().Members) < len(w.Nodes()) {
						w.Failf("wrong answer: %s has lost its data", n)
					}
				}
			}
		})
	})
}

// An old disk goes on alone with its reader, and changes its members more often than the cluster has.
// The cluster hears it both directly and through that reader, whose name it has removed.
func TestR15OneOldDiskHeardTwiceSilencesNoMajority(t *testing.T) {
	scenario(t, even(1, 4, replica.Tuning{}), func(w *World) {
		first, others := w.cast()
		reader, spare, promoted := others[0], others[1], others[2:]
		w.Run(time.Second)
		disk := first.CopyDisk()
		readersDisk := reader.CopyDisk()
		for _, n := range promoted {
			w.Run(3 * time.Second)
			first.Promote(n).Must()
		}
		expel(first, reader)
		w.Run(time.Second)

		spare.Crash()
		first.File = FileOf([]*Node{first}, nil)
		reader.File = first.File
		links := split([]*Node{first, reader}, promoted)
		w.Run(200 * ms) // for what is on its way to arrive
		w.expectFork(first, reader)
		first.restartOn(disk)
		reader.halted = false
		reader.restartOn(readersDisk)
		w.awaitServing(first, reader, promoted[0], promoted[1])
		for range 2 {
			first.RemoveMember(spare).Must()
			w.Run(time.Second)
			first.AddMember(spare).Must()
			w.Run(time.Second)
		}

		links.Mend()
		w.Run(3 * time.Second)
		stop := w.Intercept(func(from, to *Node, _ *wire.Message) (bool, time.Duration) {
			return to == first && from != reader, 0
		})
		w.Run(5 * time.Second)
		for _, n := range promoted {
			if !n.Serving() {
				w.Failf("no progress: one old disk has silenced %s", n)
			}
		}
		stop()
		reader.SwapDisk(&Disk{}) // or the emptied voter might copy it
		first.File = w.File()
		first.Empty()
	})
}

// claimOf returns a report that says, under a name, that it serves as a voter of later members.
func claimOf(name wire.NodeID, to *Node) *wire.Message {
	s := to.Status()
	from := wire.Peer{Node: name, Incarnation: 1}
	report := &wire.Report{Seq: 1, Lead: s.Lead, Flags: wire.Leased, Owes: []wire.Peer{from}, MembersVersion: 1 << 60}
	return &wire.Message{Cluster: s.Cluster, From: from, To: to.Name, Body: report}
}

// claimToVote has a thief send such a report.
func claimToVote(thief *Node, name wire.NodeID, to *Node) {
	m := claimOf(name, to)
	if name != thief.Name {
		m.Via = thief.Name
	}
	thief.Link(to).send(m)
	thief.world.Run(50 * ms)
}

// One key cannot silence a cluster of several voters, even if it speaks for other removed names too.
func TestR15OneRemovedKeySilencesNoMajority(t *testing.T) {
	scenario(t, even(3, 2, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		thief, other := others[2], others[3]
		expel(leader, thief)
		expel(leader, other)
		for _, to := range w.Voters() {
			claimToVote(thief, thief.Name, to)
			claimToVote(thief, other.Name, to)
			if !to.Serving() {
				w.Failf("no progress: one key has silenced %s", to)
			}
		}
		leader.set("k", "v")
	})
}

// A sole voter cannot tell the thief from a name that has returned. Its reader must fall silent with it.
// The thief gets nothing although it is still in the file, and a restart undoes what it did.
func TestR15ASilencedVoterKeepsItsDataAndServesNoReader(t *testing.T) {
	scenario(t, even(1, 2, replica.Tuning{}), func(w *World) {
		voter, others := w.cast()
		thief, reader := others[0], others[1]
		voter.File = w.File()
		voter.set("k", "v")
		expel(voter, thief)
		stop := mustGetNoData(thief)
		defer stop()
		for range 200 {
			claimToVote(thief, thief.Name, voter)
		}
		if reader.Leased() || !slices.Contains(voter.Status().ShutOut, thief.Name) {
			w.Failf("wrong answer: the reader has a lease, or the thief is heard")
		}
		if reader.send("SET", "other", "v").Wait().OK() {
			w.Failf("wrong answer: a silenced voter has released a write")
		}
		voter.restart()
		w.awaitServing(voter, reader)
		reader.get("k")
	})
}

// A report is on its way through a node when that is removed. Both ends now shut out the relay, which still runs.
func TestR15AReportDoesNotBounceThroughARemovedRelay(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		relay := others[2]
		expel(leader, relay)
		relay.halted = false
		relay.Empty()
		w.Run(time.Second)
		passedOn := 0
		stop := w.Intercept(func(from, _ *Node, m *wire.Message) (bool, time.Duration) {
			isBetweenVoters := m.From.Node != relay.Name && m.To != relay.Name
			if from == relay && isBetweenVoters {
				passedOn++
			}
			if passedOn > 2 {
				w.Failf("no progress: two voters answer each other through %s", relay)
			}
			return false, 0
		})
		defer stop()
		s := leader.Status()
		from := wire.Peer{Node: leader.Name, Incarnation: leader.process.incarnation}
		report := &wire.Report{Seq: 1, Lead: s.Lead}
		leader.Link(relay).send(&wire.Message{Cluster: s.Cluster, From: from, To: others[0].Name, Via: relay.Name, Body: report})
		w.Run(time.Second)
	})
}

// The thief speaks for a voter as its relay, and for itself through a removed node that has been started again.
func TestR15OneRemovedKeySilencesNoMajorityThroughARemovedRelay(t *testing.T) {
	knownbug.Shows(t, "removed-node-keeps-its-key", "one key has silenced", func(t *testing.T) {
		scenario(t, even(3, 2, replica.Tuning{}), func(w *World) {
			leader, others := w.cast()
			thief, relay := others[2], others[3]
			expel(leader, relay)
			expel(leader, thief)
			relay.halted = false
			relay.Empty()
			w.Run(time.Second)
			claimToVote(thief, others[0].Name, leader)
			m := claimOf(thief.Name, leader)
			m.Via = relay.Name
			thief.Link(relay).send(m)
			w.Run(200 * ms)
			if !leader.Serving() {
				w.Failf("no progress: one key has silenced %s", leader)
			}
		})
	})
}

// The old disk has an old file, and reaches today's voters only through a reader that they have removed.
// Their answers must hold it back before its log has forked.
func TestR14AnOldDiskWaitsForVotersBehindARemovedRelay(t *testing.T) {
	scenario(t, even(1, 3, replica.Tuning{}), func(w *World) {
		first, others := w.cast()
		relay, promoted := others[0], others[1:]
		w.Run(3 * time.Second)
		disk := first.CopyDisk()
		relaysDisk := relay.CopyDisk()
		grow(w, promoted)
		expel(first, relay)
		w.Run(time.Second)
		first.File = FileOf([]*Node{first}, others)
		relay.File = first.File
		links := split([]*Node{first}, promoted)
		first.Crash()
		w.awaitServing(promoted...)
		relay.halted = false
		relay.restartOn(relaysDisk)
		w.Run(time.Second)
		first.restartOn(disk)
		w.Run(5 * time.Second)
		first.mustRefuse("k")
		links.Mend()
	})
}
