package sim

import (
	"fmt"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/protocol/once"
)

// A sessionWrite is a write with a number (R27). The record knows it by its token in the stream.
type sessionWrite struct {
	onceWrite
	number once.Number
}

func newSessionWrite(sender *once.Sender, tick once.Tick, args ...string) *sessionWrite {
	n := sender.Next()
	return &sessionWrite{number: n, onceWrite: onceWrite{args: recordedArgs(n, args), prefix: sessionPrefix(n, tick), stated: true}}
}

func recordedArgs(n once.Number, args []string) []string {
	return append([]string{"ONCE", fmt.Sprint(n.Session(), ":", n.Seq)}, args...)
}

func sessionPrefix(n once.Number, tick once.Tick) []string {
	return strings.Fields(fmt.Sprintf("ONCE %s TICK %d SEQ %d FLOOR %d", n.Session(), tick, n.Seq, n.Floor))
}

// addSessions adds clients that number their writes. Each has several in flight, at any nodes. It gives up
// on some, and copies of any go on arriving long after it has their answers.
func (t *traffic) addSessions() {
	w := t.World
	for range 1 + w.rand.IntN(3) {
		sender := once.NewSender(w.unique)
		patience := w.scale(50*time.Millisecond, 5*time.Second)
		t.every(w.scale(30*time.Millisecond, time.Second), func() {
			write := newSessionWrite(sender, pick(w, w.nodes...).Tick(), pick(w, t.writes...)()...)
			w.After(patience, write.number.Release)
			t.sendNumbered(write)
			for range w.rand.IntN(3) {
				w.After(t.repeatAfter(&write.onceWrite), func() { t.sendNumbered(write) })
			}
		})
	}
}

func (t *traffic) sendNumbered(write *sessionWrite) {
	if t.stopped {
		return
	}
	pick(t.World, t.nodes...).sendCopy(&write.onceWrite, 0).Then(func(r *Request) {
		if r.OK() {
			write.number.Release()
			t.readBack(r)
		}
	})
}
