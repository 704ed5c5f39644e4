package wan

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/lab/geo"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/sys/udp"
)

const (
	// window bounds what one direction of a connection holds. Beyond it the
	// sender blocks. It allows 200 MB/s over a 300 ms round trip.
	window = 32 << 20

	// segmentCost is charged to the window for each segment, besides its data, so
	// that the number of segments is bounded too.
	segmentCost = 64

	// Segments are read straight into blocks, and so are never copied.
	blockSize = 64 << 10

	// These are TCP's usual figures on Linux and Ethernet.
	packetSize = 1448
	minRTO     = 200 * time.Millisecond

	// abandonAfter ends a connection that stays half open or half closed, so that
	// a node's attempts do not pile up behind a long cut.
	abandonAfter = 30 * time.Second
)

// startProxies opens a port for each route. So the port tells who is calling whom, and the network
// need not understand a byte of what they say.
func (n *Network) startProxies(ctx context.Context, nodes []config.Node) error {
	for _, node := range nodes {
		n.addresses[Route{node.Name, node.Name}] = node.Peer
	}
	sockets := map[Route]*udp.Socket{}
	for r, out := range n.links {
		l, conn, err := listenTwice()
		if err != nil {
			return err
		}
		socket, err := udp.New(conn, maxDatagram)
		if err != nil {
			return errors.Join(err, l.Close())
		}
		context.AfterFunc(ctx, func() { _ = socket.Close() })
		sockets[r] = socket
		n.addresses[r] = l.Addr().String()
		p := proxy{target: n.addresses[Route{r.To, r.To}], out: out, back: n.links[r.Back()]}
		n.running.Go(func() { p.serve(ctx, l) })
	}
	for r, out := range n.links {
		target, _ := netip.ParseAddrPort(n.addresses[Route{r.To, r.To}]) // any other address gets no datagrams
		relay := &relay{in: sockets[r], out: sockets[r.Back()], target: target, link: out}
		n.running.Go(func() { relay.serve(ctx) })
	}
	return nil
}

// listenTwice finds a port number that is free for both TCP and UDP.
func listenTwice() (l net.Listener, socket *net.UDPConn, err error) {
	for range 100 {
		if l, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
			break
		}
		if socket, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(l.Addr().(*net.TCPAddr).AddrPort())); err == nil {
			break
		}
		_ = l.Close()
	}
	return l, socket, err
}

// Distant returns an address through which target seems to lie in one region, as seen from
// another. It lasts until ctx ends. It puts other systems under the same distances as Proxies do.
func Distant(ctx context.Context, g *geo.Geography, from, to, target string) (string, error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	go proxy{target: target, out: newLink(g, from, to, new(trunk)), back: newLink(g, to, from, new(trunk))}.serve(ctx, l)
	return l.Addr().String(), nil
}

// A proxy carries the connections that one node opens to another.
type proxy struct {
	target    string
	out, back *link
}

func (p proxy) serve(ctx context.Context, l net.Listener) {
	context.AfterFunc(ctx, func() { _ = l.Close() })
	var wg sync.WaitGroup
	defer wg.Wait()
	for {
		if caller, err := l.Accept(); err == nil {
			wg.Go(func() { p.carry(ctx, caller.(*net.TCPConn)) })
		} else if !clock.Sleep(ctx, 10*time.Millisecond) { // out of descriptors, perhaps
			return
		}
	}
}

// carry runs one connection until both of its directions have ended.
func (p proxy) carry(ctx context.Context, caller *net.TCPConn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = caller.Close() })
	callee := p.connect(ctx)
	if callee == nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = callee.Close() })
	ended := make(chan struct{}, 2)
	for _, s := range []*stream{newStream(caller, callee, p.out, p.back), newStream(callee, caller, p.back, p.out)} {
		go s.receive()
		go func() {
			s.deliver(ctx)
			ended <- struct{}{}
		}()
	}
	<-ended
	defer time.AfterFunc(abandonAfter, cancel).Stop()
	<-ended
}

// connect takes the round trip that TCP's handshake would. The caller's own
// connect has already succeeded, so where a real one would hang, the caller
// meets silence, and where it would be refused, a closed connection.
func (p proxy) connect(ctx context.Context) *net.TCPConn {
	ctx, cancel := context.WithTimeout(ctx, abandonAfter)
	defer cancel()
	if !clock.Sleep(ctx, p.out.Load().oneWay()+p.back.Load().oneWay()) || !p.out.awaitOpen(ctx) {
		return nil
	}
	callee, err := new(net.Dialer).DialContext(ctx, "tcp", p.target)
	if err != nil {
		p.back.awaitOpen(ctx) // a refusal is news, and must not cross a cut
		return nil
	}
	return callee.(*net.TCPConn)
}

// A stream is one direction of a connection. One goroutine reads segments and
// stamps each with its time of arrival; another writes them when that comes.
//
// Each stamp is drawn from the moment of reading, so neither jitter nor a late
// wake-up adds to the next segment's delay. Segments leave in order, so a late
// one holds up those behind it, as in TCP. The end of the stream is a segment
// like any other: it takes its time, and waits behind a cut.
type stream struct {
	src, dst   *net.TCPConn
	link, back *link

	mu      sync.Mutex
	changed sync.Cond // of the fields below
	queue   []segment
	held    int // the cost of the queue; at most window plus one segment
	closed  bool
}

type segment struct {
	data []byte // nil for the end of the stream
	due  time.Time
}

func newStream(src, dst *net.TCPConn, link, back *link) *stream {
	s := &stream{src: src, dst: dst, link: link, back: back}
	s.changed.L = &s.mu
	return s
}

func (s *stream) receive() {
	var block []byte
	for {
		if len(block) < 2*packetSize {
			block = make([]byte, blockSize)
		}
		n, err := s.src.Read(block)
		var late time.Duration
		if s.link.losesAnyOf(n) {
			n, late, err = s.retransmit(block, n)
		}
		late = max(late, s.link.holdsAnyOf(n))
		departure, wait := s.link.enqueue(n)
		due := s.link.arrival(&s.link.Load().Conditions, departure).Add(late)
		if n > 0 && !s.push(segment{block[:n], due}) {
			return
		}
		if err != nil {
			s.push(segment{nil, due})
			return
		}
		block = block[n:]
		time.Sleep(wait)
	}
}

// retransmit recovers from a loss in block[:n] as TCP would. The sender learns
// of it one round trip after it next sends anything or, if it sends nothing,
// one round trip after minRTO. So this waits for more data, which joins the
// segment, and returns how much later than usual the segment then arrives.
// The shrinking of the congestion window is not emulated.
func (s *stream) retransmit(block []byte, n int) (total int, late time.Duration, err error) {
	if n <= packetSize {
		_ = s.src.SetReadDeadline(time.Now().Add(minRTO)) // if it is closed, Read says so
		var more int
		if more, err = s.src.Read(block[n:]); errors.Is(err, os.ErrDeadlineExceeded) {
			err = nil
		}
		_ = s.src.SetReadDeadline(time.Time{})
		n += more
	}
	c := s.link.Load()
	roundTrip := c.oneWay() + s.back.Load().oneWay()
	late = roundTrip
	for chance(c.Loss) { // the second copy may be lost too
		late += roundTrip + minRTO
	}
	return n, late, err
}

// push waits for room in the window. It reports false once the stream is closed.
func (s *stream) push(seg segment) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.held >= window && !s.closed {
		s.changed.Wait()
	}
	s.queue = append(s.queue, seg)
	s.held += len(seg.data) + segmentCost
	s.changed.Broadcast()
	return !s.closed
}

// deliver returns at the end of the stream, when dst fails, or when ctx ends.
func (s *stream) deliver(ctx context.Context) {
	context.AfterFunc(ctx, s.close)
	alarm, err := newAlarm(ctx)
	for end := false; err == nil && !end; {
		due, ok := s.next()
		if !ok || !alarm.sleepUntil(due) || !s.link.awaitOpen(ctx) {
			return
		}
		var batch net.Buffers
		batch, end = s.popDue(time.Now())
		_, err = batch.WriteTo(s.dst)
	}
	_ = s.dst.CloseWrite() // fails only if dst is gone, and then needs no telling
}

// next waits for a segment, and returns when it is due.
func (s *stream) next() (due time.Time, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.queue) == 0 && !s.closed {
		s.changed.Wait()
	}
	if s.closed {
		return due, false
	}
	return s.queue[0].due, true
}

// popDue takes at most a block's worth beyond its first segment, so that a cut
// soon stops even a backlog, and little is held outside the window.
func (s *stream) popDue(now time.Time) (batch net.Buffers, end bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for floor := s.held - blockSize; len(s.queue) > 0 && !s.queue[0].due.After(now) && s.held >= floor; {
		data := s.queue[0].data
		s.queue[0], s.queue = segment{}, s.queue[1:]
		s.held -= len(data) + segmentCost
		batch, end = append(batch, data), data == nil
	}
	s.changed.Broadcast()
	return batch, end
}

func (s *stream) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	s.changed.Broadcast()
}

func packetsIn(bytes int) int { return (bytes + packetSize - 1) / packetSize }

// losesAnyOf draws whether any packet is lost, of so many bytes that are sent now.
func (l *link) losesAnyOf(bytes int) bool {
	c := &l.Load().Conditions
	l.mu.Lock()
	defer l.mu.Unlock()
	if rand.Float64() < math.Pow(1-c.Loss, float64(packetsIn(bytes))) && !l.isOut(c, time.Now()) {
		return false
	}
	l.sent.lost.Add(1)
	return true
}

// holdsAnyOf draws for how long so many bytes wait for a packet of theirs that others have passed.
func (l *link) holdsAnyOf(bytes int) time.Duration {
	c := l.Load()
	if chance(1 - math.Pow(1-c.Reorder, float64(packetsIn(bytes)))) {
		return c.ReorderBy
	}
	return 0
}

// enqueue returns when bytes of a stream that are sent now will have left the trunk's queue. They
// are never dropped. Instead their sender must wait, as TCP would learn to, until the queue is only
// half full.
func (l *link) enqueue(bytes int) (departure time.Time, wait time.Duration) {
	c := &l.Load().Conditions
	l.sent.add(packetsIn(bytes), bytes)
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	departure = l.serialize(c, now, bytes)
	return departure, departure.Sub(now) - c.Queue/2
}

// awaitOpen returns when the link is not cut, or false if ctx ends first. What
// a cut has held up must still make the trip, so that time is included.
func (l *link) awaitOpen(ctx context.Context) bool {
	for c := l.Load(); c.Cut; c = l.Load() {
		select {
		case <-c.healed:
		case <-ctx.Done():
			return false
		}
		if !clock.Sleep(ctx, l.Load().oneWay()) {
			return false
		}
	}
	return true
}
