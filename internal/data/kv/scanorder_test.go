package kv

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/share"
)

// sortedKeys is a state of keys with one plain value.
type sortedKeys struct {
	machine.State
	keys []string
}

func (s sortedKeys) Scan(_ machine.Space, from, _ []byte, visit func(key, value []byte) bool) {
	first, _ := slices.BinarySearch(s.keys, string(from))
	for _, key := range s.keys[first:] {
		if !visit([]byte(key), []byte{typeString, 'v'}) {
			return
		}
	}
}

// Common keys are all in the first part, so that needs far more than its bins' room.
func TestAScanByPartsAnswersAsOneNodeWould(t *testing.T) {
	const seed = 7
	for _, size := range []int{10, 2000, 4500} { // of each key; the last is too much for KEYS
		var state sortedKeys
		for i := range 4000 {
			prefix := []string{"bull:", "bull:", "bull:", "key:"}[i%4]
			state.keys = append(state.keys, fmt.Sprint(prefix, i, strings.Repeat("x", size)))
		}
		slices.Sort(state.keys)
		thirds := []share.Share{{Part: 1, Of: 3}, {Part: 2, Of: 3}, {Part: 3, Of: 3}}
		ask := func(o *ScanOrder, keys share.Selection) (parts []ScanFinding, _ error) {
			pieces, _ := keys.Divide(thirds)
			for _, p := range pieces {
				s, _ := o.Parse()
				own := slices.DeleteFunc(slices.Clone(state.keys), func(key string) bool { return !thirds[p.Supplier].Stores(seed, []byte(key)) })
				found := s.Collect(t.Context(), sortedKeys{keys: own}, o, p.Keys, seed)
				found.Of = p.Keys
				parts = append(parts, found)
			}
			return parts, nil
		}
		var cursors Cursors
		run := func(command string) []byte {
			args := bytes.Fields([]byte(command))
			s, _ := ParseScan(args)
			byParts, _ := s.RunElsewhere(args, &cursors, func(o *ScanOrder) (ScanFinding, error) { return s.Gather(o, ask) })
			return byParts
		}
		got := run("KEYS *")
		whole, _ := ParseScan(bytes.Fields([]byte("KEYS *")))
		if want := whole.Run(t.Context(), state, &cursors); !bytes.Equal(got, want) {
			t.Errorf("KEYS of %d bytes each gives %.40q, and not %.40q", size, got, want)
		}
		var keys []string
		for cursor := "0"; len(keys) == 0 || cursor != "0"; {
			reply := run("SCAN " + cursor)
			lines := bytes.SplitN(reply, []byte("\r\n"), 5)
			if cursor = string(lines[2]); len(reply) > scanBytes+2*size+100 {
				t.Fatalf("a step has %d bytes", len(reply))
			}
			for key := range bulksIn(lines[4]) {
				keys = append(keys, string(key))
			}
		}
		if !slices.Equal(keys, state.keys) {
			t.Errorf("SCAN of %d bytes each gives %d of %d keys, or another order", size, len(keys), len(state.keys))
		}
	}
}
