package sim

import (
	"bytes"
	"reflect"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// ledger is the one order, as the first node to reach each slot saw it. Every
// other node is held to it at once, so that a fork fails the run when it happens
// and not when a client stumbles on it.
type ledger struct {
	commands    map[wire.Slot]sighting[[]byte]     // given to a state machine as chosen
	entries     map[wire.Slot]sighting[wire.Entry] // behind a checkpoint on a disk
	checkpoints map[wire.Slot]sighting[*wire.Checkpoint]
	newest      *wire.Checkpoint

	foundings map[uint64]map[wire.Slot]sighting[*wire.Checkpoint] // by cluster id

	fates map[wire.Slot]sighting[bool] // whether a command was in its origin's sequence
}

type sighting[T any] struct {
	value T
	by    *Node
}

func newLedger() ledger {
	return ledger{
		commands:    map[wire.Slot]sighting[[]byte]{},
		entries:     map[wire.Slot]sighting[wire.Entry]{},
		checkpoints: map[wire.Slot]sighting[*wire.Checkpoint]{},
		foundings:   map[uint64]map[wire.Slot]sighting[*wire.Checkpoint]{},
		fates:       map[wire.Slot]sighting[bool]{},
	}
}

// firstSeen returns what was first seen at a slot, which may be this value.
func firstSeen[T any](seen map[wire.Slot]sighting[T], slot wire.Slot, value T, by *Node) (first sighting[T], isNew bool) {
	if seen == nil { // see acceptLosses
		return sighting[T]{value, by}, false
	}
	first, known := seen[slot]
	if !known {
		first = sighting[T]{value, by}
		seen[slot] = first
	}
	return first, !known
}

func (w *World) checkChosen(n *Node, e wire.Entry) {
	first, isNew := firstSeen(w.ledger.entries, e.Slot, e, n)
	if isNew {
		w.probeEntry(e)
	} else if !sameValue(&first.value, &e) {
		w.Failf("the log forks: %s chose %s, but %s chose %s", first.by, describeEntry(first.value), n, describeEntry(e))
	}
}

// checkFate fails if one node skips a chosen command that another carries out, and so may
// acknowledge.
func (w *World) checkFate(n *Node, slot wire.Slot, carriedOut bool) {
	if first, _ := firstSeen(w.ledger.fates, slot, carriedOut, n); first.value != carriedOut {
		w.Failf("the log forks at slot %d: only one of %s and %s carries out its command", slot, first.by, n)
	}
}

func sameValue(a, b *wire.Entry) bool {
	return a.Author == b.Author && a.StopTime == b.StopTime && a.ClockBound == b.ClockBound && a.TrueTime == b.TrueTime && a.Origin == b.Origin && a.Seq == b.Seq && bytes.Equal(a.Command, b.Command) &&
		reflect.DeepEqual(a.Roster, b.Roster) && reflect.DeepEqual(a.Members, b.Members) && reflect.DeepEqual(a.Join, b.Join) &&
		reflect.DeepEqual(a.Signature, b.Signature) && a.Level == b.Level && a.Offer == b.Offer && a.Raise == b.Raise &&
		a.Sweep == b.Sweep && reflect.DeepEqual(a.Drain, b.Drain) && reflect.DeepEqual(a.Notice, b.Notice)
}

func (w *World) checkCheckpoint(n *Node, c *wire.Checkpoint) {
	shared := *c
	shared.Source = "" // Each node has its own.
	shared.RemovedForGood = c.RemovedForGood && !w.earlierRelease
	if first, seen := w.ledger.checkpoints[c.Slot]; seen && w.earlierRelease {
		first.value.RemovedForGood = false // It may have been seen before the script began.
	}
	if c.Ballot.Round == 0 {
		w.checkFounding(n, &shared)
		return
	}
	shared.Ballot = wire.Ballot{} // That is the saver's own, and checked against its log.
	c = &shared
	if first, _ := firstSeen(w.ledger.checkpoints, c.Slot, c, n); !reflect.DeepEqual(first.value, c) {
		w.Failf("checkpoints differ at slot %d:\n%s has %+v\n%s has %+v", c.Slot, first.by, *first.value, n, *c)
	}
	if w.ledger.newest == nil || c.Slot > w.ledger.newest.Slot {
		w.probeVoters(w.ledger.newest, c)
		w.checkNoNameReturns(w.ledger.newest, c)
		w.ledger.newest = c
	}
}

// checkFounding compares a checkpoint from before the first ballot with those of the same
// cluster id. Several clusters may be half formed, and only one of them will start.
func (w *World) checkFounding(n *Node, c *wire.Checkpoint) {
	if w.ledger.checkpoints == nil {
		return
	}
	if w.ledger.foundings[c.Cluster] == nil {
		w.ledger.foundings[c.Cluster] = map[wire.Slot]sighting[*wire.Checkpoint]{}
	}
	if first, _ := firstSeen(w.ledger.foundings[c.Cluster], c.Slot, c, n); !reflect.DeepEqual(first.value, c) {
		w.Failf("checkpoints differ at the founding:\n%s has %+v\n%s has %+v", first.by, *first.value, n, *c)
	}
}

// checkCommand shows the ledger what a replica says is chosen, even if that never reaches its disk.
func (n *Node) checkCommand(slot wire.Slot, command []byte) {
	w := n.world
	if first, _ := firstSeen(w.ledger.commands, slot, command, n); !bytes.Equal(first.value, command) {
		w.Failf("the log forks at slot %d: %s ordered %s, but %s ordered %s",
			slot, first.by, describeCommand(first.value), n, describeCommand(command))
	}
	w.checkFate(n, slot, true)
	n.ordered[slot] = true
}
