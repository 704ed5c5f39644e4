package rebuild

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/vault"
)

// The last release without receipts wrote these. Position 4 is a FLUSHALL, and the last full backup has it.
const lastWithoutReceipts = "testdata/c38c3840/"

type oldVault struct {
	*testing.T
	Request
	dir     string
	catalog vault.Catalog
	notes   string
}

func newOldVault(t *testing.T) *oldVault {
	t.Parallel()
	v := &oldVault{T: t, dir: t.TempDir()}
	v.check(os.CopyFS(v.dir, os.DirFS(lastWithoutReceipts+"backups")))
	var err error
	v.Keys, err = age.ParseIdentities(bytes.NewReader(v.read("key")))
	v.check(err)
	v.Vault, err = vault.Open(v.dir)
	v.check(err)
	v.catalog, err = v.chooseCatalog(t.Context())
	v.check(err)
	v.Scratch = t.TempDir()
	v.Note = func(format string, args ...any) { v.notes += fmt.Sprintf(format+"\n", args...) }
	return v
}

func (v *oldVault) check(err error) {
	v.Helper()
	if err != nil {
		v.T.Fatal(err)
	}
}

func (v *oldVault) read(name string) []byte {
	content, err := os.ReadFile(lastWithoutReceipts + name)
	v.check(err)
	return content
}

func (v *oldVault) path(o vault.Object) string { return filepath.Join(v.dir, o.Name()) }

func (v *oldVault) beforeTheFlush() kv.Limit {
	between, err := time.Parse(time.RFC3339, strings.TrimSpace(string(v.read("between"))))
	v.check(err)
	return kv.Limit{Time: between}
}

// expect compares a restore with a backup file that the release took at that point.
func (v *oldVault) expect(limit kv.Limit, file string) {
	v.Helper()
	var out bytes.Buffer
	v.Limit = limit
	v.check(v.WriteBackup(v.Context(), &out))
	var headers []backup.Header
	for _, content := range [][]byte{out.Bytes(), v.read(file)} {
		r, err := backup.NewReader(bytes.NewReader(content))
		v.check(err)
		v.check(r.Check(func(int) {}))
		headers = append(headers, r.Header)
	}
	if got, want := headers[0], headers[1]; got.Position != want.Position || got.Hash != want.Hash {
		v.Errorf("got %+v, want %+v", got, want)
	}
}

// expectChoice is for a time at which the log stood at position 3. The next write is dated about a second later, by an unmeasured clock.
func (v *oldVault) expectChoice() {
	v.Helper()
	v.Limit = v.beforeTheFlush()
	if err := v.WriteBackup(v.Context(), io.Discard); err == nil || !strings.HasSuffix(err.Error(), "--position from 3 to 4") {
		v.Errorf("got %v", err)
	}
	// Half a second earlier, that write is beyond doubt.
	v.expect(kv.Limit{Time: v.beforeTheFlush().Time.Add(-500 * time.Millisecond)}, "before.perch")
}

func TestScheduledBackupsWithoutReceiptsRestoreWhole(t *testing.T) {
	v := newOldVault(t)
	v.expect(kv.Limit{}, "end.perch")
	if strings.Contains(v.notes, "every write that was acknowledged") {
		t.Errorf("it vouches for one node's clock: %s", v.notes)
	}
	v.expect(kv.Limit{Position: new(uint64(3))}, "before.perch")
	v.expectChoice()
	v.expect(kv.Limit{Time: v.catalog.Segments[len(v.catalog.Segments)-1].Time}, "end.perch")
}

func TestTheDateOfAFullBackupWithNoReceiptIsNotTrusted(t *testing.T) {
	v := newOldVault(t)
	for _, o := range v.catalog.Objects() {
		slow := o
		slow.Time = o.Time.Add(-time.Hour)
		v.check(os.Rename(v.path(o), v.path(slow)))
	}
	v.expectChoice()
}

func TestAStraySegmentBeforeTheFullBackupBlocksNothing(t *testing.T) {
	v := newOldVault(t)
	stray := v.catalog.Segments[0]
	stray.Digest++
	v.check(os.Link(v.path(v.catalog.Segments[0]), v.path(stray)))
	v.expect(kv.Limit{}, "end.perch")
}
