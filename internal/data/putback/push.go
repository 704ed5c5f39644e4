package putback

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/protocol/once"
)

// Word comes between a push's ONCE prefix and its name.
const Word = "PUTBACK"

const (
	// sessionMark begins the session of a pop that has a holder.
	sessionMark = "held~"

	tokenPrefix   = "putback:"
	receiptDigits = 16

	// A push has at most so many elements, and ends with the first that brings it to so many bytes.
	// A reply can be four times as large as a command.
	maxElements = 10_000
	maxBytes    = 1 << 20
)

// IsUnknownCommand reports whether an error says that the cluster's feature level is too low for a command of this package.
func IsUnknownCommand(text string) bool { return strings.HasPrefix(text, "ERR unknown command") }

// An ID names one attempt of a pop, among all of its user's.
type ID struct {
	Holder string // a once.RandomName
	Number uint64
}

// IDOf is for an edge or the Go client, which give each write a number.
func IDOf(n once.Number) ID { return ID{n.Session(), n.Seq} }

// maxHolderSize is that of a session's name.
const maxHolderSize = 40

// IsHolder reports whether a word may name a holder.
func IsHolder(word []byte) bool { return len(word) > 0 && len(word) <= maxHolderSize }

// IDIn undoes ID.Session.
func IDIn(session []byte, number uint64) (_ ID, isHeld bool) {
	holder, isHeld := bytes.CutPrefix(session, []byte(sessionMark))
	if !isHeld || !IsHolder(holder) {
		return ID{}, false
	}
	return ID{string(holder), number}, true
}

// NotHeld answers a question about a pop that has not run, and never will, where the log would hold it if it had.
const NotHeld = once.Forfeited + ": the log holds no such pop"

// Session returns the name under which the pop is sent, if it goes under ONCE.
func (id ID) Session() string { return sessionMark + id.Holder }

// token returns what the stream has for such a pop.
func (id ID) token() []byte { return strconv.AppendUint([]byte(id.Session()+":"), id.Number, 10) }

// NewNonce returns what takes the token's place for a pop at a node, which has none.
func NewNonce() []byte { return binary.BigEndian.AppendUint64(nil, rand.Uint64()) }

// question returns the write that fetches a pop's reply, or keeps the pop from running.
func (id ID) question(tick once.Tick) [][]byte {
	return words("ONCE", id.Session(), "TICK", decimal(uint64(tick)), "SEQ", decimal(id.Number), "FLOOR", "0", "FORFEIT")
}

func words(texts ...string) [][]byte {
	all := make([][]byte, len(texts))
	for i, text := range texts {
		all[i] = []byte(text)
	}
	return all
}

func decimal(n uint64) string { return strconv.FormatUint(n, 10) }

// A Receipt names one run of a pop. It is part of the log's format.
type Receipt uint64

// Receipts visits the key and the receipt of each pop that has taken elements. The token is as the stream has it, or else the pop's nonce.
func (p Pop) Receipts(token, reply []byte) iter.Seq2[[]byte, Receipt] {
	return func(yield func([]byte, Receipt) bool) {
		for s, elements := range p.takings(reply) {
			if !yield(s.key, receiptOf(token, elements)) {
				return
			}
		}
	}
}

func receiptOf(token, elements []byte) Receipt {
	first, _, _ := cutText(elements)
	return Receipt(xxh3.HashSeed(first, xxh3.Hash(token)))
}

// ReceiptIn returns the receipt that a push's token carries.
func ReceiptIn(token []byte) (_ Receipt, isPush bool) {
	digits, isPush := bytes.CutPrefix(token, []byte(tokenPrefix))
	if !isPush || len(digits) <= receiptDigits || digits[receiptDigits] != ':' {
		return 0, false
	}
	receipt, err := strconv.ParseUint(string(digits[:receiptDigits]), 16, 64)
	return Receipt(receipt), err == nil
}

// A Part says which of a pop's elements a push has.
type Part struct {
	ID
	Run   int // the steps that follow each other at one end of one key are a run
	Piece int // of that run, from its last element on
}

// A Push returns one part of a pop's elements.
type Push struct {
	Part
	Args [][]byte // they point into the reply

	next     *Push // the next piece of its run, or nil
	elements int
	receipt  Receipt
	nonce    uint64
	judge    judge
}

// A judge is the part of the log that a push must go to next.
type judge uint8

const (
	eitherJudge judge = iota // the Escrow, if the cluster's level has one
	onlyHistory              // the Escrow lacks the pop
	onlyEscrow               // the History lacks it, and the level may have been raised since that was asked
)

// Token returns the push's for a History. It may be sent any number of times, each with the latest tick,
// since the log forgets a pop no later than the token of its push.
func (p *Push) Token() []byte {
	return fmt.Appendf(nil, "%s%0*x:%x", tokenPrefix, receiptDigits, p.receipt, p.nonce)
}

func (p *Push) command(tick once.Tick) [][]byte {
	return slices.Concat([][]byte{[]byte("ONCE"), p.Token()}, words("TICK", decimal(uint64(tick)), Word), p.Args)
}

// runs is takings, with the number of each one's run.
func (p Pop) runs(reply []byte, visit func(run int, s step, elements []byte)) {
	run, last := -1, step{}
	for s, elements := range p.takings(reply) {
		if s.push != last.push || !bytes.Equal(s.key, last.key) {
			run, last = run+1, s
		}
		visit(run, s, elements)
	}
}

// Pushes takes the same as Receipts. If they run in order, a list's elements regain theirs.
func (p Pop) Pushes(id ID, token, reply []byte) []Push {
	pushes, _ := p.pushesFrom(0, id, token, reply)
	return pushes
}

// pushesFrom leaves out the elements that begin before an offset in the reply, and reports whether there are any.
func (p Pop) pushesFrom(offset int, id ID, token, reply []byte) (pushes []Push, leavesOut bool) {
	type element struct {
		step
		run     int
		receipt Receipt
		words   [][]byte
	}
	var all []element
	p.runs(reply, func(run int, s step, rest []byte) {
		receipt := receiptOf(token, rest)
		for name, rest, found := cutText(rest); found; name, rest, found = cutText(rest) {
			words := [][]byte{name}
			if s.push == "ZADD" {
				var score []byte
				score, rest, _ = cutText(rest)
				words = [][]byte{score, name}
			}
			if cap(reply)-cap(name) < offset {
				leavesOut = true
			} else {
				all = append(all, element{s, run, receipt, words})
			}
		}
	})
	part := Part{ID: id, Run: -1}
	var count, size int
	for _, e := range slices.Backward(all) {
		if e.run != part.Run || count == maxElements || size >= maxBytes {
			if part.Piece++; e.run != part.Run {
				part.Run, part.Piece = e.run, 0
			}
			pushes = append(pushes, Push{Part: part, Args: e.pushWords(), receipt: e.receipt, nonce: rand.Uint64()})
			count, size = 0, 0
		}
		push := &pushes[len(pushes)-1]
		push.Args = append(push.Args, e.words...)
		count, size = count+1, size+len(e.words[len(e.words)-1])
		push.elements = count
	}
	return pushes, leavesOut
}

func (s step) pushWords() [][]byte {
	args := [][]byte{[]byte(s.push), s.key}
	if s.push == "ZADD" {
		args = append(args, []byte("NX")) // A member that has been added since keeps its new score.
	}
	return args
}
