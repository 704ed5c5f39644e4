package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/replica"
)

// beginMeetings has reads come by writes, and be many enough for the planner, for some seconds.
func beginMeetings(a *attack) {
	for at := time.Duration(0); at < 6*time.Second; at += ms {
		a.After(at, func() { pick(a.World, a.Nodes()...).send("GET", "met") })
	}
	for range 8 {
		a.Nodes()[0].set("met", "1")
	}
}

func TestOneUsersSlowWriteHoldsUpNoKeysThatAreRead(t *testing.T) {
	var keys []string
	prepare := func(a *attack) {
		keys = storeKeysOnDisk(a)
		beginMeetings(a)
	}
	underAttack(t, prepare, func(a *attack) {
		a.send(a.Nodes()[0], 1, append([]string{"DEL"}, keys...)...)
		a.expect("ok")
	})
}

func TestAMassExpiryHoldsUpNoKeysThatAreRead(t *testing.T) {
	prepare := func(a *attack) {
		beginMeetings(a)
		storeKeysOnDisk(a, "PX", "3000")
	}
	underAttack(t, prepare, func(a *attack) {
		a.Await("the last key expires", 5*time.Second, func() bool { return a.Nodes()[0].process.peek("EXISTS", "large:999") == ":0\r\n" })
	})
}

// These are too few to be suspect when they are ordered, and more than the disk can read.
func TestOneUsersManySlowWritesHoldUpNoKeysThatAreRead(t *testing.T) {
	var keys []string
	prepare := func(a *attack) {
		for _, n := range a.Nodes() {
			n.ReadTime = 2 * ms
		}
		for i := range 2000 {
			keys = append(keys, fmt.Sprint("large:", i))
			a.Nodes()[0].SendAs(offender+1, 0, []string{"SET", keys[i], "v"}, func([]byte, error) {})
		}
		beginMeetings(a)
		for _, n := range a.Nodes() {
			n.Evict()
		}
	}
	underAttack(t, prepare, func(a *attack) {
		for batch := range slices.Chunk(keys[:1800], 10) {
			a.send(pick(a.World, a.Nodes()...), 0, append([]string{"DEL"}, batch...)...)
			a.Run(10 * ms)
		}
	})
}

func TestR20WaitsForTwoUsersWritesOverlap(t *testing.T) {
	takesLong(t)
	const bound = 50 * ms
	scenario(t, Options{Geography: "kestrel", MaxClockOffset: bound, Buckets: 1 << 16}, func(w *World) {
		leader, _ := w.cast()
		leader.set(fmt.Sprint("hot:", offender), "v") // the users' writes are off the record, so they change nothing
		leader.set(fmt.Sprint("hot:", offender+1), "v")
		warm := w.Now() + 3*time.Second
		load := &traffic{World: w}
		var reads []*Request
		for _, n := range w.Nodes() {
			connection := n.Connect()
			load.every(25*ms, func() {
				user := pick(w, offender, offender+1)
				n.SendAs(user, 0, []string{"SET", fmt.Sprint("hot:", user), "v"}, func([]byte, error) {})
			})
			load.every(10*ms, func() {
				if key := fmt.Sprint("hot:", pick(w, offender, offender+1)); w.Now() < warm {
					n.send("GET", key)
				} else {
					reads = append(reads, connection.Send("GET "+key)...)
				}
			})
		}
		w.Run(5 * time.Second)
		load.stopped = true
		w.Run(4 * time.Second)
		var waits []time.Duration
		for _, r := range reads {
			waits = append(waits, time.Duration(r.Return-r.Call))
		}
		slices.Sort(waits)
		w.atMost("the p99 of reads in order", waits[len(waits)*99/100], bound+10*ms)
	})
}

// An XADD waits for the busy user's writes, and the writes on its connection wait for it. But nothing is slow,
// so the waits of reads must not add up.
func TestABusyUserBesideAnXaddKeepsNoReadsWaiting(t *testing.T) {
	const bound = 50 * ms
	scenario(t, Options{Geography: "kestrel", MaxClockOffset: bound, Buckets: 1 << 16}, func(w *World) {
		leader, _ := w.cast()
		leader.set("hot:1", "v") // the users' writes are off the record, so they change nothing
		leader.set("hot:2", "v")
		ignore := func([]byte, error) {}
		many := []string{"DEL"}
		for i := range 600 {
			many = append(many, fmt.Sprint("own:", i))
		}
		leader.SendAs(offender, 0, many, ignore)
		warm := w.Now() + 3*time.Second
		load := &traffic{World: w}
		load.every(50*ms, func() { leader.SendAs(offender, 0, []string{"INCR", "own:1"}, ignore) })
		load.every(100*ms, func() { leader.SendAs(offender+1, 1, []string{"XADD", kv.StreamKey, "*", "field", "value"}, ignore) })
		var reads []*Request
		for _, n := range w.Nodes() {
			connection := n.Connect()
			load.every(25*ms, func() { n.SendAs(offender+1, 1, []string{"SET", pick(w, "hot:1", "hot:2"), "v"}, ignore) })
			load.every(10*ms, func() {
				if key := pick(w, "hot:1", "hot:2"); w.Now() < warm {
					n.send("GET", key)
				} else {
					reads = append(reads, connection.Send("GET "+key)...)
				}
			})
		}
		w.Run(6 * time.Second)
		load.stopped = true
		w.Run(5 * time.Second)
		var waits []time.Duration
		for _, r := range reads {
			waits = append(waits, time.Duration(r.Return-r.Call))
		}
		slices.Sort(waits)
		w.atMost("the median of reads in order", waits[len(waits)/2], 2*bound)
	})
}

// The server answers UNKNOWN for a write that is late, even while it waits for room. Its
// connection may then log in as another user, and write again.
func TestAWriteKeepsItsPlaceWhenItsConnectionChangesUser(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{FlightBytes: 256 << 10}), func(w *World) {
		leader, _ := w.cast()
		leader.set("big", strings.Repeat("v", 200_000))
		w.Run(100 * ms)
		var failures []error
		note := func(_ []byte, err error) { failures = append(failures, err) }
		for range 4 {
			leader.SendAs(offender, 1, []string{"APPEND", "big", "a"}, note)
		}
		leader.SendAs(offender+1, 1, []string{"SET", "big", "small"}, note)
		w.Await("all are answered", answerWithin, func() bool { return len(failures) == 5 })
		if err := errors.Join(failures...); err != nil {
			w.Failf("no progress: %v", err)
		}
		if got := leader.process.peek("GET", "big"); got != "$5\r\nsmall\r\n" {
			w.Failf("wrong answer: the connection left %.20q", got)
		}
	})
}

func TestOneCommandBeyondTheBoundOnFlightLeavesLightUsersTheirReserve(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{FlightBytes: 256 << 10}), func(w *World) {
		_, others := w.cast()
		var outcomes []error
		others[0].SendAs(offender, 1, []string{"SET", "large", strings.Repeat("v", 1<<20)}, func(_ []byte, err error) { outcomes = append(outcomes, err) })
		w.Run(ms)
		if small := others[0].Send("SET k v").Wait(); !small.OK() {
			w.Failf("no progress: %v", small)
		}
		w.Await("the large one is answered", answerWithin, func() bool { return len(outcomes) == 1 })
		if outcomes[0] != nil {
			w.Failf("no progress: %v", outcomes[0])
		}
	})
}
