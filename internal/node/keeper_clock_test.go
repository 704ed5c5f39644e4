package node

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

func TestTheKeeperGoesByTheVotersClocks(t *testing.T) {
	truth := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, ahead := range []time.Duration{-time.Hour, -100 * time.Millisecond, 100 * time.Millisecond, time.Hour} {
		now := wire.Time{Mono: time.Second, Wall: time.Duration(truth.UnixNano()) + ahead}
		n := &node{loop: &loop{now: func() wire.Time { return now }}}
		right := calendar.Calendar(now.Wall - ahead - now.Mono)
		day := calendar.TimeOfDay{Calendar: right, Earliest: right, Latest: right}
		n.status.Store(&replica.Status{Dating: calendar.Dating{TimeOfDay: day, SureUntil: time.Minute}})
		if c := (keeperNode{n}).Clock(); c.Earliest.After(truth) || c.Latest.Before(truth) || c.Latest.Sub(c.Earliest) > time.Second {
			t.Errorf("with a clock that is %v ahead: %+v", ahead, c)
		}
		n.status.Store(&replica.Status{Dating: calendar.Dating{TimeOfDay: day}})
		if c := (keeperNode{n}).Clock(); !c.Earliest.IsZero() || !c.Latest.IsZero() {
			t.Errorf("in doubt: %+v", c)
		}
	}
}
