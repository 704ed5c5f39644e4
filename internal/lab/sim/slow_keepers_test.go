package sim

import (
	"io"
	"strings"
	"testing"
	"time"
)

// A keeperLoad is one user who writes at every voter, beside keepers whose disks may be slow.
type keeperLoad struct {
	attack
	voters, keepers []*Node
}

const (
	slowKeeperRate = 4 << 20

	// offeredWrites of keeperWriteSize are 3 MB a second. A disk saves each several times, so a slow keeper takes under half.
	offeredWrites   = 150
	keeperWriteSize = 20_000
)

func playWithKeepers(t *testing.T, script func(*keeperLoad)) {
	t.Helper()
	takesLong(t)
	t.Parallel()
	playAll(t, 1, 1, func(seed uint64, trace io.Writer) Result {
		options := threeReplicas
		options.Seed, options.Trace, options.Tuning.KeepEntries = seed, trace, 0
		return Play(options, func(w *World) {
			l := &keeperLoad{attack: attack{World: w, answers: map[string]int{}}}
			l.voters, l.keepers = castInHalves(w)
			script(l)
			for _, n := range l.keepers {
				n.Hardware = usualHardware
			}
		})
	})
}

func slowDown(keepers ...*Node) {
	for _, n := range keepers {
		n.DiskRate, n.MaxBacklog = slowKeeperRate, 12<<20
	}
}

// write returns how many writes a second were acknowledged meanwhile.
func (l *keeperLoad) write(d time.Duration) int {
	value, before := strings.Repeat("v", keeperWriteSize), l.answers["ok"]
	for end := l.Now() + d; l.Now() < end; l.Run(time.Second * time.Duration(len(l.voters)) / offeredWrites) {
		for _, n := range l.voters {
			l.send(n, 0, "SET", "k", value)
		}
	}
	return (l.answers["ok"] - before) * int(time.Second) / int(d)
}

func (l *keeperLoad) writeAtLeast(rate int, d time.Duration) {
	if got := l.write(d); got < rate {
		l.Failf("too slow: %d writes a second, and not %d", got, rate)
	}
}

func TestWritesFollowTheKeepersThatAMajorityNeeds(t *testing.T) {
	for name, trouble := range map[string]func(keepers []*Node){
		"all are slow":             func(keepers []*Node) { slowDown(keepers...) },
		"one is slow and one down": func(keepers []*Node) { slowDown(keepers[1]); keepers[2].Crash() },
	} {
		t.Run(name, func(t *testing.T) {
			playWithKeepers(t, func(l *keeperLoad) {
				trouble(l.keepers)
				before := l.keepers[1].Status().Counters.LeaseLapses
				l.writeAtLeast(offeredWrites/4, 10*time.Second)
				if !l.keepers[1].Serving() || l.keepers[1].Status().Counters.LeaseLapses > before {
					l.Failf("too slow: a keeper that is needed has lost its lease")
				}
			})
		})
	}
}

func TestNoWriteWaitsForAKeeperThatIsNotNeeded(t *testing.T) {
	playWithKeepers(t, func(l *keeperLoad) {
		slowDown(l.keepers[1])
		l.writeAtLeast(offeredWrites*9/10, 5*time.Second)
	})
}

func TestWritesOutlastKeepersThatSaveNothing(t *testing.T) {
	playWithKeepers(t, func(l *keeperLoad) {
		slowDown(l.keepers...)
		l.write(2 * time.Second)
		l.keepers[1].DiskHangs = true
		l.keepers[2].Pause()
		l.keepers[0].Crash()
		l.write(8 * time.Second)
		l.writeAtLeast(offeredWrites*9/10, time.Second)
	})
}

func TestSlowKeepersCatchUpWhileWritesGoOn(t *testing.T) {
	playWithKeepers(t, func(l *keeperLoad) {
		l.voters = l.voters[:1] // Each origin may always write 6 a second.
		crashAll(l.keepers[1:]...)
		l.write(4 * time.Second)
		slowDown(l.keepers[1])
		l.keepers[1].Start()
		l.write(2 * time.Second)
		l.writeAtLeast(offeredWrites/12, 8*time.Second)
		for end := l.Now() + 30*time.Second; !l.keepers[1].Serving(); l.write(time.Second) {
			if l.Now() > end {
				l.Failf("no progress: the keeper has not caught up")
			}
		}
	})
}
