package health

import "time"

const (
	strainWindow = 500 * time.Millisecond

	// One long pause is not starvation, so a single delay counts for this much at most.
	longestOversleep = 40 * time.Millisecond

	// Shares of a window that are lost to waking late.
	strainedLoss = strainWindow / 32
	starvedLoss  = strainWindow / 8

	// A process that gets this much of a processor is busy, not starved.
	busyShare = strainWindow / 3
)

// Strain is a node's watch on its own share of the processor.
//
// A starved node answers everything a few tens of milliseconds late. That is too
// little for its peers to tell from jitter, but it sets the tail of every write. The
// node itself can tell: it keeps waking late while it hardly runs at all.
type Strain struct {
	since time.Duration // the window's start
	cpu   time.Duration // used by then
	lost  time.Duration // in the window

	strained bool
	starving int // windows in a row
}

// Overslept records that the node woke this much later than it asked to.
func (s *Strain) Overslept(by time.Duration) {
	const ordinary = 3 * time.Millisecond
	s.lost += min(max(by-ordinary, 0), longestOversleep)
}

// Review closes the window, if it is time to. cpu returns the processor time used.
func (s *Strain) Review(now time.Duration, cpu func() time.Duration) {
	if now < s.since+strainWindow {
		return
	}
	used := cpu()
	s.strained = s.lost > strainedLoss
	switch {
	case !s.strained || used-s.cpu > busyShare:
		s.starving = 0
	case s.lost > starvedLoss:
		s.starving++
	}
	s.since, s.cpu, s.lost = now, used, 0
}

// Strained reports whether the node has lately been waking late at all.
func (s *Strain) Strained() bool { return s.strained }

// Starved reports whether that is bad, lasting, and not of its own making.
func (s *Strain) Starved() bool { return s.starving >= 2 }
