package server

import (
	"runtime"
	"sync"
)

// fetchersPerCore keep a disk busy, without crowding the scheduler when its files are cached.
const fetchersPerCore = 4

// fetchers bring in the keys of tagged reads that memory lacks, so that the other
// commands on their connections need not wait for the disk.
//
// A fetcher answers nothing. It reads the keys, which leaves them in memory, and gives
// the command back to its connection, where it starts again like any other read.
type fetchers struct {
	mu      sync.Mutex
	queue   []*pending // bounded as all pending commands are
	running int
}

func (s *Server) fetch(p *pending) {
	f := &s.fetchers
	f.mu.Lock()
	defer f.mu.Unlock()
	f.queue = append(f.queue, p)
	if f.running < fetchersPerCore*runtime.GOMAXPROCS(0) {
		f.running++
		s.running.Go(s.runFetcher)
	}
}

func (s *Server) runFetcher() {
	o := &s.options
	var value []byte
	for p := s.fetchers.next(); p != nil; p = s.fetchers.next() {
		o.Yield(o.Backend.Now())
		for i := 0; i < len(p.keys) && s.abandoned.Err() == nil; i++ {
			value, _ = o.State.Get(value[:0], p.keys[i], p.hashes[i], ownRoom)
		}
		p.done(nil, nil)
	}
}

// next returns nil to a fetcher that is to end.
func (f *fetchers) next() (p *pending) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.queue) == 0 {
		f.running--
		return nil
	}
	p, f.queue[0], f.queue = f.queue[0], nil, f.queue[1:]
	return p
}

// resume is for the finisher, when a read's keys have been fetched.
func (c *conn) resume(p *pending) {
	if p.cold = false; c.answer(&p.request) {
		c.discard(p)
	} else {
		c.launch(p)
	}
}
