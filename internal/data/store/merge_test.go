package store

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// startGatherer returns a store with the first of some shares, which gathers from stores with the others.
func startGatherer(t *testing.T, whole *driver, wrap func(Helds) Cut, parts ...string) *driver {
	var all []*driver
	for _, part := range parts {
		all = append(all, startPartial(t, part, whole))
	}
	all[0].GatherWith(func(ctx context.Context, _ share.Span) (Cut, error) {
		var helds Helds
		for _, d := range all {
			held, err := d.Hold(ctx)
			must(t, err)
			helds = append(helds, held)
		}
		return wrap(helds), nil
	})
	return all[0]
}

func asItIs(h Helds) Cut { return h }

func TestAnyShareIsGatheredFromSeveral(t *testing.T) {
	whole := startWhole(t, 2000)
	for _, parts := range [][]string{{"none", "2/2", "1/2"}, {"2/3", "1/2", "4/4", "2/2"}} {
		source := startGatherer(t, whole, asItIs, parts...)
		for _, wanted := range []string{"all", "1/3", "2/2"} {
			startPartial(t, wanted, source).restart().expectShare(wanted)
		}
	}
}

func TestAGatheredSnapshotGoesOnAfterBreaks(t *testing.T) {
	whole := startWhole(t, 3000)
	source, d := startGatherer(t, whole, asItIs, "1/2", "2/2"), start(t, spreadOptions(t, vfs.NewMem(), "all"))
	for tries := 1; ; tries++ {
		staged, err := d.fetch(source.Store, &link{breakAt: 700 << 10})
		if err == nil && tries < 4 || tries > 30 {
			t.Fatalf("3 MB in pieces of 700 kB took %d tries: %v", tries, err)
		} else if err == nil {
			must(t, staged.Install())
			break
		}
	}
	d.data = whole.data
	d.expectShare("all")
}

// A faultyCut changes what is read of the clients' keys, from the second batch on.
type faultyCut struct {
	Helds
	change func([]Batch) error
}

func (c faultyCut) Read(ctx context.Context, keys share.Selection, r Range) ([]Batch, error) {
	batches, err := c.Helds.Read(ctx, keys, r)
	if err == nil && keys.Bins.Len() < share.Bins {
		err = c.change(batches)
	}
	return batches, err
}

func TestABackupThatLacksAnythingNeverEnds(t *testing.T) {
	whole := startWhole(t, 2000)
	faulty := func(change func([]Batch) error) func(Helds) Cut {
		return func(h Helds) Cut { return faultyCut{h, change} }
	}
	for fault, source := range map[string]*driver{
		"a share is missing": startGatherer(t, whole, asItIs, "1/3", "3/3"),
		"a keeper fails":     startGatherer(t, whole, faulty(func([]Batch) error { return errors.New("gone") }), "1/2", "2/2"),
		"a bit flips": startGatherer(t, whole, faulty(func(b []Batch) error {
			b[0].Pairs[100] ^= 1
			return nil
		}), "1/2", "2/2"),
	} {
		var file bytes.Buffer
		err := source.WriteBackup(t.Context(), &file, backup.Place{}, noHead)
		if r, unreadable := backup.NewReader(&file); err == nil || unreadable == nil && r.Check(func(int) {}) == nil {
			t.Errorf("%s, and the backup passes: %v", fault, err)
		}
	}
}

type visitFunc func(key, record []byte)

func (visitFunc) Begin(machine.Scanner) error { return nil }

func (f visitFunc) Visit(key, record []byte) error {
	f(key, record)
	return nil
}

func TestEitherKindOfBackupIsVisitedInOrder(t *testing.T) {
	whole := startWhole(t, 1500)
	whole.put("\xff\xff after the pages", []byte("last"))
	whole.save()
	want := maps.Clone(whole.data)
	delete(want, commonKeys[2])
	for _, source := range []*driver{whole, startGatherer(t, whole, asItIs, "2/2", "1/2")} {
		var file bytes.Buffer
		must(t, source.WriteBackup(t.Context(), &file, backup.Place{}, noHead))
		var keys []string
		visit := func(in io.Reader) error {
			d := start(t, testOptions(vfs.NewMem()))
			err := d.VisitBackup(t.Context(), in, "", visitFunc(func(key, record []byte) {
				if keys = append(keys, string(key)); want[string(key)] != string(record) {
					t.Errorf("%q has another value", key)
				}
			}))
			if onDisk := d.contents(machine.Data); err == nil && (onDisk[commonKeys[2]] != "common" || source != whole && len(onDisk) > 1) {
				t.Errorf("the disk has %d keys, and the page %q", len(onDisk), onDisk[commonKeys[2]])
			}
			return err
		}
		must(t, visit(bytes.NewReader(file.Bytes())))
		if !slices.Equal(keys, slices.Sorted(maps.Keys(want))) {
			t.Errorf("it has visited %d of %d keys, or in another order", len(keys), len(want))
		}
		if err := visit(bytes.NewReader(file.Bytes()[:file.Len()-1])); !errors.Is(err, backup.ErrDamaged) {
			t.Errorf("without its last byte: %v", err)
		}
	}
}

func TestEachShareIsRestoredFromAGatheredBackup(t *testing.T) {
	whole := startWhole(t, 1500)
	var file bytes.Buffer
	must(t, startGatherer(t, whole, asItIs, "1/2", "2/2").WriteBackup(t.Context(), &file, backup.Place{}, noHead))
	for _, part := range []string{"all", "2/3", "none"} {
		var narrowed bytes.Buffer
		must(t, Narrow(&narrowed, bytes.NewReader(file.Bytes()), shareOf(t, part)))
		d := start(t, spreadOptions(t, vfs.NewMem(), part))
		staged, err := d.StageBackup(t.Context(), &narrowed, backup.Place{}, wire.Checkpoint{Cluster: 9})
		must(t, err)
		must(t, staged.Install())
		d.data = whole.data
		d.restart().expectShare(part)
	}
}

func TestACutIsHeldAsOfExactlyItsSave(t *testing.T) {
	options := spreadOptions(t, vfs.NewMem(), "1/2")
	options.Uncounted = share.PagePrefix
	d := start(t, options)
	d.catchUp(startWhole(t, 600))
	held, own := d.ExpectCut(t.Context(), 7), d.Share().Selection()
	count := func(h *Held, keys share.Selection) int64 {
		n, err := h.Count(keys, func(_, _ []byte) bool { return true })
		must(t, err)
		return n
	}
	want := int64(len(d.contents(machine.Data))) // with one more key, and without the page
	d.put("bull:before", []byte("1"))
	at := d.queued
	at.Cut, d.queued = 7, machine.Save{}
	d.put("bull:after", []byte("1"))
	must(t, d.SaveState([]*machine.Save{&at, &d.queued}))
	if err := held.Await(t.Context()); err != nil || held.Checkpoint().Slot != at.Checkpoint.Slot {
		t.Fatalf("it holds %v: %v", held.Checkpoint(), err)
	}
	for range 2 {
		low, high := count(held, share.Selection{Bins: shareOf(t, "1/4").Span()}), count(held, shareOf(t, "2/4").Selection())
		if all, spread := count(held, own), count(held, share.Selection{Bins: own.Bins}); all != want || spread != want-3 || low+high != want {
			t.Errorf("of %d keys it counts %d, %d without the common ones, and %d + %d by quarters", want, all, spread, low, high)
		}
		d.CountKeys(func(_, _ []byte) bool { return true }) // as of a later save
	}
	if _, err := held.Read(share.Whole.Selection(), rangeOf(machine.Data, nil, nil), chunkSize); !errors.Is(err, ErrPartial) {
		t.Errorf("a read of keys that it lacks: %v", err)
	}
}

func TestASpareHoldGivesWayBeforeOneThatIsRead(t *testing.T) {
	d, err := openIdle(testDir, testOptions(vfs.NewMem())) // Nothing measures its room again.
	must(t, err)
	defer func() { must(t, d.Close()) }()
	for _, room := range []machine.Room{machine.Ample, machine.Scarce, machine.Exhausted} {
		d.space.room.Store(uint32(machine.Ample))
		spare, read := d.ExpectCut(t.Context(), 1), d.ExpectCut(t.Context(), 3)
		d.space.room.Store(uint32(room))
		if a, b := spare.CheckSpare(), read.Check(); (a == nil) != (room == machine.Ample) || (b == nil) != (room != machine.Exhausted) {
			t.Errorf("with the room %v, the spare says %v and the other %v", room, a, b)
		}
	}
}
