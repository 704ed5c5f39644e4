package verify

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/config"
)

// The faults here do not fit in one episode of a few seconds. They either strike again
// before the cluster has forgotten the last blow, or last for minutes.

const (
	// A token is remembered for about 160 s. A long fault must outlast that.
	minLongFault = 3 * time.Minute
	maxLongFault = 10 * time.Minute
	// longRun is the duration from which a run has long faults without being asked.
	longRun = 30 * time.Minute
)

// DefaultLongFaults returns the length of a run's long faults, or 0 if it is too short for them.
func DefaultLongFaults(duration time.Duration, seed uint64) time.Duration {
	if duration < longRun {
		return 0
	}
	extra := rand.New(rand.NewPCG(seed, 4)).Int64N(int64(maxLongFault - minLongFault))
	return (minLongFault + time.Duration(extra)).Round(time.Second)
}

// longFaults pauses one node for a long time, and then cuts one off for as long.
func (n *nemesis) longFaults(ctx context.Context, length time.Duration) error {
	for _, name := range []string{faultPause, faultCut} {
		kind := faults[slices.IndexFunc(faults, func(f fault) bool { return f.name == name })]
		kind.alone = true
		blows, err := n.draw(kind)
		if err != nil {
			return err
		}
		blows[0].detail = "for " + length.String()
		if err := n.episode(blows, func() { clock.Sleep(ctx, length) }); err != nil {
			return err
		}
		if err := n.awaitReady(ctx); err != nil {
			return err
		}
		// What the node had kept for so long takes effect now, if ever, and is read.
		clock.Sleep(ctx, 10*n.second)
	}
	return nil
}

// untilResumed is the detail of a leader's pause that ends as soon as a write succeeds.
const untilResumed = "until writes resume"

// pauseLeadersInTurn gives each new leader about 0.7 s before it pauses that one too.
// Every node is ready before each pause, so promise 5 holds for all of them.
func (b *blow) pauseLeadersInTurn(ctx context.Context) error {
	kind := fault{name: faultPauseLeader, begin: (*blow).pause, end: (*blow).resume, alone: true}
	for range 8 {
		blows, err := b.draw(kind)
		if err != nil {
			return err
		}
		blows[0].detail = untilResumed
		witness := b.nodeOutside(b.random, blows[0].region)
		if err := b.episode(blows, func() { b.awaitWrite(ctx, witness) }); err != nil {
			return err
		}
		clock.Sleep(ctx, b.second*7/10)
		if err := b.awaitReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

// awaitWrite returns once a node has acknowledged a write, or after replyTimeout.
func (n *nemesis) awaitWrite(ctx context.Context, node config.Node) {
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	c := caller{address: node.Client, login: n.login}
	defer c.close()
	for {
		got, _ := c.call(ctx, "SET", probeKey, "1")
		if got.text == "OK" || !clock.Sleep(ctx, retryPause) {
			return
		}
	}
}

const probeKey = "verify:probe"

// flap cuts the target off and mends that, about twice a second.
func (b *blow) flap(ctx context.Context) error {
	for range 20 {
		if err := b.cluster.Cut(b.target); err != nil {
			return errors.Join(err, b.cluster.Heal())
		}
		clock.Sleep(ctx, b.seconds(0.05, 0.65))
		if err := b.cluster.Heal(); err != nil {
			return err
		}
		clock.Sleep(ctx, b.seconds(0, 0.35))
	}
	return nil
}

// crashLoop kills the target again within a second of each start.
func (b *blow) crashLoop(ctx context.Context) error {
	for range 10 {
		if err := errors.Join(b.kill(), b.restart()); err != nil {
			return err
		}
		clock.Sleep(ctx, b.seconds(0, 1))
	}
	return nil
}
