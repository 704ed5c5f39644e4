package datagram

import (
	"encoding/binary"
	"slices"
	"time"
)

// A packet's contents are the time at which it was sent, and then frames. Numbers are varints,
// and times are microseconds on the clock of the node that took them. The first is doubled, and
// is odd if the packet is part of a rush: see arrival.
//
//	padding   0 | zeros to the end of the packet
//	probe     1
//	chunk     2 | lane | sequence | passes | length | bytes
//	shard     3 | block | index | lane | sequence | passes | length | bytes
//	parity    4 | block | index | data shards | parity shards | length | bytes
//	ack       5 | see report
//
// A shard is a chunk that belongs to a block of parity. A packet has at most one shard or
// parity frame, or a block could lose two at once.
const (
	paddingFrame = iota
	probeFrame
	chunkFrame
	shardFrame
	parityFrame
	ackFrame
)

const (
	// MaxSize is the size of the largest datagram. It fits the least MTU that IPv6 allows, and
	// so the tunnels of clouds and VPNs too. Larger ones would save only 1% of the bytes.
	MaxSize = 1232

	// ipOverhead is what IP and UDP add to a datagram.
	ipOverhead = 28

	// These are upper bounds, for counters below 2^56.
	timeSize        = 8
	blockHeaderSize = 1 + 8 + 3 + 2
	chunkHeaderSize = 1 + 8 + 3 + 2

	maxShard = MaxSize - headerSize - tagSize - timeSize - blockHeaderSize
	maxChunk = maxShard - chunkHeaderSize

	// A packet that is this close to MaxSize is padded. The kernel sends a run of datagrams far
	// more cheaply if they have one size.
	maxPadding = timeSize + blockHeaderSize + chunkHeaderSize
)

// A piece is a chunk as it travels.
type piece struct {
	lane     int
	sequence uint64
	passes   uint64 // how many of the chunks just before it need not be delivered first
	data     []byte
}

func (p piece) append(b []byte) []byte {
	b = appendNumbers(b, uint64(p.lane), p.sequence, p.passes, uint64(len(p.data)))
	return append(b, p.data...)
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

func (p *parser) piece(lanes int) piece {
	return piece{lane: int(p.below(uint64(lanes))), sequence: p.number(), passes: p.number(), data: p.bytes(maxChunk)}
}

func (p *parser) fail() {
	p.rest = nil
	p.failed = true
}

// A report is what an ack frame says. Its counts are cumulative, so only the newest matters.
type report struct {
	session Session

	// These are of the packet with the highest number.
	number  uint64
	sent    time.Duration // on its sender's clock
	arrived time.Duration // on its receiver's
	held    time.Duration // from then until this report

	packets, bytes uint64 // that have arrived
	lost           uint64 // packets, but see maxLossRun
	probes         uint64 // of full size

	outage time.Duration // see arrivals.outage

	lanes []laneReport
}

// A laneReport says which chunks of a lane have arrived.
type laneReport struct {
	taken    uint64 // the receiver's owner has all below this
	complete uint64 // all below this have arrived
	beyond   []span // and so have these, in ascending order
	cutShort bool   // there are more spans, for which there was no room
}

// A span is the numbers from first up to, but not including, end.
type span struct{ first, end uint64 }

// maxSpans keeps a report within one packet.
const maxSpans = 128

func (r *report) append(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, ackFrame), uint64(r.session))
	b = appendNumbers(b, r.number, micros(r.sent), micros(r.arrived), micros(r.held))
	b = appendNumbers(b, r.packets, r.bytes, r.lost, r.probes, micros(r.outage))
	for _, lane := range r.lanes {
		b = appendNumbers(b, lane.complete, lane.complete-lane.taken, withFlag(uint64(len(lane.beyond)), lane.cutShort))
		end := lane.complete
		for _, s := range lane.beyond {
			b = appendNumbers(b, s.first-end, s.end-s.first)
			end = s.end
		}
	}
	return b
}

// parse fills in a report that already has the right number of lanes, and reuses its memory.
func (r *report) parse(p *parser) {
	if len(p.rest) < sessionSize {
		p.fail()
		return
	}
	session := Session(binary.BigEndian.Uint64(p.rest))
	p.rest = p.rest[sessionSize:]
	*r = report{
		session: session, number: p.number(), sent: p.duration(), arrived: p.duration(), held: p.duration(),
		packets: p.number(), bytes: p.number(), lost: p.number(), probes: p.number(), outage: p.duration(),
		lanes: r.lanes,
	}
	for i := range r.lanes {
		lane := &r.lanes[i]
		lane.complete = p.number()
		lane.taken = lane.complete - p.below(lane.complete+1)
		var count uint64
		count, lane.cutShort = p.flagged(maxSpans + 1)
		lane.beyond = lane.beyond[:0]
		end := lane.complete
		for range count {
			first := end + p.number()
			end = first + p.number()
			lane.beyond = append(lane.beyond, span{first, end})
		}
	}
}

// A packer puts frames into packets, and seals each when it is full.
type packer struct {
	sealer *sealer
	batch  *Batch
	now    time.Duration
	isRush bool
	spend  func(bytes int) // told of each datagram

	start    int // of the open packet in the batch
	open     bool
	hasShard bool
}

// room returns the size of the largest frame that the open packet can take.
func (p *packer) room(isShard bool) int {
	if !p.open || (isShard && p.hasShard) {
		return 0
	}
	return MaxSize - tagSize - (len(p.batch.Data) - p.start)
}

// add adds a frame. It must fit in an empty packet.
func (p *packer) add(frame []byte) {
	isShard := frame[0] == shardFrame || frame[0] == parityFrame
	if len(frame) > p.room(isShard) {
		p.close()
		p.begin()
	}
	p.hasShard = p.hasShard || isShard
	p.batch.Data = append(p.batch.Data, frame...)
}

func (p *packer) begin() {
	b := p.batch
	p.start = len(b.Data)
	p.open = true
	p.hasShard = false
	b.Data = slices.Grow(b.Data, MaxSize)[:p.start+headerSize]
	b.Data = binary.AppendUvarint(b.Data, withFlag(micros(p.now), p.isRush))
}

// pad fills the open packet.
func (p *packer) pad() { p.batch.Data = append(p.batch.Data, make([]byte, p.room(false))...) }

func (p *packer) close() {
	if !p.open {
		return
	}
	if p.room(false) <= maxPadding {
		p.pad()
	}
	b := p.batch
	p.sealer.seal(b.Data[p.start:])
	b.Data = b.Data[:len(b.Data)+tagSize]
	b.Sizes = append(b.Sizes, len(b.Data)-p.start)
	p.spend(len(b.Data) - p.start + ipOverhead)
	p.open = false
}
