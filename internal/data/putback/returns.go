package putback

import (
	"bytes"
	"slices"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/protocol/once"
)

// A return is a push with the elements of many pops, which an Escrow judges:
//
//	ONCE putback:nonce TICK t RETURN list LPUSH key element…
//
// It runs only if all the parts in its list are owed to that key. Otherwise it has no effect, and replies
// with a fate for each part, and with a key for those that have moved. So it writes only the key that it names.
//
// The list is part of the log's format. It has varints:
//
//	(holder's size, or zero if it is as before | holder | number | run | piece | bytes of its elements)…
//
// A first part without bytes is the last of an earlier return to the same key, which this one must not pass.
const ReturnWord = "RETURN"

// maxListSize is more than the list of any return takes.
const maxListSize = 64 * (maxElements + 1)

// A fate is what an Escrow says of one part.
type fate = byte

const (
	fateOwed     fate = 'o' // it must be sent again
	fateReturned fate = 'r'
	fateCleared  fate = 'c' // its key has been deleted, or has expired
	fateMoved    fate = 'm'
	fateUnknown  fate = 'u' // the log has no such pop, or only its History has
)

// A listed is a part in a list.
type listed struct {
	Part
	bytes int
}

// elementBytes takes the words of a push behind its key.
func elementBytes(words [][]byte) (size int) {
	for _, word := range words {
		size += 1 + len(word)
	}
	return size
}

// A batch is a return in the making.
type batch struct {
	pushes   []owedPush
	follows  *Push // may be nil
	elements int
	bytes    int
}

func (b *batch) takes(p *Push) bool {
	first := b.pushes[0].Args
	return bytes.Equal(first[0], p.Args[0]) && b.elements+p.elements <= maxElements && b.bytes < maxBytes
}

func (b *batch) add(p owedPush) {
	b.pushes = append(b.pushes, p)
	b.elements += p.elements
	b.bytes += elementBytes(p.Args[2:])
}

// List returns that of a return with these pushes. It must not pass follows, which may be nil.
func List(follows *Push, pushes ...*Push) (list []byte) {
	holder := ""
	add := func(p Part, size int) {
		if p.Holder == holder {
			list = append(list, 0)
		} else {
			list, holder = append(appendNumbers(list, uint64(len(p.Holder))), p.Holder...), p.Holder
		}
		list = appendNumbers(list, p.Number, uint64(p.Run), uint64(p.Piece), uint64(size))
	}
	if follows != nil {
		add(follows.Part, 0)
	}
	for _, p := range pushes {
		add(p.Part, elementBytes(p.Args[2:]))
	}
	return list
}

func (b *batch) command(tick once.Tick) [][]byte {
	args, pushes := slices.Clone(b.pushes[0].Args), []*Push{b.pushes[0].Push}
	for _, p := range b.pushes[1:] {
		args, pushes = append(args, p.Args[len(p.Args)-p.elements*wordsPerElement(p.Args[0]):]...), append(pushes, p.Push)
	}
	prefix := words("ONCE", tokenPrefix+once.RandomName(), "TICK", decimal(uint64(tick)), ReturnWord)
	return slices.Concat(prefix, [][]byte{List(b.follows, pushes...)}, args)
}

func wordsPerElement(push []byte) int {
	if resp.Is(push, "ZADD") {
		return 2
	}
	return 1
}

// parseList returns nil if the list is malformed.
func parseList(list []byte) (parts []listed) {
	holder := ""
	for c := (cursor{rest: list}); len(c.rest) > 0; {
		if size := c.next(); size > uint64(min(len(c.rest), maxHolderSize)) {
			return nil
		} else if size > 0 {
			holder, c.rest = string(c.rest[:size]), c.rest[size:]
		}
		const limit = 1 << 30
		number, run, piece, size := c.next(), c.next(), c.next(), c.next()
		if c.isBad || max(run, piece, size) > limit || len(parts) > maxElements {
			return nil
		}
		parts = append(parts, listed{Part{ID{holder, number}, int(run), int(piece)}, int(size)})
	}
	return parts
}

var replyBadReturn = resp.AppendError(nil, "ERR RETURN is only for the elements that the listed pops have taken")

// A Judgement is what an Escrow says of a return.
type Judgement struct {
	Refusal  []byte // the reply, if it must not run
	Deadline int64  // for the key, if the return creates it; or zero
	Parts    int    // in its list

	user  User
	parts []listed
}

// Judge takes a return's list, and its words from the name of its push on.
func (e *Escrow) Judge(user User, list []byte, args [][]byte, now int64) Judgement {
	j := Judgement{Refusal: replyBadReturn, user: user, parts: parseList(list)}
	if j.Parts = len(j.parts); j.Parts == 0 || !isPush(args) {
		return j
	}
	var moved []byte
	isOwed := true
	if first := j.parts[0]; first.bytes == 0 {
		fate, _ := e.fateOf(user, first.Part, args[1], now)
		isOwed, j.parts = fate != fateOwed, j.parts[1:]
	}
	fates, stated, byPop := make([]fate, len(j.parts)), 0, map[*held]int{}
	for i, p := range j.parts {
		var h *held
		if fates[i], h = e.fateOf(user, p.Part, args[1], now); fates[i] == fateMoved {
			if key := h.run(p.Run).source.root().key; moved == nil {
				moved = []byte(key)
			} else if key != string(moved) {
				fates[i] = fateOwed
			}
			isOwed = false
		}
		if isOwed = isOwed && fates[i] == fateOwed && p.Piece == int(h.run(p.Run).pieces); !isOwed {
			continue
		}
		// The two versions of the protocol may spell a score differently.
		if byPop[h] += p.bytes; h.returned()+byPop[h] > 2*int(h.size) {
			return j
		}
		stated, j.Deadline = stated+p.bytes, h.run(p.Run).source.root().deadline
	}
	switch {
	case !isOwed:
		j.Refusal = resp.AppendBulk(resp.AppendBulk(resp.AppendArray(nil, 2), fates), moved)
	case elementBytes(args[2:]) <= stated:
		j.Refusal = nil
	}
	return j
}

// IsReturn reports whether a list and the words behind it have the form of a return.
func IsReturn(list []byte, args [][]byte) bool {
	return len(list) > 0 && len(list) <= maxListSize && isPush(args)
}

func isPush(args [][]byte) bool {
	return len(args) > 2 && slices.ContainsFunc([]string{"LPUSH", "RPUSH", "SADD", "ZADD"}, func(name string) bool { return resp.Is(args[0], name) })
}

func (e *Escrow) fateOf(user User, p Part, key []byte, now int64) (fate, *held) {
	h := e.find(user, p.ID)
	if h == nil || p.Run >= h.runCount() {
		return fateUnknown, nil
	}
	run := h.run(p.Run)
	switch src := run.source.root(); {
	case p.Piece < int(run.pieces):
		return fateReturned, h
	case src.isGone, src.hasExpired(now):
		return fateCleared, h
	case src.key != string(key):
		return fateMoved, h
	}
	return fateOwed, h
}

// Returned follows a return that has run. No copy of it can run again.
func (e *Escrow) Returned(j *Judgement, save Saver) {
	for _, p := range j.parts {
		h := e.find(j.user, p.ID)
		h.noteReturned(p.Run, uint32(p.Piece+1), uint32(p.bytes))
		save(progressKey(j.user, p.ID, p.Run), appendNumbers(nil, uint64(p.Piece+1), uint64(h.run(p.Run).returned)))
	}
}
