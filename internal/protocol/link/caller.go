package link

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// Timeout ends a call that no peer has answered.
	Timeout = 1200 * time.Millisecond

	// While calls are open, the caller looks at them every tick. If they are many, it allows tickPerCall for each.
	tick        = 2 * time.Millisecond
	tickPerCall = time.Microsecond

	// A call goes to so many peers at most for being late, and may be declined by as many, so that an overload does not multiply itself.
	maxAttempts = 4

	// unfitTime is how long a peer gets no calls of a kind for which it has said that it is Unfit. By then the view knows why.
	unfitTime = 100 * time.Millisecond
)

// Host is what both ends need of their node. Any goroutine may call these.
type Host struct {
	Views   *Views
	Clock   func() wire.Time
	Applied func() wire.Slot

	// After calls do later, on any goroutine.
	After func(d time.Duration, do func())
}

// A Task is the purpose of a Call. Its methods run under the caller's lock, so they must neither block nor start a call.
type Task interface {
	// Suits reports whether a peer should be able to answer.
	Suits(*View, *Peer) bool

	// End is called once, with Answered, Failed or Returned.
	End(status Status, reply []byte)
}

// A Call is one question, for whichever peer answers it.
type Call struct {
	Task Task
	Kind Kind
	Body []byte

	// Order may be nil. IsAhead is for a call that is started before the earlier replies of its Order have been consumed.
	Order   *Order
	IsAhead bool

	// Hedge, unless zero, is how soon a peer should answer, beyond its round trip. After that it counts as late
	// for this call, even if it answers others. It is not for calls of an Order.
	Hedge time.Duration

	// SparesVoters prefers any reader that is as near.
	SparesVoters bool

	// Deadline is on the monotonic clock. Zero means a Timeout after the start.
	Deadline time.Duration

	id       uint64        // zero once it has ended
	peer     *peer         // the last that it was sent to
	waited   time.Duration // for that one, in ticks
	attempts int
	declined []*peer
}

// A Caller is a node's asking end of all its links. Any goroutine may use it.
//
// A peer is late if it owes a frame for longer than its round trip. The time is counted in ticks, so a pause of this node
// makes nobody late. A call goes to a second peer as soon as that promises an earlier answer. The first peer's answer still
// counts, unless the call is of an Order.
type Caller struct {
	host Host

	mu      sync.Mutex
	peers   map[wire.NodeID]*peer
	view    *View
	listed  []*peer // those of view.Peers
	open    map[uint64]*Call
	calls   []*Call // all that are open, and some that have ended
	lastID  uint64
	turn    int // see choose
	isTimed bool
	counts  Counts
}

// Counts are since the start.
type Counts struct {
	Sent  [Kinds]uint64 // calls that went to any peer
	Open  int           // calls, just now
	Moved uint64        // times that a call went to a further one
}

type peer struct {
	*Peer // nil unless it is in the view
	line  *Line

	open       int // calls whose peer it is
	unfitUntil [Kinds]time.Duration
}

// A Line is one connection to a peer, at the caller's end.
type Line struct {
	caller *Caller
	peer   *peer
	wake   func()

	unsent      []attempt
	wantsPing   bool
	sent, acked uint64        // numbers of frames
	silence     time.Duration // for which it has owed a frame, in ticks
	usualDelay  time.Duration // beyond the round trip: see hear
}

type attempt struct {
	call *Call
	id   uint64
}

// NewCaller returns a caller with no connections.
func NewCaller(host Host) *Caller {
	return &Caller{host: host, peers: map[wire.NodeID]*peer{}, open: map[uint64]*Call{}}
}

// Start returns at once. The call may have ended by then.
func (c *Caller) Start(call *Call) {
	now := c.host.Clock().Mono
	c.mu.Lock()
	defer c.mu.Unlock()
	c.loadView()
	call.Deadline = cmp.Or(call.Deadline, now+Timeout)
	var to *peer
	if call.Order != nil {
		to = c.joinOrder(call, now)
	} else {
		to, _ = c.choose(call, now)
	}
	switch {
	case to != nil:
		c.counts.Sent[call.Kind]++
		c.calls = append(c.calls, call)
		c.send(call, to)
		c.keepTime()
	case call.IsAhead:
		call.Task.End(Returned, nil)
	default:
		call.Task.End(Failed, nil)
	}
}

// CanAsk reports whether a call would be sent just now.
func (c *Caller) CanAsk(call *Call) bool {
	now := c.host.Clock().Mono
	c.mu.Lock()
	defer c.mu.Unlock()
	c.loadView()
	to, _ := c.choose(call, now)
	return to != nil
}

// Counts returns them.
func (c *Caller) Counts() Counts {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.counts.Open = len(c.open)
	return c.counts
}

func (c *Caller) loadView() {
	view := c.host.Views.Load()
	if view == c.view {
		return
	}
	for _, p := range c.listed {
		p.Peer = nil
	}
	c.view, c.listed = view, c.listed[:0]
	for i := range view.Peers {
		p := c.peerNamed(view.Peers[i].Node)
		p.Peer = &view.Peers[i]
		c.listed = append(c.listed, p)
	}
}

func (c *Caller) peerNamed(name wire.NodeID) *peer {
	if c.peers[name] == nil {
		c.peers[name] = &peer{}
	}
	return c.peers[name]
}

// send makes an attempt. A call of an Order gets a new id for each, which voids the replies to the earlier ones.
func (c *Caller) send(call *Call, to *peer) {
	if call.peer != nil {
		call.peer.open--
		c.counts.Moved++
	}
	if call.id == 0 || call.Order != nil {
		delete(c.open, call.id)
		c.lastID++
		call.id = c.lastID
		c.open[call.id] = call
	}
	call.peer, call.waited = to, 0
	call.attempts++
	to.open++
	l := to.line
	if l.unsent = append(l.unsent, attempt{call, call.id}); len(l.unsent) == 1 {
		l.wake()
	}
}

func (c *Caller) end(call *Call, status Status, reply []byte) {
	delete(c.open, call.id)
	call.id = 0
	call.peer.open--
	call.Task.End(status, reply)
}

// fail gives a call up, and returns those behind it.
func (c *Caller) fail(call *Call, status Status) {
	if call.Order != nil {
		c.breakOrder(call.Order, 0, status)
	} else {
		c.end(call, status, nil)
	}
}

// move sends a call to another peer, with those behind it. If that is nil, the call fails.
func (c *Caller) move(call *Call, to *peer) {
	switch {
	case to == nil:
		c.fail(call, Failed)
	case call.Order != nil:
		c.moveOrder(call.Order, to)
	default:
		c.send(call, to)
	}
}

func (c *Caller) keepTime() {
	if c.isTimed || len(c.open) == 0 {
		return
	}
	c.isTimed = true
	interval := max(tick, time.Duration(len(c.open))*tickPerCall)
	c.host.After(interval, func() { c.tick(interval) })
}

func (c *Caller) tick(interval time.Duration) {
	now := c.host.Clock().Mono
	c.mu.Lock()
	defer c.mu.Unlock()
	c.loadView()
	for _, p := range c.listed {
		if p.line != nil {
			p.line.tick(interval)
		}
	}
	c.calls = slices.DeleteFunc(c.calls, func(call *Call) bool {
		if call.id != 0 && call.isFirst() {
			call.waited += interval
			c.review(call, now)
		}
		return call.id == 0
	})
	c.isTimed = false
	c.keepTime()
}

// tick sees to it that a peer with open calls always owes a frame. A read may be held there for long, so only that shows a freeze.
func (l *Line) tick(interval time.Duration) {
	l.usualDelay -= l.usualDelay * min(interval, delayMemory) / delayMemory
	switch {
	case l.acked < l.sent || len(l.unsent) > 0 || l.wantsPing:
		l.silence += interval
	case l.peer.open > 0:
		l.wantsPing = true
		l.wake()
	}
	if l.peer.open == 0 {
		l.unsent = nil
	}
}

func (c *Caller) review(call *Call, now time.Duration) {
	switch p := call.peer; {
	case now >= call.Deadline:
		c.fail(call, Failed)
	case !p.isReachable():
		c.moveOn(call, now)
	case p.waitOf(call) > p.RoundTrip:
		if to := c.betterPeer(call, now); to != nil {
			c.move(call, to)
		}
	}
}

// moveOn is for a call that its peer will not answer.
func (c *Caller) moveOn(call *Call, now time.Duration) {
	call.declined = append(call.declined, call.peer)
	to, _ := c.choose(call, now)
	c.move(call, to)
}

// Connect takes a new connection to a peer, in place of any other. The host must call Take soon after each call of wake, which must not block.
func (c *Caller) Connect(name wire.NodeID, wake func()) *Line {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.peerNamed(name)
	c.disconnect(p)
	p.line = &Line{caller: c, peer: p, wake: wake}
	return p.line
}

// Close says that the connection has ended.
func (l *Line) Close() {
	c := l.caller
	c.mu.Lock()
	defer c.mu.Unlock()
	if l.peer.line == l {
		c.disconnect(l.peer)
	}
}

// disconnect moves all of a peer's calls, so that no stream spans two connections.
func (c *Caller) disconnect(p *peer) {
	p.line = nil
	c.loadView()
	now := c.host.Clock().Mono
	for _, call := range c.calls {
		if call.id != 0 && call.peer == p && call.isFirst() {
			c.moveOn(call, now)
		}
	}
}

// Take appends the next frame, if there is one. The host calls it until there is none.
func (l *Line) Take(dst []byte) (_ []byte, found bool) {
	c := l.caller
	applied := c.host.Applied()
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(l.unsent) == 0 && !l.wantsPing {
		return dst, false
	}
	l.sent++
	l.wantsPing = false
	limit := len(dst) + maxFrame
	dst = appendHeader(dst, header{l.sent, c.host.Views.Load().Stamp(applied)})
	taken := 0
	for ; taken < len(l.unsent) && len(dst) < limit; taken++ {
		if a := l.unsent[taken]; a.id == a.call.id {
			dst = appendRequest(dst, a.call.request())
		}
	}
	l.unsent = slices.Delete(l.unsent, 0, taken)
	return dst, true
}

func (call *Call) request() Request {
	r := Request{ID: call.id, Kind: call.Kind, Body: call.Body, IsAhead: call.IsAhead}
	if call.Order != nil {
		r.Stream = call.Order.stream
	}
	return r
}

// Receive takes a frame of replies, and keeps it.
func (l *Line) Receive(frame []byte) error {
	c := l.caller
	now, applied := c.host.Clock().Mono, c.host.Applied()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.loadView()
	in := Cursor{Rest: frame}
	h := in.header()
	l.acked = h.number
	l.hear()
	isOfOwnLog := c.view.Agrees(h.Stamp, applied) && l.peer.Peer != nil
	for len(in.Rest) > 0 {
		r := in.reply()
		if !isOfOwnLog {
			r.status = Unfit
		}
		if call := c.open[r.id]; call != nil && !in.IsGarbled {
			c.onReply(l.peer, call, r, now)
		}
	}
	if in.IsGarbled {
		return ErrGarbled
	}
	return nil
}

func (c *Caller) onReply(from *peer, call *Call, r reply, now time.Duration) {
	if r.status == Unfit {
		from.unfitUntil[call.Kind] = now + unfitTime
	}
	switch {
	case !call.isFirst(): // The peer has not kept the order.
		c.moveOn(call.Order.calls[0], now)
	case r.status == Answered:
		call.Order.removeFirst()
		c.end(call, Answered, r.body)
	case from != call.peer:
		call.declined = append(call.declined, from)
	case r.status == Declined, r.status == Unfit:
		c.moveOn(call, now)
	case r.status == Returned && call.IsAhead:
		c.fail(call, Returned)
	default:
		c.fail(call, Failed)
	}
}
