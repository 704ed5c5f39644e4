package table

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/zeebo/xxh3"
	"pgregory.net/rapid"
)

type testingT interface {
	Helper()
	Cleanup(func())
	Fatalf(string, ...any)
}

func must(t testingT, err error) {
	if err != nil {
		t.Helper()
		t.Fatalf("%v", err)
	}
}

func open(t testingT, limit int64, shards int) *Table {
	a, err := newArena(2*limit + headroom)
	must(t, err)
	table := newTable(a, limit, shards)
	t.Cleanup(func() { must(t, table.Close()) })
	return table
}

// keyOf returns a 20-byte key and its hash.
func keyOf(i int) (uint64, []byte) {
	key := binary.BigEndian.AppendUint64(append(make([]byte, 0, 20), "entitlement:"...), uint64(i))
	return xxh3.Hash(key), key
}

var noise = func() []byte {
	b := make([]byte, 2<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

func valueOf(variant, size int) []byte { return noise[variant%(1<<19):][:size] }

func put(t testingT, table *Table, i int, value []byte) {
	hash, key := keyOf(i)
	number := table.pins.saved.Load() + 1
	must(t, table.Put(number, hash, key, value))
	table.Unpin(number)
}

func get(table *Table, i int) ([]byte, bool) {
	hash, key := keyOf(i)
	value, answer := table.Get(nil, hash, key)
	return value, answer != Unknown
}

// checkStructure verifies that slots and records match one to one, and that
// every page in use belongs to a leaf or a slab.
func checkStructure(t testingT, table *Table) {
	pages := 0
	for i := range table.shards {
		s := &table.shards[i]
		records, pieceRecords, piecesNamed, slots := 0, 0, 0, 0
		pages += len(s.probation.ghosts)
		for _, slab := range s.slabs {
			pages += len(slab.pages)
			records += slab.count - slab.holeCount
			for j := range slab.count {
				r := s.record(slab.address(j))
				if isHole := slices.Contains(slab.holes[:slab.holeCount], slab.address(j)); isHole != (r.header() == hole) {
					t.Fatalf("a place with header %x is listed as a hole: %v", r.header(), isHole)
				} else if isHole {
					continue
				}
				s.cursorOf(slab.address(j))
				p, _ := r.value()
				piecesNamed += int(p.count)
				if r.header().has(flagPiece) {
					pieceRecords++
				}
			}
		}
		for _, o := range table.orphans.values {
			if o.shard == s {
				piecesNamed += int(o.pieces.count)
			}
		}
		for j, b := range s.directory {
			if j == 0 || b != s.directory[j-1] {
				pages++
				slots += int(s.leaf(b.page).count)
			}
		}
		if slots != records || pieceRecords != piecesNamed || s.entries != records-pieceRecords {
			t.Fatalf("%d slots, %d records, %d entries, %d pieces of which %d are named", slots, records, s.entries, pieceRecords, piecesNamed)
		}
	}
	if used := table.arena.used.Load(); used != int64(pages) {
		t.Fatalf("%d pages are in use, but %d are reachable", used, pages)
	}
}

// A model is a map that says what a table must hold.
type model struct {
	table  *Table
	values map[string][]byte
	pinned map[string]uint64 // until which number
}

func (m *model) check(t *rapid.T) {
	checkStructure(t, m.table)
	held := 0
	for key, want := range m.values {
		got, answer := m.table.Get([]byte("x"), xxh3.HashString(key), []byte(key))
		ok := answer != Unknown
		switch {
		case !ok && (m.pinned[key] > 0 || !m.table.Evicted()):
			t.Fatalf("lost %q", key)
		case ok && ((answer == Absent) != (want == nil) || got[0] != 'x' || !bytes.Equal(got[1:], want)):
			t.Fatalf("wrong value for %q", key)
		case ok:
			held++
		}
	}
	if m.table.Len() != held {
		t.Fatalf("the table has %d entries, %d of them in the model", m.table.Len(), held)
	}
}

func TestAgreesWithAMap(t *testing.T) {
	keys := rapid.Custom(func(t *rapid.T) []byte {
		size := rapid.SampledFrom([]int{0, pieceKeySize, 20, MaxKeySize}).Draw(t, "key size")
		key := make([]byte, size) // those of pieceKeySize equal the keys of pieces
		copy(key, []byte{rapid.ByteRange(0, 5).Draw(t, "key")})
		return key
	})
	sizes := rapid.OneOf(rapid.IntRange(0, 120), rapid.IntRange(pieceSize-2, pieceSize+2),
		rapid.IntRange(2*pieceSize-2, 2*pieceSize+2), rapid.IntRange(0, 1<<20+1))
	rapid.Check(t, func(t *rapid.T) {
		limit := rapid.SampledFrom([]int64{1, 256 << 10, 1 << 30}).Draw(t, "limit")
		m := model{open(t, limit, rapid.IntRange(1, 3).Draw(t, "shards")), map[string][]byte{}, map[string]uint64{}}
		var written, saved uint64
		write := func(t *rapid.T, value []byte) {
			key := keys.Draw(t, "key")
			m.table.Prefetch([]uint64{xxh3.Hash(key)}, [][]byte{key})
			written++
			must(t, m.table.Put(written, xxh3.Hash(key), key, value))
			m.values[string(key)], m.pinned[string(key)] = value, written
		}
		t.Repeat(map[string]func(*rapid.T){
			"":       m.check,
			"delete": func(t *rapid.T) { write(t, nil) },
			"put": func(t *rapid.T) {
				write(t, valueOf(rapid.IntRange(0, 999).Draw(t, "variant"), sizes.Draw(t, "size")))
			},
			"unpin": func(t *rapid.T) {
				saved = rapid.Uint64Range(saved, written).Draw(t, "through")
				m.table.Unpin(saved)
				maps.DeleteFunc(m.pinned, func(_ string, number uint64) bool { return number <= saved })
				maps.DeleteFunc(m.values, func(key string, value []byte) bool { return value == nil && m.pinned[key] == 0 })
			},
		})
	})
}

func TestOverheadSurvivesOverwritesAndDeletesGiveMemoryBack(t *testing.T) {
	const keys = 100_000
	table := open(t, 1<<30, 4)
	for round, smallest := range []int{33, 85, 1, 60} {
		payload := 0
		for i := range keys {
			put(t, table, i, valueOf(i+round, smallest+i%16))
			payload += 20 + smallest + i%16
		}
		if overhead := float64(table.arena.used.Load()*pageSize-int64(payload)) / keys; overhead > 25 {
			t.Errorf("round %d: %.1f bytes a key", round, overhead)
		}
		for i := range keys {
			if got, _ := get(table, i); !bytes.Equal(got, valueOf(i+round, smallest+i%16)) {
				t.Fatalf("round %d: wrong value for key %d", round, i)
			}
		}
	}
	checkStructure(t, table)
	for i := range keys {
		put(t, table, i, nil)
	}
	checkStructure(t, table)
	if used, held := table.arena.used.Load(), table.Bytes(); used > 16 || held > (16+minSpare)*pageSize {
		t.Errorf("an empty table uses %d pages and holds %d bytes", used, held)
	}
}

func TestEvictionKeepsTheLimitAndSparesHotAndPinnedKeys(t *testing.T) {
	const limit, hot = 2 << 20, 100
	table := open(t, limit, 2)
	hash, pinned := keyOf(-1)
	must(t, table.Put(math.MaxUint64, hash, pinned, nil))
	misses := 0
	for i := hot; i < 150_000; i++ {
		put(t, table, i, valueOf(i, 33+i%64))
		if _, ok := get(table, i%hot); !ok {
			misses++
			put(t, table, i%hot, valueOf(i, 64))
		}
		if used := table.arena.used.Load() * pageSize; used > limit*5/4 {
			t.Fatalf("%d bytes in use after %d writes", used, i)
		}
	}
	if _, ok := get(table, -1); !ok || misses > 2*hot || !table.Evicted() || table.Len() < limit/200 {
		t.Errorf("pinned key held: %v; %d misses of hot keys; %d entries", ok, misses, table.Len())
	}
	checkStructure(t, table)
}

func TestATableLendsUpToHalfOfItsRoom(t *testing.T) {
	const limit = 16 << 20
	for lent, room := range map[int64]int64{0: limit, limit / 4: limit / 4 * 3, 2 * limit: limit / 2} {
		table := open(t, limit, 2)
		for i := range 40_000 {
			if i == 20_000 { // It is full by then.
				table.Lend(lent)
			}
			put(t, table, i, valueOf(i, 1000))
		}
		if used := table.arena.used.Load() * pageSize; used > room+limit/16 || used < room-limit/16 {
			t.Errorf("with %d bytes lent it holds %d, want about %d", lent, used, room)
		}
	}
}

func TestEvictionKeepsTheLimitWhileStorageIsAlwaysBehind(t *testing.T) {
	const limit, behind = 2 << 20, 2000
	table := open(t, limit, 2)
	for i := 1; i < 150_000; i++ {
		hash, key := keyOf(i)
		must(t, table.Put(uint64(i), hash, key, valueOf(i, 33+i%64)))
		if i <= behind {
			continue
		}
		if _, ok := get(table, i-behind); !ok {
			t.Fatalf("write %d was evicted before it was saved", i-behind)
		}
		if i%100 == 0 {
			table.Unpin(uint64(i - behind))
		}
		if used := table.arena.used.Load() * pageSize; used > limit*5/4 {
			t.Fatalf("%d bytes in use after %d writes", used, i)
		}
	}
	checkStructure(t, table)
}

func TestFillNeverUndoesAWrite(t *testing.T) {
	hash, key := keyOf(0)
	for name, c := range map[string]struct {
		limit   int64
		between func(*Table)
		want    string
	}{
		"nothing":       {1 << 20, func(*Table) {}, "old"},
		"put":           {1 << 20, func(table *Table) { put(t, table, 0, []byte("new")) }, "new"},
		"delete":        {1 << 20, func(table *Table) { put(t, table, 0, nil) }, ""},
		"put and evict": {1 << 20, func(table *Table) { put(t, table, 0, valueOf(0, 1<<20)) }, ""},
	} {
		table := open(t, c.limit, 1)
		ticket := table.Ticket()
		c.between(table)
		held := table.Fill(ticket, hash, key, []byte("old"))
		if got, _ := get(table, 0); string(got) != c.want || held != (c.want != "") {
			t.Errorf("%s in between: got %.10q and %v, want %q", name, got, held, c.want)
		}
	}
}

func TestAFailedPutChangesNothing(t *testing.T) {
	a, err := newArena(stride)
	must(t, err)
	table := newTable(a, 1<<30, 1)
	defer func() { must(t, table.Close()) }()
	put(t, table, 0, []byte("old"))
	hash, key := keyOf(0)
	if err := table.Put(2, hash, key, make([]byte, stride)); !errors.Is(err, ErrFull) {
		t.Errorf("a value larger than the arena: %v", err)
	}
	if err := table.Put(2, hash, make([]byte, MaxKeySize+1), nil); !errors.Is(err, ErrTooLarge) {
		t.Errorf("an oversized key: %v", err)
	}
	if got, _ := get(table, 0); string(got) != "old" {
		t.Errorf("got %.10q", got)
	}
	checkStructure(t, table)
}

func TestIndexRefusesAFloodOfOneFingerprint(t *testing.T) {
	for _, f := range []fingerprint{0, truncate(^uint64(0))} {
		x := &open(t, 1<<20, 1).shards[0].index
		n := address(0)
		for x.insert(f, (n+1)*granule) == nil {
			n++
		}
		for at := address(granule); at <= n*granule; at += granule {
			if _, ok := x.find(f, func(a address) bool { return a == at }); !ok {
				t.Fatalf("fingerprint %x: lost address %d of %d", f, at/granule, n)
			}
		}
	}
}

func TestGetDoesNotAllocate(t *testing.T) {
	table := open(t, 1<<30, 1)
	hash, key := keyOf(0)
	buffer := make([]byte, 0, 1<<20)
	for _, size := range []int{64, 1 << 20} {
		put(t, table, 0, valueOf(0, size))
		if n := testing.AllocsPerRun(10, func() {
			table.Prefetch([]uint64{hash}, [][]byte{key})
			table.Get(buffer, hash, key)
		}); n > 0 {
			t.Errorf("a value of %d bytes: %v allocations", size, n)
		}
	}
}

// Each value is its version followed by bytes that depend on key and version, so
// a reader can tell a torn, misplaced or outdated one.
func versioned(i int, version uint64) []byte {
	size := (i*31 + int(version)*17) % 100
	if i%500 == 0 {
		size *= 100
	}
	return append(binary.LittleEndian.AppendUint64(nil, version), valueOf(i+int(version), size)...)
}

func TestReadersSeeWholeCurrentValuesWhileRecordsMove(t *testing.T) {
	const keys, writers, rounds = 10_000, 2, 5
	for _, limit := range []int64{1 << 30, 1 << 20} {
		t.Run(fmt.Sprint("limit ", limit), func(t *testing.T) {
			table := open(t, limit, 2)
			var written [keys]atomic.Uint64
			var numbers atomic.Uint64
			var done atomic.Bool
			var reading, writing sync.WaitGroup
			for range 3 {
				reading.Go(func() {
					for !done.Load() && !t.Failed() {
						i := rand.IntN(keys)
						checkRead(t, table, i, written[i].Load())
					}
				})
			}
			for w := range writers {
				writing.Go(func() {
					for n := w; n < keys*rounds; n += writers {
						i := n % keys
						hash, key := keyOf(i)
						number := numbers.Add(1)
						if err := table.Put(number, hash, key, versioned(i, written[i].Load()+1)); err != nil {
							t.Error(err)
						}
						written[i].Add(1)
						if w == 0 { // calls must not overlap
							table.Unpin(number)
						}
					}
				})
			}
			writing.Wait()
			done.Store(true)
			reading.Wait()
			checkStructure(t, table)
		})
	}
}

func checkRead(t *testing.T, table *Table, i int, atLeast uint64) {
	got, ok := get(table, i)
	if !ok {
		if atLeast > 0 && !table.Evicted() {
			t.Errorf("lost key %d", i)
		}
		return
	}
	if version := binary.LittleEndian.Uint64(got); version < atLeast || !bytes.Equal(got, versioned(i, version)) {
		t.Errorf("key %d: a torn value, or version %d after %d", i, version, atLeast)
	}
}

func TestCloseIsSafeBesideReadersAndWriters(t *testing.T) {
	table, err := New(1 << 30)
	must(t, err)
	put(t, table, 0, []byte{})
	var running sync.WaitGroup
	running.Go(func() {
		for ok := true; ok; _, ok = get(table, 0) {
		}
		if !table.Evicted() {
			t.Error("a miss after Close passes for absence")
		}
	})
	running.Go(func() {
		for hash, key := keyOf(1); !errors.Is(table.Put(2, hash, key, nil), ErrClosed); {
		}
	})
	must(t, table.Close())
	running.Wait()
}

func TestASmallTableReturnsToItsLimitAfterABurst(t *testing.T) {
	const limit, writes = 8 << 20, 3000
	table, err := New(limit)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = table.Close() }()
	value := make([]byte, 8<<10)
	for i := range uint64(writes) {
		if err := table.Put(i+1, i, fmt.Append(nil, i), value); err != nil {
			t.Fatal(err)
		}
	}
	for range 100 { // Each takes only so many steps.
		table.Unpin(writes)
	}
	if held := table.Bytes(); held > limit+limit/16 {
		t.Errorf("a table of %d KiB holds %d", limit>>10, held>>10)
	}
}
