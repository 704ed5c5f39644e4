package sim

import (
	"sync"
	"time"

	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/protocol/relay"
)

// edgeRead is a relay.CachedRead, whose cache is a Child.
type edgeRead struct {
	edgeCall
	command *relay.Command
}

func (r edgeRead) Foresee() relay.Outlook {
	if r.edge.cache.recall(r.Args) != nil {
		return relay.Cached
	}
	return relay.Fetchable
}

func (r edgeRead) Fetch() {
	e := r.edge
	end := sync.OnceFunc(func() { e.relay.Fetched(r.command, 0) })
	fetch := &Request{Op: history.Op{Args: r.Args}}
	e.cache.miss(fetch.Then(func(*Request) { e.After(0, end) }))
	e.After(time.Second, end)
}

func (r edgeRead) Recall() []byte {
	found := r.edge.cache.recall(r.Args)
	if found == nil {
		return nil
	}
	r.edge.world.probes["a hit in an edge's pipeline"]++
	return r.edge.cache.hit(r.Request, found)
}

func (edgeRead) Forgo() {}

// recall is a read that does not pause. It returns nil for a miss.
func (c *Child) recall(args []string) (found []cached) {
	for _, step := range c.readSteps(args, func(entries []cached) { found = entries }) {
		step()
	}
	return found
}
