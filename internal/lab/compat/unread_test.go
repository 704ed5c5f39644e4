package compat

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
)

// The replies are more than a node keeps for one connection, and none is read until the node has decided on every pop.
func TestNoPopOfALongPipelineLosesItsElement(t *testing.T) {
	skipIfShort(t)
	bubble.Test(t, func(t *testing.T) {
		const jobs, size, pop = 9000, 10_000, "LPOP jobs"
		_, nodes := simulate(t, 0, 0, 0, "use")
		other := connect(t, "tcp", nodes[0])
		for range jobs / 100 {
			other.do(append([]string{"RPUSH", "jobs"}, slices.Repeat([]string{strings.Repeat("j", size)}, 100)...)...)
		}
		pushed, err := strconv.Atoi(other.do("LLEN", "jobs").head[1:])
		if check(t, err); pushed != jobs {
			t.Fatalf("only %d jobs were pushed", pushed)
		}
		worker := connect(t, "tcp", nodes[0])
		// The pops queue behind a read that waits, so all are taken before any reply blocks the connection.
		worker.send("XREAD BLOCK 300 STREAMS perch:log $" + strings.Repeat("; "+pop, jobs))
		worker.receive()
		for last := ""; ; time.Sleep(200 * time.Millisecond) {
			left := other.do("LLEN", "jobs").head
			if left == last {
				break
			}
			last = left
		}
		received := 0
		for range jobs {
			switch got := worker.receive().String(); {
			case len(got) > size:
				received++
			case !strings.Contains(got, "-TRYAGAIN") && !strings.HasSuffix(got, "-1\r\n"):
				t.Fatalf("%s got %q", pop, got)
			}
		}
		if left := other.do("LLEN", "jobs").head; left != fmt.Sprint(":", pushed-received) {
			t.Errorf("%s: of %d jobs, %d were received and %s are left", pop, pushed, received, left)
		}
	})
}
