package sim

import (
	"sort"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// assignment is a key and the value that a SET gives it.
type assignment struct{ key, value string }

func assignmentOf(args []string) (a assignment, ok bool) {
	for i, word := range args[:max(len(args)-2, 0)] { // past any prefix, such as ONCE
		if word == "SET" && (i == 0 || args[0] == "ONCE") {
			return assignment{args[i+1], args[i+2]}, true
		}
	}
	return a, false
}

// checkSeenBeforeSent holds the log to the one part of promise 2 that package history leaves out:
// a write that a read has shown comes before every write that is sent after that, whatever its
// keys, and though it may never be acknowledged. It goes by the SETs that only one entry can be.
func (w *World) checkSeenBeforeSent(log []history.Entry) {
	sent := map[assignment]time.Duration{} // first
	seen := map[assignment]time.Duration{}
	note := func(times map[assignment]time.Duration, a assignment, at int64) {
		if first, known := times[a]; !known || time.Duration(at) < first {
			times[a] = time.Duration(at)
		}
	}
	for _, r := range w.requests {
		if a, ok := assignmentOf(r.Args); ok {
			note(sent, a, r.Call)
		}
		if r.Args[0] == "GET" && r.OK() {
			_, value, _ := strings.Cut(strings.TrimSuffix(r.Reply, "\r\n"), "\r\n")
			note(seen, assignment{r.Args[1], value}, r.Return)
		}
	}

	var latest history.Entry // the last to be sent, of the entries so far
	var latestSent time.Duration
	for _, e := range soleSets(log) {
		a, _ := assignmentOf(e.Args)
		if at, wasSeen := seen[a]; wasSeen && at < latestSent {
			w.Failf("wrong answer: a read showed (%v) at %s, but the log has it after (%v), which was sent at %s",
				e, seconds(at), latest, seconds(latestSent))
		}
		if sent[a] > latestSent {
			latest = e
			latestSent = sent[a]
		}
	}
}

// soleSets returns the plain SETs whose value, a word from unique, no earlier entry mentions and no
// other SET gives. Nothing else can have shown that value.
func soleSets(log []history.Entry) (sets []history.Entry) {
	count := map[assignment]int{}
	mentioned := map[string]bool{}
	for _, e := range log {
		if a, ok := assignmentOf(e.Args); ok {
			count[a]++
			if len(e.Args) == 3 && strings.HasPrefix(a.value, "v") && !mentioned[a.value] {
				sets = append(sets, e)
			}
		}
		for _, word := range e.Args {
			mentioned[word] = true
		}
	}
	return where(sets, func(e history.Entry) bool {
		a, _ := assignmentOf(e.Args)
		return count[a] == 1
	})
}

// A stateTime says when the state's time first reached a value, on any node.
type stateTime struct {
	millis int64
	at     time.Duration
}

// A closing has ended the keys that were due by a time, after some position of the stream (R33).
type closing struct {
	after uint64
	time  int64
}

// noteStateTime follows each command that a node runs.
func (n *Node) noteStateTime(slot wire.Slot, op machine.Op) {
	w, p := n.world, n.process
	if p == nil {
		return
	}
	if closes := op.Footprint().Closes; closes != 0 {
		if w.closings == nil {
			w.closings = map[wire.Slot]closing{}
		}
		w.closings[slot] = closing{p.machine.Position(), closes}
	}
	if millis := p.machine.TimeAt(wire.Time{}); len(w.stateTimes) == 0 || millis > w.stateTimes[len(w.stateTimes)-1].millis {
		w.stateTimes = append(w.stateTimes, stateTime{millis, w.now})
	}
}

// earliestEnd is history.Options.EarliestEnd. No key may be absent before the log has passed its deadline, whatever the clocks say.
func (w *World) earliestEnd(deadline int64) int64 {
	if !w.options.Newest { // Level 0 has no such time.
		return 0
	}
	i := sort.Search(len(w.stateTimes), func(i int) bool { return w.stateTimes[i].millis >= deadline })
	if i == len(w.stateTimes) {
		return history.Never
	}
	return int64(w.stateTimes[i].at)
}
