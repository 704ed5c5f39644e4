package sim

import (
	"bytes"
	"math/rand/v2"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file is for R34. Once spreading is on, a node that Borrows keys is to its state machine like one that stores only
// a share. The keys that Evict has taken from its memory come from a keeper, which may be slow, and never to the applier.

// alwaysSpread is for the flag -spread.
var alwaysSpread bool

// Spread switches spreading on through a node, with a window whose halves have some size, and waits for that.
func (n *Node) Spread(half int) {
	w := n.world
	n.offerSwitch(half)
	w.Await("spreading is on", formWithin, func() bool {
		return all(w.nodes, func(n *Node) bool { return !n.Up() || n.process.machine.Spreading().IsOn() })
	})
}

func (n *Node) offerSwitch(half int) {
	n.onLoop(fromWrites, func(p *process) {
		if command, err := p.machine.SpreadCommand(share.Seed(p.incarnation), half); err == nil {
			p.offer(command, 0, p.once("spread", func([]byte, error) {}))
		}
	})
}

// spreadAtRandom switches spreading on at some point of a run. Until Heal, it then evicts keys and slows keepers.
// It has a generator of its own.
func (w *World) spreadAtRandom() {
	random := rand.New(rand.NewPCG(w.options.Seed, 34))
	half, isWanted := 200<<random.IntN(8), random.IntN(2) == 0
	for _, n := range w.nodes {
		n.Borrows = []share.Share{share.None, {Part: 1, Of: 2}, share.Whole}[random.IntN(3)]
	}
	var step func()
	step = func() {
		n := w.nodes[random.IntN(len(w.nodes))]
		switch isWanted = isWanted || random.IntN(20) == 0; {
		case w.wasHealed:
			return
		case !n.Up() || !isWanted:
		case !n.process.machine.Spreading().IsOn():
			n.offerSwitch(half)
		case random.IntN(3) == 0:
			n.KeeperDelay = []time.Duration{0, 0, 0, 20 * time.Millisecond, 2 * time.Second}[random.IntN(5)]
		default:
			n.Evict()
		}
		w.After(time.Duration(random.Int64N(int64(200*time.Millisecond))), step)
	}
	step()
	w.narrowAtRandom()
}

// Keeps implements machine.Partial.
func (s *store) Keeps(key []byte, _ uint64) bool {
	p := s.process
	if p.machine == nil || p.node.Borrows == share.None {
		return !s.isForeign(key)
	}
	spreading := p.machine.Spreading()
	return !spreading.IsOn() || !share.IsSpread(key) || !p.node.Borrows.Has(spreading.Seed.Bin(key))
}

// CompareInput implements machine.InputChecker.
func (s *store) CompareInput(slot wire.Slot, key []byte, hash uint64, record []byte, limit int) {
	n := s.process.node
	n.world.probes["an input was used"]++
	if own, _ := s.State.Get(nil, key, hash, limit); !bytes.Equal(own, record) && !n.world.forked {
		n.world.Failf("wrong answer: slot %d goes by %.40q for %q, of which %s has %.40q", slot, record, key, n, own)
	}
}

// Start has each borrowed key wait for its keeper first.
func (l *loaders) Start(load machine.Load) (_ machine.Loading, onDisk int) {
	p, borrowed := l.process, new(borrowing)
	for i, key := range load.Keys {
		if p.node.KeeperDelay > 0 && p.node.Borrows != share.None && p.evicted[string(key)] && !p.store.Keeps(key, load.Hashes[i]) {
			borrowed.keys++
		}
	}
	if borrowed.keys == 0 {
		return l.Queue.Start(load)
	}
	p.world.probes["a keeper was slow"]++
	p.after(p.node.KeeperDelay, func() {
		borrowed.keys = 0
		borrowed.then, _ = l.Queue.Start(load)
	})
	return borrowed, borrowed.keys
}

type borrowing struct {
	keys int
	then machine.Loading
}

func (b *borrowing) Left() int {
	if b.then != nil {
		return b.then.Left()
	}
	return b.keys
}
