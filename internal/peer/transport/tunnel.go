package transport

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/queue"
)

// Between regions, one lost packet would hold a TCP connection's every request for a round trip or more. So there the
// link's connection is a tunnel: numbered segments on the read lane, which goes as datagrams with parity.
//
// That lane keeps its order, but may lose messages when it breaks. A gap ends the tunnel. So that a last segment is
// missed too, the caller sends an empty one now and then, and gets one back.
const (
	tunnelCheck = 500 * time.Millisecond

	// A writer waits while so much has yet to leave, which is well before the lane would drop it.
	tunnelBacklog = 1 << 20
	backlogCheck  = time.Millisecond

	// A tunnel whose reader is this far behind ends. To wait would hold up the lane.
	tunnelUnread = 64 << 20
)

var errTunnelEnded = errors.New("the tunnel has ended")

// tunnels are the two with one peer. Either may be nil.
type tunnels struct {
	mu                 sync.Mutex
	calling, answering *tunnel
}

// A tunnel is one end. One goroutine reads it, and one writes.
type tunnel struct {
	peer    *peer
	id      uint64
	isReply bool // it is the answering end
	ctx     context.Context
	hangUp  context.CancelFunc

	sent, received uint64 // segments; guarded by tunnels.mu

	arrived *queue.Queue[[]byte]
	bell    queue.Bell // rung by each segment
	unread  []byte
}

func (p *peer) newTunnel(id uint64, isReply bool) *tunnel {
	t := &tunnel{peer: p, id: id, isReply: isReply, bell: queue.NewBell()}
	t.arrived = queue.New[[]byte](tunnelUnread, t.bell)
	t.ctx, t.hangUp = context.WithCancel(p.ctx)
	return t
}

// callByTunnel is call for a peer in another region.
func (p *peer) callByTunnel() error {
	t := p.newTunnel(rand.Uint64(), false)
	defer t.hangUp()
	p.tunnels.mu.Lock()
	p.tunnels.calling = t
	p.tunnels.mu.Unlock()
	p.t.running.Go(func() {
		defer t.hangUp()
		for t.send(nil); clock.Sleep(t.ctx, tunnelCheck) && p.takesRequests.Load(); {
			t.send(nil)
		}
	})
	select {
	case <-t.bell:
		return p.callOn(t.ctx, t)
	case <-t.ctx.Done():
		return errTunnelEnded
	}
}

// takeSegment never waits.
func (p *peer) takeSegment(s *wire.Segment) {
	if t := p.tunnelOf(s); t != nil && t.isReply && len(s.Data) == 0 {
		t.send(nil)
	}
}

// tunnelOf gives a segment to its tunnel, and returns that. It returns nil if there is none any more.
func (p *peer) tunnelOf(s *wire.Segment) *tunnel {
	p.tunnels.mu.Lock()
	defer p.tunnels.mu.Unlock()
	t := p.tunnels.calling
	if !s.IsReply {
		t = p.answeringTunnel(s)
	}
	if t != nil && t.id == s.Tunnel {
		if !s.IsEnd && t.ctx.Err() == nil && s.Number == t.received && t.arrived.Offer(s.Data, 1+len(s.Data)) {
			t.received++
			return t
		}
		t.hangUp()
	}
	if !s.IsReply {
		p.sendSegment(&wire.Segment{Tunnel: s.Tunnel, IsReply: true, IsEnd: true})
	}
	return nil
}

// answeringTunnel needs the lock. A tunnel's first segment opens it, in place of the last.
func (p *peer) answeringTunnel(s *wire.Segment) *tunnel {
	old := p.tunnels.answering
	if s.Number > 0 || p.t.opts.Answer == nil || p.ctx.Err() != nil {
		return old
	}
	if old != nil {
		old.hangUp()
	}
	t := p.newTunnel(s.Tunnel, true)
	p.tunnels.answering = t
	p.t.running.Go(func() {
		defer t.hangUp()
		_ = p.answerOn(t.ctx, t) // The caller opens another.
	})
	return t
}

func (p *peer) sendSegment(s *wire.Segment) {
	p.links[s.Lane()].send(&wire.Message{From: wire.Peer{Node: p.t.opts.Self}, To: p.name, Body: s})
}

func (t *tunnel) send(data []byte) {
	t.peer.tunnels.mu.Lock()
	defer t.peer.tunnels.mu.Unlock()
	t.peer.sendSegment(&wire.Segment{Tunnel: t.id, Number: t.sent, IsReply: t.isReply, Data: data})
	t.sent++
}

func (t *tunnel) Write(b []byte) (int, error) {
	for t.peer.links[wire.ReadLane].outbox.waiting() > tunnelBacklog {
		if !clock.Sleep(t.ctx, backlogCheck) {
			return 0, errTunnelEnded
		}
	}
	t.send(bytes.Clone(b))
	return len(b), nil
}

func (t *tunnel) Read(b []byte) (int, error) {
	for len(t.unread) == 0 {
		var room [1][]byte
		if taken := t.arrived.Take(room[:0], 1); len(taken) > 0 {
			t.unread = taken[0]
			continue
		}
		select {
		case <-t.bell:
		case <-t.ctx.Done():
			return 0, errTunnelEnded
		}
	}
	n := copy(b, t.unread)
	t.unread = t.unread[n:]
	return n, nil
}
