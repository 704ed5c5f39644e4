package kv

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/flat"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/wire"
)

const (
	tokenHeaderSize = 8 + 8 + 4
	maxTokenChunk   = 1 << 20

	// Sweeping keeps ahead of new tokens, and goes on when there are none,
	// without ever holding the loop for long.
	sweptPerAdd    = 2
	sweptPerChores = 8192

	sightingsPerLifetime = 30

	indexShards = 256

	// warmTokens is how many tokens have their place in the index fetched together.
	warmTokens = 48
)

// tokens remembers each ONCE token's first reply.
//
// There may be tens of millions, so they cost the garbage collector nothing:
// they lie in a queue of byte chunks, in the order in which they ran, under an
// index without pointers.
//
//	+---------+-------------+---------+--------------+-------+-------+
//	| slot:64 | previous:64 | size:32 | token size:8 | token | reply |
//	+---------+-------------+---------+--------------+-------+-------+
//	                                  |<- size; saved under its slot ->|
//
// Whether a token is known depends only on its slot and the horizon, which the
// log moves. When its memory is reclaimed is each node's own affair.
type tokens struct {
	// index gives the last token added with each hash. Those before it are
	// chained by their field previous. A shard grows in one pause, so there are many.
	index [indexShards]flat.Map[address]

	// chunks[0] holds head, the oldest token not swept. Their bytes never change.
	chunks [][]byte
	head   address
	bytes  int64 // the capacity of the chunks

	// The horizon: tokens through this slot are forgotten. Commands yet to be
	// ordered go by ordered; none yet to run has one below settled.
	ordered, settled wire.Slot

	// newest is the slot of the last token or watch settled, and sightings is
	// what it was at some earlier times, oldest first.
	newest    wire.Slot
	sightings []sighting

	// coming has the hashes of the tokens that are ordered and have yet to run, but for
	// the first few, which are warm. Nothing but speed depends on these.
	coming []uint64
	warm   int
}

// An address is a chunk's serial number and an offset in it. Zero is below all.
type address uint64

const chunkStep address = 1 << 32

type sighting struct {
	slot wire.Slot
	at   time.Duration
}

type keptToken struct {
	slot         wire.Slot
	previous     address
	token, reply []byte
	size         int
}

func loadTokens(state replica.State) tokens {
	t := tokens{head: chunkStep}
	scanRecords(state, recordHorizon, 0, func(_ uint64, value []byte) bool {
		t.settled = wire.Slot(binary.BigEndian.Uint64(value))
		return false
	})
	t.ordered = t.settled
	scanRecords(state, recordToken, uint64(t.settled)+1, func(slot uint64, value []byte) bool {
		token, reply, _ := cutField(value)
		t.newest = wire.Slot(slot)
		t.add(t.newest, token, xxh3.Hash(token), reply)
		return true
	})
	return t
}

// shard returns the part of the index for a hash. Equal shards would all double in the
// same second. These get shares that range over a factor of two, and so take turns.
func (t *tokens) shard(hash uint64) *flat.Map[address] {
	const one = 1 << 16
	x := hash % one
	return &t.index[x*(x+2*one)/(3*one*one/indexShards)]
}

func (t *tokens) at(a address) keptToken {
	b := t.chunks[a/chunkStep-t.head/chunkStep][a%chunkStep:]
	size := tokenHeaderSize + int(binary.LittleEndian.Uint32(b[16:]))
	token, reply, _ := cutField(b[tokenHeaderSize:size])
	return keptToken{wire.Slot(binary.LittleEndian.Uint64(b)), address(binary.LittleEndian.Uint64(b[8:])), token, reply, size}
}

// warmNext comes before each token runs. They do so in about log order, and each misses
// the processor's cache in the index. Taken for many at once, those misses overlap.
func (t *tokens) warmNext() {
	if t.warm--; t.warm > 0 {
		return
	}
	t.warm = min(len(t.coming), warmTokens)
	for _, hash := range t.coming[:t.warm] {
		t.shard(hash).Warm(hash)
	}
	t.coming = t.coming[t.warm:]
}

// find returns the reply for a token that was used after the horizon.
func (t *tokens) find(token []byte, hash uint64, horizon wire.Slot) (reply []byte, found bool) {
	for a := t.shard(hash).Get(hash); a >= t.head; {
		kept := t.at(a)
		if bytes.Equal(kept.token, token) {
			return kept.reply, kept.slot > horizon
		}
		a = kept.previous
	}
	return nil, false
}

// add remembers a token, and returns the record to save.
func (t *tokens) add(slot wire.Slot, token []byte, hash uint64, reply []byte) []byte {
	t.sweep(sweptPerAdd)
	size := 1 + len(token) + len(reply)
	last := t.reserve(tokenHeaderSize + size)
	chunk := t.chunks[last]
	a := (t.head/chunkStep+address(last))*chunkStep + address(len(chunk))
	chunk = binary.LittleEndian.AppendUint64(chunk, uint64(slot))
	chunk = binary.LittleEndian.AppendUint64(chunk, uint64(t.shard(hash).Put(hash, a)))
	chunk = binary.LittleEndian.AppendUint32(chunk, uint32(size))
	chunk = append(appendField(chunk, token), reply...)
	t.chunks[last] = chunk
	return chunk[len(chunk)-size : len(chunk) : len(chunk)]
}

// reserve makes room in the last chunk, and returns its index.
func (t *tokens) reserve(size int) int {
	last := len(t.chunks) - 1
	if last >= 0 && cap(t.chunks[last])-len(t.chunks[last]) >= size {
		return last
	}
	size = max(size, int(min(t.bytes, maxTokenChunk)))
	t.chunks = append(t.chunks, make([]byte, 0, size))
	t.bytes += int64(size)
	return last + 1
}

// sweep reclaims up to limit forgotten tokens.
func (t *tokens) sweep(limit int) {
	for ; limit > 0 && len(t.chunks) > 0; limit-- {
		kept := t.at(t.head)
		if kept.slot > t.settled {
			return
		}
		hash := xxh3.Hash(kept.token)
		t.shard(hash).Remove(hash, t.head)
		t.head += address(kept.size)
		if chunk := t.chunks[0]; int(t.head%chunkStep) == len(chunk) {
			t.bytes -= int64(cap(chunk))
			t.chunks[0], t.chunks = nil, t.chunks[1:]
			t.head = (t.head/chunkStep + 1) * chunkStep
		}
	}
}

func (t *tokens) memory() int64 {
	const perIndexEntry = 48 // 16 bytes a cell, of which a third are in use on average
	total := t.bytes
	for i := range t.index {
		total += perIndexEntry * int64(t.index[i].Len())
	}
	return total
}

// expired returns a slot through which all tokens have had their lifetime, if
// some of those are still known. A node counts from when it saw a token settled,
// which is never too early, whichever node led then and whatever its clock said.
func (t *tokens) expired(now, lifetime time.Duration) (slot wire.Slot, ok bool) {
	for len(t.sightings) > 0 && t.sightings[0].slot <= t.settled {
		t.sightings = t.sightings[1:]
	}
	last := sighting{slot: t.settled, at: now - lifetime}
	if n := len(t.sightings); n > 0 {
		last = t.sightings[n-1]
	}
	if t.newest > last.slot && now-last.at >= lifetime/sightingsPerLifetime {
		t.sightings = append(t.sightings, sighting{t.newest, now})
	}
	for len(t.sightings) > 1 && now-t.sightings[1].at >= lifetime {
		t.sightings = t.sightings[1:]
	}
	if len(t.sightings) == 0 || now-t.sightings[0].at < lifetime {
		return 0, false
	}
	return t.sightings[0].slot, true
}

// forget is the chore that moves the horizon.
type forget struct {
	inert
	tokens  *tokens
	through wire.Slot
}

func (f *forget) Order(slot wire.Slot) {
	f.through = min(f.through, slot)
	f.tokens.ordered = max(f.tokens.ordered, f.through)
}

func (f *forget) Settle(changes []replica.Mutation) []replica.Mutation {
	old := f.tokens.settled
	if f.through <= old {
		return changes
	}
	f.tokens.settled = f.through
	return append(changes,
		dropRecords(recordToken, uint64(old)+1, uint64(f.through)+1),
		dropRecords(recordWatch, uint64(old)+1, uint64(f.through)+1),
		replica.Mutation{Space: replica.Records, Key: appendNumber(nil, recordHorizon, 0), Value: binary.BigEndian.AppendUint64(nil, uint64(f.through))})
}
