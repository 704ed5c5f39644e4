package node

import (
	"time"

	"github.com/perchdb/perch/internal/policy/debt"
)

// usage is for the loop.
func (n *node) usage() debt.Usage {
	return debt.Usage{
		Applier: time.Duration(n.applier.worked.Load()), Loop: n.worked, Processors: n.system.cpuTime(), Cores: cores,
		DiskTaken: n.disk.taken, DiskDone: n.disk.taken - n.disk.backlog.Load(), DiskIsBehind: n.disk.filling(), DiskRoom: n.disk.room(),
	}
}
