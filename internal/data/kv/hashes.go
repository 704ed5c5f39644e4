package kv

import (
	"errors"
	"strconv"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/notice"
)

var (
	errFieldNotInteger = errors.New("ERR hash value is not an integer")
	errFieldNotFloat   = errors.New("ERR hash value is not a float")
	errInfiniteStep    = errors.New("ERR value is NaN or Infinity")
)

func hget(c *call, value []byte, found bool) error { return c.replyIf(value, found) }
func hstrlen(c *call, value []byte, _ bool) error  { return c.replyCount(len(value)) }

func hmget(c *call, h collection) error {
	return c.replyFound(h, c.replyIf)
}

func hgetAll(c *call, h collection) error {
	c.out = c.version.AppendMap(c.out, c.count(h))
	return c.appendAll(h, withValues)
}

func hkeys(c *call, h collection) error { return c.replyParts(h, namesOnly) }
func hvals(c *call, h collection) error { return c.replyParts(h, valuesOnly) }

// replyParts replies with one part of each item.
func (c *call) replyParts(h collection, form itemForm) error {
	if h.trees != nil {
		return c.replySpan(h, span{0, c.count(h)}, front, form)
	}
	rest := h.payload
	return c.replyEach(c.count(h), func(int) error {
		var it item
		if it, rest = cutItem(rest, h.kind); form == namesOnly {
			return c.replyBulk(it.name)
		}
		return c.replyBulk(it.value)
	})
}

func hset(c *call) error {
	added, err := c.setFields()
	if err != nil {
		return err
	}
	return c.replyCount(added)
}

func hmset(c *call) error {
	if _, err := c.setFields(); err != nil {
		return err
	}
	return c.replyOK()
}

func (c *call) setFields() (added int, err error) {
	if len(c.args)%2 != 0 {
		return 0, WrongArity(string(c.args[0]))
	}
	h, err := c.collection(0, typeHash)
	if err != nil {
		return 0, err
	}
	added = c.put(&h, c.args[2:])
	return added, c.saveRaising(h, eventHset)
}

func hsetNX(c *call, h collection) error {
	if _, found := c.find(h, c.args[2]); found {
		return c.replyCount(0)
	}
	added := c.put(&h, c.args[2:])
	return c.saveCounted(h, added, eventHset)
}

func hincrBy(c *call) error {
	step, ok := resp.ParseInt(c.args[3])
	if !ok {
		return errNotInteger
	}
	return c.changeField(eventHincrBy, func(old []byte, found bool) ([]byte, error) {
		n, ok := resp.ParseInt(old)
		switch {
		case found && !ok:
			return nil, errFieldNotInteger
		case overflows(n, step):
			return nil, errOverflow
		}
		return strconv.AppendInt(nil, n+step, 10), c.replyInt(n + step)
	})
}

func hincrByFloat(c *call) error {
	step, ok := c.parseFloat(c.args[3])
	if !ok {
		return errNotFloat
	}
	if step.IsInf() {
		return errInfiniteStep
	}
	return c.changeField(eventHincrByFloat, func(old []byte, found bool) ([]byte, error) {
		n, ok := c.parseFloat(old)
		if found && !ok {
			return nil, errFieldNotFloat
		}
		sum, err := addFloats(n, step)
		if err != nil {
			return nil, err
		}
		return sum, c.replyBulk(sum)
	})
}

// changeField gives the field that the command names a value made from its old one.
func (c *call) changeField(event *notice.Event, change func(old []byte, found bool) ([]byte, error)) error {
	h, err := c.collection(0, typeHash)
	if err != nil {
		return err
	}
	value, err := change(c.find(h, c.args[2]))
	if err != nil {
		return err
	}
	c.put(&h, [][]byte{c.args[2], value})
	return c.saveRaising(h, event)
}
