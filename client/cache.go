package client

import (
	"bytes"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/cache"
	"github.com/perchdb/perch/internal/protocol/sublease"
	"github.com/perchdb/perch/internal/sys/clock"
)

// DefaultCacheSize bounds a client's cache, unless its Options give it one.
const DefaultCacheSize = 64 << 20

// A Cache is memory in which clients keep replies. Several may share one, and so one bound.
// None of them sees another's replies.
type Cache = cache.Memory

// NewCache returns a cache that takes up to so many bytes as it fills, but at least 1 MiB and at most 64 GiB.
func NewCache(bytes int64) *Cache {
	return cache.NewMemory(bytes, clock.New(clock.Skew{}).Mono)
}

// CacheStats says what a client's cache has done, and why it is idle if it is.
type CacheStats = cache.Stats

// CacheStats counts from the client's start.
func (c *Client) CacheStats() CacheStats {
	if c.cache == nil {
		return CacheStats{WhyIdle: "it is turned off"}
	}
	return c.cache.Stats()
}

func (c *Client) version() resp.Version {
	if c.opts.RESP3 {
		return resp.V3
	}
	return resp.V2
}

// wordRoom is enough for the words of most commands.
type wordRoom [12][]byte

// cachedWords returns a command's name and arguments, or nil if the cache does not cover it.
func (c *Client) cachedWords(room *wordRoom, cmd *Command) [][]byte {
	if c.cache == nil || cmd.effect != reads || cmd.token != "" {
		return nil
	}
	return coveredWords(room, cmd.body)
}

func coveredWords(room *wordRoom, body []byte) [][]byte {
	word, rest := cutWord(body)
	if !cache.Covers(word) {
		return nil
	}
	words := room[:0]
	for ; word != nil; word, rest = cutWord(rest) {
		words = append(words, word)
	}
	return words
}

// getCached is Get's short cut.
func (c *Client) getCached(key string) (value []byte, isHit bool) {
	if c.cache == nil || c.closed.Load() {
		return nil, false
	}
	reply := c.cache.Get([]byte(key))
	if reply == nil {
		return nil, false
	}
	if isNull := reply[0] == '_' || reply[1] == '-'; isNull {
		return nil, true
	}
	cached, _ := cutWord(reply)
	value = make([]byte, len(cached))
	copy(value, cached)
	return value, true
}

// A hit is the room in which a cached reply is parsed for a Handler.
//
// The Handler runs within Send, and may call Send. A chain of hits would then fill the stack. So each hit counts
// the Handlers that it is under. One counter for all would be slow, and any that the chain comes back to will do.
type hit struct {
	replies replyReader
	depth   *atomic.Int32
}

// maxDepth is where a chain of hits goes on in a new goroutine.
const maxDepth = 16

var (
	depths [256]struct {
		atomic.Int32
		_ cpu.CacheLinePad
	}
	lastDepth atomic.Uint32
	hits      = sync.Pool{New: func() any { return &hit{depth: &depths[lastDepth.Add(1)%uint32(len(depths))].Int32} }}
)

// answerFromCache reports whether it has given h the reply, or soon will.
func (c *Client) answerFromCache(words [][]byte, h Handler) (isHit bool) {
	room := hits.Get().(*hit)
	room.replies.buf, isHit = c.Recall(room.replies.buf[:0], words)
	switch {
	case !isHit:
		hits.Put(room)
	case room.depth.Load() >= maxDepth:
		go room.deliver(h)
	default:
		room.deliver(h)
	}
	return isHit
}

func (room *hit) deliver(h Handler) {
	r := &room.replies
	r.pos = 0
	r.elems = r.elems[:0]
	var reply Reply
	err := r.parse(&reply, 0)
	reply.Raw = r.buf
	room.depth.Add(1)
	defer room.depth.Add(-1)
	h.Handle(reply, err)
	if cap(r.buf) <= readBufferSize {
		hits.Put(room)
	}
}

// noteMiss reports whether to borrow the reply to a read that goes to cn, which may be nil.
func (c *Client) noteMiss(cn *conn, words [][]byte, need cache.Need) (borrow bool) {
	if cn == nil || !cn.isLocal() {
		return c.cache.Miss(cache.NoParent, words, need)
	}
	borrow = c.cache.Miss(cn.parent.number, words, need)
	cn.parent.rouse()
	return borrow
}

// takeLoan returns the reply to a call that borrows, without any loan. It caches one that was lent.
func (cn *conn) takeLoan(k *call, reply Reply) Reply {
	loan, raw, isLent := sublease.CutLoan(reply.Raw)
	if !isLent {
		return reply
	}
	var room wordRoom
	cn.client.cache.Fill(cn.parent.number, loan, coveredWords(&room, bytes.TrimPrefix(k.cmd.body, lend.body)), raw)
	reply = reply.Elems[1]
	reply.Raw = raw
	return reply
}

var lend = newCommand("LEND")
