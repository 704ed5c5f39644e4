package server

import (
	"time"

	"github.com/perchdb/perch/internal/data/kv"
)

// A read that meets an overdue key takes a write's time, and the reads behind it wait. Among many keys with
// lifetimes, the next such read would come sooner than that, and the queue would only grow.
//
// So a queued read goes by the time of its arrival, and its overdue keys are ended from then on,
// beside those of the reads ahead of it. No read then waits for much over one write's time.

// A connection ends at most maxEarlyEndings keys in this way in each endingPeriod. The leader's chore is quicker for more.
const (
	maxEarlyEndings = 1024
	endingPeriod    = 500 * time.Millisecond
)

type earlyEndings struct {
	hashes map[uint64]bool // of the keys of this period
	until  time.Duration

	// writtenAt is the state's time after the connection's last write. No later read may go by an earlier one.
	writtenAt int64
}

// endOverdueKeysEarly is for a read that joins the queue behind other commands.
func (c *conn) endOverdueKeysEarly(p *pending) {
	if p.command.RunsScript(p.args) {
		return // It could compare TIME with a deadline.
	}
	o, e := &c.server.options, &c.earlyEndings
	p.arrivalTime = o.Machine.TimeAt(o.overdue())
	if p.arrived > e.until {
		e.hashes = nil
	}
	var keys [][]byte
	for i, hash := range p.hashes {
		if len(e.hashes) == maxEarlyEndings || e.hashes[hash] || !kv.IsOverdue(o.State, p.keys[i], hash, p.arrivalTime) {
			continue
		}
		if e.hashes == nil {
			e.hashes = map[uint64]bool{}
			e.until = p.arrived + endingPeriod
		}
		e.hashes[hash] = true
		keys = append(keys, p.keys[i])
	}
	if keys != nil {
		o.Backend.Read(kv.EndingRead(p.owner, keys, p.arrivalTime), func([]byte, error) {})
	}
}
