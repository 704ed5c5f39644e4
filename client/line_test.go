package client

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
)

func TestLinesLeaveASilentNodeAndComeBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := fakeserver.Start(t, "a", "a", "b")
		c := connect(t, cluster, Options{})
		suspected := make(chan bool, 1)
		newLine := func(prefer string) *Line {
			l := c.NewLine(prefer, nil, func(othersAreWell bool) {
				select {
				case suspected <- othersAreWell:
				default:
				}
			})
			t.Cleanup(l.Release)
			return l
		}
		frozen, neighbour := cluster.Nodes[0], cluster.Nodes[1]
		line := newLine(frozen.Client)
		frozen.Pause()
		line.Await(time.Now())
		expect(t, true)(<-suspected && line.Misplaced(), nil)
		line.Release()

		for range 2 {
			line = newLine("")
			expect(t, neighbour.Client)(line.Addr(), nil)
		}
		expect(t, false)(line.Misplaced() || line.Astray(), nil)
		frozen.Resume()
		for !line.Misplaced() {
			time.Sleep(time.Millisecond)
		}
		line.Release()
		expect(t, frozen.Client)(newLine("").Addr(), nil)
		expect(t, true)(newLine(cluster.Nodes[2].Client).Astray(), nil)
	})
}
