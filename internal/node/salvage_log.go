package node

import (
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/paxos"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A piecedLog is the chosen log through one folder's checkpoint. What that folder has trimmed comes from the entries
// that others have beyond their own checkpoints. Those may never have been chosen, so each must have the author that the checkpoint names.
type piecedLog struct {
	log   machine.Archive
	end   *wire.Checkpoint
	tails [][]wire.Entry
}

// Entries implements machine.Archive.
func (p piecedLog) Entries(from wire.Slot, limit int) []wire.Entry {
	if entries := p.log.Entries(from, limit); len(entries) > 0 {
		return entries
	}
	for _, tail := range p.tails {
		if len(tail) == 0 || from < tail[0].Slot || from > tail[len(tail)-1].Slot {
			continue
		}
		tail = tail[from-tail[0].Slot:]
		count := 0
		for size := 0; count < len(tail) && size < limit && p.isChosen(&tail[count]); count++ {
			size += 1 + len(tail[count].Command)
		}
		if count > 0 {
			return tail[:count]
		}
	}
	return nil
}

func (p piecedLog) isChosen(e *wire.Entry) bool {
	return e.Slot <= p.end.Slot && !paxos.IsVoid(e) && e.Author != 0 && e.Author == lineage.Lineage(p.end.Lineage).Author(e.Slot)
}

// reachesBack reports whether it has every slot from one on.
func (p piecedLog) reachesBack(from wire.Slot) bool {
	const stretch = 1 << 20
	for from <= p.end.Slot && len(p.log.Entries(from, 1)) == 0 {
		pieced := len(p.Entries(from, stretch))
		if pieced == 0 {
			return false
		}
		from += wire.Slot(pieced)
	}
	return true
}
