package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/perchdb/perch/internal/protocol/calendar"
)

// A ClockStep is a step of most voters' clocks that the cluster does not believe yet (R41).
type ClockStep struct {
	Serial  uint64    `json:"serial"`
	Old     time.Time `json:"old"`
	New     time.Time `json:"new"`
	LeftSec float64   `json:"left_seconds"` // until it is believed
}

func describeStep(h calendar.Hold) *ClockStep {
	if !h.IsOn() {
		return nil
	}
	date := func(t time.Duration) time.Time { return time.Unix(0, int64(t)).UTC() }
	return &ClockStep{Serial: h.Serial, Old: date(h.Old), New: date(h.New), LeftSec: h.Left().Round(time.Second).Seconds()}
}

func (c *ClockStep) String() string {
	return fmt.Sprintf("%v, from %s to %s", c.New.Sub(c.Old).Round(time.Second), c.Old.Format(time.RFC3339), c.New.Format(time.RFC3339))
}

// clockStep returns the leader's, or nil.
func (s *Survey) clockStep() *ClockStep {
	if s.Leader == "" {
		return nil
	}
	return s.node(s.Leader).ClockStep
}

func (s *Survey) stepRows() [][]string {
	step := s.clockStep()
	if step == nil {
		return nil
	}
	return [][]string{
		nil,
		{fmt.Sprintf("Most voters' clocks have stepped by %s.", step)},
		{fmt.Sprintf("No key gets a lifetime, and none ends by the new time, for %.0f s more.", step.LeftSec)},
		{"If the new time is wrong, put the clocks back before then. If it is right, run perch clocks confirm."},
	}
}

// ConfirmClocks has the cluster believe the step for which it holds its time, and returns that. It confirms no later step.
func (c *Client) ConfirmClocks(ctx context.Context) (step *ClockStep, err error) {
	err = c.change(ctx, patience, func(s *Survey) error {
		present := s.clockStep()
		if step == nil {
			step = present
		}
		if present == nil || present.Serial != step.Serial {
			return nil
		}
		if err := c.send(ctx, s.Leader, verbConfirm, order{Serial: step.Serial, Step: step.New.Sub(step.Old)}); err != nil {
			return err
		}
		return pending("%s still holds the time", s.Leader)
	})
	return step, err
}
