package sim

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
)

// The log takes every final write's token, so only their origins bound the memory for them.
func TestAnOriginRefusesFinalWritesWhileTokensAreFull(t *testing.T) {
	options := even(3, 0, lenient)
	options.TokenMemory = 750
	scenario(t, options, func(w *World) {
		_, others := w.cast()
		others[0].awaitTick(2)
		taken := 0
		for range 100 {
			args, answered := []string{"ONCE", w.unique(), "SET", "final", "v"}, false
			others[0].onLoop(fromWrites, func(p *process) {
				p.offer(kv.MakeFinal(p.encode(args, 0)), 0, p.once(args, func(_ []byte, err error) {
					answered = true
					if !hadNoEffect(err) {
						taken++
					}
				}))
			})
			w.Await("the write is answered", 5*time.Second, func() bool { return answered })
		}
		if taken == 0 || taken > 60 {
			w.Failf("%d writes were taken, with memory for about 40", taken)
		}
	})
}
