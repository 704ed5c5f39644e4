package sim

import (
	"io"
	"time"

	"github.com/perchdb/perch/internal/protocol/clocktrust"
)

// Daemon is a machine's time daemon (R17). A script may change its fields at any time.
//
// It works like chronyd -x: it measures how wrong the wall clock is, and reports that as a
// correction. Like a real one it is slow to notice that something else has set the clock, and
// meanwhile reports an error that is far too small. Otherwise it is honest as long as Ahead is
// within Error, and the audit excuses no read on its account.
type Daemon struct {
	Error time.Duration // that it reports
	Ahead time.Duration // how far its time really is ahead of true time

	Silent         bool
	Unsynchronised bool

	UpdateEvery time.Duration // how often it consults its sources

	measured time.Duration // the wall clock's error, as far as it knows
	update   int64
	outliers int // updates since the wall clock stepped
}

const (
	daemonPoll = 50 * time.Millisecond

	// The daemon takes a step of at least outlierSize for outliers, until so many updates agree.
	outlierSize    = 20 * time.Millisecond
	outlierUpdates = 4
)

// drawDaemon returns a daemon that is often only just right, or nil if the run has none.
func (w *World) drawDaemon() *Daemon {
	if w.options.DaemonError == 0 {
		return nil
	}
	d := &Daemon{UpdateEvery: 250 * time.Millisecond}
	w.setError(d, w.options.DaemonError)
	return d
}

func (w *World) setError(d *Daemon, most time.Duration) {
	d.Error = most
	d.Ahead = pick(w, -most, most, w.between(-most, most))
}

// timeDaemon stands in for package chrony. It asks the daemon when the replica wants a reading
// and one is due.
func (p *process) timeDaemon() func() clocktrust.Reading {
	n, d := p.node, p.node.Daemon
	if d == nil || n.MaxClockOffset > 0 {
		return nil
	}
	d.measured = n.wallError // A node that starts after a step has only its comparisons to go by.
	var latest clocktrust.Reading
	var due time.Duration
	return func() clocktrust.Reading {
		if d.Silent || p.world.now < due {
			return latest
		}
		due = p.world.now + daemonPoll
		d.consult(p.world.now, n.wallError)
		latest = clocktrust.Reading{At: p.clock(), Correction: d.Ahead - d.measured, Error: d.Error, Update: d.update}
		if d.Unsynchronised {
			latest.Fault = "its daemon is not synchronised"
		}
		return latest
	}
}

func (d *Daemon) consult(now, wallError time.Duration) {
	if update := int64(now / d.UpdateEvery); update != d.update {
		d.update = update
		d.outliers++
	}
	if (wallError-d.measured).Abs() < outlierSize || d.outliers >= outlierUpdates {
		d.measured = wallError
		d.outliers = 0
	}
}

// DaemonChaos is Chaos in a cluster whose machines have time daemons. In one seed of three
// some files have max_clock_offset instead.
func DaemonChaos(seed uint64, trace io.Writer, messages bool) Result {
	options := drawOptions(seed)
	options.MaxClockOffset = 0
	errors := []time.Duration{50 * time.Microsecond, time.Millisecond, 5 * time.Millisecond, 20 * time.Millisecond}
	options.DaemonError = errors[seed%4]
	return chaos(options, trace, messages)
}

// attackDaemons gives a run that has daemons a hot key, and a steady supply of their faults.
func (n *nemesis) attackDaemons() {
	if n.options.DaemonError == 0 {
		return
	}
	n.traffic.addHotKey()
	n.Run(n.between(0, 3*time.Second)) // Stamps begin after a second or two.
	faults := some(n.World, []fault{
		{"daemon's error changed", (*nemesis).changeError},
		{"daemon went silent", (*nemesis).silenceDaemon},
		{"daemon lost its sources", (*nemesis).unsynchronise},
		{"clock stepped behind its daemon", (*nemesis).stepBehindDaemon},
		{"kind of bound changed", (*nemesis).rollKind},
	})
	faults = append(faults, fault{"daemon's error changed", (*nemesis).changeError})
	var strike func()
	strike = func() {
		f, node := pick(n.World, faults...), n.victim()
		node.logf("%s", f.name)
		n.probes[f.name]++
		f.strike(n, node)
		n.later(n.between(300*time.Millisecond, 3*time.Second), strike)
	}
	n.later(n.between(0, 2*time.Second), strike)
}

func (n *nemesis) changeError(node *Node) {
	n.setError(node.Daemon, pick(n.World, n.options.DaemonError, n.scale(10*time.Microsecond, time.Second)))
}

func (n *nemesis) silenceDaemon(node *Node) {
	node.Daemon.Silent = true
	n.later(n.span(), func() { node.Daemon.Silent = false })
}

// unsynchronise also lets the daemon's time go wrong, by too little for a comparison to show.
func (n *nemesis) unsynchronise(node *Node) {
	d := node.Daemon
	d.Unsynchronised = true
	d.Ahead = pick[time.Duration](n.World, -1, 1) * (d.Error + n.between(0, 10*time.Millisecond))
	n.later(3*n.span(), func() {
		d.Unsynchronised = false
		n.setError(d, d.Error)
	})
}

func (n *nemesis) stepBehindDaemon(node *Node) {
	if node.MaxClockOffset > 0 {
		return
	}
	node.Daemon.UpdateEvery = pick(n.World, 250*time.Millisecond, time.Second)
	by := pick(n.World, time.Hour, n.between(outlierSize, 100*time.Millisecond))
	node.SetWallError(pick[time.Duration](n.World, -1, 1) * by)
	n.later(3*n.span(), func() { n.stepClock(node) })
}

// rollKind starts a rolling change from the daemon to max_clock_offset, or back.
func (n *nemesis) rollKind(node *Node) {
	bound := time.Duration(0)
	if node.MaxClockOffset == 0 {
		bound = pick(n.World, time.Millisecond, 50*time.Millisecond)
	}
	n.roll(shuffled(n.World, n.nodes), bound)
}
