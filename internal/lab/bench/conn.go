package bench

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/poll"
	"github.com/perchdb/perch/internal/sys/tcp"
)

const (
	// dialTimeout covers the TLS handshake and AUTH, which a node does only a few of at a time.
	dialTimeout = 10 * time.Second
	redialDelay = 100 * time.Millisecond
)

var errUnaskedReply = errors.New("a reply to no request")

// A conn is a connection in the plain Redis protocol, dialled again whenever it breaks.
//
// Replies come in the order of their requests, so it keeps a queue of those that are unanswered.
// A request that times out fails, but keeps its place in the queue, so that its late reply
// is not taken for the next one's. Nothing is ever sent twice.
type conn struct {
	addr  string
	opts  *client.Options
	limit int    // of unanswered requests
	idle  func() // if set, is called after connecting and after each reply

	reactor poll.Reactor // if set, it takes the replies

	// sending is taken before mu. It is a lock of its own so that replies do not
	// wait for a system call that writes.
	sending   sync.Mutex
	socket    net.Conn // nil while the connection is down
	unwritten []byte

	mu         sync.Mutex
	unanswered fifo[*request]
	abandoned  int // requests that have timed out; their replies come before those of unanswered
}

// add puts a request in the next packet. If that fails, the request is still the caller's.
func (c *conn) add(r *request) error {
	c.sending.Lock()
	defer c.sending.Unlock()
	if c.socket == nil {
		return client.ErrUnavailable
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.abandoned+c.unanswered.count >= c.limit {
		return client.ErrOverloaded
	}
	c.unwritten = append(c.unwritten, r.encoded...)
	c.unanswered.push(r)
	return nil
}

func (c *conn) flush() {
	c.sending.Lock()
	defer c.sending.Unlock()
	if len(c.unwritten) == 0 {
		return
	}
	if _, err := c.socket.Write(c.unwritten); err != nil {
		_ = c.socket.Close() // which ends serve
	}
	c.unwritten = c.unwritten[:0]
}

// run keeps the connection up until ctx ends. It reports once, on the first try.
func (c *conn) run(ctx context.Context, report func(error)) {
	var once sync.Once
	for {
		err := c.serve(ctx, func() { once.Do(func() { report(nil) }) })
		err = fmt.Errorf("node at %s: %w", c.addr, err)
		once.Do(func() { report(err) })
		c.drop(err)
		if sleep(ctx, redialDelay) != nil {
			return
		}
	}
}

// serve connects, calls ready, and hands out replies until the socket fails.
func (c *conn) serve(ctx context.Context, ready func()) error {
	raw, err := tcp.Dialer{Timeout: dialTimeout}.Dial(ctx, c.addr)
	if err != nil {
		return err
	}
	spooled, lender, err := c.spool(raw.(*net.TCPConn))
	if err != nil {
		return errors.Join(err, raw.Close())
	}
	hangUp := func() { _ = spooled.Close() }
	defer hangUp()
	defer context.AfterFunc(ctx, hangUp)()
	socket := c.secure(spooled)
	replies := client.NewReplyReader(socket)
	if err := c.greet(ctx, socket, replies); err != nil {
		return err
	}
	c.sending.Lock()
	c.socket = socket
	c.sending.Unlock()
	c.noteIdle()
	ready()
	in := &intake{conn: c, replies: replies}
	if lender != nil {
		lender.HurryReads(true)
	}
	for in.Receive() {
		if err := lender.Lend(in); err != nil {
			return err
		}
	}
	return in.failure
}

// An intake hands out a connection's replies. It is a poll.Guest.
type intake struct {
	conn    *conn
	replies *client.ReplyReader
	failure error
}

// Receive returns true when a hurried socket is empty, and false when any has failed.
func (in *intake) Receive() bool {
	for in.failure == nil {
		switch err := in.conn.receive(in.replies); err {
		case nil:
			in.conn.noteIdle()
		case poll.ErrEmpty: // The reader keeps any part of a reply.
			return true
		default:
			in.failure = err
		}
	}
	return false
}

func (*intake) Send() {}

func (c *conn) noteIdle() {
	if c.idle != nil {
		c.idle()
	}
}

// spool returns a lender too, if there is a reactor.
func (c *conn) spool(tcp *net.TCPConn) (*spool, poll.Lender, error) {
	if c.reactor == nil {
		s, err := newSpool(tcp)
		return s, nil, err
	}
	lender, err := c.reactor.Adopt(tcp)
	if err != nil {
		return nil, nil, err
	}
	return spoolOn(lender, lender), lender, nil
}

func (c *conn) secure(socket net.Conn) net.Conn {
	if c.opts.TLS == nil {
		return socket
	}
	config := c.opts.TLS.Clone()
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(c.addr) // it has just been dialled
	}
	return tls.Client(socket, config)
}

// greet logs in and sends PING. That shows whether a node has room for the connection, and tells an edge that this is no bulk load.
func (c *conn) greet(ctx context.Context, socket net.Conn, replies *client.ReplyReader) error {
	if err := socket.SetDeadline(time.Now().Add(dialTimeout)); err != nil {
		return err
	}
	login := access.Login{User: c.opts.Username, Password: c.opts.Password, TLS: c.opts.TLS, SendPassword: c.opts.SendPassword}
	var err error
	if prover := login.Prover(); prover != nil {
		err = prover.LogInAtPort(ctx, socket.(*tls.Conn))
	} else if c.opts.Password != "" {
		cmd := new(client.Command).Reset("AUTH")
		if c.opts.Username != "" {
			cmd.AddString(c.opts.Username)
		}
		err = ask(socket, replies, cmd.AddString(c.opts.Password))
	}
	if err != nil {
		return err
	}
	return cmp.Or(ask(socket, replies, new(client.Command).Reset("PING")), socket.SetDeadline(time.Time{}))
}

func ask(socket net.Conn, replies *client.ReplyReader, cmd *client.Command) error {
	if _, err := socket.Write(cmd.AppendTo(nil)); err != nil {
		return err
	}
	reply, err := replies.Next()
	if err != nil {
		return err
	}
	if reply.Kind == client.Error {
		return client.ServerError(reply.Bytes)
	}
	return nil
}

// receive reads one reply and gives it to the oldest request.
func (c *conn) receive(replies *client.ReplyReader) error {
	reply, err := replies.Next()
	if err != nil {
		return err
	}
	r, err := c.takeOldest()
	if r == nil {
		return err
	}
	if reply.Kind != client.Error {
		r.Handle(reply, nil)
		return nil
	}
	refusal := client.ServerError(reply.Bytes)
	if refusal.Code() == "UNKNOWN" {
		r.lose(refusal)
	} else {
		r.Handle(client.Reply{}, refusal)
	}
	return nil
}

// takeOldest returns no request if the oldest has timed out.
func (c *conn) takeOldest() (*request, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.abandoned > 0 {
		c.abandoned--
		return nil, nil
	}
	if c.unanswered.count == 0 {
		return nil, errUnaskedReply
	}
	return c.unanswered.pop(), nil
}

// drop marks the connection down and fails its requests.
func (c *conn) drop(cause error) {
	c.sending.Lock()
	c.mu.Lock()
	orphans := c.unanswered
	c.unanswered = fifo[*request]{}
	c.abandoned = 0
	c.socket = nil
	c.unwritten = nil
	c.mu.Unlock()
	c.sending.Unlock()
	for orphans.count > 0 {
		orphans.pop().lose(cause)
	}
}

// expire fails the requests that were begun before cutoff.
func (c *conn) expire(cutoff instant) {
	c.mu.Lock()
	expired := takeOlder(&c.unanswered, cutoff)
	c.abandoned += len(expired)
	c.mu.Unlock()
	for _, r := range expired {
		r.lose(context.DeadlineExceeded)
	}
}

func takeOlder(q *fifo[*request], cutoff instant) (older []*request) {
	for q.count > 0 && (*q.at(0)).sent < cutoff {
		older = append(older, q.pop())
	}
	return older
}
