package kv

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv/kvtest"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// newClosingNode has the key bull:k until 10,100 ms, and expects closings.
func newClosingNode(t testing.TB) *node {
	n := newNode(t)
	n.apply(n.LevelCommand(version.ClosedTime))
	n.PlanClosings(wallAt(10_000), true)
	n.expectAt(10_000, "SET bull:k 5 PX 100", "+OK")
	return n
}

func (n *node) doChoresAt(millis int64) (chores [][]byte) {
	chores = withoutTicks(n.Chores(wallAt(millis)))
	for _, chore := range chores {
		n.applySlot(chore)
	}
	return chores
}

func TestAClosedKeyIsAbsentToEveryRead(t *testing.T) {
	for line, want := range map[string]string{
		"GET bull:k": "_", "PTTL bull:k": ":-2", "MGET a bull:k": "*2 _ _", "EVAL_RO " + relay + " 1 bull:other GET bull:k": "_",
	} {
		n := newClosingNode(t)
		n.send("SCRIPT LOAD " + relay)
		n.applySlot(Close(10_100))
		n.restart()
		if !n.answersLocally(10_200, line) {
			t.Errorf("%s is not answered locally", line)
		}
		read := Owner(0).Meter(n.dated(10_200, 0, line))
		forwarded, sight := n.ParseForwarded(read).Look(nil, 0)
		if expectStart(t, oneLine(forwarded.Reply), want); showsDueKey(sight) {
			t.Errorf("%s is not answered by a responder", line)
		}
		for _, logged := range [][]byte{read, n.PrepareRead(read, false)} {
			got, _ := n.applySlot(logged)
			expectStart(t, got, want)
		}
		n.expectStream("SET@10000")
	}
}

func TestNoLateWriteRevivesAClosedKey(t *testing.T) {
	n := newClosingNode(t)
	n.applySlot(Close(10_100))
	n.applySlot(Close(10_050)) // as from a slower leader
	if !n.answersLocally(10_000, "GET bull:k") {
		t.Error("the closed time has gone back")
	}
	n.expectAt(10_010, "PERSIST bull:k", ":0")
	n.expectAt(10_010, execOf("SET brief 1 PX 20", "PEXPIRETIME brief"), "*2 +OK :10120")
	n.expectStream("SET@10000 EXPIRED@10100 PERSIST@10010 EXEC@10100")
}

func TestAReadIsToldNoLongerLifeThanItsKeyHas(t *testing.T) {
	n := newClosingNode(t)
	n.applySlot(Close(10_080))
	slow := n.NewReader(n.state, func() wire.Time { return wallAt(10_000) })
	reply, _ := readLocally(slow, "PTTL bull:k")
	expectStart(t, reply, ":20")
}

// A tornState runs something just before its first read of the key b.
type tornState struct {
	*kvtest.State
	before func()
}

func (s *tornState) Get(dst, key []byte, hash uint64, limit int) ([]byte, bool) {
	if before := s.before; string(key) == "b" && before != nil {
		s.before = nil
		before()
	}
	return s.State.Get(dst, key, hash, limit)
}

func TestALookThatShowsOneKeyAndMissesItsTwinIsDue(t *testing.T) {
	n := newClosingNode(t)
	n.expectAt(10_000, execOf("SET a 1 PX 100", "SET b 1 PX 100"), "*2 +OK +OK")
	reader := n.NewReader(&tornState{n.state, func() {
		n.applySlot(Close(10_100))
		n.doChoresAt(10_100)
	}}, func() wire.Time { return wallAt(10_000) })
	reply := reader.Read(nil, resp.V3, Lookup([]byte("MGET")), words("MGET a b"), []uint64{gate.Hash([]byte("a")), gate.Hash([]byte("b"))})
	if expectStart(t, oneLine(reply), "*2 $1 1 _"); !showsDueKey(reader.Sight()) {
		t.Error("the gate would give that reply")
	}
}

func TestOnlyClosedKeysAreClearedAndWithoutMarks(t *testing.T) {
	n := newClosingNode(t)
	if chores := n.doChoresAt(10_300); len(chores) > 0 {
		t.Errorf("a key that is not closed has the chores %q", chores)
	}
	n.applySlot(Close(10_100))
	for _, chore := range n.doChoresAt(10_300) {
		if n.Parse(chore).Footprint().Writes {
			t.Error("clearing holds reads")
		}
	}
	n.expectStream("SET@10000 EXPIRED@10100")
}

func TestAWatchBeginsAfterItsClosedKeyHasEnded(t *testing.T) {
	n := newClosingNode(t)
	before, after := NewWatchList(1), NewWatchList(3)
	watch := func(list *WatchList) {
		list.Expect()
		command := Owner(0).Meter(list.Watch(0, n.DateWatch(n.tied(10_050, "WATCH bull:k"), 0)))
		reply, _ := n.applySlot(command)
		if !list.Confirm(words("bull:k"), []byte(reply+"\r\n")) {
			t.Fatalf("the WATCH got %q", reply)
		}
	}
	watch(before)
	n.applySlot(Close(10_100))
	n.slot++
	result, changes := n.Parse(Owner(0).Meter(before.Guard(n.dated(10_050, 0, execOf("SET other 1"))))).Apply(n.slot, true, nil)
	if n.state.Apply(changes); oneLine(result.Reply) != "_" || result.Sequel != nil {
		t.Errorf("a transaction that watched the key got %q, and needs the read %q", result.Reply, result.Sequel)
	}
	watch(after)
	n.doChoresAt(10_300)
	got, _ := n.applySlot(Owner(0).Meter(after.Guard(n.dated(10_050, 0, execOf("SET other 1")))))
	expectStart(t, got, "*1 +OK")
}

func TestAScanLeavesClosedKeysOutAtOnce(t *testing.T) {
	n := newClosingNode(t)
	n.expectAt(10_000, "SET lasting 1 PX 101", "+OK")
	n.applySlot(Close(10_100))
	scan, _ := ParseScan(words("KEYS *"))
	scan.EndKeysBy(n.Machine, wallAt(10_090))
	if expectStart(t, oneLine(scan.Run(t.Context(), n.state, new(Cursors))), "*1 $7 lasting"); scan.TakeEnding(0) != nil {
		t.Error("the scan needs the log")
	}
}

// Its origin vouches for 10,060, and its clock says 10,110.
func TestACommandThatMeetsAKeyWhichMayBeDueComesAgain(t *testing.T) {
	for line, want := range map[string]string{"SET bull:k 1 NX": "+OK", "GET bull:k": "_"} {
		n := newClosingNode(t)
		command := Owner(0).Meter(n.dated(10_110, 50, line))
		n.slot++
		result, _ := n.Parse(command).Apply(n.slot, true, nil)
		if result.Deferral == nil {
			t.Fatalf("%s got %q", line, result.Reply)
		}
		n.applySlot(Close(10_300))
		got, _ := n.applySlot(n.PrepareAgain(command, *result.Deferral))
		expectStart(t, got, want)
	}
	n := newClosingNode(t)
	got, _ := n.applySlot(n.PrepareRead(Owner(0).Meter(n.dated(10_110, 50, "GET bull:k")), false))
	expectStart(t, got, "-NOLEASE")
}

// The leader may know the time no better than the origin, so a second try can come before the closing too.
func TestACommandComesAgainUntilItsKeyIsClosed(t *testing.T) {
	for line, want := range map[string]string{"SET bull:k 1 NX": "+OK", "MGET a bull:k": "*2 _ _"} {
		n := newClosingNode(t)
		command := Owner(0).Meter(n.dated(10_110, 50, line))
		for range 3 {
			command = n.expectDeferral(command, machine.Deferral{})
		}
		n.applySlot(Close(10_100))
		got, _ := n.applySlot(command)
		expectStart(t, got, want)
	}
}

func TestAScriptFindsNoUndeclaredKeyThatMayBeDue(t *testing.T) {
	for _, eval := range []string{"EVAL ", "EVAL_RO "} {
		n := newClosingNode(t)
		n.slot++
		result, _ := n.Parse(Owner(0).Meter(n.dated(10_110, 50, eval+relay+" 1 bull:other GET bull:k"))).Apply(n.slot, true, nil)
		if result.Deferral == nil && !bytes.HasPrefix(result.Reply, []byte("-NOLEASE")) {
			t.Errorf("%s got %q", eval, result.Reply)
		}
	}
}

func TestSettingTimeBackRevivesNoKey(t *testing.T) {
	const hour = 3_600_000
	n := newClosingNode(t)
	n.applySlot(Close(hour))
	stale := withoutTicks(n.Chores(wallAt(10_000)))
	for _, chore := range stale {
		if chore[0] == formSetClock {
			n.applySlot(chore)
		}
	}
	if !n.answersLocally(10_200, "GET bull:k") || n.ClosedTime() != hour {
		t.Fatal("time was set back before the closed key was cleared")
	}
	for range 5 {
		n.expectAt(0, "SET other 1", "+OK")
		n.doChoresAt(10_000)
	}
	n.expectAt(10_000, execOf("SET bull:k 6 PX 100", "PEXPIRETIME bull:k"), "*2 +OK :10100")
	for _, chore := range stale { // It lists the same key and deadline.
		n.applySlot(chore)
	}
	n.expectAt(10_050, "GET bull:k", "$1 6")
}

func TestTimeIsNotSetBackWhileALostShareHasAClosedKey(t *testing.T) {
	const hour = 3_600_000
	n := newSpreadNode(t, 0, "SET k v PX 100")
	closed := n.now.Milliseconds() + hour
	n.away["k"], n.LostBins = true, func() share.Spans { return share.Spans{share.Whole.Span()} }
	n.log(Close(closed))
	for range 5 {
		n.do("SET bull:other 1")
		n.doChores()
	}
	if n.ClosedTime() != closed {
		t.Fatal("time was set back, which revives the key")
	}
	n.away["k"], n.LostBins = false, func() share.Spans { return nil }
	for range 5 {
		n.do("SET bull:other 1")
		n.doChores()
	}
	if n.ClosedTime() == closed || n.count(machine.Data, "k") != 0 {
		t.Error("the key has not been cleared since its share came back")
	}
}

// A lifetime would count from the closed time, and a stated deadline before it would delete the key.
func TestNoLifetimeIsGivenWhileTheClosedTimeIsFarAhead(t *testing.T) {
	const hour = 3_600_000
	n := newClosingNode(t)
	expect := func(when string, now int64, want error) {
		t.Helper()
		date := func(line string) error {
			_, err := n.Date(Lookup(words(line)[0]), words(line), calendar.Dating{SureUntil: time.Hour}, wallAt(now))
			return err
		}
		for _, line := range []string{"SET a 1 PX 500", "SET a 1 PXAT 600000", "EVAL redis.call('PEXPIRE','a',5) 0"} {
			if err := date(line); !errors.Is(err, want) {
				t.Errorf("%s %s: %v", line, when, err)
			}
		}
		if err := date("SET a 1"); err != nil {
			t.Errorf("a plain write %s: %v", when, err)
		}
	}
	n.applySlot(Close(hour))
	expect("a second before the closed time", hour-1000, nil)
	expect("once the clocks are set back", 10_000, machine.ErrTryAgain)
	for range 5 {
		n.expectAt(0, "SET other 1", "+OK")
		n.doChoresAt(10_000)
	}
	expect("after the clearing", 10_000, nil)
}

// One write's date has moved the clock an hour on. The closings that follow are right.
func TestSettingTimeBackSparesALaterClosing(t *testing.T) {
	n := newClosingNode(t)
	n.applySlot(Close(10_010))
	n.expectAt(3_600_000, "SET other 1", "+OK")
	chores := withoutTicks(n.Chores(wallAt(10_020)))
	n.applySlot(Close(10_100))
	for _, chore := range chores {
		n.applySlot(chore)
	}
	n.expectAt(10_030, "PERSIST bull:k", ":0")
	n.expectAt(10_030, execOf("SET lock 1 PX 100", "PEXPIRETIME lock"), "*2 +OK :10200")
}

func TestAJumpOfTheClocksLeavesKeysToThePacedChore(t *testing.T) {
	const year = 365 * 24 * time.Hour
	n := newClosingNode(t)
	jumped := wire.Time{Wall: year}
	for range 2 { // before the agenda has heard of it, and after
		if command, _ := n.Closing(0, year.Milliseconds(), 0); command != nil {
			t.Fatal("a year is closed at once")
		}
		n.PlanClosings(jumped, true)
	}
	if chores := n.ExpiryChores(jumped); len(chores) != 1 || !n.Parse(chores[0]).Footprint().Writes {
		t.Errorf("the chores are %q", chores)
	}
}

func TestNoEarlierLevelIsSentAClosing(t *testing.T) {
	n := newNode(t)
	n.apply(n.LevelCommand(version.Timed))
	n.PlanClosings(wallAt(10_000), true)
	n.expectAt(10_000, "SET k 5 PX 100", "+OK")
	command, _ := n.Closing(0, 10_100, 0)
	if chores := n.ExpiryChores(wallAt(10_100)); command != nil || len(chores) != 1 || !bytes.HasPrefix(chores[0], []byte{formReap}) {
		t.Errorf("the leader would order %q and %q", command, chores)
	}
}

func TestAMassExpiryIsClearedInSmallSteps(t *testing.T) {
	n := newClosingNode(t)
	const keys = 5000
	for i := range keys {
		n.expectAt(10_000, fmt.Sprint("SET k", i, " v PX 100"), "+OK")
	}
	n.applySlot(Close(10_100))
	now, cleared := wire.Time{Mono: time.Hour, Wall: 11 * time.Second}, 0
	for chores := n.ExpiryChores(now); len(chores) > 0; chores = n.MoreChores(now) {
		if len(chores)*keysPerReap > 2000 {
			t.Fatalf("one search has made %d chores", len(chores))
		}
		for _, chore := range chores {
			cleared += len(n.Parse(chore).Footprint().Keys)
		}
		now.Mono += 15 * time.Millisecond
	}
	if cleared != keys+1 {
		t.Errorf("the chores have %d keys", cleared)
	}
}
