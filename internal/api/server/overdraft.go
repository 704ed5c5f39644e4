package server

import (
	"fmt"
	"time"

	"github.com/perchdb/perch/internal/machine"
)

// This file bounds the replies that mailboxes keep although there was no room. None of it needs the connection's lock.

var errNoRoomForReply = fmt.Errorf("%w: this node has no memory for more replies until those that wait have been read", machine.ErrTryAgain)

func (c *conn) addOverdraft(bytes int) {
	c.mail.overdraft.Add(int64(bytes))
	c.mail.share.overdraft.Add(int64(bytes))
	c.server.overdraft.Add(int64(bytes))
}

// refuseTaking is the sequence.Place's Refusal of a write that may take data.
func (c *conn) refuseTaking() error {
	if c.mail.overdraft.Load() > 0 || c.isUserOverdrawn() {
		return errNoRoomForReply
	}
	return nil
}

// isUserOverdrawn keeps many connections from each adding a little.
func (c *conn) isUserOverdrawn() bool {
	return c.mail.share.overdraft.Load() > 0 && c.server.overdraft.Load() > c.server.buffered.limit/4
}

// watchOverdraft ends a connection that reads no reply for stallTime, while that keeps its
// user's other connections from taking data. It needs the mailbox's lock.
func (c *conn) watchOverdraft() {
	m := &c.mail
	if m.watch != nil {
		return
	}
	sentBefore := m.sentBytes
	m.watch = time.AfterFunc(stallTime, func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.watch = nil
		switch {
		case m.overdraft.Load() == 0:
		case m.sentBytes == sentBefore && c.isUserOverdrawn():
			c.sever()
		default:
			c.watchOverdraft()
		}
	})
}
