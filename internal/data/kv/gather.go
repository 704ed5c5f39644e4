package kv

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/perchdb/perch/internal/data/window"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/share"
)

// This file is the origin's side of R34: it gives a command its inputs. It belongs to the loop.
//
// Two things here bear on right answers. The mark is read before any key, and a key that cannot be read gets no input.
// The rest only saves bytes and tries: if an input is left out wrongly, the log defers the command.

const (
	// inputsPerTry bounds an entry. A command that needs more is deferred, but what it has brought stays in the window.
	inputsPerTry = 4 << 20

	// maxInputs bounds all its tries together, and so does a half of the window. Keys beyond that get only a head.
	maxInputs = 32 << 20

	// laneBits tells shares apart well enough to keep a silent one from holding up the others.
	laneBits = 5
)

// A gathering is one command's inputs so far. It may take several looks, so no key need stay in memory until the last has come.
type gathering struct {
	view  *window.View
	wants []want
	named int // how many of those are the command's own keys
}

type want struct {
	input        // Its depth is what the command needs, until isDone.
	size    int  // of its whole record, wherever that comes from
	isDone  bool // its depth is what it says
	isLocal bool // the key must also be in this node's memory
}

// begin lists what a command needs, and takes the mark.
func (g *gathering) begin(view *window.View, parsed staged) {
	clear(g.wants)
	g.view, g.wants = view, g.wants[:0]
	o := opOf(parsed)
	if o == nil {
		g.named = 0
		return
	}
	var first map[string]int
	if len(o.keys) > 1 {
		first = make(map[string]int, len(o.keys))
	}
	add := func(command *Command, args, keys [][]byte) {
		need := o.depthNeeded(command, args)
		for _, key := range keys {
			w := want{input: input{key: key, hash: o.hashes[len(g.wants)]}, isDone: true}
			if i, isRepeated := first[string(key)]; isRepeated {
				g.wants[i].depth = max(g.wants[i].depth, need)
			} else if share.IsSpread(key) {
				w.depth, w.isDone, w.isLocal = need, false, !o.runsEverywhere()
				if first != nil {
					first[string(key)] = len(g.wants)
				}
			}
			g.wants = append(g.wants, w)
		}
	}
	if o.command.IsTransaction() {
		for command, args := range steps(o.args) {
			add(command, args, command.Keys.Of(args))
		}
	} else {
		add(o.command, o.args, o.keys)
	}
	g.named = len(g.wants)
}

// depthNeeded is for the keys of one of the op's steps.
func (o *op) depthNeeded(command *Command, args [][]byte) depth {
	switch {
	case !o.needsInputs():
		return depthNone
	case !o.runsEverywhere(), command.Kind == Watch, command.Name == "XADD", command == &SetEvents:
		return depthUntimed
	case isBlind(command, args) && o.machine.Events()&eventNew.Class == 0:
		return depthOverwritten
	case tariffOf(command, args).perByte > 0:
		return depthWhole
	}
	return depthHead
}

// look gets what it can, and returns the keys that have to be loaded.
func (g *gathering) look(m *Machine, parsed staged, disk *rationedDisk) (lacking machine.Load) {
	lack := func(key []byte, hash uint64) {
		lacking.Keys, lacking.Hashes = append(lacking.Keys, key), append(lacking.Hashes, hash)
	}
	if f, ok := parsed.(*freeing); ok {
		g.wants = g.wants[:0]
		f.visitOwners(disk, lack, func(key []byte) {
			g.wants = append(g.wants, want{input: input{key: key, hash: gate.Hash(key), depth: depthHead}})
		})
	}
	total, sent, limit := 0, 0, min(max(g.view.Half, minWindowHalf), maxInputs)
	for i := range g.wants {
		w := &g.wants[i]
		if !w.isDone && w.depth == depthWhole && total >= limit {
			w.depth = depthHead
		}
		if !w.isDone && !g.fill(m, w, disk, sent < inputsPerTry) {
			lack(w.key, w.hash)
			lacking.Values = lacking.Values || w.depth == depthWhole || w.isLocal
		}
		total, sent = total+w.size, sent+len(w.record)
	}
	return lacking
}

// fill reports whether it has finished a want.
func (g *gathering) fill(m *Machine, w *want, disk *rationedDisk, hasRoom bool) bool {
	if w.isLocal && m.isForeign(w.key, w.hash) && !m.inMemory([][]byte{w.key}, []uint64{w.hash}) {
		return false
	}
	if w.depth == depthNone || w.depth < depthHead && !m.deadlines.keys.mayHave(w.hash) {
		w.isDone = true
		return true
	}
	if size, holds := m.expectsInWindow(g.view, w); holds || w.depth == depthWhole && !hasRoom {
		if holds && w.depth == depthWhole {
			w.size = size
		}
		w.depth, w.isDone = depthNone, true
		return true
	}
	if w.depth == depthWhole {
		w.record, _, w.isDone = disk.GetFromMemory(nil, w.key, w.hash, math.MaxInt)
		w.size = len(w.record)
		return w.isDone
	}
	record := m.largeHeaders.find(w.key)
	if w.isDone = record != nil; !w.isDone {
		record, _, w.isDone = disk.GetFromMemory(nil, w.key, w.hash, maxRecordHeader+summarySize)
	}
	if w.isDone {
		w.depth, w.record = depthHead, headOf(record)
	}
	return w.isDone
}

// expectsInWindow guesses whether a key will be there, and its size. It will if a write of this node's is bringing it, or an earlier try has.
func (m *Machine) expectsInWindow(view *window.View, w *want) (size int, isExpected bool) {
	if size = m.carried.Get(w.hash); size > 0 {
		return size, true
	}
	if size, isExpected = m.brought.find(w.hash, view.Start); isExpected {
		return size, true
	}
	return view.Holds(w.key, w.hash)
}

// headOf keeps a payload out of the log. It leaves zeros in place of the bytes for which a look at the header is charged.
func headOf(record []byte) []byte {
	v := parseRecord(record)
	if v.isLarge() {
		return record
	}
	head := make([]byte, min(len(record), maxRecordHeader))
	copy(head, record[:len(record)-len(v.payload)])
	return head
}

// wrap returns the command with the inputs so far, and how many bytes those take. scratch is room for their list.
func (g *gathering) wrap(command []byte, scratch *[]byte) (wrapped []byte, size int) {
	list, end := (*scratch)[:0], 0
	for i := range g.wants {
		w := &g.wants[i]
		switch {
		case !w.isDone && i < g.named:
			list = append(list, byte(depthNone))
			continue
		case !w.isDone:
			continue
		case i < g.named:
			list = append(list, byte(w.depth))
		default:
			list = appendField(append(list, byte(w.depth)|flagNamed), w.key)
		}
		if w.depth >= depthHead {
			list = appendField(list, w.record)
		}
		if w.depth != depthNone {
			end = len(list)
		}
	}
	if cap(list) <= keptScratch {
		*scratch = list
	}
	if end == 0 {
		return command, 0
	}
	at := 0
	if isMetered(command) {
		at = meterSize
	}
	const envelopeSize = 1 + binary.MaxVarintLen64 + 4 + binary.MaxVarintLen32
	wrapped = append(make([]byte, 0, len(command)+envelopeSize+end), command[:at]...)
	wrapped = append(envelope{g.view.Mark, list[:end]}.appendTo(wrapped), command[at:]...)
	return wrapped, len(wrapped) - len(command)
}

// gather takes one look for a command, and goes on from the last if that lacked some keys.
func (m *Machine) gather(s *supply, view *window.View, parsed staged, command []byte, depth machine.Depth) (in machine.Inputs) {
	g := s.kept
	if g == nil || uint64(g.view.Mark.Slot) < view.Start {
		g = &m.gathering
		g.begin(view, parsed)
	}
	disk := &m.gatherersDisk
	*disk = rationedDisk{machine: m}
	if depth == machine.Thorough {
		disk.reads = maxDiskReads
	}
	in.Lacking = g.look(m, parsed, disk)
	in.Command, in.Size = g.wrap(command, &m.gathered)
	in.Growth, in.Room, in.Start = in.Size, max(view.Half, minWindowHalf)/4, view.Start
	*s = supply{command: in.Command}
	for i := range g.wants {
		if w := &g.wants[i]; len(w.record) >= window.Bulky {
			s.bulky = append(s.bulky, growth{w.hash, len(w.record)})
		}
	}
	if len(in.Lacking.Keys) > 0 {
		s.kept = &gathering{view: g.view, wants: slices.Clone(g.wants), named: g.named}
		in.Lacking.User, in.Lacking.Supplied = parsed.Footprint().User, len(in.Lacking.Keys)
	}
	for i, key := range in.Lacking.Keys {
		if in.Lane == 0 && m.isForeign(key, in.Lacking.Hashes[i]) {
			in.Lane = 1 + int(view.Seed.Bin(key)>>(16-laneBits))
		}
		in.IsLost = in.IsLost || m.LostBins().Have(view.Seed, key)
	}
	return in
}

// GatherInputs implements machine.Machine.
func (m *Machine) GatherInputs(command []byte, depth machine.Depth) machine.Inputs {
	view := m.window.View()
	if view == nil {
		return machine.Inputs{Command: command}
	}
	command = WithoutInputs(command)
	parsed := m.parse(command)
	defer m.loopParser.recycle(parsed)
	return m.gather(new(supply), view, parsed, command, depth)
}

func (q *quote) GatherInputs(depth machine.Depth) machine.Inputs {
	view := q.machine.window.View()
	if view == nil {
		return machine.Inputs{Command: q.command}
	}
	q.parse()
	in := q.machine.gather(&q.supply, view, q.staged, q.command, depth)
	in.HasToken = q.op != nil && q.op.once()
	in.NeedsClose = len(q.supply.bulky) > 0
	for _, g := range q.growth {
		in.Growth += g.bytes
	}
	return in
}

// A supply is what the last look for a command's inputs has left.
type supply struct {
	kept    *gathering // nil unless it lacked some
	command []byte     // with those that it found
	bulky   []growth   // those of them that will join the window
}

// commitInputs returns the command for the log. Its meter may have changed since it got its inputs.
func (q *quote) commitInputs() []byte {
	s := &q.supply
	if s.command == nil {
		return q.command
	}
	for _, b := range s.bulky {
		q.machine.carried.Put(b.hash, b.bytes)
	}
	command := s.command
	copy(command, q.command[:meterSize])
	s.kept, s.command = nil, nil
	return command
}

func (q *quote) closeInputs() {
	for _, b := range q.supply.bulky {
		q.machine.carried.Remove(b.hash, b.bytes)
	}
}
