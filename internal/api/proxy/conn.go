package proxy

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/perchdb/perch/internal/kv"
	"github.com/perchdb/perch/internal/protocol/sequence"
	"github.com/perchdb/perch/internal/resp"
)

// These bounds are a node's.
const (
	// A connection is not read while this much is unanswered.
	maxPending      = 16 << 10
	maxPendingBytes = 16 << 20

	// maxInput leaves room for a command's prefixes and framing.
	maxInput = kv.MaxCommandSize + 64<<10

	// maxUnsent bounds the replies that wait for one client.
	maxUnsent = 64 << 20

	// lingerTime is how long a closing connection's input is discarded.
	lingerTime = 100 * time.Millisecond

	// loginTime is how long a stranger may hold one of the connections.
	loginTime = 30 * time.Second
)

var errNoRoom = errors.New("TRYAGAIN the proxy has no memory to spare for a large command")

// A conn is one application's connection.
//
// Its own goroutine reads commands. Replies come on the goroutines of the Go client and of
// its lines. All take turns under mu, and none holds that while it waits for a socket.
type conn struct {
	proxy  *Proxy
	socket net.Conn
	id     int64
	out    *outbox

	alive context.Context
	kill  context.CancelFunc

	// These belong to the connection's own goroutine.
	in     *inbox
	parser resp.Parser
	args   [][]byte
	multi  multi

	mu           sync.Mutex
	changed      sync.Cond // signalled when commands have ended, or the connection
	pending      int
	pendingBytes int
	tagged       int // of those pending
	unstarted    int // likewise: see sequence.Queue.WithholdsReply
	ending       bool
	received     int  // bytes, ever
	hasInput     bool // some are yet to become a command

	session
	order *sequence.Queue[*request] // of the untagged replies
	lane  *lane                     // of the untagged commands

	// These wait for mu to be let go.
	unsent    []*request
	unflushed []*outbox // of lines
}

func newConn(p *Proxy, socket net.Conn, id int64) *conn {
	c := &conn{proxy: p, socket: socket, id: id, in: newInbox(&p.memory)}
	c.changed.L = &c.mu
	c.hello.Version = resp.V2
	c.alive, c.kill = context.WithCancel(context.Background())
	c.out = newOutbox(&p.memory, socket, c.kill)
	c.order = sequence.New[*request](c, nil, nil)
	c.lane = newLane(c)
	return c
}

// run serves the connection from start to end. It takes no more commands once ctx ends.
func (c *conn) run(ctx context.Context) {
	context.AfterFunc(c.alive, func() {
		_ = c.socket.Close()
		c.mu.Lock()
		defer c.mu.Unlock()
		c.changed.Broadcast()
	})
	defer context.AfterFunc(ctx, func() {
		_ = c.socket.SetReadDeadline(time.Now())
		time.AfterFunc(drainTimeout, c.kill)
	})()
	c.eviction = time.AfterFunc(loginTime, c.evictStranger)
	defer c.eviction.Stop()
	for c.receive() {
	}

	impatience := time.AfterFunc(drainTimeout, c.kill)
	defer impatience.Stop()
	c.mu.Lock()
	c.ending = true
	c.await(func() bool { return c.pending == 0 })
	c.mu.Unlock()
	c.out.drain()
	c.hangUp()
	c.release()
}

// receive reads the socket once, and reports whether to go on.
func (c *conn) receive() bool {
	n, err := c.in.fill(c.socket)
	c.mu.Lock()
	c.received += n
	c.hasInput = true
	for !c.ending && c.Alive() && c.takeNext() {
		c.await(c.hasRoom)
	}
	c.hasInput = len(c.in.unused()) > 0 || c.parser.Skipping()
	goOn := err == nil && !c.ending && c.Alive()
	c.unlockAndFlush()
	return goOn
}

// takeNext reports whether the input had another command.
func (c *conn) takeNext() bool {
	args, err := c.parse(maxInput)
	if err == resp.ErrTooLarge {
		err = kv.ErrTooLarge
	}
	if err == resp.ErrIncomplete && c.in.isFull() {
		if c.isStranger() {
			c.kill() // a stranger gets none of the proxy's memory
		} else if !c.in.grow(maxInput) {
			args, _ = c.parse(len(c.in.buffer))
			err = errNoRoom
		}
	}
	if err == resp.ErrIncomplete {
		return false
	}
	if len(args) > 0 || err != nil {
		c.take(args, err)
	}
	return true
}

func (c *conn) parse(limit int) ([][]byte, error) {
	const keptArgs = 1024
	args, used, err := c.parser.Parse(c.in.unused(), c.args[:0], limit)
	c.in.start += used
	if cap(args) <= keptArgs {
		c.args = args
	}
	return args, err
}

func (c *conn) hasRoom() bool {
	switch {
	case c.order.WithholdsReply() && c.tagged == 0:
		return true
	case c.pending >= maxPending, c.pendingBytes >= maxPendingBytes:
		return false
	}
	return c.pendingBytes < allowance || c.proxy.memory.hasRoom(1)
}

// await is for the connection's own goroutine. It returns early if the connection ends.
func (c *conn) await(ready func() bool) {
	if ready() {
		return
	}
	c.unlockAndFlush()
	c.mu.Lock()
	for !ready() && c.Alive() {
		c.changed.Wait()
	}
}

// unlock lets go of mu, and starts what was left for then. It waits for no socket.
func (c *conn) unlock() {
	c.leave((*outbox).flushAside)
	c.out.flushAside()
}

// unlockAndFlush is unlock for the connection's own goroutine, which had better wait.
func (c *conn) unlockAndFlush() {
	c.leave((*outbox).flush)
	c.out.flush()
}

func (c *conn) leave(flushLine func(*outbox)) {
	if c.Alive() {
		c.order.Advance()
	}
	c.lane.publish()
	unsent, unflushed := c.unsent, c.unflushed
	c.unsent = nil
	c.unflushed = nil
	c.changed.Signal()
	c.mu.Unlock()
	for _, r := range unsent {
		r.upstream.Queue(c.alive, r.command, r)
	}
	for i, r := range unsent {
		if i == 0 || r.upstream != unsent[i-1].upstream {
			r.upstream.Flush()
		}
	}
	for _, line := range unflushed {
		flushLine(line)
	}
}

// hangUp ends the connection. To close it with input unread would reset it, and could take
// the last replies with it.
func (c *conn) hangUp() {
	defer c.kill()
	half, ok := c.socket.(interface{ CloseWrite() error })
	if ok && half.CloseWrite() == nil && c.socket.SetReadDeadline(time.Now().Add(lingerTime)) == nil {
		_, _ = io.Copy(io.Discard, c.socket)
	}
}

// release gives back all that a connection held, once nothing more can reach it.
func (c *conn) release() {
	c.mu.Lock()
	c.proxy.memory.add(-c.pendingBytes)
	c.lane.release()
	c.logOut()
	c.mu.Unlock()
	c.out.drain()
	c.in.release()
}

// Alive implements sequence.Connection.
func (c *conn) Alive() bool { return c.alive.Err() == nil }

// Input implements sequence.Connection.
func (c *conn) Input() (received int, more bool) {
	return c.received, !c.ending && (c.hasInput || hasUnreadBytes(c.socket))
}

// After implements sequence.Connection.
func (c *conn) After(d time.Duration, do func()) {
	time.AfterFunc(d, func() { c.visit(do) })
}

// visit does some work under the lock, unless the connection has ended. It waits for no socket.
func (c *conn) visit(work func()) {
	c.mu.Lock()
	defer c.unlock()
	if c.Alive() {
		work()
	}
}

func hasUnreadBytes(socket net.Conn) (unread bool) {
	if secured, ok := socket.(*tls.Conn); ok {
		socket = secured.NetConn()
	}
	system, ok := socket.(syscall.Conn)
	if !ok {
		return false
	}
	if raw, err := system.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			n, _, _ := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
			unread = n > 0
		})
	}
	return unread
}
