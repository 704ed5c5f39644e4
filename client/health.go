package client

import (
	"cmp"
	"io"
	"slices"
	"strconv"
	"sync/atomic"
	"time"
)

const (
	// shunFor is how long a node that refused a command is passed over.
	shunFor = 250 * time.Millisecond
	// lineShunFor is the same for a node that has turned a line away.
	lineShunFor = time.Second
	// A node that has lost its lease under load may soon lose it again, so lines do not seek it out for this long.
	lapseMemory = 10 * time.Second

	// A node at which a command has waited for overdueAfter is asked, at intervals,
	// whether it holds a lease.
	overdueAfter     = 400 * time.Millisecond
	lateRead         = 25 * time.Millisecond // the same for a read on a line, which holds up all behind it
	leaseAskInterval = 100 * time.Millisecond

	// A node without a lease answers all the same, through a neighbour, at several times
	// the cost to both. So one that has neighbours is also asked while it is in use: after
	// this many commands, or this long.
	askAfterCommands = 1024
	askAfter         = time.Second

	// Writes wait for a silent node as they do on a line of an edge: so long for each few of them.
	fewWrites        = 64
	waitPerFew       = 16 * time.Millisecond
	longestHedgeWait = 200 * time.Millisecond
)

// The other sections of INFO are too costly to ask for so often.
var ping, info = newCommand("PING"), newCommand("INFO").AddString("perch")

// health is what a connection believes about its node.
//
// A slow answer says nothing about a node: a write takes a trip round the world,
// and a read of its key may wait for it. Hedging every slow command would double
// the load just when the cluster is struggling. But a running node answers PING
// at once. So a connection that is waiting and hears nothing sends one, and only
// if that too goes unanswered is the node silent and its commands hedged.
//
// A node that is cut off from its peers answers PING, and sits on writes for
// seconds. It differs from one that waits out a stall with everyone else in that
// it loses its lease, and is then treated like a silent one until it has one again.
type health struct {
	heard  atomic.Bool // some bytes have come since the last probe
	silent atomic.Bool
	lapsed atomic.Bool // it last said that it holds no lease
	ready  atomic.Bool // and that it is in touch with the log, as a drained or far node is without one

	// A node that has just started answers from its disk, which is some fifty times
	// dearer. Its neighbours take its share until it has filled its memory, as they do
	// while it has no lease.
	spared atomic.Bool

	hasLatelyLapsed atomic.Bool

	overflows atomic.Bool // it has more data than memory

	// A node that cannot take writes just now may well answer reads, which
	// should not cross an ocean for that.
	refusesReads, refusesWrites, refusesLines atomic.Bool

	opinion       secondOpinion
	backlogAtPing time.Duration // belongs to Client.watch

	pingedAt time.Time // zero unless a PING is out; belongs to Client.watch
	hedgedAt time.Time // when its writes were last hedged for its silence; belongs to Client.watch
	askedAt  time.Time // when it was last asked about its lease; belongs to Client.watch
	askedTag uint64    // of that question
	wasBusy  bool      // commands were in flight then
}

func (cn *conn) healthy(mutates bool) bool {
	return cn.up.Load() && !cn.silent.Load() && !cn.lapsed.Load() && !cn.refusesReads.Load() && (!mutates || !cn.refusesWrites.Load())
}

// heeding takes any bytes for a sign of life, since one large reply may take long.
type heeding struct {
	socket io.Reader
	health *health
}

func (h heeding) Read(b []byte) (int, error) {
	n, err := h.socket.Read(b)
	if n > 0 && !h.health.heard.Load() {
		h.health.heard.Store(true)
	}
	return n, err
}

func (h *health) shun(mutates bool) {
	if mutates {
		setFor(&h.refusesWrites, shunFor)
	} else {
		setFor(&h.refusesReads, shunFor)
	}
}

func setFor(flag *atomic.Bool, d time.Duration) {
	if flag.CompareAndSwap(false, true) {
		time.AfterFunc(d, func() { flag.Store(false) })
	}
}

// probe looks for signs of life. It is called several times per HedgeAfter.
func (cn *conn) probe(now time.Time) {
	switch {
	case !cn.up.Load(): // a machine that has frozen or vanished leaves its lines open
		cn.pingedAt = time.Time{}
		cn.silent.Store(false)
		cn.warnLines()
	case cn.heard.Swap(false):
		cn.pingedAt = time.Time{}
		cn.silent.Store(false)
	case cn.pingedAt.IsZero():
		othersWait := cn.linesWaiting.Load() > 0 || slices.ContainsFunc(cn.sideConns(), (*conn).isDialling)
		isAskingInVain := cn.leaseTag.Load() != 0 && now.Sub(cn.askedAt) > deadAfter+cn.node.Load().roundTrip
		cn.mu.Lock()
		if cn.pending.count > 0 || othersWait || isAskingInVain {
			cn.queue(ping, nil)
			cn.pingedAt, cn.backlogAtPing = now, cn.backlog()
		}
		cn.mu.Unlock()
		cn.flush()
	case now.Sub(cn.pingedAt) > cn.client.opts.HedgeAfter+cn.node.Load().roundTrip:
		cn.silent.Store(true)
		cn.spared.Store(true) // it may wake without a lease
		cn.hedge(cn.mustHedgeWrites(now))
		cn.judgeSilence(now)
	}
}

// mustHedgeWrites is for a node that is silent. One that is only overloaded is silent too, and twins of its writes
// would overload the others. So the more it has, the longer they wait, and the more seldom they are looked through.
func (cn *conn) mustHedgeWrites(now time.Time) bool {
	wait := min(time.Duration(cn.writesAtNode()/fewWrites)*waitPerFew, longestHedgeWait)
	if now.Sub(cn.pingedAt) < wait || now.Sub(cn.hedgedAt) < wait {
		return false
	}
	cn.hedgedAt = now
	return true
}

// askAboutLease has note called, unless the connection breaks first.
func (cn *conn) askAboutLease(now time.Time) {
	cn.mu.Lock()
	if cn.up.Load() && cn.leaseTag.Load() == 0 && now.Sub(cn.askedAt) >= leaseAskInterval {
		cn.wasBusy = cn.pending.count > 0
		cn.askedTag, cn.askedAt = cn.queue(info, nil), now
		cn.leaseTag.Store(cn.askedTag)
	}
	cn.mu.Unlock()
	cn.flush()
}

// checkIsDue reports whether it is time for a routine question.
func (cn *conn) checkIsDue(now time.Time) bool {
	cn.mu.Lock()
	sent := cn.pending.lastTag - cn.askedTag
	cn.mu.Unlock()
	return cn.client.hasSeveralNodes() && (sent >= askAfterCommands || sent > 0 && now.Sub(cn.askedAt) >= askAfter)
}

// hasBeenUsed reports whether a command may have run since the last question.
func (cn *conn) hasBeenUsed() bool {
	cn.mu.Lock()
	defer cn.mu.Unlock()
	return cn.wasBusy || cn.pending.lastTag != cn.askedTag
}

// hasSeveralNodes is about the client's own region.
func (c *Client) hasSeveralNodes() bool { return len(c.routes.Load().local) > c.opts.ConnsPerNode }

// condition is what a node says of itself.
type condition struct {
	lapsed, ready, warming, overflows bool
	binSeed                           uint64 // zero until it knows that keys are spread
}

func conditionIn(info map[string]string) condition {
	seed, _ := strconv.ParseUint(info["perch_bin_seed"], 16, 64)
	return condition{info["perch_lease"] == "none", info["perch_ready"] == "1", info["perch_warming"] == "1", info["perch_beyond_memory"] == "1", seed}
}

func (cn *conn) note(c condition) {
	if c.binSeed != 0 {
		cn.client.binSeed.Store(c.binSeed)
	}
	cn.overflows.Store(c.overflows)
	cn.ready.Store(c.ready)
	cn.spared.Store(c.warming || c.lapsed)
	lapsed := c.lapsed && !cn.client.opts.DisableHedging
	if cn.lapsed.Swap(lapsed) && !lapsed && cn.up.Load() {
		setFor(&cn.hasLatelyLapsed, lapseMemory)
	}
	if lapsed && cn.up.Load() {
		cn.hedge(true)
	}
}

// hedge sends a twin of each waiting attempt to another node. The originals
// stay, since the node may wake before the twins are answered.
func (cn *conn) hedge(writesToo bool) {
	cn.warnLines()
	for _, side := range cn.sideConns() { // It may still be dialling.
		side.hedge(writesToo)
	}
	other := cn.client.pickHealthy(false, cn)
	if other == nil || !writesToo && cn.cargo == bulkWrites {
		return
	}
	var twins, stages []*call
	cn.visitPending(func(a *attempt) {
		if !a.mutates && a.call.isStage {
			stages = append(stages, cn.pending.take(a.tag))
		} else if !a.hedged && (writesToo || !a.mutates) && a.call.addHedge() {
			a.hedged = true
			twins = append(twins, a.call)
		}
	})
	for _, k := range stages {
		k.settle(cn, lost, Reply{}, ErrUnavailable)
	}
	for _, k := range twins {
		k.dispatch(cmp.Or(cn.client.pickHealthyFor(k.place, false, cn), other))
	}
	cn.client.Flush()
}
