package server

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// fetchersPerCore keep a disk busy, without crowding the scheduler.
	fetchersPerCore = 4

	// A read of files that are cached takes a third of slowRead. To hand it over would
	// cost more than it does, so its connection waits for it.
	slowRead = 150 * time.Microsecond
)

// fetchers bring in the keys of tagged reads that memory lacks, so that the other
// commands on their connections need not wait for the disk.
//
// A fetcher answers nothing. It reads the keys, which leaves them in memory, and gives
// the command back to its connection, where it starts again like any other read.
type fetchers struct {
	// margin is by how much reads of the disk have lately been quicker than slowRead.
	margin atomic.Int64
}

// A fetchQueue has one user's reads, and counts their fetchers. So no read waits behind
// another user's.
type fetchQueue struct {
	mu      sync.Mutex
	queue   []*pending // bounded as all pending commands are
	running int
}

func (f *fetchers) diskIsSlow() bool { return f.margin.Load() <= 0 }

// noteDiskRead may lose a sample to another's. One very long read may be only a busy
// processor, and counts for little.
func (s *Server) noteDiskRead(start wire.Time, keys [][]byte) {
	took := (s.options.Backend.Now().Mono - start.Mono) / time.Duration(len(keys))
	margin := s.fetchers.margin.Load()
	s.fetchers.margin.Store(margin + (int64(slowRead-min(took, 8*slowRead))-margin)/32)
}

func (s *Server) fetch(p *pending) {
	f := &p.conn.share.fetches
	f.mu.Lock()
	defer f.mu.Unlock()
	f.queue = append(f.queue, p)
	if f.running < fetchersPerCore*runtime.GOMAXPROCS(0) {
		f.running++
		s.running.Go(func() { s.runFetcher(f) })
	}
}

func (s *Server) runFetcher(f *fetchQueue) {
	o := &s.options
	var value []byte
	for p := f.next(); p != nil; p = f.next() {
		if p.conn.alive.Err() != nil {
			continue
		}
		o.Yield(o.Backend.Now())
		start := o.Backend.Now()
		for i := 0; i < len(p.keys) && p.conn.alive.Err() == nil; i++ {
			value, _ = o.State.Get(value[:0], p.keys[i], p.hashes[i], ownRoom)
		}
		s.noteDiskRead(start, p.keys)
		p.done(nil, nil)
	}
}

// next returns nil to a fetcher that is to end.
func (f *fetchQueue) next() (p *pending) {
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
	if p.fetch = false; c.answer(&p.request) {
		c.discard(p)
	} else {
		c.launch(p)
	}
}
