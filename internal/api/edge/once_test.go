package edge

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/sys/poll"
)

// echoWrites has the nodes answer each write on a line with its own words, and XLEN once gate is closed.
func (h *harness) echoWrites(gate <-chan struct{}) {
	h.hook(func(args []string, run func() string) string {
		switch args[0] {
		case "XLEN":
			<-gate
			return ":0\r\n"
		case "ONCE", "MULTI", "INCR":
			return "+" + strings.Join(args, " ") + "\r\n"
		}
		return run()
	})
}

func backdated(known once.Tick) once.Tick {
	return once.Standard.Assume(once.Standard.Understate(known))
}

func TestEveryWriteGoesUnderOnceWithATick(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		open := make(chan struct{})
		close(open)
		h.echoWrites(open)
		a := h.dial()
		a.say("PING").expect("+PONG")
		u, _ := h.upstreams.acquire(anonymous)
		first := u.sender.Next()
		first.Release()
		a.say("XLEN; SET a 1; SET a 2; ONCE mine SET a 3; ONCE mine TICK 7 SET a 4; ONCE whole MULTI; INCR a; EXEC").expect(
			":0",
			fmt.Sprintf("+ONCE %s TICK %d SEQ 2 FLOOR 2 SET a 1", first.Session(), firstTick),
			fmt.Sprintf("+ONCE %s TICK %d SEQ 3 FLOOR 2 SET a 2", first.Session(), firstTick),
			fmt.Sprintf("+ONCE mine TICK %d SET a 3", backdated(firstTick)),
			"+ONCE mine TICK 7 SET a 4",
			"+MULTI",
			"+INCR a",
			fmt.Sprintf("+ONCE whole TICK %d EXEC", backdated(firstTick)),
		)
	})
}

// The write waits in the edge's socket, as it would while the edge is frozen. If it were dated
// by when it is read, it could run again after another copy's token has been forgotten.
func TestATokenWithoutATickIsDatedByItsArrival(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const muchLater = firstTick + 50
		h := start(t, Options{})
		gate := make(chan struct{})
		h.echoWrites(gate)
		a := h.dial()
		a.say("PING").expect("+PONG")
		a.say("XLEN; AUTH another login") // The edge reads no more until XLEN is answered.
		h.eventually("XLEN is on its way", func() bool { return h.count(func(c *conn) bool { return c.pending == 1 }) == 1 })
		a.say("XLEN; ONCE late SET a 1")
		h.eventually("the write has arrived", func() bool {
			return h.count(func(c *conn) bool { return c.lender == nil || c.lender.Unread() > 0 }) == 1
		})

		h.cluster.Tick.Store(muchLater)
		witness := h.dial()
		h.eventually("the edge dates new input by the new tick", func() bool {
			witness.say("PING").expect("+PONG")
			return h.count(func(c *conn) bool { return c.pending == 0 && poll.KnownBeforeRead(c.socket) == muchLater }) == 1
		})
		close(gate)
		a.expect(":0", "+OK", ":0", fmt.Sprintf("+ONCE late TICK %d SET a 1", backdated(firstTick)))
		a.say("XLEN; ONCE new SET a 2").expect(":0", fmt.Sprintf("+ONCE new TICK %d SET a 2", backdated(muchLater)))
	})
}

// The edge reads ahead before it delivers the pop's element, and finds a newer packet. That must not date the write before it.
func TestATokenKeepsItsDateWhenTheEdgeLooksForTheEndOfTLS(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{TLS: bubble.SelfSigned(t)})
		gate := make(chan struct{})
		h.hook(func(args []string, run func() string) string {
			switch {
			case slices.Contains(args, "BLPOP"):
				<-gate
				return "*2\r\n$4\r\njobs\r\n$3\r\njob\r\n"
			case slices.Contains(args, "SET"):
				return "+" + strings.Join(args, " ") + "\r\n"
			}
			return agreeToAll(args, run)
		})
		a := h.dial()
		a.Conn = tls.Client(a.Conn, bubble.Trusting())
		a.in = bufio.NewReader(a.Conn)
		a.say("PING").expect("+")
		a.say("BLPOP jobs 0; XLEN; ONCE late SET a 1")
		time.Sleep(100 * time.Millisecond)
		h.cluster.Tick.Store(firstTick + 5)
		time.Sleep(2 * time.Second)
		a.say("PING")
		time.Sleep(10 * time.Millisecond)
		close(gate)
		a.expect("*2", "$4", "jobs", "$3", "job", "", fmt.Sprintf("+ONCE late TICK %d SET a 1", backdated(firstTick)), "+")
	})
}
