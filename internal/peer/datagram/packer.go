package datagram

import (
	"encoding/binary"
	"slices"
	"time"
)

// A packer puts frames into packets, and seals each when it is full.
type packer struct {
	sealer *sealer
	sizer  *sizer
	batch  *Batch
	now    time.Duration
	isRush bool
	spend  func(bytes int) // told of each datagram

	start    int // of the open packet in the batch
	size     int // that it may reach
	open     bool
	hasShard bool
}

// room returns the size of the largest frame that the open packet can take.
func (p *packer) room(isShard bool) int {
	if !p.open || (isShard && p.hasShard) {
		return 0
	}
	return p.size - tagSize - (len(p.batch.Data) - p.start)
}

// add adds a frame. One that is longer than maxFrame gets a large packet to itself.
func (p *packer) add(frame []byte) { p.addAfter(frame, nil) }

// addAfter is add for a frame in two parts.
func (p *packer) addAfter(start, rest []byte) {
	size := len(start) + len(rest)
	if size > maxFrame {
		p.addLarge(start, rest)
		return
	}
	isShard := start[0] == shardFrame || start[0] == parityFrame
	if size > p.room(isShard) {
		p.begin(MaxSize)
	}
	p.hasShard = p.hasShard || isShard
	p.batch.Data = append(append(p.batch.Data, start...), rest...)
}

func (p *packer) addLarge(start, rest []byte) {
	p.begin(LargeSize)
	p.batch.Data = append(append(p.batch.Data, start...), rest...)
	if p.room(false) <= maxLargePadding || p.now >= p.sizer.fullAt+witnessGap {
		p.pad()
		p.sizer.fullAt = p.now
	}
	p.close()
}

// addLargeProbe adds a packet of LargeSize that holds only its time.
func (p *packer) addLargeProbe() {
	p.begin(LargeSize)
	p.pad()
	p.sealer.sealProbe(p.batch.Data[p.start:])
	p.end()
}

func (p *packer) begin(size int) {
	p.close()
	b := p.batch
	p.start = len(b.Data)
	p.size = size
	p.open = true
	p.hasShard = false
	b.Data = slices.Grow(b.Data, size)[:p.start+headerSize]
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
	p.sealer.seal(p.batch.Data[p.start:])
	p.end()
}

// end takes a packet that has been sealed into the batch.
func (p *packer) end() {
	b := p.batch
	b.Data = b.Data[:len(b.Data)+tagSize]
	b.Sizes = append(b.Sizes, len(b.Data)-p.start)
	p.spend(len(b.Data) - p.start + ipOverhead)
	p.open = false
}
