package keeper

import (
	"cmp"
	"time"
)

// overdueRounds allows for a takeover by the last in line.
const overdueRounds = 30

// lateRounds is more than the kept log is behind while all is well.
const lateRounds = 3

// Status is what one node knows of its cluster's backups.
type Status struct {
	Node       string    // the one on duty
	LogTime    time.Time // the kept log has every write acknowledged before this
	FullTime   time.Time
	Failure    string // why this node's last round failed
	Overdue    string // what is late
	Flaw       string // what has lately been found lost or damaged
	Location   uint32 // as in vault.Heartbeat
	MayLoseLog bool   // this voter will soon have no room for the log that is not backed up, or has none
}

type report struct {
	Status
	began time.Time
}

func (k *Keeper) publish(err error) {
	s := Status{Node: string(k.beat.Node), LogTime: k.beat.LogTime, FullTime: k.beat.FullTime, Flaw: k.flaw.text, Location: k.beat.Location}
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
	r := k.report.Load()
	s := r.Status
	if r.began.IsZero() {
		return s
	}
	now := k.now()
	behind := now.Sub(cmp.Or(s.LogTime, r.began)).Abs()
	s.MayLoseLog = behind > lateRounds*k.schedule.LogEvery && k.node.Role().isVoter() && k.node.IsShortOfRoom()
	switch {
	case behind > overdueRounds*k.schedule.LogEvery:
		s.Overdue = "the backup of the log is overdue"
	case now.Sub(cmp.Or(s.FullTime, r.began)).Abs() > k.schedule.Every*3/2+overdueRounds*k.schedule.LogEvery:
		s.Overdue = "a full backup is overdue"
	}
	return s
}
