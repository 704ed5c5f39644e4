package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/replica"
)

func TestMostClocksGoingAheadEndNoKeyEarly(t *testing.T) {
	knownbug.Shows(t, "wrong-clocks-end-keys-early", "the ban should be there", func(t *testing.T) {
		banOutlastsWrongClocks(t, 500*ms, func(origin *Node, others []*Node) {
			origin.world.After(4*time.Second, func() {
				for _, n := range others {
					n.SetWallError(time.Hour)
				}
			})
		})
	})
}

func TestAValueThatWasAlteredWithItsChecksumsIsNotServed(t *testing.T) {
	knownbug.Shows(t, "altered-value-is-served", "serves the altered value", func(t *testing.T) {
		scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
			leader, others := w.cast()
			leader.set("gold", "100")
			alterWithoutATrace(others[0])
			if r := others[0].get("gold"); strings.Contains(r.Reply, "500") {
				w.Failf("wrong answer: it serves the altered value: %v", r)
			}
		})
	})
}

func TestAPauseThatTheHostHidesGivesNoStaleRead(t *testing.T) {
	knownbug.Shows(t, "hidden-pause-outlasts-a-lease", "has outlasted its lease", func(t *testing.T) {
		scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
			leader, others := w.cast()
			hidden := others[0]
			leader.set("k", "old")
			w.Run(time.Second)
			split([]*Node{hidden}, w.Others(hidden))
			hidden.Pause()
			before := hidden.process.clock()
			leader.set("k", "new")
			w.Run(time.Second)
			after := hidden.process.clock()
			hidden.process.origin -= after.Mono - before.Mono
			hidden.wallError -= after.Wall - before.Wall
			hidden.Wake()
			if r := hidden.get("k"); strings.Contains(r.Reply, "old") {
				w.Failf("wrong answer: it has outlasted its lease: %v", r)
			}
		})
	})
}

