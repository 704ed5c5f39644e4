package verify

import (
	"context"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/config"
)

const (
	// sessionClient is the client number of everything that sessions send.
	sessionClient = -2
	// impatience is how long a session's owner waits before it goes on without the answer.
	impatience = time.Second
	// farLifetime, in milliseconds, is ten years. A node that is unsure of the time
	// refuses it like any other lifetime, but its key does not end during a run.
	farLifetime = "315360000000"
)

// A session acts as an application does. It sends an untagged pipeline in one write,
// and then waits for all the replies. A client, in contrast, sends commands one by one
// and never waits.
type session struct {
	*run
	node config.Node
	conn *conn // nil until the first pipeline, and after a failure
}

// A step is one command of a pipeline.
type step struct {
	args       []string
	unrecorded bool
}

// send records a pipeline in a window, and reports whether every command was answered.
// It waits up to patience for each reply.
func (s *session) send(ctx context.Context, patience time.Duration, window int, steps ...step) bool {
	if s.conn == nil {
		var err error
		if s.conn, err = dial(ctx, s.node.Client, s.Login); err != nil {
			return false
		}
	}
	var packet []byte
	lines := make([]line, len(steps))
	var last int64
	for i, step := range steps {
		packet = appendCommand(packet, step.args)
		if step.unrecorded {
			continue
		}
		lines[i] = s.recorder.begin(sessionClient, s.node.Name, step.args)
		lines[i].Behind = last
		lines[i].Op.Together = last != 0
		last = lines[i].Serial
	}
	err := s.conn.write(packet)
	answered := true
	for _, l := range lines {
		var got reply
		if err == nil {
			got, err = s.conn.receiveWithin(patience)
		}
		if err != nil {
			got = reply{}
		}
		if l.Op != nil {
			s.recorder.finish(window, l, got.raw)
		}
		answered = answered && history.OutcomeOf(got.raw) == history.Done
	}
	if err != nil {
		s.close()
	}
	return answered
}

func (s *session) close() {
	if s.conn != nil {
		s.conn.close()
		s.conn = nil
	}
}

// An application keeps sessions busy at one node. When one does not answer, it leaves
// that session waiting and opens another. So a frozen node wakes to old pipelines and
// old ONCE writes, on connections that it had accepted and on ones that it had not.
type application struct {
	*run
	home config.Node
	// sending ends with the traffic, and connected with the wait for the last replies.
	sending, connected context.Context
	waiting            *sync.WaitGroup // of sessions that were left behind
}

// play runs a session for each pipeline or ONCE write that draw returns. A ONCE write
// that is not acknowledged at once is repeated at other nodes.
func (a *application) play(draw func() errand) {
	s := &session{run: a.run, node: a.home}
	for clock.Sleep(a.sending, a.sessionPause()) {
		e := draw()
		answered, ended := a.try(s, e)
		if !ended {
			s = &session{run: a.run, node: a.home}
		}
		for _, node := range e.fallbacks {
			if answered {
				break
			}
			other := &session{run: a.run, node: node}
			if answered, ended = a.try(other, e); ended {
				other.close()
			}
		}
	}
	s.close()
}

// sessionPause keeps the sessions' share of the recorded traffic to about a fifth.
func (r *run) sessionPause() time.Duration {
	return time.Duration(40*len(r.Nodes)) * time.Second / time.Duration(r.Rate)
}

// try waits briefly for an errand. If that has not ended, the session is no longer the
// caller's, and closes once it has its replies.
func (a *application) try(s *session, e errand) (answered, ended bool) {
	patience := replyTimeout
	if e.patient {
		patience += a.LongFaults
	}
	result := make(chan bool)
	abandoned := make(chan struct{})
	a.waiting.Go(func() {
		select {
		case result <- s.send(a.connected, patience, e.window, e.steps...):
		case <-abandoned:
			s.close()
		}
	})
	select {
	case answered = <-result:
		return answered, true
	case <-time.After(impatience):
		close(abandoned)
		return false, false
	}
}

// An errand is what a session sends at one time.
type errand struct {
	window    int
	steps     []step
	patient   bool          // its connection stays open through a long fault
	fallbacks []config.Node // where to repeat it, in turn, while it is unanswered
}

// pipeline draws reads alone, which are all local, or reads and writes. Those often
// begin with a lifetime, which a node that has just woken refuses while it takes others.
func (w *workload) pipeline() errand {
	w.mu.Lock()
	defer w.mu.Unlock()
	win := w.window(pick(w.random, lanes))
	e := errand{window: win.number}
	onlyReads := w.random.IntN(3) == 0
	if !onlyReads && w.random.IntN(3) > 0 {
		key := w.keys.key(win.number, w.random.IntN(len(prefixes))*keysPerPrefix)
		e.steps = append(e.steps, step{args: []string{"SET", key, w.newValue(), "PX", farLifetime}})
	}
	for range 2 + w.random.IntN(10) {
		args := w.read(win).args
		if !onlyReads && w.random.IntN(3) == 0 {
			args = w.writeCommand(win)
		}
		e.steps = append(e.steps, step{args: args})
	}
	win.ops += len(e.steps)
	return e
}

// onceWrite draws a write whose copies all leave within a few seconds, far inside the
// 2 minutes that ONCE allows.
func (w *workload) onceWrite() errand {
	w.mu.Lock()
	defer w.mu.Unlock()
	win := w.window(pick(w.random, lanes))
	win.ops++
	args := w.underOnce(w.writeCommand(win))
	e := errand{window: win.number, steps: []step{{args: args}}, patient: w.random.IntN(2) == 0}
	for range maxAttempts - 1 {
		e.fallbacks = append(e.fallbacks, pick(w.random, w.clients).node)
	}
	return e
}

// listing draws a KEYS or a SCAN of a window's keys in one range, or now and then a DBSIZE.
func (w *workload) listing() errand {
	w.mu.Lock()
	defer w.mu.Unlock()
	win := w.window(pick(w.random, lanes))
	win.ops++
	pattern := w.keys.stem(win.number, pick(w.random, prefixes)) + "*"
	args := []string{"KEYS", pattern}
	switch draw := w.random.IntN(10); {
	case draw < 4:
		args = []string{"SCAN", "0", "MATCH", pattern}
	case draw == 4 && w.counts:
		args = []string{"DBSIZE"}
	}
	return errand{window: win.number, steps: []step{{args: args}}}
}
