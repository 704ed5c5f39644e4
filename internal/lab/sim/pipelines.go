package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/lab/history"
)

// addPipelines adds clients that keep an untagged connection, and send it pipelines of reads
// and writes. Some wait for their replies, and some are shared by callers that do not.
func (t *traffic) addPipelines() {
	w := t.World
	for range 1 + w.rand.IntN(4) {
		client := &pipeliner{traffic: t, writeShare: pick(w, 0, 0, 0.1, 0.5), waits: w.chance(0.5)}
		t.every(w.scale(20*time.Millisecond, 200*time.Millisecond), client.send)
	}
}

// addBriefKeys makes half of all writes set keys that end before other nodes hear of them, and adds pipelines that meet those.
func (t *traffic) addBriefKeys() {
	setBriefly := func() []string { return append(t.set(), "PX", pick(t.World, "1", "5", "30")) }
	t.writes = append(t.writes, slices.Repeat([]func() []string{setBriefly}, len(t.writes))...)
	for range 2 {
		client := &pipeliner{traffic: t, writeShare: 0.5}
		t.every(t.scale(20*time.Millisecond, 200*time.Millisecond), client.send)
	}
}

type pipeliner struct {
	*traffic
	writeShare float64
	waits      bool

	connection *Connection
	sending    bool // a pipeline's second packet is on its way
	unanswered []*Request
}

// maxUnanswered keeps a stalled connection from making the record too hard to check.
const maxUnanswered = 12

func (p *pipeliner) send() {
	if p.connection == nil || !p.connection.Alive() {
		p.connect()
	}
	p.unanswered = slices.DeleteFunc(p.unanswered, func(r *Request) bool { return r.Answered })
	room := maxUnanswered
	if p.waits {
		room = 1
	}
	if p.sending || len(p.unanswered) >= room || !p.connection.Alive() {
		return
	}
	commands := make([]string, 2+p.rand.IntN(4))
	for i := range commands {
		commands[i] = strings.Join(p.draw(), " ")
	}
	for _, r := range p.transmit(commands) {
		p.unanswered = append(p.unanswered, r.Then(p.follow))
	}
}

func (p *pipeliner) connect() {
	w := p.World
	c := pick(w, w.nodes...).Connect()
	c.Dawdle = pick(w, 0, 0.1, 0.3)
	c.LongestDawdle = pick(w, 30*time.Millisecond, 500*time.Millisecond)
	c.Lurks = w.chance(0.5)
	c.Overload = pick(w, 0, 0, 0.2)
	c.Impatience = pick(w, 0, 0, 0.2)
	p.connection = c
	p.unanswered = nil
}

func (p *pipeliner) draw() []string {
	switch {
	case p.chance(p.writeShare):
		return pick(p.World, p.writes...)()
	case p.chance(p.wide):
		return append([]string{"MGET"}, p.twoKeys()...)
	}
	return []string{"GET", p.key()}
}

// transmit sometimes splits a pipeline. Only a client that waits for its replies has a clear end to
// its pipelines, and even then the gap must be short if it comes between two commands.
func (p *pipeliner) transmit(commands []string) []*Request {
	if !p.waits || !p.chance(0.3) {
		return p.connection.Send(commands...)
	}
	inMiddle := p.chance(0.5)
	gap := p.between(0, 8*time.Millisecond)
	if inMiddle {
		gap = p.scale(time.Millisecond, 500*time.Millisecond)
	}
	p.sending = true
	p.After(gap, func() { p.sending = false })
	return p.connection.SendInTwo(commands, 1+p.rand.IntN(len(commands)-1), inMiddle, gap)
}

func (p *pipeliner) follow(r *Request) {
	switch {
	case r.Outcome != history.Done:
	case r.Path == Write:
		p.readBack(r)
	default:
		p.notice(r)
	}
}

// addRelays adds a writer that sets one key and, once that is acknowledged, another, while a client
// reads the two in the opposite order. The second key's range has few responders, so that its write
// may overtake the first at those.
func (t *traffic) addRelays() {
	w := t.World
	near := w.closestPair()
	var responders []string
	for _, n := range near {
		responders = append(responders, n.String())
	}
	const first, second = "relay:first", "relay:second"
	w.Logf("relays, whose second key %v read", near)
	near[0].Pin(second, responders...)
	var write *Request
	t.every(20*time.Millisecond, func() {
		if write != nil && !write.Answered && write.node.Up() {
			return
		}
		for _, n := range near {
			c := n.Connect()
			c.Lurks = true
			c.Dawdle = 0.9
			c.LongestDawdle = 500 * time.Millisecond
			c.Send("GET "+second, "GET "+first)
		}
		w.After(w.between(0, 200*time.Millisecond), func() { t.get(pick(w, w.nodes...), first) }) // so that it is found hot
		write = pick(w, w.nodes...).send("SET", first, t.unique()).Then(func(r *Request) {
			if r.OK() && !t.stopped {
				write = pick(w, near...).send("SET", second, t.unique())
			}
		})
	})
}

// closestPair returns the two nodes with the shortest round trip, or the only node.
func (w *World) closestPair() []*Node {
	pair := w.nodes[:min(2, len(w.nodes))]
	for i, a := range w.nodes {
		for _, b := range w.nodes[:i] {
			if w.RoundTrip(a, b) < w.RoundTrip(pair[0], pair[1]) {
				pair = []*Node{a, b}
			}
		}
	}
	return pair
}
