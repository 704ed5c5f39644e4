package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const testSeed share.Seed = 0x5eed

func shareOf(t testing.TB, text string) share.Share {
	part, err := share.Parse(text)
	must(t, err)
	return part
}

// spreadOptions are for a store in whose state keys are spread.
func spreadOptions(t testing.TB, fs vfs.FS, part string) Options {
	options := testOptions(fs)
	options.Share = shareOf(t, part)
	options.Spreading = func(machine.Scanner) share.Spreading { return share.Spreading{Seed: testSeed} }
	return options
}

var commonKeys = []string{"bull:mail:1", "asynq:{q}:t", share.PagePrefix + "7"}

// startWhole returns a store with some files of spread keys, the common keys and a record.
func startWhole(t testing.TB, keys int) *driver {
	d := start(t, spreadOptions(t, vfs.NewMem(), "all"))
	for i := range keys {
		if d.put(keyOf(i), randomValue(1000)); i%500 == 499 {
			d.save()
			must(t, d.view.Load().state.db.Flush())
		}
	}
	for _, key := range commonKeys {
		d.put(key, []byte("common"))
	}
	d.queued.Mutations = append(d.queued.Mutations, machine.Mutation{Space: machine.Records, Key: []byte("record"), Value: []byte("all")})
	d.save()
	return d
}

func startPartial(t testing.TB, part string, from *driver) *driver {
	d := start(t, spreadOptions(t, vfs.NewMem(), part))
	d.catchUp(from)
	return d
}

// expectShare checks that the disk has just the common keys, the records, and its own of the data.
func (d *driver) expectShare(part string) {
	d.t.Helper()
	want := maps.Clone(d.data)
	maps.DeleteFunc(want, func(key, _ string) bool { return !shareOf(d.t, part).Stores(testSeed, []byte(key)) })
	d.expectSaved(want)
	if got := d.contents(machine.Records)["record"]; got != "all" || d.Share().String() != part {
		d.t.Fatalf("it has the record %q and the share %v", got, d.Share())
	}
}

func TestAShareIsCopiedFromAnyThatContainsIt(t *testing.T) {
	whole := startWhole(t, 3000)
	third := startPartial(t, "2/3", whole)
	third.expectShare("2/3")
	if n := len(third.contents(machine.Data)); n < 900 || n > 1100 {
		t.Fatalf("a third of 3,000 keys is %d", n)
	}
	for _, part := range []string{"2/3", "3/6", "4/6", "none"} {
		startPartial(t, part, third).restart().expectShare(part)
	}
	for _, part := range []string{"all", "1/3", "1/2"} {
		if _, err := start(t, spreadOptions(t, vfs.NewMem(), part)).fetch(third.Store, &link{}); err == nil {
			t.Errorf("a node with the share %s has taken a snapshot of 2/3", part)
		}
	}
}

func TestAnEqualShareIsCopiedByFiles(t *testing.T) {
	whole := startWhole(t, 600)
	for source, isWalked := range map[*driver]bool{whole: true, startPartial(t, "1/2", whole): false} {
		startPartial(t, "1/2", source)
		if walks := source.offers.matching(func(o *offer) bool { return o.image.walk != nil }); len(walks) > 0 != isWalked {
			t.Errorf("a source with %v made %d walks", source.Share(), len(walks))
		}
	}
}

func TestAWalkGoesOnAfterBreaksAsOfItsStart(t *testing.T) {
	whole := startWhole(t, 6000)
	then := maps.Clone(whole.data)
	d := start(t, spreadOptions(t, vfs.NewMem(), "1/2"))
	for tries := 1; ; tries++ {
		staged, err := d.fetch(whole.Store, &link{breakAt: 400 << 10})
		if err == nil && tries < 5 || tries > 30 {
			t.Fatalf("3 MB in pieces of 400 kB took %d tries: %v", tries, err)
		} else if err == nil {
			must(t, staged.Install())
			break
		}
		for i := range 100 {
			whole.put(keyOf(60*i+tries), nil)
		}
		whole.save()
	}
	d.data = then
	d.expectShare("1/2")
}

func TestAShareSavesOnlyItsOwnKeys(t *testing.T) {
	for _, gathers := range []bool{false, true} {
		options := spreadOptions(t, vfs.NewMem(), "1/2")
		options.Memory, options.isBusy = 256<<20, func() bool { return gathers }
		d := start(t, options)
		d.catchUp(startWhole(t, 100))
		for i := range 200 {
			d.put(keyOf(i), randomValue(8))
		}
		d.put(keyOf(0), nil)
		d.put("bull:new", []byte("job"))
		save := d.queued
		before := fmt.Sprint(save.Mutations)
		d.save()
		if fmt.Sprint(save.Mutations) != before {
			t.Fatal("the caller's save has been changed")
		}
		d.expectShare("1/2")
		eventually(t, "its own keys are in memory", d.view.Load().warm.Load)
		if _, isKnown := d.CountInMemory(); isKnown {
			t.Error("it claims to know the number of all keys")
		}
		d.clear()
		d.save()
		d.restart().expectShare("1/2")
	}
}

func TestAFolderKeepsItsShareOnceItHasData(t *testing.T) {
	reopen := func(d *driver, part string) *driver {
		options := spreadOptions(t, d.options.FS, part)
		d.stop()
		next := start(t, options)
		next.data = d.data
		return next
	}
	format := func(d *driver) int {
		format, err := d.folder.check(d.identity())
		must(t, err)
		return format
	}
	whole := reopen(startWhole(t, 100), "1/2")
	whole.expectShare("all")

	d := reopen(start(t, spreadOptions(t, vfs.NewMem(), "1/3")), "all")
	if format(d) != Format {
		t.Errorf("an empty folder that is whole again has the format %d", format(d))
	}
	d = reopen(d, "1/2")
	d.put("founded", []byte("here"))
	if err := d.SaveState([]*machine.Save{&d.queued}); err == nil {
		t.Error("a share has begun without a snapshot")
	}
	d = reopen(d, "1/2")
	d.catchUp(whole)
	for _, part := range []string{"all", "1/4"} {
		d = reopen(d, part)
		d.expectShare("1/2")
	}
	if format(d) <= Format {
		t.Errorf("a build without shares would open the format %d", format(d))
	}

	must(t, d.view.Load().state.db.Delete(partKey, nil))
	options := d.options
	d.stop()
	if _, err := Open(testDir, options); !errors.Is(err, ErrDamaged) {
		t.Errorf("without the record of its share: %v", err)
	}
}

func TestAShareIsNeverABackup(t *testing.T) {
	whole := startWhole(t, 100)
	dir := t.TempDir()
	d := startIn(t, dir, spreadOptions(t, nil, "1/2"))
	d.catchUp(whole)
	head := func(machine.Scanner) (uint64, string) { return 0, "" }
	if err := d.WriteBackup(t.Context(), io.Discard, backup.Place{}, head); !errors.Is(err, ErrPartial) {
		t.Errorf("a backup of a share: %v", err)
	}
	var file bytes.Buffer
	must(t, whole.WriteBackup(t.Context(), &file, backup.Place{}, head))
	if _, err := start(t, spreadOptions(t, vfs.NewMem(), "1/2")).StageBackup(t.Context(), &file, backup.Place{}, wire.Checkpoint{}); err == nil {
		t.Error("a node with a share has staged a backup")
	}

	// Not even if its snapshot is caught on the way, and given another header.
	var asked, sent, relabelled bytes.Buffer
	must(t, request{Share: d.Share()}.write(&asked))
	must(t, d.ServeSnapshot(t.Context(), struct {
		io.Reader
		io.Writer
	}{&asked, &sent}))
	must(t, backup.Relabel(&relabelled, &sent, func(h *backup.Header) { h.Share, h.DiskFormat = share.Whole, Format }))
	if _, err := start(t, testOptions(vfs.NewMem())).StageBackup(t.Context(), &relabelled, backup.Place{}, wire.Checkpoint{}); err == nil {
		t.Error("a share has been restored")
	}

	must(t, d.KeepCopy(errors.New("a test")))
	d.stop()
	must(t, folder{vfs.Default, dir}.write(identityName, []byte("damaged")))
	for _, source := range []string{dir, filepath.Join(dir, quarantineName)} {
		for _, skipLog := range []bool{false, true} {
			if _, err := OpenCopy(source, t.TempDir(), skipLog, Options{Memory: minMemory}); !errors.Is(err, ErrPartial) {
				t.Errorf("a copy of %s: %v", source, err)
			}
		}
	}
	log, err := OpenLogCopy(t.Context(), dir, t.TempDir(), Options{Memory: minMemory})
	if err != nil || log == nil || !errors.Is(log.Damage, ErrPartial) {
		t.Fatalf("its log alone: %v, %v", log, err)
	}
	must(t, log.Close())
}

func TestASourceSaysWhyItSendsNoShare(t *testing.T) {
	source := start(t, testOptions(vfs.NewMem()))
	source.fill(10, 10)
	d := start(t, spreadOptions(t, vfs.NewMem(), "1/2"))
	expect := func(reason string) {
		t.Helper()
		if _, err := d.fetch(source.Store, &link{}); err == nil || !strings.Contains(d.Declined(), reason) {
			t.Errorf("the error is %v, and the reason %q", err, d.Declined())
		}
	}
	expect("perch shares enable")
}

func TestAnAuditOfAllKeysVouchesForEachShare(t *testing.T) {
	// Each store audits the same writes. One of them has an altered value.
	audit := func(part, altered string) *driver {
		d := start(t, spreadOptions(t, vfs.NewMem(), "all"))
		d.put("first", []byte("key"))
		d.save()
		if part != "all" {
			d = startPartial(t, part, d)
		}
		for _, key := range append(commonKeys, keyOf(1), keyOf(2), keyOf(3), keyOf(4), keyOf(5), keyOf(6)) {
			d.put(key, fmt.Append(nil, key == altered))
		}
		d.queued.Audit = true
		d.save()
		eventually(t, "the audit ends", func() bool { slot, _ := d.Audited(d.Share()); return slot != 0 })
		return d
	}
	voter, half := audit("all", ""), shareOf(t, "1/2")
	_, want := voter.Audited(half)
	for _, altered := range []string{"", commonKeys[0], keyOf(1), keyOf(2), keyOf(3), keyOf(4), keyOf(5), keyOf(6)} {
		keeper := audit("1/2", altered)
		isStored := altered != "" && half.Stores(testSeed, []byte(altered))
		if _, got := keeper.Audited(half); (got != want) != isStored {
			t.Errorf("with %q altered, which it stores: %v, the hashes are %x and %x", altered, isStored, got, want)
		}
		if slot, _ := keeper.Audited(share.Whole); slot != 0 {
			t.Fatal("a share vouches for all keys")
		}
	}
}

// A layer of a node with a quarter has a quarter of the keys. Each compaction would rewrite the next level for so few.
func TestANodeWithAShareCompactsMoreLayersTogether(t *testing.T) {
	const keys, layers = 200, maxLayers - 4
	if stateFiles() < maxLayers*filesPerLayer {
		t.Skip("the limit on open files is too low")
	}
	disk := vfs.NewCrashableMem()
	d := start(t, spreadOptions(t, disk, "1/4"))
	d.catchUp(startWhole(t, keys))
	db := d.state().db
	for range layers {
		for i := range keys {
			d.put(keyOf(i), randomValue(100))
		}
		d.save()
		must(t, db.Flush())
	}
	if depth := d.state().depth(); depth < layers || d.buffersAreFilling() {
		t.Errorf("the store is behind, or only %d layers of %d are left", depth, layers)
	}
	afterPowerCut := start(t, spreadOptions(t, disk.CrashClone(vfs.CrashCloneCfg{}), "1/4"))
	afterPowerCut.data = d.data
	afterPowerCut.expectShare("1/4")

	for range maxLayers - layers {
		d.fill(keys, 100)
		must(t, db.Flush())
	}
	eventually(t, "the layers to be compacted", func() bool { return d.state().depth() < minLayers })
}

func TestChangesOutsideTheShareCountTowardGathering(t *testing.T) {
	d := startPartial(t, "none", startWhole(t, 1))
	d.put(keyOf(0), []byte("value"))
	d.queued.Mutations = slices.Repeat(d.queued.Mutations, maxExcess)
	d.save()
	g := &d.state().gatherer
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.isBusy {
		t.Error("the store is at ease")
	}
}
