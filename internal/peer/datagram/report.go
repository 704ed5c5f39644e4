package datagram

import (
	"encoding/binary"
	"time"
)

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
	probes, full   uint64 // probes of full size, and all packets of that size

	outage time.Duration // see arrivals.outage

	// large is when the newest packet of LargeSize was sent. It is zero unless one has lately arrived.
	large time.Duration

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

// maxSpans keeps a report within one packet, if the path has at most MaxLanes of MaxWindow.
const maxSpans = 128

func (r *report) append(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, ackFrame), uint64(r.session))
	b = appendNumbers(b, r.number, micros(r.sent), micros(r.arrived), micros(r.held))
	b = appendNumbers(b, r.packets, r.bytes, r.lost, r.probes, r.full, micros(r.outage))
	for _, lane := range r.lanes {
		b = appendNumbers(b, lane.complete, lane.complete-lane.taken, withFlag(uint64(len(lane.beyond)), lane.cutShort))
		end := lane.complete
		for _, s := range lane.beyond {
			b = appendNumbers(b, s.first-end, s.end-s.first)
			end = s.end
		}
	}
	if r.large > 0 {
		b = appendNumbers(b, largeFrame, micros(r.large))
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
		session: session,
		number:  p.number(),
		sent:    p.duration(),
		arrived: p.duration(),
		held:    p.duration(),
		packets: p.number(),
		bytes:   p.number(),
		lost:    p.number(),
		probes:  p.number(),
		full:    p.number(),
		outage:  p.duration(),
		lanes:   r.lanes,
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
