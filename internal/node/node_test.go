package node

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/sys/poll"
	"github.com/perchdb/perch/internal/sys/queue"
)

func TestPacer(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		distance        time.Duration
		bytesPerRound   int
		interval, syncs time.Duration
	}{
		{0, 0, ms, 0},
		{10 * ms, 0, ms, 0},
		{64 * ms, busyRate / 1000, 2 * ms, 4 * ms},
		{300 * ms, 0, 2 * ms, 4 * ms},
		{300 * ms, busyRate / 200, ms, 4 * ms},
	} {
		p, now := pacer{distance: c.distance}, time.Hour
		run := func() (took time.Duration) {
			for range 1000 {
				p.count(c.bytesPerRound)
				p.isBusy(now + took)
				took += p.delay(now + took)
			}
			now += took
			return took
		}
		for range 2 {
			for i := range roundBurst {
				if delay := p.delay(now); delay != 0 {
					t.Fatalf("%+v: round %d after a quiet spell waits %v", c, i, delay)
				}
			}
			// A loop that turns busy begins at the longer interval.
			if took := run(); took < 1000*c.interval || took > 1000*c.interval && !p.isBusy(now) {
				t.Fatalf("%+v: the first 1000 rounds after those took %v", c, took)
			}
			if run() != 1000*c.interval || p.syncSpacing(false) != c.syncs {
				t.Fatalf("%+v: 1000 rounds took %v, with syncs %v apart", c, run(), p.syncSpacing(false))
			}
			now += roundBurst * c.interval
		}
		if p.isBusy(now + 200*ms) {
			t.Errorf("%+v: still busy after a rest", c)
		}
	}
}

func TestRoundsThatDidNotWaitLeaveNoDebt(t *testing.T) {
	var p pacer
	for range 100 {
		if delay := p.delay(time.Hour); delay > shortestInterval {
			t.Fatalf("a round waits %v", delay)
		}
	}
}

// peerPort counts how a loop treats it.
type peerPort struct {
	poll.Listener
	relieved bool
	sweeps   int
}

func (p *peerPort) Relieve(on bool) { p.relieved = on }
func (p *peerPort) Sweep()          { p.sweeps++ }

// While clients keep its bell ringing, a loop does nothing between rounds but nap.
func TestSomeoneReadsThePeersSocketsAfterEveryNap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, port := time.Now(), new(peerPort)
		l := &loop{peerPort: port, now: func() wire.Time { return wire.Time{Mono: time.Since(start)} }}
		for _, busy := range []bool{false, true} {
			for _, round := range []time.Duration{0, 5 * shortestInterval} {
				for range 2 * roundBurst {
					l.nap(time.Second, false)
				}
				if !port.relieved {
					t.Fatal("a loop with little to do has left the sockets to the workers")
				}
				time.Sleep(round)
				port.sweeps = 0
				if l.nap(time.Second, busy); port.relieved && port.sweeps == 0 {
					t.Errorf("nobody reads them after a round of %v (busy: %v)", round, busy)
				}
			}
		}
	})
}

func TestOnlyVotersCountTowardTheDistance(t *testing.T) {
	s := replica.Status{
		Node:    "a",
		Members: []wire.Member{{Node: "a", Voter: true}, {Node: "b", Voter: true}, {Node: "c", Voter: true}, {Node: "d"}, {Node: "e"}},
		Peers:   []replica.PeerStatus{{Node: "b", RoundTrip: 200}, {Node: "c", RoundTrip: 80}, {Node: "d", RoundTrip: 1}, {Node: "e", RoundTrip: 1}},
	}
	if got := toMajority(&s); got != 80 {
		t.Errorf("got %d", got)
	}
}

// A slowDisk takes each half of a save until it is given the outcome.
type slowDisk struct {
	syncs      []int // the saves in each
	log, state chan error
}

func newSlowDisk() *slowDisk { return &slowDisk{log: make(chan error), state: make(chan error)} }

func (s *slowDisk) SaveLog(saves []*machine.Save) error {
	s.syncs = append(s.syncs, len(saves))
	return <-s.log
}

func (s *slowDisk) SaveState([]*machine.Save) error { return <-s.state }

func TestSavesShareASyncAndWaitOnlyForTheFirstCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := newSlowDisk()
		d := startDisk(slow, 0, 1<<20, queue.NewBell(), func(err error) { t.Error(err) })
		defer d.close()
		seen := make(chan error, 1)
		go func() { seen <- d.awaitCheckpoint(context.Background(), 7) }()

		d.enqueue(&machine.Save{ID: 1, Checkpoint: &wire.Checkpoint{Slot: 6}})
		synctest.Wait()
		d.enqueue(&machine.Save{ID: 2})
		d.enqueue(&machine.Save{ID: 3, Checkpoint: &wire.Checkpoint{Slot: 7}, Mutations: []machine.Mutation{{Value: make([]byte, 1<<20)}}})
		for i, step := range []struct {
			finish chan error
			done   uint64
		}{{slow.log, 0}, {slow.state, 1}, {slow.log, 3}, {slow.state, 3}} {
			if !d.behind() || len(seen) > 0 {
				t.Fatalf("before step %d, the last checkpoint counts as saved", i)
			}
			step.finish <- nil
			synctest.Wait()
			if d.done.Load() != step.done {
				t.Fatalf("after step %d, save %d is done, not %d", i, d.done.Load(), step.done)
			}
		}
		if !slices.Equal(slow.syncs, []int{1, 2}) || d.backlog.Load() != 0 || <-seen != nil {
			t.Fatalf("batches %v; backlog %d", slow.syncs, d.backlog.Load())
		}
	})
}

func TestSpacedSyncsDelayOnlyTheSavesThatFollow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := newSlowDisk()
		close(slow.log)
		d := startDisk(slow, 0, 1<<20, queue.NewBell(), func(err error) { t.Error(err) })
		defer d.close()
		d.spacing.Store(int64(5 * time.Millisecond))
		for id, done := range []uint64{1, 1, 1, 3} {
			d.enqueue(&machine.Save{ID: uint64(id + 1)})
			if synctest.Wait(); d.done.Load() != done {
				t.Errorf("after %d ms, save %d is done, not %d", 2*id, d.done.Load(), done)
			}
			time.Sleep(2 * time.Millisecond)
		}
	})
}

func TestFailedSaveIsFatalAndNeverReported(t *testing.T) {
	for _, inState := range []bool{false, true} {
		slow, full, fatal := newSlowDisk(), errors.New("no space"), make(chan error)
		d := startDisk(slow, 0, 1<<20, queue.NewBell(), func(err error) { fatal <- err })
		d.enqueue(&machine.Save{ID: 1, Checkpoint: &wire.Checkpoint{}})
		if inState {
			slow.log <- nil
			slow.state <- full
		} else {
			slow.log <- full
		}
		if err := <-fatal; !errors.Is(err, full) || d.done.Load() != 0 {
			t.Fatalf("error %v; done %d", err, d.done.Load())
		}
	}
}

func TestBindAddress(t *testing.T) {
	for address, want := range map[string]string{
		"127.0.0.1:1": "127.0.0.1:1", "[::1]:2": "[::1]:2", "localhost:3": "localhost:3",
		"10.0.0.1:4": ":4", "use-1.example:5": ":5",
	} {
		if got := bindAddress(address); got != want {
			t.Errorf("%s is bound as %s, not %s", address, got, want)
		}
	}
}
