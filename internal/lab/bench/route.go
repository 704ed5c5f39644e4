package bench

import (
	"context"
	"sync"

	"github.com/perchdb/perch/client"
)

// maxUnanswered bounds the requests on one connection, or waiting for one of a pool.
const maxUnanswered = 1 << 17

// A route is a group of connections that carries some classes of request.
type route interface {
	// queue takes over a request, unless it returns an error. The request may wait for flush.
	queue(r *request) error
	flush()
}

// A pipelines is a few connections, each shared by any number of requests. They take
// turns: all that is queued between two flushes goes to one, in one packet.
type pipelines struct {
	conns []*conn

	mu     sync.Mutex
	turn   int  // indexes conns
	queued bool // on conns[turn], since the last flush
}

func (p *pipelines) queue(r *request) (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for range p.conns {
		if err = p.conns[p.turn].add(r); err == nil {
			p.queued = true
			return nil
		}
		p.advance()
	}
	return err
}

func (p *pipelines) flush() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.queued {
		p.advance()
	}
}

func (p *pipelines) advance() {
	p.conns[p.turn].flush()
	p.queued = false
	p.turn = (p.turn + 1) % len(p.conns)
}

// A pool is many connections that each carry one request at a time. When all are busy,
// requests wait in line. The connection that was freed last is used first, as in go-redis.
type pool struct {
	mu      sync.Mutex
	free    []*conn // some may have broken since
	waiting fifo[*request]
}

func (p *pool) queue(r *request) error {
	p.mu.Lock()
	for len(p.free) > 0 {
		last := len(p.free) - 1
		c := p.free[last]
		p.free = p.free[:last]
		// A connection that refuses is down or busy, and release will be called for it again.
		if c.add(r) == nil {
			p.mu.Unlock()
			c.flush()
			return nil
		}
	}
	defer p.mu.Unlock()
	if p.waiting.count >= maxUnanswered {
		return client.ErrOverloaded
	}
	p.waiting.push(r)
	return nil
}

func (p *pool) flush() {}

// release gives a connection to the request that has waited longest, or frees it.
func (p *pool) release(c *conn) {
	p.mu.Lock()
	if p.waiting.count == 0 {
		p.free = append(p.free, c)
		p.mu.Unlock()
		return
	}
	if c.add(*p.waiting.at(0)) == nil {
		p.waiting.pop()
	}
	p.mu.Unlock()
	c.flush()
}

// expire fails the waiting requests that were begun before cutoff. They had no effect.
func (p *pool) expire(cutoff instant) {
	p.mu.Lock()
	expired := takeOlder(&p.waiting, cutoff)
	p.mu.Unlock()
	for _, r := range expired {
		r.Handle(client.Reply{}, context.DeadlineExceeded)
	}
}
