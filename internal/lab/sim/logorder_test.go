package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/protocol/gate"
)

// These tests hold promise 2 to its statement in docs/guarantees.md. The audit at the end of
// every run checks the rest: one log on all nodes, in the order of real time, of each key and of
// each connection, and reads that see a prefix of it.

// position returns where a node's stream has the entry that mentions a word, or -1.
func (n *Node) position(word string) int {
	return slices.IndexFunc(n.stream(), func(e history.Entry) bool { return slices.Contains(e.Args, word) })
}

func TestNoWriteBecomesVisibleOutOfLogOrder(t *testing.T) {
	// Each sends a write of "earlier" that must wait, and then one of "later" to the key narrow.
	for name, send := range map[string]func(n *Node){
		"unrelated": func(n *Node) {
			n.Send("SET wide earlier")
			n.Send("SET narrow later")
		},
		"shared_key": func(n *Node) {
			n.Send("MSET wide earlier narrow:too earlier")
			n.Send("MSET narrow later narrow:too later")
		},
		"one_connection": func(n *Node) { n.Pipeline("SET wide earlier", "SET narrow later") },
		"watched_key": func(n *Node) {
			n.Watch([]string{"narrow:watched"}, func(list *kv.WatchList) {
				n.SendIfUnchanged(list, transaction("SET wide earlier"))
				n.Send("MSET narrow later narrow:watched later")
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(3, 0, lenient), func(w *World) {
				leader, unblock := blockWide(w)
				send(leader)
				w.Run(500 * ms)
				sawLater := strings.Contains(leader.get("narrow").Reply, "later")
				sawEarlier := strings.Contains(leader.process.peek("GET", "wide"), "earlier")
				if sawEarlier || sawLater {
					w.Failf("wrong answer: the earlier write is visible: %v; the later: %v", sawEarlier, sawLater)
				}
				unblock()
				w.Await("all have saved both writes", 5*time.Second, func() bool {
					return all(w.nodes, func(n *Node) bool { return n.position("later") >= 0 })
				})
				for _, n := range w.nodes {
					if earlier := n.position("earlier"); earlier < 0 || earlier > n.position("later") {
						w.Failf("wrong answer: %s has the log %v", n, n.stream())
					}
				}
			})
		})
	}
}

// With no fault at all, a client that has read the later write must not miss the earlier one,
// whose stop time is further away.
func TestAReaderSeesOnlyPrefixesOfTheLog(t *testing.T) {
	apartAndInBatches(t, readTheLaterWriteFirst)
}

func readTheLaterWriteFirst(t *testing.T, arrange func(*World)) {
	scenario(t, stamping, func(w *World) {
		arrange(w)
		leader, others := heat(w, "wide")
		leader.Pin("near", leader.String()).Must()
		leader.Send("SET wide earlier")
		leader.set("near", "later")
		near := leader.get("near")
		others[0].Send("GET wide") // The audit judges it.
		wide := leader.get("wide")
		if !strings.Contains(near.Reply, "later") || !strings.Contains(wide.Reply, "earlier") {
			w.Failf("wrong answer: the writes were not seen in log order: %v, %v", near, wide)
		}
		w.Run(2 * time.Second)
		if earlier := leader.position("earlier"); earlier < 0 || earlier > leader.position("later") {
			w.Failf("the script did not put the wide write first: %v", leader.stream())
		}
	})
}

// The scans read what is saved, and GET reads the table in memory. Both must show two writes to
// ranges with different responders in one order. The audit is the test.
func TestScansAgreeWithGet(t *testing.T) {
	for _, scan := range []string{"KEYS *", "SCAN 0", "DBSIZE"} {
		t.Run(strings.Fields(scan)[0], func(t *testing.T) {
			scenario(t, stamping, func(w *World) {
				leader, others := heat(w, "wide")
				leader.Pin("near", leader.String()).Must()
				for i := range 12 {
					wide, near := fmt.Sprint("wide:", i), fmt.Sprint("near:", i)
					w.After(time.Duration(i)*20*ms, func() { leader.Scan(scan) })
					leader.send("SET", wide, "v")
					w.Run(30 * ms)
					leader.set(near, "v")
					leader.Scan(scan)
					others[0].send("GET", wide)
					leader.get(wide)
					w.Run(500 * ms)
				}
				if w.probes["keys scanned"] < 24 {
					w.Failf("no progress: only %d scans were answered", w.probes["keys scanned"])
				}
			})
		})
	}
}

func TestAScanWaitsForASlowDisk(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		others[0].SyncTime = 300 * ms
		leader.set("k", "v")
		scan := others[0].Scan("KEYS *")
		w.Await("the scan is answered", 2*time.Second, func() bool { return scan.Outcome == history.Done })
	})
}

func TestAScanWaitsForAWriteThatIsCarriedOutLate(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		done := slowUserAt(leader).hold("first", 500*ms)
		others[0].set("second", "v")
		if done() {
			w.Failf("the script did not hold up the first write")
		}
		scan := leader.Scan("KEYS second")
		w.Await("the scan is answered", 2*time.Second, func() bool { return scan.Outcome == history.Done })
		if !strings.Contains(scan.Reply, "second") {
			w.Failf("wrong answer: %v misses a write that was acknowledged", scan)
		}
	})
}

func TestFenceRepliesAfterTheWritesThatItLetThrough(t *testing.T) {
	apartAndInBatches(t, fenceBehindAWrite)
}

func fenceBehindAWrite(t *testing.T, arrange func(*World)) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		arrange(w)
		leader, others := w.cast()
		w.After(500*ms, starve(others[0]))
		fenced := false
		leader.SendAs(offender, 0, strings.Fields("MSETFENCED 1 0 fenced v"), func([]byte, error) {})
		leader.SendAs(offender, 0, strings.Fields("FENCE 1 0"), func(_ []byte, err error) { fenced = err == nil })
		for end := w.Now() + time.Second; !fenced && w.Now() < end; {
			w.Run(ms)
		}
		if !fenced {
			w.Failf("no progress: FENCE has no reply")
		}
		mustShowAtOnce(w, append(others, leader), "fenced")
	})
}

// mustShowAtOnce fails if any of the nodes would answer that a key is absent. It makes no request,
// so the key may have been written off the record.
func mustShowAtOnce(w *World, nodes []*Node, key string) {
	for _, n := range nodes {
		p := n.process
		verdict := p.gate.Try(p.clock(), [][]byte{[]byte(key)}, gate.NoLook)
		if verdict == gate.Answered && p.peek("EXISTS", key) == ":0\r\n" {
			w.Failf("wrong answer: %s would answer that %s is absent", n, key)
		}
	}
}

// The write is admitted under the last tick that admits it, and one responder does not receive it.
func TestNoWriteTakesEffectAfterLastTickHasRuledItOut(t *testing.T) {
	scenario(t, quickTicks(), func(w *World) {
		leader, others := w.cast()
		stated := leader.Tick()
		over := stated + w.options.Once.Lifetime
		leader.awaitTick(over - 2)
		feed := starve(others[0])
		write := leader.sendCopy(statedWrite("ONCE token SET k v", stated), 0)
		w.Until(time.Second, func() bool { return leader.Tick() >= over })
		if leader.Tick() >= over && !write.Answered {
			mustShowAtOnce(w, others, "k")
		}
		feed()
		if !write.Wait().OK() {
			w.Failf("the script's write came too late: %v", write)
		}
		leader.awaitTick(over)
	})
}

func TestTheAuditNoticesReadsOfNoPrefix(t *testing.T) {
	for read, reply := range map[string]string{
		"GET a":    "$-1\r\n",
		"EXISTS a": ":0\r\n",
		"MGET a b": "*2\r\n$-1\r\n$1\r\nv\r\n",
		"KEYS *":   "*1\r\n$1\r\na\r\n",
		"SCAN 0":   "*2\r\n$1\r\n0\r\n*1\r\n$1\r\nb\r\n",
		"DBSIZE":   ":1\r\n",
	} {
		log := []history.Entry{
			{Position: 1, Args: strings.Fields("SET a v")},
			{Position: 2, Args: strings.Fields("SET b v")},
		}
		ops := []history.Op{
			{Args: strings.Fields("GET b"), Call: 1, Return: 2, Reply: "$1\r\nv\r\n", Outcome: history.Done},
			{Args: strings.Fields(read), Call: 3, Return: 4, Reply: reply, Outcome: history.Done},
		}
		err := Play(even(1, 0, lenient), func(w *World) { w.checkReadsSeeAPrefix(ops, log) }).Err
		if err == nil || !strings.Contains(err.Error(), "no prefix of the log") {
			t.Errorf("%s -> %q gave: %v", read, reply, err)
		}
	}
}

func TestTheAuditNoticesALogAgainstWhatWasSeen(t *testing.T) {
	err := Play(even(3, 0, lenient), func(w *World) {
		leader, _ := w.cast()
		leader.set("a", w.unique())
		leader.get("a")
		leader.set("b", w.unique())
		w.Run(2 * time.Second)
		log := leader.stream()
		slices.Reverse(log)
		w.checkSeenBeforeSent(log)
	}).Err
	if err == nil || !strings.Contains(err.Error(), "a read showed") {
		t.Errorf("a reversed log gave: %v", err)
	}
}
