package sim

import (
	"cmp"
	"io"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/once"
)

func TestSeedsWithAnEdge(t *testing.T) {
	t.Parallel()
	results := playAll(t, *firstFlag, cmp.Or(*seedsFlag, effort(4, 16, 60)), func(seed uint64, trace io.Writer) Result {
		options := drawOptions(seed)
		options.Edge = true
		if seed%4 == 0 {
			options = shortenTicks(options)
		}
		return chaos(options, trace, *messagesFlag)
	})
	kept := 0
	for _, result := range results {
		kept += result.Probes["read kept for an edge"]
	}
	if kept == 0 {
		t.Error("no read came between two writes")
	}
}

// edgeAt returns a connection that has a line to a node. Later lines go to another.
func (w *World) edgeAt(first, later *Node, sender *once.Sender) *edgeConnection {
	e := w.connectToEdge(sender)
	e.nodes = []*Node{first}
	e.send("GET", "k")
	e.send("GET", "k").Wait()
	e.nodes = []*Node{later}
	return e
}

func TestAReadBetweenTwoWritesOutlivesItsNode(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		e := w.edgeAt(others[0], others[1], once.NewSender(w.unique))
		e.send("SET", "k", "first")
		read := e.send("GET", "k")
		last := e.send("SET", "k", "last")
		w.Run(5 * ms) // All three are on their way to the leader.
		others[0].Pause()
		if !last.Wait().OK() || !read.OK() {
			w.Failf("no progress: the read got %q, and the write behind it %q", read.Reply, last.Reply)
		}
		leader.get("k")
	})
}

// The connection ends with two writes in a slow line. Another connection has the number between theirs.
func TestAFloorCutsNoPipelineOfAConnectionThatHasEnded(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		sender := once.NewSender(w.unique)
		e := w.edgeAt(others[0], others[1], sender)
		e.line.stall(time.Second)
		e.send("SET", "first", "v")
		sender.Next()
		e.send("SET", "last", "v")
		e.HangUp()
		next := newSessionWrite(sender, leader.Tick(), "INCR", "n")
		leader.mustApply(&next.onceWrite)
		w.Run(2 * time.Second)
		if count := leader.Send("EXISTS first last").Wait().Reply; count != ":2\r\n" {
			w.Failf("wrong answer: of two writes in a pipeline, %q ran", count)
		}
		if next.number.Floor != next.number.Seq {
			w.Failf("unbounded: writes that will never be answered hold the floor down")
		}
	})
}
