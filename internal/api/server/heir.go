package server

import (
	"fmt"
	"net/netip"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file has a connection's first EXEC checked against the watches that its client may have lost: see kv/heirs.go.
// All of it runs under the connection's lock.

const (
	// An EXEC waits for contestTime for a changed watch that may still have its connection. Its client then usually ends it.
	contestTime = 750 * time.Millisecond

	// In settleTime, a node logs the loss of a watch, or else its peers find it silent.
	settleTime = 500 * time.Millisecond

	minContestRest = 5 * time.Millisecond
	maxContestRest = 150 * time.Millisecond
)

var errLabelOfAnother = fmt.Errorf("%w: the address that this connection has stated would mix its watches with another user's", machine.ErrTryAgain)

type heirship uint8

const (
	heir       heirship = iota // its client may count on a WATCH of an earlier connection
	disclaimed                 // it has since sent UNWATCH or RESET, but an EXEC before that may still be waiting
	judged                     // the log has answered an EXEC
)

// An inheritance is what a connection knows of its client's earlier ones.
type inheritance struct {
	heirship      heirship
	hasJudgedRead bool // That spares only later reads. The first EXEC that writes is judged all the same.

	// These are for an edge's line, which stands for the connection of the edge's client.
	isAnonymous bool          // an edge of an earlier release does not say for whom
	address     netip.Addr    // zero if the client is on the edge's machine
	extraAge    time.Duration // by how much that connection is older
	isSilent    bool          // its client's library reconnects in silence
}

func (i *inheritance) disclaim() { i.heirship = max(i.heirship, disclaimed) }

// clientFor is "CLIENT FOR address age". The address may be empty. The age is in microseconds, and is negative unless the client is an heir.
func clientFor(c *conn, args [][]byte) {
	w := &c.watcher
	age, isNumber := resp.ParseInt(args[3])
	if !isNumber || !c.order.IsStrict() || w.address.UnmarshalText(args[2]) != nil {
		c.fail(kv.ErrSyntax)
		return
	}
	w.isAnonymous, w.extraAge = false, time.Duration(age)*time.Microsecond-c.age()
	if age < 0 {
		w.disclaim()
	}
	replyOK(c, args)
}

// clientSilent is "CLIENT SILENT". It is no part of CLIENT FOR, since a node of an earlier release must still take that.
func clientSilent(c *conn, args [][]byte) {
	c.watcher.isSilent = true
	replyOK(c, args)
}

// label is zero if the connection neither leaves nor inherits watches.
func (c *conn) label() kv.Label {
	if c.watcher.isAnonymous {
		return 0
	}
	address := c.watcher.address
	if !address.IsValid() {
		remote, _ := netip.ParseAddrPort(c.socket.RemoteAddr().String())
		address = remote.Addr()
	}
	return c.server.options.Machine.Label(c.owner, address)
}

// statesLabelOfAnother is for a command that is being launched. Only an IPv6 address has enough bits to aim at a label.
func (c *conn) statesLabelOfAnother(p *pending) bool {
	return (p.mayInherit || p.is(kv.Watch)) && c.watcher.address.Unmap().Is6() && c.server.options.Machine.IsLabelOfAnother(c.label(), p.owner)
}

// withKin is for a command whose turn has come. One before it may have named the client's library since it arrived.
func (c *conn) withKin(p *pending, command []byte) []byte {
	return c.server.options.Machine.WithKin(command, p.owner, c.isSilent())
}

func (c *conn) isSilent() bool { return c.watcher.isSilent || c.library.ReconnectsInSilence() }

// mayHaveLostWatch reports whether even a transaction that only reads must be judged. It stays local while this node knows of no watch that could stop it.
func (c *conn) mayHaveLostWatch() bool {
	return c.watcher.heirship == heir && !c.watcher.hasJudgedRead && c.isSilent() && c.server.options.Machine.HasSilentWatches(c.owner)
}

// watchSource dates a WATCH no later than it came.
func (c *conn) watchSource() kv.WatchSource {
	status := c.server.options.Backend.Status()
	return kv.WatchSource{Label: c.label(), Date: status.Due(c.now()).Wall, Process: status.Moment.Incarnation}
}

// latestOpening dates the client's connection no earlier than it was opened. It returns zero if the clocks are in doubt.
func (c *conn) latestOpening() time.Duration {
	o := &c.server.options
	age, dating, now := c.age()+c.watcher.extraAge, o.Backend.Status().Dating, o.Backend.Now()
	if dating.InDoubt(now) || dating.Latest == 0 {
		return 0
	}
	return max(dating.Calendar.Correct(now).Wall, now.Mono+time.Duration(dating.Latest)) - age
}

// guarded returns a command as it goes to the log, with all that it depends on.
func (c *conn) guarded(p *pending) []byte {
	command := p.encoded
	if p.watches != nil && p.is(kv.Write) {
		command = p.watches.Guard(command)
	}
	return c.inherited(p, command)
}

func (c *conn) inherited(p *pending, command []byte) []byte {
	if !p.mayInherit || c.watcher.heirship == judged {
		return command
	}
	label := c.label()
	if p.EndsRun = label != 0; !p.EndsRun {
		return command
	}
	try := kv.EarlyTry
	switch {
	case !p.contestedAt.IsZero() && time.Since(p.contestedAt) >= contestTime:
		try = kv.LastTry
	case c.age()+c.watcher.extraAge >= settleTime:
		try = kv.SettledTry
	}
	status := c.server.options.Backend.Status()
	var heard []wire.Incarnation
	for i := range status.Peers {
		if peer := &status.Peers[i]; try != kv.EarlyTry && !peer.Silent {
			heard = append(heard, peer.Process)
		}
	}
	source := kv.WatchSource{Label: label, Date: c.latestOpening(), Process: status.Moment.Incarnation}
	return c.withKin(p, kv.Inherit(command, source, try, heard))
}

// retryContested takes an heir's EXEC that has finished, and reports whether it will be sent again.
func (c *conn) retryContested(p *pending) bool {
	if !kv.IsContested(p.reply) {
		switch {
		case p.failure != nil, p.err != nil:
		case p.isHeirsRead:
			c.watcher.hasJudgedRead = true
		default:
			c.watcher.heirship = judged
		}
		return false
	}
	if p.contestedAt.IsZero() {
		p.contestedAt = time.Now()
	}
	p.reply = nil
	waited := time.Since(p.contestedAt)
	c.After(min(max(waited, minContestRest), maxContestRest, contestTime-waited), func() {
		if !c.dead {
			c.launch(p)
		}
	})
	return true
}

// loseWatches is for a connection that takes no more commands. Unless its client has said QUIT, that may go on at another.
func (c *conn) loseWatches() {
	for _, list := range c.watcher.unreleased {
		list.isLost = !c.hasQuit
	}
}

// release returns the command that tells the log of the list's end.
func (l *watchList) release() []byte {
	if l.isLost {
		return l.Lose()
	}
	return l.Unwatch()
}
