package server

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/roster"
)

// followTime makes the node's clock follow simulated time, until the function that it returns has shut the node down.
func (n *node) followTime() (stop func()) {
	ctx, cancel := context.WithCancel(n.t.Context())
	go func() {
		for ctx.Err() == nil {
			time.Sleep(time.Millisecond)
			n.mono.Add(int64(time.Millisecond))
		}
	}()
	return func() {
		cancel()
		_ = n.Shutdown(ctx)
		time.Sleep(time.Minute) // for the timers
	}
}

// The write's fate is unknown after 3 s. The search for a lull begins just before that, or
// just before an earlier answer, and other callers on the connection draw it out.
func TestALullKeepsNoWriteWaitingBeyondThePromise(t *testing.T) {
	for name, part := range partings {
		for _, answeredAfter := range []time.Duration{2500 * time.Millisecond, 3 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				n := newNode(t, Options{})
				defer n.followTime()()
				n.manual.Store(true)
				c := n.dialPipe()
				sent := time.Now()
				c.exchange(0, 0, packet("INCR n"))
				write := n.nextCall()
				time.AfterFunc(answeredAfter, func() { write.done(nil, machine.ErrUnknown) })
				time.Sleep(answeredAfter - 10*time.Millisecond)
				go part(n, c)
				go func() {
					ping := packet("PING")
					c.exchange(0, 390*time.Millisecond, nil, ping[:3], ping[3:], ping, ping, ping)
				}()
				reply := <-c.replies
				if took := time.Since(sent); !strings.HasPrefix(reply, "-UNKNOWN") || took >= promised {
					t.Errorf("%s: after %v, the reply is %q", name, took, reply)
				}
				time.Sleep(promised)
			})
		}
	}
}

// A hold lasts as long as its slowest connection needs, and then for the notice to clients.
func TestAHoldKeepsNoWriteWaitingBeyondThePromise(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t, Options{})
		defer n.followTime()()
		hold := n.sealedHold(allPaused)
		time.AfterFunc(6*time.Second, hold.Release)
		c := n.dialPipe()
		sent := time.Now()
		const gap = time.Second
		c.exchange(0, gap, packet("INCR n"), packet("INCR n"))
		for range 2 {
			reply := <-c.replies
			if took := time.Since(sent); !strings.HasPrefix(reply, "-TRYAGAIN") || took >= promised {
				t.Errorf("after %v, the reply is %q", took, reply)
			}
			sent = sent.Add(gap)
		}
		time.Sleep(promised)
		if replies := c.exchange(1, 0, packet("INCR n")); replies[0] != ":1" {
			t.Errorf("after the hold, the reply is %q", replies[0])
		}
	})
}

// The scans' barriers never pass, and nothing is added to the stream.
func TestASlowReadKeepsNoWriteWaitingBeyondThePromise(t *testing.T) {
	for read, want := range map[string]string{
		"SCAN 0": "-NOLEASE", "KEYS *": "-NOLEASE", "DBSIZE": "-NOLEASE", "XLEN perch:log": "-NOLEASE",
		"XREAD BLOCK 0 STREAMS perch:log $": "-NOLEASE", "XREAD BLOCK 3600000 STREAMS perch:log $": "*-1",
	} {
		for _, gap := range []time.Duration{0, 2 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				n := newNode(t, Options{})
				defer n.followTime()()
				n.gate.Open(time.Hour, roster.Keys{{}})
				n.manual.Store(!strings.HasPrefix(read, "XREAD"))
				c := n.dialPipe()
				c.exchange(0, gap, packet(read), packet("INCR n"))
				time.Sleep(promised)
				if len(c.replies) < 2 {
					t.Fatalf("behind %s, the write has no reply after %v", read, promised)
				}
				if replies := c.exchange(2, 0); !strings.HasPrefix(replies[0], want) || !strings.HasPrefix(replies[1], "-TRYAGAIN") {
					t.Errorf("%s: the replies are %q", read, replies)
				}
			})
		}
	}
}

// answerLate ends each write that reaches the backend after a delay, until the function that it returns is called.
func (n *node) answerLate(delay time.Duration, reply []byte, err error) (stop func()) {
	n.manual.Store(true)
	ctx, cancel := context.WithCancel(n.t.Context())
	go func() {
		for {
			select {
			case write := <-n.calls:
				time.AfterFunc(delay, func() { write.done(reply, err) })
			case <-ctx.Done():
				return
			}
		}
	}()
	return cancel
}

// No write is released, so each gets UNKNOWN after 3 s. The last is not even read until then.
func TestEveryWriteOfALongPipelineIsAnsweredAsPromised(t *testing.T) {
	for _, writes := range []int{maxPending + 1, 3 * maxPending} {
		synctest.Test(t, func(t *testing.T) {
			n := newNode(t, Options{})
			defer n.followTime()()
			defer n.answerLate(3*time.Second, nil, machine.ErrUnknown)()
			sent := time.Now()
			c := n.dialPipe()
			replies := c.exchange(writes, 0, bytes.Repeat(packet("INCR n"), writes))
			if took := time.Since(sent); took >= promised {
				t.Fatalf("the last write was answered after %v", took)
			}
			for i, reply := range replies {
				if started := i < maxPending; started != strings.HasPrefix(reply, "-UNKNOWN") {
					t.Fatalf("reply %d is %q", i, reply)
				}
			}
			if next := c.exchange(1, 0, packet("INCR n")); !strings.HasPrefix(next[0], "-UNKNOWN") {
				t.Errorf("the next write was not started: %q", next[0])
			}
		})
	}
}

// Only a read is left unread when the writes time out, so no later pipeline has anything to be refused for.
func TestALongPipelineThatTimedOutCostsNoLaterWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t, Options{})
		defer n.followTime()()
		defer n.answerLate(3*time.Second, nil, machine.ErrUnknown)()
		c := n.dialPipe()
		c.exchange(maxPending+1, 0, append(bytes.Repeat(packet("INCR n"), maxPending), packet("PING")...))
		time.Sleep(time.Minute)
		if next := c.exchange(1, 0, packet("INCR n")); !strings.HasPrefix(next[0], "-UNKNOWN") {
			t.Errorf("a minute later, a write was not started: %q", next[0])
		}
	})
}

// Each write is released in time, but the last is read only after two others have been, one after the other.
func TestEveryWriteOfALongPipelineIsAnsweredAsPromisedByASlowCluster(t *testing.T) {
	knownbug.Shows(t, "late-answers", "the last write was answered after", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			const writes = 2*maxPending + 1
			n := newNode(t, Options{})
			defer n.followTime()()
			defer n.answerLate(1500*time.Millisecond, []byte(":1\r\n"), nil)()
			sent := time.Now()
			n.dialPipe().exchange(writes, 0, bytes.Repeat(packet("INCR n"), writes))
			if took := time.Since(sent); took >= promised {
				t.Errorf("the last write was answered after %v", took)
			}
		})
	})
}

func TestAReadThatWaitsTooLongForTheDiskSaysSo(t *testing.T) {
	for _, read := range []string{"SCAN 0", "DBSIZE", "XRANGE perch:log - +"} {
		synctest.Test(t, func(t *testing.T) {
			n := newNode(t, Options{})
			defer n.followTime()()
			n.gate.Open(time.Hour, roster.Keys{{}})
			n.savesNothing.Store(true)
			if reply := n.dialPipe().exchange(1, 0, packet(read))[0]; !strings.HasPrefix(reply, "-NOLEASE this node's disk is too far behind") {
				t.Errorf("%s got %q", read, reply)
			}
		})
	}
}
