package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/replica"
)

// beginChains has reads come by writes, and be many enough for the planner, for some seconds. The
// leader then puts all writes on chains.
func beginChains(a *attack) {
	for at := time.Duration(0); at < 6*time.Second; at += ms {
		a.After(at, func() { pick(a.World, a.Nodes()...).send("GET", "met") })
	}
	for range 8 {
		a.Nodes()[0].set("met", "1")
	}
	if a.probes["chained write chosen"] == 0 {
		a.Failf("the script began no chain")
	}
}

// A chain is released in log order, so users that shared one could not take turns.
func TestOneUsersSlowWriteHoldsUpNoOtherUsersChain(t *testing.T) {
	var keys []string
	prepare := func(a *attack) {
		keys = storeKeysOnDisk(a)
		beginChains(a)
	}
	underAttack(t, prepare, func(a *attack) {
		a.send(a.Nodes()[0], 1, append([]string{"DEL"}, keys...)...)
		a.expect("ok")
	})
}

func TestAMassExpiryHoldsUpNoUsersChain(t *testing.T) {
	prepare := func(a *attack) {
		beginChains(a)
		storeKeysOnDisk(a, "PX", "3000")
	}
	underAttack(t, prepare, func(a *attack) {
		a.Await("the last key expires", 5*time.Second, func() bool { return a.Nodes()[0].process.peek("EXISTS", "large:999") == ":0\r\n" })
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
