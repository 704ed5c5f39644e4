package transport

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/perchdb/perch/internal/peer/datagram"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/poll"
)

// An inSession is what starts afresh with each secret of the peer's.
type inSession struct {
	id    datagram.Session
	end   context.CancelFunc
	lanes [transferLane + 1]consumer

	// draining says that a goroutine has taken over a lane's delivery. See deliver.
	draining [transferLane + 1]bool
}

// A consumer takes a lane's bytes. Each method returns poll.ErrEmpty once it has taken them all.
type consumer interface {
	// offer does only what is quick, and returns nil if it has left some of the work.
	offer() error

	// consume takes one frame, and may wait.
	consume() error
}

// joinSeries returns the numbering of a connection's messages. A new one means that the peer has restarted.
// A connection that names none has one to itself.
func (p *path) joinSeries(id uint64) *series {
	p.mu.Lock()
	defer p.mu.Unlock()
	if id == 0 {
		return newSeries(p.peer.ctx, id)
	}
	if p.series != nil && p.series.id != id {
		p.stopReceiving()
		p.series.end()
		p.series = nil
	}
	if p.series == nil {
		p.series = newSeries(p.peer.ctx, id)
	}
	return p.series
}

// takeOffer starts to receive a session. One of a series that has ended is ignored.
func (p *path) takeOffer(s *series, o offer) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if s.ctx.Err() != nil {
		return nil
	}
	p.stopReceiving()
	if err := p.state.StartReceiving(o.Secret); err != nil {
		return err
	}
	if !p.pump.addReceiver(o.Secret.Session(), p) {
		p.state.StopReceiving()
		return datagram.ErrUsedSecret
	}
	ctx, end := context.WithCancel(s.ctx)
	in := &inSession{id: o.Secret.Session(), end: end}
	for lane := range wire.Lanes {
		s.mergers[lane].skipTo(o.Acknowledged[lane])
		in.lanes[lane] = p.peer.newInflow(ctx, s, lane, &laneReader{path: p, session: in, lane: lane})
	}
	in.lanes[transferLane] = &transferInflow{peer: p.peer, frames: frames{r: &laneReader{path: p, session: in, lane: transferLane}}}
	p.in = in
	return nil
}

// stopReceiving ends the session, if there is one. The caller holds p.mu.
func (p *path) stopReceiving() {
	if p.in != nil {
		p.in.end()
		p.pump.removeReceiver(p.in.id)
		p.state.StopReceiving()
		p.in = nil
	}
}

func (p *path) knows(session datagram.Session) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.in != nil && p.in.id == session
}

// receive reports whether a datagram was new and authentic.
func (p *path) receive(data []byte, arrived time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.state.Receive(data, arrived) {
		return false
	}
	p.peer.received.Add(uint64(len(data)))
	return true
}

// afterReceiving acts on what a batch of datagrams has brought.
func (p *path) afterReceiving() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for lane := range transferLane + 1 {
		if p.state.Ready(int(lane)) && !p.in.draining[lane] {
			p.deliver(p.in, lane)
		}
	}
	if p.out == nil {
		return
	}
	p.noteAcknowledged()
	if due := p.nextDue(); due < p.dueAt() {
		p.due.Store(int64(due))
		p.pump.wakeBy(due)
	}
}

// deliver passes on what a lane has ready. The caller holds p.mu, which is let go meanwhile.
//
// It runs on the goroutine that receives from all peers, and must not hold that up. So large
// messages, and any wait, are left to a goroutine of the lane's own. While that waits it
// takes no bytes, and the lane's window holds the sender back.
func (p *path) deliver(in *inSession, lane wire.Lane) {
	if p.attempt(in, lane, consumer.offer) {
		return
	}
	in.draining[lane] = true
	p.peer.t.running.Go(func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		for done := false; !done; {
			done = p.attempt(in, lane, consumer.consume)
		}
		in.draining[lane] = false
	})
}

// attempt calls a method of a lane's consumer, and reports whether no work is left.
func (p *path) attempt(in *inSession, lane wire.Lane, method func(consumer) error) (done bool) {
	p.mu.Unlock()
	err := method(in.lanes[lane])
	p.mu.Lock()
	switch {
	case err == nil:
		return false
	case p.in != in:
		return true
	case err == poll.ErrEmpty:
		return !p.state.Ready(int(lane))
	}
	p.stopReceiving() // The peer will ask why it gets no answer, and start again.
	p.peer.t.complain("ended a session of datagrams", fmt.Errorf("from %s: %w", p.peer.name, err))
	return true
}

// A laneReader reads one lane of a path, for as long as a session lasts. It never waits.
type laneReader struct {
	path    *path
	session *inSession
	lane    wire.Lane

	taken  []byte
	unread []byte // the end of taken
}

func (r *laneReader) Read(b []byte) (int, error) {
	if len(r.unread) == 0 {
		if err := r.take(); err != nil {
			return 0, err
		}
	}
	n := copy(b, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

func (r *laneReader) take() error {
	p := r.path
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.in != r.session {
		return io.EOF
	}
	if !p.state.Ready(int(r.lane)) {
		return poll.ErrEmpty
	}
	r.taken = p.state.Take(int(r.lane), reuse(r.taken))
	r.unread = r.taken
	return nil
}
