package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/inbox"
	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestCutOffNodeRefuses(t *testing.T) {
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		use, apn := w.Node("use-1"), w.Node("apn-1")
		use.set("ban", "old")
		apn.Links().Cut(Drop)
		use.set("ban", "new")
		apn.mustRefuse("ban")
	})
}

func TestWokenNodeServesNothingStale(t *testing.T) {
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		use, sae := w.Node("use-1"), w.Node("sae-1")
		use.set("ban", "old")
		sae.Pause()
		use.set("ban", "new")
		queued := sae.Send("GET ban")
		w.Run(2 * time.Second)
		sae.Wake()
		queued.Wait()
	})
}

func TestWritesSurviveTheCrashOfAll(t *testing.T) {
	scenario(t, Options{Geography: "kestrel", Readers: 1}, func(w *World) {
		load := w.StartLoad("k:", loadGap, w.Nodes())
		w.Run(time.Second)
		for _, n := range w.Nodes() {
			n.Crash()
		}
		load.Stop()
	})
}

func TestOverloadIsRefusedAndPasses(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		feed, value := starve(others[0]), strings.Repeat("v", kv.MaxValueSize)
		var last *Request
		for range 17 { // The origin has room for 16 MiB.
			last = leader.send("SET", "k", value)
		}
		w.Run(inbox.MaxWait + 15*ms)
		if last.Outcome != history.Refused {
			w.Failf("unbounded: the last of 17 MiB of writes was not refused")
		}
		feed()
	})
}

func TestNodeOfAnotherClusterIsIgnored(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		stranger, victim := others[0], others[1]
		ballot := victim.Status().Lead.Ballot
		lead := wire.Lead{Ballot: wire.Ballot{Round: ballot.Round + 1}}
		stranger.Link(victim).send(&wire.Message{
			Cluster: clusterID + 1, From: wire.Peer{Node: stranger.Name, Incarnation: 1}, To: victim.Name,
			Body: &wire.Append{Lead: lead},
		})
		leader.set("k", "v")
		if victim.Status().Lead.Ballot != ballot {
			w.Failf("wrong answer: %s followed a ballot of another cluster", victim)
		}
	})
}

// The checks are only worth their time if they can fail.
func TestTheSimulatorNoticesDamage(t *testing.T) {
	for want, script := range map[string]func(*World){
		"violation": func(w *World) {
			n := w.Nodes()[0]
			n.set("k", "right")
			n.process.store.Put(0, []byte("k"), 0, []byte("wrong"))
			n.Send("GET k").Wait()
		},
		"the log forks": func(w *World) {
			victim := w.Others(w.AwaitLeader())[0]
			w.Intercept(func(_, to *Node, m *wire.Message) (bool, time.Duration) {
				if a, ok := m.Body.(*wire.Append); ok && to == victim {
					forged := *a
					forged.Entries = nil
					for _, e := range a.Entries {
						e.Command = []byte(strings.Replace(string(e.Command), "right", "wrong", 1))
						forged.Entries = append(forged.Entries, e)
					}
					m.Body = &forged
				}
				return false, 0
			})
			w.AwaitLeader().Send("SET k right").Wait()
		},
		"no progress": func(w *World) {
			for _, n := range w.Nodes() {
				n.SwapDisk(&Disk{})
			}
		},
		"panic in lab/sim/scenario_test.go": func(w *World) { w.After(ms, func() { panic("oops") }); w.Run(time.Second) },
	} {
		if err := Play(Options{Seed: 1, Voters: 3}, script).Err; err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want a failure with %q, got: %v", want, err)
		}
	}
}
