package loader

import (
	"context"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/sys/clock"
)

// The disk has hung if no key has come for so many checks in a row. A pause of the process is only one check.
const (
	hungChecks        = 8
	hungCheckInterval = 250 * time.Millisecond
)

// WatchDisk gives up the reads that wait for a hung disk, so that their clients can turn to another node. It runs until ctx ends.
func (p *Pool) WatchDisk(ctx context.Context) {
	for idle := 0; clock.Sleep(ctx, hungCheckInterval); {
		idle++
		waiting := p.waitingReads()
		if p.hasProgressed.Swap(false) || len(waiting) == 0 {
			idle = 0
		}
		if idle < hungChecks {
			continue
		}
		for _, read := range waiting {
			read.end(false)
		}
	}
}

func (q *Queue) waitingReads() []*job {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.reads = slices.DeleteFunc(q.reads, (*job).isOver)
	return slices.Clone(q.reads)
}

// noteRead needs the lock.
func (q *Queue) noteRead(j *job) {
	if len(q.reads) == cap(q.reads) {
		q.reads = slices.DeleteFunc(q.reads, (*job).isOver)
		q.reads = slices.Grow(q.reads, len(q.reads))
	}
	q.reads = append(q.reads, j)
}

func (j *job) isOver() bool { return j.hasEnded.Load() }

func (j *job) end(isLoaded bool) {
	if j.done != nil && !j.hasEnded.Swap(true) {
		j.done(isLoaded)
	}
}
