package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// The tail is a quarter of a full page, and the readers hold it too. One voter's promise is 3 s late.
func TestPromisesTakeAPartOfTheSmallestNodesMemory(t *testing.T) {
	takesLong(t)
	const tailMiB, allowedMiB = 4, 256 / 4
	playSeeds(t, 1, even(3, 27, lenient), func(w *World) {
		leaveATailAtReaders(w, tailMiB)
		slow, restarted := w.Nodes()[2], w.Now()
		held := map[wire.Ballot]map[wire.NodeID]int{} // An owner keeps each node's latest.
		w.Intercept(func(_, _ *Node, m *wire.Message) (drop bool, delay time.Duration) {
			p, ok := m.Body.(*wire.Promise)
			if !ok {
				return false, 0
			}
			if w.Node(m.From.Node) == slow && w.Now() < restarted+3*time.Second {
				return true, 0
			}
			if held[p.Ballot] == nil {
				held[p.Ballot] = map[wire.NodeID]int{}
			}
			held[p.Ballot][m.From.Node] = 0
			for i := range p.Entries {
				held[p.Ballot][m.From.Node] += p.Entries[i].Size()
			}
			return false, 0
		})
		for _, n := range w.Nodes() {
			n.Start()
		}
		w.Await("the voters serve", 20*time.Second, func() bool { return all(w.Nodes()[:3], (*Node).Serving) })
		w.filters = nil
		most := 0
		for _, senders := range held {
			total := 0
			for _, bytes := range senders {
				total += bytes
			}
			most = max(most, total>>20)
		}
		if most > allowedMiB {
			w.Failf("one candidate got %d MiB of promises, for a tail of %d", most, tailMiB)
		}
	})
}

// leaveATailAtReaders has the leader order writes that no majority can accept. Then all nodes crash.
func leaveATailAtReaders(w *World, mebibytes int) {
	_, others := w.cast()
	for _, voter := range others[:2] {
		voter.Crash()
	}
	for i, reader := range others[2 : 2+4*mebibytes] {
		reader.send("SET", fmt.Sprint("large", i), strings.Repeat("v", 256<<10))
	}
	w.Run(time.Second)
	for _, n := range w.Others(others[:2]...) {
		n.Crash()
	}
}
