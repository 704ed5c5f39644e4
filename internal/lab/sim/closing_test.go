package sim

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/policy/expiry"
	levels "github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

const absent = "$-1\r\n"

// A race has keys fall due many times a second, while they are renewed, persisted, watched and read at nodes and caches.
type race struct {
	*traffic
	caches []*Child
}

var racedKeys = []string{"a:raced", "b:raced", "c:raced"}

func (r *race) start() {
	w := r.World
	key := func() string { return pick(w, racedKeys...) }
	lifetime := func() string { return fmt.Sprint(w.scale(20*ms, 900*ms).Milliseconds()) }
	r.every(60*ms, func() {
		r.sendWithToken(pick(w,
			[]string{"SET", key(), r.unique(), "NX", "PX", lifetime()}, []string{"SET", key(), r.unique(), "NX", "PX", lifetime()},
			transaction("SET a:raced "+r.unique()+" NX PX 300", "SET b:raced "+r.unique()+" NX PX 300"),
			[]string{"PEXPIRE", key(), lifetime()})...)
	})
	r.every(500*ms, func() {
		k := key()
		r.sendWithToken("GETEX", k, "PERSIST")
		w.After(300*ms, func() { r.sendWithToken("PEXPIRE", k, lifetime()) })
	})
	r.every(300*ms, func() {
		n := pick(w, w.nodes...)
		n.Watch([]string{key()}, func(list *kv.WatchList) {
			n.SendIfUnchanged(list, append([]string{"ONCE", r.unique()}, transaction("SET watcher "+r.unique())...))
		})
	})
	r.every(6*ms, func() {
		k := key()
		pick(w, w.nodes...).send(pick(w, []string{"GET", k}, append([]string{"MGET"}, racedKeys...))...).Then(func(*Request) {
			pick(w, w.nodes...).send("GET", k)
			pick(w, r.caches...).send("GET", k)
		})
	})
	r.every(100*ms, func() { pick(w, w.nodes...).Connect().Send("GET "+key(), "GET "+key(), "MGET "+key()+" watcher") })
}

func startRace(t *traffic) *race {
	r := &race{traffic: t}
	for _, n := range t.nodes {
		r.caches = append(r.caches, t.NewChild(n))
	}
	r.start()
	return r
}

func raceOptions(seed uint64) Options {
	options := newest(withChildren(drawOptions(seed)))
	options.Tuning.AlwaysLend = seed%2 == 0
	if seed%5 == 0 {
		options = withNotices(options)
	} else if seed%4 == 1 {
		options.MaxClockOffset, options.NoClockBound = 0, true
	}
	return options
}

// These have every kind of fault, and clocks that are wrong by any amount. The audit judges their order.
func TestClosingSeeds(t *testing.T) {
	t.Parallel()
	const usual = 60
	play := func(seed uint64, trace io.Writer, messages bool) Result {
		options := raceOptions(seed)
		options.Trace, options.Messages = trace, messages
		return Play(options, func(w *World) {
			n := &nemesis{World: w, traffic: w.startTraffic()}
			startRace(n.traffic)
			if seed%3 == 0 {
				n.traffic.addScripts()
			}
			n.attackClocks()
			n.start()
			w.Run(w.between(4*time.Second, 8*time.Second))
			n.stopped = true
			w.Heal()
			n.traffic.stopped = true
		})
	}
	sweepSeeds(t, effort(6, usual, 300), usual, play, "stamped closing chosen", "announced closing chosen", "cached answered")
}

// Here leaders pause and hand over, and at most one clock is wrong. So locks must also keep their time.
func TestLockSeeds(t *testing.T) {
	t.Parallel()
	const usual = 60
	play := func(seed uint64, trace io.Writer, messages bool) Result {
		options := raceOptions(seed)
		options.Voters = max(options.Voters, 3)
		options.BoundsDiffer = false
		options.Trace, options.Messages = trace, messages
		return Play(options, func(w *World) {
			w.cast()
			early := cmp.Or(options.MaxClockOffset, defaultOffset) + 3*ms // by which two clocks may differ
			if seed%3 == 0 {
				n := pick(w, w.nodes...)
				n.restartWith(n.MaxClockOffset, pick[time.Duration](w, -1, 1)*w.between(150*ms, 2*time.Second))
				early = max(early, 250*ms)
			}
			r := startRace(&traffic{World: w})
			r.contendForALock(early)
			for range 3 {
				w.Run(w.between(time.Second, 2*time.Second))
				if leader := w.Leader(); leader != nil {
					leader.Pause()
					w.After(w.between(100*ms, time.Second), leader.Wake)
				}
			}
			w.Run(2 * time.Second)
			r.stopped = true
		})
	}
	sweepSeeds(t, effort(6, usual, 300), usual, play, "stamped closing chosen", "a lock changed hands")
}

// contendForALock fails if a lock is free sooner than its TTL after it was asked for, or held later than that after it was granted.
func (r *race) contendForALock(slack time.Duration) {
	const ttl = 700 * ms
	var held []*Request
	r.every(25*ms, func() {
		pick(r.World, r.nodes...).send("SET", "lock", r.unique(), "NX", "PX", fmt.Sprint(ttl.Milliseconds())).Then(func(next *Request) {
			if next.Reply != "+OK\r\n" {
				return
			}
			for _, other := range held {
				if apart := max(next.Return-other.Call, other.Return-next.Call); time.Duration(apart) < ttl-slack {
					r.Failf("wrong answer: a lock ended early: %v, and %v", other, next)
				}
			}
			held = append(held, next)
			r.probeIf(len(held) > 1, "a lock changed hands")
		})
	})
	r.every(5*ms, func() {
		check := func(read *Request) {
			for _, h := range held {
				if strings.Contains(read.Reply, "\n"+h.Args[2]+"\r") && time.Duration(read.Call-h.Return) > ttl+slack {
					r.Failf("wrong answer: a lock ended late: %v, and %v", h, read)
				}
			}
		}
		pick(r.World, r.nodes...).send("GET", "lock").Then(check)
		pick(r.World, r.caches...).send("GET", "lock").Then(check)
	})
}

// playCase plays a scenario as a subtest.
func playCase(t *testing.T, name any, options Options, script func(*World)) {
	t.Run(fmt.Sprint(name), func(t *testing.T) { scenario(t, options, script) })
}

// withAndWithoutClosings plays a scenario at the newest level, and at the last one whose reads end keys by themselves.
func withAndWithoutClosings(t *testing.T, options Options, script func(*World)) {
	options = newest(options)
	playCase(t, "newest", options, script)
	options.Build = Build{Newest: levels.Timed}
	playCase(t, "level 3", options, script)
}

// dueOf returns when a key ends by true time.
func (n *Node) dueOf(key string) time.Duration {
	var millis time.Duration
	if _, err := fmt.Sscanf(n.process.peek("PEXPIRETIME", key), ":%d", &millis); err != nil || millis <= 0 {
		n.world.Failf("%s has no deadline at %s", key, n)
	}
	return millis*ms - epoch
}

func TestAReadOfADueKeyWaitsNoLongerThanTheClockBound(t *testing.T) {
	for name, options := range map[string]Options{
		"1 ms": {Geography: "kestrel", MaxClockOffset: ms}, "50 ms": {Geography: "kestrel", MaxClockOffset: 50 * ms}, "notices": announcing,
	} {
		playCase(t, name, newest(options), func(w *World) {
			bound := options.MaxClockOffset
			leader, _ := w.castWithExactClocks()
			w.Run(3 * time.Second)
			const keys = 300
			for i := range keys {
				leader.Send(fmt.Sprint("SET k", i, " v PX ", 2000+3*i))
			}
			w.Run(time.Second)
			for i := range keys {
				due := leader.dueOf(fmt.Sprint("k", i))
				w.Run(max(due-w.Now(), 0))
				if later := fmt.Sprint("k", i+5); i+5 < keys {
					leader.send("GET", later).Then(mustEndAt(leader.dueOf(later)))
				}
				for _, n := range w.nodes {
					n.Send(fmt.Sprint("GET k", i)).Then(func(r *Request) {
						mustEndAt(due)(r)
						w.atMost("a read of a due key", time.Duration(r.Return-r.Call), bound+(expiry.Step+5)*ms)
					})
				}
			}
		})
	}
}

func TestTimeIsClosedOnlyWhenAKeyFallsDue(t *testing.T) {
	scenario(t, newest(even(3, 0, replica.Tuning{})), func(w *World) {
		leader, _ := w.castWithExactClocks()
		leader.Send("SET soon v PX 2000").Wait()
		leader.Send("SET late v PX 150000").Wait() // Only the disk remembers that one.
		w.Run(leader.dueOf("late") + 5*ms - w.Now())
		if r := leader.get("late"); r.Reply != absent || r.Path == Forwarded {
			w.Failf("too slow: no closing has come for %v", r)
		}
		if w.Run(time.Second); w.Counters().Closings > 3 {
			w.Failf("unbounded: two keys took %d closings", w.Counters().Closings)
		}
	})
}

// castWithASlowClock has a node whose clock is 90 ms slow. It distrusts that, but cannot prove it wrong.
func castWithASlowClock(t *testing.T, script func(w *World, leader, slow *Node)) {
	for _, kind := range []string{"stamped", "announced"} {
		tuning := alwaysLends
		tuning.AlwaysAnnounce = kind == "announced"
		playCase(t, kind, newest(Options{Voters: 3, RoundTrip: 200 * ms, MaxClockOffset: ms, Tuning: tuning}), func(w *World) {
			leader, others := w.castWithExactClocks()
			others[0].SetWallError(-90 * ms)
			w.Run(3 * time.Second)
			leader.Send("SET k v PX 1500").Wait()
			script(w, leader, others[0])
			if w.probes[kind+" closing chosen"] == 0 {
				w.Failf("no closing was %s", kind)
			}
		})
	}
}

// readAroundTheEnd follows each read at the leader with another, around the deadline.
func readAroundTheEnd(leader *Node, read func(args ...string) *Request) {
	w, due := leader.world, leader.dueOf("k")
	for w.Run(max(due-20*ms-w.Now(), 0)); w.Now() < due+100*ms; w.Run(2 * ms) {
		leader.Send("GET k").Then(func(*Request) { read("GET", "k") })
	}
	w.Run(time.Second)
}

func TestASlowNodeShowsNoKeyThatAnotherHasHidden(t *testing.T) {
	castWithASlowClock(t, func(_ *World, leader, slow *Node) { readAroundTheEnd(leader, slow.send) })
}

func TestAClosingWaitsForEveryResponder(t *testing.T) {
	castWithASlowClock(t, func(w *World, leader, slow *Node) {
		w.Run(leader.dueOf("k") - 250*ms - w.Now())
		w.After(400*ms, starve(slow))
		readAroundTheEnd(leader, slow.send)
	})
}

func TestASlowNodesCacheShowsNoKeyThatAnotherHasHidden(t *testing.T) {
	castWithASlowClock(t, func(w *World, leader, slow *Node) {
		child := w.NewChild(slow)
		child.cache("k")
		readAroundTheEnd(leader, child.send)
	})
}

// The closing is released on its notice alone.
func TestAnAnnouncedClosingTakesKeysBackFromCaches(t *testing.T) {
	castWithASlowClock(t, func(w *World, leader, slow *Node) {
		child := w.NewChild(slow)
		child.cache("k")
		w.Run(leader.dueOf("k") - 300*ms - w.Now())
		w.After(450*ms, starve(slow))
		readAroundTheEnd(leader, child.send)
	})
}

// The leader's clock is set back between the notice and the slot.
func TestAnAnnouncedClosingIsNotOrderedWithoutItsStopTime(t *testing.T) {
	scenario(t, newest(announcing), func(w *World) {
		w.Run(3 * time.Second)
		leader, others := w.castWithExactClocks()
		w.Run(3 * time.Second)
		leader.Send("SET k v PX 1500").Wait()
		due, announced := leader.dueOf("k"), w.Counters().Announced
		w.Await("the closing is announced", 2*time.Second, func() bool { return w.Counters().Announced > announced })
		leader.SetWallError(-time.Hour)
		for ; w.Now() < due+500*ms; w.Run(2 * ms) {
			others[0].Send("GET k").Then(mustEndAt(due))
		}
		for slot, c := range w.closings {
			if stop := w.ledger.entries[slot].value.StopTime; stop != 0 && stop.Milliseconds() < c.time {
				w.Failf("wrong answer: slot %d closes a time beyond its stop time", slot)
			}
		}
	})
}

// The voters' time is known only to within 150 ms there, and a lifetime counts from a late estimate of it.
func TestAFarNodeShowsNoKeyAfterItsTime(t *testing.T) {
	for _, isUnbounded := range []bool{false, true} {
		playCase(t, isUnbounded, newest(Options{Geography: "far", NoClockBound: isUnbounded}), func(w *World) {
			leader, others := w.castWithExactClocks()
			w.Run(10 * time.Second)
			for _, n := range []*Node{leader, others[0]} {
				asked := w.Now()
				leader.mustRun([]string{"SET", "k", "v", "PX", "2000"})
				due := leader.dueOf("k")
				if due < asked+2*time.Second-ms || due > w.Now()+2*time.Second {
					w.Failf("wrong answer: a lifetime of 2 s from %v ends at %v", asked, due)
				}
				w.Run(due - 500*ms - w.Now())
				for ; w.Now() < due+10*ms; w.Run(2 * ms) {
					n.Send("GET k").Then(mustEndAt(due))
				}
				if r := n.Send("SET k w NX").Wait(); r.Reply != "+OK\r\n" {
					w.Failf("wrong answer: the key ends at %v: %v", due, r)
				}
			}
		})
	}
}

// Each node knows the time only to within 450 ms, so the leader closes it late, and no origin vouches for its own dates.
func TestSlowReadingsOfTheClocksShowNoKeyAfterItsTime(t *testing.T) {
	for line, want := range map[string]string{"MGET k other": "*2\r\n" + absent + absent, "SET k w NX": "+OK\r\n"} {
		playCase(t, line, newest(Options{Voters: 3, RoundTrip: 20 * ms, NoClockBound: true}), func(w *World) {
			leader, others := w.castWithExactClocks()
			leader.mustRun([]string{"SET", "k", "v", "PX", "5000"})
			due := leader.dueOf("k")
			for _, n := range w.nodes {
				delayRenewals[*wire.Grant](n, 880*ms)
			}
			w.Run(due + 10*ms - w.Now())
			r := others[0].newRequest(strings.Fields(line))
			others[0].onLoop(fromWrites, func(p *process) {
				if r.Args[0] == "SET" {
					p.write(r)
					return
				}
				r.Path = Forwarded // as if the gate had refused it
				p.replica.Read(p.encode(r.Args, 0), 0, p.once(r, r.answer))
			})
			if r.Wait().Reply != want {
				w.Failf("wrong answer: the key ends at %v: %v", due, r)
			}
		})
	}
}

// Without a bound, the leader closes only what has passed, and otherwise only once in a step.
func TestNoWriteIsOrderedBeforeTheClosingOfADeadlineThatHasPassed(t *testing.T) {
	scenario(t, newest(Options{Voters: 3, RoundTrip: 20 * ms, NoClockBound: true}), func(w *World) {
		leader, _ := w.castWithExactClocks()
		for i := range 20 {
			leader.Send(fmt.Sprint("SET k", i, " v PX ", 1000+i))
		}
		w.Run(500 * ms)
		for i := range 20 {
			key := fmt.Sprint("k", i)
			due := leader.dueOf(key)
			w.Run(max(due+ms-w.Now(), 0))
			leader.Send("INCR n").Then(func(r *Request) {
				if closed := time.Duration(leader.process.machine.ClosedTime())*ms - epoch; closed < due {
					w.Failf("wrong answer: a scan would list %s beside the later write %v", key, r)
				}
			})
		}
	})
}

func setAllClocks(w *World, ahead time.Duration) {
	for _, n := range w.nodes {
		n.SetWallError(ahead)
	}
}

// One closing would end them all at once. The chore takes seconds, and an operator or the clocks may be quicker.
func TestAJumpOfAllClocksEndsKeysNoFasterThanTheChore(t *testing.T) {
	withAndWithoutHolds(t, Options{Voters: 3, RoundTrip: 200 * ms, NoClockBound: true}, jumpAllClocks)
}

func jumpAllClocks(t *testing.T, options Options) {
	playSeeds(t, 1, options, func(w *World) {
		leader, _ := w.castWithExactClocks()
		const keys = 2000
		name := func(i int) string { return fmt.Sprint(i, strings.Repeat("k", 4000)) }
		for i := range keys {
			leader.SendAs(offender, 0, []string{"SET", name(i), "v", "EX", fmt.Sprint(3600 + i)}, func([]byte, error) {})
			w.Run(2 * ms)
		}
		w.Run(time.Second)
		w.stepAllClocks(leader, year)
		w.Await("a key has ended", 20*time.Second, func() bool { return leader.process.peek("EXISTS", name(0)) == ":0\r\n" })
		if p := leader.process; p.machine.ClosedTime() != 0 || p.peek("EXISTS", name(keys-1)) != ":1\r\n" {
			w.Failf("wrong answer: all keys have ended at once")
		}
	})
}

func TestKeysAreClosedAgainOnceAllClocksAreSetBack(t *testing.T) {
	withAndWithoutHolds(t, Options{Voters: 3, RoundTrip: 20 * ms, NoClockBound: true}, setAllClocksBack)
}

func setAllClocksBack(t *testing.T, options Options) {
	scenario(t, options, func(w *World) {
		leader, others := w.castWithExactClocks()
		for _, ahead := range []time.Duration{time.Hour, 0} {
			w.stepAllClocks(leader, ahead)
			w.Run(15 * time.Second)
			due := w.setExpiring(leader)
			for w.Run(lifetime / 2); w.Now() < due+100*ms; w.Run(7 * ms) {
				others[0].Send("GET k").Then(func(r *Request) {
					if mustEndAt(due)(r); r.Path == Forwarded {
						w.Failf("too slow: no closing has come for %v", r)
					}
				})
			}
		}
	})
}

// With time daemons a leader goes on ordering closings ahead, although its wall clock is wrong.
func TestAFarLeadersFastWallClockClosesNoKeyEarly(t *testing.T) {
	scenario(t, newest(Options{Voters: 3, RoundTrip: 400 * ms, DaemonError: goodClock}), func(w *World) {
		leader, others := w.castWithExactClocks()
		leader.SetWallError(240 * ms)
		w.Run(30 * time.Second)
		settleDaemons(w)
		others[0].mustRun(strings.Fields("SET k:ban v PX 4000"))
		w.Run(time.Second)
		due := leader.dueOf("k:ban")
		for w.Now() < due-135*ms {
			others[0].Send("EXISTS k:ban").Then(func(r *Request) {
				if r.Reply == ":0\r\n" {
					w.Failf("wrong answer: the key is due at %v: %v", due, r)
				}
			})
			w.Run(5 * ms)
		}
		w.Run(time.Second)
	})
}
