package cache

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/api/resp"
)

// Here the entries are far too many for the processor's caches, as on a machine full of game servers. The clock costs nothing.
func BenchmarkHitInMainMemory(b *testing.B) {
	const caches, keys = 200, 20_000
	var names [][]byte
	for i := range keys {
		names = append(names, fmt.Appendf(nil, "ent:%016d", i))
	}
	reply := wire(bulk(strings.Repeat("v", 64)))
	var all []*family
	for range caches {
		f := newFamily(nil, 64<<20)
		for _, i := range rand.Perm(keys) {
			f.Fill(0, f.heads[0], [][]byte{[]byte("GET"), names[i]}, reply)
		}
		all = append(all, f)
	}
	for name, count := range map[string]int{"GET": 1, "MGET": 8} {
		b.Run(name, func(b *testing.B) {
			var dst []byte
			args := words(name)
			for b.Loop() {
				args = append(args[:1], names[rand.N(keys-count):][:count]...)
				dst, _ = all[rand.N(caches)].Answer(dst[:0], resp.V2, args)
			}
		})
	}
}
