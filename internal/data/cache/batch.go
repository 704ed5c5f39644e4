package cache

import (
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/protocol/sublease"
)

// A Batch is some reads that have no order among themselves. They wait for main memory together, and share
// one reading of the clock. Those are most of what a hit costs. The zero value is ready, and its room is reused.
type Batch struct {
	words   [][]byte
	labels  []label
	reads   []batched
	replies []byte
}

type batched struct {
	question
	read       sublease.Read
	parent     int
	start, end int // of its reply; end is zero for a miss
}

// Reset empties the batch.
func (b *Batch) Reset() {
	*b = Batch{words: b.words[:0], labels: b.labels[:0], reads: b.reads[:0], replies: b.replies[:0]}
}

// Add takes any command, or nil. It keeps the words' bytes, but not their slice.
func (b *Batch) Add(args [][]byte) {
	b.words = append(b.words, args...)
	b.reads = append(b.reads, batched{})
	b.reads[len(b.reads)-1].question = questionOf(b.words[len(b.words)-len(args):])
}

// Reply returns that of the i-th command, or nil if it has missed.
func (b *Batch) Reply(i int) []byte {
	if r := &b.reads[i]; r.end > 0 {
		return b.replies[r.start:r.end:r.end]
	}
	return nil
}

// Size returns the room that its replies have taken.
func (b *Batch) Size() int { return cap(b.replies) }

// AnswerAll is Answer for each command of a batch.
func (c *Cache) AnswerAll(b *Batch, v resp.Version) {
	for i := range b.reads {
		b.labels = c.appendLabels(b.labels, b.reads[i].keys)
	}
	c.memory.warm(b.labels, 0)
	labels := b.labels
	for i := range b.reads {
		r := &b.reads[i]
		r.read = c.child.Begin()
		if replies, first := c.gather(b.replies, v, &r.read, &r.question, labels); first != nil {
			r.start, r.end = len(b.replies), len(replies)
			r.parent = parentOf(first)
			b.replies = replies
		}
		labels = labels[len(r.keys):]
	}
	now := c.memory.now()
	row := takeRow()
	for i := range b.reads {
		if r := &b.reads[i]; r.end > 0 && r.read.IsCurrent(now) {
			c.hits.addIn(row, r.parent, r.keys)
		} else {
			r.end = 0
		}
	}
	rowNumbers.Put(row)
}
