package kv

import (
	"bytes"
	"fmt"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/tree"
	"github.com/perchdb/perch/internal/machine"
)

// A part ends once it has so many words or bytes.
const (
	wordsPerPart = 2000
	bytesPerPart = 64 << 10
)

// A Part is a key as clients see it, with all of its contents or the next few members.
type Part struct {
	Key      []byte
	Type     string // as TYPE says
	Deadline int64  // in milliseconds since the Unix epoch; zero for none

	// Words are a string's value, the members of a set or a list, each field with its value, or each member with its score.
	Words [][]byte

	More bool // the next part is of the same key
}

// An Unpacker turns the records of a saved state into parts. Its memory does not depend on the size of a collection.
type Unpacker struct {
	// Pages has the pages of large collections, as of the same slot as the records.
	Pages machine.Scanner

	// Visit may not keep the part.
	Visit func(*Part) error

	part       Part
	words      []byte // that part.Words point into
	forest     tree.Forest
	generation uint64
}

// Unpack takes any key of machine.Data, and skips those that are no client's.
// It keeps a key that is due, since the stream has not ended that yet.
func (u *Unpacker) Unpack(key, record []byte) error {
	if IsPageKey(key) || bytes.HasPrefix(key, []byte(sparePrefix)) {
		return nil
	}
	v := parseRecord(record)
	u.part = Part{Key: key, Type: v.typeName(), Deadline: v.deadline, Words: u.part.Words[:0]}
	u.words = u.words[:0]
	var err error
	switch {
	case v.kind == typeString:
		u.part.Words = append(u.part.Words, v.payload)
	case v.isLarge():
		err = u.unpackLarge(v)
	case v.exists() && v.kind <= typeList:
		err = u.unpackSmall(v)
	}
	if err != nil {
		return err
	}
	if len(u.part.Words) == 0 {
		return u.damaged()
	}
	return u.Visit(&u.part)
}

func (u *Unpacker) damaged() error {
	return fmt.Errorf("a part of the key %.100q is missing or damaged", u.part.Key)
}

func (u *Unpacker) unpackSmall(v value) error {
	for rest := v.payload; len(rest) > 0; {
		var it item
		it, rest = cutItem(rest, v.kind)
		if rest == nil {
			return u.damaged()
		}
		if v.kind == typeSortedSet {
			it = itemOf(v.kind, it.name, nil)
		}
		if err := u.add(v.kind, it); err != nil {
			return err
		}
	}
	return nil
}

// unpackLarge opens the forest anew for each stretch of ranks, since a forest keeps every page that it has read.
func (u *Unpacker) unpackLarge(v value) (err error) {
	kind := v.kind &^ flagLarge
	u.generation = v.summary().generation
	head := u.AppendPage(nil, headPage)
	ranked := &u.forest.Names
	if isOrdered(kind) {
		ranked = &u.forest.Order
	}
	for rank := 0; err == nil && (rank == 0 || rank < ranked.Len()); {
		u.forest.Reset(u, kind != typeSet)
		u.forest.LoadHead(head)
		first, size := rank, 0
		ranked.Ascend(rank, ranked.Len(), func(key, value []byte) bool {
			rank++
			size += len(key) + len(value) + 1
			err = u.add(kind, itemOf(kind, key, value))
			return err == nil && size < 4*bytesPerPart
		})
		if u.forest.Broken() || rank == first {
			return u.damaged()
		}
	}
	return err
}

// add passes a full part on only when another item comes. So the last part of a key is never empty.
func (u *Unpacker) add(kind byte, it item) error {
	if len(u.part.Words) >= wordsPerPart || len(u.words) >= bytesPerPart {
		u.part.More = true
		if err := u.Visit(&u.part); err != nil {
			return err
		}
		u.part.More, u.part.Words, u.words = false, u.part.Words[:0], u.words[:0]
	}
	u.endWord(append(u.words, it.name...))
	switch kind {
	case typeHash:
		u.endWord(append(u.words, it.value...))
	case typeSortedSet:
		u.endWord(resp.AppendFloat(u.words, scoreOf(it.value)))
	}
	return nil
}

// endWord takes the words with one more appended.
func (u *Unpacker) endWord(longer []byte) {
	u.part.Words = append(u.part.Words, longer[len(u.words):])
	u.words = longer
}

// AppendPage implements tree.Source.
func (u *Unpacker) AppendPage(dst []byte, id uint64) []byte {
	next := append(pageName{u.generation, id}.appendKey(nil), 0)
	u.Pages.Scan(machine.Data, next[:pageKeySize], next, func(_, page []byte) bool {
		dst = append(dst, page...)
		return false
	})
	return dst
}

// Afford implements tree.Source.
func (*Unpacker) Afford(int) bool { return true }
