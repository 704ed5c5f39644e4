package kv

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"runtime"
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

// A tally is a state that counts the bytes which cross it, and allocates nothing. It
// drops what is put, so that every command meets the same data.
type tally struct {
	records       map[string][]byte
	read, written int
	changes       int
	filter        *keyFilter
	level         wire.Level // of the machines that are made for it
}

func (s *tally) Get(dst, key []byte, _ uint64, limit int) ([]byte, bool) {
	record, found := s.records[string(key)]
	record = record[:min(len(record), limit)]
	s.read += len(key) + len(record)
	return append(dst, record...), found
}

func (s *tally) Put(_ wire.Slot, key []byte, _ uint64, value []byte) {
	s.written += len(key) + len(value)
	s.changes++
}

func (s *tally) Clear(wire.Slot)                                            { s.changes++ }
func (s *tally) Scan(machine.Space, []byte, []byte, func(_, _ []byte) bool) {}

// denseItems returns as many short names as fit in a value, each with the given suffix.
func denseItems(first, count int, suffix string) (payload []byte) {
	for i := first; i < first+count; i++ {
		payload = append(appendField(payload, binary.BigEndian.AppendUint32(nil, uint32(i))[1:]), suffix...)
	}
	return payload
}

func oneByteMembers() (payload []byte) {
	for b := range 256 {
		payload = append(payload, 1, byte(b))
	}
	return payload
}

// hostileRecords are the values on which commands do their worst.
func hostileRecords() map[string][]byte {
	long := strings.Repeat("a", MaxValueSize-16)
	values := map[string]value{
		"text":      {typeString, 1 << 50, []byte(long)},
		"number":    {typeString, 0, []byte("1")},
		"tiny":      {typeString, 0, []byte("0." + strings.Repeat("0", 300) + strings.Repeat("7", 4800))},
		"set":       {typeSet, 0, denseItems(0, 262_000, "")},
		"other-set": {typeSet, 1 << 50, denseItems(1<<20, 262_000, "")},
		"small-set": {typeSet, 0, denseItems(0, 40, "")},
		"byte-set":  {typeSet, 0, oneByteMembers()},
		"long-set":  {typeSet, 0, appendField(nil, long)},
		"hash":      {typeHash, 0, denseItems(0, 209_000, "\x00")},
		"long-hash": {typeHash, 0, appendField(appendField(nil, "1"), long)},
	}
	records := map[string][]byte{}
	for key, v := range values {
		records[key] = new(spare).recordOf(v.kind, v.deadline, v.payload)
	}
	n := newNode(nil)
	n.send("ZADD small-zset" + numbered(" 1 #", 0, 300))
	n.send("RPUSH small-list" + strings.Repeat(" 1", 2000))
	n.send("SADD large-set" + numbered(" #", 0, 5000))
	n.send("ZADD large-zset" + numbered(" 1 #", 0, 5000))
	n.send("HSET large-hash 1 " + long + numbered(" # v", 2, 5000))
	n.send("RPUSH large-list " + long + strings.Repeat(" 1", 5000))
	n.state.Scan(machine.Data, nil, nil, func(key, record []byte) bool {
		records[string(key)] = record
		return true
	})
	return records
}

// keysFor leaves out keys on which a command would only repeat a WRONGTYPE, or take one summary for another.
func keysFor(command *Command, keys []string) []string {
	_, onCollections := reaches[command.Name]
	name := typeNames[command.collectionType()]
	if onCollections && isOrdered(command.collectionType()) && command.Name != "COPY" {
		return []string{"small-" + name, "large-" + name, "text", "absent"}
	}
	return slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
		return key == "small-list" || key == "small-zset" || strings.HasPrefix(key, "large-") && key != "large-"+name
	})
}

// hostileCommands tries a row of the table with every key and many arguments. It knows
// nothing of the command but its row.
func hostileCommands(command *Command, keys []string) (commands [][][]byte) {
	random := rand.New(rand.NewPCG(1, 1))
	word := func(text string) func(int) []byte {
		shared := []byte(text)
		return func(int) []byte { return shared }
	}
	fillers := []func(i int) []byte{
		word("1"), word("\xff"), word("1e-300"), word("1048000"),
		func(int) []byte { return fmt.Append(nil, "samesame", random.Uint32()) },
		func(i int) []byte {
			return []byte([]string{"0", "MATCH", "*" + strings.Repeat("a", 254) + "b"}[min(i-2, 2)])
		},
		func(i int) []byte { return []byte([]string{"v", "GET", "KEEPTTL"}[min(i-2, 2)]) },
		func(i int) []byte { return []byte([]string{"*", "v"}[min(i-2, 1)]) },
		word(strings.Repeat("v", 100_000)),
	}
	counts := []int{command.Arity}
	if least := -command.Arity; least > 0 {
		counts = []int{least, least + 1, least + 2, 120 + least%2, MaxWrittenKeys - 2 + least%2}
	}
	if command.Name == "XADD" {
		keys = []string{StreamKey}
	}
	filled := make([][][]byte, len(fillers))
	for f, filler := range fillers {
		for i := range slices.Max(counts) - 2 {
			filled[f] = append(filled[f], filler(2+i))
		}
	}
	for _, key := range keys {
		for _, count := range counts {
			for f := range fillers {
				if count > 100 && f != 0 && f != 4 {
					continue
				}
				args := [][]byte{[]byte(command.Name), []byte(key)}[:min(count, 2)]
				args = slices.Concat(args, filled[f][:count-len(args)])
				if count > 2 && command.Keys.Last != 1 && f < 3 { // the other keys: the same, a large one, or absent
					other := []byte([]string{key, "other-set", "absent"}[f])
					for i := 2; i < count; i++ {
						args[i] = other
					}
				}
				commands = append(commands, args)
			}
		}
	}
	return commands
}

// A bill compares what a command was charged with what it really cost.
type bill struct {
	args                    [][]byte
	reply                   string
	size, estimate, charged int
	waived, listed          int // of that, beyond the limit on work
	allocated, touched      int
	changes, mutations      int
	overdrawn               bool
	took                    time.Duration
}

func (b bill) String() string {
	return fmt.Sprintf("%.12q (%d words) => %.40q", b.args[:min(len(b.args), 9)], len(b.args), b.reply)
}

func allocated() int {
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.TotalAlloc)
}

// audit runs a command as its origin would, with so many others in flight.
func audit(state *tally, args [][]byte, inFlight int) (b bill, legal bool) {
	m := NewMachine(state)
	m.setLevel(state.level)
	if state.filter != nil {
		m.deadlines.keys = state.filter
	}
	encoded, err := Encode(args, 0, wire.Time{})
	if err != nil {
		return b, false
	}
	quote := m.Quote(encoded)
	b = bill{args: args, size: len(encoded), estimate: quote.Estimate(machine.Thorough).Work}
	encoded = quote.Commit(inFlight)
	quote.Close()
	return b.run(m, state, encoded), true
}

func (b bill) run(m *Machine, state *tally, encoded []byte) bill {
	*state = tally{records: state.records, filter: state.filter, level: state.level}
	before, start := allocated(), time.Now()
	parsed := m.parse(encoded)
	parsed.Order(1)
	reply := parsed.Run(true)
	mutations := parsed.Settle(nil)
	b.took = time.Since(start)
	b.allocated = allocated() - before
	b.touched = state.read + state.written + len(reply)
	b.reply = string(reply[:min(len(reply), 100)])
	b.charged = parsed.Work()
	b.waived, b.listed = opOf(parsed).waivedWork(), m.call.excusedWork
	b.changes = state.changes
	b.mutations = len(mutations)
	b.overdrawn = opOf(parsed).overdrawn
	return b
}

// check fails the test if the command cost more than it was charged, or was charged more
// than was estimated or allowed.
func (b bill) check(t *testing.T) {
	const (
		allocatedPerWork = 3
		blocks           = 64 << 10 // buffers that many commands share

		// A command stops after the step that overdraws it, and a step handles a few values.
		maxOverrun = 16 << 20
	)
	switch {
	case b.allocated > allocatedPerWork*b.charged+blocks:
		t.Errorf("%v: allocated %d bytes, and was charged %d", b, b.allocated, b.charged)
	case b.touched > b.charged:
		t.Errorf("%v: read, wrote and replied %d bytes, and was charged %d", b, b.touched, b.charged)
	case b.charged-b.waived-b.listed > maxWork+maxOverrun, b.listed > maxListingWork+maxOverrun:
		t.Errorf("%v: went on to %d", b, b.charged)
	case b.overdrawn && b.changes+b.mutations > 0:
		t.Errorf("%v: was stopped, and had an effect", b)
	case b.charged > b.estimate && b.estimate < maxWork:
		t.Errorf("%v: cost %d, over its estimate of %d", b, b.charged, b.estimate)
	}
}

func repeated(args [][]byte, times int) [][]byte {
	step := append([][]byte{fmt.Append(nil, len(args))}, args...)
	return slices.Concat(words("EXEC 3 SET x 1"), slices.Repeat(step, times))
}

// Every row of the table is tried, so a new command is too. With -v it shows the slowest.
func TestNoCommandEscapesTheAccount(t *testing.T) {
	tool.SkipIfShort(t)
	for _, level := range []wire.Level{0, version.Build.Newest} {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) { auditAllCommands(t, level) })
	}
}

func auditAllCommands(t *testing.T, level wire.Level) {
	state := &tally{records: hostileRecords(), filter: new(keyFilter), level: level}
	state.filter.add(gate.Hash([]byte("text")))
	keys := append(slices.Sorted(maps.Keys(state.records)), "absent")
	keys = slices.DeleteFunc(keys, func(key string) bool { return IsPageKey([]byte(key)) })
	var bills []bill
	try := func(args [][]byte) (b bill) {
		b, legal := audit(state, args, maxWork) // with nothing to spare
		if legal {
			b.check(t)
			bills = append(bills, b)
		}
		return b
	}
	for i := range Commands {
		command := &Commands[i]
		if command.run == nil {
			continue // it is served away from the loop
		}
		var costliest bill // of the short ones
		for _, args := range hostileCommands(command, keysFor(command, keys)) {
			if b := try(args); len(args) < 100 && b.charged-b.size*workPerStringByte > costliest.charged-costliest.size*workPerStringByte {
				costliest = b
			}
		}
		if command.Queueable() && costliest.args != nil {
			try(repeated(costliest.args, 2))
			try(repeated(costliest.args, min(4000, MaxCommandSize/2/costliest.size)))
		}
	}
	if !slices.ContainsFunc(bills, func(b bill) bool { return b.overdrawn }) {
		t.Error("no command came up against the limit")
	}
	slices.SortFunc(bills, func(a, b bill) int { return int(b.took - a.took) })
	t.Logf("%d commands", len(bills))
	if !testing.Verbose() || os.Getenv("CI") != "" { // The rest only logs.
		return
	}
	bills = bills[:60]
	for i := range bills { // the best of a few, on a machine that may be busy
		for range 4 {
			bills[i].took = min(bills[i].took, try(bills[i].args).took)
		}
	}
	slices.SortFunc(bills[:60], func(a, b bill) int { return int(b.took - a.took) })
	for _, b := range bills[:20] {
		t.Logf("%v for %d of work: %v", b.took, b.charged, b)
	}
}

// A chore has no allowance, so its size must bound it.
func TestTheLargestChoreIsLittleWork(t *testing.T) {
	state := &tally{records: map[string][]byte{}}
	large := hostileRecords()["text"]
	args := words(reapCommand.Name)
	for i := range keysPerReap {
		key := fmt.Appendf(nil, "%0*d", MaxKeySize, i)
		state.records[string(key)] = large
		args = append(args, key, appendNumber(nil, recordDeadline, uint64(parseRecord(large).deadline)))
	}
	chore := appendBody([]byte{formReap}, nil, 1<<51, reapCommand.Name, args[1:])
	b := bill{args: args, estimate: maxWork / 3}.run(NewMachine(state), state, chore)
	if b.check(t); b.changes != keysPerReap {
		t.Errorf("it removed %d keys", b.changes)
	}
}
