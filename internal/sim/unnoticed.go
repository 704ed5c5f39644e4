package sim

import (
	"strings"
	"time"

	"github.com/perchdb/perch/internal/history"
	"github.com/perchdb/perch/internal/kv"
	"github.com/perchdb/perch/internal/wire"
)

// clockRecord excuses the stale reads that docs/hot-keys.md admits, and no others.
//
// Those take two nodes whose clocks break the promise, and that both have reason to trust
// them. The reason is this: with its clock as it is now, the node has had an exchange with each
// of a majority of voters in which the two clocks seemed within the bound and the margin, and
// it has not seen its clock step in the last second. The record works that out from the true
// clocks and the messages, and asks a replica only who the voters are. A read is then excused
// by as much as the promise is broken.
//
// Only random runs keep such a record. A scenario is excused nothing.
type clockRecord struct {
	*World
	seen  map[*Node]*clockSeen // by each node's present process
	open  map[*Node]*credit
	spans []*credit
}

// clockSeen is what one process has had the chance to learn of its clock.
type clockSeen struct {
	last      reading           // when it last handled a renewal or a grant
	steppedAt time.Duration     // at the earliest
	agreed    map[*Node]reading // when each voter's clock last seemed close
}

type reading struct{ at, wallError time.Duration }

// credit is a time for which a node had reason to trust its clock, and the clock stood still.
type credit struct {
	node      *Node
	from, to  time.Duration
	wallError time.Duration
	bound     time.Duration
}

const (
	// stampLife is the longest that a responder ignores a write.
	stampLife = 500 * time.Millisecond

	// quarantine is the documents' second, less the time between two renewals.
	quarantine = 900 * time.Millisecond
)

func newClockRecord(w *World) *clockRecord {
	return &clockRecord{World: w, seen: map[*Node]*clockSeen{}, open: map[*Node]*credit{}}
}

// hear takes each message that a process is about to handle.
func (c *clockRecord) hear(p *process, m *wire.Message) {
	if c == nil || p.node.MaxClockOffset == 0 {
		return
	}
	switch body := m.Body.(type) {
	case *wire.Renew:
		c.look(p.node)
	case *wire.Grant:
		c.look(p.node)
		if body.Holder == p.incarnation && p.seemsClose(body) {
			c.seen[p.node].agreed[c.Node(m.From.Node)] = c.seen[p.node].last
		}
	default:
		return
	}
	c.review(p.node)
}

func (c *clockRecord) look(n *Node) {
	s := c.seen[n]
	if s == nil {
		s = &clockSeen{agreed: map[*Node]reading{}}
		c.seen[n] = s
	} else if c.movedSince(n, s.last) {
		s.steppedAt = s.last.at
		c.close(n)
	}
	s.last = reading{at: c.now, wallError: n.wallError}
}

// movedSince reports whether a clock has moved by more than 1 ms either way and drift explain.
func (c *clockRecord) movedSince(n *Node, then reading) bool {
	age := c.now - then.at
	unseen := 2*time.Millisecond + wire.Drift(age) + time.Duration(maxDrift*float64(age))
	return (n.wallError - then.wallError).Abs() > unseen
}

func (p *process) seemsClose(g *wire.Grant) bool {
	now := p.clock()
	roundTrip := now.Mono - g.Sent
	offset := g.Wall - (now.Wall - roundTrip/2)
	margin := 2*time.Millisecond + roundTrip/20
	return offset.Abs() <= max(p.node.MaxClockOffset, g.ClockBound)+margin
}

// forget follows the end of a node's process.
func (c *clockRecord) forget(n *Node) {
	if c != nil {
		c.seen[n] = &clockSeen{last: reading{at: c.now, wallError: n.wallError}, steppedAt: c.now, agreed: map[*Node]reading{}}
		c.close(n)
	}
}

// stepped follows a change of a node's clock.
func (c *clockRecord) stepped(n *Node) {
	if c != nil {
		c.close(n)
		c.review(n)
	}
}

func (c *clockRecord) close(n *Node) {
	if span := c.open[n]; span != nil {
		span.to = c.now
		delete(c.open, n)
	}
}

func (c *clockRecord) review(n *Node) {
	s := c.seen[n]
	if s == nil || c.open[n] != nil || n.MaxClockOffset == 0 {
		return
	}
	if c.now < s.steppedAt+quarantine {
		return
	}
	voters := where(n.Status().Members, func(m wire.Member) bool { return m.Voter })
	agreeing := where(voters, func(m wire.Member) bool { return c.agrees(n, c.Node(m.Node)) })
	if 2*len(agreeing) > len(voters) {
		c.open[n] = &credit{node: n, from: c.now, to: never, wallError: n.wallError, bound: n.MaxClockOffset}
		c.spans = append(c.spans, c.open[n])
	}
}

// agrees reports whether a node's clock has stayed as it was when a voter last agreed with it.
func (c *clockRecord) agrees(n, voter *Node) bool {
	then, ok := c.seen[n].agreed[voter]
	return n == voter || ok && !c.movedSince(n, then)
}

// excess returns by how much a trusted clock was too far ahead of that of a read's responder.
func (c *clockRecord) excess(r *Request) (most time.Duration) {
	from, to := time.Duration(r.Call)-stampLife, time.Duration(r.Return)
	spans := where(c.spans, func(s *credit) bool { return s.from <= to && s.to >= from })
	for _, responder := range spans {
		if responder.node != r.node && r.Path != Forwarded {
			continue
		}
		for _, releaser := range spans {
			if releaser.node != responder.node {
				most = max(most, releaser.wallError-responder.wallError-max(releaser.bound, responder.bound))
			}
		}
	}
	return most
}

// excuse returns a request as the checker should see it. A read that may be stale is taken to have
// begun that much earlier, and never by more than stampLife. The keys of one read may each be stale
// by a different time, as may the reads of a pipeline. So the request itself counts as refused, and
// each of its keys is checked by a read that stands alone. Transactions are not taken apart.
func (c *clockRecord) excuse(r *Request) (op history.Op, alone []history.Op) {
	op = r.Op
	if c == nil || r.Path == Write || !r.OK() {
		return op, nil
	}
	excess := min(c.excess(r), stampLife)
	if excess == 0 {
		return op, nil
	}
	c.probes["read excused for a clock that cannot be noticed"]++
	early := history.Op{Node: op.Node, Args: op.Args, Reply: op.Reply, Call: op.Call - int64(excess), Return: op.Return}
	op.Outcome = history.Refused
	switch command, _ := kv.Resolve(toBytes(op.Args)); {
	case op.Args[0] == "MGET":
		return op, splitMGet(early)
	case command != nil && len(command.Keys.Of(toBytes(op.Args))) == 1:
		return op, []history.Op{early}
	}
	return op, nil
}

// splitMGet returns an MGET of each key. The simulator's values have no line breaks.
func splitMGet(whole history.Op) (parts []history.Op) {
	values := strings.Split(whole.Reply, "\r\n$")[1:]
	for i, value := range values {
		part := whole
		part.Args = []string{"MGET", whole.Args[1+i]}
		part.Reply = "*1\r\n$" + strings.TrimSuffix(value, "\r\n") + "\r\n"
		parts = append(parts, part)
	}
	return parts
}
