package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/dedup"
	"github.com/perchdb/perch/internal/data/window"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file is the applier's side of R34. gather.go is the origin's.
//
// An input is as much of a spread key's old record as a command needs. The origin reads a window.Mark, then the
// records, and puts all that before the command, but after its meter:
//
//	formInputs | the mark's slot | its digest:32 | size | (depth:8 | size | key, if flagNamed | size | record, from depthHead on)… | a command
//
// An input that is not named is for the next of the command's keys.
//
// The applier takes a key from the window. Failing that it takes the input, if the window covers the mark. If any key
// is in neither, the command has no effect and is deferred. That depends only on the log, so all nodes agree.
//
// A read that only its origin runs has inputs for deadlines alone. Its values come from that node's own table.
const formInputs byte = 0x6d

// A depth is how much an input says of its key.
type depth byte

const (
	// depthNone says nothing. The key is common, has another input, or is expected in the window.
	depthNone depth = iota

	// depthUntimed says that the key has no deadline.
	depthUntimed

	// depthOverwritten says the same to a plain SET, which needs more while new keys raise an event.
	depthOverwritten

	// depthHead has the type and the deadline, and a large collection's summary. See headOf.
	depthHead

	depthWhole

	flagNamed = 0x80
)

var (
	errTooManyInputs = fmt.Errorf("ERR the command had no effect: with shares on, the values of a write's keys may add up to %d MiB, "+
		"or to as little as %d MiB if a node is short of memory: split it", maxInputs>>20, minWindowHalf>>20)

	replyNoInputs = resp.AppendError(nil, "ERR the command had no effect: it came without the old values of its keys")
	replyEvicted  = resp.AppendError(nil, "NOLEASE the read went through the log, and its keys left this node's memory meanwhile: send it again")
)

type input struct {
	key, record []byte // The record is empty if the key is absent.
	hash        uint64
	depth       depth
	wasUsed     bool
}

// An envelope is a command's formInputs. The zero envelope has no input.
type envelope struct {
	mark window.Mark
	list []byte
}

func (e envelope) appendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(append(dst, formInputs), uint64(e.mark.Slot))
	return appendField(binary.BigEndian.AppendUint32(dst, e.mark.Digest), e.list)
}

// cutEnvelope returns the command as it is unless that begins with a whole envelope.
func cutEnvelope(command []byte) (e envelope, rest []byte) {
	if len(command) == 0 || command[0] != formInputs {
		return envelope{}, command
	}
	slot, n := binary.Uvarint(command[1:])
	if n <= 0 || len(command) < 1+n+4 {
		return envelope{}, command
	}
	list, rest, ok := cutField(command[1+n+4:])
	if !ok {
		return envelope{}, command
	}
	return envelope{window.Mark{Slot: wire.Slot(slot), Digest: binary.BigEndian.Uint32(command[1+n:])}, list}, rest
}

// WithoutInputs returns a command as it was before its origin gave it inputs. It may return the same bytes.
func WithoutInputs(command []byte) []byte {
	at := 0
	if isMetered(command) {
		at = meterSize
	}
	if _, rest := cutEnvelope(command[at:]); at+len(rest) < len(command) {
		return append(command[:at:at], rest...)
	}
	return command
}

func (p *parser) parseWithInputs(command []byte) staged {
	e, rest := cutEnvelope(command)
	if len(rest) == 0 || rest[0] == formInputs || isMeter(rest[0]) {
		return unreadable{err: errUnreadable}
	}
	parsed := p.parse(rest)
	if o := readerOf(parsed); o != nil {
		o.envelope = e
	}
	return parsed
}

// readerOf is opOf for anything that may read keys.
func readerOf(parsed staged) *op {
	if f, ok := parsed.(*freeing); ok {
		return &f.op
	}
	return opOf(parsed)
}

// inputs are those of one command.
type inputs struct {
	all   []input
	byKey map[string]int // if there are many
}

// read takes an op's list, up to any part that is unreadable.
func (in *inputs) read(o *op) {
	next := 0
	for list := o.envelope.list; len(list) > 0; {
		var ok bool
		it := input{depth: depth(list[0] &^ flagNamed)}
		if isNamed := list[0]&flagNamed != 0; isNamed {
			it.key, list, ok = cutField(list[1:])
			it.hash = gate.Hash(it.key)
		} else if ok = next < len(o.keys); ok {
			it.key, it.hash, list = o.keys[next], o.hashes[next], list[1:]
			next++
		}
		if ok && it.depth >= depthHead {
			it.record, list, ok = cutField(list)
		}
		if !ok {
			return
		}
		if it.depth != depthNone {
			in.add(it)
		}
	}
}

func (in *inputs) add(it input) {
	if in.all = append(in.all, it); len(in.all) <= fewKeys {
		return
	}
	if in.byKey == nil {
		in.byKey = map[string]int{}
		for i := range in.all {
			in.byKey[string(in.all[i].key)] = i
		}
	}
	in.byKey[string(it.key)] = len(in.all) - 1
}

// find returns nil if a key has no input.
func (in *inputs) find(key []byte) *input {
	if i, found := in.byKey[string(key)]; found {
		return &in.all[i]
	} else if in.byKey != nil {
		return nil
	}
	for i := range in.all {
		if bytes.Equal(in.all[i].key, key) {
			return &in.all[i]
		}
	}
	return nil
}

func (in *inputs) reset() {
	clear(in.all)
	in.all, in.byKey = in.all[:0], nil
}

// takeInputs comes before a command has any effect.
func (m *Machine) takeInputs(o *op) {
	if !m.window.Covers(o.envelope.mark) {
		return
	}
	m.inputs.read(o)
	for i := range m.inputs.all {
		m.noteInputsDeadline(m.inputs.all[i].record, m.inputs.all[i].hash)
	}
}

// noteInputsDeadline is needed since nodes' filters differ, and must not if an input is wrong.
func (m *Machine) noteInputsDeadline(record []byte, hash uint64) {
	if deadlineIn(record) != 0 {
		m.deadlines.keys.add(hash)
	}
}

// dropInputs follows the command. Large inputs join the window, so that the next command need not bring them.
// If its origin had more than it could send at once, all do.
func (m *Machine) dropInputs(o *op) {
	hasMore := len(o.envelope.list) >= inputsPerTry
	for i := range m.inputs.all {
		if it := &m.inputs.all[i]; it.depth == depthWhole && (hasMore || len(it.record) >= window.Bulky) {
			record, _ := m.findSpread(it.key, it.hash)
			m.window.Keep(it.key, it.hash, record)
			if hasMore {
				m.brought.note(it.hash, broughtInput{m.batch.slot, len(record)}, m.window.Start)
			}
		}
	}
	m.inputs.reset()
}

// findSpread is the one place where the applier reads a spread key.
func (m *Machine) findSpread(key []byte, hash uint64) (record []byte, _ depth) {
	if record, isKnown := m.window.Find(key, hash); isKnown {
		return record, depthWhole
	}
	it := m.inputs.find(key)
	if it == nil {
		return nil, depthNone
	}
	m.useInput(it)
	return it.record, it.depth
}

// useInput comes before a result depends on an input.
func (m *Machine) useInput(it *input) {
	if m.checker != nil && !it.wasUsed && it.depth >= depthHead {
		stated, limit := it.record, math.MaxInt
		if v := parseRecord(stated); it.depth == depthHead && v.exists() && !v.isLarge() {
			limit = len(stated) - len(v.payload)
		}
		m.checker.CompareInput(m.batch.slot, it.key, it.hash, stated[:min(len(stated), limit)], limit)
	}
	it.wasUsed = true
}

// needsInputs is false for a read whose keys no other node looks at.
func (o *op) needsInputs() bool { return o.meter != formWaryRead && o.meter != formHidingRead }

// lacksInputs reports whether the op must not run. A chore passes over the keys that it lacks, so that one share cannot hold up the others'.
func (o *op) lacksInputs() bool {
	return o.machine.window.IsOn() && !o.isReap && o.needsInputs() && o.namesUnknownKey() && !o.isRepeat()
}

func (o *op) namesUnknownKey() bool {
	m := o.machine
	for i, key := range o.keys {
		it := m.inputs.find(key)
		if it != nil && (it.depth != depthOverwritten || m.Events()&eventNew.Class == 0) || !share.IsSpread(key) {
			continue
		}
		if _, isKnown := m.window.Find(key, o.hashes[i]); !isKnown {
			return true
		}
	}
	return false
}

// isRepeat reports whether the op's token has its reply already. To refuse it would tell its client that it has not run.
func (o *op) isRepeat() bool {
	if !o.once() {
		return false
	}
	var w dedup.Write
	o.describeOnce(&w)
	if o.hasToken() {
		w.Token = o.fingerprint()
	}
	_, status := o.machine.retries.Find(&w)
	return status != dedup.Unknown
}

// getSpread is get for a spread key. A command that needs more than its input has is overdrawn, and so has no effect.
func (c *call) getSpread(dst, key []byte, hash uint64, limit int) (record []byte, found bool) {
	record, has := c.op.machine.findSpread(key, hash)
	if has == depthWhole || has == depthHead && limit <= maxRecordHeader+summarySize {
		return append(dst, record[:min(len(record), limit)]...), len(record) > 0
	}
	c.op.lacksValue = true
	c.work = max(c.work, min(c.allowance, maxJobWork)+1)
	return dst, false
}

// knowsHead is for chores.
func (c *call) knowsHead(key []byte, hash uint64) bool {
	if !c.readsWindow(key) {
		return true
	}
	_, has := c.op.machine.findSpread(key, hash)
	return has >= depthHead
}

// readsWindow reports whether the call's result is part of the replicated state, and a key is spread.
func (c *call) readsWindow(key []byte) bool {
	return c.op != nil && c.op.usesWindow && share.IsSpread(key)
}

// withoutSupplied drops the keys that need no loading for a logged command, since their inputs are in the log.
func withoutSupplied(loads []machine.Load, from int) []machine.Load {
	kept := loads[:from]
	for _, load := range loads[from:] {
		if load.Supplied > 0 {
			load = commonPart(load)
		}
		if len(load.Keys) > 0 || load.Walk != nil {
			kept = append(kept, load)
		}
	}
	return kept
}

func commonPart(load machine.Load) machine.Load {
	keys, hashes := load.Keys, load.Hashes
	load.Keys, load.Hashes, load.HeadOnly, load.Supplied = nil, nil, nil, 0
	for i, key := range keys {
		if !share.IsSpread(key) {
			load.Keys, load.Hashes = append(load.Keys, key), append(load.Hashes, hashes[i])
		}
	}
	return load
}

// noteSupplied counts the keys of an op's load that only its origin needs.
func (o *op) noteSupplied(load machine.Load) machine.Load {
	if load.ForReply || o.envelope.mark.Slot == 0 && o.machine.window.View() == nil {
		return load
	}
	for _, key := range load.Keys {
		if share.IsSpread(key) {
			load.Supplied++
		}
	}
	return load
}
