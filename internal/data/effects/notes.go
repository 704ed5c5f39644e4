// Package effects says what an entry of the stream did to each key, as commands that state their results (R39).
//
// The applier only takes notes, in the order in which things happen, and saves them with the entry:
//
//	outcome of each changed key, in the entry's order | edit, edit…
//
// A reader works out the commands from those: see Append. It leaves out whatever came and went within the entry, since
// a script may pass another prefix's data through a key. So effects show only what their key held before the entry, or after.
package effects

import (
	"bytes"
	"encoding/binary"
)

// A Form says what a key is after an entry. It is saved.
type Form byte

// The forms of outcome.
const (
	Absent   Form = iota
	Text          // a string, which follows
	Argument      // a string that is one of the command's words, so many from the last
	Patched       // a string that has got the command's last word at an offset
	Kept          // only its deadline has changed

	// The edits say what has become of these.
	Hash
	Set
	SortedSet
	List

	formMask    = 0x0f
	hasDeadline = 0x10
	isRetimed   = 0x20
)

// An Outcome is what an entry has made of one key. It is saved as
//
//	flags:4 | form:4 | deadline, if flagged | the text or the number, if the form has one
type Outcome struct {
	Form      Form
	Deadline  int64
	IsRetimed bool // the key had another deadline before
	Text      []byte
	Number    int
}

// AppendTo saves the outcome.
func (o *Outcome) AppendTo(dst []byte) []byte {
	first := byte(o.Form)
	if o.IsRetimed {
		first |= isRetimed
	}
	if o.Deadline != 0 {
		dst = binary.AppendUvarint(append(dst, first|hasDeadline), uint64(o.Deadline))
	} else {
		dst = append(dst, first)
	}
	switch o.Form {
	case Text:
		return appendWord(dst, o.Text)
	case Argument, Patched:
		return appendNumber(dst, o.Number)
	}
	return dst
}

func (r *reader) outcome() Outcome {
	first := r.byte()
	o := Outcome{Form: Form(first & formMask), IsRetimed: first&isRetimed != 0}
	if first&hasDeadline != 0 {
		o.Deadline = int64(r.number())
	}
	switch o.Form {
	case Text:
		o.Text = r.word()
	case Argument, Patched:
		o.Number = r.number()
	}
	return o
}

// A verb begins an edit. It is saved, and its operands follow it.
type verb byte

const (
	verbKey   verb = iota // key: the next edits are of this one, and the first are of the entry's first
	verbClear             // its items are gone
	verbBorn              // its edits so far began with an absent key
	verbMove              // source: it has that key's items, which are too many to list

	verbAdd    // name, value
	verbChange // name, value: of a name that was there
	verbRemove // name

	// The edits of a list begin with its length before them.
	verbPushFront    // element
	verbPushBack     // element
	verbKeep         // from, to: the ranks that stay
	verbReplace      // rank, element
	verbInsertBefore // the pivot's rank, the pivot, element
	verbInsertAfter  // likewise
	verbTakeFirst    // element, count, its ranks from the highest down
	verbTakeLast     // likewise

	verbUnlisted // it has a copy of another key's items, which are too many to list
)

// Notes are the edits that one command makes to collections. Its keys must last as long as they do.
type Notes struct {
	edits      []byte
	first, key []byte // of the first edit and the last
}

// Reset drops the edits.
func (n *Notes) Reset() {
	const keptRoom = 64 << 10
	if len(n.edits) == 0 {
		return
	}
	*n = Notes{edits: n.edits[:0]}
	if cap(n.edits) > keptRoom {
		n.edits = nil
	}
}

// AppendTo saves the edits, after the outcomes of an entry whose first changed key is given.
func (n *Notes) AppendTo(dst, firstKey []byte) []byte {
	if len(n.edits) > 0 && !bytes.Equal(n.first, firstKey) {
		dst = appendWord(append(dst, byte(verbKey)), n.first)
	}
	return append(dst, n.edits...)
}

func (n *Notes) begin(key []byte, v verb) []byte {
	if len(n.edits) == 0 {
		n.first = key
	} else if !bytes.Equal(n.key, key) {
		n.edits = appendWord(append(n.edits, byte(verbKey)), key)
	}
	n.key = key
	return append(n.edits, byte(v))
}

// Clear notes that a key is deleted, or about to be given all its items anew.
func (n *Notes) Clear(key []byte) { n.edits = n.begin(key, verbClear) }

// Born notes that the edits of a key have created it.
func (n *Notes) Born(key []byte) { n.edits = n.begin(key, verbBorn) }

// Try takes back the edits of a function that reports false.
func (n *Notes) Try(note func() bool) bool {
	before := *n
	if note() {
		return true
	}
	*n = before
	return false
}

// Move notes that a key has taken over another's items, without listing them.
func (n *Notes) Move(key, source []byte) { n.edits = appendWord(n.begin(key, verbMove), source) }

// Unlisted notes that a key has got all its items anew, without listing them.
func (n *Notes) Unlisted(key []byte) { n.edits = n.begin(key, verbUnlisted) }

// Put notes a field with its value, a member with its score as kept, or a member of a set.
func (n *Notes) Put(key, name, value []byte, isNew bool) {
	v := verbChange
	if isNew {
		v = verbAdd
	}
	n.edits = appendWord(appendWord(n.begin(key, v), name), value)
}

// Remove notes the end of a name that was there.
func (n *Notes) Remove(key, name []byte) { n.edits = appendWord(n.begin(key, verbRemove), name) }

func (n *Notes) beginList(key []byte, length int, ifFalse, ifTrue verb, choice bool) []byte {
	if choice {
		ifFalse = ifTrue
	}
	return appendNumber(n.begin(key, ifFalse), length)
}

// Push notes a new element at one end of a list that had some length.
func (n *Notes) Push(key []byte, length int, atBack bool, element []byte) {
	n.edits = appendWord(n.beginList(key, length, verbPushFront, verbPushBack, atBack), element)
}

// Keep notes that only the ranks in [from, to) stay.
func (n *Notes) Keep(key []byte, length, from, to int) {
	n.edits = appendNumber(appendNumber(appendNumber(n.begin(key, verbKeep), length), from), to)
}

// Replace notes a new element in place of another.
func (n *Notes) Replace(key []byte, length, rank int, element []byte) {
	n.edits = appendWord(appendNumber(appendNumber(n.begin(key, verbReplace), length), rank), element)
}

// Insert notes a new element beside the first that equals a pivot, which is at a rank.
func (n *Notes) Insert(key []byte, length, rank int, after bool, pivot, element []byte) {
	n.edits = appendNumber(n.beginList(key, length, verbInsertBefore, verbInsertAfter, after), rank)
	n.edits = appendWord(appendWord(n.edits, pivot), element)
}

// Take notes the end of the first or the last few copies of an element. Their ranks go from the highest down.
func (n *Notes) Take(key []byte, length int, fromBack bool, element []byte, ranks []int) {
	n.edits = appendNumber(appendWord(n.beginList(key, length, verbTakeFirst, verbTakeLast, fromBack), element), len(ranks))
	for _, rank := range ranks {
		n.edits = appendNumber(n.edits, rank)
	}
}

// An edit is a note as it is read back.
type edit struct {
	verb        verb
	word, value []byte // a key, a name or a pivot, and a value or an element

	length   int
	from, to int // A single rank is in from.
	ranks    []int
}

func (r *reader) edit() edit {
	e := edit{verb: verb(r.byte())}
	if e.verb >= verbPushFront && e.verb <= verbTakeLast {
		e.length = r.number()
	}
	switch e.verb {
	case verbKey, verbMove, verbRemove:
		e.word = r.word()
	case verbAdd, verbChange:
		e.word, e.value = r.word(), r.word()
	case verbPushFront, verbPushBack:
		e.value = r.word()
	case verbKeep:
		e.from, e.to = r.number(), r.number()
	case verbReplace:
		e.from, e.value = r.number(), r.word()
	case verbInsertBefore, verbInsertAfter:
		e.from, e.word, e.value = r.number(), r.word(), r.word()
	case verbTakeFirst, verbTakeLast:
		e.word = r.word()
		e.ranks = make([]int, r.number())
		for i := range e.ranks {
			e.ranks[i] = r.number()
		}
	}
	return e
}

func appendNumber(dst []byte, n int) []byte { return binary.AppendUvarint(dst, uint64(n)) }
func appendWord(dst, word []byte) []byte    { return append(appendNumber(dst, len(word)), word...) }

// A reader has what is left of some saved notes.
type reader []byte

func (r *reader) take(size int) (taken []byte) {
	taken, *r = (*r)[:size:size], (*r)[size:]
	return taken
}

func (r *reader) byte() byte   { return r.take(1)[0] }
func (r *reader) word() []byte { return r.take(r.number()) }

func (r *reader) number() int {
	n, size := binary.Uvarint(*r)
	r.take(size)
	return int(n)
}
