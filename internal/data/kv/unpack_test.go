package kv

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/version"
)

// withLongList returns a node whose list l has so many thousand elements of 200 bytes, and that list's record.
func withLongList(t *testing.T, thousands int) (*node, []byte) {
	n := newNode(t)
	n.apply(n.LevelCommand(version.Build.Newest))
	for i := range thousands {
		n.apply(encode(t, "RPUSH l"+strings.Repeat(fmt.Sprintf(" %0200d", i), 1000)))
	}
	record, _ := n.state.Get(nil, []byte("l"), gate.Hash([]byte("l")), MaxValueSize)
	return n, record
}

func TestUnpackingHoldsLittleOfALargeCollection(t *testing.T) {
	const thousands = 50
	n, record := withLongList(t, thousands)
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before, words := heap(), 0
	u := Unpacker{Pages: n.state, Visit: func(p *Part) error {
		if words += len(p.Words); !p.More && heap()-before > thousands*1000*200/2 {
			t.Errorf("at its end it holds %d bytes", heap()-before)
		}
		return nil
	}}
	if err := u.Unpack([]byte("l"), record); err != nil || words != thousands*1000 {
		t.Errorf("it gave %d elements, and %v", words, err)
	}
	runtime.KeepAlive(n)
}

func TestUnpackingFailsIfAnyPageIsMissing(t *testing.T) {
	n, record := withLongList(t, 1)
	var pages [][]byte
	n.state.Scan(machine.Data, pageName{generation: 1}.appendKey(nil), pageName{1, 1 << 32}.appendKey(nil), func(key, _ []byte) bool {
		pages = append(pages, slices.Clone(key))
		return true
	})
	pages = append(pages, pageName{1, headPage}.appendKey(nil))
	if len(pages) < 100 {
		t.Fatalf("the list has %d pages", len(pages))
	}
	for _, page := range pages {
		damaged := n.state.Clone()
		damaged.Apply([]machine.Mutation{{Space: machine.Data, Key: page}})
		u := Unpacker{Pages: damaged, Visit: func(*Part) error { return nil }}
		if u.Unpack([]byte("l"), record) == nil {
			t.Fatalf("it succeeded without %q", page)
		}
	}
}
