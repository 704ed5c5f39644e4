package window

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// records is a saved state.
type records map[string][]byte

func (r records) Scan(_ machine.Space, from, to []byte, visit func(key, value []byte) bool) {
	for _, key := range slices.Sorted(maps.Keys(r)) {
		if key >= string(from) && key < string(to) && !visit([]byte(key), r[key]) {
			return
		}
	}
}

func (r records) save(changes []machine.Mutation) {
	for _, m := range changes {
		if m.Ranged {
			maps.DeleteFunc(r, func(key string, _ []byte) bool { return key >= string(m.Key) && key < string(m.End) })
		} else {
			r[string(m.Key)] = m.Value
		}
	}
}

const largeRoom = 1 << 30

func seal(w *Window, slot wire.Slot) []machine.Mutation {
	return w.Seal(nil, slot, largeRoom, func(size int) []byte { return make([]byte, 0, size) })
}

// scratchFiles are read-only, or cannot be made, whenever isFull says so.
type scratchFiles struct {
	dir    string
	isFull func() bool
	made   []*os.File
}

func (s *scratchFiles) create() (*os.File, error) {
	if s.isFull() {
		return nil, errors.New("the disk is full")
	}
	mode := os.O_RDWR
	if s.isFull() {
		mode = os.O_RDONLY
	}
	file, err := os.OpenFile(fmt.Sprint(s.dir, "/", len(s.made)), mode|os.O_CREATE, 0o600)
	s.made = append(s.made, file)
	return file, err
}

func (s *scratchFiles) open() (count int) {
	for _, file := range s.made {
		if _, err := file.Stat(); err == nil {
			count++
		}
	}
	return count
}

// The small window restarts now and then. With odd seeds its disk is often full.
func TestNoResultDependsOnTheRoom(t *testing.T) {
	const half, room = 300 << 10, 40 << 10
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		scratch := &scratchFiles{dir: t.TempDir(), isFull: func() bool { return seed%2 == 1 && random.IntN(3) == 0 }}
		large, small, saved := new(Window), &Window{Room: Room{Half: room, Scratch: scratch.create}}, records{}
		both := []*Window{large, small}
		var marks []Mark
		for slot := wire.Slot(1); slot < 6000; slot++ {
			key, record := fmt.Append(nil, random.IntN(400)), fmt.Appendf(nil, "%*d", random.IntN(20), slot)
			switch random.IntN(20) {
			case 0:
				record = nil
			case 1, 2:
				record = bytes.Repeat(record, Bulky/len(record)+random.IntN(100))
			}
			hash, flushes := gate.Hash(key), random.IntN(5000) == 0
			wanted, isKnown := []byte(nil), false
			for _, w := range both {
				if slot == 1 {
					w.Open(slot, 7, 0, half)
				} else if flushes {
					w.Flush(slot)
				}
				if got, known := w.Find(key, hash); w == large {
					wanted, isKnown = bytes.Clone(got), known
				} else if known != isKnown || !bytes.Equal(got, wanted) {
					t.Fatalf("seed %d, slot %d: found %.30q, %v; want %.30q, %v", seed, slot, got, known, wanted, isKnown)
				}
				w.Put(key, hash, record)
			}
			changes := seal(small, slot)
			if !reflect.DeepEqual(changes, seal(large, slot)) {
				t.Fatalf("seed %d, slot %d: the windows save different changes", seed, slot)
			}
			if saved.save(changes); random.IntN(700) == 0 {
				small.Load(saved, largeRoom)
			}
			marks = append(marks, small.View().Mark)
			mark := marks[random.IntN(len(marks))]
			if mark.Digest += uint32(random.IntN(4) / 3); small.Covers(mark) != large.Covers(mark) || small.View().Mark != large.View().Mark {
				t.Fatalf("seed %d, slot %d: the windows differ on %v, or on their own marks", seed, slot, mark)
			}
			if held := small.older.held() + small.newer.held(); seed%2 == 0 && held > 2*room+8*Bulky || scratch.open() > 2 {
				t.Fatalf("seed %d, slot %d: it holds %d bytes, and %d files", seed, slot, held, scratch.open())
			}
		}
		if small.Flush(6000); len(scratch.made) < 2 || scratch.open() > 0 {
			t.Errorf("seed %d: %d of %d files outlast a flush", seed, scratch.open(), len(scratch.made))
		}
	}
}

func TestADamagedSpillStopsTheNode(t *testing.T) {
	for _, at := range []int64{0, 4, itemHeader + 1} {
		scratch := &scratchFiles{dir: t.TempDir(), isFull: func() bool { return false }}
		w, key := &Window{Room: Room{Half: 1, Scratch: scratch.create}}, []byte("k")
		w.Open(1, 7, 0, largeRoom)
		w.Put(key, gate.Hash(key), []byte("v"))
		seal(w, 1)
		if _, err := scratch.made[0].WriteAt([]byte("bad!"), at); err != nil {
			t.Fatal(err)
		}
		func() {
			defer func() {
				if recover() == nil {
					t.Errorf("damage at byte %d goes unnoticed", at)
				}
			}()
			w.Find(key, gate.Hash(key))
		}()
	}
}

func TestASpillTakesOnlyWhatTheDiskCanSpare(t *testing.T) {
	const spare = 100 << 10
	scratch := &scratchFiles{dir: t.TempDir(), isFull: func() bool { return false }}
	w := &Window{Room: Room{Half: 16 << 10, Scratch: scratch.create}}
	taken := func() int64 {
		if w.newer.spill == nil {
			return 0
		}
		return w.newer.spill.size
	}
	w.Room.CanSpare = func(bytes int64) bool { return taken()+bytes <= spare }
	w.Open(1, 7, 0, largeRoom)
	for slot := wire.Slot(1); slot < 1000; slot++ {
		key := fmt.Append(nil, slot)
		w.Put(key, gate.Hash(key), make([]byte, Bulky))
		seal(w, slot)
	}
	if taken() < spare/2 || taken() > spare {
		t.Errorf("the file has %d bytes, of %d that could be spared", taken(), spare)
	}
}
