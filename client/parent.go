package client

import (
	"context"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/protocol/sublease"
)

// crowd is how many commands in flight may be what delays a renewal.
const crowd = 256

// A parent is a node, as the cache sees it. While the cache wants sub-leases from it, it has
// one request on its way, or a timer for the next. Otherwise it costs nothing.
type parent struct {
	number      int
	conn        *conn                // the first to that node
	bypass      atomic.Pointer[conn] // nil until it is needed: see route
	isAsking    atomic.Bool
	wantsBypass atomic.Bool

	// These belong to whoever has set isAsking.
	timer   *time.Timer
	asked   sublease.Request
	askedAt time.Time
	command Command
	grant   sublease.Grant
}

func newParent(number int, cn *conn) *parent {
	p := &parent{number: number, conn: cn}
	p.timer = time.AfterFunc(time.Hour, p.ask)
	p.timer.Stop()
	return p
}

// rouse follows each miss.
func (p *parent) rouse() {
	if p.isAsking.Load() || !p.conn.client.cache.IsAwake(p.number) {
		return
	}
	if p.isAsking.CompareAndSwap(false, true) {
		p.ask()
	}
}

func (p *parent) ask() {
	c := p.conn.client
	if c.closed.Load() || p.conn.isLeaving.Load() || !c.cache.IsAwake(p.number) {
		p.isAsking.Store(false)
		return
	}
	var hits uint64
	p.asked, hits = c.cache.Ask(p.number)
	p.askedAt = time.Now()
	var room [32]byte
	p.command.Reset("SUBLEASE").Add(p.asked.Cursor.Append(room[:0]))
	p.command.Add(strconv.AppendUint(room[:0], hits, 10))
	if example := c.cache.Example(p.number, hits); example != nil {
		p.command.Add(example)
	}
	p.command.effect = reads

	k := c.newCall(context.Background(), &p.command, p)
	k.isRenewal = true
	cn := p.route()
	k.home = cn
	k.spell(&p.command)
	k.dispatch(cn)
	cn.flush()
}

// route returns the connection for a renewal.
//
// That is usually the one with the misses, since a grant that passes a loan spoils it. But once a sub-lease
// lapses, all reads miss. If renewals waited behind those, each would come too late, and the flood would never end.
func (p *parent) route() *conn {
	if cn := p.bypass.Load(); cn != nil && cn.up.Load() && p.wantsBypass.Load() {
		return cn
	}
	return p.conn
}

// noteDelay wants the bypass from a renewal that was late in a crowd, until the crowd has gone.
func (p *parent) noteDelay(wasLate bool) {
	if !wasLate && !p.wantsBypass.Load() {
		return
	}
	p.conn.mu.Lock()
	defer p.conn.mu.Unlock()
	p.wantsBypass.Store(p.conn.pending.count >= crowd)
}

// tendBypass is for Client.watch.
func (p *parent) tendBypass(now time.Time) {
	c, cn := p.conn.client, p.bypass.Load()
	switch {
	case cn != nil:
		cn.expire(now)
		cn.probe(now)
	case p.wantsBypass.Load():
		cn = newConn(c, p.conn.addr, p.conn.link)
		p.bypass.Store(cn)
		cn.start(nil)
	}
}

// Handle takes the answer to ask.
func (p *parent) Handle(reply Reply, err error) {
	c := p.conn.client
	p.noteDelay(err != nil || time.Since(p.askedAt) > sublease.Length/2)
	wasGranting := p.grant.Length > 0
	if err == nil {
		err = p.grant.Parse(reply.Bytes)
	}
	if err == nil {
		c.cache.Granted(p.number, p.asked, &p.grant)
	} else {
		p.grant.Refusal = "a request for a sub-lease has failed: " + err.Error()
		c.cache.NoteAnswer(p.number, p.grant.Refusal)
	}
	// A node that is cut off sits on reads from this moment. They need not become overdue first.
	if wasGranting && p.grant.Refusal == sublease.NoLease {
		p.conn.note(condition{lapsed: true})
	}
	p.timer.Reset(p.grant.Interval() - time.Since(p.askedAt))
}
