package kv

import (
	"bytes"
	"math"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/effects"
	"github.com/perchdb/perch/internal/data/tree"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file takes the notes from which a follower of a prefix gets an entry's effects (R39): see package effects.
//
// They come from what a command has in its hands as it runs, and never from another look at a key. So they are the
// same on a node that does not store the key. They have no charge, but for those of a RENAME or a COPY: see noteCopied and noteMoved.

const (
	// A string of up to this size is given whole, even if only a part of it has changed.
	maxRepeatedText = 1 << 10

	// The RENAMEs and COPYs of one command may do so much work to list items. That allows for 6 to 10 MiB of them.
	maxListingWork = maxWork / 2

	// An item of a small collection is copied with its record for next to nothing, so its note has a price of its own.
	workPerNotedItem = 128
)

func (s *scripts) keepsEffects() bool { return wire.Level(s.level.Load()) >= version.Effects }

// isOwnEffect reports whether a command that has changed its key states the result. Such an entry has no notes.
func isOwnEffect(name string, words int) bool {
	return name == "SET" && words == 3 || name == "HSET" || name == "SADD" || name == "LPUSH" || name == "RPUSH"
}

// beginNotes comes before an op runs.
func (c *call) beginNotes(o *op) {
	c.notes.Reset()
	c.takesNotes = (!isOwnEffect(o.command.Name, len(o.args)) || o.restoredDeadline != 0) && o.command.Kind == Write && c.scripts.keepsEffects()
}

// savedNotes is for an op that has run. What it returns is valid until the next does.
func (o *op) savedNotes() []byte {
	if !o.desk.call.takesNotes || len(o.changes) == 0 {
		return nil
	}
	return o.saveNotes(&o.desk.call)
}

func (o *op) saveNotes(c *call) []byte {
	if cap(c.savedNotes) > keptScratch {
		c.savedNotes = nil
	}
	saved, args, hasCollection := c.savedNotes[:0], o.args, false
	for i := range o.changes {
		ch := &o.changes[i]
		v := parseRecord(ch.record)
		outcome := effects.Outcome{Form: formsOfTypes[v.kind&^flagLarge], Deadline: v.deadline, IsRetimed: v.deadline != ch.oldDeadline}
		if v.kind == typeString {
			args = o.describeText(&outcome, ch.key, v.payload, args)
		}
		hasCollection = hasCollection || outcome.Form >= effects.Hash
		saved = outcome.AppendTo(saved)
	}
	if hasCollection {
		saved = c.notes.AppendTo(saved, o.changes[0].key)
	}
	c.savedNotes = saved
	return saved
}

var formsOfTypes = [math.MaxUint8 + 1]effects.Form{
	typeString: effects.Text, typeHash: effects.Hash, typeSet: effects.Set, typeSortedSet: effects.SortedSet, typeList: effects.List,
}

// describeText keeps a string from being saved again if the command says enough. It looks at the words that follow
// the key among some, and returns the rest. Keys change in the order of their words, so each word is passed once.
func (o *op) describeText(outcome *effects.Outcome, key, text []byte, args [][]byte) (rest [][]byte) {
	switch isLong := len(text) > maxRepeatedText; o.command.Name {
	case "EXPIRE", "PEXPIRE", "EXPIREAT", "PEXPIREAT", "PERSIST", "GETEX":
		outcome.Form = effects.Kept
		return nil
	case "APPEND":
		if isLong {
			outcome.Form, outcome.Number = effects.Patched, len(text)-len(o.args[2])
			return nil
		}
	case "SETRANGE":
		if offset, _ := resp.ParseInt(o.args[2]); isLong {
			outcome.Form, outcome.Number = effects.Patched, int(offset)
			return nil
		}
	}
	outcome.Text = text
	if at := indexOfKey(args[min(1, len(args)):], key); at >= 0 {
		rest = args[1+at:]
	}
	for i := 1; i < min(3, len(rest)); i++ { // SETEX has its lifetime in between.
		if bytes.Equal(rest[i], text) {
			outcome.Form, outcome.Number = effects.Argument, len(rest)-1-i
			break
		}
	}
	return rest
}

// appendEffects gives those of an entry on the keys of a prefix. args is its command.
func (e *savedEntry) appendEffects(dst []byte, isForeign func(key []byte) bool, args [][]byte) []byte {
	keys, every := e.changedKeys()
	switch {
	case every:
		return resp.AppendCommand(dst, "FLUSHALL")
	case e.notes == nil: // See isOwnEffect. The caller has seen that its key has the prefix.
		return resp.AppendCommand(dst, args...)
	}
	entry := effects.Entry{Position: e.position, Args: args, Keys: keys, Notes: e.notes, Score: spellScore}
	return entry.Append(dst, isForeign)
}

func spellScore(kept []byte) []byte { return resp.AppendFloat(nil, scoreOf(kept)) }

// noteStored is for each value that a command stores if it may meet the key again.
func (c *call) noteStored(i int, old, v value) {
	switch {
	case !c.takesNotes:
	case !v.exists():
		c.notes.Clear(c.keys[i])
	case !old.exists() && v.kind != typeString:
		c.notes.Born(c.keys[i])
	}
}

func (c *call) notePut(s *collection, name, value []byte, isNew bool) {
	if c.takesNotes {
		c.notes.Put(c.keys[s.key], name, value, isNew)
	}
}

func (c *call) noteScore(z *collection, name []byte, score float64, isNew bool) {
	var room [scoreSize]byte
	c.notePut(z, name, appendScore(room[:0], score), isNew)
}

func (c *call) noteRemoved(s *collection, name []byte) {
	if c.takesNotes {
		c.notes.Remove(c.keys[s.key], name)
	}
}

// noteMerged is for an item of a command's own that has been merged into a small hash or set, or taken from it.
func (c *call) noteMerged(s *collection, it item, rule mergeRule, wasThere bool) {
	if rule == union {
		c.notePut(s, it.name, it.value, !wasThere)
	} else if wasThere {
		c.noteRemoved(s, it.name)
	}
}

// The notes of a list come before its edits.

func (c *call) notePush(l collection, at end, element []byte) {
	if c.takesNotes {
		c.notes.Push(c.keys[l.key], c.count(l), at == back, element)
	}
}

func (c *call) noteKept(l collection, length int, kept span) {
	if c.takesNotes && kept.len() < length {
		c.notes.Keep(c.keys[l.key], length, kept.from, kept.to)
	}
}

// notePopped takes the length that the list has before so many elements go.
func (c *call) notePopped(l collection, length int, at end, count int) {
	c.noteKept(l, length, (!at).span(int64(length-count), length))
}

// noteMovedElement has the push come first. A copy of a list of one element would otherwise be empty on the way, and lose its deadline.
func (c *call) noteMovedElement(source, target collection, from, to end, element []byte) {
	length := c.count(source)
	if source.trees == target.trees && from == to {
		return
	} else if source.trees == target.trees {
		length++
	}
	c.notePush(target, to, element)
	c.notePopped(source, length, from, 1)
}

// withoutCharge is for a walk over items that the command has paid to make, or that are in the key's own record.
func (c *call) withoutCharge(walk func()) {
	if !c.takesNotes || c.overdrawn() {
		return
	}
	work, allowance := c.work, c.allowance
	c.allowance = unmetered
	walk()
	c.work, c.allowance = work, allowance
}

// noteWhole is for a collection that has no pages in the state, and becomes all of the i-th key.
func (c *call) noteWhole(i int, s collection) {
	c.withoutCharge(func() { c.noteItems(i, s, math.MaxInt) })
}

// noteItems reports false if the call's work has passed a limit before their end.
func (c *call) noteItems(i int, s collection, limit int) (isWhole bool) {
	key, count := c.keys[i], 0
	c.notes.Clear(key)
	c.each(s, func(it item) bool {
		if s.kind == typeList {
			c.notes.Push(key, count, true, it.name)
		} else {
			c.notes.Put(key, it.name, it.value, true)
		}
		count++
		c.work += workPerPageByte * (len(it.name) + len(it.value))
		return c.spent() <= limit
	})
	return count == c.count(s)
}

// noteCopied is for a small value that the second key gets from the first. It reports false if the command
// may list no more. The user pays for a listing, but no command fails for one.
func (c *call) noteCopied(v value) (isNoted bool) {
	if v.kind == typeString {
		return true
	}
	isNoted = true
	c.withoutCharge(func() {
		s, _ := c.open(0, v, v.kind)
		if wire.Level(c.scripts.level.Load()) >= version.BoundedListings {
			if isNoted = c.listingWork < c.scripts.listingWork; !isNoted {
				return
			}
			work := workPerNotedItem*c.count(s) + workPerPageByte*len(v.payload)
			c.listingWork += work
			c.excusedWork += work
		}
		c.noteItems(1, s, math.MaxInt)
	})
	return isNoted
}

// noteMoved is for RENAME. A follower of the new name may not see the old one, so it needs all the items.
// Nothing else makes the command read those of a large collection, so its user pays for them.
func (c *call) noteMoved(v value) {
	if !v.isLarge() {
		if !c.noteCopied(v) {
			c.notes.Move(c.keys[1], c.keys[0])
		}
		return
	}
	if !c.scripts.keepsEffects() || c.overdrawn() {
		return
	}
	work, allowance, room := c.work, c.allowance, c.scripts.listingWork-c.listingWork
	limit, isBeyondTheLimit := c.spent()+room, allowance >= maxWork && allowance != unmetered
	if isBeyondTheLimit { // What was within the limit on work before version.Effects must stay so.
		c.allowance += maxWork
	}
	isListed := c.notes.Try(func() bool {
		const leastPerItem = tree.WorkPerItem + 8
		s, _ := c.open(0, v, v.kind&^flagLarge)
		return leastPerItem*c.count(s) <= room && c.noteItems(1, s, limit)
	})
	if !isListed {
		c.notes.Move(c.keys[1], c.keys[0])
	}
	c.listingWork += c.work - work
	if isBeyondTheLimit {
		c.excusedWork += c.work - work
		c.work, c.allowance = work, allowance
	}
}

func (c *Command) isRename() bool { return c.Name == "RENAME" || c.Name == "RENAMENX" }
