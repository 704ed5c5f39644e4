package kv

import (
	"time"

	"github.com/perchdb/perch/internal/policy/contention"
	"github.com/perchdb/perch/internal/protocol/gate"
)

// This file joins package contention to the machine. No result depends on it.

func sinceEpoch(date int64) time.Duration { return time.Duration(date) * time.Millisecond }

// noteContention follows the verdict on a transaction's watches.
func (o *guardedOp) noteContention() {
	turns := &o.machine.turns
	for _, w := range o.watches {
		for _, k := range w.keys {
			key := contention.Key{User: o.user, Hash: gate.Hash([]byte(k.key))}
			switch {
			case !o.stopped:
				turns.Win(key)
			case k.changed > w.slot && w.date != 0:
				turns.Lose(key, sinceEpoch(w.date), sinceEpoch(o.time))
			}
		}
	}
}

// findTurn looks for the turn that a write must wait for longest. A watched transaction waits for none.
func (q *quote) findTurn() {
	o := q.op
	q.turn = nil
	if _, isWatched := q.staged.(*guardedOp); isWatched || o.command.Kind != Write || !q.machine.turns.IsOn() {
		return
	}
	q.date = sinceEpoch(o.time)
	for _, hash := range o.hashes {
		turn := q.machine.turns.Of(contention.Key{User: o.user, Hash: hash})
		if turn.Delay(q.date) > q.Yields() {
			q.turn = turn
		}
	}
}

func (q *quote) Yields() time.Duration { return q.turn.Delay(q.date) }
