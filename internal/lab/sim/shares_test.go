package sim

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// These are for R35. Every node checks each fact that it takes against its own prefix of the log.

func TestShareSeeds(t *testing.T) {
	takesLong(t)
	t.Parallel()
	const usual = 30
	sweepSeeds(t, effort(6, usual, 60), usual, func(seed uint64, trace io.Writer, messages bool) Result {
		options := newest(drawOptions(seed))
		options.Spreads, options.Readers = true, 2+int(seed%3)
		options.Collections, options.Scripts, options.BriefKeys, options.Edge = seed%5 == 0, seed%5 == 1, seed%5 == 2, seed%5 == 3
		return chaos(options, trace, messages)
	}, "a fact was used", "snapshot installed")
}

// castWithShares returns three nodes of a region that does not lead: its voter, a reader with half of the bins, and one with none.
// The key is of that half, is "old", and has left the asker's memory.
func castWithShares(w *World) (leader, voter, keeper, asker *Node, key string) {
	leader, others := w.spreadCast(0, manyKeys...)
	key, _ = leader.keysOfHalves(manyKeys)
	leader.set(key, "old")
	w.Run(time.Second)
	region := where(others, func(n *Node) bool { return n.region == others[0].region })
	for n, part := range map[*Node]share.Share{region[1]: firstHalf, region[2]: share.None} {
		n.TrimLog()
		n.disk.share, n.disk.seed = part, leader.process.machine.Spreading().Seed
	}
	region[1].restart()
	region[2].restart()
	w.Await("all serve", 5*time.Second, func() bool { return all(w.nodes, (*Node).Serving) })
	w.Run(2 * time.Second)
	return leader, region[0], region[1], region[2], key
}

var withShares = newest(even(3, 6, longLeases))

func (r *Request) mustShow(value string) {
	if !strings.Contains(r.Wait().Reply, value) {
		r.node.world.Failf("no progress: %v does not show %q", r, value)
	}
}

// The keeper stops at the old value, and the asker's entry for the change comes and goes.
func TestR35ALateFactIsVoid(t *testing.T) {
	scenario(t, withShares, func(w *World) {
		leader, voter, keeper, asker, key := castWithShares(w)
		asker.Trail = 0
		Links{keeper.Link(asker), voter.Link(asker)}.Slow(300*ms, wire.ReadLane)
		From(w.Others(asker, keeper, voter), []*Node{asker}).Slow(500*ms, wire.ReadLane)
		read := asker.Send("GET " + key)
		w.Run(ms)
		leader.set(key, "new")
		w.Run(100 * ms)
		asker.Evict()
		read.mustShow("new")
	})
}

// The asker has not learnt that a write is released. A write of its own may ask for the key all the same.
func TestR35AFactFromTheFutureWaits(t *testing.T) {
	scenario(t, withShares, func(w *World) {
		leader, _, _, asker, key := castWithShares(w)
		hideReceipts(asker, w.Others(leader, asker)[1])
		leader.set(key, "new")
		w.Run(20 * ms)
		asker.process.dial()
		asker.process.requests.fetcher.Fetch(0, []byte(key), hashesOf(toBytes([]string{key}))[0], true, func(bool) {})
		w.Run(50 * ms)
		if asker.process.requests.fetcher.Counts().Waited == 0 {
			w.Failf("no progress: the fact has not waited")
		}
	})
}

func TestR35ReadsAndWritesOutlastTheKeepersOfTheirRegion(t *testing.T) {
	scenario(t, newest(even(3, 6, lenient)), func(w *World) {
		_, voter, keeper, asker, key := castWithShares(w)
		keeper.Pause()
		mustAllTakeUnder(w, 8*ms, asker.Pipeline("GET "+key))
		voter.Pause()
		w.Run(2 * time.Second)
		asker.Evict()
		mustAllTakeUnder(w, 60*ms, asker.Pipeline("GET "+key, "MGET "+strings.Join(manyKeys, " ")))
		asker.Evict()
		asker.Send("APPEND " + key + " er").mustShow("5")
	})
}

// A keeper's goroutine reads a value from the snapshot, before the applier has been moved on to it.
func TestR35NoFactIsOfAnUnfinishedInstall(t *testing.T) {
	options := newest(even(3, 6, lenient))
	options.Tuning.KeepEntries = 1
	scenario(t, options, func(w *World) {
		leader, _, keeper, asker, key := castWithShares(w)
		keeper.Links().Cut(Drop)
		leader.set(key, "new")
		load := w.StartLoad("other:", loadGap, []*Node{leader})
		w.Run(3 * time.Second)
		load.Stop()
		for _, n := range w.Others(keeper) {
			n.TrimLog()
		}
		keeper.DuringInstall = func() {
			p := keeper.process
			if started, _ := p.gate.Progress(); p.requests.views.Load().MayTell || started < keeper.disk.checkpointSlot() {
				w.Failf("wrong answer: %s would give %s a fact of its snapshot, as of slot %d", keeper, asker, started)
			}
		}
		keeper.Links().Mend()
		w.Await("it has a snapshot", 10*time.Second, func() bool { return w.probes["snapshot installed"] > 0 })
	})
}

// The reader has seen more chosen than any voter's checkpoint has, and has no log to show for it. Nor can a voter take its snapshot.
func TestR35VotersRestartThoughAReaderWithAShareIsAhead(t *testing.T) { restartBehindAShare(t, false) }

// Their votes may have been synced later than their checkpoints, and say what was chosen (R37).
func TestR37VotersThatNotedMoreAsChosenRestartBehindAReader(t *testing.T) {
	takesLong(t)
	restartBehindAShare(t, true)
}

func restartBehindAShare(t *testing.T, keepsChosen bool) {
	scenario(t, newest(even(3, 6, lenient)), func(w *World) {
		leader, _, keeper, _, key := castWithShares(w)
		keeper.nominated = w.options.Seed%2 == 0 // The voters' files may call it a voter.
		voters, steps := w.Voters(), map[*Node]int{}
		for _, n := range voters {
			steps[n] = len(n.disk.steps)
		}
		leader.set(key, "new")
		w.Run(100 * ms)
		keeper.TrimLog()
		for _, n := range w.nodes {
			n.Crash()
		}
		for _, n := range voters {
			n.disk.steps = n.disk.steps[:min(len(n.disk.steps), steps[n])]
			if !keepsChosen {
				n.disk.vote.Chosen = min(n.disk.vote.Chosen, n.disk.checkpointSlot())
			}
			n.Start()
		}
		keeper.Start()
		w.Await("the voters serve", 10*time.Second, func() bool { return all(voters, (*Node).Serving) })
		keeper.Send("GET " + key).mustShow("new")
	})
}

func TestR35VotersDoNotRestartWithoutSlotsThatOnlyAReaderWithAShareHas(t *testing.T) {
	scenario(t, newest(even(3, 6, lenient)), func(w *World) {
		leader, _, keeper, _, key := castWithShares(w)
		voters, disks := w.Voters(), map[*Node]*Disk{}
		for _, n := range voters {
			disks[n] = n.CopyDisk()
		}
		leader.set(key, "new")
		w.Run(100 * ms)
		keeper.TrimLog()
		swapDisks := func() {
			for _, n := range w.nodes {
				n.Crash()
			}
			for _, n := range voters {
				n.disk, disks[n] = disks[n], n.disk
				n.Start()
			}
			keeper.Start()
		}
		swapDisks()
		if w.Until(10*time.Second, voters[0].Serving) {
			w.Failf("wrong answer: the voters serve without a write that %s has seen chosen", keeper)
		}
		swapDisks()
	})
}

func TestR35NoNodeInADisputeGivesAFact(t *testing.T) {
	inEachTie(t, func(w *World, tie tie) {
		mustVoteButRefuse(w.Nodes()...)
		for _, n := range w.Nodes() {
			if n.process.requests.views.Load().MayTell {
				w.Failf("wrong answer: %s would give facts", n)
			}
		}
		sideWith(tie.right)
	})
}
