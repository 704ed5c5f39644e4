package datagram

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/reedsolomon"
)

const (
	maxDataShards   = 32
	maxPromptShards = 16
	maxParityShards = maxDataShards + lateMargin

	// An outage may take a whole block. Its late parity can then still lose this many shards.
	lateMargin = 1

	// A block gets enough parity to be lost no more often than this. One that is lost holds up its
	// lanes for a round trip. The clock closes up to 250 blocks a second. Full blocks come more
	// often, 1,000 a second at 40 MB, so they get more on a link that is seen to lose packets.
	blockFailure     = 1e-5
	fullBlockFailure = 1e-6

	// A light log has as many small chunks, and each further repeat of one costs few bytes.
	smallChunkFailure = 1e-6

	// Repairs are chosen for at least minLoss, since a link gives no warning, and for cleanLoss once it has proved
	// clean: see pacer.blockLoss. Beyond the most, loss is a sign of congestion, which more parity would only worsen.
	cleanLoss = 0.0001
	minLoss   = 0.005
	maxLoss   = 0.08

	// keptBlocks is how many later blocks of a tier may arrive before a block's parity. At 40 MB
	// a second that is about maxLateDelay.
	keptBlocks = 512

	// So many blocks of large datagrams would take 135 MB for each tier of each peer. The oldest
	// are given up beyond maxOpenBytes, which is still more than maxLateDelay's worth.
	maxOpenBytes = 32 << 20

	// maxUnusedBlocks bounds the buffers that wait for a later block.
	maxUnusedBlocks = 32
)

// A tier is a kind of parity. A chunk may be in one block of each.
type tier uint64

const (
	promptTier tier = iota
	lateTier
	tiers
)

// parityFor returns how many parity shards a block of so many data shards needs, if each packet
// is lost independently. With one data shard that is a number of plain repeats.
func parityFor(data int, loss float64) int {
	if data == maxDataShards && loss > minLoss {
		return parityWithin(data, loss, fullBlockFailure)
	}
	return parityWithin(data, loss, blockFailure)
}

// repeatsFor is parityFor for a small chunk that later ones must wait for.
func repeatsFor(loss float64) int { return parityWithin(1, max(loss, minLoss), smallChunkFailure) }

func parityWithin(data int, loss, failure float64) (parity int) {
	loss = min(loss, maxLoss)
	// The block is rebuilt if its last needed shard comes after at most `parity` lost ones.
	term := math.Pow(1-loss, float64(data))
	for rebuilt := term; 1-rebuilt > failure && parity < maxPromptShards; rebuilt += term {
		parity++
		term *= loss * float64(data+parity-1) / float64(parity)
	}
	return parity
}

type shape struct{ data, parity int }

var codes sync.Map // of shapes to their reedsolomon.Encoder

func (s shape) code() reedsolomon.Encoder {
	if code, ok := codes.Load(s); ok {
		return code.(reedsolomon.Encoder)
	}
	// The inversion cache would grow with each pattern of loss.
	code := must(reedsolomon.New(s.data, s.parity,
		reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false)))
	codes.Store(s, code)
	return code
}

// shards are the buffers of one block, data first. They are used again for later blocks.
// An empty one is missing.
type shards [maxDataShards + maxParityShards][]byte

func (s *shards) set(index int, contents []byte) {
	s[index] = append(slices.Grow(s[index][:0], maxShard), contents...)
}

func (s *shards) capacity() (bytes int) {
	for _, shard := range s {
		bytes += cap(shard)
	}
	return bytes
}

// stretch pads a shard with zeros. A frame states its own length, so that is harmless.
func (s *shards) stretch(index, size int) {
	s[index] = append(s[index], make([]byte, size-len(s[index]))...)
}

// An encoder makes the parity of one block at a time. Each frame is sent as soon as it has
// joined, so a block delays nothing unless a packet is lost.
type encoder struct {
	label  uint64          // the block's number and tier, as frames state them
	sent   []time.Duration // when each data shard was
	size   int             // of the longest
	shards shards
}

func (e *encoder) isEmpty() bool { return len(e.sent) == 0 }
func (e *encoder) isFull() bool  { return len(e.sent) == maxDataShards }

// open numbers the block that the next frame begins.
func (e *encoder) open(t tier, number uint64) { e.label = number*uint64(tiers) + uint64(t) }

// wrap adds a frame to the block, and appends the shard frame that carries it.
func (e *encoder) wrap(b, frame []byte, now time.Duration) []byte {
	return append(e.keep(b, append(e.nextRoom(), frame...), now), frame...)
}

// nextRoom returns the empty buffer in which the block's next frame should be made.
func (e *encoder) nextRoom() []byte { return slices.Grow(e.shards[len(e.sent)][:0], maxShard) }

// keep is wrap for a frame that was appended to nextRoom. It appends only what comes before that in the shard frame.
func (e *encoder) keep(b, frame []byte, now time.Duration) []byte {
	index := len(e.sent)
	e.sent = append(e.sent, now)
	e.shards[index] = frame
	e.size = max(e.size, len(frame))
	return appendNumbers(b, shardFrame, e.label, uint64(index))
}

// roomFor returns the bytes that so many parity frames of the block may take.
func (e *encoder) roomFor(parity int) int { return parity * (parityHeaderSize + e.size) }

// close ends the block, and returns so many parity frames. It lays them out in room: see roomFor.
func (e *encoder) close(parity int, room []byte) (frames [][]byte) {
	s := shape{len(e.sent), parity}
	all := make([][]byte, 0, s.data+2*s.parity)
	for i := range s.data {
		e.shards.stretch(i, e.size)
		all = append(all, e.shards[i])
	}
	frames = all[s.data+s.parity : s.data+s.parity]
	for i := range s.parity {
		header := appendNumbers(room[e.roomFor(i):][:0], parityFrame, e.label, uint64(s.data+i))
		header = appendNumbers(header, uint64(s.data), uint64(s.parity), uint64(e.size))
		frame := header[:len(header)+e.size]
		frames = append(frames, frame)
		all = append(all, frame[len(header):])
	}
	must(0, s.code().Encode(all))
	e.sent = e.sent[:0]
	e.size = 0
	return frames
}

// A decoder rebuilds the lost frames of one tier from the rest of their blocks.
type decoder struct {
	blocks    [keptBlocks]block
	unused    []*shards
	openBytes int // the capacity of the blocks' shards
}

type block struct {
	number uint64
	shape  shape // zero until a parity shard has come
	size   int   // of that shard
	count  int   // of the shards that have come
	done   bool
	shards *shards // nil before the first, and once it is done
}

// add takes a shard, with the block's shape if it is parity. It calls rebuilt with each data
// shard that it can now work out.
func (d *decoder) add(number uint64, index int, s shape, contents []byte, rebuilt func([]byte)) {
	b := &d.blocks[number%keptBlocks]
	if number > b.number {
		d.release(b)
		*b = block{number: number}
	}
	if number < b.number || b.done {
		return
	}
	if b.shards == nil {
		d.makeRoom(number)
		b.shards = d.obtain()
		d.openBytes += b.shards.capacity()
	}
	if len(b.shards[index]) > 0 {
		return
	}
	d.openBytes -= cap(b.shards[index])
	b.shards.set(index, contents)
	d.openBytes += cap(b.shards[index])
	b.count++
	if s.data > 0 {
		b.shape = s
		b.size = len(contents)
	}
	if b.shape.data > 0 && b.count >= b.shape.data {
		d.openBytes -= b.shards.capacity()
		b.rebuild(rebuilt)
		d.openBytes += b.shards.capacity()
		b.done = true
		d.release(b)
	}
}

// makeRoom gives up the blocks that are furthest before this one. Their buffers are not used again,
// since large ones would crowd out as many blocks of a light log.
func (d *decoder) makeRoom(number uint64) {
	for i := uint64(1); i < keptBlocks && d.openBytes > maxOpenBytes; i++ {
		if b := &d.blocks[(number+i)%keptBlocks]; b.shards != nil {
			d.openBytes -= b.shards.capacity()
			b.shards, b.done = nil, true
		}
	}
}

func (d *decoder) obtain() *shards {
	if len(d.unused) == 0 {
		return new(shards)
	}
	s := d.unused[len(d.unused)-1]
	d.unused = d.unused[:len(d.unused)-1]
	return s
}

func (d *decoder) release(b *block) {
	if b.shards == nil {
		return
	}
	for i := range b.shards {
		b.shards[i] = b.shards[i][:0]
	}
	if len(d.unused) < maxUnusedBlocks {
		d.unused = append(d.unused, b.shards)
	}
	d.openBytes -= b.shards.capacity()
	b.shards = nil
}

func (b *block) rebuild(rebuilt func([]byte)) {
	var lost []int
	for i := range b.shape.data {
		if len(b.shards[i]) == 0 {
			lost = append(lost, i)
		}
	}
	if len(lost) == 0 {
		return
	}
	all := b.shards[:b.shape.data+b.shape.parity]
	for i, shard := range all {
		if len(shard) > 0 && len(shard) < b.size {
			b.shards.stretch(i, b.size)
		}
	}
	if b.shape.code().ReconstructData(all) != nil {
		return // The peer sent shards that do not fit together.
	}
	for _, i := range lost {
		rebuilt(all[i])
	}
}
