package datagram

import (
	"encoding/binary"
	"time"
)

// A packet's contents are the time at which it was sent, and then frames. Numbers are varints,
// and times are microseconds on the clock of the node that took them. The first is doubled, and
// is odd if the packet is part of a rush: see arrival.
//
//	padding   0 | zeros to the end of the packet
//	probe     1
//	chunk     2 | lane | sequence | passes | length | bytes
//	shard     3 | block | index | a chunk, a bundle, or a shard of a slower tier
//	parity    4 | block | index | data shards | parity shards | length | bytes
//	ack       5 | see report
//	bundle    6 | count | so many chunk frames
//	large     7 | see report.large. It follows an ack.
//
// A shard wraps a frame that belongs to a block of parity. A block's number is doubled, and is odd
// in the late tier. A packet has at most one shard or parity frame, or a block could lose two at once.
const (
	paddingFrame = iota
	probeFrame
	chunkFrame
	shardFrame
	parityFrame
	ackFrame
	bundleFrame
	largeFrame
	frameKinds
)

const (
	// MaxSize is the size of the largest datagram that every path must take. It fits the least MTU
	// that IPv6 allows, and so the tunnels of clouds and VPNs too.
	MaxSize = 1232

	// LargeSize is that of the largest on any path: see sizer. It fits an MTU of 8,500, which is the
	// least that clouds call jumbo. Larger ones would leave a block of the full log too few packets.
	LargeSize = MaxSize + bundleHeaderSize + (maxBundle-1)*(chunkHeaderSize+maxChunk)
	maxBundle = 7 // chunks

	// ipOverhead is what IP and UDP add to a datagram.
	ipOverhead = 28

	// These are upper bounds. They allow 2^41 blocks and 2^49 chunks in a lane, which a session
	// would reach after 70 years at 40 MB a second.
	timeSize         = 8
	parityHeaderSize = 1 + 6 + 3 + 2
	shardHeaderSize  = 1 + 6 + 1
	chunkHeaderSize  = 1 + 1 + 7 + 3 + 2
	bundleHeaderSize = 1 + 1

	// chunkOverhead is what a chunk's bytes leave free in a packet, so that its parity fits in one too.
	chunkOverhead = parityHeaderSize + shardHeaderSize + chunkHeaderSize

	maxFrame = MaxSize - headerSize - tagSize - timeSize
	maxShard = maxFrame - parityHeaderSize
	maxChunk = maxFrame - chunkOverhead

	maxLargeFrame = maxFrame + LargeSize - MaxSize
	maxLargeShard = maxLargeFrame - parityHeaderSize

	// A packet that is this close to MaxSize is padded. The kernel sends a run of datagrams far
	// more cheaply if they have one size.
	maxPadding = timeSize + chunkOverhead

	// So is one that is this close to LargeSize.
	maxLargePadding = maxPadding + (maxBundle-1)*chunkHeaderSize
)

// A piece is a chunk as it travels.
type piece struct {
	lane     int
	sequence uint64
	passes   uint64 // how many of the chunks just before it need not be delivered first
	data     []byte

	blank []byte // at the sender, if it is a state: what may take the place of data
}

// append appends a chunk frame.
func (p piece) append(b []byte) []byte {
	b = appendNumbers(b, chunkFrame, uint64(p.lane), p.sequence, p.passes, uint64(len(p.data)))
	return append(b, p.data...)
}

// appendPieces appends a bundle frame, or a chunk frame if there is only one piece.
func appendPieces(b []byte, pieces []piece) []byte {
	if len(pieces) > 1 {
		b = appendNumbers(b, bundleFrame, uint64(len(pieces)))
	}
	for _, p := range pieces {
		b = p.append(b)
	}
	return b
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func withFlag(n uint64, flag bool) uint64 {
	if flag {
		return 2*n + 1
	}
	return 2 * n
}

func micros(d time.Duration) uint64 { return uint64(max(d, 0) / time.Microsecond) }

// A parser reads a packet's contents. After a fault it returns zeros, and failed is set.
type parser struct {
	rest   []byte
	failed bool
}

// maxNumber leaves room to add any two numbers, and to turn microseconds into a Duration.
const maxNumber = 1 << 52

func (p *parser) number() uint64 { return p.below(maxNumber) }

func (p *parser) below(limit uint64) uint64 {
	n, size := binary.Uvarint(p.rest)
	if size <= 0 || n >= limit {
		p.fail()
		return 0
	}
	p.rest = p.rest[size:]
	return n
}

// flagged reads what withFlag made.
func (p *parser) flagged(limit uint64) (n uint64, flag bool) {
	n = p.below(2 * limit)
	return n / 2, n%2 == 1
}

// block reads a block's number and tier.
func (p *parser) block() (number uint64, t tier) {
	label := p.number()
	return label / uint64(tiers), tier(label) % tiers
}

func (p *parser) duration() time.Duration { return time.Duration(p.number()) * time.Microsecond }

// bytes reads a length, and that many bytes.
func (p *parser) bytes(most int) []byte {
	size := int(p.below(uint64(most) + 1))
	if size == 0 || size > len(p.rest) {
		p.fail()
		return nil
	}
	b := p.rest[:size]
	p.rest = p.rest[size:]
	return b
}

// piece reads what follows the kind of a chunk frame.
func (p *parser) piece(lanes int) piece {
	return piece{
		lane:     int(p.below(uint64(lanes))),
		sequence: p.number(),
		passes:   p.number(),
		data:     p.bytes(maxChunk),
	}
}

func (p *parser) fail() {
	p.rest = nil
	p.failed = true
}
