package main

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"
	"time"
)

const (
	never   = time.Duration(math.MaxInt64)
	memory  = 2 * time.Minute // how long tokens and watches last
	transit = 5 * time.Second // how long a command may take to reach a node's machine
)

// A trial judges a history. Perch publishes its order of writes, so nothing has to be searched for: the trial
// replays the log on a model, which gives every write its due reply and every key its list of versions, and then asks
// whether what the clients saw fits. The log is a witness, not an authority: a wrong one cannot make a wrong history fit.
type trial struct {
	*History
	*verdict
	log        []Entry
	writes     map[string]*logged   // by identity
	versions   map[string][]version // by key, in the log's order; the first is the key's absence
	sortedKeys []string             // of versions, once needed
	events     []*event
	entries    []*logged // in the log's order; on a cluster with other users, only the run's own
	acked      []*logged // by the time of their first acknowledgement
	sightings  []sighting
	census     census
}

// A logged is a write with all its attempts.
type logged struct {
	event
	attempts []*Op
	position int           // 0 if it is not in the log
	highest  int           // the highest position acknowledged no later than this write
	ackedAt  time.Duration // unlike latest, which the stream may bring forward
}

func identity(token string, args []string) string { return token + " " + strings.Join(args, " ") }

func judge(h *History) *verdict {
	t := &trial{History: h, verdict: newVerdict(), writes: map[string]*logged{}, versions: map[string][]version{}}
	t.expect(operable, len(h.Upsets) == 0, "%s", strings.Join(h.Upsets, "\n      "))
	t.compareLogs()
	t.gatherWrites()
	t.replay()
	t.checkFates()
	t.addClosings()
	refused := map[int64]bool{} // by pipeline
	for _, op := range h.Ops {
		if op.Together && (op.refused() || t.mayHaveBeenRefused(op)) {
			refused[op.Pipeline] = true
		}
	}
	for _, op := range h.Ops {
		t.checkError(op)
		switch {
		case !op.answered():
		case op.Settles != nil:
			t.checkSettled(op)
		case op.Kind == scan:
			t.checkScan(op)
		case op.Kind == follow:
			t.checkFollow(op)
		case op.Kind == backup:
			t.checkBackup(op)
		case op.Kind == bulk:
			t.checkImport(op)
		case op.Args[0] == "EXEC" && op.Reply == null && refused[op.Pipeline]: // in place of TRYAGAIN
		case op.Due != "" && op.Return-op.Since < memory:
			t.expect(remembered, op.Reply == op.Due, "%v, not %s as since %v", op, op.Due, op.Since)
		}
	}
	t.boundByStream()
	t.checkOrder()
	t.checkRefusals()
	t.checkStrays()
	t.checkIsolation()
	t.checkExpiry()
	t.checkEnds()
	t.measure()
	return t.verdict
}

// mayHaveBeenRefused reports whether a write had no effect, and its reply was lost. A node holds
// back the last reply of a refused pipeline for 250 ms, and may be killed meanwhile.
func (t *trial) mayHaveBeenRefused(op *Op) bool {
	return op.Kind == write && op.failedWith(broken) && t.writes[identity(op.Token, op.Args)].position == 0
}

func sameEntry(a, b Entry) bool {
	return a.Position == b.Position && a.Hash == b.Hash && a.Token == b.Token && slices.Equal(a.Args, b.Args)
}

func (t *trial) compareLogs() {
	for _, log := range t.Logs {
		if len(log) > len(t.log) {
			t.log = log
		}
	}
	for node, log := range t.Logs {
		t.expect(oneLog, len(log) == len(t.log), "%s has %d entries of %d", node, len(log), len(t.log))
		for i, e := range log {
			t.expect(oneLog, sameEntry(e, t.log[i]), "%s has %v where another has %v", node, e, t.log[i])
			t.expect(oneLog, e.Position == log[0].Position+i, "%s has a gap or a repeat before %d", node, e.Position)
		}
	}
}

// gatherWrites bounds when each write can have taken effect: not before an attempt that was not refused, and not
// after its first acknowledgement.
func (t *trial) gatherWrites() {
	for _, op := range t.Ops {
		if op.Kind != write || op.gotAnothersReply() {
			continue
		}
		id := identity(op.Token, op.Args)
		if t.writes[id] == nil {
			t.writes[id] = &logged{event: event{op: op, earliest: never, latest: never}}
		}
		w := t.writes[id]
		w.attempts = append(w.attempts, op)
		if !op.void() {
			w.earliest = min(w.earliest, op.Call)
		}
		lateRepeat := op.Token != "" && op.Due != "" && op.Reply == op.Due // it got another write's reply
		if lateRepeat {
			w.earliest = never
		} else if !op.void() && op.answered() && op.Return < w.latest {
			w.op, w.latest = op, op.Return
		}
	}
}

func (t *trial) replay() {
	state := model{}
	t.startCensus()
	for _, e := range t.log {
		if !t.owns(e) && !t.Alone {
			continue
		}
		w := t.writes[identity(e.Token, e.Args)]
		imported := e.Args[0] == "MSET" && t.family(e.Args[1]) == "import"
		unsent := e.Args[0] == "EXPIRED" || imported || !t.owns(e) // The faults write some keys of their own.
		t.expect(noPhantom, w != nil || unsent, "nobody sent %v", e)
		if w == nil {
			w = &logged{event: event{op: &Op{Node: "the log", Args: e.Args}, latest: never}}
		}
		t.expect(atMostOnce, w.position == 0, "%v is at both %d and %d", w.op, w.position, e.Position)
		if w.position != 0 {
			w = &logged{event: event{op: w.op, latest: never}}
		}
		w.position = e.Position
		for i, key := range w.op.Keys {
			now := state.at(key).String()
			t.expect(watched, now == w.op.Values[i], "%v ran although %s had gone from %s to %s", w.op, key, w.op.Values[i], now)
		}
		keys := keysOf(e.Args)
		if e.Args[0] == "FLUSHALL" {
			keys = slices.Collect(maps.Keys(state))
		}
		due := state.apply(e.Args, e.Position)
		for _, op := range w.attempts {
			if op.answered() && !op.void() {
				t.expect(rightReply, op.Reply == due, "%v, but at %d the reply is %s", op, e.Position, due)
			}
		}
		if n := len(t.entries); n > 0 {
			t.entries[n-1].precedes(&w.event)
		}
		t.events, t.entries = append(t.events, &w.event), append(t.entries, w)
		for _, key := range keys {
			t.addVersion(key, state[key], w)
		}
		t.count(state, keys, w)
	}
}

func (t *trial) checkFates() {
	for _, w := range t.writes {
		if w.earliest == never {
			t.expect(noEffect, w.position == 0, "%v is at %d", w.op, w.position)
			w.earliest = 0
		}
		if w.op.Unwatched {
			t.expect(watched, w.position == 0, "%v ran although its WATCH had been refused", w.op)
		}
		if w.latest != never {
			t.expect(durable, w.position != 0, "%v is not in the log", w.op)
			t.acked = append(t.acked, w)
		}
	}
	slices.SortFunc(t.acked, func(a, b *logged) int { return cmp.Compare(a.latest, b.latest) })
	highest := 0
	for _, w := range t.acked {
		highest = max(highest, w.position)
		w.highest, w.ackedAt = highest, w.latest
	}
	for _, w := range t.writes {
		if before := t.ackedBefore(w.earliest); w.position != 0 {
			t.expect(logInTime, w.position > before, "%v is at %d, but began after %d was acknowledged", w.op, w.position, before)
		}
		if w.op.Token != "" && w.op.Due != "" && w.op.Call+transit < w.op.Since+memory {
			t.expect(neverLate, w.position == 0, "%v ran at %d, though its token was first sent at %v", w.op, w.position, w.op.Since)
		}
		// Any other late repeat whose reply was lost may run only once its token has had its time.
		if w.op.Token != "" && w.op.Due != "" && w.position != 0 {
			t.expect(remembered, w.position > t.ackedBefore(w.op.Since+memory), "%v ran again, at %d", w.op, w.position)
		}
	}
}

// ackedBefore returns the highest position of a write that was acknowledged before a time.
func (t *trial) ackedBefore(when time.Duration) int {
	if n := sort.Search(len(t.acked), func(i int) bool { return t.acked[i].ackedAt >= when }); n > 0 {
		return t.acked[n-1].highest
	}
	return 0
}

func (t *trial) checkError(op *Op) {
	code, _, _ := strings.Cut(op.Err, " ")
	t.outcomes[string(op.Kind)+" "+cmp.Or(code, "ok")]++
	if !op.answered() {
		own := "NOLEASE"
		if op.Kind == write {
			own = "UNKNOWN"
		}
		t.expect(knownError, op.failedWith(own, "TRYAGAIN", "LOADING", broken) || op.takenForAnHeir() || op.stoppedByItsWatch(), "%v", op)
	}
}

// checkStrays judges the transactions that were taken for heirs. None names a watched key, so their number has a limit.
func (t *trial) checkStrays() {
	const maxStrays = 128 // in each span of memory
	strays, last := 0, time.Duration(0)
	for _, w := range t.writes {
		if i := slices.IndexFunc(w.attempts, (*Op).takenForAnHeir); i >= 0 {
			t.expect(noEffect, w.position == 0, "%v is at %d", w.attempts[i], w.position)
			strays, last = strays+1, max(last, w.attempts[i].Return)
		}
	}
	t.expect(knownError, strays <= maxStrays*int(1+last/memory), "%d transactions were stopped for lost watches by %v", strays, last)
}

func (t *trial) checkScan(op *Op) {
	listed := map[string]bool{}
	for _, key := range op.Keys {
		versions := t.versions[key]
		written := len(versions) > 1 && versions[1].by.earliest <= op.Return
		t.expect(fullScan, written && strings.HasPrefix(key, op.Args[1]), "%v lists %s", op, key)
		listed[key] = true
	}
	for _, key := range t.keysWith(op.Args[1]) {
		if by := t.versions[key][1].by; by.latest < op.Call {
			t.expect(fullScan, listed[key], "%v lacks %v", op, by.op)
		}
	}
}

func (t *trial) keysWith(prefix string) []string {
	if t.sortedKeys == nil {
		t.sortedKeys = slices.Sorted(maps.Keys(t.versions))
	}
	from, _ := slices.BinarySearch(t.sortedKeys, prefix)
	to, _ := slices.BinarySearch(t.sortedKeys, prefix+"\xff")
	return t.sortedKeys[from:to]
}

func (t *trial) checkFollow(op *Op) {
	if len(t.log) == 0 {
		return
	}
	for i, e := range op.Entries {
		at := e.Position - t.log[0].Position
		kept := at >= 0 && at < len(t.log) && sameEntry(e, t.log[at])
		t.expect(steadyStream, e.Position == op.From+1+i, "%v skips or repeats at %d", op, e.Position)
		t.expect(steadyStream, kept, "%v showed %v, which the log does not have", op, e)
	}
	if reached, due := op.From+len(op.Entries), t.ackedBefore(op.Call); len(op.Entries) < op.Count {
		t.expect(freshStream, reached >= due, "%v ends at %d, but began after %d was acknowledged", op, reached, due)
	}
}

// boundByStream makes each write take effect before any consumer was shown its entry or a later one, acknowledged or not.
func (t *trial) boundByStream() {
	shown := slices.Repeat([]time.Duration{never}, len(t.entries)+1) // by how many entries it reached
	for _, op := range t.Ops {
		if op.Kind == follow && len(op.Entries) > 0 {
			last := op.Entries[len(op.Entries)-1].Position
			n := sort.Search(len(t.entries), func(i int) bool { return t.entries[i].position > last })
			shown[n] = min(shown[n], op.Return)
		}
	}
	by := never
	for i, w := range slices.Backward(t.entries) {
		by = min(by, shown[i+1])
		w.latest = min(w.latest, by)
	}
}

func (t *trial) checkBackup(op *Op) {
	at := slices.IndexFunc(t.log, func(e Entry) bool { return e.Position == op.From })
	t.expect(backedUp, at >= 0 && t.log[at].Hash == op.Reply, "%v is not the log's hash at %d", op, op.From)
	t.expect(backedUp, op.From >= t.ackedBefore(op.Call), "%v is at %d, but began after %d was acknowledged", op, op.From, t.ackedBefore(op.Call))
	for i, key := range op.Keys {
		versions := t.versionsOf(key)
		due := versions[sort.Search(len(versions)-1, func(i int) bool { return versions[i+1].by.position > op.From })].value
		t.expect(backedUp, absent(op.Values[i]) == due, "%v has %s for %s, not %s", op, op.Values[i], key, due)
	}
}

// checkImport also makes the import's end the acknowledgement of its keys.
func (t *trial) checkImport(op *Op) {
	for i, key := range op.Keys {
		versions := t.versionsOf(key)
		if t.expect(imported, len(versions) > 1 && versions[1].value == op.Values[i], "%v did not set %s", op, key) {
			versions[1].by.latest = min(versions[1].by.latest, op.Return)
		}
	}
}
