package health

import "time"

const (
	// A holder is barred once it has been this late. That is more than finding a
	// way round a dead link takes.
	barLimit = 600 * time.Millisecond

	// A barred holder starts its probation again whenever it has been this late.
	relapseLimit = 100 * time.Millisecond

	// A holder that was already this late when its last bout began has a lasting
	// trouble, and not a single outage. So has one that was only just readmitted.
	chronicLimit = 150 * time.Millisecond

	briefProbation   = 400 * time.Millisecond
	chronicProbation = 2 * time.Second // and twice that each further time
	longestProbation = 16 * time.Second
)

// Standing is a grantor's opinion of a holder (R10). A holder that stays behind
// or stutters would hold up every write while it kept renewing its lease, so it
// is barred until it has kept up for a while, and for longer each time.
//
// The zero Standing is barred, with no probation beyond catching up.
type Standing struct {
	admitted    bool
	lateness    Lateness
	chronic     bool
	streak      time.Duration // time admitted, or time punctual while barred
	probation   time.Duration
	falseStarts int
}

// Admitted reports whether the holder may be granted leases.
func (s *Standing) Admitted() bool { return s.admitted }

// AdmittedFor returns how long that has been so.
func (s *Standing) AdmittedFor() time.Duration {
	if !s.admitted {
		return 0
	}
	return s.streak
}

// Observe accounts for a stretch of time, as Lateness.Observe does.
func (s *Standing) Observe(elapsed time.Duration, weight Weight) {
	s.lateness.Observe(elapsed, weight)
	s.streak += elapsed
	if weight == Punctual {
		s.chronic = s.lateness.Over(chronicLimit)
	}
	switch {
	case s.admitted:
		if s.lateness.Over(barLimit) {
			s.Bar()
		}
	case s.lateness.Over(relapseLimit):
		s.relapse()
	case weight == Punctual && s.streak >= s.probation:
		s.admitted, s.lateness, s.streak = true, 0, 0
		if s.probation > 0 {
			s.lateness, s.chronic = Lateness(barLimit/2), true // it is not trusted afresh
		}
	}
}

// relapse starts a probation again. Catching up after an outage may take one false
// start, but a second shows that the trouble lasts.
func (s *Standing) relapse() {
	if s.streak > chronicLimit {
		if s.falseStarts++; s.falseStarts > 1 && s.probation > 0 {
			s.probation = max(s.probation, chronicProbation)
		}
	}
	s.lateness, s.streak = 0, 0
}

// Outvoted shortens a long probation that the other grantors do not share. The holder has
// its lease anyway, so barring it spares no write, and only leaves that lease no reserve.
func (s *Standing) Outvoted() {
	if !s.admitted && s.streak >= chronicProbation {
		s.streak = max(s.streak, s.probation)
	}
}

// Pardon forgets the holder's record. It need then only catch up.
func (s *Standing) Pardon() {
	if !s.admitted {
		*s = Standing{}
	}
}

// Bar stops the holder's renewals.
func (s *Standing) Bar() {
	if !s.admitted {
		return
	}
	if s.chronic {
		s.probation = min(max(2*s.probation, chronicProbation), longestProbation)
	} else {
		s.probation = briefProbation
	}
	s.admitted, s.lateness, s.streak, s.falseStarts = false, 0, 0, 0
}
