package server

import "github.com/perchdb/perch/internal/data/kv"

// This file bounds the reads of a connection that go through the log together: those between writes, those that an edge has
// the log keep, and far or lapsed ones. Their replies come at once, however slowly the client reads, and those that
// find no room are dropped. A reply's size is not known in advance, so it is guessed. It runs under the connection's lock.

// maxLargeBytes leaves room in a mailbox for guesses that are too low.
const maxLargeBytes = maxReplyBytes * 3 / 4

// largeReplies follows the reads whose keys hold more than a smallReply, or may.
type largeReplies struct {
	underWay int
	size     int // about the largest of the pipeline's recent ones; zero until one has come
}

// mayHaveLargeReply takes a read, or one that the log is to keep.
func (c *conn) mayHaveLargeReply(r *request) bool {
	if r.command == nil { // TIME
		return false
	}
	return r.command.RunsScript(r.args) || !kv.HoldsLittle(c.server.options.State, r.keys, r.hashes, smallReply)
}

// maxLargeReplies is the sequence.Queue's MaxLarge.
func (c *conn) maxLargeReplies() int {
	size := c.large.size
	if size == 0 {
		size = kv.MaxValueSize
	}
	return max(min(maxLargeBytes, int(c.share.buffered.limit/2))/size, 1)
}

func (c *conn) hasEnoughLargeReplies() bool {
	return c.large.underWay > 0 && c.large.underWay >= c.maxLargeReplies()
}

// expectReply is for an untagged command that goes to the log, for the first time.
func (c *conn) expectReply(p *pending) {
	if p.Between() {
		p.hasLargeReply = c.mayHaveLargeReply(&p.request)
	}
	if p.hasLargeReply {
		c.large.underWay++
	}
}

// noteLargeReply follows the reply to a command that has been to the log.
func (c *conn) noteLargeReply(p *pending) {
	l := &c.large
	l.underWay--
	assert(l.underWay >= 0, "a large reply comes once")
	if p.failure == nil {
		l.size = max(len(p.reply), smallReply, l.size-l.size/64)
	}
}
