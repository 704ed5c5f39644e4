package sim

import (
	"slices"
	"testing"
	"time"
)

func TestAPipelineOfFarReadsTravelsTogether(t *testing.T) {
	scenario(t, withReader, func(w *World) {
		leader := w.AwaitLeader()
		leader.Pin("far", "apn").Must()
		w.Run(2 * time.Second)
		began := w.now
		reads := w.Node("use-1").Pipeline(slices.Repeat([]string{"GET far", "GET near"}, 30)...)
		for i := 0; !reads[len(reads)-1].Answered; i++ {
			leader.Send([]string{"INCR far", "INCR near"}[i%2])
			w.Run(100 * ms)
		}
		for _, read := range reads {
			if !read.OK() {
				w.Failf("no progress: a read got %q", read.Reply)
			}
		}
		if took := w.now - began; took > 2*time.Second {
			w.Failf("too slow: 30 far reads took %v", took)
		}
	})
}
