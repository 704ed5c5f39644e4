package datagram

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

const (
	// A late repair may leave once it would have outlasted an outage, and must within this long.
	lateSlack = 2 * time.Millisecond

	// A generation lasts for as long as still lets its last parity leave this long after its first
	// chunk. It lasts for at least minGeneration.
	lateEnd       = 30 * time.Millisecond
	minGeneration = 7 * time.Millisecond

	// maxLateDelay bounds the late repairs that wait, whatever the peer reports.
	maxLateDelay = 500 * time.Millisecond

	// maxStripes bounds the blocks of a generation. It is enough for 160 MB a second.
	maxStripes = 64
)

// lateRepairs protect chunks from outages, which take a block together with its prompt parity.
//
// The chunks of about 14 ms are a generation. They are dealt out in turn to as few blocks as will
// hold them, so that each block is spread over the whole time. Each block gets one parity shard for
// each chunk and one to spare. Those follow in the same rhythm, later than the longest outage lasted.
//
//	chunks   a b c a b c a b c a b c
//	parity                             A B C A B C A B C A B C A B C
//	outages      xxxxxx                          xxxx
//
// That costs about as much as plain copies would, but any shard stands in for any chunk of its
// block. Short outages come often, so a second one may strike the parity. It does no harm unless
// the two together last longer than the generation. If late parity were made of the prompt blocks,
// which last from 1 to 7 ms, the first outage would often take a whole block and leave no margin.
type lateRepairs struct {
	delay time.Duration // zero while the link needs none

	// The open generation has count chunks in the first width stripes. It is empty if count is zero.
	stripes []*encoder
	width   int
	count   int
	opened  time.Duration

	blocks uint64   // that have been opened
	queue  []repair // in the order in which they are due
}

func (l *lateRepairs) isOn() bool { return l.delay > 0 }

func (l *lateRepairs) length() time.Duration { return max(lateEnd-l.delay, minGeneration) }

// repairedBy returns when the open generation's last parity will have left.
func (l *lateRepairs) repairedBy() time.Duration { return l.opened + l.length() + l.delay + lateSlack }

// wrap adds a frame to the open generation, and appends the shard frame that carries it.
func (l *lateRepairs) wrap(b, frame []byte, now time.Duration) []byte {
	l.review(now)
	if l.count == 0 {
		l.open(now)
	}
	stripe := l.stripes[l.count%l.width]
	l.count++
	return stripe.wrap(b, frame, now)
}

func (l *lateRepairs) open(now time.Duration) {
	l.opened = now
	l.width = max(l.width, 1)
	for len(l.stripes) < l.width {
		l.stripes = append(l.stripes, new(encoder))
	}
	for _, stripe := range l.stripes[:l.width] {
		stripe.open(lateTier, l.blocks)
		l.blocks++
	}
}

// review closes the open generation if it is old enough or full. The next is sized by this one.
func (l *lateRepairs) review(now time.Duration) {
	if l.count == 0 {
		return
	}
	isFull := l.count == l.width*maxDataShards
	if !isFull && now < l.opened+min(l.length(), l.delay) {
		return
	}
	l.close()
	if isFull {
		l.count *= 2
	}
	const headroom = 8 // a part in so many
	l.width = min(1+(l.count+l.count/headroom)/maxDataShards, maxStripes)
	l.count = 0
}

func (l *lateRepairs) close() {
	for _, stripe := range l.stripes[:min(l.width, l.count)] {
		sent := stripe.sent
		parity := len(sent) + lateMargin
		for i, frame := range stripe.close(parity, make([]byte, stripe.roomFor(parity))) {
			// Chunks that left at one moment must not have their parity leave at one too.
			evenly := l.opened + l.length()*time.Duration(i)/time.Duration(parity)
			l.queue = append(l.queue, l.repairOf(frame, max(sent[min(i, len(sent)-1)], evenly)))
		}
	}
	slices.SortStableFunc(l.queue, func(a, b repair) int { return cmp.Compare(a.from, b.from) })
}

func (l *lateRepairs) repairOf(frame []byte, sent time.Duration) repair {
	return repair{frame: frame, from: sent + l.delay, by: sent + l.delay + lateSlack}
}

// copy schedules two late copies of a small frame, and returns when the second will have left. They
// are half a generation apart, so that a short outage does not take both.
func (l *lateRepairs) copy(frame []byte, now time.Duration) (repairedBy time.Duration) {
	for _, sent := range [...]time.Duration{now, now + l.length()/2} {
		r := l.repairOf(frame, sent)
		i := sort.Search(len(l.queue), func(i int) bool { return l.queue[i].from > r.from })
		l.queue = slices.Insert(l.queue, i, r)
		repairedBy = r.by
	}
	return repairedBy
}

// take returns the next repair that may leave, if there is one.
func (l *lateRepairs) take(now time.Duration) (_ repair, ok bool) {
	l.review(now)
	if len(l.queue) == 0 || l.queue[0].from > now {
		return repair{}, false
	}
	first := l.queue[0]
	l.queue = drop(l.queue, 1)
	return first, true
}

// due returns when take must next be called.
func (l *lateRepairs) due() time.Duration {
	due := Never
	if l.count > 0 {
		due = l.opened + l.delay + lateSlack
	}
	if len(l.queue) > 0 {
		due = min(due, l.queue[0].by)
	}
	return due
}
