package sim

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// offer has a snapshot arrive, as one asked for some time ago would, and reports whether
// the node installs it.
func (n *Node) offer(snapshot *Disk) bool {
	w, before := n.world, n.world.probes["snapshot installed"]
	n.onLoop(fromOperator, func(p *process) { p.store.staged = snapshot })
	w.Run(2 * flushGap)
	return w.probes["snapshot installed"] > before
}

func (n *Node) install(snapshot *Disk) {
	if !n.offer(snapshot) {
		n.world.Failf("%s did not install the snapshot", n)
	}
}

func TestFarBehindNodeTakesASnapshot(t *testing.T) {
	scenario(t, Options{Voters: 3, Tuning: replica.Tuning{KeepEntries: 1}}, func(w *World) {
		behind := w.Others(w.AwaitLeader())[0]
		behind.Crash()
		load := w.StartLoad("k:", loadGap, w.Others(behind))
		w.Run(3 * time.Second)
		load.Stop()
		for _, n := range w.Others(behind) {
			n.TrimLog()
		}
		behind.Start()
		w.Await("a snapshot is installed", 5*time.Second, func() bool { return w.probes["snapshot installed"] > 0 })
	})
}

func TestSnapshotOvertakesANodesOwnWrites(t *testing.T) {
	scenario(t, even(5, 0, lenient), func(w *World) {
		leader, others := w.cast()
		origin := others[0]
		hideReceipts(origin, others[1])
		origin.Send("INCR n") // chosen, and not released here
		w.Run(100 * ms)
		keepInDoubt(origin)
		origin.Send("INCR n") // not even chosen here
		w.Run(200 * ms)
		origin.install(leader.CopyDisk())
		w.Heal()
		origin.Send("INCR n").Wait()
	})
}

func TestSnapshotOvertakesTheLeader(t *testing.T) {
	scenario(t, even(5, 0, lenient), func(w *World) {
		leader, others := w.cast()
		withhold(leader, is[*wire.Report])
		others[0].set("k", "v")
		w.Run(100 * ms)
		leader.install(others[0].CopyDisk())
	})
}

func TestCrashRightAfterASnapshotKeepsItsBallot(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		old, leader := depose(w)
		leader.set("k", "new")
		w.Run(100 * ms)
		old.SyncTime = time.Second // so that its new promise is not saved
		old.install(leader.CopyDisk())
		old.restartOn(old.CopyDisk())
		if old.Status().Lead.Ballot != leader.Status().Lead.Ballot {
			w.Failf("wrong answer: %s has slots of a ballot that it has not promised", old)
		}
	})
}

func TestSnapshotsDoNotCrossAForcedRecovery(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		absent, survivors := loseAWrite(w)
		// A snapshot that seems newer, from before the recovery.
		old := absent.CopyDisk()
		ahead := *old.checkpoint()
		ahead.Slot += 100
		old.steps = append(old.steps, &machine.Save{Checkpoint: &ahead})
		if survivors[0].offer(old) {
			w.Failf("wrong answer: %s took back what the recovery went on without", survivors[0])
		}
		w.Run(100 * ms)
		absent.Inbound().Cut(Drop)
		absent.Start()
		if absent.offer(survivors[0].CopyDisk()) {
			w.Failf("wrong answer: %s laid the recovered cluster's data over its own log", absent)
		}
	})
}

// Only the peer that sent a snapshot keeps the log that follows it. Under a heavy load the
// leader has trimmed that by the time any snapshot has arrived.
func TestVoterCatchesUpFromTheSourceOfItsSnapshot(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{KeepEntries: 8}), func(w *World) {
		leader, _ := w.cast()
		source := w.Node("a-2") // a reader, and so the nearest peer of its region's voter
		behind := w.Node("a-1")
		if leader == behind {
			leader = w.Node("b-1")
			behind.onLoop(fromOperator, func(p *process) { _ = p.replica.MoveLeader(leader.Name) })
			w.awaitNewLeader(behind)
		}
		source.SyncTime = 100 * ms // so that its snapshots are old, however quickly they come
		behind.SwapDisk(&Disk{})
		load := w.StartLoad("k:", ms, []*Node{leader})
		w.Run(500 * ms)
		behind.Start()
		w.Await("the voter has caught up", 5*time.Second, func() bool {
			for _, n := range w.Others(behind, source) {
				n.TrimLog()
			}
			return behind.Serving()
		})
		load.Stop()
	})
}

func TestAnEmptyNodeTakesItsSnapshotFromNearby(t *testing.T) {
	scenario(t, Options{Geography: "kestrel", Readers: 5}, func(w *World) {
		empty, far := w.Node("euw-1"), w.Node("apn-1")
		empty.Crash()
		empty.SwapDisk(&Disk{})
		From(w.Others(far), []*Node{empty}).Cut(Drop) // so that the farthest is heard first
		w.Run(time.Second)
		empty.Start()
		w.After(110*ms, empty.Inbound().Mend)
		w.Await("a snapshot is installed", 5*time.Second, func() bool { return w.probes["snapshot installed"] > 0 })
		if source := empty.process.store.source; source.region != empty.region {
			w.Failf("the snapshot came from %s", source)
		}
	})
}

// emptyAVoter restarts a voter without its data. The nearest peer is its region's reader.
func emptyAVoter(w *World) (empty, nearest *Node) {
	leader, _ := w.cast()
	empty, nearest = w.Node("a-1"), w.Node("a-2")
	if leader == empty {
		leader.MoveLeader(w.Node("b-1"))
		leader = w.awaitNewLeader(empty)
	}
	leader.set("k", "v")
	empty.restartOn(&Disk{})
	return empty, nearest
}

func TestASourceThatTricklesIsPassedOver(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		empty, nearest := emptyAVoter(w)
		nearest.SnapshotRate = 1
		w.Await("it asks the nearest", time.Second, func() bool { return empty.process.store.source == nearest })
		w.Await("the voter has caught up", 35*time.Second, empty.Serving)
	})
}

// The narrow link may be the node's own, and each change of source starts anew.
func TestASnapshotEndsThoughEverySourceIsSlow(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		empty, _ := emptyAVoter(w)
		for _, n := range w.Nodes() {
			n.SnapshotRate = 768 << 10
		}
		w.Await("the voter has caught up", 2*time.Minute, empty.Serving)
	})
}

func TestALongTransferOutlastsALull(t *testing.T) {
	takesLong(t)
	const rate = 2 << 20
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		empty, nearest := emptyAVoter(w)
		nearest.SnapshotRate, nearest.SnapshotSize = rate, 300*rate
		w.Run(280 * time.Second)
		nearest.SnapshotRate = 1
		w.Run(time.Minute)
		nearest.SnapshotRate = rate
		w.Await("the voter has caught up", 30*time.Second, empty.Serving)
		if source := empty.process.store.source; source != nearest {
			w.Failf("no progress: %s began again with %s", empty, source)
		}
	})
}

func TestASecondSnapshotComesFromNearby(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{KeepEntries: 1}), func(w *World) {
		empty, nearest := emptyAVoter(w)
		nearest.Crash()
		w.Await("the voter has caught up", 5*time.Second, empty.Serving)
		nearest.Start()
		w.Await("the reader is back", 5*time.Second, nearest.Serving)
		feed := starve(empty)
		load := w.StartLoad("k:", loadGap, []*Node{nearest})
		w.Run(3 * time.Second)
		load.Stop()
		for _, n := range w.Others(empty) {
			n.TrimLog()
		}
		feed()
		before := w.probes["snapshot installed"]
		w.Await("it installs another snapshot", 5*time.Second, func() bool { return w.probes["snapshot installed"] > before })
		if source := empty.process.store.source; source != nearest {
			w.Failf("the snapshot came from %s", source)
		}
	})
}

func TestASourceThatDoesNotSendTheLogIsPassedOver(t *testing.T) {
	for name, fail := range map[string]func(empty, source *Node){
		"withheld": func(empty, source *Node) { withhold(empty, sentBy(is[*wire.Append], source)) },
		"trimmed": func(empty, source *Node) {
			withhold(empty, func(m *wire.Message) bool {
				if a, ok := m.Body.(*wire.Append); ok && m.From.Node == source.Name {
					m.Body = &wire.Append{Lead: a.Lead, Epoch: a.Epoch, After: a.After, Chosen: a.Chosen, Trimmed: true}
				}
				return false
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(3, 1, replica.Tuning{KeepEntries: 1}), func(w *World) {
				empty, nearest := emptyAVoter(w)
				fail(empty, nearest)
				nearest.SnapshotRate = slowSnapshot // so that the others have trimmed their logs by its end
				load := w.StartLoad("k:", 50*ms, []*Node{w.AwaitLeader()})
				w.Await("the voter has caught up", 35*time.Second, func() bool {
					for _, n := range w.Others(empty, empty.process.store.source) {
						n.TrimLog()
					}
					return empty.Serving()
				})
				load.Stop()
			})
		})
	}
}

func TestARebuiltNodeWarmsUpBeforeWritesWaitForIt(t *testing.T) {
	for _, end := range []string{"warm", "needed"} {
		t.Run(end, func(t *testing.T) {
			scenario(t, even(3, 6, replica.Tuning{}), func(w *World) {
				leader, others := w.cast()
				rebuilt, neighbour := others[0], w.readersBeside(others[0])[0]
				rebuilt.Warming = true
				rebuilt.restartOn(&Disk{})
				w.Await("it has joined", 5*time.Second, func() bool { return rebuilt.Status().Flags.Has(wire.HasJoined) })
				w.Run(2 * time.Second)
				if leader.set("k", "v"); rebuilt.Leased() || !rebuilt.get("k").OK() {
					w.Failf("%s should pass its reads next door", rebuilt)
				}
				if end == "warm" {
					rebuilt.Warming = false
				} else {
					neighbour.Crash()
				}
				w.Await("it serves", time.Second, rebuilt.Serving)

				// Or two that were rebuilt together would take turns for ever.
				neighbour.Start()
				rebuilt.Warming = true
				w.Await("its neighbour serves", 5*time.Second, neighbour.Serving)
				if w.Run(time.Second); !rebuilt.Serving() {
					w.Failf("%s sat out again", rebuilt)
				}
			})
		})
	}
}
