package kv

import (
	"encoding/binary"
	"math"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
)

// A request to load keys is a command that changes nothing, and marks no key. Only nodes send it:
//
//	formLoad | user:32 | wants values:8 | size | a body whose pages are wanted, or none | (size | key)…
const (
	formLoad byte = 0x6c

	loadHeaderSize = 1 + 4 + 1
)

// Fetch is for a loader's goroutine. It reads a key, which leaves it in the state's cache. Of a large
// value it keeps only the header, unless the whole is wanted. It returns what it read, using the buffer.
func (m *Machine) Fetch(buffer, key []byte, hash uint64, wholeValue bool) []byte {
	limit := math.MaxInt
	if !wholeValue {
		if m.largeHeaders.find(key) != nil {
			return buffer
		}
		limit = largeRecord
	}
	entry := m.largeHeaders.reserve(key)
	record, _, _ := m.getOwn(buffer, key, hash, limit)
	m.largeHeaders.fill(key, entry, record)
	return record
}

// AppendLoads implements machine.Op.
func (o *op) AppendLoads(loads []machine.Load) []machine.Load {
	if len(o.keys) == 0 {
		return loads
	}
	forReply := o.command.Kind == Read && !o.isKeptRead()
	if o.isDated || forReply && o.mayBeDeferred() { // Every node looks for overdue keys.
		if load := o.loadOfDeadlines(); len(load.Keys) > 0 {
			loads = append(loads, o.noteSupplied(load))
		}
	}
	if !o.readsKeys(true) {
		return loads
	}
	load := machine.Load{User: o.user, Keys: o.keys, Hashes: o.hashes, Values: o.readsValues(), ForReply: forReply}
	if o.command.IsTransaction() && o.envelope.mark.Slot == 0 && o.machine.window.View() != nil { // It has yet to get its inputs.
		load.HeadOnly = headsOnlyOf(o.args, len(o.keys))
	}
	if o.blind() {
		load = o.loadOfDeadlines()
	}
	o.addWalk(&load)
	return append(loads, o.noteSupplied(load))
}

// loadOfDeadlines is for the headers of those keys that may have a deadline.
func (o *op) loadOfDeadlines() machine.Load {
	load := machine.Load{User: o.user}
	for i, hash := range o.hashes {
		if o.machine.deadlines.keys.mayHave(hash) {
			load.Keys = append(load.Keys, o.keys[i])
			load.Hashes = append(load.Hashes, hash)
		}
	}
	return load
}

// RequestLoad implements machine.Machine.
func (m *Machine) RequestLoad(load machine.Load) []byte {
	if load.Supplied > 0 {
		load = commonPart(load)
	}
	command := binary.BigEndian.AppendUint32([]byte{formLoad}, uint32(load.User))
	command = append(command, 0)
	if load.Values {
		command[loadHeaderSize-1] = 1
	}
	command = appendField(command, load.WalkCommand)
	for _, key := range load.Keys {
		command = appendField(command, key)
	}
	return command
}

// A loadRequest has done its job by the time that it runs.
type loadRequest struct {
	inert
	machine *Machine
	command []byte
}

func (l loadRequest) AppendLoads(loads []machine.Load) []machine.Load {
	load := machine.Load{User: meteredUser(l.command), Values: l.command[loadHeaderSize-1] != 0, Requested: true}
	body, rest, _ := cutField(l.command[loadHeaderSize:])
	if o := l.machine.understudy(body); o != nil {
		o.addWalk(&load)
	}
	key, rest, ok := cutField(rest)
	for ; ok; key, rest, ok = cutField(rest) {
		load.Keys = append(load.Keys, key)
		load.Hashes = append(load.Hashes, gate.Hash(key))
	}
	return append(loads, load)
}
