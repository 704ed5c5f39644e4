package kv

import "github.com/perchdb/perch/internal/api/resp"

// A string whose record is no longer than excerptStart is read in one lookup.
const excerptStart = 256

// An excerpt is the size of a string and as much of its start as has been read.
//
// STRLEN and GETRANGE want little of what may be megabytes, so they read only that if they can. Whether
// they can depends on what a node has in memory. So in the log, in a transaction and in a script,
// where the charge for a read may decide the result, they read and pay for the whole string.
type excerpt struct {
	start  []byte
	size   int
	header int // the bytes of the record before the string
}

func (c *call) mayReadParts() bool {
	return c.parts != nil && !c.outermost.IsTransaction() && !c.outermost.IsEvalOrScript()
}

// excerpt is of the first key, and is valid until the next load.
func (c *call) excerpt() (excerpt, error) {
	if !c.mayReadParts() {
		return c.wholeString()
	}
	record, size := c.readPart(0, excerptStart)
	start, ok := stringIn(c.unlessOverdue(0, record))
	if !ok {
		return c.wholeString()
	}
	header := len(record) - len(start)
	return excerpt{start, size - header, header}, nil
}

func (c *call) wholeString() (excerpt, error) {
	v, err := c.loadAs(0, typeString)
	return excerpt{start: v.payload, size: len(v.payload)}, err
}

func (c *call) readPart(from, limit int) (part []byte, size int) {
	c.scratch, size = c.parts.GetPart(c.scratch[:0], c.keys[0], c.hashes[0], from, limit)
	c.work += workPerLookup + len(c.scratch)
	return c.scratch, size
}

// replyInPlace copies a long string from memory straight into the reply. It fails for any other key, and as cut does.
func (c *call) replyInPlace() bool {
	record, size := c.readPart(0, maxRecordHeader)
	start, ok := stringIn(record)
	if !ok || size < largeRecord || c.unlessOverdue(0, record) == nil {
		return false
	}
	header := len(record) - len(start)
	out, sizeNow := c.parts.GetPart(resp.BeginBulk(c.out, size-header), c.keys[0], c.hashes[0], header, size)
	if sizeNow != size {
		return false
	}
	c.work += size
	c.out = resp.EndBulk(out)
	return true
}

func strlen(c *call) error {
	e, err := c.excerpt()
	if err != nil {
		return err
	}
	return c.replyCount(e.size)
}

func getRange(c *call) error {
	first, ok1 := resp.ParseInt(c.args[2])
	last, ok2 := resp.ParseInt(c.args[3])
	if !ok1 || !ok2 {
		return errNotInteger
	}
	e, err := c.excerpt()
	if err != nil {
		return err
	}
	if part, ok := c.cut(e, first, last); ok {
		return c.replyBulk(part)
	}
	if e, err = c.wholeString(); err != nil {
		return err
	}
	from, to := e.span(first, last)
	return c.replyBulk(e.start[from:to])
}

// cut fails if the range needs more room than the call has, or if the key has since left memory.
// If the key has since been written, the gate discards the reply (R20).
func (c *call) cut(e excerpt, first, last int64) (part []byte, ok bool) {
	from, to := e.span(first, last)
	if to <= len(e.start) {
		return e.start[from:to], true
	}
	if to-from >= c.roomLeft() {
		return nil, false
	}
	part, size := c.readPart(e.header+from, to-from)
	return part, size == e.header+e.size
}

// span turns GETRANGE's indexes into the bounds of a slice.
func (e excerpt) span(first, last int64) (from, to int) {
	size := int64(e.size)
	index := func(i int64) int64 {
		if i < 0 {
			return max(i+size, 0)
		}
		return i
	}
	low, high := index(first), min(index(last), size-1)
	if low > high || first < 0 && last < first {
		return 0, 0
	}
	return int(low), int(high + 1)
}
