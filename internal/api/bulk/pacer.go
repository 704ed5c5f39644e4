package bulk

import (
	"context"
	"sync"
	"time"
)

// wordWeight is how many bytes each word of a write counts for besides its own, since a member costs a node more than its size.
const wordWeight = 64

// A pacer is a Loader's window and brake, for writes that come from many goroutines. The simulator never runs it.
type pacer struct {
	link  Link
	turn  chan struct{} // holds a value while some write waits at the window
	freed chan struct{}

	mu     sync.Mutex
	brake  brake
	window window
}

func newPacer(link Link, queue time.Duration) *pacer {
	return &pacer{link: link, turn: make(chan struct{}, 1), freed: make(chan struct{}, 1), window: newWindow(queue)}
}

// run calls write once the cluster has room for its words. Callers get their turns in order.
func (p *pacer) run(ctx context.Context, words []string, write func()) error {
	size := 0
	for _, word := range words {
		size += len(word) + wordWeight
	}
	if err := p.enter(ctx, size); err != nil {
		return err
	}
	sent := p.link.Now()
	write()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.window.give(sent, p.link.Now(), size)
	select {
	case p.freed <- struct{}{}:
	default:
	}
	return nil
}

func (p *pacer) enter(ctx context.Context, size int) error {
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	for {
		if wait, hasRoom := p.take(ctx, size); hasRoom {
			p.link.Sleep(wait)
			return nil
		}
		if err := p.link.Wait(ctx, p.freed); err != nil {
			return err
		}
	}
}

func (p *pacer) take(ctx context.Context, size int) (wait time.Duration, hasRoom bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.window.full() {
		return 0, false
	}
	if p.brake.holds(ctx, p.link) {
		p.window.holdBack()
		wait = brakeInterval
	}
	return max(wait, p.window.take(p.link.Now(), size)), true
}
