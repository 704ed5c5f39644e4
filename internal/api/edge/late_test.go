package edge

import (
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/fakeserver"
	"github.com/perchdb/perch/internal/protocol/relay"
	"github.com/perchdb/perch/internal/sys/poll"
)

// only calls a function with the edge's one connection, under its lock.
func (h *harness) only(do func(*conn)) {
	h.t.Helper()
	if count := h.count(func(c *conn) bool { do(c); return true }); count != 1 {
		h.t.Fatalf("there are %d connections", count)
	}
}

// lateQueue has the pops of "first" wait until it is opened. Those of "jobs" are called at once, and their attempts hang.
type lateQueue struct {
	isAwaited, isOpen atomic.Bool
	lateAttempts      atomic.Int32
}

func (q *lateQueue) serve(args []string, run func() string) string {
	isDue := q.isOpen.Load() || slices.Contains(args, "jobs")
	switch {
	case slices.Contains(args, "BLPOP") && isDue:
		q.lateAttempts.Add(1)
		return fakeserver.Withhold
	case args[0] == "AWAITKEYS" && isDue, args[0] == "EXISTS" && isDue:
		return ":1\r\n"
	case slices.Contains(args, "BLPOP"):
		q.isAwaited.Store(true)
	}
	return agreeToAll(args, run)
}

// age makes the pipeline as old as the first moment at which a client that waits for 3 s gets no attempt.
func (h *harness) age() {
	h.only(func(c *conn) { c.pipeline.beganAt = time.Now().Add(-1300 * time.Millisecond) })
}

func TestAPipelineWhosePopStartsLateIsAnsweredInTime(t *testing.T) {
	t.Parallel()
	for key, reply := range map[string]string{"jobs": "-TRYAGAIN", "none": "*-1"} {
		h := start(t, Options{})
		var q lateQueue
		isLate := make(chan struct{})
		h.hook(func(args []string, run func() string) string {
			if slices.Contains(args, "BLPOP") && slices.Contains(args, "slow") {
				q.isAwaited.Store(true)
				<-isLate
				return "+element\r\n"
			}
			return q.serve(args, run)
		})
		a := h.dialAs("go-redis").say("SET a 1; BLPOP slow 0; BLPOP " + key + " 0.01")
		h.eventually("the first pop runs", q.isAwaited.Load)
		h.age()
		close(isLate)
		if a.expect("+OK", "+element", reply); q.lateAttempts.Load() > 0 {
			t.Error("it has made an attempt")
		}
	}
}

func TestAPopThatIsCalledTooLateTakesNothing(t *testing.T) {
	t.Parallel()
	h := start(t, Options{})
	var q lateQueue
	h.hook(q.serve)
	a := h.dialAs("go-redis")
	a.say("SET a 1; BLPOP first 0").expect("+OK")
	h.eventually("the pop waits", q.isAwaited.Load)
	h.age()
	q.isOpen.Store(true)
	if a.expect("-TRYAGAIN"); q.lateAttempts.Load() > 0 {
		t.Error("it has made an attempt")
	}
}

func TestEveryAttemptOutlastsATakeoverAndEndsBeforeItsClientsTimeOut(t *testing.T) {
	const takeover, ms = 1500 * time.Millisecond, time.Millisecond
	for _, test := range []struct {
		version string
		waits   bool
		timeOut time.Duration
	}{
		{"9.7.0", true, 3 * time.Second},
		{"9.24.0", true, 5 * time.Second},
		{"9.24.0", false, 3 * time.Second}, // which the manual allows
	} {
		version, timeOut := test.version, test.timeOut
		r := &request{conn: &conn{pipeline: pipeline{beganAt: time.Now(), writes: 2}}}
		r.conn.parting.library.NoteInfo([]byte("LIB-NAME"), []byte("go-redis"))
		r.conn.parting.library.NoteInfo([]byte("LIB-VER"), []byte(version))
		for age := time.Duration(0); age < 10*time.Second; age += 10 * ms {
			now := r.conn.pipeline.beganAt.Add(age)
			if test.waits {
				r.conn.pipeline.waited = age - 400*ms
			}
			end, isLimited := r.lastCall(now)
			switch {
			case r.isTooLate(now):
				if age < timeOut-1750*ms || age > 5100*ms {
					t.Fatalf("%s: an attempt is refused after %v", version, age)
				}
			case isLimited && end.Sub(now) < takeover:
				t.Fatalf("%s: an attempt after %v has only %v", version, age, end.Sub(now))
			case age <= timeOut && (!isLimited || age+end.Sub(now) >= timeOut):
				t.Fatalf("%s: an attempt after %v outlasts its client", version, age)
			}
		}
	}
}

func TestAWriteBehindAWaitEndsBeforeItsClientsTimeOut(t *testing.T) {
	t.Parallel()
	for _, first := range []string{"BLPOP none 0.5", "XREAD BLOCK 500 STREAMS " + kv.StreamKey + " 0"} {
		h := start(t, Options{})
		h.hook(func(args []string, run func() string) string {
			if args[0] == "XREAD" {
				time.Sleep(500 * time.Millisecond)
				return "*-1\r\n"
			}
			return agreeToAll(args, run)
		})
		h.dialAs("go-redis").say(first+"; SET a 1").expect("", "")
		h.only(func(c *conn) {
			took := c.lane.relay.Deadline(c.pipeline.beganAt.Add(time.Second)).Sub(c.pipeline.beganAt)
			if hasStalled := time.Since(c.pipeline.beganAt) > 1100*time.Millisecond; took != relay.Timeout && !hasStalled {
				t.Errorf("a write behind %s may take until %v", first, took)
			}
		})
	}
}

func TestAPlainPopBehindAWaitIsNotSentWithTooLittleTime(t *testing.T) {
	t.Parallel()
	for _, first := range []string{"BLPOP slow 0", "XREAD BLOCK 9000 STREAMS " + kv.StreamKey + " 0"} {
		h := start(t, Options{})
		var isAwaited, hasPopped atomic.Bool
		isLate := make(chan struct{})
		h.hook(func(args []string, run func() string) string {
			if slices.Contains(args, "BLPOP") || args[0] == "XREAD" {
				isAwaited.Store(true)
				<-isLate
				return "+news\r\n"
			}
			if slices.Contains(args, "LPOP") {
				hasPopped.Store(true)
			}
			return agreeToAll(args, run)
		})
		a := h.dialAs("go-redis").say(first + "; SET a 1; LPOP jobs 4")
		h.eventually("the first command runs", isAwaited.Load)
		h.age()
		close(isLate)
		if a.expect("+news", "+OK", "-TRYAGAIN"); hasPopped.Load() {
			t.Errorf("behind %s, it has been sent", first)
		}
	}
}

func TestNoWriteRunsBehindAPopInDoubtWhoseClientHasTimedOut(t *testing.T) {
	t.Parallel()
	h := start(t, Options{})
	var isAwaited, hasWritten atomic.Bool
	isOver := make(chan struct{})
	h.hook(func(args []string, run func() string) string {
		if slices.Contains(args, "BLPOP") {
			isAwaited.Store(true)
			<-isOver
			return "+element\r\n"
		}
		if slices.Contains(args, "SET") {
			hasWritten.Store(true)
		}
		return agreeToAll(args, run)
	})
	a := h.dialAs("go-redis").say("BLPOP jobs 1; SET a 1")
	h.eventually("the pop runs", isAwaited.Load)
	check(t, a.Conn.(*net.TCPConn).CloseWrite())
	h.eventually("the hang-up has arrived", func() bool { return h.count(func(c *conn) bool { return poll.HasHungUp(c.lender) }) == 1 })
	h.only(func(c *conn) { c.pipeline.beganAt = time.Now().Add(-time.Minute) })
	close(isOver)
	if _, _ = io.ReadAll(a.in); hasWritten.Load() {
		t.Error("the write has run")
	}
}

func TestNothingBehindAWaitOutlastsATimeOutThatMayBePassing(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct {
		age, waited, left time.Duration
		isLimited         bool
	}{
		{4000 * ms, 3800 * ms, 750 * ms, true},
		{4700 * ms, 4500 * ms, 125 * ms, true},
		{4950 * ms, 4750 * ms, 0, true},
		{5100 * ms, 2000 * ms, 0, true},
		{5100 * ms, 4900 * ms, 0, false},
		{6000 * ms, 2000 * ms, 0, false},
	} {
		c := &conn{now: time.Now()}
		c.lane = newLane(c)
		c.pipeline = pipeline{beganAt: c.now.Add(-test.age), waited: test.waited, writes: 1}
		c.parting.library.NoteInfo([]byte("LIB-NAME"), []byte("go-redis"))
		if at, isLimited := c.lastCallAfterWait(); isLimited != test.isLimited || isLimited && at.Sub(c.now) != test.left {
			t.Errorf("%+v: it is limited: %t, to %v", test, isLimited, at.Sub(c.now))
		}
	}
}
