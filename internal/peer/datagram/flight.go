package datagram

import "time"

// A flight counts the bytes that have left, and that no report has covered yet. Packets that are lost leave it too.
type flight struct {
	sent, covered float64 // bytes, ever
	marks         []mark
	fullAt        time.Duration // of the last mark that was covered
}

// A mark follows each flush.
type mark struct {
	next    uint64  // the number of the packet after it
	sent    float64 // bytes, ever
	arrived uint64  // the same, by the last report
	at      time.Duration
	fullAt  time.Duration // see sizer
}

func (f *flight) bytes() float64 { return f.sent - f.covered }

// mark lets the last mark stand for many, if the peer never answers.
func (f *flight) mark(m mark) {
	m.sent = f.sent
	f.marks = append(f.marks[:min(len(f.marks), maxAwaited-1)], m)
}

// cover takes a report. It returns the bytes a second that were delivered during the round trip of the last
// flush that this covers, or zero if it covers none. Packets that come in bunches do not sway that.
func (f *flight) cover(r *report, now time.Duration) (rate float64) {
	count := 0
	for ; count < len(f.marks) && f.marks[count].next <= r.number+1; count++ {
		m := &f.marks[count]
		f.covered, f.fullAt = m.sent, m.fullAt
		rate = float64(r.bytes-m.arrived) / max(now-m.at, time.Millisecond).Seconds()
	}
	f.marks = drop(f.marks, count)
	return rate
}
