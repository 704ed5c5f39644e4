package client

import (
	"bytes"
	"context"
	"slices"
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

// getCached returns the cache's own bytes, or nil for a key that is absent.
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
	value, _ = cutWord(reply)
	return value, true
}

// A hit is the room in which a cached reply is parsed for a Handler.
//
// The Handler runs within Send, and may call Send. A chain of hits would then fill the stack. So each hit counts
// the Handlers that it is under. One counter for all would be slow, and any that the chain comes back to will do.
type hit struct {
	reply  []byte
	batch  cache.Batch
	parser replyReader
	depth  *atomic.Int32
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
	room.reply, isHit = c.Recall(room.reply[:0], words)
	switch {
	case !isHit:
		room.release()
	case room.depth.Load() >= maxDepth:
		go room.deliverAndRelease(h)
	default:
		room.deliverAndRelease(h)
	}
	return isHit
}

func (room *hit) deliverAndRelease(h Handler) {
	room.depth.Add(1)
	defer room.depth.Add(-1)
	room.deliver(room.reply, h)
	room.release()
}

func (room *hit) deliver(raw []byte, h Handler) {
	room.parser = replyReader{buf: raw, elems: room.parser.elems[:0]}
	var reply Reply
	err := room.parser.parse(&reply, 0)
	reply.Raw = raw
	h.Handle(reply, err)
}

func (room *hit) release() {
	if cap(room.reply)+room.batch.Size() <= readBufferSize {
		hits.Put(room)
	}
}

// A Request is a command and its Handler, for QueueAll.
type Request struct {
	Command Command
	Handler Handler
}

// batchSize keeps a batch's entries within the processor's nearest cache.
const batchSize = 32

// QueueAll is Queue for many commands at once. Those that the cache answers share its waits for memory and the clock.
func (c *Client) QueueAll(ctx context.Context, requests []Request) {
	for batch := range slices.Chunk(requests, batchSize) {
		c.queueBatch(ctx, batch)
	}
}

func (c *Client) queueBatch(ctx context.Context, requests []Request) {
	room := hits.Get().(*hit)
	defer room.release()
	isOpen := c.cache != nil && !c.closed.Load() && ctx.Err() == nil
	isShallow := room.depth.Add(1) <= maxDepth
	defer room.depth.Add(-1)
	room.batch.Reset()
	for i := range requests {
		var words wordRoom
		room.batch.Add(c.cachedWords(&words, &requests[i].Command))
	}
	if isOpen && isShallow {
		c.cache.AnswerAll(&room.batch, c.version())
	}
	for i := range requests {
		r := &requests[i]
		if reply := room.batch.Reply(i); reply != nil {
			room.deliver(reply, r.Handler)
		} else {
			c.Queue(ctx, &r.Command, r.Handler)
		}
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
