package loader

import "github.com/perchdb/perch/internal/machine"

// Keepers is a facts.Fetcher. Keys that it fetches take no loader and wait in no line, so a silent keeper delays no other key.
type Keepers interface {
	Keeps(key []byte, hash uint64) bool
	Fetch(user machine.User, key []byte, hash uint64, wantsAll bool, done func(isLoaded bool))
}

// expectForeign comes before any of the job's keys can be finished.
func (j *job) expectForeign(foreign []int) {
	if len(foreign) > 0 {
		j.left.Add(1)
		j.foreign.Store(int64(len(foreign)))
	}
}

// fetch asks the keepers for some of a load's keys. Its walk follows, since that begins at them.
func (q *Queue) fetch(id lineID, j *job, load machine.Load, foreign []int) {
	if len(foreign) == 0 {
		return
	}
	walk := Task{walk: load.Walk, walkKeys: load.WalkKeys}
	done := func(isLoaded bool) {
		if !isLoaded {
			j.end(false)
		}
		if j.foreign.Add(-1) > 0 {
			return
		}
		if walk.walk != nil {
			q.push(id, j, []Task{walk})
		}
		j.finishOne()
	}
	for _, wantsAll := range [...]bool{true, false} { // A key may be named for both, and its second fetch joins the first.
		for _, i := range foreign {
			if wantsAll == (load.Values && (i >= len(load.HeadOnly) || !load.HeadOnly[i])) {
				q.Keepers.Fetch(load.User, load.Keys[i], load.Hashes[i], wantsAll, done)
			}
		}
	}
}
