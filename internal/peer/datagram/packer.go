package datagram

import (
	"encoding/binary"
	"slices"
	"time"
)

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
