package movein

import "sync"

// A Report counts keys, and hears of each one that could not be copied, or differs.
type Report struct {
	Keys, Troubled int64

	// Trouble and Progress are called one at a time.
	Trouble  func(key string, reason error)
	Progress func(keys int64)

	mu sync.Mutex
}

func (r *Report) note(key string, reason error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Keys++
	r.Progress(r.Keys)
	if reason != nil {
		r.Troubled++
		r.Trouble(key, reason)
	}
}

// add counts keys that were no trouble.
func (r *Report) add(keys int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Keys += keys
	r.Progress(r.Keys)
}
