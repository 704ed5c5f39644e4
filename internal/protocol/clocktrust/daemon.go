package clocktrust

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// ReadingLife is how long a Reading is used. A daemon that says nothing for longer is silent.
	ReadingLife = 500 * time.Millisecond

	// slewWindow covers a reading's life and then the longest that a stamp is ignored.
	slewWindow = time.Second

	// minLeap is more than the fastest slew moves the daemon's time between two readings.
	minLeap = ReadingLife / 11

	// maxError is the error from which a bound is of no use, as no stamp is ignored for longer.
	maxError = 500 * time.Millisecond

	// updatesAfterStep is how often the daemon must consult its sources after the wall clock
	// has stepped. It may not know of the step, and takes the first new samples for outliers.
	updatesAfterStep = 4
)

// A Reading is what the machine's time daemon said at one moment: true time was within Error
// of At.Wall plus Correction. The zero Reading says that it has not answered yet.
type Reading struct {
	At         wire.Time
	Correction time.Duration
	Error      time.Duration

	// Update changes whenever the daemon has consulted its sources.
	Update int64

	// Fault, if set, says why the daemon knows no bound.
	Fault string
}

// daemon turns readings into an interval of true time (R17).
//
// It carries the last reading forward on the monotonic clock, so no step of the wall clock can
// move the interval. That clock drifts, and the interval widens with age to match. The daemon
// may also slew it, far faster than it drifts, to work off a correction. So the interval is
// wider again by as much as the daemon's time has moved against that clock in the last second.
// That also covers a daemon whose time jumps, until comparisons with the voters can judge it.
// A correction that stays as it is, as under chronyd -x, costs nothing.
//
// No reading foretells the start of a slew, though. So reads and releases go by ceiling and
// earliest, which move each end of the interval as if the fastest slew against it were under
// way. With a reading every 50 ms, that adds up to 5 ms at each end.
type daemon struct {
	last Reading

	// leads has the readings of the last slewWindow, and one before them.
	leads []lead
	slew  time.Duration

	leaps time.Duration // by which its time has jumped since takeLeaps

	owed int // updates that the daemon has yet to make after a step
}

// lead is how far the daemon's time was ahead of the monotonic clock.
type lead struct{ at, by time.Duration }

func (d *daemon) take(r Reading) {
	if r.At == d.last.At {
		return
	}
	if r.Fault != "" {
		r.Update = d.last.Update
		d.last = r
		return
	}
	if r.Update != d.last.Update && d.owed > 0 {
		d.owed--
	}
	d.last = r

	uncorrected := r.At.Wall - r.At.Mono
	if len(d.leads) == 0 {
		d.leads = append(d.leads, lead{at: r.At.Mono, by: uncorrected})
	}
	newest := lead{at: r.At.Mono, by: uncorrected + r.Correction}
	if moved := newest.by - d.leads[len(d.leads)-1].by; moved.Abs() > minLeap {
		d.leaps += moved
	}
	d.leads = append(d.leads, newest)
	for d.leads[1].at < newest.at-slewWindow {
		d.leads = d.leads[1:]
	}
	d.slew = 0
	for _, l := range d.leads {
		d.slew = max(d.slew, (l.by - newest.by).Abs())
	}
}

// takeLeaps returns how far the daemon's time has jumped since the last call. That is to
// the daemon's time what a step is to the wall clock.
func (d *daemon) takeLeaps() time.Duration {
	leaps := d.leaps
	d.leaps = 0
	return leaps
}

// stepped owes one update more than it needs, since the next reading may bring one that was
// made before the step.
func (d *daemon) stepped() { d.owed = updatesAfterStep + 1 }

// fault says why there is no interval, or is empty if there is one.
func (d *daemon) fault(now wire.Time) string {
	switch {
	case d.last.At.Mono == 0 || now.Mono > d.last.At.Mono+ReadingLife:
		return "its time daemon does not answer"
	case d.last.Fault != "":
		return d.last.Fault
	case d.owed > 0:
		return "its wall clock has stepped, and its time daemon has yet to measure it again"
	case d.interval(now).Error > maxError:
		return "its time daemon's error is over 500 ms"
	}
	return ""
}

// claim returns what the daemon claims of the present, which is what nodes compare.
func (d *daemon) claim(now wire.Time) wire.Interval {
	age := now.Mono - d.last.At.Mono
	return wire.Interval{
		Middle: d.last.At.Wall + d.last.Correction + age,
		Error:  d.last.Error + wire.Drift(age.Abs()),
	}
}

// interval returns the claim, with room for slewing.
func (d *daemon) interval(now wire.Time) wire.Interval {
	i := d.claim(now)
	i.Error += d.slew
	return i
}

// ceiling returns the end of the interval as of the last reading. The gate carries it forward.
func (d *daemon) ceiling() wire.Ceiling {
	return wire.Ceiling{At: d.last.At.Mono, Latest: d.interval(d.last.At).Latest()}
}

// earliest returns a time that true time has passed, however the clock has been slewed.
func (d *daemon) earliest(now wire.Time) time.Duration {
	return d.interval(d.last.At).Earliest() + wire.TrueAtLeast(now.Mono-d.last.At.Mono)
}

// hearsay is the best that peers have said of how far true time has come. It lets a node with
// a poor clock, or none, release a write one message's delay after a good clock could.
type hearsay struct {
	passed time.Duration
	at     time.Duration // when it arrived, on the monotonic clock
}

func (h *hearsay) hear(now wire.Time, passed time.Duration) {
	if passed > h.read(now) {
		*h = hearsay{passed: passed, at: now.Mono}
	}
}

// read returns a time that true time has passed, or zero. This node's own monotonic clock may
// be what its daemon is slewing, by up to a twelfth, so only nine tenths of the age count.
// The word expires, so that a peer whose clock was wrong is not believed for ever.
func (h *hearsay) read(now wire.Time) time.Duration {
	age := now.Mono - h.at
	if h.passed == 0 || age > ReadingLife {
		return 0
	}
	return h.passed + age - age/10
}
