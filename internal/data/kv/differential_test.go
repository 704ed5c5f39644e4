package kv

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/data/kv/kvtest"
	"github.com/perchdb/perch/internal/data/putback"
	"github.com/perchdb/perch/internal/data/window"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/batch"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

var inputSeeds = flag.Uint64("inputs.seeds", 64, "how many logs TestInputsChangeNoResult runs")

// Spreading changes no result (R34). One machine runs a random log and never spreads. Two others are switched over
// partway, and may not read a spread key from then on. Their inputs come from a fourth, which lags, runs
// more of the log between its looks, and often cannot read a key. One of the two crashes often.
//
// The replies, the work, the notifications and the saved state must agree.
func TestInputsChangeNoResult(t *testing.T) {
	t.Parallel()
	var commands, deferred, compared, putBack int
	for seed := range *inputSeeds {
		d := newDifferential(t, seed)
		for switchAt := d.random.IntN(150); d.commands < 500; d.step() {
			if d.commands >= switchAt && !d.first.window.IsOn() {
				d.spread([]int{100, 300, 3000, 100_000}[seed/2%4])
			}
		}
		d.endSlot()
		d.compareSaved(d.replayWithCrashes())
		commands, deferred, compared = commands+d.commands, deferred+d.deferred, compared+d.first.state.compared
		putBack += d.putBack
	}
	t.Logf("of %d commands %d lacked an input at first; %d inputs were used; %d pops were put back", commands, deferred, compared, putBack)
	if deferred < commands/400 || deferred > commands/2 || compared < commands/20 || putBack == 0 {
		t.Error("the logs do not try both ways")
	}
}

// A thinState stores the spread keys of one share, and lets the machine read none of them but from memory.
type thinState struct {
	*kvtest.State
	t     testing.TB
	share share.Share
	seed  share.Seed // zero until the switch

	isInMemory func() bool
	compared   int
}

func (s *thinState) Keeps(key []byte, _ uint64) bool { return s.seed == 0 || !share.IsSpread(key) }

func (s *thinState) Get(dst, key []byte, hash uint64, limit int) ([]byte, bool) {
	if !s.Keeps(key, hash) {
		s.t.Fatalf("the machine has read %q from the disk", key)
	}
	return s.State.Get(dst, key, hash, limit)
}

func (s *thinState) GetFromMemory(dst, key []byte, hash uint64, limit int) (value []byte, found, known bool) {
	if !s.isInMemory() {
		return dst, false, false
	}
	value, found = s.State.Get(dst, key, hash, limit)
	return value, found, true
}

func (s *thinState) CompareInput(slot wire.Slot, key []byte, hash uint64, record []byte, limit int) {
	if own, _, isKnown := s.GetFromMemory(nil, key, hash, limit); isKnown && !bytes.Equal(own, record) {
		s.t.Fatalf("slot %d goes by %.40q for %q, which has %.40q", slot, record, key, own)
	}
	s.compared++
}

// A thinNode is a machine on a thinState.
type thinNode struct {
	*Machine
	state          *thinState
	applied, saved wire.Slot
	unsaved        []machine.Mutation
}

func newThinNode(t testing.TB, s share.Share) *thinNode {
	n := &thinNode{state: &thinState{State: kvtest.NewState(), t: t, share: s, isInMemory: func() bool { return true }}}
	n.Machine = NewMachine(n.state)
	n.Once = briefTokens
	collectNotices(n.Machine)
	return n
}

// run takes a whole slot.
func (n *thinNode) run(command []byte, wantReply bool) (results []machine.Result) {
	n.applied++
	op := n.Parse(command)
	for result := (machine.Result{More: true}); result.More; results = append(results, result) {
		result, n.unsaved = op.Apply(n.applied, wantReply, n.unsaved)
	}
	n.state.seed = n.Spreading().Seed
	return results
}

func (n *thinNode) save() {
	n.state.Apply(slices.DeleteFunc(n.unsaved, func(m machine.Mutation) bool {
		return m.Space == machine.Data && !m.Ranged && n.state.seed != 0 && !n.state.share.Stores(n.state.seed, m.Key)
	}))
	n.unsaved, n.saved = nil, n.applied
}

func (n *thinNode) crash() {
	n.state.Forget()
	n.state.seed = SavedSpreading(n.state).Seed
	n.Reload()
	n.unsaved, n.applied = nil, n.saved
}

type differential struct {
	*logWriter // never spreads
	seed       uint64
	first      *thinNode
	origin     *thinNode

	slots   [][]byte
	replies [][][]byte // by slot; nil for a read that only its origin runs
	open    batch.Builder
	pending [][]byte // the replies of that
	changes []machine.Mutation

	pushes []putback.Push

	afterEach func() // if set, it follows each command

	commands, deferred, putBack int
}

func newDifferential(t *testing.T, seed uint64) *differential {
	d := &differential{logWriter: newLogWriter(t, rand.New(rand.NewPCG(seed, 9))), seed: seed}
	d.first, d.origin = newThinNode(t, share.Share{Part: 1, Of: 2}), newThinNode(t, share.Whole)
	if seed%2 == 1 {
		d.steps = slices.Concat(randomSteps, collectionSteps, collectionSteps)
	}
	d.send = d.submit
	d.send(d.LevelCommand(version.Build.Newest))
	return d
}

func (d *differential) spread(half int) {
	command, err := d.SpreadCommand(share.Seed(d.random.Uint64()), half)
	if err != nil {
		d.t.Fatal(err)
	}
	d.both(command, []byte{formBarrier})
	d.endSlot()
}

// both adds a command to the open slot of the first thin machine, and another to that of the whole one.
func (d *differential) both(thin, whole []byte) (got, want machine.Result) {
	if !d.open.Fits(thin) {
		d.endSlot()
	}
	isFirst := len(d.pending) == 0
	if isFirst {
		d.slot++
	}
	run := func(m *Machine, command []byte, result *machine.Result, changes []machine.Mutation) []machine.Mutation {
		if isFirst {
			m.beginBatch(d.slot)
			m.batch.isShared = true
		} else {
			m.batch.extra++
		}
		return m.loopParser.parseSingle(command).apply(result, true, changes)
	}
	d.first.unsaved = run(d.first.Machine, thin, &got, d.first.unsaved)
	d.changes = run(d.Machine, whole, &want, d.changes)
	d.open.Add(thin)
	if d.afterEach != nil {
		d.afterEach()
	}
	if d.pending = append(d.pending, got.Reply); opOf(d.parse(thin)) == nil || !opOf(d.parse(thin)).runsEverywhere() {
		d.pending[len(d.pending)-1] = nil
	}
	return got, want
}

func (d *differential) endSlot() {
	if len(d.pending) == 0 {
		return
	}
	d.state.Apply(d.endBatch(d.changes))
	d.first.unsaved, d.first.applied = d.first.endBatch(d.first.unsaved), d.slot
	d.first.state.seed = d.first.Spreading().Seed
	d.first.save()
	d.slots, d.replies = append(d.slots, d.open.Seal()), append(d.replies, d.pending)
	d.pending, d.changes = nil, nil
}

func (d *differential) advanceOrigin(lag int) {
	look := d.origin.state.isInMemory
	d.origin.state.isInMemory = func() bool { return true }
	for int(d.origin.applied) < len(d.slots)-lag {
		d.origin.run(d.slots[d.origin.applied], false)
		d.origin.save()
	}
	d.origin.state.isInMemory = look
}

// withInputs is as careless as an origin may be, unless the inputs must be fresh.
func (d *differential) withInputs(command []byte, isFresh bool) []byte {
	if isFresh {
		d.endSlot()
		d.advanceOrigin(0)
	} else {
		d.advanceOrigin(d.random.IntN(8))
	}
	d.origin.state.isInMemory = func() bool {
		if !isFresh && d.chance(4) {
			d.advanceOrigin(d.random.IntN(8))
		}
		return isFresh || !d.chance(12)
	}
	if !isMetered(command) {
		return d.origin.GatherInputs(command, machine.Glance).Command
	}
	quote := d.origin.Quote(bytes.Clone(command))
	in := quote.GatherInputs(machine.Glance)
	for len(in.Lacking.Keys) > 0 && !d.chance(4) {
		in = quote.GatherInputs(machine.Glance)
	}
	return slices.Concat(command[:meterSize], in.Command[meterSize:]) // An estimate may have changed its meter.
}

// foresee reports whether a command would lack an input in the open slot, and whether it is a repeat.
func (d *differential) foresee(command []byte) (lacks, isRepeat bool) {
	m := d.first.Machine
	o := opOf(m.parse(command))
	if o == nil || !m.window.IsOn() || o.isReap || !o.needsInputs() {
		return false, false
	}
	m.takeInputs(o)
	defer m.inputs.reset()
	return o.namesUnknownKey(), o.isRepeat()
}

func (d *differential) submit(command []byte) (reply []byte) {
	if d.commands++; d.chance(15) {
		d.submit(Close(d.millis + 5))
	}
	if len(d.pushes) > 0 && d.chance(3) {
		push, _ := Encode(slices.Concat(words(fmt.Sprint("ONCE return", d.commands, " TICK ", d.Tick())), d.pushes[0].Args), 0, d.now())
		push = AsReturn(push, putback.List(nil, &d.pushes[0]))
		if d.pushes = d.pushes[1:]; d.submit(Owner(0).Meter(push))[0] == ':' {
			d.putBack++
		}
	}
	if o := opOf(d.parse(command)); o != nil && len(o.token) == 0 && isMetered(command) {
		if pop, isPop := o.command.AsPop(o.args); isPop {
			id, nonce := putback.ID{Holder: "node", Number: uint64(d.commands)}, binary.BigEndian.AppendUint64(nil, uint64(d.commands))
			command = slices.Concat(command[:meterSize], d.NamePop(command[meterSize:], id, nonce))
			defer func() {
				if pop.Took(reply) {
					d.pushes = append(d.pushes, pop.Pushes(id, nonce, reply)...)
				}
			}()
		}
	}
	if o := opOf(d.parse(command)); o != nil && o.command.Kind == Read && o.connection == 0 && !d.chance(3) {
		command = d.PrepareRead(command, d.chance(2))
	}
	// A chore passes over what it lacks, and a repeat ends no overdue key that it lacks. Other tests have those.
	isFresh := !isMetered(command)
	for {
		thin := d.withInputs(command, isFresh)
		if !bytes.Equal(WithoutInputs(thin), command) {
			d.t.Fatalf("seed %d: %.200q does not come back from %.200q", d.seed, command, thin)
		}
		if d.chance(2) || !d.open.Fits(thin) {
			d.endSlot()
		}
		lacks, isRepeat := d.foresee(thin)
		switch {
		case lacks && isFresh:
			d.t.Fatalf("seed %d: %.200q lacks a fresh input", d.seed, thin)
		case !lacks:
			return d.compare(thin, command)
		case !isRepeat:
			got, _ := d.both(thin, []byte{formBarrier})
			if got.Deferral == nil || !got.Deferral.LacksInputs {
				d.t.Fatalf("seed %d: %.200q lacks an input, and replied %q", d.seed, thin, got.Reply)
			}
			d.deferred++
			d.resume(got.Deferral)
		}
		isFresh = true
	}
}

func (d *differential) compare(thin, whole []byte) (reply []byte) {
	got, want := d.both(thin, whole)
	if !bytes.Equal(got.Reply, want.Reply) || got.Work != want.Work || !bytes.Equal(got.Sequel, want.Sequel) || fmt.Sprint(got.Deferral) != fmt.Sprint(want.Deferral) {
		d.t.Fatalf("seed %d, slot %d: %.200q gave %.100q for %d, and without spreading %.100q for %d", d.seed, d.slot, thin, got.Reply, got.Work, want.Reply, want.Work)
	}
	d.resume(got.Deferral)
	return got.Reply
}

func (d *differential) resume(deferral *machine.Deferral) {
	if deferral != nil && deferral.Connection != 0 {
		d.both(d.Resume(deferral.Connection), d.Resume(deferral.Connection))
	}
}

// replayWithCrashes runs the log on a node that keeps the other share, and has no spread key in memory.
func (d *differential) replayWithCrashes() *thinNode {
	second := newThinNode(d.t, share.Share{Part: 2, Of: 2})
	second.state.isInMemory = func() bool { return false }
	for int(second.applied) < len(d.slots) {
		switch n := d.random.IntN(40); {
		case n == 0:
			second.crash()
		case n < 6:
			second.save()
		default:
			wantReply, want := d.chance(2), d.replies[second.applied]
			for i, got := range second.run(d.slots[second.applied], wantReply) {
				if wantReply && want[i] != nil && !bytes.Equal(got.Reply, want[i]) {
					d.t.Fatalf("seed %d, slot %d: the keepers replied %.100q and %.100q", d.seed, second.applied, want[i], got.Reply)
				}
			}
		}
	}
	second.save()
	return second
}

func (d *differential) compareSaved(second *thinNode) {
	compareNotices(d.t.(*testing.T), d.Notices().Take(nil), second.Notices().Take(nil))
	records := func(s *kvtest.State) []string {
		return slices.DeleteFunc(savedLines(s), func(line string) bool { return line[0] == '0' })
	}
	if !slices.Equal(records(d.first.state.State), records(second.state.State)) {
		d.t.Fatalf("seed %d: the keepers have saved different records", d.seed)
	}
	whole := kvtest.NewState()
	for _, n := range []*thinNode{d.first, second} {
		for _, space := range []machine.Space{machine.Data, machine.Records} {
			n.state.Scan(space, nil, nil, func(key, value []byte) bool {
				isNew := space == machine.Records && (key[0] == window.Record || key[0] == recordWatchEnds)
				if !isNew && (space == machine.Records || n.state.share.Stores(n.state.seed, key)) {
					whole.Apply([]machine.Mutation{{Space: space, Key: key, Value: append([]byte{}, value...)}})
				}
				return true
			})
		}
	}
	if got, want := savedLines(whole), savedLines(d.state); !slices.Equal(got, want) {
		differ := slices.DeleteFunc(slices.Concat(got, want), func(line string) bool { return slices.Contains(got, line) && slices.Contains(want, line) })
		d.t.Fatalf("seed %d: the shares do not add up to the whole state:\n%s", d.seed, strings.Join(differ, "\n"))
	}
}
