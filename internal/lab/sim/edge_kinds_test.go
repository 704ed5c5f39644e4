package sim

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/relay"
)

// Every command must meet its deadline, and no connection may stay wedged once the faults have ended.
func TestSeedsWithAllKindsOfCommandAtAnEdge(t *testing.T) {
	t.Parallel()
	results := playAll(t, *firstFlag, cmp.Or(*seedsFlag, effort(8, 16, 60)), func(seed uint64, trace io.Writer) Result {
		options := drawOptions(seed)
		options.Newest = true
		options.Trace, options.Messages = trace, *messagesFlag
		return Play(options, playAllKindsAtAnEdge)
	})
	for _, probe := range []string{"transaction through an edge", "read blocked at an edge", "write forfeited by an edge"} {
		if !slices.ContainsFunc(results, func(r Result) bool { return r.Probes[probe] > 0 }) {
			t.Errorf("no run had a %s", probe)
		}
	}
}

func playAllKindsAtAnEdge(w *World) {
	n := &nemesis{World: w, traffic: w.startTraffic()}
	sender := once.NewSender(w.unique)
	var clients []*variedClient
	for range 3 {
		c := &variedClient{traffic: n.traffic, edge: w.connectToEdge(sender)}
		c.edge.overload = pick(w, 0, 0.1)
		c.edge.forbidding = 0.2
		n.traffic.every(w.scale(50*ms, 500*ms), c.act)
		clients = append(clients, c)
	}
	n.start()
	w.Run(w.between(8*time.Second, 12*time.Second))
	n.stopped = true
	w.Heal()
	n.traffic.stopped = true
	for _, c := range clients {
		c.expectToGoOn()
		c.edge.HangUp()
	}
}

type variedClient struct {
	*traffic
	edge *edgeConnection
	pop  *Request // the last; an edge takes no command behind it
}

func (c *variedClient) act() {
	w, e := c.World, c.edge
	switch {
	case e.line == nil:
	case w.chance(0.05):
		e.line.stall(w.scale(100*ms, 10*time.Second))
	case w.chance(0.2):
		e.relay.Lost()
	}
	if e.unanswered >= maxUnanswered/2 || c.pop != nil && !c.pop.Answered {
		return
	}
	switch w.rand.IntN(12) {
	case 0:
		c.block(w.scale(100*ms, 5*time.Second))
	case 1:
		c.pop = e.sendAs(func(command *relay.Command) { command.IsPop = true }, c.set()...)
	case 2, 3, 4:
		c.transact(strings.Join(c.set(), " "), "GET "+c.key())
	case 5, 6, 7:
		e.send(c.set()...)
	default:
		e.send("GET", c.key())
	}
}

func (c *variedClient) block(d time.Duration) {
	c.edge.sendAs(func(command *relay.Command) {
		command.Wire = fmt.Appendf(nil, "BLOCK %v %s", c.now+d, command.Wire)
		command.Blocks, command.Slow, command.Taggable = true, true, false
	}, "GET", c.key()).Then(func(r *Request) { c.probeIf(r.OK(), "read blocked at an edge") })
}

func (c *variedClient) transact(steps ...string) {
	c.sendPart(relay.Multi, "MULTI")
	for _, step := range steps {
		c.sendPart(relay.Step, step)
	}
	c.edge.sendAs(func(command *relay.Command) {
		command.Kind = relay.ExecWrite
		command.Wire = underPrefix(command.Wire, "EXEC")
	}, transaction(steps...)...).Then(func(r *Request) { c.probeIf(r.OK(), "transaction through an edge") })
}

// A partCall is the relay.Caller of a MULTI or a step, which the record does not have.
type partCall struct{ isAnswered bool }

func (p *partCall) Done([]byte, bool) { p.isAnswered = true }

func (c *variedClient) sendPart(kind relay.Kind, wire string) {
	part := &partCall{}
	c.edge.relay.Add(&relay.Command{Kind: kind, Wire: []byte(wire), Caller: part})
	c.edge.expectInTime(wire, &part.isAnswered)
}

// expectToGoOn judges the connection only by a cluster that takes writes. Some faults leave one that needs an operator.
func (c *variedClient) expectToGoOn() {
	c.edge.forbidding = 0
	// The Go client keeps away from nodes that are gone for good. Its stand-in would draw them, for all of a write's time.
	if up := slices.DeleteFunc(slices.Clone(c.edge.nodes), func(n *Node) bool { return !n.Up() }); len(up) > 0 {
		c.edge.nodes = up
	}
	taken := 0
	for end := c.now + time.Minute; c.now < end; c.Run(time.Second) {
		if taken == 10 || c.edge.ended {
			c.Failf("no progress: a connection to an edge is wedged, or has been closed: %t", c.edge.ended)
		}
		if c.edge.unanswered == 0 && c.edge.send(c.set()...).Wait().OK() {
			return
		}
		if pick(c.World, c.nodes...).send(c.set()...).Wait().OK() {
			taken++
		}
	}
}
