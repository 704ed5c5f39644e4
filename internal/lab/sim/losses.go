package sim

import (
	"math"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A forced recovery on an old disk may lose writes, but not just any. The record is checked as in every
// other run, except for answers that meet all of these conditions:
//
//	disk copied           copy put back             its node has joined
//	-----|--------------------|----------------------------|------->
//
//   - The answer came after the copy was taken, and the request was sent before the node had joined.
//   - It came from an era that began before the copy was put back.
//   - The node joined another era than the one that had last served.
//
// Such a request counts as one whose outcome is unknown.

// rollback is one use of an old disk.
type rollback struct {
	copiedAt, putBackAt, joinedAt time.Duration

	eras     []wire.Tag // that any disk was in when the copy was put back
	harmless bool       // no recovery went on from the copy
}

// boundLosses is like acceptLosses, but keeps the check of the clients' record.
func (w *World) boundLosses() {
	w.acceptLosses()
	w.boundsLosses = true
}

// noteRollback is called before a node gets an old disk.
func (w *World) noteRollback(n *Node, old *Disk) {
	b := &rollback{copiedAt: old.copiedAt, putBackAt: w.now, joinedAt: math.MaxInt64}
	for _, node := range w.nodes {
		b.eras = append(b.eras, node.era())
	}
	w.rollbacks = append(w.rollbacks, b)
	served := w.servingEra
	var watch func()
	watch = func() {
		if !n.Status().Flags.Has(wire.HasJoined) {
			w.After(20*time.Millisecond, watch)
			return
		}
		b.joinedAt = w.now
		b.harmless = n.era() == served
	}
	w.After(0, watch)
}

func (n *Node) era() wire.Tag { return n.disk.vote.Promised.Era.Tag() }

func (b *rollback) mayHaveLost(r *Request) bool {
	ofAnEarlierEra := r.Return <= int64(b.putBackAt) || slices.Contains(b.eras, r.era)
	if b.harmless || !ofAnEarlierEra {
		return false
	}
	return r.Return >= int64(b.copiedAt) && r.Call <= int64(b.joinedAt)
}

// checkBesideLosses checks the record of a run in which recoveries may have used old disks.
func (w *World) checkBesideLosses(log []history.Entry) {
	isKept := func(r *Request) bool {
		return !r.OK() || !slices.ContainsFunc(w.rollbacks, func(b *rollback) bool { return b.mayHaveLost(r) })
	}
	w.clockRecord.noteLog(log, where(w.requests, isKept))
	ops := make([]history.Op, len(w.requests))
	for i, r := range w.requests {
		if !isKept(r) {
			w.probes["answer excused for an old disk"]++
			ops[i] = r.Op
			ops[i].Outcome = history.Unknown
			continue
		}
		w.probeIf(r.OK(), "answer checked beside an old disk")
		var alone []history.Op
		ops[i], alone = w.clockRecord.excuse(r)
		ops = append(ops, alone...)
	}
	w.checkRecord(ops, history.Options{Log: log})
}
