package server

import (
	"runtime"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/sys/poll"
)

// awaitGoroutineIn returns once some goroutine is asleep inside a function.
func (n *node) awaitGoroutineIn(function string) {
	n.t.Helper()
	stacks := make([]byte, 4<<20)
	n.eventually("a goroutine waits in "+function, func() bool {
		for stack := range strings.SplitSeq(string(stacks[:runtime.Stack(stacks, true)]), "\n\n") {
			state, _, _ := strings.Cut(stack, "\n")
			if strings.Contains(state, "[select") && strings.Contains(stack, function) {
				return true
			}
		}
		return false
	})
}

func TestCommandsBehindABlockedOneEndWithTheirClient(t *testing.T) {
	t.Parallel()
	const read = "XREAD BLOCK 0 STREAMS perch:log $"
	for _, first := range []string{"BLPOP jobs 0", "BLMOVE jobs taken LEFT LEFT 0", "BZPOPMIN none 0", "AWAITKEYS jobs 0", read} {
		for _, how := range []string{"hangs up", "is killed"} {
			t.Run(first+" "+how, func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					n := startNode(t, Options{})
					worker := n.dial()
					id := worker.send("CLIENT ID").reply()[1:]
					socket := n.connections(onClientPort)[0].lender
					other := n.dial()
					worker.send(first + "; INCR batches" + strings.Repeat("; BLPOP jobs 0", 5))
					if first != read {
						n.eventually("it waits", func() bool { return n.machine.Waiters().Len() == 1 })
					} else {
						n.awaitGoroutineIn("(*pending).follow(")
					}
					if how == "is killed" {
						other.send("CLIENT KILL ID " + id).expect(":1")
					} else {
						check(t, worker.CloseWrite())
						n.eventually("the node's kernel knows", func() bool { return poll.HasHungUp(socket) })
					}
					other.send("RPUSH jobs 1 2 3 4 5").expect(":5")
					n.eventually("the worker has gone", func() bool { return n.Stats().Connections == 1 })
					other.send("LLEN jobs; EXISTS batches").expect(":5", ":0")
				})
			})
		}
	}
}

func TestAQuitRefusesNothingBehindABlockedRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		n.dial().send("XREAD BLOCK 100 STREAMS perch:log $; INCR n; QUIT").expect("*-1", ":1", "+OK", "EOF")
		n.dial().send("AWAITKEYS jobs 0.1; INCR n; QUIT").expect(":0", ":2", "+OK", "EOF")
	})
}
