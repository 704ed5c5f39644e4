package datagram

import "time"

// An acknowledgement rides in any packet that leaves. It gets one of its own after this long.
const ackDelay = 8 * time.Millisecond

// A receiver is the receiving half of a path. All its memory is bounded by the lanes' windows,
// and it spends none on a datagram until that has proved authentic.
type receiver struct {
	opener   opener
	arrivals arrivals
	decoders [tiers]decoder
	streams  []inStream

	probes, full uint64 // see report

	large      time.Duration // see report
	largeUntil time.Duration // when that is no longer news

	hasNews bool          // a packet has come since the last report
	ackDue  time.Duration // Never unless one of those wants an answer

	incoming, outgoing report // kept for their memory
}

func newReceiver(lanes []Lane, secret Secret) *receiver {
	r := &receiver{opener: newOpener(secret), ackDue: Never}
	for _, lane := range lanes {
		r.streams = append(r.streams, inStream{window: uint64(lane.Window)})
	}
	r.incoming.lanes = make([]laneReport, len(lanes))
	return r
}

// receive returns the report in a datagram, unless a later one has overtaken it.
func (r *receiver) receive(datagram []byte, arrived, roundTrip time.Duration) (_ *report, ok bool) {
	if len(datagram) < headerSize+tagSize || len(datagram) > LargeSize {
		return nil, false
	}
	number := numberOf(datagram)
	if SessionOf(datagram) != r.opener.session || !r.arrivals.isNew(number) {
		return nil, false
	}
	contents, ok := r.opener.open(datagram)
	if !ok {
		return nil, false
	}
	p := parser{rest: contents}
	sent, isRush := p.flagged(maxNumber)
	packet := arrival{number: number, sent: time.Duration(sent) * time.Microsecond, isRush: isRush}
	isNewestLarge := len(datagram) == LargeSize && packet.sent > r.large
	if isNewestLarge {
		r.large = packet.sent
		r.largeUntil = arrived + largeNews
	}
	if number >= firstProbeNumber {
		return nil, isNewestLarge
	}
	r.arrivals.add(packet, len(datagram), arrived, roundTrip)
	if len(datagram) >= MaxSize {
		r.full++
	}
	r.hasNews = true
	if len(p.rest) > 0 && p.rest[0] == paddingFrame { // see sounder
		r.ackDue = min(r.ackDue, arrived+trainAckDelay)
	}
	hasReport := r.takeFrames(&p, len(datagram), arrived)
	if !hasReport || p.failed || number != r.arrivals.newest.number {
		return nil, true
	}
	return &r.incoming, true
}

func (r *receiver) takeFrames(p *parser, size int, arrived time.Duration) (hasReport bool) {
	for len(p.rest) > 0 {
		switch p.below(frameKinds) {
		case paddingFrame:
			return hasReport
		case ackFrame:
			r.incoming.parse(p)
			hasReport = true
			continue
		case largeFrame:
			r.incoming.large = p.duration()
			continue
		case bundleFrame:
			r.takeBundle(p)
		case probeFrame:
			if size == MaxSize {
				r.probes++
			}
		case chunkFrame:
			r.takeChunk(p)
		case shardFrame:
			r.takeShard(p, promptTier)
		case parityFrame:
			r.takeParity(p)
		}
		r.ackDue = min(r.ackDue, arrived+ackDelay)
	}
	return hasReport
}

func (r *receiver) takeChunk(p *parser) {
	if piece := p.piece(len(r.streams)); !p.failed {
		r.streams[piece.lane].add(piece)
	}
}

func (r *receiver) takeBundle(p *parser) {
	for range p.below(maxBundle + 1) {
		if p.number() != chunkFrame {
			p.fail()
		}
		r.takeChunk(p)
	}
}

// takeShard takes a shard of at least some tier.
func (r *receiver) takeShard(p *parser, least tier) {
	number, t := p.block()
	index := int(p.below(maxDataShards))
	if t < least {
		p.fail()
	}
	start := p.rest
	r.takeWrapped(p, t)
	if !p.failed {
		r.addShard(t, number, index, shape{}, start[:len(start)-len(p.rest)])
	}
}

// takeWrapped takes the frame that a shard of some tier holds.
func (r *receiver) takeWrapped(p *parser, t tier) {
	switch p.number() {
	case chunkFrame:
		r.takeChunk(p)
	case bundleFrame:
		r.takeBundle(p)
	case shardFrame:
		r.takeShard(p, t+1)
	default:
		p.fail()
	}
}

func (r *receiver) takeParity(p *parser) {
	number, t := p.block()
	index := int(p.below(maxDataShards + maxParityShards))
	s := shape{data: int(p.below(maxDataShards + 1)), parity: int(p.below(maxParityShards + 1))}
	contents := p.bytes(maxLargeShard)
	if s.data == 0 || index < s.data || index >= s.data+s.parity {
		p.fail()
	}
	if !p.failed {
		r.addShard(t, number, index, s, contents)
	}
}

func (r *receiver) addShard(t tier, number uint64, index int, s shape, contents []byte) {
	r.decoders[t].add(number, index, s, contents, func(frame []byte) {
		r.takeWrapped(&parser{rest: frame}, t)
	})
}

// appendReport appends an ack frame.
func (r *receiver) appendReport(frame []byte, now time.Duration) []byte {
	a := &r.arrivals
	r.outgoing = report{
		session: r.opener.session,
		number:  a.newest.number,
		sent:    a.newest.sent,
		arrived: a.newestAt,
		held:    now - a.newestAt,
		packets: a.packets,
		bytes:   a.bytes,
		lost:    a.lost,
		probes:  r.probes,
		full:    r.full,
		outage:  a.outage(now),
		lanes:   r.outgoing.lanes[:0],
	}
	if now < r.largeUntil {
		r.outgoing.large = r.large
	}
	spans := maxSpans
	for i := range r.streams {
		lane := r.streams[i].report(spans)
		spans -= len(lane.beyond)
		r.outgoing.lanes = append(r.outgoing.lanes, lane)
	}
	r.hasNews = false
	r.ackDue = Never
	return r.outgoing.append(frame)
}
