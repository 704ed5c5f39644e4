package notify

import (
	"bytes"
	"slices"
	"sync"
	"time"
)

const (
	// retryPause keeps a client that tries again at each invalidation from spinning.
	retryPause = 250 * time.Millisecond

	// maxRefusedBytes bounds the keys that wait for that pause. Beyond it, all keys are invalidated.
	maxRefusedBytes = 64 << 10
)

// refusalCodes begin the errors that say nothing of a command's keys.
var refusalCodes = []string{"-TRYAGAIN", "-UNKNOWN", "-NOLEASE", "-LOADING", "-OOM", "-REPLYLOST"}

// IsRefusal reports whether a reply says that its command did not run, or that its outcome is not known.
func IsRefusal(reply []byte) bool {
	return slices.ContainsFunc(refusalCodes, func(code string) bool { return bytes.HasPrefix(reply, []byte(code)) })
}

// refusedKeys are those of a session's tracked commands that were refused lately.
type refusedKeys struct {
	mu    sync.Mutex
	names map[string]struct{} // nil unless a timer is running
	bytes int
}

// LandRefused is Land for a command that was refused, or whose outcome is unknown. Its keys are invalidated a little later.
//
// A lock's library takes any failed attempt to mean that somebody holds the lock, and waits until its key is
// invalidated. If nobody holds it, no write would ever end that wait.
func (s *Session) LandRefused(f *Flight) {
	s.Land(f)
	r := &s.refused
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.names == nil {
		r.names = map[string]struct{}{}
		time.AfterFunc(retryPause, s.invalidateRefused)
	}
	for _, k := range f.keys {
		if _, found := r.names[k.name]; !found && r.bytes <= maxRefusedBytes {
			r.names[k.name] = struct{}{}
			r.bytes += keyOverhead + len(k.name)
		}
	}
}

func (s *Session) invalidateRefused() {
	names, complete := s.refused.take()
	if !complete {
		s.Push(Push{Type: Invalidation})
		return
	}
	for name := range names {
		s.Push(Push{Type: Invalidation, Body: &Body{Name: []byte(name)}})
	}
}

func (r *refusedKeys) take() (names map[string]struct{}, complete bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	names, complete = r.names, r.bytes <= maxRefusedBytes
	r.names = nil
	r.bytes = 0
	return names, complete
}
