package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"
)

const (
	// stallTimeout ends a call that has made no progress.
	stallTimeout = time.Minute

	// An upload shows no progress while a part is sent or a file is synced. So it has longer, by its size.
	maxUploadStall = 10 * time.Minute
	minUploadRate  = 128 << 10 // bytes a second
)

// ErrStalled is the failure of a call that has made no progress for too long.
var ErrStalled = errors.New("the backups' location has stopped answering")

// Bounded returns a bucket whose calls end when they stall, or when their context ends.
//
// A call to a volume that hangs cannot be interrupted. So each runs on a goroutine of its own, which may be left behind.
func Bounded(b Bucket) Bucket { return bounded{b, make(chan struct{}, maxCalls)} }

// maxCalls bounds the goroutines that are left behind, since each may hold a thread.
const maxCalls = 64

type bounded struct {
	inner Bucket
	calls chan struct{} // has a token for each that is under way
}

// A watch follows one call, or one download.
type watch struct {
	ctx      context.Context
	cancel   context.CancelCauseFunc
	timer    *time.Timer
	patience time.Duration
	calls    chan struct{}
}

type watchKey struct{}

func (b bounded) watch(ctx context.Context, patience time.Duration) *watch {
	w := &watch{patience: patience, calls: b.calls}
	w.ctx, w.cancel = context.WithCancelCause(context.WithValue(ctx, watchKey{}, w))
	w.timer = time.AfterFunc(patience, func() { w.cancel(fmt.Errorf("%w: no progress for %v", ErrStalled, patience)) })
	return w
}

// noteProgress is for a bucket that has done a part of a long call.
func noteProgress(ctx context.Context) {
	if w, ok := ctx.Value(watchKey{}).(*watch); ok {
		w.timer.Reset(w.patience)
	}
}

// await runs a call. The time between two calls does not count.
func await[T any](w *watch, call func() (T, error)) (none T, _ error) {
	type outcome struct {
		result T
		err    error
	}
	if w.ctx.Err() != nil {
		return none, context.Cause(w.ctx)
	}
	w.timer.Reset(w.patience)
	defer w.timer.Stop()
	select {
	case w.calls <- struct{}{}:
	case <-w.ctx.Done():
		return none, context.Cause(w.ctx)
	}
	done := make(chan outcome, 1)
	go func() {
		result, err := call()
		<-w.calls
		done <- outcome{result, err}
	}()
	select {
	case o := <-done:
		if w.ctx.Err() == nil {
			return o.result, o.err
		}
	case <-w.ctx.Done():
	}
	return none, context.Cause(w.ctx)
}

func (b bounded) Put(ctx context.Context, name string, content io.Reader, estimate int64) error {
	w := b.watch(ctx, min(stallTimeout+time.Duration(estimate/minUploadRate)*time.Second, maxUploadStall))
	defer w.cancel(nil)
	_, err := await(w, func() (any, error) { return nil, b.inner.Put(w.ctx, name, upload{w, content}, estimate) })
	return err
}

type upload struct {
	watch   *watch
	content io.Reader
}

func (u upload) Read(p []byte) (int, error) {
	if err := context.Cause(u.watch.ctx); err != nil {
		return 0, err
	}
	u.watch.timer.Reset(maxUploadStall) // The content may be paced.
	defer noteProgress(u.watch.ctx)
	return u.content.Read(p)
}

func (b bounded) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	w := b.watch(ctx, stallTimeout)
	content, err := await(w, func() (io.Reader, error) {
		content, err := b.inner.Get(w.ctx, name)
		if err == nil {
			context.AfterFunc(w.ctx, func() { _ = content.Close() }) // It was only read.
		}
		return content, err
	})
	if err != nil {
		w.cancel(nil)
		return nil, err
	}
	return &download{watch: w, content: content}, nil
}

type download struct {
	watch   *watch
	content io.Reader
	buffer  []byte // A read that is left behind must not have the caller's.
}

func (d *download) Read(p []byte) (int, error) {
	if len(d.buffer) < len(p) {
		d.buffer = make([]byte, len(p))
	}
	buffer := d.buffer[:len(p)]
	n, err := await(d.watch, func() (int, error) { return d.content.Read(buffer) })
	return copy(p, buffer[:n]), err
}

func (d *download) Close() error {
	d.watch.cancel(nil)
	return nil
}

func (b bounded) List(ctx context.Context) ([]Entry, error) {
	w := b.watch(ctx, stallTimeout)
	defer w.cancel(nil)
	return await(w, func() ([]Entry, error) { return b.inner.List(w.ctx) })
}

func (b bounded) Delete(ctx context.Context, names []string) error {
	w := b.watch(ctx, stallTimeout)
	defer w.cancel(nil)
	_, err := await(w, func() (any, error) { return nil, b.inner.Delete(w.ctx, names) })
	return err
}
