package verify

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/sys/config"
)

func TestLongFaultsFindALateCopy(t *testing.T) {
	t.Parallel()
	for bug, want := range map[bug]Status{"": Held, lateCopies: Violated} {
		f := startFake(t, bug)
		report, err := Run(t.Context(), Options{
			Nodes: f.nodes, Duration: 100 * time.Millisecond, Seed: 1, Rate: 2000, Dir: t.TempDir(), Progress: io.Discard,
			LongFaults: 400 * time.Millisecond, Cluster: f, second: 5 * time.Millisecond,
		})
		if err != nil {
			t.Fatal(err)
		}
		if report.Promises[oneOrder].Status != want || len(report.timeline.events) != 2 {
			t.Errorf("%q: %v%s", bug, report, report.timeline.listEvents())
		}
	}
}

func TestOnlyALongRunHasLongFaultsByDefault(t *testing.T) {
	for seed := range uint64(100) {
		short := DefaultLongFaults(longRun-time.Second, seed)
		long := DefaultLongFaults(longRun, seed)
		if short != 0 || long < minLongFault || long > maxLongFault {
			t.Fatalf("seed %d gives %v and %v", seed, short, long)
		}
	}
}

func TestPipelinedReadsAreHeldToTheirOrder(t *testing.T) {
	op := func(call, ret int64, command, reply string, after int) history.Op {
		return history.Op{Node: "a", Args: strings.Fields(command), Call: call, Return: ret, Reply: reply, After: after}
	}
	const old = "$-1\r\n"
	for _, c := range []struct {
		second, first string
		want          Status
	}{{old, old, Held}, {old, bulk("1"), Held}, {bulk("1"), bulk("1"), Held}, {bulk("1"), old, Violated}} {
		j := newJudge([]config.Node{{Name: "a"}})
		j.begin(nil, time.Second)
		j.window("window", []history.Op{
			op(0, 10, "SET first 1", "+OK\r\n", 0),
			op(20, 30, "SET second 1", "+OK\r\n", 0),
			op(0, 40, "GET second", c.second, 0),
			op(0, 40, "GET first", c.first, 3),
		}, nil)
		report := j.finish(0, 0)
		if report.Promises[pipelines].Status != c.want || report.Promises[freshReads].Status != Held {
			t.Errorf("%q and then %q: %v", c.second, c.first, report.Promises)
		}
	}
}
