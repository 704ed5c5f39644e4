package keeper

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

// A voter takes no part in a restart while KeptLog names a slot that no disk has: see sim.TestR14TheBackupsStopARollbackOfAllVoters.
func TestAKeeperThatSignsBelievesNoEditedHeartbeat(t *testing.T) {
	knownbug.Shows(t, "edited-heartbeat-keeps-a-cluster-down", "it believes that the backups have slot", func(t *testing.T) {
		w := newWorld(t)
		w.restartWith(true)
		path := filepath.Join(w.dir, fmt.Sprintf("%016x.json", w.nodes["a"].Role().Cluster))
		text, err := os.ReadFile(path)
		w.check(err)
		edited := bytes.Replace(text, []byte(`"slot":`), []byte(`"slot":999`), 1)
		w.check(os.WriteFile(path, edited, 0o600))
		w.rounds(1, "a")
		if end, _, _ := w.nodes["a"].keeper.KeptLog(); end > w.slot {
			t.Errorf("it believes that the backups have slot %d, of a log that ends at %d", end, w.slot)
		}
	})
}
