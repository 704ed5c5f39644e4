package sim

import (
	"cmp"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// A feed says once a beat that it has trimmed the log, until it hears that its snapshot is installed.
func TestAnOldWordOfATrimmedLogCostsNoSecondSnapshot(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{KeepEntries: 1}), func(w *World) {
		empty, source := emptyAVoter(w)
		source.SnapshotRate = slowSnapshot
		var staleUntil time.Duration
		withhold(empty, func(m *wire.Message) bool {
			if a, ok := m.Body.(*wire.Append); ok && m.From.Node == source.Name {
				staleUntil = cmp.Or(staleUntil, w.now+250*ms)
				if w.now < staleUntil {
					m.Body = &wire.Append{Lead: a.Lead, Epoch: a.Epoch, Chosen: a.Chosen, Trimmed: true}
				}
			}
			return false
		})
		load := w.StartLoad("k:", 50*ms, []*Node{w.AwaitLeader()})
		w.Await("the voter has caught up from its first source", 35*time.Second, func() bool {
			for _, n := range w.Others(empty, empty.process.store.source) {
				n.TrimLog()
			}
			return empty.Serving() && (staleUntil == 0 || empty.process.store.source == source)
		})
		load.Stop()
	})
}
