package admin

import (
	"context"
	"slices"
	"sync"
)

// A viewer is one open status page.
type viewer struct {
	user string
	end  context.CancelFunc
}

// viewers shares out the maxViewers places, so that no user can keep another from the page.
type viewers struct {
	mu   sync.Mutex
	open []*viewer // oldest first
}

// enter reports whether there is a place. If all are taken, it may end the oldest page of the user who has the most.
// It does not if that would only swap their counts, since browsers connect again, and would take turns for ever.
func (all *viewers) enter(v *viewer) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	if len(all.open) == maxViewers {
		pages := map[string]int{}
		for _, other := range all.open {
			pages[other.user]++
		}
		loser := slices.MaxFunc(all.open, func(a, b *viewer) int { return pages[a.user] - pages[b.user] })
		if own := pages[v.user]; own > 0 && pages[loser.user] <= own+1 {
			return false
		}
		loser.end()
		all.remove(loser)
	}
	all.open = append(all.open, v)
	return true
}

func (all *viewers) leave(v *viewer) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.remove(v)
}

func (all *viewers) remove(v *viewer) {
	all.open = slices.DeleteFunc(all.open, func(other *viewer) bool { return other == v })
}
