package keeper

import (
	"cmp"
	"time"
)

// overdueRounds allows for a takeover by the last in line.
const overdueRounds = 30

// Status is what one node knows of its cluster's backups.
type Status struct {
	Node     string    // the one on duty
	LogTime  time.Time // the kept log has every write acknowledged before this
	FullTime time.Time
	Failure  string // why this node's last round failed
	Overdue  string // what is late
}

type report struct {
	Status
	began time.Time
}

func (k *Keeper) publish(err error) {
	s := Status{Node: string(k.beat.Node), LogTime: k.beat.LogTime, FullTime: k.beat.FullTime}
	if err != nil {
		s.Failure = err.Error()
	}
	before := k.report.Swap(&report{s, k.began})
	if err != nil && before.Failure == "" {
		k.log.Error("backups are failing", "error", err)
	}
	if s.Node != before.Node {
		k.log.Info("the node that keeps the backups has changed", "keeper", s.Node)
	}
}

// Status may be called from any goroutine. It judges lateness itself, so that a round which hangs shows too.
func (k *Keeper) Status() Status {
	r, now := k.report.Load(), k.now()
	s := r.Status
	switch {
	case r.began.IsZero():
	case now.Sub(cmp.Or(s.LogTime, r.began)).Abs() > overdueRounds*k.schedule.LogEvery:
		s.Overdue = "the backup of the log is overdue"
	case now.Sub(cmp.Or(s.FullTime, r.began)).Abs() > k.schedule.Every*3/2+overdueRounds*k.schedule.LogEvery:
		s.Overdue = "a full backup is overdue"
	}
	return s
}
