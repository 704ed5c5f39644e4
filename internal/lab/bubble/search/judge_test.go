package search

import (
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/lab/history"
)

// A record is all that the applications have sent, and got back.
type record struct {
	began time.Time

	mu  sync.Mutex
	ops []history.Op
}

func (r *record) now() int64 { return int64(time.Since(r.began)) }

func (r *record) addPipeline(ops []history.Op) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, op := range ops {
		if i > 0 {
			op.After, op.Together = len(r.ops), true
		}
		r.ops = append(r.ops, op)
	}
}

// judge reads every key and the whole log at every node, and holds the record to promises 1 to 4.
func (r *run) judge() {
	time.Sleep(10 * time.Second) // A write that was given up may still land.
	keys := registers
	if r.withShares != nil {
		keys = slices.Concat(keys, coldKeys)
	}
	logs := map[string][]history.Entry{}
	for _, n := range r.Nodes {
		reader := r.withoutRetries(n.Client)
		auditor := &app{name: "the audit at " + n.Name, library: reader, record: r.record}
		r.Await("every key can be read at "+n.Name, func() bool {
			auditor.send(slices.Concat([]string{"MGET", counter}, keys))
			return auditor.answeredAt.Load() > 0
		})
		logs[n.Name] = r.readLog(reader.Client)
	}
	ops := r.record.ops
	log, result := history.MergeLogs(logs)
	if result.OK() && r.fills != nil && !r.judgeFills(log) {
		return // It could take minutes to explain what the clients saw of those.
	}
	if result.OK() {
		result = history.Check(ops, history.Options{Log: log})
	}
	if result.OK() {
		result = (&history.Prefixes{First: 1}).Check(ops, log)
	}
	if !result.OK() {
		r.t.Errorf("%v: %v", time.Duration(r.record.now()), result)
	}
	var outcomes [3]int
	for _, op := range ops {
		outcomes[op.Outcome]++
	}
	r.note("%d commands were done, %d refused and %d unknown; the log has %d entries; the Go clients' caches had %d hits",
		outcomes[history.Done], outcomes[history.Refused], outcomes[history.Unknown], len(log), r.cacheHits())
}

func (r *run) cacheHits() (hits uint64) {
	for _, a := range r.apps {
		if g, ok := a.library.(goClient); ok && a.habit == polling {
			hits += g.CacheStats().Hits
		}
	}
	return hits
}

// readLog leaves out the tokens, which edges and Go clients add unknown to their applications.
func (r *run) readLog(node *redis.Client) (log []history.Entry) {
	for {
		messages, err := node.XRangeN(r.t.Context(), "perch:log", strconv.Itoa(len(log)+1), "+", 5000).Result()
		r.check(err)
		if len(messages) == 0 {
			return log
		}
		for _, m := range messages {
			entry := history.Entry{Hash: m.Values["hash"].(string), Result: m.Values["result"].(string)}
			entry.Position, err = strconv.ParseUint(strings.TrimSuffix(m.ID, "-0"), 10, 64)
			r.check(err)
			command, err := client.NewReplyReader(strings.NewReader(m.Values["command"].(string))).Next()
			r.check(err)
			for _, word := range command.Elems {
				entry.Args = append(entry.Args, string(word.Bytes))
			}
			log = append(log, entry)
		}
	}
}

func (r *run) check(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}
