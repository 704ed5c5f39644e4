package edge

import (
	"crypto/rand"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/sys/poll"
)

// Every write leaves the edge as "ONCE token TICK n …", with the same words on all its copies.
// So it takes effect at most once, however long the edge or a node holds a copy (R16).
//
//	the application sends   the token is     the tick is
//	no prefix               a new one        the latest that the edge knows
//	ONCE token              its own          as a node would assume it, by when the write reached the edge
//	ONCE token TICK n       its own          its own
//
// The second row matters if the edge freezes with the write in its socket. The application sends
// it again elsewhere, where it runs. Minutes later its token is forgotten, and the edge wakes. A
// node would take the edge's copy for a new one, since it has only just arrived there.

// tickInterval is how often the edge asks for the tick. A write of the second row is dated far
// back, and has only 10 s or so left to reach the log.
const tickInterval = time.Second

// tokens makes the edge's own. Any goroutine may use it.
type tokens struct {
	prefix string // random, so that no other edge shares it
	count  atomic.Uint64
}

func newTokens() *tokens { return &tokens{prefix: rand.Text()[:18]} }

func (t *tokens) appendNext(dst []byte) []byte {
	return strconv.AppendUint(append(dst, t.prefix...), t.count.Add(1), 36)
}

// spell appends a command as the nodes get it. It must come before the socket is read again.
func (c *conn) spell(dst []byte, w *words, writes bool) []byte {
	const datedPrefix = 4 // words
	if writes && len(w.once) < datedPrefix {
		dst = resp.AppendArray(dst, datedPrefix+len(w.args))
		dst = c.appendOnce(dst, w.once)
	} else {
		dst = resp.AppendArray(dst, len(w.once)+len(w.args))
		dst = appendWords(dst, w.once)
	}
	return appendWords(dst, w.args)
}

// appendOnce completes a write's prefix, which states no tick and may be empty.
func (c *conn) appendOnce(dst []byte, prefix [][]byte) []byte {
	var room [32]byte
	tick := c.upstream.knownTick()
	dst = resp.AppendBulk(dst, "ONCE")
	if len(prefix) == 0 {
		dst = resp.AppendBulk(dst, c.edge.tokens.appendNext(room[:0]))
	} else {
		dst = resp.AppendBulk(dst, prefix[1])
		// The tick goes back if the cluster is restored from a backup, and a socket's does not.
		arrival := min(poll.KnownBeforeRead(c.socket), tick)
		tick = once.Standard.Assume(once.Standard.Understate(arrival))
	}
	dst = resp.AppendBulk(dst, "TICK")
	return resp.AppendBulk(dst, strconv.AppendUint(room[:0], uint64(tick), 10))
}

func appendWords(dst []byte, words [][]byte) []byte {
	for _, word := range words {
		dst = resp.AppendBulk(dst, word)
	}
	return dst
}

// spelledSize is about what spell appends.
func spelledSize(w *words, writes bool) int {
	const framing, prefix = 12, 80
	size := framing
	if writes || len(w.once) > 0 {
		size += prefix
	}
	for _, word := range w.args {
		size += framing + len(word)
	}
	return size
}
