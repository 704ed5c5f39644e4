package server

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/sys/cpucache"
	"github.com/perchdb/perch/internal/sys/queue"
)

const (
	// A reply up to this size was paid for with its pending command.
	smallReply = 1 << 10

	// maxReplyBytes bounds the larger replies that wait for one client.
	maxReplyBytes = 64 << 20

	// An idle mailbox keeps room for so many commands.
	keptMail = 1024
)

var errReplyDropped = errors.New("there is no memory to keep the reply: read replies sooner, or ask for fewer large ones at a time")

// A mailbox carries finished commands to a connection's finisher. Its lock is
// never held across anything slow, so the protocol's loop can afford to take it.
// It holds no more than the connection has pending.
//
// A reply's size is not known when its command is taken, so this is the only place to bound it.
// One that finds no room is dropped, unless it may be the only copy of some data, as that of LPOP is.
// That is kept as an overdraft, and no more such writes enter the log until it has been read.
// So an overdraft is at most the replies to the work that admission lets a user have in flight.
type mailbox struct {
	share     *share
	overdraft atomic.Int64 // bytes

	// wake is rung whenever done grows. The receiver makes and closes it.
	wake queue.Bell

	spare []*pending // empty; it is the next done

	mu         sync.Mutex
	done       []*pending
	replyBytes int         // of large replies posted and not yet sent
	sentBytes  int         // of those, ever
	watch      *time.Timer // see watchOverdraft
	closed     bool
}

// open reports whether the mailbox had not been opened before.
func (m *mailbox) open() bool {
	if m.wake != nil {
		return false
	}
	m.wake = queue.NewBell()
	return true
}

func (m *mailbox) post(p *pending) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.closed {
		p.claim.Abandon()
		return
	}
	switch size := len(p.reply); {
	case size <= smallReply:
	case m.replyBytes+size <= maxReplyBytes && m.share.buffered.take(size):
		m.replyBytes += size
	case p.takesData:
		m.share.buffered.add(size)
		m.replyBytes += size
		p.isOverdraft = true
		p.conn.addOverdraft(size)
		p.conn.watchOverdraft()
	default:
		p.reply, p.failure = nil, errReplyDropped
	}
	m.done = append(m.done, p)
	m.wake.Ring()
}

// collect hands out the finished commands, and then keeps nothing of them. It is for the finisher.
func (m *mailbox) collect(accept func(*pending)) {
	m.mu.Lock()
	done := m.done
	m.done = m.spare
	m.mu.Unlock()
	for i, p := range done {
		done[i] = nil
		if i+1 < len(done) {
			cpucache.FetchValueToWrite(done[i+1])
		}
		accept(p)
	}
	m.spare = nil
	if cap(done) <= keptMail {
		m.spare = done[:0]
	}
}

// sent gives back what post took for a reply.
func (m *mailbox) sent(p *pending) {
	size := len(p.reply)
	if size <= smallReply {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.closed {
		return
	}
	m.replyBytes -= size
	m.sentBytes += size
	m.share.buffered.add(-size)
	if p.isOverdraft {
		p.conn.addOverdraft(-size)
	}
}

func (c *conn) closeMail() {
	m := &c.mail
	m.mu.Lock()
	defer m.mu.Unlock()
	m.closed = true
	m.share.buffered.add(-m.replyBytes)
	c.addOverdraft(-int(m.overdraft.Load()))
	if m.watch != nil {
		m.watch.Stop() // It would keep the connection, with all its replies.
	}
	if m.wake != nil {
		close(m.wake)
	}
}
