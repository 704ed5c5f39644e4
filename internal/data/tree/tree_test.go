package tree

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/lab/tool"
)

// A disk is a Source, with the head of the forest whose pages it has.
type disk struct {
	Forest
	saved map[uint64][]byte
	head  []byte

	reads, writes, work, allowance int
}

func newDisk() *disk {
	d := &disk{saved: map[uint64][]byte{}, allowance: 1 << 60}
	d.Reset(d, true)
	return d
}

func (d *disk) AppendPage(dst []byte, id uint64) []byte {
	d.reads++
	return append(dst, d.saved[id]...)
}

func (d *disk) Afford(work int) bool {
	d.work += work
	return d.work <= d.allowance
}

// commit ends one command and begins the next.
func (d *disk) commit() {
	for id, page := range d.Changes() {
		d.writes++
		if d.saved[id] = bytes.Clone(page); len(page) == 0 {
			delete(d.saved, id)
		}
	}
	d.head = d.AppendHead(nil)
	d.reopen()
}

func (d *disk) reopen() {
	d.Reset(d, true)
	d.LoadHead(d.head)
}

// audit checks the counts and the sizes below a page, and returns how many items and pages there are.
func (d *disk) audit(t *testing.T, tree *Tree, data []byte, level int) (items, pages int) {
	if level == 0 {
		_, items = tree.skip(data, len(data))
		if items > 1 && len(data) > PageSize && tree.height > 0 {
			t.Fatalf("a leaf of %d items has %d bytes", items, len(data))
		}
		return items, 0
	}
	for _, c := range inner(data).appendChildren(nil) {
		n, below := d.audit(t, tree, d.saved[c.id], level-1)
		if n != c.items || n == 0 {
			t.Fatalf("page %d has %d items, and its parent says %d", c.id, n, c.items)
		}
		items += n
		pages += 1 + below
	}
	return items, pages
}

func keysOf(walk func(int, int, Visitor), from, to int) (keys []string) {
	walk(from, to, func(key, _ []byte) bool {
		keys = append(keys, string(key))
		return true
	})
	return keys
}

// A trial does the same to a forest and to two slices.
type trial struct {
	*disk
	random       *rand.Rand
	padding      int
	sorted, list []string
	values       map[string]string
}

func newTrial(seed uint64) *trial {
	return &trial{disk: newDisk(), random: rand.New(rand.NewPCG(seed, 1)), padding: []int{0, 40, 300, 1500}[seed%4], values: map[string]string{}}
}

func (r *trial) word() string {
	if r.random.IntN(200) == 0 {
		return strings.Repeat("w", 5000) + fmt.Sprint(r.random.IntN(10))
	}
	return strings.Repeat("p", r.padding) + fmt.Sprint(r.random.IntN(5000))
}

func (r *trial) span(n int) (from, to int) {
	from = r.random.IntN(n + 1)
	if r.random.IntN(40) == 0 {
		return from / 2, from + r.random.IntN(n-from+1)
	}
	return from, min(from+r.random.IntN(8), n)
}

// change reports whether the tree answered as the slices did.
func (r *trial) change(grows bool) bool {
	key := r.word()
	at, found := slices.BinarySearch(r.sorted, key)
	switch n := r.random.IntN(4); {
	case n == 0 && len(r.list) > 0:
		at = r.random.IntN(len(r.list))
		r.Order.Replace(at, []byte(key))
		r.list[at] = key
	case grows && n == 1:
		at = []int{0, len(r.list), r.random.IntN(len(r.list) + 1)}[r.random.IntN(3)]
		r.Order.Insert(at, []byte(key))
		r.list = slices.Insert(r.list, at, key)
	case grows:
		if r.values[key] = r.word(); !found {
			r.sorted = slices.Insert(r.sorted, at, key)
		}
		return r.Names.Put([]byte(key), []byte(r.values[key])) != found
	case n == 1:
		from, to := r.span(len(r.list))
		r.Order.Cut(from, to)
		r.list = slices.Delete(r.list, from, to)
	case n == 2:
		from, to := r.span(len(r.sorted))
		r.Names.Cut(from, to)
		r.sorted = slices.Delete(r.sorted, from, to)
	default:
		if found {
			r.sorted = slices.Delete(r.sorted, at, at+1)
		}
		return r.Names.Delete([]byte(key)) == found
	}
	return true
}

func (r *trial) compare(t *testing.T) {
	reachable := 0
	for tree, want := range map[*Tree][]string{&r.Names: r.sorted, &r.Order: r.list} {
		items, pages := r.audit(t, tree, tree.Root(), tree.Height())
		reachable += pages
		if items != len(want) || tree.Len() != items || !slices.Equal(keysOf(tree.Ascend, 0, items), want) {
			t.Fatalf("the tree has %d items and says %d, or they are not the %d expected", items, tree.Len(), len(want))
		}
		backward := keysOf(tree.Descend, items/3, items-items/4)
		if slices.Reverse(backward); !slices.Equal(backward, want[items/3:items-items/4]) {
			t.Fatal("Descend visited other items")
		}
	}
	if reachable != len(r.saved) {
		t.Fatalf("%d pages are saved, and %d are in the trees", len(r.saved), reachable)
	}
	for range 20 {
		key := r.word()
		rank, there := slices.BinarySearch(r.sorted, key)
		value, found := r.Names.Find([]byte(key))
		if found != there || found && string(value) != r.values[key] || r.Names.Rank([]byte(key)) != rank {
			t.Fatalf("%.20q has the wrong value or rank", key)
		}
	}
	if r.Broken() || len(r.head) > 2*SmallSize+32 {
		t.Fatalf("broken: %v; the head has %d bytes", r.Broken(), len(r.head))
	}
}

func TestTreesDoWhatSlicesDo(t *testing.T) {
	tool.SkipIfShort(t)
	for seed := range uint64(16) {
		r := newTrial(seed)
		for i := range 8000 {
			if !r.change(i%4000 < 3000 && r.random.IntN(30) > 0) {
				t.Fatalf("seed %d: step %d had the wrong answer", seed, i)
			}
			if r.random.IntN(3) == 0 || i%100 == 0 {
				r.commit()
			}
			if i%100 == 0 {
				r.compare(t)
			}
		}
	}
}

func filled(items int) *disk {
	d := newDisk()
	var leaf []byte
	for i := range items {
		leaf = AppendPart(leaf, fmt.Appendf(nil, "player:%09d", 2*i))
	}
	d.Order.Fill(leaf, ByKey)
	d.commit()
	return d
}

func TestACommandTouchesAFewPagesOfAMillionItems(t *testing.T) {
	d := filled(1_000_000)
	for i := range 1000 {
		d.reads, d.writes = 0, 0
		key := fmt.Appendf(nil, "player:%09d", 2000*i+1)
		d.Order.Put(key, nil)
		if rank := d.Order.Rank(key); rank != 1001*i+1 {
			t.Fatalf("%s has the rank %d", key, rank)
		}
		if d.commit(); d.reads > 4 || d.writes > 8 {
			t.Fatalf("it read %d pages and wrote %d", d.reads, d.writes)
		}
	}
}

func TestSheddingFreesEveryPageInSmallSteps(t *testing.T) {
	d := filled(200_000)
	for d.Order.Len() > 0 {
		d.reads, d.writes = 0, 0
		d.Order.Shed()
		if d.commit(); d.reads > 10 || d.writes > 80 || d.writes == 0 {
			t.Fatalf("a step read %d pages and wrote %d", d.reads, d.writes)
		}
	}
	if len(d.saved) > 0 {
		t.Errorf("%d pages are left", len(d.saved))
	}
}

// A read beside a write may meet any mixture of pages. It must end, and not panic.
func FuzzMixedPages(f *testing.F) {
	for seed := range uint64(200) {
		f.Add(seed, []byte{byte(seed), 0, 0, 0, 1, 2, 3})
	}
	f.Fuzz(func(t *testing.T, seed uint64, junk []byte) {
		r := newTrial(seed)
		for range 400 {
			r.change(true)
		}
		r.commit()
		ids := slices.Sorted(maps.Keys(r.saved))
		for _, id := range ids {
			switch r.random.IntN(30) {
			case 0:
				r.saved[id] = junk
			case 1, 2:
				r.saved[id] = r.saved[ids[r.random.IntN(len(ids))]]
			case 3:
				r.saved[id] = bytes.Clone(r.saved[id])
				r.saved[id][r.random.IntN(min(len(r.saved[id]), 40))] = byte(r.random.IntN(len(ids) + 1))
			}
		}
		r.allowance = 1 << 20
		for i := range 200 {
			r.work = 0
			r.reopen()
			if i%50 == 0 {
				r.Reset(r.disk, true)
				r.LoadHead(junk)
			}
			for range 4 {
				r.change(i%2 == 0)
			}
			from, to := r.span(max(r.Names.Len(), 0))
			visited := len(keysOf(r.Names.Descend, from, to))
			r.Names.Shed()
			if visited != to-from && !r.Broken() {
				t.Fatalf("it visited %d of %d items, and is not broken", visited, to-from)
			}
		}
	})
}
