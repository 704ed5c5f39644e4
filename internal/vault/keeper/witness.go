package keeper

import "github.com/perchdb/perch/internal/protocol/wire"

// A keptLog is what the latest heartbeat says of the log. Unlike the disks, the location is not rolled back with a node.
type keptLog struct {
	end wire.Slot
	era wire.Tag
}

// KeptLog implements replica.Backups.
func (k *Keeper) KeptLog() (end wire.Slot, era wire.Tag, hasLooked bool) {
	if kept := k.kept.Load(); kept != nil {
		return kept.end, kept.era, true
	}
	return 0, 0, false
}
