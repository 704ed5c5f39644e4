package main

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// A check is one promise. The numbers are those of the README's five.
type check string

const (
	durable       check = "1 an acknowledged write is in the log"
	oneLog        check = "2 every node has the same log, without gaps"
	logInTime     check = "2 the log's order respects real time"
	noPhantom     check = "2 the log holds only what was sent"
	rightReply    check = "2 each reply, and each repeat's, is what the log's order gives"
	fresh         check = "3 a read reflects every acknowledged write"
	linearizable  check = "2, 3 all reads, listings and pipelines fit the log's order"
	refuses       check = "4 a cut-off node refuses reads"
	waits         check = "1 nothing is acknowledged by a minority and a forgetful voter"
	remembered    check = "tokens and watches last 2 minutes"
	backedUp      check = "a restored backup is the state at a current position"
	imported      check = "an import that ended has set every key"
	atMostOnce    check = "a write, or a ONCE token, takes effect at most once"
	noEffect      check = "TRYAGAIN, LOADING and a null EXEC had no effect"
	inOrder       check = "a pipeline's writes are logged in the order sent"
	behindRefusal check = "no write takes effect behind a refusal in its pipeline"
	settled       check = "a probe under its token tells whether a transaction ran"
	neverLate     check = "a repeat sent within 2 minutes never runs, however long it waits"
	logAfterRead  check = "2 a write that a read has shown is logged before any sent later"
	watched       check = "EXEC runs only if its watched keys are unchanged"
	notEarly      check = "no key expires early"
	fullScan      check = "SCAN lists every acknowledged key, and no other"
	rightListing  check = "KEYS, SCAN and DBSIZE show the keys at a current position"
	steadyStream  check = "a consumer that changes node never skips, repeats or forks"
	freshStream   check = "XREAD includes every acknowledged write"
	knownError    check = "every error is a documented one"
	operable      check = "processes, tags and operators' commands behave as documented"

	resumesSoon  check = "5 writes resume within 1 s of the leader pausing"
	resumesAgain check = "the same, of each of eight leaders that pause in turn"
	outlivesAny  check = "the same, of any node or region pausing"
	smoothMove   check = "moving the leader fails no write"
	readsLocally check = "without faults, a node's median read takes under 20 ms"
	answersSoon  check = "a running node answers a write within 4 s"
	staysOpen    check = "a running node keeps the connection, and answers"
	expiresSoon  check = "without faults, a key ends within 1 s of its time"
	sitsOut      check = "a node that keeps freezing sits out, if it has two neighbours"
	servesOut    check = "it still answers reads and writes"
	comesBack    check = "it is back within 75 s of its last freeze"
	stepsIn      check = "it is back within a lease if its neighbours fail"
	leaderless   check = "a node that hears no majority names no leader within 1 s"
	goesRound    check = "a voter goes round a link that trickles within 20 s"
)

var (
	safetyChecks = []check{durable, waits, oneLog, logInTime, noPhantom, rightReply, fresh, linearizable, refuses, atMostOnce,
		logAfterRead, neverLate, noEffect, inOrder, behindRefusal, watched, settled,
		remembered, notEarly, fullScan, rightListing, steadyStream, freshStream, backedUp, imported, knownError, operable}
	realTimeChecks = []check{resumesSoon, resumesAgain, outlivesAny, smoothMove, readsLocally, answersSoon, staysOpen, expiresSoon,
		sitsOut, servesOut, comesBack, stepsIn, leaderless, goesRound}
)

type verdict struct {
	tallies  map[check]*tally
	outcomes map[string]int // of ops, by kind and error
}

type tally struct {
	cases, failures int
	examples        []string
	times           []time.Duration
}

func newVerdict() *verdict {
	v := &verdict{tallies: map[check]*tally{}, outcomes: map[string]int{}}
	for _, c := range slices.Concat(safetyChecks, realTimeChecks) {
		v.tallies[c] = new(tally)
	}
	return v
}

func (v *verdict) expect(c check, ok bool, format string, args ...any) bool {
	t := v.tallies[c]
	t.cases++
	if !ok {
		t.failures++
		if len(t.examples) < 4 {
			t.examples = append(t.examples, fmt.Sprintf(format, args...))
		}
	}
	return ok
}

func (v *verdict) time(c check, took, limit time.Duration, what any) {
	v.tallies[c].times = append(v.tallies[c].times, took.Round(time.Millisecond))
	v.expect(c, took <= limit, "%v: %v", took, what)
}

func (v *verdict) print(realTime bool) error {
	for _, outcome := range slices.Sorted(maps.Keys(v.outcomes)) {
		fmt.Printf("%s: %d; ", outcome, v.outcomes[outcome])
	}
	fmt.Println("\nSafety")
	safe := v.printAll(safetyChecks, "FAIL")
	fmt.Println("Real time")
	quick := v.printAll(realTimeChecks, "LATE")
	switch {
	case !safe:
		return errors.New("a promise was broken")
	case v.tallies[durable].cases == 0 || v.tallies[fresh].cases == 0:
		return errors.New("the record has no answered reads or writes to judge")
	case realTime && !quick:
		return errors.New("a real-time limit was missed")
	}
	return nil
}

func (v *verdict) printAll(checks []check, failed string) bool {
	all := true
	for _, c := range checks {
		t, word := v.tallies[c], "ok"
		if t.failures > 0 {
			word, all = failed, false
		} else if t.cases == 0 {
			word = "-"
		}
		fmt.Printf("  %-4s %-64s %d of %d", word, c, t.cases-t.failures, t.cases)
		slices.Sort(t.times)
		if len(t.times) > 0 {
			fmt.Printf(", median %v, worst %v", t.times[len(t.times)/2], t.times[len(t.times)-1])
		}
		fmt.Println()
		for _, example := range t.examples {
			fmt.Println("      " + example)
		}
	}
	return all
}
