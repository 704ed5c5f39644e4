package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/history"
	"github.com/perchdb/perch/internal/kv"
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
	scenario(t, stamping, func(w *World) {
		leader, _ := heat(w, "wide")
		leader.Pin("near", leader.String()).Must()
		leader.Send("SET wide earlier")
		leader.set("near", "later")
		near := leader.get("near")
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
