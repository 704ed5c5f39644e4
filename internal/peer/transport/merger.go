package transport

import (
	"context"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// A message waits for earlier ones until none has come for this long. By then a connection
	// that had them has been given up, and its successor has said so if it could.
	gapPatience = 2 * ackTimeout

	// A control message may be passed by this many others, at least.
	controlWindow = 1024
)

// A series is the numbering of one peer's messages. It lasts as long as that peer's outboxes.
type series struct {
	id      uint64
	ctx     context.Context // its connections end with this
	end     context.CancelFunc
	mergers [wire.Lanes]merger
}

func newSeries(ctx context.Context, id uint64) *series {
	s := &series{id: id}
	s.ctx, s.end = context.WithCancel(ctx)
	s.mergers[wire.ControlLane].seen = make([]uint64, controlWindow)
	return s
}

// A merger makes one lane of the messages that come by TCP and by UDP. Each passes once, and in
// the order of its number, except that control messages wait for no other.
//
// No answer rests on this: the protocol survives messages that are lost, repeated or reordered.
// But it pays for a gap in the log with a round trip, and with all that was in flight.
type merger struct {
	mu   sync.Mutex
	next uint64        // all below this have passed, or are lost
	busy bool          // the last one is still being delivered
	news chan struct{} // closed when either changes; nil if nobody waits

	// seen is nil on a lane that keeps its order. Otherwise it has one more than each number
	// that has lately passed, at that number's remainder.
	seen []uint64
}

// A turn is what a merger says of a message.
type turn int

const (
	tooEarly turn = iota
	isNext        // the caller must deliver it, and then call done
	isStale
)

// claim never waits.
func (g *merger) claim(number uint64) turn {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.judge(number)
}

func (g *merger) judge(number uint64) turn {
	if g.seen != nil {
		latest := &g.seen[number%controlWindow]
		if number < *latest {
			return isStale
		}
		*latest = number + 1
		return isNext
	}
	switch {
	case number < g.next:
		return isStale
	case number > g.next, g.busy:
		return tooEarly
	}
	g.next++
	g.busy = true
	return isNext
}

// await is claim for a caller that can wait. It returns tooEarly only when ctx has ended.
func (g *merger) await(ctx context.Context, number uint64) turn {
	for {
		result, news := g.claimOrListen(number)
		if result != tooEarly {
			return result
		}
		select {
		case <-news:
		case <-time.After(gapPatience):
			g.giveUpGap(number)
		case <-ctx.Done():
			return tooEarly
		}
	}
}

func (g *merger) claimOrListen(number uint64) (turn, <-chan struct{}) {
	g.mu.Lock()
	defer g.mu.Unlock()
	result := g.judge(number)
	if result == tooEarly && g.news == nil {
		g.news = make(chan struct{})
	}
	return result, g.news
}

// giveUpGap does nothing while the node is slow to take a message, since more may be behind that one.
func (g *merger) giveUpGap(number uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.busy {
		g.next = max(g.next, number)
		g.announce()
	}
}

func (g *merger) done() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.busy = false
	g.announce()
}

// skipTo is told that nothing more will come below a number.
func (g *merger) skipTo(number uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.next = max(g.next, number)
	g.announce()
}

func (g *merger) announce() {
	if g.news != nil {
		close(g.news)
		g.news = nil
	}
}
