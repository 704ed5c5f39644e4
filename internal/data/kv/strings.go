package kv

import (
	"bytes"
	"errors"
	"slices"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/notice"
	"github.com/perchdb/perch/internal/sys/flat"
)

var (
	errOffset         = errors.New("ERR offset is out of range")
	errDelExType      = errors.New("ERR Key should be of string type if conditions are specified")
	errDelExCondition = errors.New("ERR Invalid condition. Use IFEQ or IFNE")
)

// onString makes a command out of a function of its key's string.
func onString(run func(*call, value) error) func(*call) error {
	return func(c *call) error {
		old, err := c.loadAs(0, typeString)
		if err != nil {
			return err
		}
		return run(c, old)
	}
}

func text(payload []byte) value { return value{kind: typeString, payload: payload} }

func (c *call) replyString(v value) error { return c.replyIf(v.payload, v.kind == typeString) }

func get(c *call) error {
	if c.room == 0 && c.mayReadParts() && c.replyInPlace() {
		return nil
	}
	record := c.fetch(0)
	if payload, ok := stringIn(record); ok {
		return c.replyBulk(payload)
	}
	if record != nil {
		return errWrongType
	}
	return c.replyNull()
}

func mget(c *call) error {
	return c.replyEach(len(c.keys), func(i int) error { return c.replyIf(stringIn(c.fetch(i))) })
}

type condition uint8

const (
	always condition = iota
	ifAbsent
	ifPresent
	ifEqual
	ifUnequal
)

type setOptions struct {
	condition condition
	expected  []byte // for ifEqual and ifUnequal
	get       bool
	expiry    expiryOption
}

func parseSetOptions(args [][]byte) (o setOptions, err error) {
	for ; len(args) > 0 && err == nil; args = args[1:] {
		switch arg := args[0]; {
		case resp.Is(arg, "GET"):
			o.get = true
		case resp.Is(arg, "NX") && (o.condition == always || o.condition == ifAbsent):
			o.condition = ifAbsent
		case resp.Is(arg, "XX") && (o.condition == always || o.condition == ifPresent):
			o.condition = ifPresent
		case resp.Is(arg, "IFEQ") && o.condition == always && len(args) > 1:
			o.condition, o.expected, args = ifEqual, args[1], args[1:]
		case resp.Is(arg, "IFNE") && o.condition == always && len(args) > 1:
			o.condition, o.expected, args = ifUnequal, args[1], args[1:]
		default:
			args, err = o.expiry.parse(args, "KEEPTTL")
		}
	}
	return o, err
}

func (o setOptions) needPayload() bool { return o.get || o.condition >= ifEqual }

func setNeedsPayload(options [][]byte) bool {
	if len(options) == 0 {
		return false
	}
	o, _ := parseSetOptions(options)
	return o.needPayload()
}

func (o setOptions) allow(old value) bool {
	switch o.condition {
	case ifAbsent:
		return !old.exists()
	case ifPresent:
		return old.exists()
	case ifEqual:
		return old.exists() && bytes.Equal(old.payload, o.expected)
	case ifUnequal:
		return !old.exists() || !bytes.Equal(old.payload, o.expected)
	default:
		return true
	}
}

func set(c *call) error {
	if len(c.args) == 3 {
		c.raiseSets()
		c.overwrite(0, text(c.args[2]))
		return c.replyOK()
	}
	options, err := parseSetOptions(c.args[3:])
	if err != nil {
		return err
	}
	if options.condition == ifUnequal && c.isOfEarlierRelease() {
		return ErrSyntax
	}
	return c.set(c.args[2], options)
}

func (c *call) set(payload []byte, options setOptions) error {
	deadline, err := options.expiry.deadline(c)
	if err != nil {
		return err
	}
	var old value
	if options.needPayload() {
		old = c.load(0)
	} else {
		old = c.head(0)
	}
	if old.exists() && old.kind != typeString && options.needPayload() {
		return errWrongType
	}
	allowed := options.allow(old)
	switch {
	case allowed && options.expiry.other: // KEEPTTL
		c.store(0, old, value{typeString, old.deadline, payload})
		c.raise(0, eventSet)
	case allowed && deadline != 0:
		c.storeUntil(old, text(payload), deadline, eventSet, eventExpire)
	case allowed:
		c.store(0, old, text(payload))
		c.raise(0, eventSet)
	}
	switch {
	case options.get:
		return c.replyString(old)
	case allowed:
		return c.replyOK()
	}
	return c.replyNull()
}

func setExpiring(form *timeForm) func(*call) error {
	return func(c *call) error {
		return c.set(c.args[3], setOptions{expiry: expiryOption{form: form, amount: c.args[2]}})
	}
}

func setNX(c *call) error {
	absent := !c.head(0).exists()
	if absent {
		c.store(0, value{}, text(c.args[2]))
		c.raise(0, eventSet)
	}
	return c.replyBool(absent)
}

func getSet(c *call, old value) error {
	c.store(0, old, text(c.args[2]))
	c.raise(0, eventSet)
	return c.replyString(old)
}

func getDel(c *call, old value) error {
	if old.exists() {
		c.remove(0, old)
		c.raise(0, eventDel)
	}
	return c.replyString(old)
}

func parseGetExOption(args [][]byte) (option expiryOption, err error) {
	for ; len(args) > 0 && err == nil; args = args[1:] {
		args, err = option.parse(args, "PERSIST")
	}
	return option, err
}

func getEx(c *call) error {
	option, err := parseGetExOption(c.args[2:])
	if err != nil {
		return err
	}
	old, err := c.loadAs(0, typeString)
	if err != nil {
		return err
	}
	if !old.exists() {
		return c.replyNull()
	}
	switch deadline, err := option.deadline(c); {
	case err != nil:
		return err
	case deadline != 0:
		c.storeUntil(old, old, deadline, eventExpire)
	case option.other && old.deadline != 0: // PERSIST
		c.store(0, old, text(old.payload))
		c.raise(0, eventPersist)
	}
	return c.replyString(old)
}

func mset(c *call) error {
	c.setPairs()
	return c.replyOK()
}

func msetNX(c *call) error {
	for i := range c.keys {
		if c.head(i).exists() {
			return c.replyBool(false)
		}
	}
	c.setPairs()
	return c.replyBool(true)
}

// setPairs stores only the last value of a key that is named twice. A read that was
// admitted before the write arrived, and then delayed, could see an earlier one.
func (c *call) setPairs() {
	c.raiseSets()
	var last flat.Map[int] // for each hash, one more than the last place that has it
	for i, hash := range c.hashes {
		last.Put(hash, i+1)
	}
	c.op.changes = slices.Grow(c.op.changes, len(c.keys))
	var byKey map[string]int
	for i, key := range c.keys {
		j := last.Get(c.hashes[i]) - 1
		collides := j != i && !bytes.Equal(c.keys[j], key) // two keys have one hash
		if collides && c.inLegacyTransaction() {
			j = i // The first release staged each of its values, and all count toward legacyLimit.
		} else if collides {
			if byKey == nil {
				byKey = lastPlaces(c.keys)
			}
			j = byKey[string(key)]
		}
		if j == i {
			c.overwrite(i, text(c.args[2+2*i]))
		}
	}
}

func lastPlaces(keys [][]byte) map[string]int {
	last := make(map[string]int, len(keys))
	for i, key := range keys {
		last[string(key)] = i
	}
	return last
}

func delIfEq(c *call, old value) error { return c.deleteIf(old, bytes.Equal(old.payload, c.args[2])) }

func (c *call) deleteIf(old value, wanted bool) error {
	deleted := wanted && old.exists()
	if deleted {
		c.remove(0, old)
		c.raise(0, eventDel)
	}
	return c.replyBool(deleted)
}

func delEx(c *call) error {
	if len(c.args) == 2 {
		return deleteKeys(c)
	}
	if len(c.args) != 4 {
		return WrongArity("DELEX")
	}
	old, ifEq := c.load(0), resp.Is(c.args[2], "IFEQ")
	switch {
	case !old.exists():
		return c.replyBool(false)
	case old.kind != typeString:
		return errDelExType
	case !ifEq && !resp.Is(c.args[2], "IFNE"):
		return errDelExCondition
	}
	return c.deleteIf(old, bytes.Equal(old.payload, c.args[3]) == ifEq)
}

func appendText(c *call, old value) error {
	c.work += len(old.payload) + len(c.args[2])
	return c.rewrite(old, slices.Concat(old.payload, c.args[2]), eventAppend)
}

func setRange(c *call) error {
	offset, ok := resp.ParseInt(c.args[2])
	if !ok {
		return errNotInteger
	}
	if offset < 0 {
		return errOffset
	}
	old, err := c.loadAs(0, typeString)
	switch patch := c.args[3]; {
	case err != nil:
		return err
	case len(patch) == 0:
		return c.replyCount(len(old.payload))
	case offset > MaxValueSize:
		return errValueSize
	default:
		payload := make([]byte, max(len(old.payload), int(offset)+len(patch)))
		c.work += len(payload)
		copy(payload, old.payload)
		copy(payload[offset:], patch)
		return c.rewrite(old, payload, eventSetRange)
	}
}

// rewrite replaces a string, and replies with its new length.
func (c *call) rewrite(old value, payload []byte, event *notice.Event) error {
	if err := c.update(0, old, typeString, payload); err != nil {
		return err
	}
	c.raise(0, event)
	return c.replyCount(len(payload))
}
