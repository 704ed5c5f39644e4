package sentinel

import (
	"bufio"
	"context"
	"fmt"
	"log/slog"
	"math"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/internal/config"
	"github.com/perchdb/perch/internal/gate"
	"github.com/perchdb/perch/internal/kv"
	"github.com/perchdb/perch/internal/kv/kvtest"
	"github.com/perchdb/perch/internal/protocol/sequence"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/server"
	"github.com/perchdb/perch/internal/wire"
)

// A countingBackend counts the writes that reach it. It has no other use.
type countingBackend struct {
	server.Backend
	writes atomic.Int32
}

func (*countingBackend) Now() wire.Time { return wire.Time{Mono: time.Duration(time.Now().UnixNano())} }

func (*countingBackend) Status() *replica.Status {
	status := &replica.Status{}
	status.SureUntil = math.MaxInt64
	return status
}

func (b *countingBackend) Submit(_ []byte, _ *sequence.Place, done replica.Done) {
	b.writes.Add(1)
	done([]byte(":1\r\n"), nil)
}

type unusedState struct{ server.State }

func (unusedState) Prefetch([][]byte, []uint64) {}

// A pipeListener accepts the connections that are sent to it.
type pipeListener struct {
	net.Listener
	sockets <-chan net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) {
	if socket, open := <-l.sockets; open {
		return socket, nil
	}
	return nil, net.ErrClosed
}

func (pipeListener) Close() error { return nil }

// The client is starved, and hangs up only 6 s after the announcement. It would resend a write that had run by then.
func TestANamedClientThatIsSlowToFollowHasNoWriteRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := &countingBackend{}
		clients := server.New(server.Options{
			Backend: backend, Gate: gate.New(backend.Now, 1, 0), Machine: kv.NewMachine(kvtest.NewState()), State: unusedState{},
		})
		sockets := make(chan net.Conn, 1)
		near, far := net.Pipe()
		sockets <- far
		close(sockets)
		_ = clients.Serve(pipeListener{sockets: sockets}) // It ends after that one.
		go func() {
			for replies := bufio.NewScanner(near); replies.Scan(); {
				t.Log(replies.Text())
			}
		}()
		_, _ = fmt.Fprint(near, "CLIENT SETINFO LIB-NAME node-redis\r\nCLIENT SETNAME region=use\r\n")
		synctest.Wait()

		s := New(config.Node{}, slog.New(slog.DiscardHandler))
		s.Start(t.Context(), clients, func() *replica.Status { return &replica.Status{} })
		s.directory.Store(&directory{alternative: true})
		go s.handOver(func(server.Client) bool { return true }, func() {})
		for range 6 {
			time.Sleep(time.Second)
			_, _ = fmt.Fprint(near, "INCR n\r\n")
		}
		_ = near.Close()
		time.Sleep(time.Minute)
		if writes := backend.writes.Load(); writes > 0 {
			t.Errorf("%d writes ran after the announcement", writes)
		}
		_ = clients.Shutdown(context.Background())
	})
}
