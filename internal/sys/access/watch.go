package access

import "sync"

// watchers are those who must hear of each reload.
type watchers struct {
	mu  sync.Mutex
	all map[*func()]bool
}

// Watch calls check now, and within each later Replace. It must not block. No call is under way once stop returns.
func (all *Users) Watch(check func()) (stop func()) {
	w := &all.watchers
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.all == nil {
		w.all = map[*func()]bool{}
	}
	w.all[&check] = true
	check()
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.all, &check)
	}
}

func (w *watchers) tell() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for check := range w.all {
		(*check)()
	}
}
