package transport

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// A survey goes by the median of so many trains, and ends after so many, whatever it has found.
	surveyMeasures, surveyTrains = 7, 20

	// A train should take this long to pass. Its acknowledgements are looked at this often.
	trainTime  = 35 * time.Millisecond
	surveyStep = time.Millisecond

	// A train follows the last one's arrival by about this long. Chance keeps the
	// trains out of step with the peer's, which would bunch their acknowledgements.
	trainGap = 4 * trainTime

	shortestTrain = 8 * usualSegment

	// A survey tells no rates apart beyond this.
	clearlyWide = 2 * wideRate

	// The acknowledgement of a train's last packet may be delayed, so that is not timed.
	untimedTail = 2 * usualSegment
)

// A survey measures a link that an opening has found narrow. It sends a few trains of fillers, each all at once,
// and sees how fast they are acknowledged. So it also finds out if a busy host made a wide link seem full.
type survey struct {
	trains int
	rates  []float64 // bytes a second

	length     int    // of the next train, in bytes
	start, end uint64 // of the one on its way, if any, among all of the connection's bytes

	standby  float64   // the rate for which the lane stands by
	restedAt time.Time // the last step with no train
	written  uint64    // by then

	firstAt time.Time // when some of it was first seen to have arrived
	first   uint64    // and up to where
}

func (s *survey) isOver() bool {
	return s.end == 0 && (len(s.rates) == surveyMeasures || s.trains == surveyTrains)
}

// step returns how many bytes of fillers to send now, and when to call it again.
func (s *survey) step(now time.Time, state sendState) (padding int, wait time.Duration) {
	switch {
	case s.end == 0:
		if s.hasRoom(now, state) {
			padding = s.sendTrain(state)
		}
	case state.repairing:
		s.end = 0
	case state.delivered+untimedTail >= s.end:
		s.judge(now, state)
	case state.delivered > s.start && s.firstAt.IsZero():
		s.firstAt, s.first = now, state.delivered
	}
	if s.end > 0 {
		return padding, surveyStep
	}
	s.restedAt, s.written = now, state.written()+uint64(padding)
	return padding, trainGap/2 + rand.N(trainGap)
}

// hasRoom reports whether the lane has been quiet since the last step. On top of the log, a train could overflow the queue.
func (s *survey) hasRoom(now time.Time, state sendState) bool {
	carried := float64(state.written()-min(s.written, state.written())) / now.Sub(s.restedAt).Seconds()
	return !s.restedAt.IsZero() && carried < max(s.standby/2, minFillerRate) && state.unsent == 0 && !state.isQueued()
}

func (s *survey) sendTrain(state sendState) (padding int) {
	s.length = max(s.length, shortestTrain)
	s.trains++
	if s.length <= state.window-state.windowUsed { // Otherwise it only widens the window, which it would be timing.
		s.start = state.written()
		s.end = s.start + uint64(s.length)
		s.firstAt = time.Time{}
	}
	return s.length
}

func (s *survey) judge(now time.Time, state sendState) {
	s.end = 0
	rate := float64(clearlyWide)
	if !s.firstAt.IsZero() {
		rate = min(rate, float64(state.delivered-s.first)/now.Sub(s.firstAt).Seconds())
	}
	fitting := int(min(rate, wideRate) * trainTime.Seconds())
	if 2*s.length >= fitting {
		s.rates = append(s.rates, rate)
	}
	s.length = min(fitting, 2*s.length)
}

// width returns bytes a second, or zero if too few trains could be timed.
func (s *survey) width() float64 {
	if len(s.rates) < surveyMeasures/2 {
		return 0
	}
	slices.Sort(s.rates)
	return s.rates[len(s.rates)/2]
}

// measure is open for the survey that follows it on a narrow link.
func (l *link) measure(buf []byte, o *opening, next *time.Timer, c *congestion) []byte {
	if l.peer.path.way() != byTCP { // Datagrams may be filling the link.
		*o.survey = survey{}
		next.Reset(openingDelay)
		return buf
	}
	if !o.survey.isOver() {
		o.survey.standby = c.standbyRate
		padding, wait := o.survey.step(time.Now(), c.read())
		next.Reset(wait)
		return appendFillers(buf, padding)
	}
	width := o.survey.width()
	*o = opening{}
	if width < clearlyWide {
		c.throttle.width = width
		next.Reset(retryAfter)
		return buf
	}
	l.narrowUntil = time.Time{}
	l.reopenWait = min(max(4*l.reopenWait, openingDelay), retryAfter)
	next.Reset(l.reopenWait)
	return buf
}
