package datagram

import (
	"reflect"
	"testing"
	"time"
)

func TestTheLargestFramesFitInAPacket(t *testing.T) {
	const huge = maxNumber - 1
	const longest = huge * time.Microsecond
	r := report{number: huge, sent: longest, arrived: longest, held: longest, outage: longest, large: longest}
	r.packets, r.bytes, r.lost, r.probes = huge, huge, huge, huge
	for range MaxLanes {
		lane := laneReport{taken: huge - MaxWindow, complete: huge}
		for range maxSpans / MaxLanes {
			first := lane.end() + 1<<14 // the least that takes three bytes
			lane.beyond = append(lane.beyond, span{first, first + 1<<14})
		}
		r.lanes = append(r.lanes, lane)
	}

	const lastBlock = 1<<41 - 1
	p := piece{lane: MaxLanes - 1, sequence: 1<<49 - 1, passes: MaxWindow, data: make([]byte, maxChunk)}
	late := lateRepairs{delay: minOutage, blocks: lastBlock}
	var e encoder
	e.open(promptTier, lastBlock)
	shard := e.wrap(nil, late.wrap(nil, p.append(nil), 0), 0)
	parity := e.close(1, make([]byte, 2*maxFrame))[0]

	for name, frame := range map[string][]byte{"report": r.append(nil), "shard": shard, "parity": parity} {
		if len(frame) > maxFrame {
			t.Errorf("a %s takes %d bytes, of %d", name, len(frame), maxFrame)
		}
	}
}

// FuzzReport checks that whatever parses as a report is well formed, and is written back as it was read.
func FuzzReport(f *testing.F) {
	seed := report{session: 1, number: 7, sent: ms, packets: 8, lanes: make([]laneReport, len(testLanes))}
	seed.lanes[log] = laneReport{taken: 1, complete: 2, beyond: []span{{3, 5}, {9, 10}}, cutShort: true}
	f.Add(seed.append(nil)[1:])
	parse := func(b []byte) (report, bool) {
		r := report{lanes: make([]laneReport, len(testLanes))}
		p := parser{rest: b}
		r.parse(&p)
		return r, !p.failed
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		r, ok := parse(input)
		if !ok {
			return
		}
		for _, lane := range r.lanes {
			if lane.taken > lane.complete || lane.complete > lane.end() {
				t.Fatalf("%+v", lane)
			}
		}
		if again, ok := parse(r.append(nil)[1:]); !ok || !reflect.DeepEqual(again, r) {
			t.Fatalf("%+v became %+v", r, again)
		}
	})
}
