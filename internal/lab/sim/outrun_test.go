package sim

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/replica"
)

// An expiryRace has a cache write keys that last a second, while locks of a second are taken. A lock that
// somebody asks for must be free at its time, however far behind expiry is. The others show how far that is.
type expiryRace struct {
	*attack
	writers     []*Node
	connections uint64 // that locks have used

	keys   int
	locks  map[string]time.Duration // when each is due that nobody asks for, and that is still stored
	lateBy []time.Duration          // of those that the leader has removed, in order
}

func playExpiryRace(t *testing.T, writers int, tuning replica.Tuning, script func(*expiryRace)) {
	t.Parallel()
	playAll(t, 1, 1, func(seed uint64, trace io.Writer) Result {
		return Play(Options{Seed: seed, Voters: 3, Geography: "kestrel", Newest: true, Tuning: tuning, Trace: trace}, func(w *World) {
			w.cast()
			race := &expiryRace{attack: &attack{World: w, answers: map[string]int{}}, writers: w.Nodes()[:writers], locks: map[string]time.Duration{}}
			before := w.Counters()
			script(race)
			race.await()
			t.Logf("%d keys were offered, with the answers %v; idle locks were removed late by %v", race.keys, race.answers, race.lateBy)
			if lapses := w.Counters().LeaseLapses - before.LeaseLapses; lapses > 0 {
				w.Failf("too slow: %d leases lapsed", lapses)
			}
		})
	})
}

// run has each writer offer so many bytes of keys a second. Long keys count as much as many short ones, and are quicker to play.
func (r *expiryRace) run(bytesPerSecond int, length time.Duration) {
	const step, keySize = 50 * ms, 4000
	prefix := strings.Repeat("k", keySize-8)
	for i := range int(length / step) {
		for _, n := range r.writers {
			var steps []string
			for range bytesPerSecond / keySize / int(time.Second/step) {
				steps = append(steps, fmt.Sprintf("SET %08d%s x EX 1", r.keys, prefix))
				r.keys++
			}
			r.send(n, 1, transaction(steps...)...)
		}
		if i%int(250*ms/step) == 0 {
			r.takeLocks()
		}
		r.Run(step)
		r.noteEndedLocks()
	}
}

func (r *expiryRace) takeLocks() {
	idle, read, wanted := fmt.Sprint("idle:", r.keys), fmt.Sprint("read:", r.keys), fmt.Sprint("wanted:", r.keys)
	due := r.Now() + time.Second
	r.lock(r.writers[0], idle, func() { r.locks[idle] = due })

	r.open += 1 + len(r.Nodes())
	r.lockAndAwaitItsEnd(wanted, func() { r.lock(pick(r.World, r.Nodes()...), wanted, func() { r.open-- }) })
	r.lockAndAwaitItsEnd(read, func() {
		for _, n := range r.Nodes() {
			n.send("EXISTS", read).Then(func(request *Request) {
				r.open--
				if request.Reply != ":0\r\n" {
					r.Failf("wrong answer: a lock has outlasted its time: %v", request)
				}
			})
		}
	})
}

// lockAndAwaitItsEnd goes by the lock's own deadline. Its second must count from between its sending and its reply.
func (r *expiryRace) lockAndAwaitItsEnd(key string, then func()) {
	const clockBound = 50 * ms
	asked := r.Now()
	r.lock(r.writers[0], key, func() {
		granted := r.Now()
		r.After(0, func() {
			due := r.writers[0].dueOf(key)
			if due < asked+time.Second-clockBound/2 || due > granted+time.Second+clockBound/2 {
				r.Failf("wrong answer: a lock of 1 s was asked for at %v, granted at %v, and ends at %v", asked, granted, due)
			}
			r.After(due+clockBound/2+ms-r.Now(), then) // Every clock has passed it then.
		})
	})
}

// lock is by the same user as the flood, which must not keep it waiting.
func (r *expiryRace) lock(n *Node, key string, taken func()) {
	asked := r.Now()
	r.connections++
	n.SendAs(offender, 1+r.connections, []string{"SET", key, "me", "NX", "PX", "1000"}, func(reply []byte, err error) {
		if err != nil {
			r.Failf("no progress: a lock was refused: %v", err)
		}
		if string(reply) != "+OK\r\n" {
			r.Failf("wrong answer: %s has outlasted its time: %q", key, reply)
		}
		r.atMost("taking a lock", r.Now()-asked, 450*ms)
		taken()
	})
}

func (r *expiryRace) noteEndedLocks() {
	for _, key := range slices.Sorted(maps.Keys(r.locks)) {
		if r.writers[0].process.peek("EXISTS", key) == ":0\r\n" {
			r.lateBy = append(r.lateBy, r.Now()-r.locks[key])
			delete(r.locks, key)
		}
	}
}

func (r *expiryRace) drain() {
	for range 3 * time.Second / (50 * ms) {
		r.Run(50 * ms)
		r.noteEndedLocks()
	}
}

// worst counts the locks that are still stored too.
func (r *expiryRace) worst() time.Duration {
	worst := slices.Max(append(r.lateBy, 0))
	for _, due := range r.locks {
		worst = max(worst, r.Now()-due)
	}
	return worst
}

// That is half as much again as rounds of chores alone can end.
func TestExpiryKeepsUpWithSteadyWrites(t *testing.T) {
	takesLong(t)
	playExpiryRace(t, 1, replica.Tuning{}, func(r *expiryRace) {
		r.run(6<<20, 8*time.Second)
		r.atMost("the delay in removing an idle lock", r.worst(), time.Second)
		if r.await(); r.answers["TRYAGAIN"] > 0 {
			r.Failf("no progress: writes were refused: %v", r.answers)
		}
	})
}

func TestExpiryKeepsUpWithWritersThatOutrunItsLeastWindow(t *testing.T) {
	takesLong(t) // It writes 200 MB.
	playExpiryRace(t, 3, replica.Tuning{}, func(r *expiryRace) {
		r.run(9<<20, 8*time.Second)
		r.drain()
		r.atMost("the delay in removing an idle lock", r.worst(), time.Second)
		if r.await(); r.answers["TRYAGAIN"] > 0 {
			r.Failf("no progress: writes were refused: %v", r.answers)
		}
	})
}

// That is more than the leader's least window of chores can end between regions.
func TestWritersThatOutrunExpiryAreSlowed(t *testing.T) {
	takesLong(t) // It writes 200 MB.
	playExpiryRace(t, 3, replica.Tuning{FixedChoreWindow: true}, func(r *expiryRace) {
		r.run(9<<20, 8*time.Second)
		r.drain()
		r.atMost("the delay in removing an idle lock", r.worst(), 2*time.Second) // Writers are slowed only once that is over a second.
		r.expect("TRYAGAIN")
		clear(r.answers)
		r.run(1<<20, time.Second)
		if r.await(); r.answers["TRYAGAIN"] > 0 {
			r.Failf("no progress: writes are still refused: %v", r.answers)
		}
	})
}
