package kv

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv/kvtest"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A node drives a machine one command at a time.
type node struct {
	*Machine
	t     testing.TB
	state *kvtest.State
	slot  wire.Slot
}

func newNode(t testing.TB) *node {
	state := kvtest.NewState()
	return &node{Machine: NewMachine(state), t: t, state: state}
}

func words(line string) (args [][]byte) {
	for _, word := range strings.Split(line, " ") {
		args = append(args, []byte(word))
	}
	return args
}

func encode(t testing.TB, line string) []byte {
	command, err := Encode(words(line), 0, wire.Time{})
	if err != nil {
		t.Fatal(err)
	}
	return command
}

func (n *node) order(command []byte) staged {
	op := n.parse(command)
	n.slot++
	n.beginBatch(n.slot)
	op.Order(n.slot)
	return op
}

func (n *node) apply(command []byte) []byte {
	op := n.order(command)
	reply := op.Run(true)
	n.state.Apply(n.endBatch(op.Settle(nil)))
	return reply
}

// chores carries out what is due, and counts all of it but ticks.
func (n *node) chores(now time.Duration) int {
	chores := n.Chores(wire.Time{Mono: now})
	for _, chore := range chores {
		n.apply(chore)
	}
	return len(withoutTicks(chores))
}

func withoutTicks(chores [][]byte) [][]byte {
	return slices.DeleteFunc(chores, func(chore []byte) bool { return chore[0] == formTick })
}

func (n *node) tick(count int) {
	for range count {
		n.apply(n.nextTick())
	}
}

func (n *node) restart() {
	n.state.Forget()
	n.Reload()
}

func (n *node) query(args [][]byte, barrier []byte) (*Query, error) {
	q, err := ParseQuery(args)
	if err == nil {
		_, err = q.Bound(n.apply(barrier))
	}
	if err == nil && q.HasTimes() {
		err = q.Seek(n.state)
	}
	return q, err
}

func (n *node) pages(q *Query, reply []byte) []byte {
	for more := true; more; {
		reply, more = q.Page(reply, resp.V3, n.state)
	}
	return reply
}

// do returns the reply on one line.
func (n *node) do(line string) string {
	var reply []byte
	command, err := Encode(words(line), 0, wire.Time{})
	if err == nil && command[0] == formBarrier {
		var q *Query
		if q, err = n.query(words(line), command); err == nil {
			reply = n.pages(q, nil)
		}
	} else if err == nil {
		reply = n.apply(command)
	}
	if err != nil {
		return "-" + err.Error()
	}
	return strings.TrimSpace(strings.ReplaceAll(string(reply), "\r\n", " "))
}

// script runs lines of the form "command => reply". A reply may end in "...".
func (n *node) script(text string) {
	n.t.Helper()
	for line := range strings.Lines(strings.TrimSpace(text)) {
		command, want, _ := strings.Cut(strings.TrimSpace(line), " => ")
		prefix, open := strings.CutSuffix(want, "...")
		if got := n.do(command); got != want && (!open || !strings.HasPrefix(got, prefix)) {
			n.t.Errorf("%.80s: got %.200q, want %q", command, got, want)
		}
	}
}

func TestCommands(t *testing.T) {
	newNode(t).script(`
		get a => _
		SET a 1 XX => _
		SET a 1 nx => +OK
		SET a 2 NX GET => $1 1
		SET a 2 IFEQ 9 => _
		SET a 2 GET IFEQ 1 => $1 1
		SET b 2 IFEQ  GET => _
		SET a 3 NX XX => -ERR syntax error
		SET a 3 IFEQ => -ERR syntax error
		SET a 3 EX 0 => -ERR invalid expire time in 'set' command
		MSET c  d 4 d 5 => +OK
		MSET c 1 d => -ERR wrong number of arguments for 'mset' command
		MGET a b c d => *4 $1 2 _ $0  $1 5
		EXISTS a a b c => :3
		DELIFEQ a 1 => :0
		DELIFEQ a 2 => :1
		DEL a d d => :1
		INCR c => -ERR value is not an integer or out of range
		DECR n => :-1
		DECRBY n -9223372036854775808 => -ERR decrement would overflow
		DECRBY n 9223372036854775807 => :-9223372036854775808
		DECR n => -ERR increment or decrement would overflow
		INCRBY m 9223372036854775807 => :9223372036854775807
		INCRBY m 0 => :9223372036854775807
		INCR m => -ERR increment or decrement would overflow
		INCRBY m 01 => -ERR value is not an integer or out of range
		MSET a 1 perch:log 2 => -WRONGTYPE...
		NOPE x => -ERR unknown command 'NOPE', with args beginning with: 'x' ...`)
}

func TestLimits(t *testing.T) {
	key, value := strings.Repeat("k", MaxKeySize), strings.Repeat("v", MaxValueSize)
	newNode(t).script(`
		SET ` + key + ` ` + value + ` => +OK
		GET k` + key + ` => -ERR key of 4097 bytes is too large...
		SET k v` + value + ` => -ERR value of 1048577 bytes is too large...
		MSET` + strings.Repeat(" k "+value, 4) + ` => -ERR command of 4194312 bytes is too large...
		MGET` + strings.Repeat(" "+key, 17) + ` => -ERR reply is over...
		DEL` + strings.Repeat(" k", MaxArgs) + ` => -ERR command of 131073 arguments is too large...
		ONCE ` + key[:64] + ` INCR n => :1
		ONCE ` + key[:65] + ` INCR n => -ERR ONCE token of 65 bytes...`)
}

func TestStream(t *testing.T) {
	n := newNode(t)
	n.script("XRANGE perch:log - + => *0\nset a 1 => +OK\nGET a => $1 1\nONCE t SET a 2 NX => _\nONCE t DEL a => _\nINCRBY a x => -ERR...")
	entries := Entries(n.state)
	n.script(`
		XLEN perch:log => :3
		XRANGE perch:log - 1 => *1 *2 $3 1-0 *6 $7 command $27 *3 $3 SET $1 a $1 1  $4 hash $32 ` + entries[0].Hash + ` $4 time $1 0
		XRANGE perch:log (1-0 (3-0 => *1 *2 $3 2-0 *8 $7 command $35 *4 $3 SET $1 a $1 2 $2 NX  $4 hash $32 ` + entries[1].Hash + ` $4 time $1 0 $5 token $1 t
		XRANGE perch:log 0 + => *3 *2 $3 1-0...
		XRANGE perch:log 1-1 99 COUNT 1 => *1 *2 $3 2-0...
		XRANGE perch:log 4 + => *0
		XRANGE perch:log + - => *0
		XRANGE perch:log - + COUNT 0 => _
		XRANGE perch:log - + COUNT => -ERR syntax error
		XRANGE perch:log x + => -ERR Invalid stream ID...
		XLEN other => -ERR no such stream...`)

	other := newNode(t)
	other.script("SET a 7 => +OK\nONCE t SET a 2 NX => _")
	if Entries(other.state)[1].Hash == entries[1].Hash {
		t.Error("the hash does not depend on earlier entries")
	}
}

func TestTrim(t *testing.T) {
	n := newNode(t)
	n.Retention.StreamBytes = 200 << 10
	write := func(count int) {
		for range count {
			n.do("SET k " + strings.Repeat("v", 1024-34)) // an entry of 1 KiB
		}
	}
	write(1000)
	n.restart()
	n.chores(1)
	kept := Entries(n.state)
	if len(kept) < 200 || len(kept) > 220 || n.chores(2) != 0 {
		t.Fatalf("%d entries are kept, or there is a chore left", len(kept))
	}
	n.script(fmt.Sprintf(`
		XLEN perch:log => :%d
		XRANGE perch:log - + => *%[1]d *2 $5 %d-0...
		XRANGE perch:log %d + => -ERR position %[3]d has been trimmed...`, len(kept), kept[0].Position, kept[0].Position-1))

	// A trim that overtakes a reply must leave no silent gap in it.
	q, _ := n.query(words("XRANGE perch:log - +"), []byte{formBarrier})
	page, _ := q.Page(nil, resp.V3, n.state)
	write(150)
	n.chores(3)
	reply := string(n.pages(q, page))
	if sent, lost := strings.Count(reply, "command"), strings.Count(reply, "-ERR position"); lost == 0 || sent+lost != len(kept) {
		t.Errorf("%d entries and %d errors in a reply of %d", sent, lost, len(kept))
	}
}

func TestRestartsChangeNoResult(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		steady, restarted := newNode(t), newNode(t)
		for range 20 {
			var log [][]byte
			var want []string
			for range 20 {
				command := randomCommand(t, random, steady)
				want = append(want, string(steady.apply(command)))
				log = append(log, command)
			}
			if got := restarted.repliesTo(log); !slices.Equal(got, want) {
				t.Fatalf("seed %d: got %q, want %q", seed, got, want)
			}
			if random.IntN(4) == 0 {
				restarted.restart()
			}
		}
		if !reflect.DeepEqual(steady.state.Clone(), restarted.state.Clone()) {
			t.Fatalf("seed %d: the saved states differ", seed)
		}
	}
}

// The first release watched keys by their hashes.
func TestKeysWithOneHashGiveOneResultUnderTheFirstReleasesWatches(t *testing.T) {
	keys := []string{"ban:42", twinOfBan42(t)}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		steady, restarted := newNode(t), newNode(t)
		for range 3 {
			var log [][]byte
			var want []string
			for range 6 {
				key := keys[random.IntN(2)]
				command := [][]byte{
					encode(t, "INCR "+key),
					encode(t, "INCR "+key),
					encode(t, "WATCH "+key),
					ifUnchangedV1(encode(t, "EXEC 2 INCR other"), key, steady.slot),
				}[random.IntN(4)]
				want = append(want, string(steady.apply(command)))
				log = append(log, command)
			}
			if got := restarted.repliesTo(log); !slices.Equal(got, want) {
				t.Fatalf("seed %d: got %q, want %q", seed, got, want)
			}
			restarted.restart()
		}
		if !reflect.DeepEqual(steady.state.Clone(), restarted.state.Clone()) {
			t.Fatalf("seed %d: the saved states differ", seed)
		}
	}
}

func randomCommand(t *testing.T, random *rand.Rand, n *node) []byte {
	a, b := random.IntN(8), random.IntN(8)
	switch random.IntN(16) {
	case 4, 5:
		return encode(t, fmt.Sprintf("WATCH %d %d", a, b))
	case 6, 7:
		watched := wire.Slot(max(int64(n.slot)-random.Int64N(8), 0))
		return ifUnchangedV1(encode(t, fmt.Sprintf("EXEC 2 INCR %d 2 PERSIST %[1]d", b)), fmt.Sprint(a), watched)
	case 8:
		return encode(t, fmt.Sprintf("PEXPIRE %d %d", a, b))
	case 9:
		return appendBody([]byte{formReap}, nil, 9, reapCommand.Name, [][]byte{fmt.Append(nil, a), appendNumber(nil, recordDeadline, uint64(b))})
	case 0:
		return appendNumber(nil, formForget, random.Uint64N(uint64(n.slot)+10))
	case 1:
		return appendNumber(nil, formTrim, random.Uint64N(n.Position()+10))
	case 2:
		return encode(t, fmt.Sprintf("MSET %d %d %[2]d 0", a, b))
	case 3:
		return encode(t, fmt.Sprintf("DEL %d", a))
	}
	return encode(t, fmt.Sprintf("ONCE %d INCR %d", b, a))
}

func (n *node) repliesTo(log [][]byte) (replies []string) {
	for _, command := range log {
		replies = append(replies, string(n.apply(command)))
	}
	return replies
}

func FuzzParse(f *testing.F) {
	for _, line := range []string{"ONCE t SET a 1 IFEQ 2 GET", "MSET a 1 b 2", "MGET a b", "XLEN perch:log",
		"EXEC 4 HSET h a 1 3 SADD s x 3 PEXPIRE h 5 4 SMOVE s a x", "WATCH a", "XADD perch:log * a b", "INCRBYFLOAT a 1e3", "SSCAN a 0 MATCH [a-",
	} {
		f.Add(encode(f, line))
	}
	f.Add(appendNumber(nil, formForget, 1<<64-1))
	f.Add(appendNumber(nil, formTrim, 1<<64-1))
	f.Add(ifUnchangedV1(encode(f, "EXEC 2 GET a"), "a", 1))
	f.Add(NewWatchList(1).Watch(0, encode(f, "WATCH a")))
	f.Add(NewWatchList(1).Guard(encode(f, "EXEC 2 GET a")))
	f.Add(NewWatchList(1).Unwatch())
	f.Add(appendBody([]byte{formReap}, nil, 9, reapCommand.Name, words("a d12345678")))
	f.Fuzz(func(t *testing.T, command []byte) {
		n := newNode(t)
		n.do("ONCE t SET a 2")
		if len(n.apply(command)) == 0 {
			t.Error("no reply")
		}
		n.restart()
		n.script("ONCE fresh SET a 3 => +OK")
	})
}

// blackHole leaves the machine's own cost.
type blackHole struct{ machine.State }

func (blackHole) Put(wire.Slot, []byte, uint64, []byte) {}

func BenchmarkWrite(b *testing.B) {
	for name, prefix := range map[string]string{"plain": "", "once": "ONCE 0123456789abcdef "} {
		b.Run(name, func(b *testing.B) {
			n := &node{Machine: NewMachine(blackHole{kvtest.NewState()}), state: kvtest.NewState()}
			command := encode(b, prefix+"SET entitlement:12345678 "+strings.Repeat("v", 64))
			n.tick(1)
			var changes []machine.Mutation
			b.ReportAllocs()
			for b.Loop() {
				if prefix != "" {
					appendNumber(command[:numberSize+3], 0, uint64(n.slot)) // a new token
				}
				op := n.order(command)
				op.Run(false)
				changes = n.endBatch(op.Settle(changes[:0]))
			}
		})
	}
}

type putSpy struct {
	machine.State
	puts []string
}

func (s *putSpy) Put(slot wire.Slot, key []byte, hash uint64, value []byte) {
	s.puts = append(s.puts, string(key)+string(value[1:]))
	s.State.Put(slot, key, hash, value)
}

func TestAKeyNamedTwiceShowsOnlyItsLastValue(t *testing.T) {
	spy := &putSpy{State: kvtest.NewState()}
	n := &node{Machine: NewMachine(spy), t: t}
	n.order(encode(t, "MSET a 1 b 2 a 3")).Run(false)
	if got := strings.Join(spy.puts, " "); got != "b2 a3" {
		t.Errorf("readers could see %s, want b2 a3", got)
	}
}
