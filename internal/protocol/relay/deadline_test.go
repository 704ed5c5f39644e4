package relay

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/once"
)

// expectInTime is the invariant of every test here: a command of a short pipeline is answered before a stock client resends it.
func (w *world) expectInTime(s *sent) {
	const limit = 2900 * ms
	w.After(limit, func() {
		switch {
		case s.reply != "", len(w.commands) >= LongPipeline:
		case w.now.Sub(w.excusedUntil) < limit:
			w.expectInTime(s)
		default:
			w.failf("%s has no reply after %v", s.name, limit)
		}
	})
}

// pipelining returns a world whose relay has a line, and sends nothing alone.
func pipelining(t *testing.T) *world {
	w := newWorld(t, 1)
	w.send(Unwatch, "UNWATCH")
	w.send(Unwatch, "UNWATCH")
	w.run(100 * ms)
	return w
}

// sendSpecial sends a command that the judge does not see.
func (w *world) sendSpecial(c Command) *sent {
	s := &sent{Command: c, world: w}
	s.Caller = s
	w.relay.Add(&s.Command)
	return s
}

// block sends a read for which each node takes so long.
func (w *world) block(d time.Duration) *sent {
	return w.sendSpecial(Command{Kind: Read, Slow: true, Blocks: true, Wire: []byte("BLOCK " + d.String())})
}

func (w *world) stall() { w.line.busyUntil = later(w.line.busyUntil, w.now).Add(time.Hour) }

func (w *world) expect(s *sent, start string) {
	w.t.Helper()
	if !strings.HasPrefix(s.reply, start) {
		w.t.Fatalf("seed %d: %q got %q, not %q", w.seed, s.Wire, s.reply, start)
	}
}

func TestNoConnectionStaysWedged(t *testing.T) {
	for seed := range uint64(1500) {
		w := newWorld(t, seed)
		w.faulty = true
		for range 40 {
			w.act()
			if w.line != nil && w.chance(0.1) {
				w.stall()
			}
			if w.multi == nil && w.chance(0.05) {
				for read := w.block(4 * time.Second); read.reply == ""; w.run(100 * ms) {
					w.harm()
				}
			}
			w.run(time.Duration(w.IntN([]int{2, 50, 3000}[seed%3])) * ms)
			w.harm()
		}
		w.faulty = false
		for w.multi != nil {
			w.act()
		}
		w.run(10 * time.Second)
		read := w.send(Read, "GET")
		w.run(Timeout)
		w.expect(read, ":")
		w.run(2 * time.Hour)
		w.judge()
	}
}

func TestTheTimeBeforeTheRelayCounts(t *testing.T) {
	for waited, want := range map[time.Duration]string{2500 * ms: "-UNKNOWN", 2700 * ms: "-UNKNOWN", Timeout: "-TRYAGAIN"} {
		w := pipelining(t)
		w.stuck = true
		write := w.sendSpecial(Command{Kind: Write, Wire: []byte("SET 9"), Arrived: w.now.Add(-waited)})
		w.run(Timeout - waited)
		w.expect(write, want)
	}
}

func TestOnlyALongPipelineGetsMoreTimeForItsProgress(t *testing.T) {
	for length, want := range map[int]string{30: "-NOLEASE", 200: ":"} {
		w := pipelining(t)
		w.pace = 150 * ms
		last := w.send(Write, "SET")
		for range length {
			last = w.send(Read, "GET")
		}
		w.run(time.Minute)
		w.expect(last, want)
	}
}

func TestTheTimeOfASlowClientDoesNotCount(t *testing.T) {
	w := pipelining(t)
	w.slowClient = true
	w.replyDelay = time.Minute
	w.excusedUntil = w.now.Add(time.Minute)
	read := w.send(Read, "GET")
	w.run(2 * time.Minute)
	w.expect(read, ":")
}

func TestABlockedReadLeavesAStalledLine(t *testing.T) {
	w := pipelining(t)
	w.stall()
	read := w.block(10 * time.Second)
	w.excusedUntil = w.now.Add(12 * time.Second)
	write := w.send(Write, "SET")
	w.run(13 * time.Second)
	w.expect(read, ":")
	w.expect(write, "+OK")
}

func TestNothingWaitsBehindABlockedReadThatHasFailed(t *testing.T) {
	w := pipelining(t)
	read := w.block(time.Hour)
	suspect := func(d time.Duration) {
		for end := w.now.Add(d); w.now.Before(end); w.run(10 * ms) {
			w.relay.Suspect(false)
		}
		w.run(10 * time.Second)
	}
	w.run(10 * time.Second)
	suspect(300 * ms)
	if read.reply != "" {
		t.Errorf("after a short freeze it got %q", read.reply)
	}
	blocked := w.line
	suspect(4 * time.Second)
	w.expect(read, "-NOLEASE")
	if w.line == blocked {
		t.Error("the line is still open, and its node still blocks")
	}
}

func TestAPopWaitsForTheOutcomeOfItsAttempt(t *testing.T) {
	for _, w := range []*world{newWorld(t, 1), pipelining(t)} {
		w.outage = true
		pop := w.sendSpecial(Command{Kind: Write, Wire: []byte("SET 9"), Taggable: true, IsPop: true})
		w.run(time.Minute)
		w.outage = false
		w.run(time.Second)
		w.expect(pop, "+OK")
		if w.hungUp {
			t.Error("the connection was closed")
		}
	}
}

func TestAForbiddenReadBetweenWritesIsNotInDoubt(t *testing.T) {
	w := pipelining(t)
	w.stall()
	w.send(Write, "SET")
	read := w.send(Read, "FORBIDDEN")
	last := w.send(Write, "SET")
	w.relay.Lost()
	w.run(time.Second)
	w.expect(read, "-NOPERM")
	w.expect(last, "+OK")
}

// No node will ever settle it, so the connection is of no more use.
func TestAForbiddenWriteInDoubtEndsItsConnectionSoon(t *testing.T) {
	w := pipelining(t)
	w.lacksForfeit = true
	w.stall()
	write := w.send(Write, "FORBIDDEN")
	w.relay.Lost()
	w.run(Timeout + time.Second)
	w.expect(write, "-UNKNOWN")
	if !w.hungUp {
		t.Error("the connection is still open")
	}
}

func TestASlowClientHoldsNoFloorDown(t *testing.T) {
	w := pipelining(t)
	w.slowClient = true
	w.replyDelay = time.Minute
	sender := once.NewSender(once.RandomName)
	w.sendSpecial(Command{Kind: Write, Wire: []byte("SET 9"), Number: sender.Next()})
	w.run(LookInterval)
	if next := sender.Next(); next.Floor != next.Seq {
		t.Errorf("write %d has the floor %d", next.Seq, next.Floor)
	}
}

func TestAWriteBehindABlockedReadHoldsNoFloorDown(t *testing.T) {
	w := pipelining(t)
	w.block(time.Minute)
	sender := once.NewSender(once.RandomName)
	w.sendSpecial(Command{Kind: Write, Wire: []byte("SET 9"), Number: sender.Next()})
	w.run(Timeout + time.Second)
	if next := sender.Next(); next.Floor != next.Seq {
		t.Errorf("write %d has the floor %d", next.Seq, next.Floor)
	}
}
