package server

import (
	"cmp"

	"github.com/perchdb/perch/internal/data/kv"
)

// This file bounds the reads of a connection that go through the log together: those between writes, those that an edge has
// the log keep, and far or lapsed ones. Their replies come at once, however slowly the client reads, and those that
// find no room are dropped. A reply's size is not known in advance, so it is guessed. It runs under the connection's lock.

const (
	// maxLargeBytes leaves room in a mailbox for guesses that are too low.
	maxLargeBytes = maxReplyBytes * 3 / 4

	// A read is taken to reply with all that its keys hold. If that is unmeasured or more, it goes by the replies to others like it.
	unmeasured = 32 << 10
)

// largeReplies follows the reads whose keys hold more than a smallReply, or may.
type largeReplies struct {
	measuredBytes, unmeasuredCount int // under way

	// These are about the largest of the pipeline's recent replies, of any such read and of an unmeasured one. Zero means none yet.
	anySize, unmeasuredSize int
}

// guessReply takes a read, or one that the log is to keep. It returns the limit for any more than that.
func (c *conn) guessReply(r *request, limit int) (bytes int) {
	switch {
	case r.command == nil: // TIME
		return 0
	case r.command.RunsScript(r.args):
		return limit
	}
	return kv.SizeBelow(c.server.options.State, r.keys, r.hashes, limit)
}

// mayHaveLargeReply is the sequence.Queue's MayBeLarge.
func (p *pending) mayHaveLargeReply() bool {
	return p.conn.guessReply(&p.request, smallReply) == smallReply
}

func (c *conn) roomForReplies() int { return min(maxLargeBytes, int(c.share.buffered.limit/2)) }

// maxLargeReplies is the sequence.Queue's MaxLarge.
func (c *conn) maxLargeReplies() int {
	return max(c.roomForReplies()/cmp.Or(c.large.anySize, kv.MaxValueSize), 1)
}

func (c *conn) hasEnoughLargeReplies() bool {
	l := &c.large
	bytes := l.measuredBytes + l.unmeasuredCount*cmp.Or(l.unmeasuredSize, kv.MaxValueSize)
	return bytes > 0 && bytes >= c.roomForReplies()
}

// expectReply is for an untagged command that goes to the log, for the first time.
func (c *conn) expectReply(p *pending) {
	if p.Between() {
		p.replyGuess = c.guessReply(&p.request, unmeasured)
	}
	c.large.count(p.replyGuess, 1)
}

func (l *largeReplies) count(guess, change int) {
	switch {
	case guess == unmeasured:
		l.unmeasuredCount += change
	case guess >= smallReply:
		l.measuredBytes += change * guess
	}
	assert(l.unmeasuredCount >= 0 && l.measuredBytes >= 0, "a large reply comes once")
}

// noteLargeReply follows the reply to a command that has been to the log.
func (c *conn) noteLargeReply(p *pending) {
	l := &c.large
	if l.count(p.replyGuess, -1); p.failure != nil {
		return
	}
	recent := func(size int) int { return max(len(p.reply), smallReply, size-size/64) }
	if l.anySize = recent(l.anySize); p.replyGuess == unmeasured {
		l.unmeasuredSize = recent(l.unmeasuredSize)
	}
}
