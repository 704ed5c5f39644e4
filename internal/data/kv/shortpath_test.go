package kv

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/putback"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/batch"
	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

var shortSeeds = flag.Uint64("short.seeds", 80, "how many logs TestTheShortPathChangesNoResult runs")

// Two machines run one log, in the same batches. One of them never takes the short path. Most of the log is SETs of every
// form, some of them damaged. The rest is whatever might have a say in those: other writes, watches, pops, closings, holds and levels.
//
// Each command's result and changes must agree in every byte, and so must the footprints and the notifications.
func TestTheShortPathChangesNoResult(t *testing.T) {
	t.Parallel()
	var taken, declined int
	for seed := range *shortSeeds {
		r := newRivals(t, seed)
		for spreadAt := r.random.IntN(300); r.commands < 1500; r.step() {
			if seed%2 == 1 && r.commands >= spreadAt && !r.window.IsOn() {
				command, _ := r.SpreadCommand(7, []int{300, 3000, 100_000}[seed%3])
				r.run(command)
			}
		}
		taken, declined = taken+r.taken, declined+r.declined
	}
	t.Logf("the short path took %d SETs, and declined %d", taken, declined)
	if taken < declined/2 || declined < taken/20 {
		t.Error("the logs do not try both ways")
	}
}

type rivals struct {
	*logWriter // Its machine runs only ops, and is every command's origin.
	short      *node
	seed       uint64

	open     [][]byte // SETs that are on their way
	sequence int

	commands, taken, declined int
}

func newRivals(t *testing.T, seed uint64) *rivals {
	r := &rivals{logWriter: newLogWriter(t, rand.New(rand.NewPCG(seed, 11))), short: newNode(t), seed: seed}
	r.short.Once = r.Once
	collectNotices(r.short.Machine)
	if seed%4 != 0 {
		r.Retention.TokenMemory = func() int64 { return 1 << 20 }
	}
	r.send = func(command []byte) []byte { return r.run(r.withInputs(command)) }
	if level := []wire.Level{version.Build.Newest, version.Grown, version.Build.Newest, version.Build.Newest, version.Timed}[seed%5]; seed%2 == 1 {
		r.run(r.LevelCommand(max(level, version.Shares)))
	} else {
		r.run(r.LevelCommand(level))
	}
	return r
}

func (r *rivals) step() {
	switch n := r.random.IntN(1000); {
	case n < 680:
		r.open = append(r.open, r.drawSet())
	case n < 800:
		r.flush()
	case n < 930:
		r.logWriter.step()
	case n < 950:
		r.pop()
	case n < 965:
		r.run(Close(r.millis + r.random.Int64N(10)))
	case n < 985:
		r.calmDown()
	case n < 988:
		h, _ := r.Hold()
		r.run(r.MoveHold(calendar.Motion{Serial: h.Serial, Verdict: calendar.Held, Old: sinceEpoch(r.millis), New: sinceEpoch(r.millis + anHour)}))
	case n < 990:
		r.millis += r.random.Int64N(2 * maxClockLead)
	case n < 993 && r.seed%8 == 2: // as in the first release
		r.run(encode(r.t, "WATCH k2 k3"))
	case n < 993:
		r.short.restart() // Its filter of deadlines now differs.
	}
}

// calmDown ends what would otherwise keep the rest of the log off the short path.
func (r *rivals) calmDown() {
	if h, _ := r.Hold(); h.IsOn() {
		r.run(r.MoveHold(calendar.Motion{Serial: h.Serial, Verdict: calendar.Undone}))
	}
	if r.Events() != 0 {
		r.send(Owner(0).Meter(encode(r.t, "CONFIG SET notify-keyspace-events ")))
	}
}

func (r *rivals) resumeAll() {
	for _, connection := range slices.Sorted(maps.Keys(r.suspended)) {
		r.run(r.Resume(connection))
	}
}

// pop empties a key, so that the escrow or the history follows it.
func (r *rivals) pop() {
	key := r.drawKey()
	for _, line := range []string{"DEL %s", "RPUSH %s a"} {
		r.send(Owner(0).Meter(encode(r.t, fmt.Sprintf(line, key))))
	}
	pop := encode(r.t, fmt.Sprintf("ONCE pop%d TICK %d LPOP %s", r.commands, r.Tick(), key))
	if r.chance(2) {
		id, nonce := putback.ID{Holder: "node", Number: uint64(r.commands)}, binary.BigEndian.AppendUint64(nil, uint64(r.commands))
		pop = r.NamePop(encode(r.t, fmt.Sprintf("LPOP %s", key)), id, nonce)
	}
	r.send(Owner(0).Meter(pop))
}

var randomSets = []string{
	"SET K V", "SET K V", "SET K V", "SET K V", "SET G V", "SET G V PX T", "SET G V IFNE V", "SET K V NX", "SET K V xx", "SET K V IFEQ V", "SET K V IFNE V",
	"SET K V PX T", "SET K V PX T", "SET K V EX N", "SET K V PXAT A", "SET K V EXAT A", "SET K V KEEPTTL", "SET K V NX PX T", "SET K V IFEQ V PX T",
	"SET K V PX 9000 IFNE V", "SET K V GET", "SET K V NX XX", "SET K V PX", "SET K V PX 9223372036854775807", "SET K V EX x", "SET K V NX NX NX NX NX",
}

func (r *rivals) drawSet() []byte {
	r.millis += r.random.Int64N(2)
	args := r.draw(randomSets...)
	if !r.chance(3) && !bytes.HasPrefix(args[1], []byte("bull:")) { // Pops and scripts keep to a few keys.
		args[1] = fmt.Append(nil, "many", r.random.IntN(20))
	}
	if r.chance(30) {
		args[2] = bytes.Repeat([]byte("z"), 900+r.random.IntN(3500))
	}
	date := r.now()
	switch r.random.IntN(30) {
	case 0:
		date = wire.Time{}
	case 1:
		date.Wall -= 2 * maxClockLead * time.Millisecond
	case 2, 3, 4, 5, 6, 7:
		date.Wall -= time.Duration(r.random.IntN(30)) * time.Millisecond
	}
	command, err := Encode(append(r.drawPrefix(), args...), uint64(r.random.IntN(12)), date)
	if err != nil {
		r.t.Fatal(err)
	}
	SetKnownTick(command, r.Tick())
	if r.chance(8) {
		command = MakeFinal(command)
	}
	owner := Owner(r.random.IntN(3))
	command = ForScripts(owner.Claim(command), nil, []time.Duration{0, 0, 0, 5, 40, totalDoubt, totalDoubt + time.Duration(r.millis)}[r.random.IntN(5)+r.random.IntN(3)]*time.Millisecond)
	if r.chance(10) {
		command = prepend(command, formSkewed, 0, 9, 0, 9)
	}
	if r.window.IsOn() && r.chance(10) { // It gets the inputs of a SET that may need less.
		other := r.withInputs(owner.Meter(encode(r.t, fmt.Sprintf([]string{"SET %s v", "SET %s v NX"}[r.random.IntN(2)], args[1]))))
		_, rest := cutEnvelope(other[meterSize:])
		command = slices.Concat(other[:len(other)-len(rest)], command)
	} else {
		command = r.withInputs(owner.Meter(command))
	}
	if r.chance(8) {
		binary.BigEndian.PutUint16(command[5:], uint16(r.random.IntN(4)))
	}
	return r.damage(command)
}

func (r *rivals) drawPrefix() [][]byte {
	tick := int(r.Tick())
	if r.chance(10) {
		tick = max(0, tick+1-r.random.IntN(9))
	}
	r.sequence++
	number := max(r.sequence-r.random.IntN(2)*r.random.IntN(12), 0)
	switch r.random.IntN(8) {
	case 0:
		return words(fmt.Sprint("ONCE t", number))
	case 1:
		return words(fmt.Sprint("ONCE t", number, " TICK ", tick))
	case 2:
		if r.chance(4) {
			return words(fmt.Sprintf("ONCE putback:%016x:0 TICK %d", number, tick))
		}
	case 3, 4, 5:
		return words(fmt.Sprint("ONCE s", r.random.IntN(2), " TICK ", tick, " SEQ ", number, " FLOOR ", max(number-r.random.IntN(20), 0)))
	}
	return nil
}

func (r *rivals) withInputs(command []byte) []byte {
	if !isMetered(command) {
		return r.GatherInputs(command, machine.Thorough).Command
	}
	if r.chance(12) {
		return command
	}
	return slices.Concat(command[:meterSize], r.GatherInputs(bytes.Clone(command), machine.Thorough).Command[meterSize:])
}

// damage spares most commands. Any bytes must give the same result both ways.
func (r *rivals) damage(command []byte) []byte {
	at := r.random.IntN(min(len(command), 70))
	switch r.random.IntN(40) {
	case 0:
		command[at] ^= 1 << r.random.IntN(8)
	case 1:
		command = command[:max(at, 1)]
	case 2:
		command = bytes.Replace(command, []byte("\x05many1"), appendField(nil, []string{StreamKey, share.PagePrefix + "x"}[at%2]), 1)
	}
	if o := opOf(r.parse(command)); o == nil && r.chance(2) || o != nil && (o.time > r.millis+anHour || o.command.Name != "SET") {
		return r.drawSet() // No later key would live.
	}
	return command
}

// flush sends some of the SETs that are on their way. The others' inputs grow old.
func (r *rivals) flush() {
	count := r.random.IntN(len(r.open) + 1)
	if count >= 2 {
		r.run(batchOf(r.open[:count]...))
		r.open = r.open[count:]
	}
	if r.chance(2) {
		r.resumeAll()
	}
}

func (r *rivals) run(slot []byte) (lastReply []byte) {
	r.slot++
	byOps, short := r.parseIntoOps(slot), r.short.Parse(slot)
	if want, got := byOps.Footprint(), short.Footprint(); fmt.Sprint(got.Keys, got.Hashes, got.Writes, got.Quick, got.User) != fmt.Sprint(want.Keys, want.Hashes, want.Writes, want.Quick, want.User) {
		r.t.Fatalf("seed %d: %.300q has the footprint %v, and as ops %v", r.seed, slot, got, want)
	}
	wantReply, i := batch.Count(slot) == 1 || r.chance(2), 0
	var wanted, changes []machine.Mutation
	for command := range batch.Commands(slot) {
		var want, got machine.Result
		r.short.applierParser.spare = nil // Only an op leaves one.
		want, wanted = byOps.Apply(r.slot, wantReply, wanted)
		got, changes = short.Apply(r.slot, wantReply, changes)
		if b, isBatch := short.(*batchOp); !isBatch || !b.short.has(i) {
			got.Work = want.Work // Scripts are compiled again after a restart.
		} else if r.short.applierParser.spare == nil {
			r.taken++
		} else {
			r.declined++
		}
		if !reflect.DeepEqual(got, want) || !reflect.DeepEqual(changes, wanted) {
			r.t.Fatalf("seed %d, slot %d: %.300q gave\n%+v %.200q\nand as an op\n%+v %.200q", r.seed, r.slot, command, got, describeChanges(changes), want, describeChanges(wanted))
		}
		lastReply = want.Reply
		r.commands++
		i++
	}
	r.state.Apply(wanted)
	r.short.state.Apply(changes)
	r.compareMemory()
	return lastReply
}

func describeChanges(changes []machine.Mutation) (lines []string) {
	for _, c := range changes {
		lines = append(lines, string(c.Key)+"="+string(c.Value))
	}
	return lines
}

func (r *rivals) parseIntoOps(slot []byte) machine.Op {
	commands, isBatch := batch.Open(slot)
	if !isBatch {
		return r.Parse(slot)
	}
	b := r.newBatchOp(commands, batch.Count(slot))
	for i := 0; commands.More(); i++ {
		b.receive(r.parse(commands.Next()), i, batch.Count(slot))
	}
	return b
}

func (r *rivals) compareMemory() {
	summary := func(m *Machine) (all []string) {
		for _, n := range m.Notices().Take(nil) {
			if !n.Gap {
				all = append(all, fmt.Sprintf("%d %q %q", n.Position, n.Messages, n.Changed))
			}
		}
		return append(all, fmt.Sprint(m.Position(), m.StreamHash(), m.retries.Charged()))
	}
	if got, want := summary(r.short.Machine), summary(r.Machine); !slices.Equal(got, want) {
		r.t.Fatalf("seed %d, slot %d: the short path has left %v, and ops %v", r.seed, r.slot, got, want)
	}
}
