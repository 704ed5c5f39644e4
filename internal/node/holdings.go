package node

import (
	"github.com/prometheus/procfs"

	"github.com/perchdb/perch/internal/api/server"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/roster"
)

func (n *node) holdings() server.Holdings {
	stats := n.store.Stats()
	h := server.Holdings{InMemory: stats.TableBytes, OnDisk: stats.DiskBytes, Resident: residentBytes(), MaxMemory: n.memory.bound}
	h.Keys, h.Expiring = kv.CountKeys(n.store.EstimateKeys)
	for _, prefix := range roster.Groups {
		start, end := roster.Interval(prefix)
		h.CommonKeys += n.store.EstimateKeys(machine.Data, []byte(start), []byte(end))
	}
	return h
}

// residentBytes is zero on a system without /proc.
func residentBytes() int64 {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	stat, _ := self.Stat()
	return int64(stat.ResidentMemory())
}
