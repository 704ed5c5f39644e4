package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// expel removes a node, and waits until it has stopped.
func expel(asked, removed *Node) {
	asked.RemoveMember(removed).Must()
	asked.world.Await("the removed node halts", 10*time.Second, func() bool { return removed.halted })
}

// addAgain has the leader order the addition of a removed name, as an earlier release would have.
func addAgain(asked, removed *Node) {
	w := asked.world
	if !w.earlierRelease {
		w.Failf("only an earlier release lets a name return")
	}
	leader := w.AwaitLeader()
	s := leader.Status()
	change := &wire.MemberChange{Base: s.MembersVersion, Members: append(slices.Clone(s.Members), removed.member())}
	write := wire.Write{Origin: wire.Incarnation(1000 + s.MembersVersion), Seq: 1, Members: change}
	w.byName["operator"] = removed // It drops the leader's reports to that name.
	leader.onLoop(fromOperator, func(p *process) {
		from := wire.Peer{Node: "operator", Incarnation: 1}
		p.replica.Step(&wire.Message{Cluster: s.Cluster, From: from, To: leader.Name, Body: &wire.Submit{Writes: []wire.Write{write}}})
	})
	w.Await("the name is a member again", 5*time.Second, func() bool { return asked.Status().MembersVersion > s.MembersVersion })
}

// bringBack adds a removed name again, as an empty reader.
func bringBack(asked, removed *Node) {
	removed.Empty()
	addAgain(asked, removed)
	asked.world.Await("the node serves again", recoverWithin, removed.Serving)
}

// mustGetNoData fails if anything but a report, or its own signature, is sent to a node.
func mustGetNoData(thief *Node) (stop func()) {
	w := thief.world
	return w.Intercept(func(from, to *Node, m *wire.Message) (bool, time.Duration) {
		if to == thief && !is[*wire.Report](m) && !is[*wire.Proof](m) {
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

		// A new process says what to do, and so does the order to add it.
		removed.restartOn(disk)
		w.Run(5 * time.Second)
		removed.mustSay("was removed", "new name", "perch member add")
		if err := leader.AddMember(removed).Wait(); err == nil || !strings.Contains(err.Error(), "new name") {
			w.Failf("wrong answer: the order to add a removed name ended with %v", err)
		}
		stop()
	})
}

// The old disk is one of two, and has the other voter's removal as its last change.
func TestR15AnOldDiskHearsANameThatWasAddedAgain(t *testing.T) {
	scenario(t, even(2, 0, replica.Tuning{}), func(w *World) {
		w.earlierRelease = true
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
		w.earlierRelease = true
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

// A voter has missed the return of a name when the cluster is upgraded, and then has no majority without it.
func TestR15ACorrectedFileEndsALockOut(t *testing.T) {
	scenario(t, even(4, 0, replica.Tuning{}), func(w *World) {
		w.earlierRelease = true
		leader, others := w.cast()
		returned, stale, spare := others[0], others[1], others[2]
		expel(leader, returned)
		stale.File = FileOf(w.Others(returned), nil)
		stale.SwapDisk(stale.CopyDisk())
		bringBack(leader, returned)
		w.Run(3 * time.Second)
		leader.Promote(returned).Must()
		split([]*Node{stale}, []*Node{leader, spare})
		stale.Start()
		w.Run(10 * time.Second)
		s := stale.Status()
		if !slices.Contains(s.ShutOut, returned.Name) || !strings.Contains(s.Waiting, "it refuses "+returned.String()) {
			w.Failf("wrong answer: the file does not name %s, yet %s shuts out %v, and says %q", returned, stale, s.ShutOut, s.Waiting)
		}
		stale.File = FileOf(w.Nodes(), nil)
		stale.restart()
		w.awaitServing(stale, returned)
	})
}

// A peer that is behind says that the name was removed, which is no longer true.
func TestR15ALateDismissalSparesANameThatWasAddedAgain(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		w.earlierRelease = true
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
	takesLong(t)
	withAndWithoutProofs(t, waitWhileReturnedNamesCall)
}

func waitWhileReturnedNamesCall(t *testing.T, prepare func(old *Node)) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		w.earlierRelease = true
		first, disk, returned := returnBesideAnOldDisk(w)
		prepare(first)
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
		first.restart()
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

// A thief's claim of more of the log stops no running cluster, and no restart.
func TestR15AFalseClaimHoldsUpNothing(t *testing.T) {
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
		w.awaitServing(voters...)
		leader.get("k")
	})
}

// The operator has not yet taken the name out of the file. The node has not missed any return of it.
func TestR15ANodeThatIsCutOffStillShutsOutARemovedName(t *testing.T) {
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

// The thief has the keys of more removed names than there are voters.
func TestR15RemovedKeysSilenceNoSoleVoter(t *testing.T) {
	scenario(t, even(1, 3, replica.Tuning{}), func(w *World) {
		voter, others := w.cast()
		thieves, reader := others[:2], others[2]
		voter.File = w.File()
		voter.set("k", "v")
		for _, thief := range thieves {
			expel(voter, thief)
			defer mustGetNoData(thief)()
		}
		for range 100 {
			for _, thief := range thieves {
				claimToVote(thief, thief.Name, voter)
			}
			if !voter.Serving() || !reader.Serving() {
				w.Failf("no progress: removed keys have silenced the cluster")
			}
		}
		reader.set("k", "w")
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
			if passedOn > 3 { // the report, its answer, and the sender's signature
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
}

// The old disk has an old file, and reaches today's voters only through a reader that they have removed.
// Their answers must hold it back before its log has forked.
func TestR14AnOldDiskWaitsForVotersBehindARemovedRelay(t *testing.T) {
	t.Run("signed", func(t *testing.T) { waitBehindARemovedRelay(t, false, func(*Node) {}) })
	t.Run("no_secret", func(t *testing.T) {
		withAndWithoutProofs(t, func(t *testing.T, prepare func(*Node)) { waitBehindARemovedRelay(t, true, prepare) })
	})
}

func waitBehindARemovedRelay(t *testing.T, earlierRelease bool, prepare func(old *Node)) {
	scenario(t, even(1, 3, replica.Tuning{}), func(w *World) {
		w.earlierRelease = earlierRelease
		first, others := w.cast()
		prepare(first)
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
