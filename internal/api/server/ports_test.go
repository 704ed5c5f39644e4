package server

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/queue"
)

// A scriptedSentinel is its own session, and answers every question with a status.
type scriptedSentinel struct {
	Sentinel
	SentinelSession
	answer func() string
}

func (s scriptedSentinel) Open() SentinelSession { return s }
func (scriptedSentinel) Published() queue.Bell   { return nil }
func (scriptedSentinel) Close()                  {}

func (s scriptedSentinel) Answer(out []byte, _ resp.Version, _ [][]byte) []byte {
	return resp.AppendStatus(out, s.answer())
}

// Hundreds of questions may sleep until the same moment. If each then went on with
// its pipeline, they would keep the protocol from the processors.
func TestASentinelsAnswerWaitsOnNoWorkerAndYieldsAfterwards(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var n *node
		var yielded atomic.Bool
		answer := func() string {
			switch {
			case n.connections(everyClient)[0].hurried:
				return "on a worker"
			case !yielded.Swap(false):
				return "without yielding"
			}
			return "OK"
		}
		n = newNode(t, Options{
			Sentinel: scriptedSentinel{answer: answer},
			Yield: func(wire.Time) bool {
				yielded.Store(true)
				return false
			},
		})
		n.serveOn(listenPolled(t))
		listener := listenPolled(t)
		n.address = listener.Addr().String()
		go func() { _ = n.ServePort(listener, SentinelPort) }()
		c := n.dial()
		for range 5 {
			time.Sleep(10 * time.Millisecond) // for the receiver to lend its socket
			c.send("SENTINEL MASTERS; SENTINEL MASTERS").expect("+OK", "+OK")
		}
	})
}
