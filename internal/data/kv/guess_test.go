package kv

import (
	"errors"
	"testing"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// inDoubt encodes a write as a node does that can only guess the time.
func (n *node) inDoubt(guess int64, line string) []byte {
	command, err := Encode(words(line), 0, wire.Time{})
	if err != nil {
		n.t.Fatal(err)
	}
	return ForScripts(command, nil, n.Doubt(wire.Time{}, calendar.Dating{}, wallAt(guess)))
}

// refusal returns the error with which the log refuses a write, or nil.
func (n *node) refusal(command []byte) error {
	n.slot++
	result, changes := n.Parse(Owner(0).Meter(command)).Apply(n.slot, true, nil)
	n.state.Apply(changes)
	if result.Deferral == nil {
		return nil
	}
	return result.Deferral.Refusal
}

func (n *node) isRefusedInDoubt(command []byte) bool {
	return errors.Is(n.refusal(command), machine.ErrDeadlineInDoubt)
}

func newNodeWithAKeyUntil1100(t *testing.T, level wire.Level) *node {
	n := newNode(t)
	n.apply(n.LevelCommand(level))
	n.expectAt(1000, "SET bull:k 5 PX 100", "+OK")
	return n
}

func TestTheLogRefusesAWriteThatMeetsAKeyWhichSeemsOverdue(t *testing.T) {
	for _, line := range []string{
		"PERSIST bull:k", "ONCE token GETDEL bull:k", "DEL bull:k", execOf("SET other 1", "INCR bull:k"),
		execOf("SET other 1", "EVAL "+relay+" 1 bull:other INCR bull:k"),
	} {
		n := newNodeWithAKeyUntil1100(t, version.Timed)
		if !n.isRefusedInDoubt(n.inDoubt(1100, line)) {
			t.Errorf("%s has run", line)
		}
		n.expectAt(1050, "MGET bull:k other", "*2 $1 5 _") // The guess has ended nothing.
		n.expectStream("SET@1000")
		if n.refusal(n.inDoubt(1099, line)) != nil {
			t.Errorf("%s is refused before the deadline", line)
		}
	}
}

func TestNoNodeAnswersAReadThatMeetsAKeyWhichSeemsOverdue(t *testing.T) {
	n := newNodeWithAKeyUntil1100(t, version.Timed)
	for guess, want := range map[int64]string{1099: "$1 5", 1100: "-NOLEASE"} {
		read, err := Encode(words("GET bull:k"), 0, wallAt(guess))
		if err != nil {
			t.Fatal(err)
		}
		read = n.PrepareRead(ForScripts(read, nil, n.Doubt(wallAt(guess), calendar.Dating{}, wallAt(guess))), false)
		forwarded, _ := n.ParseForwarded(read).Look(nil, 0)
		expectStart(t, oneLine(forwarded.Reply), want)
		logged, _ := n.applySlot(read)
		expectStart(t, logged, want)
	}
}

func TestAGuessRefusesNoPlainSetAndNoRepeat(t *testing.T) {
	n := newNodeWithAKeyUntil1100(t, version.Timed)
	n.expectAt(1000, "ONCE token INCR bull:k", ":6")
	for _, line := range []string{"ONCE token INCR bull:k", "SET bull:k new"} {
		if n.refusal(n.inDoubt(2000, line)) != nil {
			t.Errorf("%s is refused", line)
		}
	}
}

func TestAWatchedKeyThatSeemsOverdueStopsItsTransaction(t *testing.T) {
	n := newNodeWithAKeyUntil1100(t, version.Timed)
	list := NewWatchList(1)
	list.Expect()
	n.applySlot(Owner(0).Meter(list.Watch(0, n.dated(1000, 0, "WATCH bull:k"))))
	list.Confirm(words("bull:k"), sharedOK)
	n.slot++
	result, _ := n.Parse(Owner(0).Meter(list.Guard(n.inDoubt(2000, execOf("SET other 1"))))).Apply(n.slot, true, nil)
	if string(result.Reply) != "_\r\n" || result.Sequel != nil {
		t.Errorf("it replies %q, and would end a key by %q", result.Reply, result.Sequel)
	}
}

func TestNoEarlierLevelIsSentAGuess(t *testing.T) {
	n := newNodeWithAKeyUntil1100(t, version.Revised)
	if command := n.inDoubt(2000, "PERSIST bull:k"); command[0] == formScripting {
		t.Errorf("a node of 918943ab could not read %q", command)
	}
}
