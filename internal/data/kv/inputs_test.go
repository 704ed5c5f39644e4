package kv

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/window"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/batch"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A spreadNode is its own origin. It has every spread key in memory but those in away, and none on its disk.
type spreadNode struct {
	*thinNode
	t    testing.TB
	now  time.Duration
	away map[string]bool
}

type awayState struct {
	*thinState
	away map[string]bool
}

func (s awayState) InMemory(keys [][]byte, _ []uint64) bool {
	return !slices.ContainsFunc(keys, func(key []byte) bool { return s.away[string(key)] })
}

func (s awayState) GetFromMemory(dst, key []byte, hash uint64, limit int) (value []byte, found, known bool) {
	if s.away[string(key)] {
		return dst, false, false
	}
	return s.thinState.GetFromMemory(dst, key, hash, limit)
}

// newSpreadNode runs some commands, and then the switch.
func newSpreadNode(t testing.TB, half int, before ...string) *spreadNode {
	n := &spreadNode{thinNode: newThinNode(t, share.Whole), t: t, now: time.Hour, away: map[string]bool{}}
	n.Machine = NewMachine(awayState{n.state, n.away})
	n.run(n.LevelCommand(version.Build.Newest), false)
	for _, line := range before {
		n.do(line)
	}
	if half >= 0 {
		n.spread(half)
	}
	return n
}

func (n *spreadNode) spread(half int) {
	command, _ := n.SpreadCommand(7, half)
	n.run(command, false)
}

func (n *spreadNode) encode(line string) []byte {
	command, err := Encode(words(line), 0, wire.Time{Wall: n.now})
	if err != nil {
		n.t.Fatal(err)
	}
	return command
}

func (n *spreadNode) gather(command []byte) []byte {
	return n.GatherInputs(Owner(0).Meter(command), machine.Thorough).Command
}

func (n *spreadNode) prepare(line string) []byte { return n.gather(n.encode(line)) }

const wasDeferred = "deferred"

func (n *spreadNode) log(command []byte) string {
	result := n.run(command, true)[0]
	if n.save(); result.Deferral != nil {
		return wasDeferred
	}
	return strings.TrimSpace(string(result.Reply))
}

func (n *spreadNode) do(line string) string { return n.log(n.prepare(line)) }

func (n *spreadNode) want(got, want string) {
	n.t.Helper()
	if !strings.HasPrefix(got, want) {
		n.t.Fatalf("got %.200q, want %q", got, want)
	}
}

// turnOver writes until the window has nothing that it had.
func (n *spreadNode) turnOver() {
	for last := uint64(n.applied); n.Spreading().Start < last; {
		n.do(fmt.Sprint("SET filler", n.applied, " ", strings.Repeat("f", 500)))
	}
}

func TestAnInputIsIgnoredOnceItsKeyHasChanged(t *testing.T) {
	n := newSpreadNode(t, 2000, "SET k 1")
	for want := 3; ; want += 2 { // Each round has more writes between the change and the old input.
		inFlight := n.prepare("INCR k")
		n.do("INCR k")
		for i := range want {
			n.do(fmt.Sprint("SET other", i, " v"))
		}
		got := n.log(inFlight)
		if got == wasDeferred {
			break
		}
		n.want(got, fmt.Sprint(":", want))
	}
}

// The applier goes on while an origin reads. Here it changes the first key, and forgets that, before the second is read.
func TestInputsAreNoYoungerThanTheirMark(t *testing.T) {
	n, twin := newSpreadNode(t, 500, "SET a 1"), newSpreadNode(t, 500, "SET a 1")
	var meanwhile [][]byte
	for _, line := range []string{"INCR a", "SET x " + strings.Repeat("v", 500), "SET y " + strings.Repeat("v", 500), "SET z v"} {
		meanwhile = append(meanwhile, twin.prepare(line))
		twin.log(meanwhile[len(meanwhile)-1])
	}
	looks := 0
	n.state.isInMemory = func() bool {
		if looks++; looks == 2 {
			for _, command := range meanwhile {
				n.log(command)
			}
		}
		return true
	}
	n.want(n.do("EXEC 2 INCR a 2 INCR b"), wasDeferred)
}

func TestTheInputsOfAnotherLogAreVoid(t *testing.T) {
	check := func(ours, theirs *spreadNode) {
		ours.turnOver()
		theirs.turnOver()
		ours.want(ours.log(theirs.prepare("INCR k")), wasDeferred)
		ours.want(ours.do("INCR k"), ":2")
	}
	check(newSpreadNode(t, 500, "SET k 1"), newSpreadNode(t, 500, "SET k 9"))

	ours, theirs := newSpreadNode(t, 500), newSpreadNode(t, 500) // These part after the switch.
	ours.do("SET k 1")
	theirs.do("SET k 9")
	check(ours, theirs)
}

func TestAKeyThatCannotBeReadIsNotTakenForAbsent(t *testing.T) {
	n := newSpreadNode(t, 0, "SET k v PX 100000")
	n.away["k"] = true
	for _, line := range []string{"SETNX k w", "APPEND k w", "SET k w"} {
		n.want(n.do(line), wasDeferred)
	}
	n.want(n.do("SET new v"), "+OK")
}

func TestARepeatNeedsNoInput(t *testing.T) {
	n := newSpreadNode(t, 500)
	n.want(n.do("ONCE t TICK 0 INCR k"), ":1")
	n.turnOver()
	n.away["k"] = true
	n.want(n.do("ONCE t TICK 0 INCR k"), ":1")
	n.want(n.do("ONCE u TICK 0 INCR k"), wasDeferred)
	clear(n.away)
	n.want(n.do("ONCE u TICK 0 INCR k"), ":2")
}

func TestAPlainSetNeedsMoreOnceNewKeysRaiseEvents(t *testing.T) {
	n := newSpreadNode(t, 0, "SET k v")
	inFlight := n.prepare("SET k w")
	n.want(n.do("CONFIG SET notify-keyspace-events KEn"), "+OK")
	n.want(n.log(inFlight), wasDeferred)
	n.want(n.do("SET k w"), "+OK")
}

func TestRewritingALargeValueDoesNotTurnTheWindowOver(t *testing.T) {
	n := newSpreadNode(t, 0, "SET big "+strings.Repeat("v", MaxValueSize))
	inFlight, logged := n.prepare("SET other v"), 0
	for i := range 40 {
		if i == 20 {
			n.crash()
		}
		command := n.prepare(fmt.Sprint("SETRANGE big ", i, " x"))
		n.want(n.log(command), fmt.Sprint(":", MaxValueSize))
		logged += len(command)
	}
	n.want(n.log(inFlight), "+OK")
	if logged > 2*MaxValueSize+4000 {
		t.Errorf("the log has taken %d bytes, where the value should come once, and once more after the restart", logged)
	}
}

func TestAWriteBringsLargeInputsInSeveralTries(t *testing.T) {
	var before []string
	for i := range 40 {
		before = append(before, fmt.Sprint("SET k", i, " ", strings.Repeat("v", MaxValueSize)))
	}
	n := newSpreadNode(t, 0, before...)
	n.Retention.TokenMemory = func() int64 { return 1 << 30 }
	n.run(n.nextTick(), false)
	n.do("SET j v")
	try := func(line string) (reply string, tries int) {
		for reply = wasDeferred; reply == wasDeferred && tries < 20; tries++ {
			command := n.prepare(line)
			if len(command) > inputsPerTry+MaxValueSize+4000 {
				t.Fatalf("an entry has %d bytes", len(command))
			}
			reply = n.log(command)
		}
		return reply, tries
	}
	reply, tries := try("EXEC 3 SET j w" + numbered(" 2 STRLEN k#", 0, 30))
	if n.want(reply, "*31"); tries != 8 || strings.Count(reply, fmt.Sprint(":", MaxValueSize)) != 30 {
		t.Errorf("%d tries gave %q", tries, reply)
	}
	reply, _ = try("EXEC 3 SET j x" + numbered(" 2 STRLEN k#", 0, 40))
	n.want(reply, "-"+errTooManyInputs.Error())
	n.want(n.do("GET j"), "$1\r\nw")

	// Only what is read counts.
	reply, _ = try("EVAL return(redis.call('DEL',unpack(KEYS))) 40" + numbered(" k#", 0, 40))
	n.want(reply, ":40")
}

func TestOnlyACommandThatReadsAValuePutsItInTheLog(t *testing.T) {
	n := newSpreadNode(t, 0, "SET a secret", "SET b secret PX 100000", "SET c secret", "SET d secret", "SET e secret PX 100000")
	for _, line := range []string{"DEL a", "SET b v", "SETNX c v", "EXEC 3 SET d v 2 EXISTS e", "GET c", "MGET c e"} {
		command := n.prepare(line)
		if reply := n.log(command); bytes.Contains(command, []byte("sec")) || reply == wasDeferred || reply[0] == '-' {
			t.Errorf("%s is logged as %q, and gets %q", line, command, reply)
		}
	}
	command := n.prepare("GETDEL c")
	if words := n.Describe(command); !bytes.Contains(command, []byte("secret")) || string(bytes.Join(words, []byte(" "))) != "GETDEL c" {
		t.Errorf("%q is described as %q", command, words)
	}
	if again := n.PrepareAgain(command, machine.Deferral{LacksInputs: true}); bytes.Contains(again, []byte("secret")) {
		t.Errorf("it is sent again as %q", again)
	}
}

func TestAReadInTheLogIsRefusedIfItsKeyHasLeftMemory(t *testing.T) {
	n := newSpreadNode(t, 0, "SET k v")
	inFlight := n.prepare("GET k")
	n.away["k"] = true
	n.want(n.log(inFlight), "-NOLEASE the read went through the log, and its keys left")
}

func TestAWatchedKeyExpiresWithoutAnInput(t *testing.T) {
	for _, isBeforeSwitch := range []bool{false, true} {
		n := newSpreadNode(t, -1, "SET k v PX 1000")
		if !isBeforeSwitch {
			n.spread(0)
		}
		lists := []*WatchList{NewWatchList(1), NewWatchList(2)}
		for _, list := range lists {
			list.Expect()
			list.Confirm(words("k"), []byte(n.log(n.gather(list.Watch(0, n.encode("WATCH k"))))+"\r\n"))
		}
		n.spread(0)
		n.save()
		n.crash()
		n.away["k"] = true
		n.want(n.log(n.gather(lists[0].Guard(n.encode("EXEC 3 SET j 1")))), "*1")
		n.now += time.Second
		n.want(n.log(n.gather(lists[1].Guard(n.encode("EXEC 3 SET j 2")))), "_")
	}
}

func (n *spreadNode) doChores() {
	for _, chore := range withoutTicks(n.Chores(wire.Time{Wall: n.now, Mono: n.now})) {
		n.log(n.GatherInputs(chore, machine.Thorough).Command)
	}
}

func (n *spreadNode) count(space machine.Space, prefix string) (count int) {
	n.state.Scan(space, []byte(prefix), nil, func(key, _ []byte) bool {
		if bytes.HasPrefix(key, []byte(prefix)) {
			count++
		}
		return true
	})
	return count
}

func TestAChorePassesOverTheKeysThatItLacks(t *testing.T) {
	members := numbered(" member#", 0, 2000)
	n := newSpreadNode(t, 0, "SET a v PX 10", "SET b v PX 10", "SADD living"+members, "RENAME living moved", "SADD dead"+members, "SET dead v")
	pages := n.count(machine.Data, PagePrefix)
	n.away["a"], n.away["moved"], n.away["dead"] = true, true, true
	n.now += time.Second
	n.doChores()
	if n.count(machine.Data, "b") != 0 || n.count(machine.Records, string(recordDeadline)) != 1 || n.count(machine.Data, PagePrefix) != pages {
		t.Fatal("b must have ended, a must still be due, and no page may be freed")
	}

	// The leader cannot see the owner when it looks for orphans, but has it by the time that it sends the chore.
	n.now += time.Second
	chores := withoutTicks(n.Chores(wire.Time{Wall: n.now, Mono: n.now}))
	clear(n.away)
	for _, chore := range chores {
		n.log(n.GatherInputs(chore, machine.Thorough).Command)
	}
	if n.count(machine.Data, "a") != 0 || n.count(machine.Data, PagePrefix) > pages/2+2 {
		t.Errorf("%d of %d pages are left, or a", n.count(machine.Data, PagePrefix), pages)
	}
	n.want(n.do("SMEMBERS moved"), "~2000")

	// One chore has a generation whose owner is away, and then an orphan.
	n.do("SADD third" + members)
	n.do("SET third v")
	n.away["moved"] = true
	n.log(n.GatherInputs(slices.Concat(appendNumber(nil, formFree, 0), appendNumber(nil, 0, 1)[1:], make([]byte, 8), appendNumber(nil, 0, 3)[1:]), machine.Thorough).Command)
	if left := n.count(machine.Data, PagePrefix); left > pages/2+2 || left < pages/2-2 {
		t.Errorf("%d pages are left, where each collection has %d", left, pages/2)
	}
}

func TestOnlyItsOriginLoadsASpreadKey(t *testing.T) {
	n := newSpreadNode(t, 0, "HSET h f v", "SADD large"+numbered(" member#", 0, 2000))
	for line, want := range map[string]string{"HSET h f w": "", "RENAME h bull:h": "[bull:h]", "SADD large m": "[] and its pages"} {
		command, got := n.prepare(line), ""
		n.away["h"], n.away["large"] = true, true
		for _, load := range n.Parse(command).AppendLoads(nil) {
			if got += fmt.Sprintf("%s", load.Keys); load.Walk != nil {
				got += " and its pages"
			}
		}
		if clear(n.away); got != want {
			t.Errorf("for %s every node loads %q, want %q", line, got, want)
		}
	}
}

func TestSpreadingNeedsItsFeatureLevelAndKeepsItsSeed(t *testing.T) {
	n, old := newSpreadNode(t, 0), newThinNode(t, share.Whole)
	old.run(old.LevelCommand(version.Timed), false)
	again, _ := n.SpreadCommand(8, 0)
	if _, err := old.SpreadCommand(8, 0); err == nil || old.run(again, true)[0].Reply[0] != '-' || old.Spreading().IsOn() {
		t.Error("spreading is switched on below its level")
	}
	first := n.Spreading()
	if n.log(again); n.Spreading() != first || SavedSpreading(n.state) != first || first.Seed != 7 {
		t.Errorf("%+v has become %+v", first, n.Spreading())
	}
}

// A restore to a position may stop inside a batch. The window that it saves must be that of the data.
func TestARestoreKeepsTheWindowOfItsLastWrite(t *testing.T) {
	n := newSpreadNode(t, 0, "SET k 1")
	inFlight := n.prepare("INCR k")
	var builder batch.Builder
	for range 5 {
		builder.Add(inFlight)
	}
	n.save()
	op := NewLimited(n.Machine, Limit{Position: new(uint64(3))}).Parse(builder.Seal())
	n.applied++
	for result := (machine.Result{More: true}); result.More; {
		result, n.unsaved = op.Apply(n.applied, false, n.unsaved)
	}
	n.save()
	n.hasStopped = nil
	n.crash()
	n.want(n.log(inFlight), ":4")
}

func FuzzInputs(f *testing.F) {
	before := []string{"SET a 1 PX 9", "HSET h f v", "SADD s" + numbered(" member#", 0, 600)}
	origin := newSpreadNode(f, 300, before...)
	for _, line := range []string{"INCR a", "SET a v", "EXEC 4 HSET h f w 3 RENAME s t 2 DEL a"} {
		f.Add(origin.prepare(line))
	}
	f.Fuzz(func(t *testing.T, entry []byte) {
		n := newSpreadNode(t, 300, before...)
		n.checker = nil
		n.Parse(entry).AppendLoads(nil)
		n.log(entry)
		n.crash()
		n.do("DEL a h s t")
	})
}

func TestTheWindowFollowsTheSmallestMembersMemory(t *testing.T) {
	const half = 5 << 20
	n := newSpreadNode(t, 0)
	n.Retention.TokenMemory = func() int64 { return windowReserve + 4*half }
	n.log(n.nextTick())
	n.crash()
	most := 0
	for i := range 32 {
		n.do(fmt.Sprint("SET k", i, " ", strings.Repeat("v", MaxValueSize)))
		most = max(most, n.count(machine.Records, string(window.Record)))
	}
	if want := 2 + 2*(5+4); most != want { // The header, the switch, and two records for each value.
		t.Errorf("the window has had up to %d records, want %d", most, want)
	}
}

// A node that was cut off for minutes comes back, and sends a write that it has told its client will not run.
func TestAConnectionStaysSuspendedUntilVeryManyOthersHaveBeenLeftSo(t *testing.T) {
	n := newSpreadNode(t, 0)
	send := func(connection int, isGathered bool) *machine.Deferral {
		command, _ := Encode(words("INCR k"), uint64(connection), wire.Time{Wall: n.now})
		if command = Owner(0).Meter(command); isGathered {
			command = n.GatherInputs(command, machine.Thorough).Command
		}
		result := n.run(command, false)[0]
		n.unsaved = nil
		return result.Deferral
	}
	for connection := 1; connection <= keptSuspensions+1024; connection++ {
		if connection%1024 == 0 && send(1, true) == nil {
			t.Fatalf("the first connection is forgotten after %d others", connection)
		}
		send(connection, false)
		n.horizon = n.applied
	}
	if send(1, true) != nil || send(1024, true) == nil {
		t.Errorf("%d connections are suspended, and not the newest %d", len(n.suspended), keptSuspensions+1)
	}
}
