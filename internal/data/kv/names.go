package kv

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/version"
)

// This file says what an entry of the stream names, for perch import --undo. That goes by its command, and not by its
// effects: an SADD that replies 0 names its member. A short list of commands name only some members or a deadline.
// Any other write names the whole of each of its keys.
//
// XINFO NAMES tells the names of the saved entries, and fenceWatches stop a write for those of later ones. So this decides
// results, and a change needs a new feature level.

// A Name is the hash of something that a write can name. A collision only makes an undo leave more.
type Name uint64

const nameSize = 8

// EveryKey is what a FLUSHALL names.
const EveryKey Name = 0

// KeyNames gives the names of one key.
type KeyNames uint64

// NamesOf takes a key, or the key that stands for a group.
func NamesOf(key []byte) KeyNames { return KeyNames(xxh3.Hash(key)) }

// Whole is named by a write that may have replaced or deleted the key.
func (k KeyNames) Whole() Name { return Name(k) }

// Deadline is named by an EXPIRE or a PERSIST that does not delete the key.
func (k KeyNames) Deadline() Name { return Name(k + 1) }

// Ending is named by the key's expiry.
func (k KeyNames) Ending() Name { return Name(k + 2) }

// SomeMember is named with each Member.
func (k KeyNames) SomeMember() Name { return Name(k + 3) }

// Member is for a field of a hash, or a member of a set or a sorted set.
func (k KeyNames) Member(member []byte) Name { return Name(xxh3.HashSeed(member, uint64(k))) }

// AppendName spells one of a list.
func AppendName(dst []byte, name Name) []byte {
	return binary.BigEndian.AppendUint64(dst, uint64(name))
}

// EachName visits such a list.
func EachName(list []byte, visit func(Name)) {
	for ; len(list) >= nameSize; list = list[nameSize:] {
		visit(Name(binary.BigEndian.Uint64(list)))
	}
}

// An interest is what one undo must hear of.
type interest struct {
	prefix []byte
	mark   []byte // the last word of its own writes
}

// covers takes a key, or the key that stands for a group.
func (i interest) covers(key []byte, lastWord []byte) bool {
	isGroup := key != nil && bytes.Equal(roster.GroupOf(key), key)
	return !bytes.Equal(lastWord, i.mark) && (key == nil || bytes.HasPrefix(key, i.prefix) || isGroup && bytes.HasPrefix(i.prefix, key))
}

// A namer reads entries, and reuses its buffer.
type namer struct{ body }

// A nameVisitor gets a nil key only with EveryKey.
type nameVisitor func(name Name, key []byte)

func (n *namer) lastWord() []byte { return n.args[len(n.args)-1] }

// each visits the names of an entry's body.
func (n *namer) each(entry []byte, visit nameVisitor) {
	n.parse(entry)
	_, args, _ := cutEffects(n.args)
	if string(args[0]) == reapCommand.Name {
		for _, key := range args[1:] {
			visit(NamesOf(key).Ending(), key)
		}
		return
	}
	switch command, err := Resolve(args); {
	case err != nil, command.Keys == everything:
		visit(EveryKey, nil)
	case command.IsTransaction():
		for command, step := range steps(args) {
			n.eachOfStep(command, step, visit)
		}
	default:
		n.eachOfStep(command, args, visit)
	}
}

func (n *namer) eachOfStep(command *Command, args [][]byte, visit nameVisitor) {
	if command.Kind != Write {
		return
	}
	first, last, stride := memberWords(command, len(args))
	for _, key := range command.Keys.Of(args) { // A script's include the groups in which it may touch any key.
		switch names := NamesOf(key); {
		case stride > 0:
			visit(names.SomeMember(), key)
			for i := last; i >= first; i -= stride {
				visit(names.Member(args[i]), key)
			}
		case n.changesOnlyDeadline(command, args):
			visit(names.Deadline(), key)
		default:
			visit(names.Whole(), key)
		}
	}
}

// memberWords says which of a command's words are members, counting back from the last. The stride is zero if it may touch others.
func memberWords(command *Command, words int) (first, last, stride int) {
	switch command.Name {
	case "SADD", "SREM", "HDEL", "ZREM":
		return 2, words - 1, 1
	case "HSET", "HMSET", "HSETNX", "HINCRBY", "HINCRBYFLOAT":
		return 2, words - 2, 2
	case "ZADD", "ZINCRBY", "SMOVE": // An option that is taken for a member does no harm.
		return 3, words - 1, 2
	}
	return 0, 0, 0
}

// changesOnlyDeadline is false for a deadline that has passed, which deletes its key. The entry has the time that decided that.
func (n *namer) changesOnlyDeadline(command *Command, args [][]byte) bool {
	var now int64
	switch command.Name {
	case "PERSIST":
		return true
	case "EXPIRE", "PEXPIRE":
	case "EXPIREAT":
		now = n.time / atSeconds.unit
	case "PEXPIREAT":
		now = n.time
	default:
		return false
	}
	amount, _ := resp.ParseInt(args[2])
	return amount > now
}

// history tells two streams apart that differ up to an entry. It hides the running hash, from which a
// user could work out the writes to other prefixes.
func (h *runningHash) history() string {
	sum := sha256.Sum256(h.sum[:])
	return hex.EncodeToString(sum[:hashSize])
}

// History returns that of the stream's last entry, or "" at a level whose older builds would refuse it in an export.
func History(state machine.Scanner) string {
	if savedLevel(state) < version.FenceWatches {
		return ""
	}
	s := loadStream(state)
	return s.hash.history()
}

// maxNamesSize is about the most that one reply has.
const maxNamesSize = 1 << 20

// A namesQuery is
//
//	XINFO NAMES perch:log:PREFIX position mark
//
// It reads on from a position, or else from the oldest entry kept, as far as fits in one reply. That has
//
//  1. the history of that position, or "" if the stream lacks it
//  2. the position that it has reached
//  3. the history of that
//  4. the stream's last position at the query's barrier
//  5. the names within the prefix, but for those of entries whose last word is the mark
type namesQuery struct {
	interest
	after uint64
}

func (q *Query) parseNames(args [][]byte) error {
	if len(args) != 3 {
		return WrongArity("xinfo|names")
	}
	c, err := q.addCursor(args[0])
	if err != nil {
		return err
	}
	after, ok := resp.ParseInt(args[1])
	if !ok || after < 0 {
		return errStreamID
	}
	q.names = &namesQuery{interest{c.prefix, bytes.Clone(args[2])}, uint64(after)}
	return nil
}

func (q *namesQuery) appendReply(dst []byte, state machine.Scanner, bounds Bounds) []byte {
	var (
		n       namer
		names   []byte
		hash    runningHash
		read    uint64 // bytes
		began   string
		first   uint64
		reached = q.after
	)
	scanEntries(state, q.after, func(e *savedEntry) bool {
		if e.position > bounds.Last || first > 0 && e.position != reached+1 { // A trim may overtake it.
			return false
		}
		if e.position == q.after {
			began = e.hash.history()
		} else {
			n.each(e.body, func(name Name, key []byte) {
				if q.covers(key, n.lastWord()) {
					names = AppendName(names, name)
				}
			})
		}
		first, reached = cmp.Or(first, e.position), e.position
		hash.sum = e.hash.sum
		read += e.end - e.offset
		return e.position == q.after || read < maxSiftedSize && len(names) < maxNamesSize
	})
	if q.after == 0 && first <= 1 {
		began = new(runningHash).history()
	}
	dst = resp.AppendInt(resp.AppendBulk(resp.AppendArray(dst, 5), began), int64(reached))
	dst = resp.AppendInt(resp.AppendBulk(dst, hash.history()), int64(bounds.Last))
	return resp.AppendBulk(dst, names)
}
