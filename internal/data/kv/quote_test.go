package kv

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv/kvtest"
	"github.com/perchdb/perch/internal/data/tree"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// admit returns a command as its origin would log it, with so many in flight.
func (n *node) admit(line string, inFlight int) []byte {
	quote := n.Quote(encode(n.t, line))
	quote.Estimate(machine.Thorough)
	return quote.Commit(inFlight)
}

func TestACommandThatOutgrowsItsAllowanceHasNoEffect(t *testing.T) {
	n := newNode(t)
	tight, alone := n.admit("ONCE t APPEND k x", 10_000), n.admit("ONCE t APPEND k x", 1)
	n.script("SET k " + strings.Repeat("v", 100_000) + " => +OK") // from another node
	if reply := string(n.apply(tight)); reply != "-"+errOutgrown.Error()+"\r\n" {
		t.Errorf("got %q", reply)
	}
	n.script("STRLEN k => :100000\nXLEN perch:log => :1")
	if reply := string(n.apply(alone)); reply != ":100001\r\n" {
		t.Errorf("sent again under its token, it got %q", reply)
	}
}

func TestAReadThatOutgrowsItsAllowanceIsRefusedAsAnyRead(t *testing.T) {
	for _, line := range []string{"GET k", "MGET j k", "EXEC 2 GET k"} {
		n := newNode(t)
		tight := n.admit(line, 10_000)
		n.script("SET k " + strings.Repeat("v", 100_000) + " => +OK") // from another node
		if reply := string(n.apply(tight)); !strings.HasPrefix(reply, "-NOLEASE ") {
			t.Errorf("%s got %.80q", line, reply)
		}
	}
}

// A node that responds for its keys would answer it, so the error must not be one that clients take for final.
func TestAReadWithTooManyKeysForTheLogIsRefusedAsAnyRead(t *testing.T) {
	n := newNode(t)
	if reply := string(n.apply(n.admit("MGET"+strings.Repeat(" k", 60_000), 1))); !strings.HasPrefix(reply, "-NOLEASE ") {
		t.Errorf("with many keys it got %.80q", reply)
	}
	n.script("SET big " + strings.Repeat("v", MaxValueSize) + " => +OK")
	if reply := string(n.apply(n.admit("EXEC"+strings.Repeat(" 2 STRLEN big", 70), 1))); !strings.HasPrefix(reply, "-ERR ") {
		t.Errorf("a read that is too much work anywhere got %.80q", reply)
	}
}

// Its client is told that it had no effect, and not to send it again. So no late copy may run.
func TestACommandThatIsTooMuchWorkUsesItsToken(t *testing.T) {
	n := newNode(t)
	n.script("SET big " + strings.Repeat("v", MaxValueSize) + " => +OK")
	line := "ONCE t EXEC 2 INCR n" + strings.Repeat(" 2 STRLEN big", 70)
	for _, command := range [][]byte{n.admit(line, 1), n.admit(line, 1)} {
		if reply := string(n.apply(command)); reply != "-"+errTooMuchWork.Error()+"\r\n" {
			t.Errorf("got %.40q", reply)
		}
		n.script("SET big small => +OK")
	}
}

// The error would say to send it again, but its watch has ended.
func TestAWatchedExecThatOutgrowsItsAllowanceRepliesNull(t *testing.T) {
	n, list := newNode(t), NewWatchList(1)
	list.Expect()
	list.Confirm([][]byte{[]byte("a")}, n.apply(list.Watch(0, encode(t, "WATCH a"))))
	quote := n.Quote(list.Guard(encode(t, "EXEC 2 INCR a 3 APPEND k x")))
	quote.Estimate(machine.Thorough)
	exec := quote.Commit(10_000)
	n.script("SET k " + strings.Repeat("v", 100_000) + " => +OK") // from another node
	if reply := string(n.apply(exec)); reply != "_\r\n" {
		t.Errorf("got %q", reply)
	}
}

func TestAnEstimateAllowsForTheOriginsOwnWrites(t *testing.T) {
	n, large := newNode(t), strings.Repeat("v", 50_000)
	var pipeline [][]byte
	for _, line := range []string{
		"SET a " + large, "APPEND a x", "RENAME a b", "APPEND b x", "SETRANGE c 90000 x", "STRLEN c",
		"EXEC 3 SET d " + large + " 3 RENAME d e 2 GETEX e", "GETDEL e",
	} {
		pipeline = append(pipeline, n.admit(line, maxWork))
	}
	for i := range 2000 {
		pipeline = append(pipeline, n.admit(fmt.Sprint("SADD s ", i), maxWork))
	}
	for i, command := range pipeline {
		if reply := n.apply(command); strings.Contains(string(reply), "-ERR") {
			t.Fatalf("command %d got %q", i, reply)
		}
	}
}

func TestTheLimitsOnWork(t *testing.T) {
	n := newNode(t)
	n.script("SET big " + strings.Repeat("v", MaxValueSize) + " => +OK\nDEL" + strings.Repeat(" k", MaxWrittenKeys+1) + " => -ERR a write may name at most...")
	for line, want := range map[string]string{
		"EXEC 2 INCR n" + strings.Repeat(" 2 STRLEN big", 70):                   "-" + errTooMuchWork.Error(),
		"EXEC 2 INCR m" + strings.Repeat(" 2 EXISTS big", 70):                   "*71",
		"MGET" + strings.Repeat(" big", 15):                                     "*15",
		"MSET" + strings.Repeat(" k "+strings.Repeat("v", 250), MaxWrittenKeys): "+OK",
		"SADD s" + strings.Repeat(" member", MaxArgs-2):                         ":1",
	} {
		if reply := n.apply(n.admit(line, 1)); !strings.HasPrefix(string(reply), want) {
			t.Errorf("%.40s: got %.100q, want %q", line, reply, want)
		}
	}
	n.script("EXISTS n m => :1")
}

// onDisk is a state that has no key in memory, and counts what is read of it.
type onDisk struct {
	*kvtest.State
	reads, bytes int
}

func (s *onDisk) InMemory([][]byte, []uint64) bool { return false }

func (s *onDisk) Get(dst, key []byte, hash uint64, limit int) ([]byte, bool) {
	value, found := s.State.Get(dst, key, hash, limit)
	s.reads++
	s.bytes += len(value)
	return value, found
}

func newNodeOnDisk(t *testing.T) (*node, *onDisk) {
	disk := &onDisk{State: kvtest.NewState()}
	return &node{Machine: NewMachine(disk), t: t, state: disk.State}, disk
}

func TestAPlainSetLeavesNoDeadlineInTheIndex(t *testing.T) {
	for _, overwrite := range []string{"SET k 2", "MSET j 1 k 2", "EXEC 3 SET k 2 3 SET k 3"} {
		for _, restart := range []bool{false, true} {
			n, disk := newNodeOnDisk(t)
			n.do("SET k 1 EX 1000")
			if restart {
				n.restart()
			}
			n.do(overwrite)
			if left := n.records(recordDeadline); left != 0 {
				t.Errorf("%s left %d", overwrite, left)
			}
			disk.reads = 0
			if n.do("MSET a 1 b 2"); disk.reads > 0 {
				t.Error("the disk was read for keys that never had a deadline")
			}
		}
	}
}

func TestKeysAreRemovedWithoutReadingTheirValues(t *testing.T) {
	const count = 20
	for _, expire := range []bool{false, true} {
		n, disk := newNodeOnDisk(t)
		line := "DEL"
		for i := range count {
			n.do(fmt.Sprintf("SET %d %s PX 1", i, strings.Repeat("v", 100_000)))
			line += fmt.Sprint(" ", i)
		}
		n.restart() // or it would remember their headers
		command := n.admit(line, 1)
		if expire {
			command = n.Chores(wire.Time{Mono: 1, Wall: 1 << 40})[0]
		}
		*disk = onDisk{State: disk.State}
		op := n.order(command)
		op.Run(false)
		if disk.reads != count || disk.bytes > count*maxRecordHeader {
			t.Errorf("it made %d reads of %d bytes", disk.reads, disk.bytes)
		}
		if n.state.Apply(op.Settle(nil)); n.records(recordDeadline) != 0 {
			t.Error("deadlines are left")
		}
		n.script("EXISTS 0 19 => :0")
	}
}

func TestTheHeadersOfLargeValuesAreRememberedUntilTheyChange(t *testing.T) {
	for between, want := range map[string]string{"GET k": ":1\r\n", "DEL k": ":0\r\n", "RENAME k j": ":0\r\n", "FLUSHALL": ":0\r\n", "snapshot": ":0\r\n"} {
		n, disk := newNodeOnDisk(t)
		n.do("SET k " + strings.Repeat("v", largeRecord))
		if n.do(between); between == "snapshot" {
			n.state.Install(kvtest.NewState())
			n.Reload()
		}
		disk.reads = 0
		op := n.order(n.admit("DEL k", 1))
		if reply := string(op.Run(true)); reply != want || reply == ":1\r\n" && disk.reads > 0 {
			t.Errorf("after %s: got %q, with %d reads", between, reply, disk.reads)
		}
	}
}

// A busy key has more bytes in flight than a small collection holds, so each write might be the one to make it large.
func TestWritesToABusySmallCollectionShareSlotsAndReserveOneConversion(t *testing.T) {
	const inFlight, likely, conversion = 1000, 64 << 10, workPerConvertedByte * tree.SmallSize
	for fill, write := range map[string]string{
		"HSET c" + numbered(" field# 1", 0, 10):                        "HINCRBY c field7 1",
		"HSET c" + numbered(" f# "+strings.Repeat("v", 64), 0, 40):     "HSET c f7 " + strings.Repeat("w", 64),
		"ZADD c" + numbered(" # player:00000000#", 0, 100):             "ZINCRBY c 1 player:000000007",
		"SADD c" + numbered(" member:00000000#", 0, 100):               "SADD c member:000000007",
		"RPUSH c" + numbered(" job:#:"+strings.Repeat("j", 64), 0, 30): "LPUSH c " + strings.Repeat("j", 64),
	} {
		n := newNode(t)
		n.do(fill)
		alone, reserved := 0, 0
		for range inFlight {
			quote := n.Quote(encode(t, write))
			estimate := quote.Estimate(machine.Glance)
			quote.Commit(1)
			if reserved += estimate.Work; estimate.Work-estimate.Unlikely > likely {
				alone++
			}
		}
		if alone > 1 || reserved > inFlight*conversion/2 {
			t.Errorf("%.30s: %d writes are too costly to share a slot, and each reserves %d", write, alone, reserved/inFlight)
		}
	}
}

func TestCappedListsAndSlidingWindowsShareSlots(t *testing.T) {
	n := newNode(t)
	n.do("RPUSH l" + numbered(" event#", 0, 1000))
	n.do("ZADD z" + numbered(" # request#", 0, 50))
	for line, isQuick := range map[string]bool{
		"LTRIM l 0 998": true,
		execOf("ZREMRANGEBYSCORE z 0 1", "ZADD z 99 request99", "ZCARD z"): true,
		"HINCRBYFLOAT h f 1.5": true,
		"COPY l other":         false,
	} {
		if e := n.Quote(encode(t, line)).Estimate(machine.Thorough); e.Work-e.Unlikely <= 64<<10 != isQuick {
			t.Errorf("%s is likely to cost %d", line, e.Work-e.Unlikely)
		}
	}
}

// Producers and a consumer share an origin, so each pop has every earlier push in flight.
// Work that is neither reserved nor in the log's account would let a pipeline of failing removals hold up all users.
func TestARemovalBehindPushesReservesAPartAndIsChargedForTheRest(t *testing.T) {
	for _, element := range []string{"", "j", "jj"} {
		n := newRevisedNode(t)
		var pipeline [][]byte
		for range 400 {
			pipeline = append(pipeline, n.admit("RPUSH l"+strings.Repeat(" "+element, 50), maxWork))
		}
		const sentAt = 1000 * time.Millisecond
		removal := n.Quote(n.dated(sentAt.Milliseconds(), 0, "LREM l 0 "+element))
		reserved := removal.Estimate(machine.Thorough).Work
		for _, command := range pipeline {
			n.apply(command)
		}
		op := n.order(removal.Commit(maxWork))
		reply := op.Run(true)
		charged := int(n.scripts.budgets[0]-sentAt) * workPerNanosecond
		if string(reply) != ":20000\r\n" || op.Work() > reserved+charged+2*allowanceUnit || reserved > 1<<20 {
			t.Errorf("for %q it reserved %d, was charged %d, cost %d, and got %q", element, reserved, charged, op.Work(), reply)
		}
		if element == "jj" && op.Work() > scriptLeeway*reserved { // Shorter ones cost more than their estimate.
			t.Errorf("it reserved only %d of %d", reserved, op.Work())
		}
	}
}

// Each of a pipeline of such removals may fail after all the work that a command may do.
func TestARemovalBehindALargeCollectionReservesTheMost(t *testing.T) {
	for _, earlier := range []string{"RENAME large l", "COPY large l", "RPUSH l " + strings.Repeat("j", 600_000)} {
		n := newRevisedNode(t)
		n.underestimated("RPUSH large " + strings.Repeat("j", 5000) + " j")
		n.admit(earlier, 1)
		if reserved := n.Quote(encode(t, "LREM l 0 j")).Estimate(machine.Thorough).Work; reserved != maxWork {
			t.Errorf("behind %.20s it reserved %d", earlier, reserved)
		}
	}
}

// An earlier level cannot send a command again that has outgrown its allowance.
func TestARemovalReservesAllThatIsInFlightAtAnEarlierLevel(t *testing.T) {
	n := newMendedNode(t)
	n.admit("RPUSH l "+strings.Repeat("j", 10_000), 1)
	if reserved := n.Quote(encode(t, "LREM l 0 j")).Estimate(machine.Thorough).Work; reserved < workPerByteInFlight*10_000 {
		t.Errorf("it reserved %d", reserved)
	}
}

func TestAWriteThatReservesAPartOfAConversionIsAllowedTheWhole(t *testing.T) {
	n := newNode(t)
	var members []string
	for i := range 1400 {
		members = append(members, string([]byte{'0' + byte(i/64), '0' + byte(i%64)}))
	}
	n.do("SADD c " + strings.Join(members[:1300], " "))
	var pipeline [][]byte
	for _, member := range members[1200:] { // The first hundred add nothing.
		pipeline = append(pipeline, n.admit("SADD c "+member, maxWork))
	}
	for i, command := range pipeline {
		if reply := n.apply(command); reply[0] != ':' {
			t.Fatalf("command %d got %q", i, reply)
		}
	}
	if n.savedPages() == 0 {
		t.Error("the set is still small")
	}
}
