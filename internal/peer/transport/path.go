package transport

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/codec"
	"github.com/perchdb/perch/internal/peer/datagram"
	"github.com/perchdb/perch/internal/sys/udp"
	"github.com/perchdb/perch/internal/wire"
)

// blockedAfter is how long UDP may stay silent once the peer has answered over TCP.
const blockedAfter = 150 * time.Millisecond

// A path is the way to a peer of another region over UDP.
//
// Each half lives as long as the control connection whose hello carried its secret. While the
// path works it takes the messages from the links' queues, and their connections stay idle.
//
// When it stops working, the peer may be frozen or cut off, and TCP would do no better. So the
// path only asks a question over TCP. If that is answered while UDP stays silent, UDP is blocked,
// and the links take over until probes get through again. Messages that were on their way at
// either change may be late or lost, as when a connection breaks.
type path struct {
	peer *peer
	pump *pump

	inUse   atomic.Bool
	hasNews atomic.Bool
	due     atomic.Int64 // when the pump must next call flush, if there is no news

	mu    sync.Mutex
	state *datagram.Path
	out   *outHalf // nil if there is none
	in    *inHalf

	// draining says that a goroutine has taken over a lane's delivery. See deliver.
	draining [transferLane + 1]bool

	// These belong to the pump's sending goroutine.
	batch    datagram.Batch
	messages []*wire.Message
}

// An outHalf is what starts afresh with each secret of this node's.
type outHalf struct {
	to       netip.AddrPort
	encoders [messageLanes]codec.Stream // for the pump's sending goroutine alone
	transfer *outTransfer               // the snapshot being sent, if any

	question   byte // numbers the questions asked over TCP
	asked      bool // since the path came into doubt
	answeredAt time.Duration
}

func newPath(p *peer) *path {
	return &path{peer: p, pump: p.t.pump, state: datagram.NewPath(datagramLanes)}
}

func (p *path) dueAt() time.Duration { return time.Duration(p.due.Load()) }

// wake has the pump call flush soon.
func (p *path) wake() {
	if !p.hasNews.Swap(true) {
		p.pump.bell.Ring()
	}
}

// startSending gives the path its sending half, until stop is called.
func (p *path) startSending(secret datagram.Secret, to netip.AddrPort) (stop func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.state.StartSending(secret, p.pump.now())
	p.out = &outHalf{to: to}
	p.pump.addSender(p)
	p.hasNews.Store(true)
	p.pump.bell.Ring()
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.pump.removeSender(p)
		p.state.StopSending()
		p.noteUse()
		p.out = nil
	}
}

// flush returns the datagrams that are due. They are valid until the next call.
func (p *path) flush() udp.Run {
	p.mu.Lock()
	defer p.mu.Unlock()
	out := p.out
	if out == nil {
		return udp.Run{}
	}
	p.resolveDoubt()
	p.noteUse()
	for _, l := range p.peer.links {
		p.takeMessages(out, l)
	}
	p.takeTransfer()
	p.batch.Reset()
	p.state.Flush(p.pump.now(), &p.batch)
	p.due.Store(int64(p.nextDue()))
	p.peer.sent.Add(uint64(len(p.batch.Data)))
	return udp.Run{To: out.to, Data: p.batch.Data, Sizes: p.batch.Sizes}
}

// nextDue returns when flush has something to do. The caller holds p.mu.
func (p *path) nextDue() time.Duration {
	now := p.pump.now()
	if p.state.Works() != p.inUse.Load() {
		return now
	}
	for _, l := range p.peer.links {
		if p.state.Wants(int(l.lane)) && !l.queue.IsEmpty() {
			return now
		}
	}
	if p.state.Wants(int(transferLane)) && p.out.transfer != nil && !p.out.transfer.frames.IsEmpty() {
		return now
	}
	return p.state.Due(now)
}

// takeMessages moves a batch from a link's queue to its lane. It lets go of p.mu meanwhile,
// since encoding may take milliseconds.
func (p *path) takeMessages(out *outHalf, l *link) {
	if !p.state.Wants(int(l.lane)) {
		return
	}
	p.messages = l.queue.Take(p.messages[:0], writeBatch)
	if len(p.messages) == 0 {
		return
	}
	defer p.peer.unwritten.Add(-int64(len(p.messages)))
	encoder := &out.encoders[l.lane]
	before := *encoder
	p.mu.Unlock()
	data := l.encode(nil, encoder, p.messages)
	clear(p.messages)
	p.mu.Lock()
	switch {
	case p.out != out:
	case l.lane == wire.ControlLane && encoder.Equal(&before):
		// A report or a grant stands for those before it, so it need not wait for one that was lost.
		p.state.WriteUnordered(int(l.lane), data)
	default:
		p.state.Write(int(l.lane), data)
	}
}

// resolveDoubt gives the path up if the peer can be reached only over TCP. The caller holds p.mu.
func (p *path) resolveDoubt() {
	switch out, now := p.out, p.pump.now(); {
	case !p.state.InDoubt(now):
		out.asked = false
	case !out.asked:
		out.question++
		out.asked = true
		out.answeredAt = datagram.Never
		p.peer.links[wire.ControlLane].ask(out.question)
	case now-blockedAfter > out.answeredAt:
		p.peer.log.Warn("UDP does not reach a peer, though TCP does: falling back to TCP, where a lost packet delays writes")
		p.state.Abandon(now)
	}
}

// noteAnswer takes the peer's answer to a question.
func (p *path) noteAnswer(question byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.out != nil && p.out.question == question {
		p.out.answeredAt = p.pump.now()
	}
}

// noteUse hands the queues to the path or to the links. The caller holds p.mu.
func (p *path) noteUse() {
	works := p.state.Works()
	if p.inUse.Swap(works) == works {
		return
	}
	if works {
		p.peer.log.Info("reaching a peer over UDP")
		return
	}
	for _, l := range p.peer.links {
		l.queued.Ring()
	}
	if t := p.out.transfer; t != nil {
		t.hangUp()
	}
}

// isWriting reports whether the peer is still taking messages that it has been sent.
func (p *path) isWriting() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for lane := range messageLanes {
		if p.state.Unacknowledged(int(lane)) > 0 {
			return p.state.Works() && !p.state.InDoubt(p.pump.now())
		}
	}
	return false
}

func (p *path) congestion() datagram.Congestion {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.state.Congestion(int(wire.LogLane), p.pump.now())
}

func (p *path) view() datagram.View {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.state.View()
}

// startReceiving gives the path its receiving half, until ctx ends. It calls fail if the peer
// sends something wrong.
func (p *path) startReceiving(ctx context.Context, secret datagram.Secret, fail func(error)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if ctx.Err() != nil || !p.pump.addReceiver(secret.Session(), p) {
		return
	}
	in := newInHalf(p, fail)
	p.in = in
	p.state.StartReceiving(secret)
	context.AfterFunc(ctx, func() {
		p.pump.removeReceiver(secret.Session())
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.in == in {
			p.in = nil
			p.state.StopReceiving()
		}
	})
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
		if p.state.Ready(int(lane)) && !p.draining[lane] {
			p.deliver(lane)
		}
	}
	if p.out == nil {
		return
	}
	if due := p.nextDue(); due < p.dueAt() {
		p.due.Store(int64(due))
		p.pump.bell.Ring()
	}
}
