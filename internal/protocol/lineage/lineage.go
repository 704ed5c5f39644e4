// Package lineage tells whether two nodes have chosen the same log, even after both
// have trimmed it (R14).
//
// A ballot proposes at most one value for each slot, and a later ballot that takes the
// value over leaves its author as it was. So a slot's number and its author name its
// value, and the list of authors names a whole log. That list is short, because one
// leader writes a long run of slots:
//
//	slot     1 ....... 811 | 812 ..... 90417 | 90418 ...
//	author   ballot 1      | ballot 4        | ballot 9
//	digest   h(0, 1, b1)   | h(·, 812, b4)   | h(·, 90418, b9)
//
// Each run's digest covers the runs before it, so old runs can be dropped. Two logs are
// equal through a slot if the runs that hold that slot have the same digest. The cost for
// each write is one comparison.
package lineage

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// maxRuns bounds what each checkpoint carries. A node that has missed more changes of
// leader than this cannot be compared with a node of another era.
const maxRuns = 64

// Lineage is the latest runs of a chosen log, oldest first. It is never changed in place,
// so checkpoints may share it.
type Lineage []wire.Run

// Extend returns the lineage of the log with one more slot.
func (l Lineage) Extend(slot wire.Slot, author wire.Author) Lineage {
	var last wire.Run
	if len(l) > 0 {
		last = l[len(l)-1]
	}
	if author == last.Author {
		return l
	}
	kept := l[max(0, len(l)+1-maxRuns):]
	return append(slices.Clip(kept), runAfter(last, slot, author))
}

func runAfter(last wire.Run, first wire.Slot, author wire.Author) wire.Run {
	return wire.Run{First: first, Author: author, Digest: hash(last.Digest, uint64(first), uint64(author))}
}

// Digest names the log through a slot, which must not be beyond the log's end. It returns
// zero if the slot's run has been dropped, or was written by a release that kept no authors.
func (l Lineage) Digest(through wire.Slot) uint64 {
	if run := l.runOf(through); run.Author != 0 {
		return run.Digest
	}
	return 0
}

// Differs reports whether two logs are proven to differ at or before a slot that both have.
func (l Lineage) Differs(other Lineage, through wire.Slot) bool {
	if l.HasDropped(through) || other.HasDropped(through) {
		return false
	}
	return l.runOf(through).Digest != other.runOf(through).Digest
}

// Matches reports whether two logs can be compared through a slot that both have, and do not differ.
func (l Lineage) Matches(other Lineage, through wire.Slot) bool {
	return !l.HasDropped(through) && !other.HasDropped(through) && !l.Differs(other, through)
}

// HasDropped reports whether a slot's run may have been dropped. The log then cannot be compared there,
// which shows neither that it is the same as another nor that it differs.
func (l Lineage) HasDropped(slot wire.Slot) bool { return len(l) >= maxRuns && slot < l[0].First }

// Author returns the author of a slot, or zero, on the same terms as Digest.
func (l Lineage) Author(slot wire.Slot) wire.Author { return l.runOf(slot).Author }

func (l Lineage) runOf(slot wire.Slot) wire.Run {
	for _, run := range slices.Backward(l) {
		if run.First <= slot {
			return run
		}
	}
	return wire.Run{}
}

// LastRunOf returns the first slot of the last run that an era began at or before a slot, or zero.
func (l Lineage) LastRunOf(era wire.Tag, through wire.Slot) wire.Slot {
	for _, run := range slices.Backward(l) {
		if run.First <= through && run.Author.Era() == era {
			return run.First
		}
	}
	return 0
}

// AuthorOf returns the author of the values that a ballot is the first to propose.
func AuthorOf(b wire.Ballot) wire.Author {
	return wire.NewAuthor(b.Era.Tag(), hash(uint64(b.Era), b.Round, uint64(b.Owner), uint64(b.Quorum)))
}

// hash is part of the format of a checkpoint, and must never change.
func hash(words ...uint64) uint64 {
	var text []byte
	for _, word := range words {
		text = binary.BigEndian.AppendUint64(text, word)
	}
	sum := sha256.Sum256(text)
	return binary.BigEndian.Uint64(sum[:])
}
