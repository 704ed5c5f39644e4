package movein

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/data/kv"
)

var errLongList = errors.New("the list is too long to undo in one step, so it is left as it is: export it alone, and import that")

// A side is one key as one file has it.
type side struct {
	kind     string // empty if the file lacks it
	deadline int64
	members  int  // so far
	hasEnded bool // it has been dropped, since its deadline has passed

	keys   *cursor
	unread [][]byte
	isOver bool
}

// sideOf takes the cursor's key, if that has the name.
func sideOf(keys *cursor, name string) *side {
	p := keys.part
	if p == nil || string(p.Key) != name {
		return &side{isOver: true}
	}
	return &side{kind: p.Type, deadline: p.Deadline, keys: keys, unread: p.Words}
}

func (s *side) isDue(now int64) bool { return s.deadline != 0 && s.deadline <= now }

// drop makes a side absent that has ended by itself.
func (s *side) drop() {
	for !s.isOver {
		s.next()
	}
	*s = side{isOver: true, hasEnded: true}
}

func (s *side) isOneValue() bool { return s.kind == "string" || s.kind == "list" }

// next returns the next member, with its value or score. After the last, the cursor is at the next key.
func (s *side) next() (name, value string, ok bool) {
	if !s.isOver && len(s.unread) == 0 {
		more := s.keys.part.More
		s.keys.advance()
		if s.isOver = !more || s.keys.part == nil; !s.isOver {
			s.unread = s.keys.part.Words
		}
	}
	if s.isOver {
		return "", "", false
	}
	s.members++
	name, s.unread = string(s.unread[0]), s.unread[1:]
	if kinds[s.kind].width == 2 {
		value, s.unread = string(s.unread[0]), s.unread[1:]
	}
	return name, value, true
}

// oneValue reads a string, or a list as undo.lua packs it. The value is nil if the list is too long.
func (s *side) oneValue() (value *string, hash uint64) {
	const maxElements = 2000 // as in undo.lua
	var packed []byte
	for word, _, ok := s.next(); ok; word, _, ok = s.next() {
		hash = xxh3.HashStringSeed(word, hash)
		if s.kind == "string" {
			packed = []byte(word)
		} else if len(packed) <= kv.MaxValueSize {
			packed = append(append(strconv.AppendInt(packed, int64(len(word)), 10), ':'), word...)
		}
	}
	if len(packed) > kv.MaxValueSize || s.members > maxElements {
		return nil, hash
	}
	return new(string(packed)), hash
}

// compare goes through both files in the order of their keys, and adds the changes that lead back.
func (u *undoer) compare(ctx context.Context) error {
	before, after := u.before, u.after
	for (before.part != nil || after.part != nil) && cmp.Or(before.err, after.err) == nil {
		first := cmp.Or(before.part, after.part).Key
		if after.part != nil && bytes.Compare(after.part.Key, first) < 0 {
			first = after.part.Key
		}
		key := newUndoneKey(first)
		d := keyDifference{u, key, sideOf(before, key.name), sideOf(after, key.name)}
		if err := d.add(ctx); err != nil {
			return err
		}
	}
	return cmp.Or(before.err, after.err)
}

// A keyDifference finds the changes of one key.
type keyDifference struct {
	undoer        *undoer
	key           *undoneKey
	before, after *side
}

func (d keyDifference) add(ctx context.Context) error {
	// A deadline that has passed proves that the key has ended only if nobody can have renewed it.
	// Across a gap, it may also be assumed of a key that is to come back, since that write finds out whether the key is there.
	now, later, renewals := d.undoer.now, d.undoer.later, append(d.key.wholeNames(), d.key.names.Deadline())
	comesBack := d.before.kind != "" && !d.before.isDue(now)
	if d.after.isDue(now) && (later.provesNone(renewals) || comesBack && !later.hasAny(renewals)) {
		d.after.drop()
	}
	if d.before.isDue(now) && d.before.kind != d.after.kind {
		d.before.drop()
	}
	d.key.isDue = d.before.isDue(now)
	d.key.isReplaced = d.before.kind != d.after.kind
	d.key.hasEnded = d.after.hasEnded
	if d.key.isReplaced {
		return d.addReplacement(ctx)
	}
	isRedated := d.before.deadline != d.after.deadline
	if err := d.addContents(ctx, isRedated); err != nil || !isRedated {
		return err
	}
	c := change{key: d.key, kind: "deadline", before: spell(d.before.deadline), after: spell(d.after.deadline)}
	if isShortened := d.before.deadline != 0 && (d.after.deadline == 0 || d.before.deadline < d.after.deadline); isShortened {
		c.name = strconv.Itoa(d.before.members) // Any others are a client's, who has counted on the longer life.
		c.shortensLife = true
	}
	return d.undoer.addInTurn(ctx, c)
}

// addReplacement takes the later key away, and then makes the earlier one. Either may be absent.
func (d keyDifference) addReplacement(ctx context.Context) error {
	absent := &side{isOver: true}
	err := keyDifference{d.undoer, d.key, absent, d.after}.addContents(ctx, false)
	if err == nil && d.after.deadline != 0 && !d.after.isOneValue() { // Members that clients have added must not end with it.
		err = d.undoer.addInTurn(ctx, change{key: d.key, kind: "deadline", after: spell(d.after.deadline), ofKind: d.after.kind})
	}
	if err == nil {
		err = keyDifference{d.undoer, d.key, d.before, absent}.addContents(ctx, false)
	}
	if err != nil || d.before.kind == "" || d.before.deadline == 0 && !d.after.hasEnded {
		return err
	}
	// The key has got its deadline as it was made. This only names one that a client had made anew, or that had yet to end.
	return d.undoer.addInTurn(ctx, change{key: d.key, kind: "deadline", before: spell(d.before.deadline), after: spell(d.before.deadline)})
}

func spell(deadline int64) *string {
	if deadline == 0 {
		return nil
	}
	return new(strconv.FormatInt(deadline, 10))
}

// addContents is for two sides of one type, of which either may be absent.
func (d keyDifference) addContents(ctx context.Context, isRedated bool) error {
	c := change{key: d.key, kind: cmp.Or(d.before.kind, d.after.kind), needsKey: d.before.kind == d.after.kind}
	c.newKeysDeadline = orEmpty(spell(d.before.deadline))
	switch {
	case c.kind == "":
		return nil
	case d.before.isOneValue() || d.after.isOneValue():
		return d.addValue(ctx, c, isRedated)
	}
	return d.addMembers(ctx, c)
}

// addValue also adds a value that is the same, if its deadline is not. A new value must keep the deadline that it was given.
func (d keyDifference) addValue(ctx context.Context, c change, isRedated bool) error {
	var beforeHash, afterHash uint64
	if d.before.kind != "" {
		c.before, beforeHash = d.before.oneValue()
	}
	if d.after.kind != "" {
		c.after, afterHash = d.after.oneValue()
	}
	isLong := c.before == nil && d.before.kind != "" || c.after == nil && d.after.kind != ""
	isSame := c.needsKey && orEmpty(c.before) == orEmpty(c.after) && beforeHash == afterHash
	switch {
	case isSame && (isLong || !isRedated):
		return nil
	case isLong:
		d.undoer.leave(d.key, errLongList)
		return nil
	}
	c.weight = (d.before.members + d.after.members) / 8
	return d.undoer.addInTurn(ctx, c)
}

// addMembers reads both sides in step, and holds each member until it meets that on the other side.
// Two exports give a collection in the same order, apart from new scores. So it holds only about as many as have changed.
func (d keyDifference) addMembers(ctx context.Context, c change) (err error) {
	add := d.undoer.addInTurn // It may follow the removal of another type.
	note := func(name string, after, before *string) {
		c.name, c.after, c.before = name, after, before
		if isSame := after != nil && before != nil && *after == *before; err == nil && !isSame {
			err = add(ctx, c)
			add = d.undoer.add
		}
	}
	onlyBefore, onlyAfter := map[string]string{}, map[string]string{}
	for err == nil && (!d.before.isOver || !d.after.isOver) {
		if name, value, ok := d.before.next(); ok {
			if other := takeFrom(onlyAfter, name); other != nil || d.after.isOver {
				note(name, other, &value)
			} else {
				onlyBefore[name] = value
			}
		}
		if name, value, ok := d.after.next(); ok {
			if other := takeFrom(onlyBefore, name); other != nil || d.before.isOver {
				note(name, &value, other)
			} else {
				onlyAfter[name] = value
			}
		}
	}
	for name, value := range onlyBefore {
		note(name, nil, &value)
	}
	// These go last. Otherwise the key might be empty for a moment, and lose its deadline.
	add = d.undoer.addInTurn
	for name, value := range onlyAfter {
		note(name, &value, nil)
	}
	return err
}

func takeFrom(members map[string]string, name string) *string {
	value, found := members[name]
	if !found {
		return nil
	}
	delete(members, name)
	return &value
}
