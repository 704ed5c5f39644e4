package rebuild

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/vault"
	"github.com/perchdb/perch/internal/vault/bucket"
)

// prune keeps as little as it may, and returns how many full backups and holds are left.
func (v *oldVault) prune() (fulls, holds int) {
	v.check(v.Vault.Prune(v.Context(), v.catalog.Timeline, vault.Retention{Cutoff: v.catalog.Fulls[0].Time.AddDate(1, 0, 0)}))
	c, err := v.chooseCatalog(v.Context())
	v.check(err)
	return len(c.Fulls), len(v.holds())
}

func (v *oldVault) holds() []string {
	paths, err := filepath.Glob(filepath.Join(v.dir, "*-hold-*"))
	v.check(err)
	return paths
}

func TestPruningSparesWhatARestoreIsReading(t *testing.T) {
	v := newOldVault(t)
	prunings := 0
	v.Note = func(format string, _ ...any) {
		if strings.HasPrefix(format, "Loading") || strings.HasPrefix(format, "Running") {
			v.prune()
			prunings++
		}
	}
	v.expect(kv.Limit{Position: new(uint64(3))}, "before.perch")
	if fulls, holds := v.prune(); prunings != 2 || fulls != 1 || holds != 0 {
		t.Errorf("after %d prunings during the restore and one since, %d full backups and %d holds are left", prunings, fulls, holds)
	}
}

func TestAPinnedRequestKeepsItsHoldBetweenShares(t *testing.T) {
	v := newOldVault(t)
	v.Limit, v.Scratch = kv.Limit{Position: new(uint64(3))}, t.TempDir()
	pinned, err := v.Pinned(t.Context())
	v.check(err)
	for range 2 {
		v.check(pinned.WriteBackup(t.Context(), io.Discard))
		v.prune()
	}
	pinned.Release()
	if fulls, holds := v.prune(); fulls != 1 || holds != 0 {
		t.Errorf("%d full backups and %d holds are left", fulls, holds)
	}
}

// The way by a file needs room for the data once more.
func TestAVaultIsSpreadWithoutAFileInBetween(t *testing.T) {
	v := newOldVault(t)
	for _, limit := range []kv.Limit{{}, {Position: new(uint64(3))}} {
		v.Limit, v.Scratch, v.Spreads = limit, t.TempDir(), false
		var extracted, byFile, direct bytes.Buffer
		v.check(v.WriteBackup(t.Context(), &extracted))
		v.check(v.Spread(t.Context(), &byFile, &extracted))
		v.Spreads = true
		v.check(v.WriteBackup(t.Context(), &direct))
		if got, want := v.contentsOf(&direct), v.contentsOf(&byFile); got != want {
			t.Errorf("it has\n%.2000s\nand not\n%.2000s", got, want)
		}
	}
}

func (v *oldVault) contentsOf(file io.Reader) string {
	work := &run{Request: v.Request}
	v.check(work.load(v.Context(), file))
	defer func() { v.check(work.remove()) }()
	h := work.source
	text := fmt.Sprintln(h.Cluster, h.Slot, h.Position, h.Hash, h.Taken, h.Level, h.Lanes, work.machine.Spreading())
	for _, space := range []machine.Space{machine.Data, machine.Records} {
		work.store.Scan(space, nil, nil, func(key, value []byte) bool {
			text += fmt.Sprintf("%q %q\n", key, value)
			return true
		})
	}
	return text
}

func TestTheHoldOfAKilledRestoreLapses(t *testing.T) {
	v := newOldVault(t)
	ctx, kill := context.WithCancel(t.Context())
	_, err := v.Vault.Hold(ctx, v.catalog.Fulls[0])
	kill()
	v.check(err)
	v.check(v.Vault.WriteHeartbeat(t.Context(), vault.Heartbeat{Timeline: v.catalog.Timeline}))
	if fulls, _ := v.prune(); fulls != len(v.catalog.Fulls) {
		t.Fatalf("%d full backups are left under a fresh hold", fulls)
	}
	v.check(os.Chtimes(v.holds()[0], time.Time{}, time.Now().Add(-2*time.Hour)))
	if fulls, holds := v.prune(); fulls != 1 || holds != 0 {
		t.Errorf("%d full backups and %d holds are left", fulls, holds)
	}
}

type readOnly struct{ bucket.Bucket }

func (readOnly) Put(context.Context, string, io.Reader, int64) error { return fs.ErrPermission }

func TestARestoreNeedsNoRightToWrite(t *testing.T) {
	v := newOldVault(t)
	v.Vault.Bucket = readOnly{v.Vault.Bucket}
	v.expect(kv.Limit{Position: new(uint64(3))}, "before.perch")
	if !strings.Contains(v.notes, "prune") {
		t.Errorf("it gave no warning: %s", v.notes)
	}
}
