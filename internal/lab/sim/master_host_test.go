package sim

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/drain"
	"github.com/perchdb/perch/internal/protocol/forward"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/master"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// A masterHost stands in for packages sentinel and server in one process. The keeper, the record's way
// through the log and the gate, and each connection's drain are the real ones.
type masterHost struct {
	*process
	stage   *masterStage
	keeper  *master.Keeper
	reading master.Reading
	status  replica.Status

	conns    []*stockConn
	move     *master.Move
	moves    uint64 // ever
	sealed   bool
	closing  bool
	stopping bool

	proposalDelay time.Duration
}

const masterLook = 25 * ms

func (h *masterHost) now() time.Duration { return h.clock().Mono }

func (h *masterHost) tick() {
	h.status = h.replica.Status()
	if began := h.now(); h.keeper.BeginsRead(began, h.machine.Masters()) {
		h.readRecord(began)
	}
	if changes := h.keeper.Step(h.now(), h); len(changes) > 0 {
		h.world.Logf("%s proposes %v", h.node, changes)
		h.world.After(h.proposalDelay, func() {
			h.run(task{fromOperator, func(p *process) {
				p.replica.Submit(p.machine.Quote(kv.ChangeMasters(clusterID, changes)), 0, func([]byte, error) {})
			}})
		})
	}
	last := h.reading
	h.reading = h.keeper.Reading()
	if seat, old := h.reading.Record.Seat(h.stage.region), last.Record.Seat(h.stage.region); seat.Node != old.Node {
		h.stage.announce(h, seat, last.Began)
	}
	for _, c := range slices.Clone(h.conns) {
		c.look()
	}
	h.after(masterLook, func() { h.run(task{fromTimer, func(*process) { h.tick() }}) })
}

func (h *masterHost) readRecord(began time.Duration) {
	if record, answered := h.machine.TryMasters(h.gate, h.clock()); answered {
		h.keeper.EndRead(record, began, h.now())
		return
	}
	command := kv.ReadMasters()
	h.readElsewhere(forward.Read{Command: command, Keys: h.machine.ParseForwarded(command).Footprint().Keys, Done: func(reply []byte, err error) {
		if record, garbled := kv.ParseMasters(reply); err == nil && garbled == nil {
			h.afterAside(0, func() { h.keeper.EndRead(record, began, h.now()) })
		}
	}}, gate.Refused)
}

// hears returns the host of a node whose listing this one would have.
func (h *masterHost) hears(node wire.NodeID) *masterHost {
	for _, p := range h.status.Peers {
		if p.Node == node && p.Silent {
			return nil
		}
	}
	return h.stage.host(h.world.Node(node))
}

func (h *masterHost) Regions() []string {
	return []string{h.stage.region}
}

func (h *masterHost) Leads() bool { return h.status.Leader == h.node.Name }

func (h *masterHost) Successor(seat master.Seat) (master.Candidate, bool) {
	for _, n := range h.world.nodes {
		other := h.hears(n.Name)
		if other != nil && n.Name != seat.Node && n.Leased() && !other.stopping && !h.stage.noSuccessor {
			return master.Candidate{Node: n.Name, Address: string(n.Name)}, true
		}
	}
	return master.Candidate{}, false
}

func (h *masterHost) IsKept(seat master.Seat) bool {
	if seat.Node == "" || h.stage.slander {
		return false
	}
	other := h.hears(seat.Node)
	return other != nil && len(other.keeper.Kept(other.now())) > 0
}

func (h *masterHost) HasDied(seat master.Seat) bool {
	return seat.Node != "" && !h.world.Node(seat.Node).Up()
}

func (h *masterHost) HaveTold(version uint64) bool {
	return all(h.world.nodes, func(n *Node) bool {
		other := h.hears(n.Name)
		return other != nil && other.reading.Record.Version >= version
	})
}

func (h *masterHost) Abandon() { h.Evict() }

func (h *masterHost) Wish(master.Seat) master.Wish {
	switch {
	case h.stopping:
		return master.Leave
	case h.stage.sendingHome && h.node.Region != h.stage.region:
		return master.HandBack
	}
	return master.Keep
}

func (h *masterHost) Pause(move master.Move) {
	h.move, h.sealed, h.closing = &move, false, false
	h.moves++
}

func (h *masterHost) Drained() bool {
	return !slices.ContainsFunc(h.conns, func(c *stockConn) bool { return c.drain.IsOpen() })
}

func (h *masterHost) Seal() bool {
	h.sealed = true
	return all(h.conns, func(c *stockConn) bool { return c.drain.IsQuiet() })
}

func (h *masterHost) Close() { h.sealed, h.closing = true, true }

func (h *masterHost) Resume() {
	h.move = nil
}

func (h *masterHost) Evict() {
	for _, c := range h.conns {
		c.barred = true
	}
}

// A stockConn is one connection of a stockClient, at its node. Its commands are all writes.
type stockConn struct {
	host   *masterHost
	caller *stockCaller
	drain  drain.Drain[*queuedWrite]
	queue  []*queuedWrite // not yet answered
	barred bool
	closed bool
}

type queuedWrite struct {
	pipeline *stockPipeline // if it is the first of one
	arrived  time.Duration
	started  bool
	answerAt time.Duration // zero while it waits to start
}

func (*queuedWrite) Vetoed() bool { return false }

func (c *stockConn) view() *drain.View {
	h := c.host
	v := &drain.View{Now: h.now(), IsBarred: c.barred, Permit: h.reading.Permit(h.now())}
	if h.move != nil {
		v.Move = drain.Move{ID: h.moves, Fate: drain.Paused, IsSealed: h.sealed, IsClosing: h.closing}
		if h.move.Wish == master.Leave || c.caller.named {
			v.Move.Fate = drain.Closed
		}
	}
	return v
}

func (c *stockConn) arrive(p *stockPipeline) {
	if now := c.host.now(); !c.closed {
		w := &queuedWrite{pipeline: p, arrived: now}
		c.queue = append(c.queue, w)
		c.act(w, c.drain.Admit(c.view(), drain.Entry[*queuedWrite]{Command: w, Role: drain.Write, Number: c.drain.Take(now), Arrived: now}))
	}
}

func (c *stockConn) look() {
	h := c.host
	c.drain.Look(c.view(), c.act)
	for len(c.queue) > 0 && c.queue[0].isAnswered(h) {
		c.queue = c.queue[1:]
		c.drain.Answer()
		c.caller.reply(c)
	}
	if c.drain.IsQuiet() && c.drain.MayStopTaking() {
		c.close()
	}
}

// isAnswered has a write take its usual time, or else until its node gives up on it.
func (w *queuedWrite) isAnswered(h *masterHost) bool {
	now := h.now()
	if w.answerAt == 0 || now < w.answerAt {
		return false
	}
	return !w.started || h.node.Leased() || now >= w.arrived+master.AnswerWithin-masterLook
}

func (c *stockConn) act(w *queuedWrite, action drain.Action) {
	switch h := c.host; action {
	case drain.Hold:
	case drain.Start, drain.StartUnhurried:
		w.started, w.answerAt = true, h.now()+h.stage.writeTime
		h.stage.ran(w.pipeline, h)
	default:
		w.answerAt = h.now()
	}
}

func (c *stockConn) close() {
	c.closed = true
	c.host.conns = slices.DeleteFunc(c.host.conns, func(other *stockConn) bool { return other == c })
	c.caller.lose(c)
}
