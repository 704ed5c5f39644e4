package verify

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/sys/config"
)

// This file lets the traffic have TTLs. A key may be absent before its EXPIRED entry, so the judge needs the cluster's time.

const (
	// earlySlack is how long before its deadline a key may end: what wrong clocks may cost, and how far
	// the clock that was asked may be from the rest. See docs/guarantees.md.
	earlySlack = 250*time.Millisecond + 50*time.Millisecond

	// maxDrift is how far the cluster's clocks may gain on this machine's monotonic one, as a share.
	maxDrift = 200e-6
)

// lifetime draws a TTL in milliseconds. Short ones end between the writes to a busy key, and long ones race with renewals.
func (w *workload) lifetime() string {
	return strconv.Itoa(1 + w.random.IntN(pick(w.random, []int{100, 500, 2000})))
}

// askTime returns a node's time in milliseconds since 1970.
func askTime(ctx context.Context, node config.Node, options *Options) (int64, error) {
	c := caller{address: node.Client, login: options.Login}
	defer c.close()
	got, err := c.call(ctx, "TIME")
	if err != nil {
		return 0, err
	}
	var seconds, micros int64
	if _, err := fmt.Sscan(strings.Join(got.texts(), " "), &seconds, &micros); err != nil {
		return 0, fmt.Errorf("TIME got %q", got.raw)
	}
	return seconds*1000 + micros/1000, nil
}

// earliestEnd is history.Options.EarliestEnd.
func (j *judge) earliestEnd(deadline int64) int64 {
	after := time.Duration(deadline-j.startedBy) * time.Millisecond
	return max(int64(float64(after)*(1-maxDrift))-int64(earlySlack), 0)
}

// check is history.Check. Without a log, nothing says when keys ended, so each TTL may end its key at any time.
func (j *judge) check(ops []history.Op, log []history.Entry, budget int) history.Result {
	if log == nil {
		ops = slices.Clip(ops)
		for _, op := range ops {
			args := op.Args
			if args[0] == "ONCE" {
				args = args[2:]
			}
			if op.Outcome != history.Refused && (args[0] == "PEXPIRE" || slices.Contains(args, "PX") && !slices.Contains(args, farLifetime)) {
				ops = append(ops, history.Op{Node: "the leader", Args: []string{"EXPIRED", args[1]}, Call: op.Call, Outcome: history.Unknown})
			}
		}
	}
	return history.Check(ops, history.Options{Log: log, EarliestEnd: j.earliestEnd, Budget: budget})
}

// byWindow returns the part of an entry that concerns each window. Only an EXPIRED can name the keys of several.
func (s keyspace) byWindow(entry history.Entry) map[int]*history.Entry {
	if len(entry.Args) == 0 || entry.Args[0] != "EXPIRED" {
		if window, ok := s.windowOf(entry.Args); ok {
			return map[int]*history.Entry{window: &entry}
		}
		return nil
	}
	parts := map[int]*history.Entry{}
	for _, key := range entry.Args[1:] {
		window, ok := s.windowOf([]string{"EXPIRED", key})
		if !ok {
			continue
		}
		if parts[window] == nil {
			parts[window] = &history.Entry{Position: entry.Position, Hash: entry.Hash, Time: entry.Time, Args: []string{"EXPIRED"}}
		}
		parts[window].Args = append(parts[window].Args, key)
	}
	return parts
}
