package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// The only voter with good data falls behind during a dispute, and a recovery needs it.
func TestR21ARecoverySettlesNoDispute(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{KeepEntries: 4, Lenient: true}), func(w *World) {
		tie := ties["the_source_is_altered"](w)
		w.Run(tickTime)
		mustRefuseClients(w.Nodes()...)
		tie.lone.crashAfterSync()
		w.Run(3 * time.Second)
		for range 10 {
			tie.source.Pin("", wire.Everyone).Must()
			w.Run(tickTime)
		}
		tie.source.TrimLog()
		tie.rebuilt.Crash()
		tie.lone.Start()
		w.Run(5 * time.Second)
		_ = w.recoverUnattended().Wait(recoverWithin) // It may refuse.
		w.Run(3 * tickTime)
		if r := tie.source.get("gold"); strings.Contains(r.Reply, "500") {
			w.Failf("wrong answer: %s answers from the altered data, which no operator has chosen: %v", tie.source, r)
		}
		w.PerchRecover().Must() // The operator confirms, and so chooses.
		w.Run(tickTime)
		tie.source.set("gold", "0") // It mends the altered value.
	})
}
