package effects

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/perchdb/perch/internal/api/resp"
)

// itemsPerCommand keeps an effect within what a server takes as one command, unless its items are very long.
const itemsPerCommand = 1000

// An Entry is what a reader has of one in the stream.
type Entry struct {
	Position uint64
	Args     [][]byte // of its command
	Keys     [][]byte // that it changed
	Notes    []byte

	// Score spells a score as it was noted.
	Score func(kept []byte) []byte
}

// Append appends the entry's effects on the reader's own keys, as commands in the Redis protocol.
func (e *Entry) Append(dst []byte, isForeign func(key []byte) bool) []byte {
	r := reader(e.Notes)
	var own []changedKey
	for _, key := range e.Keys {
		if outcome := r.outcome(); !isForeign(key) {
			own = append(own, changedKey{key: key, Outcome: outcome})
		}
	}
	if len(r) > 0 {
		histories := readHistories(r, e.Keys[0])
		for i := range own {
			if h := histories[string(own[i].key)]; h != nil && own[i].Form >= Hash {
				own[i].history = *h
			}
		}
	}
	w := writer{Entry: e, out: dst}
	w.rename(own, isForeign)
	for i := range own {
		w.change(&own[i])
	}
	return w.out
}

type changedKey struct {
	key []byte
	Outcome
	history
}

// A history is the edits that count for a collection, and what they began with.
type history struct {
	base  base
	edits []edit

	// For baseMoved.
	source  []byte
	movedAt int
}

type base uint8

const (
	baseOwn     base = iota // what the key had before the entry
	baseAbsent              // nothing, as before the entry
	baseCleared             // nothing
	baseMoved               // what another key had before the entry
	baseUnseen              // likewise, but the reader's copy does not have that
)

func (h *history) beginsEmpty() bool { return h.base == baseAbsent || h.base == baseCleared }

func readHistories(r reader, key []byte) map[string]*history {
	histories := map[string]*history{}
	of := func(key []byte) *history {
		if histories[string(key)] == nil {
			histories[string(key)] = new(history)
		}
		return histories[string(key)]
	}
	for h, count := of(key), 0; len(r) > 0; count++ {
		switch e := r.edit(); e.verb {
		case verbKey:
			h = of(e.word)
		case verbClear:
			*h = history{base: baseCleared}
		case verbUnlisted:
			*h = history{base: baseUnseen}
		case verbBorn:
			if h.base == baseOwn {
				h.base = baseAbsent
			}
		case verbMove:
			source := of(e.word)
			*h, *source = *source, history{base: baseCleared}
			if h.beginsEmpty() {
				h.base = baseCleared
			} else if h.base == baseOwn {
				h.base, h.source, h.movedAt = baseMoved, e.word, count
			}
		default:
			h.edits = append(h.edits, e)
		}
	}
	return histories
}

type writer struct {
	*Entry
	out []byte
}

func (w *writer) command(name string, key []byte, words ...[]byte) {
	w.out = resp.AppendBulk(resp.AppendBulk(resp.AppendArray(w.out, 2+len(words)), name), key)
	for _, word := range words {
		w.out = resp.AppendBulk(w.out, word)
	}
}

// commands spreads items of some words each over as many commands as they need.
func (w *writer) commands(name string, key []byte, words [][]byte, wordsPerItem int) {
	for some := range slices.Chunk(words, itemsPerCommand*wordsPerItem) {
		w.command(name, key, some...)
	}
}

func number[T int | int64](n T) []byte { return strconv.AppendInt(nil, int64(n), 10) }

// rename comes before all other effects, while the sources still have what they had.
func (w *writer) rename(own []changedKey, isForeign func(key []byte) bool) {
	var moved []*changedKey
	for i := range own {
		if own[i].base == baseMoved {
			moved = append(moved, &own[i])
		}
	}
	slices.SortFunc(moved, func(a, b *changedKey) int { return a.movedAt - b.movedAt })
	overwritten := map[string]bool{}
	for _, k := range moved {
		k.IsRetimed = true
		switch {
		case bytes.Equal(k.source, k.key):
		case isForeign(k.source), overwritten[string(k.source)]:
			k.base = baseUnseen
		default:
			w.command("RENAME", k.source, k.key)
			overwritten[string(k.key)] = true
		}
	}
}

func (w *writer) change(k *changedKey) {
	switch {
	case k.base == baseUnseen:
		w.command("RELOAD", k.key)
		return
	case k.base == baseCleared, k.Form == Absent:
		w.command("DEL", k.key)
	}
	switch k.Form {
	case Absent:
		return
	case Text:
		w.set(k, k.Text)
		return
	case Argument:
		w.set(k, w.Args[len(w.Args)-1-k.Number])
		return
	case Patched:
		w.command("SETRANGE", k.key, number(k.Number), w.Args[len(w.Args)-1])
	case Hash, Set, SortedSet:
		w.changeItems(k)
	case List:
		w.changeList(k)
	}
	switch {
	case k.Deadline != 0 && (k.IsRetimed || k.beginsEmpty()):
		w.command("PEXPIREAT", k.key, number(k.Deadline))
	case k.IsRetimed && !k.beginsEmpty():
		w.command("PERSIST", k.key)
	}
}

func (w *writer) set(k *changedKey, text []byte) {
	if k.Deadline == 0 {
		w.command("SET", k.key, text)
	} else {
		w.command("SET", k.key, text, []byte("PXAT"), number(k.Deadline))
	}
}

// changeItems gives each name once. Additions come first, so that a copy is never empty on the way, and keeps its deadline.
func (w *writer) changeItems(k *changedKey) {
	last := make(map[string]int, len(k.edits))
	wasThere := make([]bool, len(k.edits)) // before the entry
	for i, e := range k.edits {
		if earlier, found := last[string(e.word)]; found {
			wasThere[i] = wasThere[earlier]
		} else {
			wasThere[i] = e.verb != verbAdd
		}
		last[string(e.word)] = i
	}
	var put, removed [][]byte
	for i, e := range k.edits {
		switch {
		case last[string(e.word)] != i:
		case e.verb == verbRemove && wasThere[i]:
			removed = append(removed, e.word)
		case e.verb == verbRemove:
		case k.Form == Hash:
			put = append(put, e.word, e.value)
		case k.Form == SortedSet:
			put = append(put, w.Score(e.value), e.word)
		default:
			put = append(put, e.word)
		}
	}
	names := itemCommands[k.Form]
	w.commands(names.put, k.key, put, names.wordsPerItem)
	w.commands(names.remove, k.key, removed, 1)
}

var itemCommands = map[Form]struct {
	put, remove  string
	wordsPerItem int
}{
	Hash:      {"HSET", "HDEL", 2},
	Set:       {"SADD", "SREM", 1},
	SortedSet: {"ZADD", "ZREM", 2},
}
