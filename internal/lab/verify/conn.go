package verify

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/tcp"
)

const (
	// replyTimeout outlasts every pause but a long one, so that requests queued at a
	// paused node get their answers recorded.
	replyTimeout = 10 * time.Second
	retryPause   = 100 * time.Millisecond
	maxReplySize = 512 << 20
)

var errGarbled = errors.New("a reply breaks the protocol")

// conn is a plain socket to a node. A client library would hide retries and
// reconnections, and those are part of the history.
type conn struct {
	net.Conn
	in      *bufio.Reader
	release func() bool
}

// dial connects and logs in. The connection closes when ctx ends.
func dial(ctx context.Context, address string, login access.Login) (*conn, error) {
	socket, err := tcp.Dialer{Timeout: replyTimeout, TLS: login.TLS}.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	c := &conn{socket, bufio.NewReader(socket), context.AfterFunc(ctx, func() { _ = socket.Close() })}
	if err := c.logIn(ctx, login); err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

func (c *conn) logIn(ctx context.Context, login access.Login) error {
	if prover := login.Prover(); prover != nil {
		return cmp.Or(c.SetDeadline(time.Now().Add(replyTimeout)), prover.LogInAtPort(ctx, c.Conn.(*tls.Conn)), c.SetDeadline(time.Time{}))
	}
	if login.Password == "" {
		return nil
	}
	if err := c.send([]string{"AUTH", login.User, login.Password}); err != nil {
		return err
	}
	r, err := c.receive()
	if r.isError() {
		return errors.New(r.text)
	}
	return err
}

func (c *conn) close() {
	c.release()
	_ = c.Close() // Whatever was in flight is already counted as unknown.
}

func (c *conn) send(args []string) error { return c.write(appendCommand(nil, args)) }

func appendCommand(out []byte, args []string) []byte {
	out = fmt.Appendf(out, "*%d\r\n", len(args))
	for _, arg := range args {
		out = fmt.Appendf(out, "$%d\r\n%s\r\n", len(arg), arg)
	}
	return out
}

func (c *conn) write(out []byte) error {
	if err := c.SetWriteDeadline(time.Now().Add(replyTimeout)); err != nil {
		return err
	}
	_, err := c.Write(out)
	return err
}

func (c *conn) receive() (reply, error) { return c.receiveWithin(replyTimeout) }

func (c *conn) receiveWithin(limit time.Duration) (reply, error) {
	if err := c.SetReadDeadline(time.Now().Add(limit)); err != nil {
		return reply{}, err
	}
	return readReply(c.in)
}

// reply is one RESP2 value.
type reply struct {
	raw   string
	text  string  // of anything but an array
	items []reply // of an array
}

func (r reply) isError() bool { return strings.HasPrefix(r.raw, "-") }

func (r reply) texts() []string {
	texts := make([]string, len(r.items))
	for i, item := range r.items {
		texts[i] = item.text
	}
	return texts
}

func readReply(in *bufio.Reader) (reply, error) {
	line, err := in.ReadString('\n')
	if err != nil {
		return reply{}, err
	}
	kind, rest := line[0], strings.TrimSuffix(line[1:], "\r\n")
	if kind == '+' || kind == '-' || kind == ':' {
		return reply{raw: line, text: rest}, nil
	}
	size, err := strconv.Atoi(rest)
	switch {
	case err != nil || size > maxReplySize || kind != '$' && kind != '*':
		return reply{}, fmt.Errorf("%w: %q", errGarbled, line)
	case size < 0:
		return reply{raw: line}, nil
	case kind == '$':
		body := make([]byte, size+2)
		_, err := io.ReadFull(in, body)
		return reply{raw: line + string(body), text: string(body[:size])}, err
	}
	raw, items := []byte(line), []reply(nil)
	for range size {
		item, err := readReply(in)
		if err != nil {
			return reply{}, err
		}
		raw, items = append(raw, item.raw...), append(items, item)
	}
	return reply{raw: string(raw), items: items}, nil
}

// caller sends one command at a time, and connects again after a failure.
type caller struct {
	address string
	login   access.Login
	conn    *conn
}

func (c *caller) call(ctx context.Context, args ...string) (r reply, err error) {
	if c.conn == nil {
		if c.conn, err = dial(ctx, c.address, c.login); err != nil {
			return reply{}, err
		}
	}
	if err = c.conn.send(args); err == nil {
		r, err = c.conn.receive()
	}
	if err != nil {
		c.close()
		return reply{}, err
	}
	return r, nil
}

func (c *caller) close() {
	if c.conn != nil {
		c.conn.close()
		c.conn = nil
	}
}
