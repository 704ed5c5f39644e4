package preload

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/machine"
)

// A query is a read that another node has forwarded, and that waits here for its keys.
type query struct {
	loading machine.Loading
	until   time.Duration
	answer  func(isLoaded bool)
}

// Await calls answer once a forwarded read's keys are in memory, or after MaxWait. That is at once, or in a Poll.
func (p *Preloader) Await(now time.Duration, read Command, answer func(isLoaded bool)) {
	var loading machine.Loading
	if p.own > 0 {
		for _, load := range p.loadsOf(read) {
			loading, _ = p.loaders.Start(load)
		}
	}
	if loading == nil {
		answer(true)
		return
	}
	p.queries = append(p.queries, query{loading, now + MaxWait, answer})
}

// HasQueries reports whether the next Poll must come soon.
func (p *Preloader) HasQueries() bool { return len(p.queries) > 0 }

func (p *Preloader) answerQueries(now time.Duration) {
	p.queries = slices.DeleteFunc(p.queries, func(q query) bool {
		isLoaded := q.loading.Left() == 0
		if !isLoaded && now < q.until {
			return false
		}
		q.answer(isLoaded)
		return true
	})
}
