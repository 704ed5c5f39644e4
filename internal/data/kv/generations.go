package kv

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/share"
)

// A generation is the pages of one large collection, from when it became large until it is small again or gone (R31).
//
// Generations come from one counter in the data. So a key that is deleted and made again cannot meet its old pages.
//
// DEL, SET and expiry change only the key's own record, whatever the collection's size. Its pages are then orphans, and a chore
// frees them a few thousand at a time. A generation is an orphan unless the key in its ownerPage names it. The chore checks
// that at its own place in the log. So it frees no living page, however stale or wrong the leader's reasons for ordering it.
//
// The leader has two lists to go by, as records without values:
//
//	recordSuspect    | number:64 | generation:64   a command that has replaced or moved a large collection
//	recordGeneration | generation:64               every generation
//
// A plain SET reads nothing, and so adds no suspect. The leader finds its orphans by going round the second list.
const (
	recordSuspect    byte = 'G'
	recordGeneration byte = 'g'

	// formFree | (number:64 | generation:64)…, where the number is zero for one that is not yet a suspect.
	formFree byte = 0x70

	suspectSize = 16
)

const (
	// A chore stops after this much work, which frees about 4,000 pages.
	maxFreeingWork = 2 << 20

	maxFreeingChores    = 16
	maxSuspectsPerRound = 2048

	maxPatrolledPerRound = 512
	maxPatrolDiskReads   = 4
)

func (c *call) beginGeneration(kind byte, owner []byte) uint64 {
	last, _ := binary.Uvarint(c.appendPage(nil, counterPage))
	generation := last + 1
	c.writePage(counterPage, binary.AppendUvarint(nil, generation))
	c.setOwner(generation, kind, owner)
	c.paging.records = append(c.paging.records, c.op.machine.record(recordGeneration, generation, []byte{}))
	return generation
}

func (c *call) setOwner(generation uint64, kind byte, owner []byte) {
	c.writePage(pageName{generation, ownerPage}, append([]byte{kind &^ flagLarge}, owner...))
}

// endGeneration is for one whose trees have no pages left.
func (c *call) endGeneration(generation uint64) {
	c.writePage(pageName{generation, headPage}, nil)
	c.writePage(pageName{generation, ownerPage}, nil)
	c.paging.records = append(c.paging.records, c.op.machine.record(recordGeneration, generation, nil))
}

// suspect comes before the i-th key, which has a large collection, is given a value. The store pays for it.
func (c *call) suspect(i int, v value) {
	scratch := c.scratch // which v may point into
	c.scratch = nil
	generation := parseRecord(c.read(i, maxRecordHeader+summarySize)).summary().generation
	c.scratch = scratch
	if generation != v.summary().generation {
		c.setSuspect(c.op.number, generation, []byte{})
	}
}

func (c *call) setSuspect(n number, generation uint64, value []byte) {
	key := binary.BigEndian.AppendUint64(appendNumber(nil, recordSuspect, uint64(n)), generation)
	c.paging.records = append(c.paging.records, machine.Mutation{Space: machine.Records, Key: key, Value: value})
}

// orphaned returns the type of a generation that has pages, and that no key names. For any other it returns typeNone.
// It does not know if the owner is spread, and is out of reach.
func (c *call) orphaned(generation uint64) (kind byte, isKnown bool) {
	page := c.appendPage(nil, pageName{generation, ownerPage})
	if len(page) == 0 {
		return typeNone, true
	}
	owner, hash := page[1:], gate.Hash(page[1:])
	if !c.knowsHead(owner, hash) {
		return typeNone, false
	}
	record, _ := c.get(nil, owner, hash, maxRecordHeader+summarySize)
	if c.cramped || parseRecord(record).summary().generation == generation {
		return typeNone, !c.cramped
	}
	return page[0], true
}

// A freeing is the chore.
type freeing struct {
	inert
	op       op // for its machine, its number, its work and its changes
	suspects []byte
}

func (m *Machine) parseFreeing(command []byte) staged {
	if len(command)%suspectSize != 1 {
		return unreadable{err: errUnreadable}
	}
	return &freeing{op: op{machine: m}, suspects: command[1:]}
}

func (f *freeing) Order(n number) { f.op.number, f.op.usesWindow = n, f.op.machine.window.IsOn() }
func (f *freeing) Work() int      { return f.op.work }

// visitOwners finds the spread keys that the chore will read. It passes lack the pages that it could not read for that.
func (f *freeing) visitOwners(memory Memory, lack func(key []byte, hash uint64), visit func(owner []byte)) {
	for suspect := range slices.Chunk(f.suspects, suspectSize) {
		key := pageName{binary.BigEndian.Uint64(suspect[8:]), ownerPage}.appendKey(nil)
		if page, _, isKnown := memory.GetFromMemory(nil, key, gate.Hash(key), 1+MaxKeySize); !isKnown {
			lack(key, gate.Hash(key))
		} else if len(page) > 0 && share.IsSpread(page[1:]) {
			visit(page[1:])
		}
	}
}

func (f *freeing) Footprint() machine.Footprint { return machine.Footprint{User: machine.Unmetered} }

func (f *freeing) AppendLoads(loads []machine.Load) []machine.Load {
	load := machine.Load{User: machine.Unmetered, Values: true}
	for suspect := range slices.Chunk(f.suspects, suspectSize) {
		for _, id := range [...]uint64{ownerPage, headPage} {
			key := pageName{binary.BigEndian.Uint64(suspect[8:]), id}.appendKey(nil)
			load.Keys = append(load.Keys, key)
			load.Hashes = append(load.Hashes, gate.Hash(key))
		}
	}
	return append(loads, load)
}

func (f *freeing) Settle(changes []machine.Mutation) []machine.Mutation {
	return append(changes, f.op.others...)
}

func (f *freeing) Run(wantReply bool) []byte {
	c := &call{state: f.op.machine.state, op: &f.op, account: account{allowance: unmetered}}
	c.scripts = &f.op.machine.scripts
	for rest := f.suspects; len(rest) > 0 && c.work < maxFreeingWork; rest = rest[suspectSize:] {
		n, generation := number(binary.BigEndian.Uint64(rest)), binary.BigEndian.Uint64(rest[8:])
		kind, isKnown := c.orphaned(generation)
		if !isKnown {
			continue
		}
		switch finished := kind == typeNone || c.free(kind, generation); {
		case finished && n != 0:
			c.setSuspect(n, generation, nil)
		case !finished && n == 0:
			c.setSuspect(f.op.number, generation, []byte{})
		}
	}
	c.endPaging(true)
	f.op.work = c.work
	return f.inert.Run(wantReply)
}

// free deletes some of an orphan's pages, and reports whether nothing is left to do.
func (c *call) free(kind byte, generation uint64) (finished bool) {
	defer c.closeForests()
	for c.work < maxFreeingWork {
		f := c.openForest(kind, generation)
		f.Names.Shed()
		f.Order.Shed()
		f.writeChanges()
		if f.Names.Len()+f.Order.Len() == 0 || f.Broken() { // The rest of a damaged tree cannot be found.
			c.endGeneration(generation)
			return true
		}
		f.writeHead()
	}
	return false
}

// An orphanSearch is one node's place in the two lists. It only decides which chores the node proposes.
//
// While a search is cut short, it goes on between rounds. So freeing keeps up with any writer, and takes
// its time from the applier. That in turn slows the writers: see package debt.
type orphanSearch struct {
	firstSuspect uint64 // The records before this number are gone, and their tombstones would slow a scan.
	lastSuspect  []byte // the key of the last record that any search has reached
	nextPatrol   uint64

	hasMoreSuspects bool
	patrolPays      bool // its last step found many orphans, and did not reach the end
}

// chores begins a round. It starts from the oldest suspect, since a chore may be lost or leave some pages.
func (s *orphanSearch) chores(m *Machine) [][]byte {
	return freeingChores(s.appendPatrolled(s.suspects(m, nil), m))
}

// moreChores leaves out the suspects whose chores are on their way.
func (s *orphanSearch) moreChores(m *Machine) [][]byte {
	var suspects []byte
	if s.hasMoreSuspects {
		suspects = s.suspects(m, s.lastSuspect)
	}
	if s.patrolPays {
		suspects = s.appendPatrolled(suspects, m)
	}
	return freeingChores(suspects)
}

func freeingChores(suspects []byte) (chores [][]byte) {
	count := len(suspects) / suspectSize
	if count == 0 {
		return nil
	}
	perChore := (count + maxFreeingChores - 1) / maxFreeingChores
	for some := range slices.Chunk(suspects, perChore*suspectSize) {
		chores = append(chores, append([]byte{formFree}, some...))
	}
	return chores
}

// suspects returns some of those after a record, or the oldest if that is nil. It leaves out those that no chore could judge just now.
func (s *orphanSearch) suspects(m *Machine, after []byte) (suspects []byte) {
	seen, from := 0, appendNumber(nil, recordSuspect, s.firstSuspect)
	if after != nil {
		from = append(slices.Clip(after), 0)
	}
	m.state.Scan(machine.Records, from, []byte{recordSuspect + 1}, func(key, _ []byte) bool {
		if seen++; seen == 1 && after == nil {
			s.firstSuspect = numberOf(key)
		}
		if bytes.Compare(key, s.lastSuspect) > 0 {
			s.lastSuspect = append(s.lastSuspect[:0], key...)
		}
		if !m.hasLostOwner(binary.BigEndian.Uint64(key[numberSize:])) {
			suspects = append(suspects, key[1:]...)
		}
		return seen < maxSuspectsPerRound
	})
	s.hasMoreSuspects = seen == maxSuspectsPerRound
	return suspects
}

// hasLostOwner guesses whether a generation belongs to a key that has no keeper in reach. It goes by what a chore has loaded.
func (m *Machine) hasLostOwner(generation uint64) bool {
	lost := m.LostBins()
	if lost == nil {
		return false
	}
	key := pageName{generation, ownerPage}.appendKey(nil)
	page, _, _ := (&rationedDisk{machine: m}).GetFromMemory(nil, key, gate.Hash(key), 1+MaxKeySize)
	return len(page) > 0 && lost.Have(m.Spreading().Seed, page[1:])
}

// appendPatrolled looks at the next few of all generations, and appends the orphans among them.
func (s *orphanSearch) appendPatrolled(suspects []byte, m *Machine) []byte {
	var generations []uint64
	scanRecords(m.state, recordGeneration, s.nextPatrol, func(generation uint64, _ []byte) bool {
		generations = append(generations, generation)
		return len(generations) < maxPatrolledPerRound
	})
	s.nextPatrol, s.patrolPays = 0, false
	if len(generations) == 0 {
		return suspects
	}
	listed := map[uint64]bool{}
	for suspect := range slices.Chunk(suspects, suspectSize) {
		listed[binary.BigEndian.Uint64(suspect[8:])] = true
	}
	disk, orphans := &rationedDisk{machine: m, reads: maxPatrolDiskReads}, 0
	c := &call{memory: disk, account: account{allowance: unmetered}}
	for _, generation := range generations {
		if listed[generation] || m.hasLostOwner(generation) {
			continue
		}
		kind, isKnown := c.orphaned(generation)
		if c.cramped && disk.reads == 0 {
			s.nextPatrol = generation
			return suspects
		}
		if kind != typeNone {
			orphans++
		}
		if c.cramped = false; kind != typeNone || !isKnown { // Another node stores its owner, which the chore will fetch.
			suspects = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(suspects, 0), generation)
		}
	}
	if len(generations) == maxPatrolledPerRound {
		s.nextPatrol, s.patrolPays = generations[len(generations)-1]+1, orphans >= maxPatrolledPerRound/4
	}
	return suspects
}
