package sim

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// These are for R37.

func splitting(options Options) Options {
	options = newest(options)
	options.SplitsVoters = true
	options.Voters = []int{3, 3, 3, 3, 3, 5, 3, 4}[options.Seed%8]
	options.Readers = min(options.Readers, 1)
	return options
}

func TestReplicaSeeds(t *testing.T) {
	takesLong(t)
	t.Parallel()
	const usual = 24
	sweepSeeds(t, effort(4, usual, orAll(usual, 300)), usual, func(seed uint64, trace io.Writer, messages bool) Result {
		return chaos(splitting(drawOptions(seed)), trace, messages)
	}, "a fact was used", "snapshot installed", "disk damaged", "rebuilt with another share")
}

func TestReplicaRecoverySeeds(t *testing.T) {
	takesLong(t)
	t.Parallel()
	const usual = 6
	sweepSeeds(t, effort(1, usual, orAll(usual, 100)), usual, func(seed uint64, trace io.Writer, messages bool) Result {
		return recoveryChaos(splitting(recoveryOptions(seed, trace, messages)))
	}, "perch recover succeeded")
}

var (
	secondHalf    = share.Share{Part: 2, Of: 2}
	threeReplicas = newest(even(3, 0, replica.Tuning{KeepEntries: 1}))
)

// castInHalves gives each voter the first half of the bins, and a keeper with the second. The leader and its keeper come first.
func castInHalves(w *World) (voters, keepers []*Node) {
	w.AwaitLeader().Spread(0)
	for _, voter := range w.Voters() {
		w.Split(voter, firstHalf, secondHalf)
	}
	w.options.SplitsVoters = true // for checkCustody
	leader, _ := w.cast()
	voters = append([]*Node{leader}, where(w.Voters(), func(n *Node) bool { return n != leader })...)
	for _, voter := range voters {
		keepers = append(keepers, where(w.Replica(voter), func(n *Node) bool { return n != voter })...)
	}
	return voters, keepers
}

// writeAndTrim leaves every disk with as little of the log as it may.
func (n *Node) writeAndTrim() {
	w := n.world
	for range 5 {
		n.set("bull:common", w.unique())
	}
	w.Run(time.Second)
	for _, node := range w.nodes {
		node.TrimLog()
	}
	w.checkCustody()
}

func (n *Node) hasJoined() bool { return n.Status().Flags.Has(wire.HasJoined) }

func crashAll(nodes ...*Node) {
	for _, n := range nodes {
		n.Crash()
	}
}

// No node has a later snapshot of the second half, and the neighbour that the keeper asks first has trimmed its log.
func TestR37AKeeperFindsTheLogAtAVoter(t *testing.T) {
	scenario(t, threeReplicas, func(w *World) {
		voters, keepers := castInHalves(w)
		keeper := w.Split(voters[1], firstHalf, share.None, secondHalf)[1]
		w.Await("it has taken the other's place", recoverWithin, func() bool { return voters[0].RemoveMember(keepers[1]).Wait() == nil })
		crashAll(append(keepers, keeper, voters[1])...)
		w.Run(2 * time.Second)
		voters[0].writeAndTrim()
		keeper.Start()
		if !w.Until(10*time.Second, keeper.Serving) {
			w.Failf("no progress: %s", keeper.Status().Waiting)
		}
	})
}

// While the keepers are away, the last writes are only in the voters' logs. A snapshot does not bring those back.
func TestR37AVoterThatLostItsLogIsBadUntilTheKeepersHaveIt(t *testing.T) {
	for name, isEmpty := range map[string]bool{"emptied": true, "rolled_back": false} {
		t.Run(name, func(t *testing.T) {
			scenario(t, threeReplicas, func(w *World) {
				voters, keepers := castInHalves(w)
				disks := []*Disk{voters[0].CopyDisk(), voters[1].CopyDisk()}
				voters[0].writeAndTrim()
				crashAll(keepers...)
				voters[0].writeAndTrim()
				for i, disk := range disks {
					if isEmpty {
						disk = &Disk{}
					}
					voters[i].restartOn(disk)
					if !w.Until(3*time.Second, voters[i].hasJoined) {
						break
					}
					w.Run(2 * time.Second)
					w.checkCustody()
				}
			})
		})
	}
}

func TestR37AFolderWithAnotherShareIsBadAcrossARestart(t *testing.T) {
	scenario(t, threeReplicas, func(w *World) {
		voters, keepers := castInHalves(w)
		spare := w.Split(voters[0], firstHalf, share.Share{Part: 4, Of: 4})[0]
		crashAll(spare, keepers[2])
		voters[0].writeAndTrim()
		narrower := keepers[0].CopyDisk()
		narrower.share = share.Share{Part: 3, Of: 4}
		keepers[0].restartOn(narrower)
		keepers[0].SyncTime = 500 * ms
		w.Await("its join is chosen", 5*time.Second, func() bool { return len(w.Replica(voters[0])) == 3 })
		keepers[0].SyncTime = healthySync
		keepers[0].restart()
		if w.Until(3*time.Second, keepers[0].hasJoined) {
			w.Failf("wrong answer: %s passes for good, though only %s has the bins that it dropped", keepers[0], keepers[1])
		}
	})
}

func TestR37FullKeepersRefuseWrites(t *testing.T) {
	scenario(t, threeReplicas, func(w *World) {
		voters, keepers := castInHalves(w)
		keepers[0].DiskRoom, keepers[1].DiskRoom = machine.Low, machine.Low
		w.Run(time.Second)
		if r := voters[2].send("SET", "bull:common", "1").Wait(); r.OK() {
			w.Failf("wrong answer: %v fills a majority of the replicas", r)
		}
	})
}

func TestR37AnOutvotedKeeperKeepsALastCopy(t *testing.T) {
	scenario(t, threeReplicas, func(w *World) {
		voters, keepers := castInHalves(w)
		voters[0].set("bull:n", "1")
		crashAll(keepers[1:]...)
		w.Run(time.Second)
		altered := keepers[0]
		altered.tamper("SET bull:n 5", machine.Data)
		w.expectFork(altered)
		altered.Start()
		voters[0].send("INCR", "bull:n")
		w.Await("it is outvoted", 10*time.Second, func() bool { return !altered.Up() || !altered.forked })
		if !altered.forked {
			w.Failf("wrong answer: %s has set the last running copy of its share aside", altered)
		}
		keepers[1].Start()
		w.Await("another keeper is back", 10*time.Second, keepers[1].Serving)
		altered.Start()
		w.Await("it starts anew", 10*time.Second, func() bool { return !altered.forked })
	})
}

// The voters go on from old disks, beside a keeper that is as old. That is lost before the newer one hears of all this.
func TestR37AKeeperThatAnEraLeavesBehindKeepsALastCopy(t *testing.T) {
	scenario(t, threeReplicas, func(w *World) {
		voters, keepers := castInHalves(w)
		old := []*Node{voters[0], voters[1], keepers[0]}
		disks := []*Disk{old[0].CopyDisk(), old[1].CopyDisk(), old[2].CopyDisk()}
		voters[0].writeAndTrim()
		crashAll(w.nodes...)
		w.acceptLosses()
		for i, n := range old {
			n.restartOn(disks[i])
		}
		w.Run(time.Second)
		w.mustRecover()
		keepers[0].Crash()
		w.Run(time.Second)
		keepers[1].Start()
		w.Run(5 * time.Second)
		if keepers[1].disk.checkpoint() == nil || w.probes["stopped with a last copy"] == 0 {
			w.Failf("wrong answer: %s has not stopped with its data", keepers[1])
		}
		keepers[0].Start()
		w.Await("the other keeper is back", 10*time.Second, keepers[0].Serving)
		w.ledger.newest = w.AwaitLeader().disk.checkpoint()
	})
}

func (w *World) mustRecover() {
	if err := w.PerchRecover().Wait(2 * recoverWithin); err != nil {
		w.Failf("no progress: perch recover: %v", err)
	}
}

// restartOnly cuts all power, and starts some nodes.
func (w *World) restartOnly(nodes ...*Node) {
	crashAll(w.nodes...)
	for _, n := range nodes {
		n.Start()
	}
	w.Run(500 * ms)
}

func TestR37ARecoveryWaitsForAKeeperOfEveryBin(t *testing.T) {
	scenario(t, threeReplicas, func(w *World) {
		voters, keepers := castInHalves(w)
		keepers[1].Crash()
		voters[0].writeAndTrim()
		w.restartOnly(voters[0], voters[1], keepers[1]) // The log that this keeper lacks has been trimmed.
		if err := w.PerchRecover().Wait(2 * recoverWithin); err == nil || !strings.Contains(err.Error(), `no running node has the shares ["2/2"]`) {
			w.Failf("wrong answer: perch recover ends with %v", err)
		}
		keepers[0].Start()
		w.mustRecover()
		w.Await("the keeper that lagged serves", 10*time.Second, keepers[1].Serving)
		if m, _ := w.newestView().Member(voters[0].Name); m.Share != firstHalf {
			w.Failf("wrong answer: the log gives %s the share %v", m.Node, m.Share)
		}
	})
}

// Only the sealed can supply a founder, and the other voter has the wrong half.
func TestR37ARecoveryBringsALaggingVoterUpToDate(t *testing.T) {
	scenario(t, threeReplicas, func(w *World) {
		w.AwaitLeader().Spread(0)
		voters := w.Voters()
		lender := w.Split(voters[0], secondHalf, firstHalf)[0]
		w.Split(voters[1], firstHalf, secondHalf)
		w.Split(voters[2], secondHalf, firstHalf)
		w.Run(time.Second)
		voters[1].Crash()
		w.Run(2 * time.Second)
		voters[0].writeAndTrim()
		lender.SnapshotRate = 1
		w.restartOnly(voters[0], voters[1], lender)
		command := w.PerchRecover()
		w.Await("the voter is sealed", 10*time.Second, func() bool { return voters[1].disk.vote.Sealed })
		lender.SnapshotRate = 0
		if err := command.Wait(recoverWithin); err != nil {
			w.Failf("no progress: perch recover: %v", err)
		}
	})
}

// The last whole voter lags behind all the logs. With one more voter gone, its keys must be gathered without a majority.
func TestR37AVoterThatNoOneNodeContainsCatchesUpWithoutAMajority(t *testing.T) {
	scenario(t, threeReplicas, func(w *World) {
		w.AwaitLeader().Spread(0)
		voters := w.Voters()
		w.Split(voters[0], firstHalf, secondHalf)
		w.Split(voters[1], firstHalf, secondHalf)
		w.Run(time.Second)
		links := voters[2].Links()
		links.Cut(Drop)
		w.Run(2 * time.Second)
		voters[0].writeAndTrim()
		voters[1].Crash()
		links.Mend()
		w.Await("the bare majority serves", 20*time.Second, func() bool { return voters[0].Serving() && voters[2].Serving() })
	})
}

func TestReplicaLossyRecoverySeeds(t *testing.T) {
	takesLong(t)
	t.Parallel()
	const usual = 4
	sweepSeeds(t, effort(1, usual, orAll(usual, 60)), usual, func(seed uint64, trace io.Writer, messages bool) Result {
		return lossyRecoveryChaos(splitting(recoveryOptions(seed, trace, messages)))
	})
}

// The lagging voter may take a snapshot only once its keeper has one too. With no leader, nobody else tells that keeper that it is behind.
func TestR37AReplicaThatLagsBehindAllLogsCatchesUpForARestart(t *testing.T) {
	scenario(t, threeReplicas, func(w *World) {
		w.AwaitLeader().Spread(0)
		voters, thirds := w.Voters(), equalShares(3)
		lost := w.Split(voters[0], thirds[0], thirds[1:]...)[1]
		w.Split(voters[2], thirds[0], thirds[1:]...)
		keeper := w.Split(voters[1], firstHalf, secondHalf)[0]
		w.Run(time.Second)
		crashAll(voters[1], keeper)
		w.Run(2 * time.Second)
		voters[0].writeAndTrim()
		w.restartOnly(w.Others(lost)...)
		w.Await("the voters serve", 8*time.Second, func() bool { return all(voters, (*Node).Serving) })
	})
}
