package kv

import (
	"bytes"
	"encoding/binary"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/flat"
)

const (
	tokenHeaderSize = 8 + 8 + 4
	maxTokenChunk   = 1 << 20

	indexShards   = 256
	perIndexEntry = 48 // 16 bytes a cell, of which a third are in use on average
)

// A tokenQueue maps tokens to replies, and gives up the oldest first.
//
// There may be tens of millions, so they cost the garbage collector nothing:
// they lie in a queue of byte chunks, in the order in which they were added, under an
// index without pointers.
//
//	+---------+-------------+---------+--------------+-------+-------+
//	| slot:64 | previous:64 | size:32 | token size:8 | token | reply |
//	+---------+-------------+---------+--------------+-------+-------+
//	                                  |<----------- size ----------->|
type tokenQueue struct {
	// index gives the last token added with each hash. Those before it are
	// chained by their field previous. A shard grows in one pause, so there are many.
	index [indexShards]flat.Map[address]

	// chunks[0] holds head, the oldest token not swept. Their bytes never change.
	chunks [][]byte
	head   address
	bytes  int64 // the capacity of the chunks
	size   int64 // the sum of the tokens' keptSize
}

// An address is a chunk's serial number and an offset in it. Zero is below all.
type address uint64

const chunkStep address = 1 << 32

type keptToken struct {
	slot         wire.Slot
	previous     address
	token, reply []byte
	size         int
}

func newTokenQueue() tokenQueue { return tokenQueue{head: chunkStep} }

// keptSize is the memory that a token and its reply take in a queue.
func keptSize(token []byte, replySize int) int64 {
	return int64(perIndexEntry + tokenHeaderSize + 1 + len(token) + replySize)
}

// shard returns the part of the index for a hash. Equal shards would all double in the
// same second. These get shares that range over a factor of two, and so take turns.
func (q *tokenQueue) shard(hash uint64) *flat.Map[address] {
	const one = 1 << 16
	x := hash % one
	return &q.index[x*(x+2*one)/(3*one*one/indexShards)]
}

func (q *tokenQueue) at(a address) keptToken {
	b := q.chunks[a/chunkStep-q.head/chunkStep][a%chunkStep:]
	size := tokenHeaderSize + int(binary.LittleEndian.Uint32(b[16:]))
	token, reply, _ := cutField(b[tokenHeaderSize:size])
	return keptToken{wire.Slot(binary.LittleEndian.Uint64(b)), address(binary.LittleEndian.Uint64(b[8:])), token, reply, size}
}

// find returns the token's latest use. The slot is zero if there is none.
func (q *tokenQueue) find(token []byte, hash uint64) keptToken {
	for a := q.shard(hash).Get(hash); a >= q.head; {
		kept := q.at(a)
		if bytes.Equal(kept.token, token) {
			return kept
		}
		a = kept.previous
	}
	return keptToken{}
}

// add remembers a token, and returns its own copy of the reply.
//
// The quotas count a token as gone once it is behind the horizon. So before the queue
// grows, it reclaims more of those than it is about to take.
func (q *tokenQueue) add(slot wire.Slot, token []byte, hash uint64, reply []byte, horizon wire.Slot) []byte {
	for owed := sweptPerAdd * keptSize(token, len(reply)); owed > 0; {
		freed := q.sweepOne(horizon)
		if freed == 0 {
			break
		}
		owed -= freed
	}
	q.size += keptSize(token, len(reply))
	size := 1 + len(token) + len(reply)
	last := q.reserve(tokenHeaderSize + size)
	chunk := q.chunks[last]
	a := (q.head/chunkStep+address(last))*chunkStep + address(len(chunk))
	chunk = binary.LittleEndian.AppendUint64(chunk, uint64(slot))
	chunk = binary.LittleEndian.AppendUint64(chunk, uint64(q.shard(hash).Put(hash, a)))
	chunk = binary.LittleEndian.AppendUint32(chunk, uint32(size))
	chunk = append(appendField(chunk, token), reply...)
	q.chunks[last] = chunk
	return chunk[len(chunk)-len(reply) : len(chunk) : len(chunk)]
}

// reserve makes room in the last chunk, and returns its index.
func (q *tokenQueue) reserve(size int) int {
	last := len(q.chunks) - 1
	if last >= 0 && cap(q.chunks[last])-len(q.chunks[last]) >= size {
		return last
	}
	if last >= 0 {
		q.trim(last)
	}
	size = max(size, int(min(q.bytes, maxTokenChunk)))
	q.chunks = append(q.chunks, make([]byte, 0, size))
	q.bytes += int64(size)
	return last + 1
}

// trim gives back the end of a chunk that a long reply did not fit in. No quota pays for it.
func (q *tokenQueue) trim(i int) {
	chunk := q.chunks[i]
	if unused := cap(chunk) - len(chunk); unused > cap(chunk)/16 {
		q.chunks[i] = append(make([]byte, 0, len(chunk)), chunk...)
		q.bytes -= int64(unused)
	}
}

func (q *tokenQueue) oldest() (_ keptToken, ok bool) {
	if len(q.chunks) == 0 {
		return keptToken{}, false
	}
	return q.at(q.head), true
}

// sweepOne reclaims the oldest token if it is behind the horizon, and returns its keptSize.
func (q *tokenQueue) sweepOne(horizon wire.Slot) (freed int64) {
	kept, ok := q.oldest()
	if !ok || kept.slot > horizon {
		return 0
	}
	hash := indexHash(kept.token)
	q.shard(hash).Remove(hash, q.head)
	q.head += address(kept.size)
	if chunk := q.chunks[0]; int(q.head%chunkStep) == len(chunk) {
		q.bytes -= int64(cap(chunk))
		q.chunks[0] = nil
		q.chunks = q.chunks[1:]
		q.head = (q.head/chunkStep + 1) * chunkStep
	}
	freed = keptSize(kept.token, len(kept.reply))
	q.size -= freed
	return freed
}

func (q *tokenQueue) memory() int64 {
	total := q.bytes
	for i := range q.index {
		total += perIndexEntry * int64(q.index[i].Len())
	}
	return total
}
