package kv

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Package compat compares the replies with Redis's. These tests are of what that cannot
// see: time, restarts and limits.

func (n *node) choresAt(wall time.Duration) [][]byte {
	return withoutTicks(n.Chores(wire.Time{Mono: 1, Wall: wall}))
}

func (n *node) applyAll(commands [][]byte) {
	for _, command := range commands {
		n.apply(command)
	}
}

func (n *node) records(kind byte) (count int) {
	scanRecords(n.state, kind, 0, func(uint64, []byte) bool { count++; return true })
	return count
}

func TestAPlainStringCostsOneByte(t *testing.T) {
	n := newNode(t)
	n.script("SET a 123 EX 5 => +OK\nPERSIST a => :1")
	if record, _ := n.state.Get(nil, []byte("a"), 0, math.MaxInt); len(record) != 4 || n.records(recordDeadline) != 0 {
		t.Errorf("the record is %q, or its deadline is still in the index", record)
	}
}

func TestOnlyTheLogEndsAKey(t *testing.T) {
	n := newNode(t)
	for _, key := range []string{"due", "longer", "overwritten", "moved"} {
		n.script("SET " + key + " x EX 5 => +OK")
	}
	n.script("RENAME moved there => +OK")
	n.restart()
	if len(n.choresAt(4999*time.Millisecond)) != 0 {
		t.Error("a chore before any deadline")
	}
	chores := n.choresAt(5 * time.Second)
	late := n.NewReader(n.state, func() wire.Time { return wire.Time{Wall: time.Hour} })
	if got := late.Read(nil, resp.V3, Lookup([]byte("TTL")), words("TTL due"), []uint64{0}); string(got) != ":0\r\n" {
		t.Errorf("to a reader whose clock is ahead, the key has %q left", got)
	}
	n.script("EXPIRE longer 9 => :1\nSET overwritten y => +OK") // while the chore is on its way
	n.applyAll(chores)
	n.applyAll(chores)
	n.script("MGET due there longer overwritten => *4 _ _ $1 x $1 y\nXLEN perch:log => :8")
	if last := Entries(n.state)[7]; fmt.Sprint(last.Args, last.Time) != "[EXPIRED due there] 5000" || n.records(recordDeadline) != 1 {
		t.Errorf("the stream has %v, and the index %d entries", last, n.records(recordDeadline))
	}
}

func TestADeadlineThatIsNotSavedYetIsNotSkipped(t *testing.T) {
	n := newNode(t)
	var unsaved []machine.Mutation
	for _, line := range []string{"SET a x PX 10", "SET b x PX 20"} {
		op := n.order(encode(t, line))
		op.Run(false)
		unsaved = n.endBatch(op.Settle(unsaved))
		for range 3 {
			n.applyAll(n.choresAt(time.Second))
		}
	}
	n.state.Apply(unsaved)
	n.applyAll(n.choresAt(2 * time.Second))
	n.script("EXISTS a b => :0")
}

func TestManyKeysExpireInBoundedSteps(t *testing.T) {
	n := newNode(t)
	long := strings.Repeat("k", 1000)
	for i := range 1500 {
		n.do(fmt.Sprintf("SET %s%04d x PX 1", long, 1500-i))
	}
	n.choresAt(time.Second) // these are lost
	n.applyAll(n.choresAt(time.Second))
	if left := n.records(recordDeadline); left < 1000 || left > 1100 {
		t.Errorf("%d deadlines are left of the first step", left)
	}
	if n.applyAll(n.choresAt(time.Second)); n.records(recordDeadline) != 0 {
		t.Error("the keys of lost chores were not tried again")
	}
}

func TestWatchesOfTheFirstReleaseReplay(t *testing.T) {
	for between, want := range map[string]bool{
		"SET other 1": true, "GET k; WATCH k; DEL k; SET k 1 XX": true, "restart": true,
		"SET k 1; DEL k": false, "SET k 1; DEL k; WATCH k": false, "SET k 1; restart": false, "SET k 1; WATCH k; restart": false,
		"FLUSHALL": false, "FLUSHALL; restart": false, "forget": false, "forget; restart; WATCH k": false,
	} {
		n := newNode(t)
		n.apply(encode(t, "WATCH j k"))
		watched := n.slot
		for step := range strings.SplitSeq(between, "; ") {
			switch step {
			case "restart":
				n.restart()
			case "forget":
				n.tick(int(n.Once.Lifetime))
				if n.chores(2 * time.Hour); n.TokenBytes() != 0 || n.records(recordWatch) != 0 {
					t.Errorf("%d bytes of forgotten watches are left, or a record", n.TokenBytes())
				}
			default:
				n.do(step)
			}
		}
		before := n.Position()
		reply := n.apply(ifUnchangedV1(encode(t, "EXEC 2 INCR n"), "j k", watched))
		if ran := string(reply) == "*1\r\n:1\r\n"; ran != want || ran != (n.Position() > before) {
			t.Errorf("after %s: %q, and the position went from %d to %d", between, reply, before, n.Position())
		}
	}
}

func TestATransactionOverALimitHasNoEffect(t *testing.T) {
	newNode(t).script(`
		SET big ` + strings.Repeat("v", MaxValueSize) + ` => +OK
		EXEC 2 INCR n` + strings.Repeat(" 2 STRLEN big", 40) + ` => -ERR the command handles over...
		EXEC 2 INCR n` + strings.Repeat(" 2 GET big", 17) + ` => -ERR reply is over...
		EXEC 1 FLUSHALL => -ERR Command not allowed inside a transaction
		EXISTS n => :0
		XLEN perch:log => :1
		APPEND big v => -ERR the value would be over...
		SADD from ` + strings.Repeat("a", MaxValueSize/2) + ` => :1
		SADD to ` + strings.Repeat("b", MaxValueSize/2) + ` => :1
		SMOVE from to ` + strings.Repeat("a", MaxValueSize/2) + ` => -ERR the value would be over...
		SCARD from => :1`)
}

func TestXadd(t *testing.T) {
	n := newNode(t)
	n.script(`
		XADD perch:log * a 1 hash 2 => $3 1-0
		EXEC 2 INCR n 5 XADD perch:log * b 2 => *2 :1 $3 2-0
		XADD perch:log 7-0 a 1 => -ERR the log gives its own ids...
		XADD other * a 1 => -ERR no such stream...
		XADD perch:log * a 1 b => -ERR wrong number...
		XLEN perch:log => :2`)
	if entry := n.do("XRANGE perch:log 1 1"); !strings.HasSuffix(entry, "$4 time $1 0 $1 a $1 1") {
		t.Errorf("the entry is %s", entry)
	}
}

func TestTrimByAge(t *testing.T) {
	n := newNode(t)
	n.Retention.StreamAge = time.Hour
	for minute := range time.Duration(200) {
		command, _ := Encode(words("INCR n"), 0, wire.Time{Wall: minute * time.Minute})
		n.apply(command)
		if minute == 150 {
			n.restart()
		}
		n.applyAll(n.choresAt(minute * time.Minute))
		if kept := time.Duration(len(Entries(n.state))); kept <= min(minute, 60) || kept > 64 {
			t.Fatalf("%d entries are kept in minute %d", kept, minute)
		}
	}
	n.script("XREAD STREAMS perch:log 5 => -ERR position 6 has been trimmed...")
}

func TestEntriesWithoutATimeAreNotTrimmedEarly(t *testing.T) {
	n := newNode(t)
	n.Retention.StreamAge = time.Hour
	for range 200 {
		command, _ := Encode(words("INCR n"), 0, wire.Time{})
		n.apply(command)
	}
	n.restart()
	n.applyAll(n.choresAt(100 * time.Hour))
	if kept := len(Entries(n.state)); kept != 200 {
		t.Errorf("%d entries are kept at first", kept)
	}
	n.applyAll(n.choresAt(101 * time.Hour))
	if kept := len(Entries(n.state)); kept != 1 {
		t.Errorf("%d entries are kept after an hour", kept)
	}
}

func BenchmarkSet(b *testing.B) {
	for _, size := range []int{10, 100, 1000, 10_000} {
		n := newNode(b)
		var members strings.Builder
		for i := range size {
			fmt.Fprintf(&members, " entitlement:%08d", i)
		}
		n.do("SADD s" + members.String())
		b.Run(fmt.Sprint("SISMEMBER of ", size), func(b *testing.B) {
			reader, args, reply := n.NewReader(n.state, nil), words(fmt.Sprintf("SISMEMBER s entitlement:%08d", size/2)), []byte{}
			for command, hashes := Lookup(args[0]), []uint64{0}; b.Loop(); {
				reply = reader.Read(reply[:0], resp.V3, command, args, hashes)
			}
		})
	}
}

// Every node runs a transaction that writes, on its protocol's loop. Each of these
// once held all of them for seconds.
func TestNoStepOfATransactionEscapesTheLimitOnWork(t *testing.T) {
	n := newNode(t)
	n.script(`
		SET big ` + strings.Repeat("a", MaxValueSize) + ` => +OK
		SADD s ` + strings.Repeat("a", MaxValueSize-8) + ` => :1
		SSCAN s 0 MATCH *` + strings.Repeat("a", 254) + `b => -ERR the command handles over...
		SSCAN s 0 MATCH *[` + strings.Repeat("b", 250) + `] => -ERR the command handles over...
		SSCAN s 0 MATCH *b => *2 $1 0 *0`)
	// Only the first release would have logged so many keys.
	entry := appendBody([]byte{formClient}, nil, 0, "EXEC", words("2 INCR n 100002 EXISTS absent"+strings.Repeat(" big", 100_000)))
	if reply := string(n.apply(entry)); reply != "*2\r\n:1\r\n:100000\r\n" {
		t.Errorf("got %q", reply)
	}
	if n.call.handled > 2*MaxValueSize {
		t.Errorf("EXISTS handled %d bytes", n.call.handled)
	}
}

func TestASmallCommandTellsOfItsLargeWork(t *testing.T) {
	n := newNode(t)
	n.do("SET big " + strings.Repeat("a", MaxValueSize))
	op := n.order(encode(t, "SETRANGE big 0 b"))
	if op.Run(false); op.Work() < MaxValueSize {
		t.Errorf("its work was %d bytes", op.Work())
	}
}
