package sim

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/once"
)

func TestAnEdgeLeavesALineThatHasStalled(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		e := w.edgeAt(others[0], others[0], once.NewSender(w.unique))
		e.patience = time.Hour // The node is well.
		e.line.stall(10 * time.Second)
		write, read := e.send("INCR", "n"), e.send("GET", "n")
		if !write.Wait().OK() || !read.Wait().OK() {
			w.Failf("no progress: the write got %q, and the read %q", write.Reply, read.Reply)
		}
		w.Run(10 * time.Second)
		leader.get("n")
	})
}
