package kv

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func wallAt(millis int64) wire.Time { return wire.Time{Wall: time.Duration(millis) * time.Millisecond} }

func (n *node) dated(millis, doubt int64, line string) []byte {
	command, err := Encode(words(line), 0, wallAt(millis))
	if err != nil {
		n.t.Fatal(err)
	}
	return ForScripts(command, nil, time.Duration(doubt)*time.Millisecond)
}

// expectAt runs a command with a date.
func (n *node) expectAt(millis int64, line, want string) {
	n.t.Helper()
	if got, _ := n.applySlot(Owner(0).Meter(n.dated(millis, 0, line))); got != want {
		n.t.Errorf("%s at %d: got %q, want %q", line, millis, got, want)
	}
}

// showsDueKey reports whether the gate would keep a look's reply back, even without a mark.
func showsDueKey(s gate.Sight) bool { return s.Deadline != 0 && s.Deadline <= s.Now }

// answersLocally reports whether a read that arrives at some time has its reply at once.
func (n *node) answersLocally(arrival int64, line string) bool {
	reader := n.NewReader(&partedState{State: n.state, partsLeft: 9}, func() wire.Time { return wallAt(arrival) })
	_, isLocal := readLocally(reader, line)
	return isLocal && !showsDueKey(reader.Sight())
}

func (n *node) expectStream(want string) {
	n.t.Helper()
	var entries []string
	for _, e := range Entries(n.state) {
		entries = append(entries, fmt.Sprint(e.Args[0], "@", e.Time))
	}
	if got := strings.Join(entries, " "); got != want {
		n.t.Errorf("the stream is %q, want %q", got, want)
	}
}

func TestAWriteEndsTheOverdueKeysThatItNames(t *testing.T) {
	for line, want := range map[string]string{
		"SET k 1 NX": "+OK", "INCR k": ":1", "PERSIST k": ":0", "PEXPIRE k 500": ":0", "DEL k k": ":0", "SADD k a": ":1",
		"RENAME k j": "-ERR no such key", execOf("SET k 1 KEEPTTL", "PTTL k"): "*2 +OK :-1", "EVAL " + relay + " 1 k GET k": "_",
	} {
		n := newMendedNode(t)
		n.expectAt(1000, "SET k 5 PX 100", "+OK")
		n.expectAt(1099, "SET k 1 NX", "_")
		n.restart()
		n.expectAt(1100, line, want)
		n.expectStream("SET@1000 SET@1099 EXPIRED@1100 " + string(words(line)[0]) + "@1100")
	}
	old := newNode(t)
	old.expectAt(1000, "SET k 5 PX 100", "+OK")
	old.expectAt(2000, "INCR k", ":6")
}

func TestAKeyEndsOnlyByATimeThatItsOriginVouchesFor(t *testing.T) {
	const now = 1 << 40
	n := newMendedNode(t)
	n.expectAt(now, "SET k 5 PX 100", "+OK")
	n.applySlot(Owner(0).Meter(n.dated(now+400, 350, "INCR k")))
	n.applySlot(n.PrepareRead(Owner(0).Meter(n.dated(2*now, totalDoubt, "GET k")), true))
	n.expectAt(0, "INCR k", ":7")
}

func TestAWatchedKeyThatFallsDueStopsItsTransaction(t *testing.T) {
	for date, want := range map[int64]string{1099: "*1 +OK", 1100: "_"} {
		n := newMendedNode(t)
		n.expectAt(1000, "SET lock 1 PX 100", "+OK")
		list := NewWatchList(1)
		list.Expect()
		list.Confirm(words("lock"), n.apply(list.Watch(0, encode(t, "WATCH lock"))))
		got, _ := n.applySlot(Owner(0).Meter(list.Guard(n.dated(date, 0, execOf("SET other 1")))))
		expectStart(t, got, want)
	}
}

func TestAReadOfAnOverdueKeyGetsTheLogsWord(t *testing.T) {
	for line, want := range map[string]string{
		"GET bull:k": "_", "PTTL bull:k": ":-2", "STRLEN bull:k": ":0", "MGET a bull:k": "*2 _ _",
		"EVAL_RO " + relay + " 1 bull:k GET bull:k": "_", "EVAL_RO " + relay + " 1 bull:other GET bull:k": "_",
	} {
		n := newMendedNode(t)
		n.send("SCRIPT LOAD " + relay)
		n.expectAt(1000, "SET bull:k 5 PX 100", "+OK")
		for _, now := range []int64{1099, 1100} {
			isLocal := n.answersLocally(now, line)
			result, sight := n.ParseForwarded(Owner(0).Meter(n.dated(now, 0, line))).Look(nil, 0)
			isForwarded := result.Reply != nil && !showsDueKey(sight)
			if isLive := now < 1100; isLocal != isLive || isForwarded != isLive {
				t.Errorf("%s at %d: answered locally: %v, by a responder: %v", line, now, isLocal, isForwarded)
			}
		}
		read := Owner(0).Meter(n.dated(1100, 0, line))
		got, _ := n.applySlot(n.PrepareRead(read, false))
		expectStart(t, got, oneLine(machine.ReplyOverdue))

		other := n.state.Clone()
		_, changes := NewMachine(other).Parse(n.PrepareRead(read, true)).Apply(n.slot+1, false, nil)
		other.Apply(changes)
		got, _ = n.applySlot(n.PrepareRead(read, true))
		expectStart(t, got, want)
		n.expectStream("SET@1000 EXPIRED@1100")
		if !other.SavesTheSameAs(n.state) {
			t.Errorf("%s: its origin differs from the other nodes", line)
		}
	}
}

type emptyCache struct{}

func (emptyCache) InMemory([][]byte, []uint64) bool { return false }

func TestAReadBetweenWritesEndsItsOverdueKeyAtOnce(t *testing.T) {
	for _, test := range []struct {
		line, want string
		isCold     bool
	}{{"GET bull:k", "_", false}, {"EXISTS bull:k", ":0", true}, {"EVAL_RO " + relay + " 1 bull:other GET bull:k", "_", false}} {
		line, want := test.line, test.want
		n := newMendedNode(t)
		n.expectAt(1000, "SET bull:k 5 PX 100", "+OK")
		if test.isCold {
			n.cache = emptyCache{}
		}
		quote := n.Quote(n.dated(1100, 0, line))
		if quote.NeedsRoom() != machine.Scarce {
			t.Errorf("%s is taken by disks on which expiry waits", line)
		}
		quote.Estimate(machine.Glance)
		read := quote.Commit(1)
		if !n.Parse(read).Footprint().Writes {
			t.Errorf("%s marks no key", line)
		}
		got, _ := n.applySlot(read)
		expectStart(t, got, want)
	}
}

func TestAScriptEndsAnOverdueKeyThatItDoesNotDeclare(t *testing.T) {
	n := newMendedNode(t)
	n.expectAt(1000, "SET bull:k 5 PX 100", "+OK")
	n.expectAt(1100, execOf("XADD perch:log * a b", "EVAL "+relay+" 1 bull:other INCR bull:k"), "*2 $3 3-0 :1")
	n.expectStream("SET@1000 EXPIRED@1100 EXEC@1100")
	n.restart()
	n.expectAt(1100, "GET bull:k", "$1 1")
}

func TestScriptsAndKeysGoByOneClock(t *testing.T) {
	const tellTime = "EVAL " + relay + " 0 TIME"
	n := newMendedNode(t)
	n.expectAt(2000, tellTime, "*2 $1 2 $1 0")
	n.expectAt(1900, "EVAL "+relay+" 1 k SET k 1 PX 1000", "+OK")
	n.expectAt(1900, "PEXPIRETIME k", ":3000")
	for _, chore := range withoutTicks(n.Chores(wallAt(3000))) {
		n.applySlot(chore)
	}
	n.restart()
	n.expectAt(2900, tellTime, "*2 $1 3 $1 0")
	n.expectStream("EVAL@2000 EVAL@2000 EXPIRED@3000 EVAL@2900")
}

func TestTheClockRecoversWhenTheVotersAreSetBack(t *testing.T) {
	n := newMendedNode(t)
	n.expectAt(3_600_000, "SET a 1", "+OK")
	n.expectAt(30_000, execOf("SET k 1 PX 100", "PEXPIRETIME k"), "*2 +OK :30100")
	stale := withoutTicks(n.Chores(wallAt(1000)))
	for _, chore := range stale {
		n.applySlot(chore)
	}
	n.expectAt(2000, execOf("SET k 1 PX 100", "PEXPIRETIME k"), "*2 +OK :2100")
	for _, chore := range stale {
		n.applySlot(chore)
	}
	n.expectAt(1900, execOf("SET k 1 PX 100", "PEXPIRETIME k"), "*2 +OK :2100")
}

func TestARestoreStopsBetweenAnExpiryAndTheWriteThatCausedIt(t *testing.T) {
	n := newMendedNode(t)
	n.expectAt(1000, "SET k 5 PX 100", "+OK")
	limited := NewLimited(n.Machine, Limit{Position: new(uint64(2))})
	_, changes := limited.Parse(Owner(0).Meter(n.dated(1100, 0, "INCR k"))).Apply(n.slot+1, false, nil)
	n.state.Apply(changes)
	n.expectStream("SET@1000 EXPIRED@1100")
}

func TestARestoreKeepsNoTokenOfAScriptThatItLeavesOut(t *testing.T) {
	script := "ONCE token EVAL " + relay + " 1 bull:other INCR bull:k"
	n := newMendedNode(t)
	n.expectAt(1000, "SET bull:k 5 PX 100", "+OK")
	limited := NewLimited(NewMachine(n.state), Limit{Position: new(uint64(2))})
	n.slot++
	_, changes := limited.Parse(Owner(0).Meter(n.dated(1100, 0, script))).Apply(n.slot, false, nil)
	n.state.Apply(changes)
	n.restart()
	n.expectAt(1100, script, ":1")
	n.expectAt(1100, "GET bull:k", "$1 1")
}

// This is TestOneLogHasOneResult for logs whose level is raised on the way, and whose reads then end keys.
func TestOneLogHasOneResultAcrossARaise(t *testing.T) {
	tool.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 2))
		w := newLogWriter(t, random)
		if seed%4 == 0 {
			w.steps = slices.Concat(randomSteps, collectionSteps)
		}
		for len(w.log) < 500 {
			w.step()
			if raise := w.LevelCommand(min(wire.Level(len(w.log)/100), version.Build.Newest)); raise != nil {
				w.append(raise)
			}
			if w.isRevised() && w.chance(4) {
				w.append(w.Resume(1 + random.Uint64N(3)))
			}
		}
		first := newNode(t)
		first.Once = briefTokens
		collectNotices(first.Machine)
		for i, entry := range w.log {
			if o := opOf(first.parse(entry.command)); o != nil && o.command.Kind == Read {
				entry.command = first.PrepareRead(entry.command, w.chance(2))
			}
			op := first.loopParser.parseSingle(entry.command)
			result, changes := op.Apply(wire.Slot(i+1), true, nil)
			first.state.Apply(changes)
			w.log[i] = loggedResult{entry.command, result.Reply, chargedWork(op.staged)}
		}
		second := newLogReplayer(t, random, w.log)
		for second.settled < len(w.log) {
			second.step()
			for _, open := range second.open { // A read that a node need not run costs it less.
				o := opOf(open.staged)
				open.wantsReply = open.wantsReply || o != nil && o.mayEndKeys() && !o.runsEverywhere()
			}
		}
		second.save()
		compareNotices(t, first.Notices().Take(nil), second.Notices().Take(nil))
		if !second.state.SavesTheSameAs(first.state) {
			t.Fatalf("with seed %d, the machines have saved different states", seed)
		}
	}
}

// underestimated gives a command the least allowance.
func (n *node) underestimated(line string) string {
	command := Owner(0).MeterInFull(n.dated(1000, 0, line))
	reply, _ := n.applySlot(command)
	return reply
}

func TestACommandMayPassAWrongEstimate(t *testing.T) {
	n := newMendedNode(t)
	n.send("ZADD z" + numbered(" # m#", 0, 5000))
	loop := lua("for i = 1, 20000 do end return 1") + " 0"
	for line, want := range map[string]string{"ZPOPMIN z 100": "*100", "ZRANGE z 0 99": "*100", "EVAL " + loop: ":1", "EVAL_RO " + loop: ":1"} {
		expectStart(t, n.underestimated(line), want)
	}
	expectStart(t, newNode(t).underestimated("EVAL "+loop), "-ERR the script was more work")
}

var costlyExec = "EXEC" + strings.Repeat(" 4 SETRANGE k 0 y", 10)

// costlyPipeline returns how many of 40 commands succeed, if each is underestimated by 30 ms.
func costlyPipeline(n *node) (succeeded int) {
	n.send("SETRANGE k 1000000 x")
	for range 40 {
		if n.underestimated(costlyExec)[0] == '*' {
			succeeded++
		}
	}
	return succeeded
}

// The origin estimates the commands before another node's write has made their key large.
func TestOneUsersUnderestimatedCommandsDelayOthersLittle(t *testing.T) {
	n := newNode(t)
	n.apply(n.LevelCommand(version.BriefOverdrafts))
	if ran := costlyPipeline(n); ran != 2 {
		t.Errorf("%d of the costliest commands ran one after another", ran)
	}
}

func TestWorkBeyondEstimatesIsBounded(t *testing.T) {
	if got := costlyPipeline(newMendedNode(t)); got != 25 {
		t.Errorf("%d commands ran", got)
	}
}
