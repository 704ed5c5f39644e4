//go:build !linux

package bench

import "time"

// A metronome is an ordinary ticker where the runtime sleeps in kqueue, which
// takes nanoseconds.
type metronome struct{ ticker *time.Ticker }

func newMetronome(period time.Duration) (*metronome, error) {
	return &metronome{time.NewTicker(period)}, nil
}

func (m *metronome) wait(instant) error {
	<-m.ticker.C
	return nil
}

func (m *metronome) stop() { m.ticker.Stop() }
