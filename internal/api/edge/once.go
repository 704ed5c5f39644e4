package edge

import (
	"bytes"
	"strconv"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/putback"
	"github.com/perchdb/perch/internal/protocol/once"
)

// Every write leaves the edge under ONCE and with a tick, with the same words on all its copies.
// So it takes effect at most once, however long the edge or a node holds a copy (R16).
//
//	the application sends   the write is known by                   the tick is
//	no prefix               a number in its login's session (R27)   the latest that the edge knows
//	ONCE token              that token                              as a node would assume it, by when the write reached the edge
//	ONCE token TICK n …     that token, or its own session          its own
//
// An application's token passes through, since its repeat may take another way.
//
// The second row matters if the edge freezes with the write in its socket. The application sends
// it again elsewhere, where it runs. Minutes later its token is forgotten, and the edge wakes. A
// node would take the edge's copy for a new one, since it has only just arrived there.

// tickInterval is how often the edge asks for the tick. A write of the second row is dated far
// back, and has only 10 s or so left to reach the log.
const tickInterval = time.Second

// prefixSize is about the most that a ONCE prefix takes.
const prefixSize = 120

// spell appends a command as the nodes get it. It must come before the socket is read again.
// The number is zero unless the command has got one.
func (c *conn) spell(dst []byte, w *words, writes bool) (_ []byte, number once.Number) {
	const datedPrefix = 4 // words
	switch {
	case writes && len(w.once) == 0:
		number = c.upstream.nextNumber()
		c.lastNumber = number
		dst = resp.AppendArray(dst, once.PrefixWords+len(w.args))
		session := number.Session()
		if w.undo != nil {
			session = putback.IDOf(number).Session()
		}
		dst = number.AppendPrefixAs(dst, session, c.upstream.knownTick())
	case writes && len(w.once) < datedPrefix:
		dst = resp.AppendArray(dst, datedPrefix+len(w.args))
		dst = c.appendAssumedTick(appendWords(dst, w.once), w.once[1])
	default:
		dst = resp.AppendArray(dst, len(w.once)+len(w.args))
		dst = appendWords(dst, w.once)
	}
	return appendWords(dst, w.args), number
}

// Forfeit implements relay.Token. The edge has spelled the write itself, so it is well formed.
func (r *request) Forfeit() []byte {
	wire := r.relayed.Wire
	args, _, _ := new(resp.Parser).Parse(wire, nil, len(wire))
	command, _ := kv.CutPrefixes(args, false)
	return resp.AppendCommand(nil, append(args[:len(args)-len(command)], []byte(kv.Forfeit.Name))...)
}

func (u *upstream) nextNumber() once.Number { return u.sender.NextFor(u.LogChanges()) }

// addNumber respells a read that has no prefix.
func (u *upstream) addNumber(wire []byte) ([]byte, once.Number) {
	header, words, _ := bytes.Cut(wire, []byte("\r\n"))
	count, _ := resp.ParseInt(header[1:])
	number := u.nextNumber()
	dst := resp.AppendArray(make([]byte, 0, prefixSize+len(wire)), once.PrefixWords+int(count))
	return append(number.AppendPrefix(dst, u.knownTick()), words...), number
}

// assumedTick returns the date of a token in the inbox.
func (c *conn) assumedTick() once.Tick {
	// The tick goes back if the cluster is restored from a backup, and a socket's does not.
	arrival := min(c.knownBeforeInput(), c.upstream.knownTick())
	return once.Standard.Assume(once.Standard.Understate(arrival))
}

func (c *conn) appendAssumedTick(dst, token []byte) []byte {
	tick := max(c.assumedTick(), c.vouchers.Tick(c.tokenScope(), token))
	var digits [20]byte
	dst = resp.AppendBulk(dst, "TICK")
	return resp.AppendBulk(dst, strconv.AppendUint(digits[:0], uint64(tick), 10))
}

func appendWords(dst []byte, words [][]byte) []byte {
	for _, word := range words {
		dst = resp.AppendBulk(dst, word)
	}
	return dst
}

// spelledSize is about what spell appends.
func spelledSize(w *words, writes bool) int {
	const framing = 12
	size := framing
	if writes || len(w.once) > 0 {
		size += prefixSize
	}
	for _, word := range w.args {
		size += framing + len(word)
	}
	return size
}
