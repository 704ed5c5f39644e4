package kv

import (
	"testing"

	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/calendar"
)

// readOnFullDisks fails unless the read marks its keys, and saves only the time.
func (n *node) readOnFullDisks(read []byte) (reply string) {
	n.t.Helper()
	quote := n.Quote(read)
	if room := quote.NeedsRoom(); room != machine.Exhausted {
		n.t.Fatalf("%q needs disks that are %v", read, room)
	}
	quote.Estimate(machine.Thorough)
	quote.FitTo(machine.Exhausted)
	read = quote.Commit(1)
	reply, changes := n.applySlot(read)
	if !n.Parse(read).Footprint().Writes || len(changes) > 1 {
		n.t.Errorf("%q marks no key, or has made the changes %v", read, changes)
	}
	return reply
}

func TestAKeyThatFullDisksHideStaysAbsent(t *testing.T) {
	const due = 1_000_100
	for _, line := range []string{"GET bull:k", "EVAL_RO " + relay + " 1 bull:other GET bull:k"} {
		n := newRevisedNode(t)
		n.expectAt(due-100, "SET bull:k 5 PX 100", "+OK")
		expectStart(t, n.readOnFullDisks(n.dated(due, 0, line)), "_")

		if n.answersLocally(due-50, "GET bull:k") {
			t.Error("a node with a slow clock shows the key")
		}
		n.restart()
		n.expectAt(1000, "PERSIST bull:k", ":0")
	}
}

// believeAStep has the clocks go from 2 s to an hour, while a ban lasts until 9 s.
func believeAStep(t *testing.T) *node {
	n := newNodeWithABanUntil9000(t)
	n.move(calendar.Held, 2000, anHour)
	n.move(calendar.Believed, 2000, anHour)
	return n
}

func TestFullDisksHideNoKeyThatWouldReturnIfAStepWereTakenBack(t *testing.T) {
	for _, line := range []string{"GET bull:ban", "EVAL_RO " + relay + " 1 bull:other GET bull:ban"} {
		n := believeAStep(t)
		expectStart(t, n.readOnFullDisks(n.dated(anHour, 0, line)), "-NOLEASE")
		expectStart(t, n.readOnFullDisks(n.dated(anHour+7000, 0, line)), "_") // It is due by both times.
	}
}

func TestFullDisksHideKeysAgainADayAfterAStep(t *testing.T) {
	n := believeAStep(t)
	n.expectAt(26*anHour, "SET bull:k 5 PX 100", "+OK")
	expectStart(t, n.readOnFullDisks(n.dated(26*anHour+100, 0, "GET bull:k")), "_")
}

func TestAKeyThatFullDisksHideDoesNotReturnAfterDaysOfAWrongTime(t *testing.T) {
	knownbug.Shows(t, "hidden-key-returns", "the key has returned", func(t *testing.T) {
		const now = 26 * anHour
		n := believeAStep(t)
		n.expectAt(now-100, "SET bull:k 5 PX 100", "+OK")
		isHidden := n.readOnFullDisks(n.dated(now, 0, "GET bull:k")) == "_"
		for _, chore := range withoutTicks(n.Chores(wallAt(now - anHour))) {
			n.applySlot(chore)
		}
		if reply, _ := n.applySlot(n.dated(now-anHour, 0, "EXISTS bull:k")); isHidden && reply == ":1" {
			t.Error("the key has returned")
		}
	})
}

func TestFullDisksAnswerAScan(t *testing.T) {
	n := newRevisedNode(t)
	n.expectAt(1000, execOf("SET a 1 PX 100", "SET b 1"), "*2 +OK +OK")
	scan, err := ParseScan(words("KEYS *"))
	if err != nil {
		t.Fatal(err)
	}
	scan.EndKeysBy(n.Machine, wallAt(1050)) // This node lags, and its clock is slow.
	n.readOnFullDisks(n.dated(1100, 0, "GET a"))
	scan.Run(t.Context(), n.state, new(Cursors))
	n.readOnFullDisks(scan.TakeEnding(0))
	expectStart(t, oneLine(scan.Run(t.Context(), n.state, new(Cursors))), "*1 $1 b")
}

func TestALateWriteDoesNotSetTheClockBack(t *testing.T) {
	const tellTime = "EVAL " + relay + " 0 TIME"
	n := newRevisedNode(t)
	n.expectAt(100_000, tellTime, "*2 $3 100 $1 0")
	n.restart()
	n.expectAt(30_000, tellTime, "*2 $3 100 $1 0")
	for _, chore := range withoutTicks(n.Chores(wallAt(40_000))) { // The voters' clocks have been set back.
		n.applySlot(chore)
	}
	n.expectAt(41_000, tellTime, "*2 $2 41 $1 0")
}
