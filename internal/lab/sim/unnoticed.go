package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/kv/kvtest"
	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// clockRecord excuses the stale reads that journal/details/clocks.md admits, and no others.
//
// Those take two nodes whose clocks break the promise, and that both have reason to trust
// them. The reason is this: with its clock as it is now, the node has had an exchange with each
// of a majority of voters in which the two clocks seemed within the bound and the margin, and
// it has not seen its clock step in the last second. The record works that out from the true
// clocks and the messages, and asks a replica only who the voters are. A read is then excused
// by as much as the promise is broken, unless none of its keys has had a stamped write, or the
// exchanges had shown that one of the two nodes must give way. Under timed grants (R32), a read of other
// keys has that excuse too, unless it has missed a write that was acknowledged.
//
// Only random runs keep such a record. A scenario is excused nothing.
type clockRecord struct {
	*World
	seen  map[*Node]*clockSeen // by each node's present process
	open  map[*Node]*credit
	spans []*credit

	hasTimedGrants bool
	stampedSlots   map[wire.Slot]bool
	acknowledged   *acknowledged // see noteLog

	parser   *kv.Machine
	stamped  map[uint64]time.Duration // when each key's first stamped write was received, by hash
	disputes map[[2]*Node][]dispute   // by the node that measured and the other, oldest first

	tallies []tally // left by excuse for checkTallies
}

// A tally is an excused EXISTS that found only some of its keys, and does not say which.
type tally struct {
	whole  history.Op
	excess time.Duration
}

// A dispute is an unbroken run of exchanges, each of which showed a node's clock too far from that of a
// voter that said it relied on its own. Between two readers, their exchanges with some voter showed it.
type dispute struct {
	from, to time.Duration
	voting   bool // the node that measured was a voter at some point
}

// clockSeen is what one process has had the chance to learn of its clock.
type clockSeen struct {
	last      reading              // when it last handled a renewal or a grant
	steppedAt time.Duration        // at the earliest
	agreed    map[*Node]reading    // when each voter's clock last seemed close
	windows   map[*Node]*exchanges // by voter
}

func newClockSeen() *clockSeen {
	return &clockSeen{agreed: map[*Node]reading{}, windows: map[*Node]*exchanges{}}
}

// exchanges are a window of the latest that a node has had with one process of a voter. The record does not ask which
// of them the node goes by. It draws only the conclusions that would follow from any.
type exchanges struct {
	voter    wire.Incarnation
	at       time.Duration // of the last
	byReader bool
	latest   []exchange
}

// An exchange is what one grant showed of its voter's clock.
type exchange struct {
	offset, roundTrip time.Duration
	bound             time.Duration // the larger of the two nodes'
}

func (e exchange) margin() time.Duration { return 2*time.Millisecond + e.roundTrip/20 }
func (e exchange) seemsClose() bool      { return e.offset.Abs() <= e.bound+e.margin() }
func (e exchange) provesApart() bool     { return e.offset.Abs()-e.roundTrip/2 > e.bound }

// isSteady reports whether the window is full, and most of its exchanges were about as quick as the quickest.
func (w *exchanges) isSteady() bool {
	if len(w.latest) < windowSize {
		return false
	}
	quickest := slices.MinFunc(w.latest, func(a, b exchange) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
	quick := where(w.latest, func(e exchange) bool { return e.roundTrip <= quickest.roundTrip+steadyWithin })
	return len(quick) > windowSize/2
}

// showsApart reports whether the two clocks must seem too far apart to the node that measured.
func (w *exchanges) showsApart() bool {
	if w.latest[len(w.latest)-1].provesApart() {
		return true
	}
	return !slices.ContainsFunc(w.latest, exchange.seemsClose) && w.isSteady()
}

// isAheadOf reports whether one reader's clock must seem over a bound ahead of another's to the voter of both windows.
func (w *exchanges) isAheadOf(other *exchanges, bound time.Duration) bool {
	for _, own := range w.latest {
		for _, theirs := range other.latest {
			if theirs.offset-own.offset <= bound+own.margin()+theirs.margin() {
				return false
			}
		}
	}
	return w.isSighting() && other.isSighting()
}

// isSighting reports whether a reader must be telling the voter what the window shows.
func (w *exchanges) isSighting() bool {
	return w.byReader && all(w.latest, exchange.seemsClose) && w.isSteady()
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

	// disputeGap is the longest silence within a dispute. It is too short for the voter to count as unheard.
	disputeGap = 100 * time.Millisecond

	// These two say what the documents mean by a steady link.
	windowSize   = 10
	steadyWithin = 5 * time.Millisecond

	// hearsayTime is for two readers' measurements to reach a voter, and for its verdict to come back.
	hearsayTime = time.Second
)

func newClockRecord(w *World) *clockRecord {
	return &clockRecord{
		World: w, seen: map[*Node]*clockSeen{}, open: map[*Node]*credit{}, stampedSlots: map[wire.Slot]bool{},
		parser: kv.NewMachine(kvtest.NewState()), stamped: map[uint64]time.Duration{}, disputes: map[[2]*Node][]dispute{},
	}
}

// noteStamps takes the entries that a node receives. A stale read takes two nodes that have the
// write, and at most one of them leads.
func (c *clockRecord) noteStamps(entries []wire.Entry) {
	for _, e := range entries {
		if e.StopTime == 0 {
			continue
		}
		c.stampedSlots[e.Slot] = true
		for _, hash := range c.parser.Parse(e.Command).Footprint().Hashes {
			c.stamped[hash] = cmp.Or(c.stamped[hash], c.now)
		}
	}
}

// hear takes each message that a process is about to handle.
func (c *clockRecord) hear(p *process, m *wire.Message) {
	if c == nil || p.node.MaxClockOffset == 0 {
		return
	}
	switch body := m.Body.(type) {
	case *wire.Append:
		c.noteStamps(body.Entries)
		return
	case *wire.Renew:
		c.look(p.node)
	case *wire.Grant:
		c.hasTimedGrants = c.hasTimedGrants || body.TimedLength > 0
		c.look(p.node)
		if body.Holder == p.incarnation {
			c.noteExchange(p, m.From, body)
		}
	default:
		return
	}
	c.review(p.node)
}

func (c *clockRecord) look(n *Node) {
	s := c.seen[n]
	if s == nil {
		s = newClockSeen()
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

// noteExchange takes a grant that has just arrived.
func (c *clockRecord) noteExchange(p *process, from wire.Peer, g *wire.Grant) {
	n, voter, now := p.node, c.Node(from.Node), p.clock()
	e := exchange{roundTrip: now.Mono - g.Sent, bound: max(n.MaxClockOffset, g.ClockBound)}
	e.offset = g.Wall - (now.Wall - e.roundTrip/2)
	seen := c.seen[n]
	if e.seemsClose() {
		seen.agreed[voter] = seen.last
	}

	members := n.Status().Members
	votes := func(n *Node) bool {
		return slices.ContainsFunc(members, func(m wire.Member) bool { return m.Voter && m.Node == n.Name })
	}
	w := seen.windows[voter]
	if w == nil || w.voter != from.Incarnation {
		w = &exchanges{voter: from.Incarnation}
		seen.windows[voter] = w
	}
	w.at = c.now
	w.byReader = votes(voter) && !votes(n)
	w.latest = append(w.latest[max(len(w.latest)+1-windowSize, 0):], e)

	pair := [2]*Node{n, voter}
	if g.ClockBound > 0 && votes(voter) && w.showsApart() {
		last := c.prolong(pair, 0)
		last.voting = last.voting || votes(n)
	} else if runs := c.disputes[pair]; len(runs) > 0 && runs[len(runs)-1] != (dispute{}) {
		c.disputes[pair] = append(runs, dispute{}) // so that the next proof begins a new one
	}
	if w.byReader {
		c.compareReaders(n, voter)
	}
}

// compareReaders notes the readers whose clocks a voter must find too far behind that of another.
func (c *clockRecord) compareReaders(reader, voter *Node) {
	own := c.seen[reader].windows[voter]
	for other, seen := range c.seen {
		theirs := seen.windows[voter]
		if theirs == nil || theirs.voter != own.voter || c.now > theirs.at+disputeGap {
			continue
		}
		if own.isAheadOf(theirs, max(reader.MaxClockOffset, other.MaxClockOffset)) {
			c.prolong([2]*Node{reader, other}, hearsayTime)
		}
	}
}

// prolong makes a dispute last until now, and returns it. A new one counts only after a delay.
func (c *clockRecord) prolong(pair [2]*Node, delay time.Duration) *dispute {
	runs := c.disputes[pair]
	if len(runs) == 0 || c.now > runs[len(runs)-1].to+disputeGap {
		runs = append(runs, dispute{from: c.now + delay})
		c.disputes[pair] = runs
	}
	last := &runs[len(runs)-1]
	last.to = c.now
	return last
}

// mustGiveWay reports whether one of two nodes had to distrust its clock throughout a time. A reader
// gives way to a voter at once, and so does one of two readers. Of two voters one must, once both have their proof.
func (c *clockRecord) mustGiveWay(a, b *Node, from, to time.Duration) bool {
	sides := 0
	for _, pair := range [][2]*Node{{a, b}, {b, a}} {
		for _, d := range c.disputes[pair] {
			if d.from > from || d.to < to {
				continue
			}
			if !d.voting {
				return true
			}
			sides++
		}
	}
	return sides == 2
}

// forget follows the end of a node's process.
func (c *clockRecord) forget(n *Node) {
	if c != nil {
		s := newClockSeen()
		s.last = reading{at: c.now, wallError: n.wallError}
		s.steppedAt = c.now
		c.seen[n] = s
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
	if c.hasTimedGrants {
		from = time.Duration(r.Call) - coasting
	}
	spans := where(c.spans, func(s *credit) bool { return s.from <= to && s.to >= from })
	for _, responder := range spans {
		if responder.node != r.node && r.Path != Forwarded && !slices.Contains(r.parents, responder.node) {
			continue
		}
		for _, releaser := range spans {
			if releaser.node != responder.node && !c.mustGiveWay(releaser.node, responder.node, from, to) {
				most = max(most, releaser.wallError-responder.wallError-max(releaser.bound, responder.bound))
			}
		}
	}
	return most
}

// excuse returns a request as the checker should see it. A read that may be stale is taken to have
// begun that much earlier, and never by more than stampLife. The keys of one read may each be stale
// by a different time, as may the reads of a pipeline. So the request itself counts as refused, and
// each of its keys is checked by a read that stands alone.
func (c *clockRecord) excuse(r *Request) (op history.Op, alone []history.Op) {
	op = r.Op
	if c == nil || r.Path == Write || !r.OK() || !c.mayBeStale(op) {
		return op, nil
	}
	excess := min(c.excess(r), stampLife)
	if excess == 0 {
		return op, nil
	}
	c.probes["read excused for a clock that cannot be noticed"]++
	for i, part := range splitRead(history.Op{Node: op.Node, Args: op.Args, Reply: op.Reply, Call: op.Call, Return: op.Return}) {
		if len(r.parents) > 1 { // Each key of a cached MGET has only the excuse of its own parent.
			hit := *r
			hit.node, hit.parents = r.parents[i], nil
			excess = min(c.excess(&hit), stampLife)
		}
		if part.Args[0] != "EXISTS" || len(part.Args) == 2 {
			alone = append(alone, c.backdated(part, excess))
			continue
		}
		c.tallies = append(c.tallies, tally{part, excess})
	}
	op.Outcome = history.Refused
	return op, alone
}

// backdated takes a read of one key. Only a stop time lets that miss a write that had been acknowledged.
func (c *clockRecord) backdated(read history.Op, excess time.Duration) history.Op {
	if c.readsStamped(read) || c.hasTimedGrants && !c.acknowledged.isMissedBy(read) {
		read.Call -= int64(excess)
	}
	return read
}

// checkTallies demands that enough keys of each tally could have been present, and enough absent, beside a record that
// has passed. It tries each key by itself, and counts a search that gives up in the read's favour.
func (c *clockRecord) checkTallies(ops []history.Op, options history.Options) error {
	if c == nil {
		return nil
	}
	tallies := c.tallies
	c.tallies = nil
	for _, t := range tallies {
		keys := t.whole.Args[1:]
		couldGet := func(reply string) int {
			return len(where(keys, func(key string) bool {
				read := t.whole
				read.Args, read.Reply = []string{"EXISTS", key}, reply
				return history.Check(append(slices.Clip(ops), c.backdated(read, t.excess)), options).Verdict != history.Violation
			}))
		}
		c.probes["excused EXISTS checked by its count"]++
		found, err := strconv.Atoi(strings.Trim(t.whole.Reply, ":\r\n"))
		if err != nil || couldGet(":1\r\n") < found || couldGet(":0\r\n") < len(keys)-found {
			return fmt.Errorf("wrong answer: no choice of keys explains %v", t.whole)
		}
	}
	return nil
}

func (c *clockRecord) mayBeStale(op history.Op) bool {
	return c.readsStamped(op) || c.hasTimedGrants && len(keysRead(op)) > 0
}

func keysRead(op history.Op) [][]byte {
	args := toBytes(op.Args)
	command, err := kv.Resolve(args)
	if err != nil || command.Kind != kv.Read {
		return nil
	}
	return command.Keys.Of(args)
}

// readsStamped reports whether a write to one of a read's keys had been stamped by its end.
func (c *clockRecord) readsStamped(op history.Op) bool {
	return slices.ContainsFunc(keysRead(op), func(key []byte) bool {
		at, ok := c.stamped[gate.Hash(key)]
		return ok && at <= time.Duration(op.Return)
	})
}

// splitRead returns a read of each key. An EXISTS that found only some of its keys does not say
// which, and so stays whole.
func splitRead(whole history.Op) (parts []history.Op) {
	part := func(args []string, reply string) history.Op {
		op := whole
		op.Args = args
		op.Reply = reply
		return op
	}
	name, operands := whole.Args[0], whole.Args[1:]
	_, elements, _ := strings.Cut(whole.Reply, "\r\n")
	var element string
	switch name {
	case "MGET":
		for _, key := range operands {
			element, elements = history.CutReply(elements)
			parts = append(parts, part([]string{name, key}, "*1\r\n"+element))
		}
	case "EXEC":
		for len(operands) > 0 {
			words, _ := strconv.Atoi(operands[0])
			element, elements = history.CutReply(elements)
			parts = append(parts, splitRead(part(operands[1:1+words], element))...)
			operands = operands[1+words:]
		}
	case "EXISTS":
		for _, key := range operands {
			switch whole.Reply {
			case ":0\r\n":
				parts = append(parts, part([]string{name, key}, ":0\r\n"))
			case fmt.Sprintf(":%d\r\n", len(operands)):
				parts = append(parts, part([]string{name, key}, ":1\r\n"))
			default:
				return []history.Op{whole}
			}
		}
	default:
		parts = append(parts, whole)
	}
	return parts
}
