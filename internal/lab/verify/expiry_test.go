package verify

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/history"
)

// The run began at 5000 by the cluster's clock, and the key is due 2 s later.
func TestAKeyMayEndOnlyNearItsDeadline(t *testing.T) {
	const keys = keyspace("run")
	key, neighbour := keys.key(0, 0), keys.key(1, 0)
	set := history.Entry{Position: 1, Args: []string{"SET", key, "v", "PX", "2000"}, Time: 5000}
	parts := keys.byWindow(history.Entry{Position: 2, Args: []string{"EXPIRED", neighbour, "foreign", key}, Time: 7000, Result: ":3\r\n"})
	if len(parts) != 2 {
		t.Fatalf("the entry went to %d windows", len(parts))
	}
	j := &judge{startedBy: 5000}
	for name, c := range map[string]struct {
		log    []history.Entry
		missAt time.Duration
		want   history.Verdict
	}{
		"on time":               {[]history.Entry{set, *parts[0]}, 2 * time.Second, history.Linearizable},
		"before its entry":      {[]history.Entry{set}, 2 * time.Second, history.Linearizable},
		"early":                 {[]history.Entry{set, *parts[0]}, 1500 * time.Millisecond, history.Violation},
		"with no log to say so": {nil, 1500 * time.Millisecond, history.Linearizable},
	} {
		ops := []history.Op{
			{Args: set.Args, Return: 1, Reply: "+OK\r\n"},
			{Args: []string{"GET", key}, Call: int64(c.missAt), Return: int64(c.missAt) + 1, Reply: "$-1\r\n"},
		}
		if result := j.check(ops, c.log, quickBudget); result.Verdict != c.want {
			t.Errorf("%s: %v", name, result)
		}
	}
}
