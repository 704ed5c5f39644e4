package server

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/admission"
)

// lateSocket keeps back the increments of a pipeline until the commands before them have been answered.
// No pause at the server can outlast that.
type lateSocket struct {
	net.Conn
	in *bufio.Reader
}

func (s lateSocket) Read(p []byte) (int, error) { return s.in.Read(p) }

func (s lateSocket) Write(p []byte) (int, error) {
	cut := bytes.Index(p, packet("incr coins"))
	if cut <= 0 {
		return s.Conn.Write(p)
	}
	if _, err := s.Conn.Write(p[:cut]); err != nil {
		return 0, err
	}
	if _, err := s.in.Peek(1); err != nil {
		return cut, err
	}
	n, err := s.Conn.Write(p[cut:])
	return cut + n, err
}

func TestGoRedisResendsNoPipelineHoweverLateItsPackets(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, anonymous := range []bool{false, true} {
			var refusals atomic.Int32
			n := startNode(t, Options{Full: func(admission.User) bool { return refusals.Add(-1) == 0 }})
			c := bubble.Redis(t, &redis.Options{
				Addr: n.address, ReadTimeout: patience, WriteTimeout: patience, DisableIdentity: anonymous,
				Dialer: func(ctx context.Context, _, address string) (net.Conn, error) {
					socket, err := bubble.Dialer(t)(ctx, address)
					return lateSocket{socket, bufio.NewReader(socket)}, err
				},
			})
			refusals.Store(1)
			pipeline := c.Pipeline()
			pipeline.Set(t.Context(), "session", "x", 0)
			pipeline.Incr(t.Context(), "coins")
			if _, err := pipeline.Exec(t.Context()); !redis.HasErrorPrefix(err, "TRYAGAIN") {
				t.Errorf("the application got %v, and not the refusal", err)
			}
			n.dial().send("GET coins").expect("1")
		}
	})
}

// redis-py takes LOADING for a broken connection, and sends its whole pipeline again.
func TestOnlyATaggedWriteIsRefusedWithLoading(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		n.manual.Store(true)
		for command, want := range map[string]string{"SET a 1": "-TRYAGAIN ...", "TAGGED 1 SET a 1": "[1 -LOADING ..."} {
			c := n.dial().send(command)
			n.nextCall().done(nil, machine.ErrLoading)
			c.expect(want)
		}
	})
}
