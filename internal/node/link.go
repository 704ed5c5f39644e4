package node

import (
	"context"
	"strconv"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/facts"
	"github.com/perchdb/perch/internal/protocol/forward"
	"github.com/perchdb/perch/internal/protocol/link"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/fair"
)

// assembleLink makes this node's ends of package link, and returns a transport.Options' Answer.
func (n *node) assembleLink(views *link.Views, m *kv.Machine) func(from wire.NodeID, wake func()) *link.Session {
	host := link.Host{
		Views: views, Clock: n.now, Applied: n.applied,
		After: func(d time.Duration, do func()) { time.AfterFunc(d, do) },
	}
	n.caller = link.NewCaller(host)
	n.forwarder = forward.Forwarder{Caller: n.caller, Clock: n.now, ThroughLog: n.readThroughLog}
	n.asides.turns = fair.NewTurns(max(n.memory.builders, 1))
	data := &forward.Data{
		Gate: n.gate, Clock: n.now, Parse: m.ParseForwarded, Memory: orHead(m, n.store.GetFromMemory), Disk: orHead(m, n.store.GetFromDisk),
		HasKeys: n.store.LoadAtOnce, Load: n.loadForPeer, Aside: n.asides.run,
	}
	kept := &facts.Data{
		Gate: n.gate, Views: views, Clock: n.now, Keeps: n.store.Keeps, LastChange: n.store.LastChange, Memory: n.store.GetAtOnce, Disk: n.store.GetFromDisk,
		Load: n.loadForPeer, Aside: n.asides.run,
	}
	n.fetcher = facts.NewFetcher(host, n.caller, n.opts.Probe.watch(n.store, m), m)
	if !n.store.Share().IsWhole() {
		n.loaders.Keepers = n.fetcher
	}
	return func(from wire.NodeID, wake func()) *link.Session {
		session := link.NewSession(host, from, wake)
		forward.Respond(session, data)
		facts.Serve(session, kept)
		return session
	}
}

// holder is nil for a whole node, which can read any key again by itself.
func (n *node) holder() machine.Holder {
	if n.store.Share().IsWhole() {
		return nil
	}
	return n.store
}

func orHead(m *kv.Machine, get machine.Getter) machine.Getter {
	return func(dst, key []byte, hash uint64, limit int) (value []byte, found, known bool) {
		if value, found, known = get(dst, key, hash, limit); known {
			return value, found, true
		}
		value, known = m.ForeignHead(dst, key, hash, limit)
		return value, known, known
	}
}

func (n *node) applied() wire.Slot {
	_, applied := n.gate.Progress()
	return applied
}

func (n *node) loadForPeer(load machine.Load, done func(isLoaded bool)) bool {
	return n.loaders.StartRead(load, n.now().Mono, link.Timeout/2, done)
}

// A mastersBackend forwards the sentinel's reads as it would a client's.
type mastersBackend struct {
	*node
	machine *kv.Machine
}

func (b mastersBackend) Read(command []byte, done machine.Done) {
	b.forwarder.Forward(forward.Read{Command: command, Keys: b.machine.ParseForwarded(command).Footprint().Keys, Done: done})
}

// asides are the peers' requests that are large, or wait for the disk.
type asides struct {
	turns   *fair.Turns
	running sync.WaitGroup // The store must stay open until they have ended.
}

func (a *asides) run(user machine.User, work func()) {
	a.running.Go(func() {
		turn, _ := a.turns.Take(context.Background(), strconv.Itoa(int(user))) // Only the end of its context can fail it.
		defer turn.End()
		work()
	})
}
