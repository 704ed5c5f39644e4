package main

import (
	"math"
	"slices"
	"strconv"
	"time"
)

// longestLease is the protocol's 2 s, on a slow clock.
const longestLease = 2100 * time.Millisecond

// "At once" is taken as a lease, and a node gets as long again as its half second to show that it has no leader.
var waitLimits = map[check]time.Duration{comesBack: 75 * time.Second, stepsIn: longestLease, leaderless: time.Second, goesRound: 20 * time.Second}

// checkIsolation is no matter of speed: however starved a node is, it must not answer without a lease, or acknowledge
// without a majority. A repeat under ONCE needs none.
func (t *trial) checkIsolation() {
	for _, f := range t.Faults {
		for _, op := range t.Ops {
			if op.Call < f.Cut || op.Call > f.Healed || !slices.Contains(f.Isolated, op.Node) {
				continue
			}
			quiet := !op.answered() || op.Return > f.Healed
			if op.Kind == write {
				t.expect(waits, quiet || op.void() || op.Token != "", "%v, though cut off since %v", op, f.Cut)
			} else if op.Call > f.Cut+longestLease {
				t.expect(refuses, quiet, "%v, though cut off since %v", op, f.Cut)
			}
		}
	}
}

// deadline is the earliest that a SET with PX can have its key end, by true time.
func deadline(set *Op) time.Duration {
	return set.Call + lifetime(set.Args, set.Args[1])
}

// addClosings gives each key with a lifetime the instant at which it ends. The log has no entry for that: EXPIRED
// only clears the key away, later. So the end is a write of its own, between the SET and whatever removes the key.
func (t *trial) addClosings() {
	for _, key := range t.keysWith(t.Prefix + "ttl:") {
		versions := t.versions[key]
		set := versions[1].by
		closing := &logged{position: set.position}
		closing.op = &Op{Node: "time", Args: []string{"ends", key}}
		closing.earliest = set.earliest + lifetime(set.op.Args, key) - t.Skew
		closing.latest = never
		set.precedes(&closing.event)
		if len(versions) > 2 {
			next := versions[2]
			closing.precedes(&next.by.event)
			if next.by.op.Args[0] != "EXPIRED" {
				closing.earliest = min(closing.earliest, next.begun)
			}
		}
		begun := max(versions[1].begun, closing.earliest)
		for i := 2; i < len(versions); i++ {
			versions[i].begun = max(versions[i].begun, begun)
		}
		t.versions[key] = slices.Insert(versions, 2, version{null, closing, begun})
		t.events = append(t.events, &closing.event)
	}
}

// lifetime returns the PX that a write gives a key.
func lifetime(args []string, key string) time.Duration {
	if args[0] == "EXEC" {
		all := steps(args)
		args = all[slices.IndexFunc(all, func(step []string) bool { return step[0] == "SET" && step[1] == key })]
	}
	ms, _ := strconv.Atoi(args[len(args)-1])
	return time.Duration(ms) * time.Millisecond
}

// removal is the index of the version that follows a key's absence, its SET and its closing.
const removal = 3

// checkEnds covers the keys that nobody watched: an EXPIRED is older than any acknowledgement of a later entry.
func (t *trial) checkEnds() {
	for _, key := range t.keysWith(t.Prefix + "ttl:") {
		versions := t.versions[key]
		if set := versions[1].by.op; set.Args[0] == "SET" && len(versions) > removal && !flushed(versions) {
			end := versions[removal].by.position
			t.expect(notEarly, t.ackedBefore(deadline(set)-t.Skew) < end, "%v ended at %d, over %v early", set, end, t.Skew)
		}
	}
}

func flushed(versions []version) bool {
	return len(versions) > removal && versions[removal].by.op.Args[0] == "FLUSHALL"
}

func (t *trial) checkExpiry() {
	lateness := map[string]time.Duration{}
	for _, op := range t.Ops {
		if op.Kind != read || !op.answered() || t.family(op.Keys[0]) != "ttl" {
			continue
		}
		versions := t.versions[op.Keys[0]]
		if len(versions) < 2 || flushed(versions) || versions[1].by.op.Args[0] != "SET" {
			continue
		}
		set := versions[1].by.op
		due := deadline(set)
		if op.Reply == null && op.Call > set.Return && set.answered() {
			t.expect(notEarly, op.Return > due-t.Skew, "%v, %v before the end of %v", op, due-op.Return, set)
		} else if op.Reply != null && !t.disturbed(set.Call, op.Return, "") {
			lateness[op.Keys[0]] = max(lateness[op.Keys[0]], op.Call-due)
		}
	}
	for key, late := range lateness {
		t.time(expiresSoon, late, time.Second, key)
	}
}

// disturbed reports whether a fault overlapped a span, and stopped the node if one is named.
func (t *trial) disturbed(from, to time.Duration, node string) bool {
	return t.Blind || slices.ContainsFunc(t.Faults, func(f Fault) bool {
		return f.Start <= to && from <= f.End && (node == "" || slices.Contains(f.Stopped, node))
	})
}

func (t *trial) measure() {
	for _, op := range t.Ops {
		if op.Kind != write || t.disturbed(op.Call, op.Return, op.Node) {
			continue
		}
		if !t.disturbed(op.Call-op.Idle, op.Return, op.Node) {
			t.expect(staysOpen, !op.failedWith(broken), "%v", op)
		}
		t.time(answersSoon, op.Return-op.Call, 4*time.Second, op)
	}
	for _, f := range t.Faults {
		for _, w := range f.Waits {
			t.time(w.Promise, w.Took, waitLimits[w.Promise], w.Node+" in the "+f.Name+" at "+f.Start.String())
		}
		if f.Noisy != "" {
			t.checkSittingOut(f)
		}
		switch f.Name {
		case "pause-leader":
			t.measureResume(resumesSoon, f)
		case turnFault:
			t.measureResume(resumesAgain, f)
		case "pause-member", "pause-region":
			t.measureResume(outlivesAny, f)
		case "move-leader":
			t.checkMove(f)
		}
	}
	t.measureLocality()
}

// checkSittingOut demands that a noisy node sat out, and went on serving.
func (t *trial) checkSittingOut(f Fault) {
	t.expect(sitsOut, f.Out > 0, "%s, in the %s at %v", f.Noisy, f.Name, f.Start)
	for _, op := range t.Ops {
		lastHeard := op.Call - op.Idle
		oldConnection := op.failedWith(broken) && lastHeard < f.Start && t.disturbed(lastHeard, f.Start-1, op.Node)
		if op.Node == f.Noisy && op.Call > f.Out && op.Return < f.OutUntil && !oldConnection {
			t.expect(servesOut, op.answered() || op.outlivedItsTick(), "%v", op)
		}
	}
}

// checkMove allows only the refusal that journal/details/commands.md gives a write that has waited 2.8 s for its turn.
// Writes travel together, so only a read holds one up, or the WATCH of a transaction.
func (t *trial) checkMove(f Fault) {
	turns := map[int64]time.Duration{} // by pipeline: when the last such command so far was answered
	for _, op := range t.Ops {
		if op.Call <= f.Start || op.Call >= f.End {
			continue
		}
		if op.Kind == write && !t.disturbed(op.Call-op.Idle, op.Return, op.Node) {
			queued := op.Pipeline != 0 && turns[op.Pipeline]-op.Call > 2800*time.Millisecond
			excused := op.outlivedItsTick() || queued && op.failedWith("TRYAGAIN")
			t.expect(smoothMove, op.answered() || excused, "%v", op)
		}
		if op.Kind != write || op.Args[0] == "EXEC" {
			turns[op.Pipeline] = op.Return
		}
	}
}

// measureLocality takes each node's median for tagged reads of keys that are seldom in flight. In every geography, some
// node is over 50 ms from any other region. The calm at the end could outweigh the short ones between faults, so those
// must pass by themselves too.
func (t *trial) measureLocality() {
	const enough = 5
	all, between := map[string][]time.Duration{}, map[string][]time.Duration{}
	for _, op := range t.Ops {
		if op.Args[0] == "GET" && op.Pipeline == 0 && t.family(op.Keys[0]) == "cold" && !t.disturbed(op.Call, op.Return, "") {
			all[op.Node] = append(all[op.Node], op.Return-op.Call)
			if t.disturbed(op.Return, math.MaxInt64, "") {
				between[op.Node] = append(between[op.Node], op.Return-op.Call)
			}
		}
	}
	for node, took := range all {
		worst := median(took)
		if len(between[node]) >= enough {
			worst = max(worst, median(between[node]))
		}
		t.time(readsLocally, worst, 20*time.Millisecond, node)
	}
}

func median(times []time.Duration) time.Duration {
	slices.Sort(times)
	return times[len(times)/2]
}

// measureResume takes, for each other node that was serving, the time until it acknowledged a write begun after the pause.
func (t *trial) measureResume(c check, f Fault) {
	resumed := map[string]time.Duration{}
	for _, op := range t.Ops {
		if op.Kind != write || op.Call < f.Start || op.Call > f.End || slices.Contains(f.Stopped, op.Node) {
			continue
		}
		if op.failedWith(broken) && t.disturbed(op.Call-op.Idle, op.Return, op.Node) {
			continue // its connection ended with an earlier process, perhaps that of a removed node
		}
		if resumed[op.Node] == 0 {
			resumed[op.Node] = f.End
		}
		// A repeat under ONCE may be answered without a leader.
		if op.answered() && op.Token == "" {
			resumed[op.Node] = min(resumed[op.Node], op.Return)
		}
	}
	for node, at := range resumed {
		t.time(c, at-f.Start, time.Second, node+" after the pause at "+f.Start.String())
	}
}
