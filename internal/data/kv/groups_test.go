package kv

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestGroups(t *testing.T) {
	n := newNodeAt(t, version.Effects)
	n.script(`
		XINFO GROUPS perch:log => *0
		SET a 1 => +OK
		SET a 2 => +OK
		XGROUP CREATE perch:log:a g 0 MKSTREAM => +OK
		XGROUP CREATE perch:log:a g $ => -BUSYGROUP...
		XGROUP CREATE perch:log g $ => +OK
		XGROUP SETID perch:log:a g 1-0 => +OK
		XGROUP SETID perch:log:a g 3 => -ERR position 3 is beyond the end...
		XGROUP SETID perch:log:a g @5 => -ERR Invalid stream ID...
		XGROUP SETID perch:log:b g 1 => -NOGROUP...
		XGROUP CREATE other g 0 => -ERR no such stream...
		XGROUP CREATE perch:log g => -ERR wrong number of arguments for 'xgroup|create' command
		XGROUP CREATECONSUMER perch:log g c => -ERR unknown subcommand...
		XINFO STREAM perch:log => -ERR unknown subcommand...
		EXEC 4 XGROUP DESTROY perch:log g => -ERR Command not allowed inside a transaction
		XLEN perch:log => :2
		FLUSHALL => +OK`)
	n.restart()
	n.script(`
		XINFO GROUPS perch:log:a => *1 %6 $4 name $1 g $9 consumers :0 $7 pending :0 $17 last-delivered-id $3 1-0 $12 entries-read :1 $3 lag :2
		XGROUP DESTROY perch:log:a g => :1
		XGROUP DESTROY perch:log:a g => :0
		XINFO GROUPS perch:log:a => *0
		XINFO GROUPS perch:log => *1...`)
}

func TestXINFOWaitsUntilTheLastChangeOfAGroupIsSaved(t *testing.T) {
	n := newNodeAt(t, version.Effects)
	n.script("XGROUP CREATE perch:log g $ => +OK")
	changed := n.slot
	q, _ := ParseQuery(words("XINFO GROUPS perch:log"))
	if slot, _ := q.Bound(n.apply(Barrier())); slot < changed {
		t.Errorf("it waits for slot %d, and the change is in %d", slot, changed)
	}
}

func TestOneUserCannotTakeAllGroups(t *testing.T) {
	n := newNodeAt(t, version.Effects)
	created := 0
	for owner := range Owner(6) {
		for i := range maxGroups {
			if n.apply(OwnerNamed(fmt.Sprint(owner)).Meter(encode(t, fmt.Sprint("XGROUP CREATE perch:log ", owner, ":", i, " $"))))[0] == '+' {
				created++
			}
		}
		if want := min(maxGroupsPerUser*int(owner+1), maxGroups); created != want {
			t.Fatalf("%d users have %d groups", owner+1, created)
		}
	}
}

// writeKiB adds entries of about 1 KiB, with a round of chores after each.
func (n *node) writeKiB(count int) {
	for range count {
		n.do("SET k " + strings.Repeat("v", 970))
		n.chores(1)
	}
}

func (n *node) expectKept(least, most uint64) {
	n.t.Helper()
	if kept := n.stream.last + 1 - n.stream.first; kept < least || kept > most {
		n.t.Fatalf("%d entries are kept", kept)
	}
}

func TestAGroupHoldsBackTrimmingUpToItsCap(t *testing.T) {
	n := newNodeAt(t, version.Effects)
	n.Retention.StreamBytes, n.Retention.HeldBytes = 100<<10, 500<<10
	n.writeKiB(50)
	n.script("XGROUP CREATE perch:log:k g 20 => +OK")
	n.writeKiB(250)
	n.restart()
	n.writeKiB(100)
	n.expectKept(380, 385)
	report := n.ReportStream(n.state)
	if g := report.Groups[0]; g.Entries != 380 || g.Bytes>>10 < 375 || g.Bytes > report.Bytes || g.IsLost || report.MaxHeldBytes != 500<<10 {
		t.Errorf("the report is %+v", report)
	}

	n.script("XGROUP SETID perch:log:k g 200 => +OK")
	n.writeKiB(1)
	n.expectKept(201, 201)

	n.writeKiB(290)
	n.expectKept(491, 491)
	n.writeKiB(30) // It is beyond the cap, and so holds nothing more.
	n.expectKept(98, 104)
	if info := n.do("XINFO GROUPS perch:log:k"); !strings.HasSuffix(info, "lag _") || !n.ReportStream(n.state).Groups[0].IsLost {
		t.Errorf("the group is %s", info)
	}
	n.script("XGROUP SETID perch:log:k g 300 => -ERR position 301 has been trimmed...\nXGROUP SETID perch:log:k g 0 => +OK")
	n.writeKiB(100)
	n.expectKept(198, 204)
}

func TestATrimOnItsWaySparesANewGroup(t *testing.T) {
	n := newNodeAt(t, version.Effects)
	n.Retention.StreamBytes = 10 << 10
	for range 50 {
		n.do("SET k " + strings.Repeat("v", 970))
	}
	trim := n.trimChore(wire.Time{})
	n.script("XGROUP CREATE perch:log g 5 => +OK")
	n.apply(trim)
	n.expectKept(45, 45)
}

func TestAGroupDoesNotKeepEntriesBeyondTheirAge(t *testing.T) {
	n := newNodeAt(t, version.Effects)
	n.Retention.StreamAge = time.Hour
	n.script("XGROUP CREATE perch:log g $ => +OK\nSET a 1 => +OK\nSET a 2 => +OK")
	n.trimChore(wire.Time{Wall: time.Hour})
	n.apply(n.trimChore(wire.Time{Wall: 2 * time.Hour}))
	n.expectKept(1, 1)
}

func TestTheStreamGrowsOnlyIntoTheRoomOfTheFullestDisk(t *testing.T) {
	const gib = 1 << 30
	for _, c := range []struct {
		level       wire.Level
		isStated    bool
		spare       int64
		usual, held uint64
	}{
		{version.Effects, false, 1000 * gib, 16 * gib, 128 * gib},
		{version.Effects, false, 48 * gib, 6 * gib, 16 * gib},
		{version.Effects, true, 48 * gib, gib, 16 * gib},
		{version.Effects, false, -1, gib, gib},
		{version.Effects, false, 0, gib, 128 * gib},
		{version.Timed, false, 1000 * gib, gib, gib}, // Older builds do not tell of their disks.
	} {
		n := newNodeAt(t, c.level)
		n.Retention.GrowsWithDisks, n.Retention.SpareDisk = !c.isStated, func() (int64, int64) { return c.spare, c.spare }
		n.Retention.StateBytes = func() uint64 { return 100 * gib }
		if got := n.streamLimits(); got != (streamLimits{c.usual, c.held}) {
			t.Errorf("%+v: got %+v", c, got)
		}
	}
}

func TestTheUsualStreamIsAtMostHalfOfASnapshot(t *testing.T) {
	n := newNodeAt(t, version.Effects)
	n.Retention.GrowsWithDisks, n.Retention.SpareDisk = true, func() (int64, int64) { return 1 << 40, 1 << 40 }
	for state, usual := range map[uint64]uint64{1 << 20: 1 << 30, 8 << 30: 4 << 30} {
		if n.Retention.StateBytes = func() uint64 { return state }; n.streamLimits() != (streamLimits{usual, mostHeldByDefault}) {
			t.Errorf("a state of %d bytes has %+v", state, n.streamLimits())
		}
	}
	if n.Retention.SpareDisk = func() (int64, int64) { return -1, 60 << 30 }; n.streamLimits() != (streamLimits{1 << 30, 20 << 30}) {
		t.Errorf("beside a disk that others have filled, the limits are %+v", n.streamLimits())
	}
}

func (n *node) writeAt(millis int64, line string) {
	command, _ := Encode(words(line), 0, wallAt(millis))
	n.apply(Owner(0).Meter(command))
}

// idsIn returns the positions in a reply.
func idsIn(reply string) (positions []string) {
	for _, id := range regexp.MustCompile(`\b(\d+)-0\b`).FindAllStringSubmatch(reply, -1) {
		positions = append(positions, id[1])
	}
	return positions
}

func TestATimeSkipsNoLaterEntryThoughTimesDoNotRise(t *testing.T) {
	n, random := newNodeAt(t, version.Effects), rand.New(rand.NewPCG(1, 2))
	var times []int64
	for i := range int64(300) {
		times = append(times, 10_000+10*i-random.Int64N(200)*random.Int64N(2))
		if n.writeAt(times[i], "INCR a"); i%50 == 0 {
			n.restart()
		}
	}
	n.apply(appendNumber(nil, formTrim, 100))
	firstAt := func(time int64) int {
		return 1 + slices.IndexFunc(append(times, 1<<62), func(t int64) bool { return t >= time })
	}
	for time := int64(10_500); time < 13_100; time += 7 {
		got := n.do(fmt.Sprint("XRANGE perch:log @", time, " @", time+100))
		if firstAt(time) < 100 {
			if !strings.HasPrefix(got, "-ERR position @") {
				t.Fatalf("@%d is trimmed, and gives %.100s", time, got)
			}
			continue
		}
		var want []string
		for position := firstAt(time); position < firstAt(time+101); position++ {
			want = append(want, fmt.Sprint(position))
		}
		if !slices.Equal(idsIn(got), want) || got[0] == '-' {
			t.Fatalf("@%d gives %v in place of %v", time, idsIn(got), want)
		}
		if ids := idsIn(n.sift(fmt.Sprint("XREAD COUNT 1 STREAMS perch:log:a @", time))); firstAt(time) <= 300 && ids[0] != fmt.Sprint(firstAt(time)) {
			t.Fatalf("@%d gives the prefix %v", time, ids)
		}
	}
	n.script(`
		XRANGE perch:log 1800000000000 + => -ERR the ids of perch:log are positions...
		XRANGE perch:log @x + => -ERR Invalid stream ID...`)
}

func TestTimesCanBeFoundAfterTheClocksAreSetBack(t *testing.T) {
	n := newNodeAt(t, version.Effects)
	n.writeAt(1e9, "INCR a")
	n.apply(n.scripts.clock.chores(wallAt(1000), noDeadline)[0])
	for i := range int64(8) {
		n.writeAt(1000+i, "INCR a")
	}
	if got := idsIn(n.do("XRANGE perch:log @1006 +")); fmt.Sprint(got) != "[8 9]" {
		t.Errorf("got %v", got)
	}
}

func TestAQuietPrefixGetsABookmarkAfterSomeTime(t *testing.T) {
	n := newNodeAt(t, version.Effects)
	for i, want := range []string{"_", "_", "perch:log:quiet 3-0 keys"} {
		n.writeAt(1000+int64(i)*maxPassedTime/2, "INCR other")
		if got := n.sift("XREAD STREAMS perch:log:quiet 0"); got != want {
			t.Errorf("after %d entries: %s", i+1, got)
		}
	}
}

// A read takes a write's time. One of only 1,024 entries let a follower in another region take 4,000 a second.
func TestAReadOfABusyPrefixGivesASecondsEntries(t *testing.T) {
	n := newNodeAt(t, version.Effects)
	for range 120 {
		n.inOneSlot(slices.Repeat([]string{"SET ent:0123456789 " + strings.Repeat("v", 64)}, 250)...)
	}
	q, _ := n.query(words("XREAD STREAMS perch:log:ent: 0"), Barrier())
	if _, err := q.Sift(n.state, 0, func(from uint64) uint64 { return from }); err != nil {
		t.Fatal(err)
	}
	if reply := n.pages(q, nil); bytes.Count(reply, []byte("effects")) < 25_000 || len(reply) > maxFoundSize {
		t.Errorf("it has %d entries in %d bytes", bytes.Count(reply, []byte("effects")), len(reply))
	}
}

// An edge takes no reply of over 32 MiB, and a follower that got one would never get further.
func TestAReadOfAPrefixGivesFewLargeEntries(t *testing.T) {
	n := newNodeAt(t, version.Effects)
	for range 20 {
		n.send("SET k " + strings.Repeat("v", MaxValueSize-1))
	}
	if size := len(n.sift("XREAD STREAMS perch:log:k 0")); size > maxFoundSize {
		t.Errorf("the reply has %d bytes", size)
	}
}

func TestAReadOfSeveralPrefixesGivesTheOldestOfTheirLargeEntries(t *testing.T) {
	n, names, ids := newNodeAt(t, version.Effects), "", make([]string, maxStreams)
	for i := range maxStreams {
		n.send(fmt.Sprintf("SET %x %s", maxStreams-1-i, strings.Repeat("v", MaxValueSize)))
		names, ids[i] = fmt.Sprintf("%s perch:log:%x", names, i), "0"
	}
	for next := 1; next <= maxStreams; {
		reply := n.sift(fmt.Sprint("XREAD STREAMS", names, " ", strings.Join(ids, " ")))
		if len(reply) > maxFoundSize || !slices.Contains(idsIn(reply), fmt.Sprint(next)) {
			t.Fatalf("with %d next, the reply has %v in %d bytes", next, idsIn(reply), len(reply))
		}
		for ; slices.Contains(idsIn(reply), fmt.Sprint(next)); next++ {
			ids[maxStreams-next] = fmt.Sprint(next)
		}
	}
}

// Before version.Effects, a search had only the entries' own times, and one without a date hid all before it.
func TestATimeAmongEntriesOfALowerLevelIsRefused(t *testing.T) {
	n := newNodeAt(t, version.Timed)
	for _, time := range []int64{1000, 1001, 0, 1003, 1004} {
		n.writeAt(time, "SET a b")
	}
	n.script("XRANGE perch:log @1001 + => -ERR a time...")
	n.applySlot(n.LevelCommand(version.Effects))
	n.writeAt(2000, "SET a b")
	n.writeAt(2001, "SET a b")
	n.script("XRANGE perch:log @1001 + => -ERR a time...\nXRANGE perch:log - @1003 => -ERR a time...")
	if got := idsIn(n.do("XRANGE perch:log @2001 +")); fmt.Sprint(got) != "[7]" {
		t.Errorf("got %v", got)
	}
}

// Otherwise the stream would be cut for the room that it has taken itself, here and in a snapshot's copy.
func TestWhatGroupsMayHoldDoesNotShrinkAsTheStreamGrows(t *testing.T) {
	const room = 30 << 30
	n := newNodeAt(t, version.Effects)
	n.Retention.SpareDisk = func() (int64, int64) {
		spare := room - 2*int64(n.stream.bytes())
		return spare, spare
	}
	n.send("SET k " + strings.Repeat("v", 1000))
	if held := n.streamLimits().held; n.stream.bytes() < 1000 || held != room/heldShare {
		t.Errorf("with a stream of %d bytes, groups may hold %d", n.stream.bytes(), held)
	}
}
