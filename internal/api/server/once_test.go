package server

import (
	"fmt"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/poll"
)

// tick puts ticks in the log, each of which allows so much memory for tokens.
func (n *node) tick(count int, memory int64) {
	for range count {
		n.mu.Lock()
		n.machine.Retention.TokenMemory = func() int64 { return memory }
		chores := n.machine.Chores(wire.Time{Mono: 1})
		n.mu.Unlock()
		for _, chore := range chores {
			n.carryOut(call{command: chore, done: func([]byte, error) {}})
		}
	}
}

// startDated starts a node whose input is dated. The function that it returns logs ticks,
// and waits until the listener has taken them in.
func startDated(t *testing.T) (n *node, tick func(count int)) {
	n = newNode(t, Options{})
	looks := make(chan struct{})
	listener := poll.Date(listenPolled(t).(poll.Listener), poll.Clocks{
		Tick: n.machine.Tick,
		Mono: func() time.Duration {
			select {
			case looks <- struct{}{}:
			default:
			}
			return 0
		},
	})
	n.serveOn(listener)
	return n, func(count int) {
		n.tick(count, 1<<30)
		for range 12 { // two goroutines look
			<-looks
		}
	}
}

func TestOnceWithATick(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		c := n.dial()
		n.tick(3, 1<<30)
		c.send("LASTTICK; ONCE a TICK 3 INCR n; ONCE a TICK 3 INCR n; ONCE b TICK 4 INCR n").expect(":3", ":1", ":1", "-UNKNOWN too old...")
		c.send("MULTI; INCR n; ONCE c TICK 3 EXEC; ONCE d TICK x INCR n; ONCE d TICK 3").expect("+OK", "+QUEUED", "[:2]", "-ERR ONCE...", "-ERR ONCE...")
		n.tick(30, 1<<30)
		c.send("ONCE a TICK 3 INCR n; MULTI; INCR n; ONCE c TICK 3 EXEC").expect("-UNKNOWN too old...", "+OK", "+QUEUED", "-UNKNOWN too old...")
		c.send("TAGGED 7 ONCE e TICK 33 INCR n").expect("[7 :3]")
	})
}

func TestIdleAndNewConnectionsTakeOnceWrites(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, tick := startDated(t)
		idle := n.dial()
		idle.sync()
		tick(100)
		idle.send("ONCE a INCR n").expect(":1")
		n.dial().send("ONCE b INCR n").expect(":2")
	})
}

// The connection is not read, because it has too much pending. Nothing is paused.
func TestOnceWriteThatWaitedInItsSocketIsTooOld(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, tick := startDated(t)
		n.manual.Store(true)
		c := n.dial()
		for range maxPending {
			c.send("SET k v")
		}
		n.eventually("the connection is full", func() bool { return len(n.calls) >= maxPending })
		c.send("ONCE late INCR n")
		tick(1) // by now it has certainly arrived
		tick(40)
		n.manual.Store(false)
		for range maxPending {
			n.carryOut(n.nextCall())
			c.expect("+OK")
		}
		c.expect("-UNKNOWN too old...")
		c.send("ONCE new INCR n").expect(":1")
	})
}

// Two of the five ticks that the log allows a write are spent on a leader that may be slewed fast.
func TestOnceWriteIsBackdatedForASlew(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, tick := startDated(t)
		tick(100)
		c := n.dial()
		c.sync()
		n.manual.Store(true)
		for delay, want := range map[int]string{2: ":1", 3: "-UNKNOWN too old..."} {
			c.send(fmt.Sprintf("ONCE t%d INCR n", delay))
			write := n.nextCall()
			tick(delay)
			n.carryOut(write)
			c.expect(want)
		}
	})
}
