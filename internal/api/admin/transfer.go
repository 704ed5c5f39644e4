package admin

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

// stallTimeout ends a transfer that makes no progress.
const stallTimeout = time.Minute

// A transfer is a request's body and its response as a connection, which fails
// when it stalls or is closed.
type transfer struct {
	in      io.Reader
	out     io.Writer
	control *http.ResponseController

	hasWritten bool

	mu     sync.Mutex
	closed bool
}

func newTransfer(w http.ResponseWriter, r *http.Request) *transfer {
	return &transfer{in: r.Body, out: w, control: http.NewResponseController(w)}
}

func (t *transfer) Read(b []byte) (int, error) {
	if err := t.extend(t.control.SetReadDeadline); err != nil {
		return 0, err
	}
	return t.in.Read(b)
}

func (t *transfer) Write(b []byte) (int, error) {
	if err := t.extend(t.control.SetWriteDeadline); err != nil {
		return 0, err
	}
	t.hasWritten = true
	return t.out.Write(b)
}

func (t *transfer) extend(setDeadline func(time.Time) error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closed {
		return net.ErrClosed
	}
	return setDeadline(time.Now().Add(stallTimeout))
}

func (t *transfer) Close() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closed = true
	_ = t.control.SetReadDeadline(time.Now()) // it fails only where the next does
	return t.control.SetWriteDeadline(time.Now())
}

// A watchdog ends a context when nothing has been written to it for stallTimeout.
type watchdog struct {
	timer  *time.Timer
	cancel context.CancelCauseFunc
}

func watchStalls(ctx context.Context) (context.Context, watchdog) {
	ctx, cancel := context.WithCancelCause(ctx)
	stalled := func() { cancel(fmt.Errorf("the transfer stood still for %v", stallTimeout)) }
	return ctx, watchdog{time.AfterFunc(stallTimeout, stalled), cancel}
}

func (w watchdog) Write(b []byte) (int, error) {
	w.timer.Reset(stallTimeout)
	return len(b), nil
}

func (w watchdog) stop() {
	w.timer.Stop()
	w.cancel(nil)
}
