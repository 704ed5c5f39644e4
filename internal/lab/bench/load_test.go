package bench

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestAMeasurementGivesUpOnAGeneratorThatIsStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		stuck := new(pacer)
		stuck.next.Store(int64(now()))
		l := &load{ctx: ctx, pacers: []*pacer{stuck}}
		if _, err := l.timed(func() error { return nil }); !errors.Is(err, errFarBehind) {
			t.Errorf("got %v", err)
		}
	})
}
