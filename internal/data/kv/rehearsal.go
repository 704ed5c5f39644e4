package kv

import "github.com/perchdb/perch/internal/api/resp"

// A rationedDisk is a Memory that may read the disk a few times.
type rationedDisk struct {
	machine *Machine
	reads   int // that are left
}

func (d *rationedDisk) GetFromMemory(dst, key []byte, hash uint64, limit int) (value []byte, found, known bool) {
	if !d.machine.inMemory([][]byte{key}, []uint64{hash}) {
		if d.reads == 0 {
			return dst, false, false
		}
		d.reads--
	}
	value, found = d.machine.state.Get(dst, key, hash, limit)
	return value, found, true
}

// rehearse runs an op that has no scripts on the present data, and drops all that it does. It returns
// the work, and whether the allowance and the disk sufficed. Any goroutine may call it.
//
// Only running a command tells which pages it needs, and how many members lie in its range. The data may
// change during a rehearsal and after it, so nothing but estimates and loads may go by one.
func (o *op) rehearse(disk *rationedDisk, allowance int) (work int, finished bool) {
	blank := blanks.Get().(*Machine)
	defer blanks.Put(blank)
	c := &call{version: resp.V3, args: o.args, keys: o.keys, hashes: o.hashes, memory: disk}
	c.op = &op{machine: blank, command: o.command, body: o.body, keepsResult: true}
	c.allowance = allowance
	c.paging.isRehearsal = true
	c.run(nil, o.command)
	return c.work, c.work <= allowance && !c.cramped
}

// isRehearsed leaves out the steps that lead to no page. Some of them need more than a blank machine.
func (c *Command) isRehearsed() bool {
	_, hasReach := reaches[c.Name]
	return hasReach || c.IsTransaction() || c.Name == "RENAME" || c.Name == "RENAMENX"
}
