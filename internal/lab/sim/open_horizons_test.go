package sim

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// stampedWrite returns how long a write takes whose key every node reads.
func stampedWrite(writer *Node) time.Duration {
	var r *Request
	for range 3 {
		r = writer.send("SET", "k", writer.world.unique())
		for !r.Answered {
			for _, n := range writer.world.Nodes() {
				if n.Up() {
					n.send("GET", "k")
				}
			}
			writer.world.Run(40 * ms)
		}
	}
	if !r.OK() {
		writer.world.Failf("no progress: %v", r)
	}
	return time.Duration(r.Return - r.Call)
}

// withOfferedHorizons plays on three voters 100 ms apart, whose leader has chosen to offer horizons.
func withOfferedHorizons(t *testing.T, script func(w *World, leader, voter *Node, usual time.Duration)) {
	scenario(t, Options{Voters: 3, RoundTrip: 100 * ms, MaxClockOffset: ms, Newest: true}, func(w *World) {
		w.Run(5 * time.Second)
		leader, others := w.cast()
		leader.Pin("", wire.Everyone).Must()
		stampedWrite(leader)
		w.Run(5 * time.Second)
		script(w, leader, others[0], stampedWrite(leader))
		w.Heal()
	})
}

func TestTheHorizonShrinksWhileAVoterIsDown(t *testing.T) {
	knownbug.Shows(t, "horizon-stays-long-while-a-voter-is-down", "too slow: a write", func(t *testing.T) {
		withOfferedHorizons(t, func(w *World, leader, voter *Node, usual time.Duration) {
			voter.Links().Slow(150 * ms)
			w.Run(5 * time.Second)
			stampedWrite(leader)
			voter.Crash()
			for range 4 {
				w.Run(10 * time.Second)
				stampedWrite(leader)
			}
			w.atMost("a write", stampedWrite(leader), usual+100*ms)
		})
	})
}

func TestWritesDoNotWaitForADrainedSlowVoter(t *testing.T) {
	knownbug.Shows(t, "drained-slow-voter-holds-writes-for-30s", "too slow: a write", func(t *testing.T) {
		withOfferedHorizons(t, func(w *World, leader, voter *Node, usual time.Duration) {
			voter.Links().Slow(150 * ms)
			w.Run(2 * time.Second)
			leader.Drain(wire.Drain{Target: string(voter.Name)}).Must()
			w.Run(10 * time.Second)
			w.atMost("a write", stampedWrite(leader), usual+100*ms)
			leader.Drain(wire.Drain{Target: string(voter.Name), Ends: true}).Must()
		})
	})
}

func TestAnnouncedWritesDoNotWaitForADrainedSlowReader(t *testing.T) {
	knownbug.Shows(t, "leaseless-slow-reader-slows-announced-writes", "too slow: a write", func(t *testing.T) {
		options := Options{Voters: 3, Readers: 1, RoundTrip: 100 * ms, MaxClockOffset: ms, Newest: true, Tuning: replica.Tuning{AlwaysAnnounce: true}}
		scenario(t, options, func(w *World) {
			w.Run(5 * time.Second)
			leader, others := w.cast()
			writer, reader := others[0], others[2]
			leader.Pin("", wire.Everyone).Must()
			leader.Drain(wire.Drain{Target: string(reader.Name)}).Must()
			w.Run(5 * time.Second)
			usual := stampedWrite(writer)
			reader.Links().Slow(250 * ms)
			w.Run(20 * time.Second)
			w.atMost("a write", stampedWrite(writer), usual+100*ms)
			w.Heal()
			leader.Drain(wire.Drain{Target: string(reader.Name), Ends: true}).Must()
		})
	})
}

func TestANodeWithoutAClockBoundResumesWithinASecond(t *testing.T) {
	knownbug.Shows(t, "node-without-a-clock-bound-breaks-promise-5", "too slow: resume without a bound", func(t *testing.T) {
		playSeeds(t, 6, Options{Voters: 3, Readers: 1, RoundTrip: 300 * ms, MaxClockOffset: 20 * ms, Newest: true}, func(w *World) {
			reader := w.Nodes()[3]
			for i, voter := range w.Voters() {
				voter.SetWallError(time.Duration(1-i) * 9 * ms)
				if voter.Region == reader.Region {
					Between(voter, reader).Slow(150 * ms)
				}
			}
			reader.SetWallError(400 * ms)
			c := newTrial(w, 0)
			c.keepStamping()
			c.Run(10 * time.Second)
			c.mark()
			c.leader.Pause()
			c.mustResume(c.leader, reader)
			c.atMost("resume without a bound", c.finish([]*Node{reader}).Resume, time.Second)
			reader.SetWallError(0)
		})
	})
}
