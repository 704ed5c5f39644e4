package peers

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file finds the disk that bounds the stream. A trim cannot be taken back, and a disk that another program fills
// is usually cleared within hours. So what groups hold does not give way to that, at as many nodes as may fail.
// A disk that has long been shared has no such excuse, or the stream itself would fill it.

// sharingMemory is about how long it takes for others' new files to count as a fact.
const sharingMemory = 24 * time.Hour

// SpareDisks is the least wire.Disk.Spare among the members that are running. Zero means that none knows its own.
type SpareDisks struct {
	Now, ForGroups int64
}

// WeighDisks takes this node's own disk, and the time since the last call.
// A silent member's does not count: if it had died of a full disk, it would keep the stream short for as long as it stayed away.
func (t *Table) WeighDisks(own wire.Disk, passed time.Duration) SpareDisks {
	var spares, excused []int64
	weigh := func(p *Peer, disk wire.Disk) {
		if disk.Spare != 0 {
			spares = append(spares, disk.Spare)
			excused = append(excused, disk.Spare+p.sharing.lately(disk.Others, passed))
		}
	}
	weigh(t.self, own)
	for _, p := range t.others {
		if p.IsMember() && !p.IsSilent() {
			weigh(p, p.survey.Disk)
		}
	}
	if len(spares) == 0 {
		return SpareDisks{}
	}
	slices.Sort(spares)
	mayFail := len(t.voters) - t.view.Majority()
	return SpareDisks{Now: spares[0], ForGroups: min(slices.Min(excused), spares[min(max(mayFail, 0), len(spares)-1)])}
}

// sharing is what others usually take of a node's disk. It outlasts that node's restarts.
type sharing struct {
	isKnown bool
	usual   int64
}

// lately returns by how much they take more now.
func (s *sharing) lately(others int64, passed time.Duration) int64 {
	if !s.isKnown || others < s.usual {
		*s = sharing{true, others}
	}
	s.usual += int64(float64(others-s.usual) * float64(passed) / float64(sharingMemory))
	return others - s.usual
}
