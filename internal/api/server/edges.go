package server

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
)

const (
	// An edge reports each second, and is forgotten after a few.
	edgeMemory = 3 * time.Second

	// The list of edges is made again at most this often.
	edgeListAge = 500 * time.Millisecond

	maxEdges       = 1 << 15
	maxEdgesListed = 16
	maxEdgeText    = 200
)

// An Edge is what one edge says of itself, for the status page. Nothing else rests on it.
type Edge struct {
	Name    string `json:"name"`
	Hits    int64  `json:"hits_per_second"`
	Misses  int64  `json:"misses_per_second"`
	Bytes   int64  `json:"cache_bytes"`
	WhyIdle string `json:"why_idle,omitempty"`
}

// Edges are those that have lately reported to one node.
type Edges struct {
	Busiest []Edge `json:"busiest"`

	// Others counts the rest, and Sum adds them up.
	Others int  `json:"others"`
	Sum    Edge `json:"sum"`
}

// edgeReports has the latest report from each connection. The zero value is ready, for any goroutine.
type edgeReports struct {
	mu       sync.Mutex
	byConn   map[int64]edgeReport
	list     Edges
	listedAt time.Time
}

type edgeReport struct {
	Edge
	at time.Time
}

// clientEdge is CLIENT EDGE name hits misses bytes reason.
func clientEdge(c *conn, args [][]byte) {
	text := func(arg []byte) string { return string(arg[:min(len(arg), maxEdgeText)]) }
	e := Edge{Name: text(args[2]), WhyIdle: text(args[6])}
	for i, count := range []*int64{&e.Hits, &e.Misses, &e.Bytes} {
		var ok bool
		if *count, ok = resp.ParseInt(args[3+i]); !ok || *count < 0 {
			c.out = resp.AppendError(c.out, "ERR value is not an integer or out of range")
			return
		}
	}
	c.server.edges.note(c.id, e, time.Now())
	replyOK(c, args)
}

func (r *edgeReports) note(conn int64, e Edge, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byConn == nil {
		r.byConn = map[int64]edgeReport{}
	}
	if len(r.byConn) < maxEdges {
		r.byConn[conn] = edgeReport{e, now}
	} else {
		r.relist(now)
	}
}

func (r *edgeReports) read(now time.Time) Edges {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.relist(now)
	return r.list
}

// relist also forgets the edges that have fallen silent.
func (r *edgeReports) relist(now time.Time) {
	if now.Sub(r.listedAt) < edgeListAge {
		return
	}
	r.listedAt = now
	maps.DeleteFunc(r.byConn, func(_ int64, e edgeReport) bool { return now.Sub(e.at) > edgeMemory })
	all := slices.SortedFunc(maps.Values(r.byConn), func(a, b edgeReport) int {
		return cmp.Or(cmp.Compare(b.Hits+b.Misses, a.Hits+a.Misses), cmp.Compare(a.Name, b.Name))
	})
	r.list = Edges{}
	for i, e := range all {
		if i < maxEdgesListed {
			r.list.Busiest = append(r.list.Busiest, e.Edge)
			continue
		}
		r.list.Others++
		r.list.Sum.Hits += e.Hits
		r.list.Sum.Misses += e.Misses
		r.list.Sum.Bytes += e.Bytes
	}
}
