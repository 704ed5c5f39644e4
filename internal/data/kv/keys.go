package kv

import (
	"bytes"
	"errors"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/machine"
)

var errNoSuchKey = errors.New("ERR no such key")

func exists(c *call) error {
	if c.inLegacyTransaction() {
		return legacyExists(c)
	}
	n := 0
	for i := range c.keys {
		if c.head(i).exists() {
			n++
		}
	}
	return c.replyCount(n)
}

// legacyExists handles just the bytes that the first release did, which fetched a large
// value only once however often it was named.
func legacyExists(c *call) error {
	const largeSize = 1 << 10
	var large map[string]bool
	n := 0
	for i, key := range c.keys {
		if large[string(key)] {
			n++
			continue
		}
		record := c.fetch(i)
		if record != nil {
			n++
		}
		if len(record) > largeSize && c.handled > keptScratch {
			if large == nil {
				large = map[string]bool{}
			}
			large[string(key)] = true
		}
	}
	return c.replyCount(n)
}

func typeOf(c *call) error { return c.reply(resp.AppendStatus(c.out, c.head(0).typeName())) }

func del(c *call) error {
	if len(c.keys) > 1 {
		return c.stage(deleteKeys)
	}
	return deleteKeys(c)
}

func deleteKeys(c *call) error {
	n := 0
	for i := range c.keys {
		c.noteCleared(i)
		if old := c.head(i); old.exists() {
			c.remove(i, old)
			c.raise(i, eventDel)
			n++
		}
	}
	return c.replyCount(n)
}

func rename(c *call) error {
	if _, err := c.move(true); err != nil {
		return err
	}
	return c.replyOK()
}

func renameNX(c *call) error {
	moved, err := c.move(false)
	if err != nil {
		return err
	}
	return c.replyBool(moved)
}

// move gives the first key's value and deadline to the second.
func (c *call) move(overwrite bool) (moved bool, err error) {
	target := c.head(1)
	source := c.load(0)
	if !source.exists() {
		return false, errNoSuchKey
	}
	if target.exists() && !overwrite || bytes.Equal(c.keys[0], c.keys[1]) {
		return false, nil
	}
	if target.exists() { // Valkey deletes it first.
		c.raise(1, eventNew)
	}
	if source.isLarge() {
		c.setOwner(source.summary().generation, source.kind, c.keys[1])
	}
	c.noteWrittenWhole(1, overwrite)
	c.noteRenamed()
	c.noteMoved(source)
	c.store(1, target, source)
	c.remove(0, source)
	c.raise(0, eventRenameFrom)
	c.raise(1, eventRenameTo)
	return true, nil
}

// flushAll has the scope replica.Total, so it alone may touch everything.
func flushAll(c *call) error {
	if !isFlushMode(c.args[1:]) {
		return ErrSyntax
	}
	if !c.afford(workPerFlush) {
		return nil
	}
	c.assertMayFlush()
	o := c.op
	c.state.Clear(o.machine.batch.slot)
	o.machine.window.Flush(o.machine.batch.slot)
	o.machine.deadlines.keys.clear()
	o.machine.largeHeaders.clear()
	o.machine.slotPages.drop()
	o.machine.watches.clear()
	o.others = o.machine.flushPops(o.machine.watchTable.noteFlush(o.others, o.number))
	o.others = append(o.others, machine.Mutation{Space: machine.Data, Ranged: true}, dropAllRecords(recordDeadline), dropAllRecords(recordWatch))
	o.others = append(o.others, dropAllRecords(recordSuspect), dropAllRecords(recordGeneration))
	return c.replyOK()
}

func isFlushMode(options [][]byte) bool {
	if len(options) != 1 {
		return len(options) == 0
	}
	return resp.Is(options[0], "SYNC") || resp.Is(options[0], "ASYNC")
}
