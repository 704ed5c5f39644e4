package dedup

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/maphash"
	"math/bits"

	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/cpucache"
)

const (
	fingerprintSize = 16

	// An index is rebuilt in one pause, so there are many.
	indexShards = 1024

	// A shard is picked by a hash modulo this.
	shardDraws = 1 << 16
)

// A Fingerprint stands for an owner's token. Nobody can find a token that has the fingerprint of another's.
type Fingerprint [fingerprintSize]byte

// FingerprintOf returns the start of the SHA-256 of an owner, unless that is zero, and its token.
func FingerprintOf(owner Owner, token []byte) Fingerprint {
	var room [8 + 64]byte
	name := room[:0]
	if owner != 0 {
		name = binary.BigEndian.AppendUint64(name, uint64(owner))
	}
	sum := sha256.Sum256(append(name, token...))
	return Fingerprint(sum[:])
}

// indexKey is this process's secret, as indexSeed is.
var indexKey = [2]uint64{maphash.Comparable(indexSeed, 0), maphash.Comparable(indexSeed, 1)}

// indexHash needs little mixing. A client can pick among fingerprints, but cannot shape them.
func indexHash(token *Fingerprint) uint64 {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(token[:])^indexKey[0], binary.LittleEndian.Uint64(token[8:])^indexKey[1])
	return high ^ low
}

func tokenCost(replySize int) int64 { return int64(perIndexEntry + fingerprintSize + 1 + replySize) }

// tokens remembers each token and its first reply, until the horizon passes its slot.
//
// There may be tens of millions, so they cost the garbage collector nothing, and to forget them costs
// next to nothing. They lie in a queue in log order, and only the ends of ticks are marked.
//
//	+-----------------+------------------------+-------+
//	| fingerprint:128 | reply's size, a varint | reply |
//	+-----------------+------------------------+-------+
type tokens struct {
	queue          queue
	added, dropped int64 // tokens, ever
	marks          []mark
	horizon        wire.Slot

	shards [indexShards]index
	cells  int // of all shards
	untidy int // how many shards are yet to be shrunk
	tidied int // the last that was

	// Those that do not fit in this node's memory are only in the saved records.
	overflow overflow
	saved    Saved

	scratch []uint64
}

// A mark is a place in the queue where the horizon may come to be.
type mark struct {
	tick  once.Tick
	slot  wire.Slot // of the last token before it
	end   position
	added int64
}

func (t *tokens) init(saved Saved, horizon wire.Slot, room Room) {
	t.saved = saved
	t.horizon = horizon
	t.overflow.room = room
}

// shardOf returns which index has a hash. Equal shards would all grow in the same
// second. These get shares that range over a factor of two, and so take turns.
func shardOf(hash uint64) int {
	const one = shardDraws
	x := hash % one
	return int(x * (x + 2*one) / (3 * one * one / indexShards))
}

func (t *tokens) shard(hash uint64) *index { return &t.shards[shardOf(hash)] }

func (t *tokens) warm(burst *cpucache.Burst, hash uint64) { t.shard(hash).warm(burst, hash) }

// tokenAt returns the token at a position, and where its reply starts and ends.
func tokenAt(q *queue, p position) (token Fingerprint, start, end position) {
	header := q.read(p, int(min(fingerprintSize+binary.MaxVarintLen32, q.tail-p)))
	size, n := binary.Uvarint(header[fingerprintSize:])
	start = p + fingerprintSize + position(n)
	return Fingerprint(header), start, start + position(size)
}

func (t *tokens) find(token *Fingerprint) (reply []byte, found bool) {
	hash := indexHash(token)
	for p := range t.shard(hash).candidates(hash, t.queue.head) {
		if kept, start, end := tokenAt(&t.queue, p); kept == *token {
			return t.queue.read(start, int(end-start)), true
		}
	}
	if len(t.overflow.indexes) == 0 {
		return nil, false
	}
	return t.findOnDisk(token, hash)
}

func (t *tokens) add(token *Fingerprint, reply []byte, slot wire.Slot, tick once.Tick) {
	t.index(indexHash(token), t.queue.tail)
	t.push(token, reply, slot, tick)
}

// push is add without the index.
func (t *tokens) push(token *Fingerprint, reply []byte, slot wire.Slot, tick once.Tick) {
	if room := t.queue.room(); len(reply) < 0x80 && len(room) > fingerprintSize+len(reply) { // as for most
		*(*Fingerprint)(room) = *token
		room[fingerprintSize] = byte(len(reply))
		t.queue.tail += position(fingerprintSize + 1 + copy(room[fingerprintSize+1:], reply))
	} else {
		var header [fingerprintSize + binary.MaxVarintLen32]byte
		t.queue.push(binary.AppendUvarint(append(header[:0], token[:]...), uint64(len(reply))))
		t.queue.push(reply)
	}
	t.added++

	// Before there were ticks, the horizon could move to any slot.
	if last := len(t.marks) - 1; last < 0 || t.marks[last].tick != tick || tick == 0 {
		t.marks = append(t.marks, mark{tick: tick})
	}
	m := &t.marks[len(t.marks)-1]
	m.slot, m.end, m.added = slot, t.queue.tail, t.added
}

func (t *tokens) index(hash uint64, p position) {
	shard := t.shard(hash)
	if shard.isFull(p) {
		t.rebuild(shard, 1)
	}
	shard.add(hash, p, t.queue.head)
}

func (t *tokens) rebuild(shard *index, more int) {
	t.cells -= len(shard.cells)
	shard.rebuild(t.queue.head, more, &t.scratch)
	t.cells += len(shard.cells)
}

func (t *tokens) forgetThrough(horizon wire.Slot) {
	t.horizon = max(t.horizon, horizon)
	for len(t.marks) > 0 && t.marks[0].slot <= horizon {
		if m := t.marks[0]; m.end > t.queue.head { // or else they have overflowed
			t.queue.dropBefore(m.end)
			t.dropped = m.added
		}
		t.marks = t.marks[1:]
	}
	t.overflow.dropThrough(horizon)
	switch count := t.added - t.dropped; {
	case count == 0 && t.cells > 0:
		clear(t.shards[:])
		t.cells = 0
	case 8*int64(t.cells) > 2*perIndexEntry*count:
		t.untidy = indexShards
	}
}

// sweep shrinks some shards, if there are far fewer tokens than there were.
func (t *tokens) sweep(limit int) {
	for range min(limit, t.untidy) {
		t.untidy--
		t.tidied = (t.tidied + 1) % indexShards
		t.rebuild(&t.shards[t.tidied], 0)
	}
}

// size is what the tokens in memory would take with no slack.
func (t *tokens) size() int64 {
	return int64(t.queue.tail-t.queue.head) + perIndexEntry*(t.added-t.dropped)
}

func (t *tokens) memory() int64 {
	return int64(len(t.queue.blocks)*blockSize + 8*t.cells + len(t.overflow.open))
}
