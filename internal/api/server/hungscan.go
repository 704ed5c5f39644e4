package server

import (
	"errors"
	"sync"
	"time"
)

const hungScanInterval = 100 * time.Millisecond

var errDiskHangs = errors.New("this node's disk has stopped answering: ask another node")

// walkUnlessHung walks on another goroutine, which it leaves behind if the disk hangs. Either way, visit
// is not called after it has returned. No walk begins during a hang, so those goroutines do not pile up.
func (s *Server) walkUnlessHung(walk func(visitor), visit visitor) (isWhole bool) {
	if s.options.DiskIsHung() {
		return false
	}
	var mu sync.Mutex
	isWanted := true
	done := make(chan struct{})
	s.running.Go(func() { // The state must stay open until it ends.
		defer close(done)
		walk(func(key, value []byte) bool {
			mu.Lock()
			defer mu.Unlock()
			return isWanted && visit(key, value)
		})
	})
	for !s.options.DiskIsHung() {
		select {
		case <-done:
			return true
		case <-time.After(hungScanInterval):
		}
	}
	mu.Lock()
	defer mu.Unlock()
	isWanted = false
	return false
}
