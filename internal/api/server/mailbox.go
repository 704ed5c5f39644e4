package server

import (
	"errors"
	"sync"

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
type mailbox struct {
	budget *budget

	// wake is rung whenever done grows. The receiver makes and closes it.
	wake queue.Bell

	spare []*pending // empty; it is the next done

	mu         sync.Mutex
	done       []*pending
	replyBytes int // of large replies posted and not yet sent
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
		return
	}
	// A reply's size is not known when its command is taken, so this is the only
	// place to bound it.
	if size := len(p.reply); size > smallReply {
		if m.replyBytes+size <= maxReplyBytes && m.budget.take(size) {
			m.replyBytes += size
		} else {
			p.reply, p.failure = nil, errReplyDropped
		}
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
		accept(p)
	}
	m.spare = nil
	if cap(done) <= keptMail {
		m.spare = done[:0]
	}
}

// sent gives back what post took for a reply.
func (m *mailbox) sent(reply []byte) {
	if len(reply) <= smallReply {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.closed {
		m.replyBytes -= len(reply)
		m.budget.add(-len(reply))
	}
}

func (m *mailbox) close() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.closed = true
	m.budget.add(-m.replyBytes)
	if m.wake != nil {
		close(m.wake)
	}
}
