package store

import (
	"errors"
	"maps"
	"net"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestSnapshotResumesAsOfOneCheckpoint(t *testing.T) {
	sender, receiver := start(t, testOptions(vfs.NewMem())), start(t, testOptions(vfs.NewMem()))
	sender.queued.Mutations = []machine.Mutation{{Space: machine.Records, Key: []byte("a"), Value: []byte("record")}}
	sender.fill(3000, 1<<10)
	want := maps.Clone(sender.data)
	vote := wire.Vote{Promised: wire.Ballot{Round: 5}}
	receiver.put("stale", []byte("x"))
	receiver.queued.Vote = &vote
	for slot := wire.Slot(2); slot <= 3002; slot++ {
		receiver.queued.Entries = append(receiver.queued.Entries, entryAt(slot, nil))
	}
	receiver.save()

	if _, err := receiver.fetch(sender.Store, &link{breakAt: 1 << 20}); !errors.Is(err, net.ErrClosed) {
		t.Fatalf("over a link that breaks: %v", err)
	}
	sender.fill(3000, 10)
	if _, err := receiver.fetch(sender.Store, &link{flipAt: 1 << 20}); !errors.Is(err, errGarbled) {
		t.Fatalf("over a link that flips a bit: %v", err)
	}
	last := &link{}
	staged, err := receiver.fetch(sender.Store, last)
	must(t, err)
	if staged.Checkpoint.Slot != 3000 || last.received > 2<<20 {
		t.Fatalf("the last try took %d bytes and gave slot %d", last.received, staged.Checkpoint.Slot)
	}
	must(t, staged.Install())
	must(t, staged.Discard())
	receiver.data = want
	receiver.expectReads(3001)

	receiver = receiver.restart()
	receiver.expectSaved(want)
	boot := receiver.Boot()
	if boot.Vote != vote || boot.Checkpoint.Slot != 3000 || len(boot.Entries) != 2 || len(receiver.Entries(3000, 1)) != 0 {
		t.Errorf("booted with %+v", boot)
	}
	if records := receiver.contents(machine.Records); records["a"] != "record" {
		t.Errorf("records: %v", records)
	}
}

func TestSnapshotStartsOverWithAnotherSender(t *testing.T) {
	first, second, receiver := start(t, testOptions(vfs.NewMem())), start(t, testOptions(vfs.NewMem())), start(t, testOptions(vfs.NewMem()))
	if _, err := receiver.fetch(first.Store, &link{}); err == nil {
		t.Error("an empty node served a snapshot")
	}
	first.fill(1000, 1<<10)
	second.fill(900, 1<<10)
	if _, err := receiver.fetch(first.Store, &link{breakAt: 600 << 10}); err == nil {
		t.Fatal("a broken transfer succeeded")
	}
	receiver.catchUp(second)
	receiver.expectSaved(second.data)

	// A node that is itself offering a snapshot can install one, and then close.
	second.catchUp(first)
	second.expectSaved(first.data)
}

func TestInstallNeverGoesBack(t *testing.T) {
	sender, receiver := start(t, testOptions(vfs.NewMem())), start(t, testOptions(vfs.NewMem()))
	sender.fill(5, 10)
	staged, err := receiver.fetch(sender.Store, &link{})
	must(t, err)
	receiver.fill(5, 10)
	receiver.put(keyOf(0), []byte("newer"))
	if staged.Install() == nil {
		t.Fatal("installed a snapshot older than a value that reads have seen")
	}
	must(t, staged.Discard())
	receiver.expectReads(5)
}
