package node

import (
	"context"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/queue"
)

const (
	canaryInterval = 10 * time.Millisecond

	// The processors are crowded once the canary has not had one for this long.
	crowdedAfter = 25 * time.Millisecond

	// Between its rounds the canary sleeps until so many clients have passed, or an idle node would wake 200 times a second for it.
	passesToWake = 8
)

// A turnstile keeps clients from starving the protocol of processors.
//
// Go's scheduler knows no priorities. With a few hundred busy connections, each
// goroutine on the way of a lease renewal waits behind all of them, the lease lapses,
// and a node that was merely busy answers nothing at all.
//
// So now and then a canary goroutine goes the way that a peer's message must, behind all
// sockets that are ready and all goroutines that are, and notes when it gets through. While it is on time, a connection pays for one load of a
// word that is seldom written. When it is late, connections queue here instead, in
// order, and only a few are in the scheduler's queue at a time. Requests wait in the
// clients' sockets, and every cycle still goes to useful work.
type turnstile struct {
	calmUntil atomic.Int64 // on the monotonic clock
	turns     chan struct{}

	// Go looks at its sockets in earnest only when it has nothing to run. So while the
	// canary holds this, no turn ends.
	polling sync.RWMutex

	waiting  atomic.Int64
	thronged atomic.Bool // the canary last found connections queueing here

	freePasses atomic.Int64 // left until the canary is woken
	alarm      queue.Bell
}

func newTurnstile() *turnstile {
	return &turnstile{turns: make(chan struct{}, runtime.GOMAXPROCS(0)), alarm: queue.NewBell()}
}

// watch is the canary.
func (t *turnstile) watch(ctx context.Context, now func() wire.Time, goRound func()) {
	for ctx.Err() == nil {
		t.polling.Lock()
		goRound()
		t.polling.Unlock()
		thronged := t.waiting.Load() > int64(cap(t.turns))
		t.thronged.Store(thronged)
		if !thronged {
			t.calmUntil.Store(int64(now().Mono + crowdedAfter))
		}
		if clock.Sleep(ctx, canaryInterval) && !thronged && t.waiting.Load() == 0 {
			t.sleep(ctx)
		}
	}
}

func (t *turnstile) sleep(ctx context.Context) {
	t.calmUntil.Store(0) // so that passes are counted
	t.freePasses.Store(passesToWake)
	select {
	case <-t.alarm:
	case <-ctx.Done():
	}
}

// pass is a server.Options.Yield. A turn ends as the caller's work begins, since that
// may wait for the disk.
func (t *turnstile) pass(now wire.Time) (waited bool) {
	if int64(now.Mono) < t.calmUntil.Load() {
		return false
	}
	if left := t.freePasses.Add(-1); left >= 0 {
		if left == 0 {
			t.calmUntil.Store(int64(now.Mono + crowdedAfter))
			t.alarm.Ring()
		}
		return false
	}
	t.waiting.Add(1)
	t.turns <- struct{}{}
	runtime.Gosched()
	t.polling.RLock()
	defer t.polling.RUnlock()
	t.waiting.Add(-1)
	<-t.turns
	return true
}

// throughPoller returns a function that waits for a byte to itself, as for one from a socket.
func throughPoller(ctx context.Context) (func(), error) {
	in, out, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _, _ = in.Close(), out.Close() })
	raw, err := in.SyscallConn()
	var one [1]byte
	return func() {
		sent := false
		// These fail only once the pipe is closed, and then nothing waits.
		_ = raw.Read(func(fd uintptr) (done bool) {
			if sent {
				_, _ = syscall.Read(int(fd), one[:])
				return true
			}
			_, err := out.Write(one[:])
			sent = true
			return err != nil
		})
	}, err
}
