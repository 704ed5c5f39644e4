package clocks

import (
	"errors"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// readingTime is enough to read the voters' clocks afresh.
const readingTime = 2 * time.Second

// A Confirmation is an operator's word that a step has led to the right time.
//
// That word is about the clocks as they are now, and they may have been mended a moment ago. So it waits for readings that began after it.
type Confirmation struct {
	Serial uint64        // of the hold that the operator has seen
	Step   time.Duration // its size
	Then   func(calendar.Motion, error)

	givenAt time.Duration
}

// Confirm has AnswerConfirmations make a motion of the operator's word, or refuse it.
func (c *Clocks) Confirm(now wire.Time, word Confirmation) {
	word.givenAt = now.Mono
	c.confirmations = append(c.confirmations, word)
}

// AnswerConfirmations follows SetTimeOfDay.
func (c *Clocks) AnswerConfirmations(now wire.Time) {
	c.confirmations = slices.DeleteFunc(c.confirmations, func(word Confirmation) bool {
		fresh, isSure := calendar.NewCalendar(now, c.linksToVoters(), c.peers.Self().IsVoter(), word.givenAt)
		if !isSure && now.Mono < word.givenAt+readingTime {
			return false
		}
		word.Then(c.motionFor(word, now, fresh.Calendar, isSure))
		return true
	})
}

func (c *Clocks) motionFor(word Confirmation, now wire.Time, fresh calendar.Calendar, isSure bool) (calendar.Motion, error) {
	motion, isNew := c.witness.Confirmation(now.Mono, word.Serial)
	hasMoved := (now.Mono + time.Duration(fresh) - motion.New).Abs() > calendar.MaxStep
	switch held := c.witness.Hold(now.Mono); {
	case !isSure || !c.witness.IsSure():
		return calendar.Motion{}, errors.New("the voters' clocks do not agree on a new time: mend them first")
	case !isNew:
		return calendar.Motion{}, errors.New("the clocks are back at the old time, so there is nothing to confirm: the wait ends by itself within seconds")
	case hasMoved, c.held.Serial == word.Serial && (held.Step()-word.Step).Abs() > calendar.MaxStep:
		return calendar.Motion{}, errors.New("the clocks have stepped again: see perch status")
	}
	return motion, nil
}
