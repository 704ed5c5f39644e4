package store

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"go.uber.org/goleak"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const testDir = "/srv/perch"

func testOptions(fs vfs.FS) Options {
	return Options{Cluster: "kestrel", Node: "use-1", Memory: minMemory, FS: fs}
}

func must(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited a minute for %s", what)
		}
	}
}

// A driver plays the replica: it runs one write a slot and saves them in groups.
type driver struct {
	*Store
	t      testing.TB
	slot   wire.Slot
	data   map[string]string
	queued machine.Save
}

func start(t testing.TB, options Options) *driver {
	t.Helper()
	return startIn(t, testDir, options)
}

func startIn(t testing.TB, dir string, options Options) *driver {
	t.Helper()
	s, err := Open(dir, options)
	must(t, err)
	d := &driver{Store: s, t: t, slot: slotOf(s.boot.Checkpoint), data: map[string]string{}}
	t.Cleanup(d.stop)
	return d
}

func (d *driver) stop() {
	if d.Store != nil {
		must(d.t, d.Close())
		d.Store = nil
	}
}

func (d *driver) restart() *driver {
	dir, options := d.folder.dir, d.options
	d.stop()
	next := startIn(d.t, dir, options)
	next.data = d.data
	return next
}

func entryAt(slot wire.Slot, command []byte) wire.Entry {
	return wire.Entry{Slot: slot, Ballot: wire.Ballot{Round: 1, Owner: 7}, Write: wire.Write{Origin: 7, Seq: uint64(slot), Command: command}}
}

func (d *driver) settle(m machine.Mutation) {
	d.queued.Entries = append(d.queued.Entries, entryAt(d.slot, append(bytes.Clone(m.Key), m.Value...)))
	d.queued.Mutations = append(d.queued.Mutations, m)
	d.queued.Checkpoint = &wire.Checkpoint{Cluster: 1, Slot: d.slot}
}

func (d *driver) put(key string, value []byte) {
	d.slot++
	d.Put(d.slot, []byte(key), xxh3.HashString(key), value)
	d.settle(machine.Mutation{Key: []byte(key), Value: value})
	if d.data[key] = string(value); value == nil {
		delete(d.data, key)
	}
}

func (d *driver) clear() {
	d.slot++
	d.Clear(d.slot)
	d.settle(machine.Mutation{Ranged: true})
	clear(d.data)
}

// Save does both halves of a save, as a node does.
func (s *Store) Save(saves []*machine.Save) error {
	if err := s.SaveLog(saves); err != nil {
		return err
	}
	return s.SaveState(saves)
}

func (d *driver) save() {
	save := d.queued
	d.queued = machine.Save{}
	must(d.t, d.Save([]*machine.Save{&save}))
}

func keyOf(i int) string { return fmt.Sprintf("entitlement:%08d", i) }

var noise = func() []byte {
	b := make([]byte, 2<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

func randomValue(size int) []byte { return noise[rand.IntN(1<<20):][:size] }

// fill writes and saves keys 0 to count-1.
func (d *driver) fill(count, size int) {
	for i := range count {
		if d.put(keyOf(i), randomValue(size)); i%100 == 99 {
			d.save()
		}
	}
	d.save()
}

func (s *Store) read(key string) (string, bool) {
	value, found := s.Get(nil, []byte(key), xxh3.HashString(key), math.MaxInt)
	return string(value), found
}

func (s *Store) contents(space machine.Space) map[string]string {
	all := map[string]string{}
	s.Scan(space, nil, nil, func(key, value []byte) bool {
		all[string(key)] = string(value)
		return true
	})
	return all
}

// expectReads checks Get for keys 0 to count-1.
func (d *driver) expectReads(count int) {
	d.t.Helper()
	for i := range count {
		want, exists := d.data[keyOf(i)]
		if got, found := d.read(keyOf(i)); got != want || found != exists {
			d.t.Fatalf("%s: got %.8q, %v; want %.8q, %v", keyOf(i), got, found, want, exists)
		}
	}
}

func (d *driver) expectSaved(want map[string]string) {
	d.t.Helper()
	if got := d.contents(machine.Data); !maps.Equal(got, want) {
		d.t.Fatalf("the %d keys on disk are not the %d expected", len(got), len(want))
	}
}

// A link is the receiver's end of a connection, which can break or flip a bit.
type link struct {
	net.Conn
	received, breakAt, flipAt int
}

func (l *link) Read(p []byte) (int, error) {
	if l.breakAt > 0 && l.received >= l.breakAt {
		return 0, net.ErrClosed
	}
	n, err := l.Conn.Read(p)
	if i := l.flipAt - l.received; l.flipAt > 0 && i >= 0 && i < n {
		p[i] ^= 1
	}
	l.received += n
	return n, err
}

func (d *driver) fetch(from *Store, l *link) (*Staged, error) {
	var theirs net.Conn
	l.Conn, theirs = net.Pipe()
	served := make(chan struct{})
	go func() {
		defer close(served)
		_ = from.ServeSnapshot(d.t.Context(), theirs) // the receiver sees any failure
		_ = theirs.Close()
	}()
	staged, err := d.FetchSnapshot(d.t.Context(), l)
	must(d.t, l.Close())
	<-served
	return staged, err
}

func (d *driver) catchUp(from *driver) {
	d.t.Helper()
	staged, err := d.fetch(from.Store, &link{})
	must(d.t, err)
	must(d.t, staged.Install())
	d.slot, d.data, d.queued = staged.Checkpoint.Slot, maps.Clone(from.data), machine.Save{}
}
