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
// GETDEL, GETSET, scripts and transactions are not undone. Others may have acted on their effect, and
// unlike an element that rejoins its queue, a value that came back would be a wrong answer.
package putback

import (
	"bytes"
	"fmt"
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

// A Pop is what it takes to undo one. It owns its bytes.
type Pop struct {
	push string // LPUSH, RPUSH, ZADD or SADD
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
	for i := range pops {
		switch row := &pops[i]; {
		case len(args) < 2 || !resp.Is(args[0], row.name):
		case row.hasOneKey:
			return Pop{row.push, append([]byte{}, args[1]...)}, true
		case row.push == "":
			return Pop{push: pushAtNamedEnd(args)}, true
		default:
			return Pop{push: row.push}, true
		}
	}
	return Pop{}, false
}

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

// Took reports whether a pop's reply, in either version of the protocol, has an element.
func Took(reply []byte) bool {
	_, _, found := cutText(reply)
	return found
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

// Receipt takes the pop's token as the stream has it, which may be empty, and a reply that Took.
func (p Pop) Receipt(token, reply []byte) (key []byte, _ Receipt) {
	key, reply = p.cutKey(reply)
	first, _, _ := cutText(reply)
	return key, Receipt(xxh3.HashSeed(first, xxh3.Hash(token)))
}

func (p Pop) cutKey(reply []byte) (key, elements []byte) {
	if p.key != nil {
		return p.key, reply
	}
	key, elements, _ = cutText(reply)
	return key, elements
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

// Pushes takes the same as Receipt. If they run in order, a list's elements regain theirs.
func (p Pop) Pushes(token, reply []byte) (pushes []Push) {
	key, receipt := p.Receipt(token, reply)
	elements := p.elements(reply)
	for len(elements) > 0 {
		args := [][]byte{[]byte(p.push), key}
		if p.push == "ZADD" {
			args = append(args, []byte("NX")) // A member that has been added since keeps its new score.
		}
		for count, size := 0, 0; len(elements) > 0 && count < maxElements && size < maxBytes; count++ {
			args = append(args, elements[0]...)
			size += len(args[len(args)-1])
			elements = elements[1:]
		}
		pushes = append(pushes, Push{fmt.Sprintf("%s%0*x:%s", tokenPrefix, receiptDigits, receipt, once.RandomName()), args})
	}
	return pushes
}

// elements returns the words that add each element, from the last that was taken to the first.
func (p Pop) elements(reply []byte) (elements [][][]byte) {
	_, reply = p.cutKey(reply)
	for name, rest, found := cutText(reply); found; name, rest, found = cutText(rest) {
		words := [][]byte{name}
		if p.push == "ZADD" {
			var score []byte
			score, rest, _ = cutText(rest)
			words = [][]byte{score, name}
		}
		elements = append(elements, words)
	}
	slices.Reverse(elements)
	return elements
}
