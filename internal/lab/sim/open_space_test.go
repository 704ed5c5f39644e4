package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// The voters must keep the log for the keepers that are down (R37), so whatever takes a slot stays on their disks.
func TestReadsTakeNoSlotsThatFullDisksMustKeep(t *testing.T) {
	knownbug.Shows(t, "reads-fill-the-disks-while-keepers-are-down", "unbounded: .* reads went to full disks", func(t *testing.T) {
		scenario(t, threeReplicas, func(w *World) {
			voters, keepers := castInHalves(w)
			leader := voters[0]
			leader.Pin("bull:").Must()
			crashAll(keepers[1:]...)
			w.Run(3 * time.Second)
			setRoom(machine.Exhausted, voters...)
			before := leader.Status().Counters.ReadsLogged
			for range 20 {
				leader.get("bull:common")
			}
			if logged := leader.Status().Counters.ReadsLogged - before; logged > 0 {
				w.Failf("unbounded: %d reads went to full disks, which cannot cut their log", logged)
			}
			setRoom(machine.Ample, voters...)
		})
	})
}

// The log is slow to reach the readers, so all that a node has sent them waits in its transport.
func TestReadersThatReturnTogetherShareOneBound(t *testing.T) {
	takesLong(t)
	knownbug.Shows(t, "returning-readers-fill-a-voters-memory", "unbounded: .* on their way", func(t *testing.T) {
		playSeeds(t, 1, even(1, 8, replica.Tuning{}), func(w *World) {
			leader, readers := w.cast()
			w.Run(time.Second)
			crashAll(readers...)
			for i := range 20 {
				leader.set(fmt.Sprint("k", i), strings.Repeat("v", 1<<20))
			}
			sent, highest := 0, map[*Node]wire.Slot{}
			stop := w.Intercept(func(from, to *Node, m *wire.Message) (bool, time.Duration) {
				a, isLog := m.Body.(*wire.Append)
				if !isLog || from != leader {
					return false, 0
				}
				for _, e := range a.Entries {
					if e.Slot > highest[to] {
						sent, highest[to] = sent+len(e.Command), e.Slot
					}
				}
				return false, 3 * time.Second
			})
			for _, n := range readers {
				n.Start()
			}
			w.Run(2 * time.Second)
			stop()
			if sent > 64<<20 {
				w.Failf("unbounded: %d MiB of old entries are on their way from one node", sent>>20)
			}
		})
	})
}
