package datagram

import (
	"encoding/binary"
	"slices"
	"time"
)

const (
	// A chunk up to this size is repeated. That costs more bytes than parity, but no packets.
	smallChunk = 400

	// A repair rides in any packet that leaves from its first time on. It gets a packet of its own
	// at the second, so a busy link needs no timers. Each counts from when the chunk or block was sent.
	repeatFrom, repeatBy = 1 * time.Millisecond, 7 * time.Millisecond
	parityFrom, parityBy = 4 * time.Millisecond, 7 * time.Millisecond

	// Behind a backlog nobody gains from prompt parity, so blocks stay open longer and cost less.
	backlogParityBy = 25 * time.Millisecond
)

// A repair is a frame that is to be sent whether or not anything was lost.
type repair struct {
	frame    []byte
	from, by time.Duration
	more     int // repeats after this one

	standIn piece // has no data unless the frame holds a state
}

// A repairer sends chunks together with what will make up for their loss.
//
// How much it adds follows from the link's measured loss: see parityFor. No right answer rests on
// it. A chunk that it fails to repair is sent again a round trip later.
type repairer struct {
	loss, steadyLoss, blockLoss float64 // see pacer

	// On a tight link, repairs would take the room that the next burst needs. So blocks stay open for as
	// long as behind a backlog, and small chunks join them unless they are urgent.
	isTight bool

	repeats []repair // in the order in which they are due

	block    encoder
	blocks   uint64        // that have been opened
	blockDue time.Duration // when the open block must be closed; Never if there is none

	late lateRepairs

	// These are kept for their memory.
	chunk  [maxLargeFrame]byte
	header [1 + 2*binary.MaxVarintLen64]byte
	parity []byte
}

// parityFor adds a margin on a link that loses packets all the time. It may have 400 blocks and small
// chunks a second, of which one would fail every few minutes. Full blocks have a margin of their own.
func (r *repairer) parityFor(data int, loss float64) int {
	const margin = 1.5
	if data == maxDataShards {
		return parityFor(data, loss)
	}
	return parityFor(data, max(loss, margin*r.steadyLoss))
}

// send sends a chunk or a bundle, and returns when the last of its repairs will have left.
func (r *repairer) send(pieces []piece, priority Priority, isBacklog bool, out *packer) (repairedBy time.Duration) {
	mayRepeat := priority == Urgent || !r.isTight
	isSmall := len(pieces) == 1 && len(pieces[0].data) <= smallChunk
	if isSmall && mayRepeat {
		return r.sendSmall(pieces[0], priority, out)
	}
	repairedBy = out.now + parityBy
	if isBacklog || r.isTight {
		repairedBy = out.now + backlogParityBy
	}
	var frame []byte
	if room := r.block.nextRoom(); r.late.isOn() {
		frame = r.late.wrap(room, appendPieces(r.chunk[:0], pieces), out.now)
		repairedBy = max(repairedBy, r.late.repairedBy())
	} else {
		frame = appendPieces(room, pieces)
	}
	if r.block.isEmpty() {
		r.block.open(promptTier, r.blocks)
		r.blocks++
	}
	out.addAfter(r.block.keep(r.header[:0], frame, out.now), frame)
	if r.block.isFull() {
		r.closeBlock(out)
	}
	return repairedBy
}

func (r *repairer) sendSmall(p piece, priority Priority, out *packer) (repairedBy time.Duration) {
	frame := p.append(make([]byte, 0, chunkHeaderSize+len(p.data)))
	repeats := r.parityFor(1, max(r.loss, r.blockLoss))
	if priority != Urgent { // A report that is lost holds up no other.
		repeats = max(repeats, repeatsFor(r.loss))
	}
	standIn := piece{lane: p.lane, sequence: p.sequence, passes: p.passes, data: p.blank}
	r.sendRepair(repair{frame: frame, more: repeats, standIn: standIn}, out)
	repairedBy = out.now + time.Duration(repeats)*repeatBy
	if r.late.isOn() {
		repairedBy = max(repairedBy, r.late.copy(frame, out.now))
	}
	return repairedBy
}

// blank is told that a lane has a new state. The old ones must still be repeated, or they would leave gaps.
func (r *repairer) blank(lane int) {
	for i := range r.repeats {
		if repeat := &r.repeats[i]; repeat.standIn.data != nil && repeat.standIn.lane == lane {
			repeat.frame = repeat.standIn.append(make([]byte, 0, chunkHeaderSize+len(repeat.standIn.data)))
			repeat.standIn = piece{}
		}
	}
}

func (r *repairer) sendRepeats(out *packer) {
	for len(r.repeats) > 0 && r.repeats[0].from <= out.now {
		first := r.repeats[0]
		r.repeats = drop(r.repeats, 1)
		r.sendRepair(first, out)
	}
}

func (r *repairer) sendRepair(this repair, out *packer) {
	out.add(this.frame)
	if this.more > 0 {
		this.from = out.now + repeatFrom
		this.by = out.now + repeatBy
		this.more--
		r.repeats = append(r.repeats, this)
	}
}

// reviewBlock closes the open block if it is old enough.
func (r *repairer) reviewBlock(isBacklog bool, out *packer) {
	if r.block.isEmpty() {
		return
	}
	opened := r.block.sent[0]
	from := opened + parityFrom
	r.blockDue = opened + parityBy
	if isBacklog || r.isTight {
		from = opened + backlogParityBy
		r.blockDue = from
	}
	if out.now >= from {
		r.closeBlock(out)
	}
}

func (r *repairer) closeBlock(out *packer) {
	parity := r.parityFor(len(r.block.sent), r.blockLoss)
	room := r.block.roomFor(parity)
	r.parity = slices.Grow(r.parity[:0], room)[:room]
	for _, frame := range r.block.close(parity, r.parity) {
		out.add(frame)
	}
	r.blockDue = Never
}

// sendLate drops the late repairs for which the link has no room. They would double a queue.
func (r *repairer) sendLate(p *pacer, out *packer) {
	for next, ok := r.late.take(out.now); ok; next, ok = r.late.take(out.now) {
		if p.allowsLateRepair(out.isRush, out.now) {
			out.add(next.frame)
		}
	}
}

// due returns when a repair must next be sent.
func (r *repairer) due() time.Duration {
	due := min(r.blockDue, r.late.due())
	if len(r.repeats) > 0 {
		due = min(due, r.repeats[0].by)
	}
	return due
}
