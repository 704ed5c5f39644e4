package wan

import (
	"sync/atomic"
	"time"
)

// Traffic counts what the nodes have sent from one region to another. With Packets, Bytes are
// those of whole IP packets. A proxy sees no TCP headers or acknowledgements, and leaves them out.
type Traffic struct {
	Packets, Bytes int64
	Lost           int64 // at random, in bursts or blackouts, or for being too large
	Overflowed     int64 // dropped at a full queue

	// Late counts the packets that the pump delivered, by how many steps after they were due.
	Late [lateSteps]int64
	// Busy is the CPU time that the pump has used.
	Busy time.Duration
}

const (
	lateStep  = 50 * time.Microsecond
	lateSteps = 1000
)

type counters struct{ packets, bytes, lost, overflowed atomic.Int64 }

func (c *counters) add(packets, bytes int) {
	c.packets.Add(int64(packets))
	c.bytes.Add(int64(bytes))
}

func (c *counters) addLost(bytes int) {
	c.add(1, bytes)
	c.lost.Add(1)
}

type lateness [lateSteps]atomic.Int64

func (l *lateness) add(d time.Duration) { l[min(d/lateStep, lateSteps-1)].Add(1) }

// Traffic returns the counts since the network started.
func (n *Network) Traffic() (t Traffic) {
	for _, l := range n.links {
		if l.betweenRegions {
			t.Packets += l.sent.packets.Load()
			t.Bytes += l.sent.bytes.Load()
			t.Lost += l.sent.lost.Load()
			t.Overflowed += l.sent.overflowed.Load()
		}
	}
	t.Busy = time.Duration(n.busy.Load())
	for i := range t.Late {
		t.Late[i] = n.lateness[i].Load()
	}
	return t
}

// Since returns what has been counted since an earlier reading.
func (t Traffic) Since(earlier Traffic) Traffic {
	t.Packets -= earlier.Packets
	t.Bytes -= earlier.Bytes
	t.Busy -= earlier.Busy
	t.Lost -= earlier.Lost
	t.Overflowed -= earlier.Overflowed
	for i := range t.Late {
		t.Late[i] -= earlier.Late[i]
	}
	return t
}

// Lateness returns the time within which a fraction of the packets followed their due time. That is
// the emulator's own error. It is zero if there were none, and at most 50 ms.
func (t Traffic) Lateness(fraction float64) time.Duration {
	var total, below int64
	for _, count := range t.Late {
		total += count
	}
	steps := 0
	for ; float64(below) < fraction*float64(total); steps++ {
		below += t.Late[steps]
	}
	return time.Duration(steps) * lateStep
}
