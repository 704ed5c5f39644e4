// Package putback returns to their key the elements that a pop took for a client who never got them.
//
// A pop that is in the log cannot be called back, and an outage may delay it until its client has been told UNKNOWN
// or has hung up. Whoever holds the only copy of its reply, be that a node, an edge or the Go client, then logs a push:
//
//	ONCE putback:receipt:nonce TICK t PUTBACK LPUSH key element…
//
// No element comes twice, because of three rules:
//
//   - A reply is either passed on or put back, and never both: see [Claim].
//   - A pop under an application's own token is left alone, since a repeat could fetch its reply.
//   - The push runs once, and only in a log that has its pop: see [History].
//
// The word PUTBACK only makes a node refuse the push while the cluster's feature level lacks that History.
//
// A transaction of pops and reads is undone too. GETDEL, GETSET, scripts and other transactions are not. Others may have
// acted on their effect, and unlike an element that rejoins its queue, a value that came back would be a wrong answer.
package putback

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/protocol/once"
)

// Word comes between a push's ONCE prefix and its name.
const Word = "PUTBACK"

const (
	tokenPrefix   = "putback:"
	receiptDigits = 16

	// A push has at most so many elements, and ends with the first that brings it to so many bytes.
	// A reply can be four times as large as a command.
	maxElements = 10_000
	maxBytes    = 1 << 20
)

// A Pop is what it takes to undo a pop, or a transaction of pops and reads. It owns its bytes. The zero value undoes nothing.
type Pop struct {
	lone  step
	steps []step // of a transaction
}

type step struct {
	push string // LPUSH, RPUSH, ZADD or SADD; empty for a read
	key  []byte // nil if the reply begins with it
}

// pops has the commands that can be undone. An empty push goes by the command's LEFT or RIGHT.
var pops = [...]struct {
	name, push string
	hasOneKey  bool
}{
	{"LPOP", "LPUSH", true}, {"RPOP", "RPUSH", true}, {"SPOP", "SADD", true}, {"ZPOPMIN", "ZADD", true}, {"ZPOPMAX", "ZADD", true},
	{"BLPOP", "LPUSH", false}, {"BRPOP", "RPUSH", false}, {"LMPOP", "", false}, {"BLMPOP", "", false},
	{"BZPOPMIN", "ZADD", false}, {"BZPOPMAX", "ZADD", false}, {"ZMPOP", "ZADD", false}, {"BZMPOP", "ZADD", false},
}

// IsPop reports whether the command of that name can be undone.
func IsPop(name []byte) bool {
	for i := range pops {
		if resp.Is(name, pops[i].name) {
			return true
		}
	}
	return false
}

// Parse takes a command without prefixes. It may be malformed, and then takes nothing.
func Parse(args [][]byte) (_ Pop, isPop bool) {
	lone := parseStep(args)
	return Pop{lone: lone}, lone.push != ""
}

func parseStep(args [][]byte) step {
	for i := range pops {
		switch row := &pops[i]; {
		case len(args) < 2 || !resp.Is(args[0], row.name):
		case row.hasOneKey:
			return step{row.push, append([]byte{}, args[1]...)}
		case row.push == "":
			return step{push: pushAtNamedEnd(args)}
		default:
			return step{push: row.push}
		}
	}
	return step{}
}

// A Transaction finds the Pop for some steps. The zero value has none.
type Transaction struct {
	steps         []step
	hasPop        bool
	isIrrevocable bool
}

// Add takes the next step. Unless that only reads or pops, no step may be undone.
func (t *Transaction) Add(args [][]byte, onlyReads bool) {
	if t.isIrrevocable {
		return
	}
	added := parseStep(args)
	if added.push == "" && !onlyReads {
		*t = Transaction{isIrrevocable: true}
		return
	}
	t.steps = append(t.steps, added)
	t.hasPop = t.hasPop || added.push != ""
}

// Pop is like Parse.
func (t *Transaction) Pop() (_ Pop, isPop bool) { return Pop{steps: t.steps}, t.hasPop }

// pushAtNamedEnd reads "… LEFT|RIGHT [COUNT n]" from behind, since a key may have any name.
func pushAtNamedEnd(args [][]byte) string {
	end := args[len(args)-1]
	if _, isCount := resp.ParseInt(end); isCount && len(args) > 3 {
		end = args[len(args)-3]
	}
	if resp.Is(end, "RIGHT") {
		return "RPUSH"
	}
	return "LPUSH"
}

// Took reports whether a reply, in either version of the protocol, has an element.
func (p Pop) Took(reply []byte) bool {
	for range p.takings(reply) {
		return true
	}
	return false
}

// takings visits each step that has taken elements, with its key filled in, and the part of the reply that has them.
func (p Pop) takings(reply []byte) iter.Seq2[step, []byte] {
	return func(yield func(step, []byte) bool) {
		visit := func(s step, reply []byte) (goesOn bool) {
			first, rest, found := cutText(reply)
			if s.key == nil {
				s.key, reply = first, rest
			}
			return s.push == "" || !found || yield(s, reply)
		}
		if p.steps == nil {
			visit(p.lone, reply)
			return
		}
		if count, rest := resp.CutArray(reply); count == len(p.steps) {
			for _, s := range p.steps {
				if reply, rest = resp.CutReply(rest); !visit(s, reply) {
					return
				}
			}
		}
	}
}

// cutText returns the next string or number of a reply, however deep in arrays. No null or error is among others.
func cutText(reply []byte) (text, rest []byte, found bool) {
	for len(reply) > 0 {
		line, rest, _ := bytes.Cut(reply[1:], []byte("\r\n"))
		switch reply[0] {
		case '*', '~':
			reply = rest
			continue
		case ',':
			return line, rest, true
		case '$':
			if size, _ := resp.ParseInt(line); size >= 0 && size+2 <= int64(len(rest)) {
				return rest[:size], rest[size+2:], true
			}
		}
		break
	}
	return nil, nil, false
}

// A Receipt names one run of a pop. It is part of the log's format.
type Receipt uint64

// NewNonce returns what names a pop that has no token.
func NewNonce() []byte { return binary.BigEndian.AppendUint64(nil, rand.Uint64()) }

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

// A Push returns some of a pop's elements. It may be sent any number of times under its token, with one tick.
type Push struct {
	Token string
	Args  [][]byte // they point into the reply
}

// Pushes takes the same as Receipts. If they run in order, a list's elements regain theirs.
// Steps that follow each other at the same end of a key share their pushes.
func (p Pop) Pushes(token, reply []byte) (pushes []Push) {
	type element struct {
		step
		receipt Receipt
		words   [][]byte
	}
	var all []element
	for s, rest := range p.takings(reply) {
		receipt := receiptOf(token, rest)
		for name, rest, found := cutText(rest); found; name, rest, found = cutText(rest) {
			words := [][]byte{name}
			if s.push == "ZADD" {
				var score []byte
				score, rest, _ = cutText(rest)
				words = [][]byte{score, name}
			}
			all = append(all, element{s, receipt, words})
		}
	}
	var last step
	var count, size int
	for _, e := range slices.Backward(all) {
		if e.push != last.push || !bytes.Equal(e.key, last.key) || count == maxElements || size >= maxBytes {
			pushes = append(pushes, newPush(e.step, e.receipt))
			last, count, size = e.step, 0, 0
		}
		push := &pushes[len(pushes)-1]
		push.Args = append(push.Args, e.words...)
		count, size = count+1, size+len(e.words[len(e.words)-1])
	}
	return pushes
}

func newPush(s step, receipt Receipt) Push {
	args := [][]byte{[]byte(s.push), s.key}
	if s.push == "ZADD" {
		args = append(args, []byte("NX")) // A member that has been added since keeps its new score.
	}
	return Push{fmt.Sprintf("%s%0*x:%s", tokenPrefix, receiptDigits, receipt, once.RandomName()), args}
}
