package client

import (
	"cmp"
	"fmt"
	"strconv"

	"github.com/perchdb/perch/internal/sys/poll"
)

// A guest delivers so many replies in a turn, and leaves a flood to the connection's own goroutine.
const maxGuestReplies = 128

// read delivers replies until the socket fails. The lender may be nil.
func (cn *conn) read(replies *replyReader, lender poll.Lender) error {
	g := &guest{conn: cn, replies: replies, lender: lender}
	for g.err == nil {
		if lender != nil && g.Receive() {
			err := lender.Lend(g)
			g.err = cmp.Or(g.err, err)
		} else if g.err == nil {
			g.err = cn.readReply(replies)
		}
	}
	return g.err
}

// A guest reads a node's replies on one of the poller's workers.
type guest struct {
	conn    *conn
	replies *replyReader
	lender  poll.Lender
	err     error // that ends the connection
}

// Receive implements poll.Guest. It leaves a long reply that is still arriving, which it would parse anew for each packet.
func (g *guest) Receive() bool {
	g.lender.HurryReads(true)
	defer g.lender.HurryReads(false)
	for range maxGuestReplies {
		err := g.conn.readReply(g.replies)
		if err == poll.ErrEmpty {
			return len(g.replies.buf) < readBufferSize
		}
		if g.err = err; err != nil {
			break
		}
	}
	return false
}

// Send implements poll.Guest. The Handlers have done that.
func (*guest) Send() {}

// readReply delivers one reply. After poll.ErrEmpty it may be called again.
func (cn *conn) readReply(replies *replyReader) error {
	reply, err := replies.next()
	if err != nil {
		return err
	}
	if len(reply.Elems) != 2 {
		return fmt.Errorf("a reply without a tag: %q", reply.Bytes)
	}
	tag, err := strconv.ParseUint(string(reply.Elems[0].Bytes), 10, 64)
	if err != nil {
		return fmt.Errorf("a reply with a foreign tag: %w", err)
	}
	reply.Elems[1].Raw = replies.untagged()
	if err := cn.noteIfAboutLease(tag, reply.Elems[1]); err != nil {
		return err
	}
	cn.deliver(tag, reply.Elems[1])
	return nil
}
