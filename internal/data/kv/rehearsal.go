package kv

import (
	"math"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/machine"
)

// A rationedDisk is a Memory that may read the disk a few times.
type rationedDisk struct {
	machine *Machine
	reads   int     // that are left
	inputs  *inputs // if set, these stand in for keys that are not in memory, however old they are
}

func (d *rationedDisk) GetFromMemory(dst, key []byte, hash uint64, limit int) (value []byte, found, known bool) {
	if !d.machine.inMemory([][]byte{key}, []uint64{hash}) {
		if d.inputs != nil {
			if it := d.inputs.find(key); it != nil {
				return append(dst, it.record[:min(len(it.record), limit)]...), len(it.record) > 0, true
			}
		}
		if d.reads == 0 {
			return dst, false, false
		}
		d.reads--
	}
	return d.machine.getOwn(dst, key, hash, limit)
}

// disk is for guesses at what the op will read.
func (o *op) disk(reads int) *rationedDisk {
	d := &rationedDisk{machine: o.machine, reads: reads}
	if len(o.envelope.list) > 0 {
		d.inputs = new(inputs)
		d.inputs.read(o)
	}
	return d
}

// rehearse runs an op that has no scripts on the present data, and drops all that it does. It returns
// the work, and whether it reached the end. Any goroutine may call it.
//
// Only running a command tells which pages it needs, and how many members lie in its range. The data may
// change during a rehearsal and after it, so nothing but estimates and loads may go by one.
func (o *op) rehearse(disk *rationedDisk, allowance int) (work int, finished bool) {
	blank := blanks.Get().(*Machine)
	defer blanks.Put(blank)
	c := &blank.call // Its buffers serve again.
	c.version, c.args, c.keys, c.hashes, c.memory = resp.V3, o.args, o.keys, o.hashes, disk
	c.op = &op{machine: blank, command: o.command, body: o.body, keepsResult: true}
	c.account = account{allowance: allowance}
	c.scripts = &o.machine.scripts
	c.paging.isRehearsal, c.paging.metDamage = true, false
	defer func() {
		c.endPaging(false)
		c.args, c.keys, c.memory, c.op, c.scripts = nil, nil, nil, nil, nil
		blank.spare.block = blank.spare.block[:0]
	}()
	c.run(nil, o.command)
	return c.work, c.work <= allowance && !c.cramped && !c.paging.metDamage
}

// isRehearsed leaves out the steps that lead to no page. Some of them need more than a blank machine.
func (c *Command) isRehearsed() bool {
	_, hasReach := reaches[c.Name]
	return hasReach || c.IsTransaction() || c.isRename()
}

// unlistedPages stands for the pages of a command that walks a whole collection.
const unlistedPages = 1000

// addWalk lets the loaders find the pages that the op will read. They cannot find those of its scripts.
func (o *op) addWalk(load *machine.Load) {
	if o.opScripts != nil || !load.Values {
		return
	}
	pages := o.guessPages()
	if pages == 0 {
		return
	}
	hasLarge, known := o.hasLargeKey()
	if hasLarge {
		load.WalkKeys = pages
	}
	if hasLarge || !known {
		understudy := o.machine.understudy(o.entry) // The op itself will be the applier's.
		understudy.envelope = o.envelope
		load.Walk = understudy.walk
		load.WalkCommand = o.entry
	}
}

func (o *op) guessPages() (pages int) {
	if o.command.Name == "SET" { // which saves the search
		return 0
	}
	return o.guessPagesOfSteps()
}

func (o *op) guessPagesOfSteps() (pages int) {
	for command, args := range o.steps() {
		r, hasReach := reaches[command.Name]
		switch {
		case command.isRename():
			pages += unlistedPages
		case !hasReach:
		case r.grows == byOtherKey:
			pages += unlistedPages
		case command.collectionType() == typeList:
			pages++
		default:
			pages += max(r.items(args), 1)
		}
	}
	return pages
}

// understudy returns an op of its own for an encoded body, or nil. It can only be rehearsed.
func (m *Machine) understudy(body []byte) *op {
	o := &op{machine: m, entry: body}
	if !o.parse(body) {
		return nil
	}
	var err error
	if o.command, err = Resolve(o.args); err != nil || o.command.run == nil {
		return nil
	}
	o.findFootprint(0)
	return o
}

// walk is a machine.Load's Walk.
func (o *op) walk(mayUseDisk bool) (done bool) {
	if mayUseDisk {
		o.rehearse(o.disk(math.MaxInt), maxWork)
		return true
	}
	_, done = o.rehearse(o.disk(0), glanceRehearsal)
	return done
}

// hasLargeKey does not wait for the disk.
func (o *op) hasLargeKey() (hasLarge, known bool) {
	memory := o.disk(0)
	known = true
	for i, key := range o.keys {
		header, _, inMemory := memory.GetFromMemory(nil, key, o.hashes[i], maxRecordHeader)
		if parseRecord(header).isLarge() {
			return true, true
		}
		known = known && inMemory
	}
	return false, known
}
