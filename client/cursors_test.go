package client

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
)

func TestAScanStaysAtTheNodeThatGaveItsCursor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := fakeserver.Start(t, "a", "a", "a")
		var steps atomic.Int64
		var refuse atomic.Bool
		for i, node := range cluster.Nodes {
			node.SetHook(func(args []string, run func() string) string {
				switch {
				case !strings.EqualFold(args[0], "SCAN"):
					return run()
				case refuse.Swap(false):
					return "-NOLEASE for a moment\r\n"
				case args[1] != "0" && args[1][0] != '1'+byte(i):
					return "-ERR invalid cursor\r\n"
				}
				cursor := fmt.Sprintf("%d%d", i+1, steps.Add(1))
				return fmt.Sprintf("*2\r\n$%d\r\n%s\r\n*0\r\n", len(cursor), cursor)
			})
		}
		c := connect(t, cluster, Options{})
		step := func(cursor string) string {
			t.Helper()
			reply, err := c.Do(t.Context(), "scan", cursor, "COUNT", "10")
			if err != nil {
				t.Fatal(err)
			}
			return string(reply.Elems[0].Bytes)
		}

		// The scans begin at different nodes, and then take turns.
		var scans []string
		for range cluster.Nodes {
			scans = append(scans, "0")
			for range runLength {
				for i := range scans {
					scans[i] = step(scans[i])
				}
			}
		}

		refuse.Store(true)
		cursor := step(scans[0])

		// Any other read would be sent to a second node too.
		frozen := cluster.Nodes[cursor[0]-'1']
		frozen.Pause()
		time.AfterFunc(10*c.opts.HedgeAfter, frozen.Resume)
		step(cursor)
	})
}
