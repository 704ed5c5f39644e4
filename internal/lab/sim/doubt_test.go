package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/replica"
)

func TestWokenNodesFindNoKeyThatEndedMeanwhile(t *testing.T) {
	scenario(t, newest(even(3, 0, replica.Tuning{})), func(w *World) {
		leader, _ := w.cast()
		w.setExpiring(leader)
		for _, n := range w.nodes {
			n.Pause()
		}
		w.Run(11 * time.Second)
		for _, n := range w.nodes {
			n.Wake()
		}
		for range 50 {
			for _, command := range []string{"GET k", "ONCE " + w.unique() + " GETEX k PERSIST"} {
				pick(w, w.nodes...).Send(command).Then(func(r *Request) {
					if r.OK() && !strings.HasPrefix(r.Reply, "$-1") {
						w.Failf("wrong answer: the key ended 10 s ago: %v", r)
					}
				})
			}
			w.Run(20 * ms)
		}
	})
}
