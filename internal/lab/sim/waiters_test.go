package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/blocking"
)

// These tests hold the line of waiters (R31). Workers wait in one node's real room, which its machine tells of each change,
// and make their attempts through the log. They never look at the list themselves, so a call that is lost is never made up for.

var popOfJobs = blocking.Pop{Keys: toBytes([]string{"jobs"}), Kind: blocking.List}

type jobLine struct {
	*World
	at       *Node
	room     *blocking.Room
	waiting  []*jobWorker // oldest first
	attempts int
}

type jobWorker struct {
	waiter    *blocking.Waiter
	wouldQuit bool // when it is called
}

func (w *World) newJobLine() *jobLine {
	w.AwaitLeader()
	at := pick(w, w.nodes...)
	room := at.process.machine.Waiters()
	room.TurnTime = time.Hour // Its timers are real ones.
	return &jobLine{World: w, at: at, room: room}
}

func (l *jobLine) arrive(wouldQuit bool) {
	worker := &jobWorker{wouldQuit: wouldQuit}
	l.waiting = append(l.waiting, worker)
	if l.room.HasLine(popOfJobs) {
		l.wait(worker)
	} else {
		l.attempt(worker)
	}
}

func (l *jobLine) attempt(worker *jobWorker) {
	l.attempts++
	l.at.Send("LPOP jobs").Then(func(r *Request) { // In the log, that is all that a BLPOP does.
		if !strings.Contains(r.Reply, "job:") {
			l.wait(worker)
			return
		}
		if worker != l.waiting[0] {
			l.Failf("wrong answer: a worker was served before one that had waited longer: %v", r)
		}
		l.leave(worker)
	})
}

func (l *jobLine) wait(worker *jobWorker) {
	if worker.waiter == nil {
		worker.waiter = l.room.Join(popOfJobs.Keys, popOfJobs.Kind, nil)
	} else {
		l.room.Return(worker.waiter)
	}
	l.listen(worker)
}

func (l *jobLine) listen(worker *jobWorker) {
	select {
	case <-l.room.Called(worker.waiter):
		if worker.wouldQuit {
			l.leave(worker)
		} else {
			l.attempt(worker)
		}
	default:
		l.After(2*ms, func() { l.listen(worker) })
	}
}

func (l *jobLine) leave(worker *jobWorker) {
	l.waiting = where(l.waiting, func(other *jobWorker) bool { return other != worker })
	if worker.waiter != nil {
		l.room.Leave(worker.waiter)
	}
}

// Each job comes together with a new worker. Some are stolen by a plain pop, and some workers go just as they are called.
func TestR31WaitersAreServedInTurn(t *testing.T) {
	scenario(t, even(3, 1, lenient), func(w *World) {
		l := w.newJobLine()
		for range 4 {
			l.arrive(false)
			w.Await("the worker waits", 5*time.Second, func() bool { return l.room.Len() == len(l.waiting) })
		}
		for job := range 9 {
			before, producer := l.attempts, pick(w, w.nodes...)
			if job%3 == 0 {
				producer = l.at
				l.arrive(true)
			}
			push := producer.Send("RPUSH jobs job:" + w.unique())
			if job%3 == 1 {
				producer.Send("LPOP jobs")
			}
			l.arrive(false)
			push.Wait()
			w.Run(300 * ms)
			if left := producer.Send("LLEN jobs").Wait(); !strings.HasPrefix(left.Reply, ":0") {
				w.Failf("no progress: workers wait beside a job: %v", left)
			}
			if l.attempts > before+1 {
				w.Failf("unbounded: one job cost %d attempts", l.attempts-before)
			}
		}
	})
}
