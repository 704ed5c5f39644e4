package kv

import (
	"bytes"
	"encoding/binary"

	"github.com/perchdb/perch/internal/wire"
)

const (
	tokenHeaderSize = 8 // of a token with a short reply
	maxTokenChunk   = 1 << offsetBits

	indexShards   = 256
	perIndexEntry = 16 // 8 bytes a cell, of which at least half are in use
)

// A tokenQueue maps tokens to replies, and gives up the oldest first.
//
// There may be tens of millions, so they cost the garbage collector nothing:
// they lie in a queue of byte chunks, in the order in which they were added, under an
// index without pointers. The numbers here are varints:
//
//	+------+------------+-------+------------+-------+
//	| slot | token size | token | reply size | reply |
//	+------+------------+-------+------------+-------+
type tokenQueue struct {
	// A shard of the index grows in one pause, so there are many.
	index [indexShards]tokenIndex

	// chunks[0] holds head, the oldest token not swept. Their bytes never change. A chunk
	// larger than maxTokenChunk has only one token.
	chunks [][]byte
	head   address
	bytes  int64 // the capacity of the chunks
}

// An address is a chunk's serial number, which wraps round, and an offset in that chunk.
type address uint64

const (
	offsetBits  = 20
	addressBits = offsetBits + 18

	chunkStep  address = 1 << offsetBits
	addressEnd address = 1 << addressBits
)

type keptToken struct {
	slot         wire.Slot
	token, reply []byte
	size         int
}

// keptSize is the memory that a token and its reply take in a queue.
func keptSize(token []byte, replySize int) int64 {
	return int64(perIndexEntry + tokenHeaderSize + len(token) + replySize)
}

// shard returns the part of the index for a hash. Equal shards would all double in the
// same second. These get shares that range over a factor of two, and so take turns.
func (q *tokenQueue) shard(hash uint64) *tokenIndex {
	const one = 1 << 16
	x := hash % one
	return &q.index[x*(x+2*one)/(3*one*one/indexShards)]
}

func (q *tokenQueue) at(a address) keptToken {
	chunk := (a/chunkStep - q.head/chunkStep) % (addressEnd / chunkStep)
	b := q.chunks[chunk][a%chunkStep:]
	slot, n := binary.Uvarint(b)
	token, rest, _ := cutField(b[n:])
	reply, rest, _ := cutField(rest)
	return keptToken{wire.Slot(slot), token, reply, len(b) - len(rest)}
}

// chunkAt returns the address of the start of chunks[i].
func (q *tokenQueue) chunkAt(i int) address {
	return (q.head/chunkStep + address(i)) * chunkStep % addressEnd
}

// find returns the token's latest use. The slot is zero if there is none.
func (q *tokenQueue) find(token []byte, hash uint64) (latest keptToken) {
	for a := range q.shard(hash).candidates(hash) {
		if kept := q.at(a); kept.slot > latest.slot && bytes.Equal(kept.token, token) {
			latest = kept
		}
	}
	return latest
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
	const longestHeader = binary.MaxVarintLen64 + 1 + binary.MaxVarintLen32
	last := q.reserve(longestHeader + len(token) + len(reply))
	chunk := q.chunks[last]
	q.shard(hash).add(hash, q.chunkAt(last)+address(len(chunk)))
	chunk = binary.AppendUvarint(chunk, uint64(slot))
	chunk = appendField(appendField(chunk, token), reply)
	q.chunks[last] = chunk
	return chunk[len(chunk)-len(reply) : len(chunk) : len(chunk)]
}

// reserve makes room in the last chunk, and returns its index.
func (q *tokenQueue) reserve(size int) int {
	last := len(q.chunks) - 1
	if last >= 0 && min(cap(q.chunks[last]), maxTokenChunk)-len(q.chunks[last]) >= size {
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

// sweepOne reclaims the oldest token if it is behind the horizon, and returns its keptSize.
func (q *tokenQueue) sweepOne(horizon wire.Slot) (freed int64) {
	if len(q.chunks) == 0 {
		return 0
	}
	kept := q.at(q.head)
	if kept.slot > horizon {
		return 0
	}
	hash := indexHash(kept.token)
	q.shard(hash).remove(hash, q.head)
	if chunk := q.chunks[0]; int(q.head%chunkStep)+kept.size == len(chunk) {
		q.head = q.chunkAt(1)
		q.bytes -= int64(cap(chunk))
		q.chunks[0] = nil
		q.chunks = q.chunks[1:]
	} else {
		q.head += address(kept.size)
	}
	return keptSize(kept.token, len(kept.reply))
}

func (q *tokenQueue) memory() int64 {
	total := q.bytes
	for i := range q.index {
		total += q.index[i].memory()
	}
	return total
}
