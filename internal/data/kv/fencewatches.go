package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/machine"
)

// A fence watch is a second number for a lane, which lasts only until a write names one of some things (see names.go):
//
//	FENCEWATCH lane number prefix mark names      replies with such a number, which is negative
//
// An undo takes one, then reads what the stream has named so far, and then writes under it. So no write can come between its
// reading and its writing. A WATCH would not do: it overlooks a write that changes nothing, and any write to a busy hash would end it.
//
// A watch also ends when its lane advances, when its user needs the room, and when it is old. That only makes a write fail. On disk:
//
//	recordFenceWatch | the command's number:64  ->  owner:64 | lane:8 | position:64 | (size | prefix) | (size | mark) | names
const (
	fenceWatchName        = "FENCEWATCH"
	recordFenceWatch byte = 'I'

	// These decide results, so new values need a new feature level.
	maxWatchedNames  = 2048    // in one watch
	maxUsersNames    = 1 << 17 // in all of a user's watches
	leastWatchCost   = 1024    // in names
	maxFenceWatchAge = 1 << 22 // in entries of the stream
	maxMarkSize      = 64

	workPerNameByte = 2 * workPerLookup / nameSize // It is entered, and later removed.
)

var errFenceWatch = fmt.Errorf("ERR %s takes a mark of 1 to %d bytes, and up to %d names of %d bytes each", fenceWatchName, maxMarkSize, maxWatchedNames, nameSize)

type fenceWatch struct {
	interest
	lane     lane
	command  number
	position uint64 // of the stream, when it began
	names    []byte
	id       int64
	spared   uint64 // the last visit whose key it did not cover
}

type fenceWatches struct {
	held   []*fenceWatch // oldest first
	byName map[Name][]*fenceWatch
	namer  namer

	// A visit is to one key of an entry. No account pays for it, so it looks up each name once, and asks each watch once.
	visits    uint64
	questions uint64 // for tests
}

// IsFenceWatch reports whether the command is FENCEWATCH. Its fourth word is a prefix, of whose writes it tells.
func (c *Command) IsFenceWatch() bool { return c.Name == fenceWatchName }

func checkFenceWatch(args [][]byte) error {
	if mark, names := len(args[4]), len(args[5]); mark == 0 || mark > maxMarkSize || names%nameSize != 0 || names > maxWatchedNames*nameSize {
		return errFenceWatch
	}
	if err := checkClientKeys(args[3]); err != nil {
		return err
	}
	return checkSizes(args)
}

func watchFence(c *call) error {
	o := c.op
	o.entry = nil
	if _, err := o.passFence(); err != nil {
		return err
	}
	if !c.afford(workPerNameByte * len(o.args[5])) {
		return nil
	}
	l, _ := o.lane()
	record := append(binary.BigEndian.AppendUint64(nil, uint64(l.owner)), l.index)
	record = binary.BigEndian.AppendUint64(record, o.machine.stream.last)
	record = append(appendField(appendField(record, o.args[3]), o.args[4]), o.args[5]...)

	t := &o.machine.fenceWatches
	w := t.hold(o.number, record)
	o.others = append(t.makeRoom(o.others, l.owner), w.mutation(record))
	return c.replyInt(w.id)
}

func loadFenceWatches(state machine.Scanner) (t fenceWatches) {
	scanRecords(state, recordFenceWatch, 0, func(command uint64, record []byte) bool {
		t.hold(number(command), record)
		return true
	})
	return t
}

func (t *fenceWatches) hold(command number, record []byte) *fenceWatch {
	w := &fenceWatch{command: command, lane: lane{Owner(binary.BigEndian.Uint64(record)), record[8]}, position: binary.BigEndian.Uint64(record[9:])}
	w.prefix, w.names, _ = cutField(bytes.Clone(record[17:]))
	w.mark, w.names, _ = cutField(w.names)
	// A recovery may give the command's number out again, but hardly for the same names.
	w.id = -1 - int64(xxh3.HashSeed(w.names, uint64(command))>>1)
	if t.byName == nil {
		t.byName = map[Name][]*fenceWatch{}
	}
	EachName(w.names, func(name Name) {
		if others := t.byName[name]; len(others) == 0 || others[len(others)-1] != w {
			t.byName[name] = append(others, w)
		}
	})
	t.held = append(t.held, w)
	return w
}

func (w *fenceWatch) mutation(record []byte) machine.Mutation {
	return machine.Mutation{Space: machine.Records, Key: appendNumber(nil, recordFenceWatch, uint64(w.command)), Value: record}
}

func (w *fenceWatch) cost() int {
	return max(len(w.prefix)+len(w.names), leastWatchCost*nameSize) / nameSize
}

func (t *fenceWatches) holds(l lane, id int64) bool {
	return slices.ContainsFunc(t.held, func(w *fenceWatch) bool { return w.id == id && w.lane == l })
}

func (t *fenceWatches) end(changes []machine.Mutation, w *fenceWatch) []machine.Mutation {
	isIt := func(other *fenceWatch) bool { return other == w }
	EachName(w.names, func(name Name) {
		if others := slices.DeleteFunc(t.byName[name], isIt); len(others) > 0 {
			t.byName[name] = others
		} else {
			delete(t.byName, name)
		}
	})
	if t.held = slices.DeleteFunc(t.held, isIt); len(t.held) == 0 {
		t.byName = nil // A map never shrinks.
	}
	return append(changes, w.mutation(nil))
}

// endEach ends the chosen ones among some watches, newest first.
func (t *fenceWatches) endEach(changes []machine.Mutation, among []*fenceWatch, isChosen func(*fenceWatch) bool) []machine.Mutation {
	for i := len(among) - 1; i >= 0; i-- { // Each end moves only those behind it.
		if isChosen(among[i]) {
			changes = t.end(changes, among[i])
		}
	}
	return changes
}

// makeRoom keeps a user's newest watches.
func (t *fenceWatches) makeRoom(changes []machine.Mutation, owner Owner) []machine.Mutation {
	total := 0
	return t.endEach(changes, t.held, func(w *fenceWatch) bool {
		if w.lane.owner != owner {
			return false
		}
		total += w.cost()
		return total > maxUsersNames
	})
}

func (t *fenceWatches) endLane(changes []machine.Mutation, l lane) []machine.Mutation {
	return t.endEach(changes, t.held, func(w *fenceWatch) bool { return w.lane == l })
}

// noteEntry is for each entry of the stream, while any watch is held.
func (t *fenceWatches) noteEntry(changes []machine.Mutation, position uint64, entry []byte) []machine.Mutation {
	if oldest := t.held[0]; position-oldest.position > maxFenceWatchAge { // Its run has been killed.
		changes = t.end(changes, oldest)
	}
	var visited []byte
	var looked map[Name]bool
	t.namer.each(entry, func(name Name, key []byte) {
		if len(t.byName[name]) == 0 {
			return
		}
		if key == nil || visited == nil || !bytes.Equal(key, visited) {
			visited, looked = key, map[Name]bool{}
			t.visits++
		}
		if !looked[name] {
			looked[name] = true
			changes = t.endEach(changes, t.byName[name], func(w *fenceWatch) bool { return t.isEndedBy(w, key) })
		}
	})
	clear(t.namer.args)
	return changes
}

func (t *fenceWatches) isEndedBy(w *fenceWatch, key []byte) bool {
	if w.spared == t.visits {
		return false
	}
	t.questions++
	w.spared = t.visits
	return w.covers(key, t.namer.lastWord())
}
