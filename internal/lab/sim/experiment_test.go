package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/replica"
)

// These experiments assert nothing. They make the tables in journal/takeover.md and
// journal/lease-length.md.

// -experiments makes those tables again, and those of journal/runs/many-nodes.md and journal/gathering.md. There is no
// gain to measure. It is off because the experiments give figures, and some take minutes. Pass it before you
// change a value that a table justifies.
var experimentsFlag = flag.Bool("experiments", false, "run the experiments behind the journal's tables")

func experiment(t *testing.T, name string, options Options, script func(*trial) Figures) {
	if !*experimentsFlag {
		t.Skip("needs -experiments")
	}
	t.Run(name, func(t *testing.T) { runTrials(t, options, script) })
}

func pausing(choose func(*trial) *Node) func(*trial) Figures {
	return func(c *trial) Figures {
		paused := choose(c)
		paused.Pause()
		c.Run(5 * time.Second)
		return c.finish(c.Others(paused))
	}
}

func TestExperimentPatience(t *testing.T) {
	for geography, longestRoundTrip := range map[string]time.Duration{"kestrel": 260 * ms, "wide": 300 * ms, "far": 300 * ms} {
		for _, patience := range []time.Duration{0, longestRoundTrip, 10 * longestRoundTrip} {
			options := Options{Geography: geography, Tuning: replica.Tuning{Patience: patience}}
			experiment(t, fmt.Sprint(geography, "/", patience), options, pausing((*trial).theLeader))
		}
	}
}

func TestExperimentLeaseMargin(t *testing.T) {
	for _, margin := range []time.Duration{80 * ms, 100 * ms, 130 * ms, 180 * ms, 230 * ms, 300 * ms, 500 * ms, 1500 * ms} {
		options := Options{Geography: "kestrel", Tuning: replica.Tuning{LeaseMargin: margin}}
		experiment(t, fmt.Sprint("stall/", margin), options, pausing((*trial).aResponder))
		for _, longest := range []time.Duration{50 * ms, 200 * ms} {
			t.Run(fmt.Sprint("lapses/", margin, "/", longest), func(t *testing.T) {
				t.Parallel()
				options := options
				options.Seed = 1
				Play(options, func(w *World) { t.Logf("%d lapses in ten minutes", countLapses(newTrial(w, 0), longest)) })
			})
		}
	}
}

// countLapses stalls one node's links about once a second, for up to the given time.
func countLapses(c *trial, longest time.Duration) uint64 {
	c.load.Stop()
	for c.mark(); c.Now() < c.start+10*time.Minute; c.Run(c.between(0, 2*time.Second)) {
		links := pick(c.World, c.Nodes()...).Links()
		links.Cut(Hold)
		c.Run(c.between(0, longest))
		links.Mend()
	}
	return c.Counters().LeaseLapses - c.before.LeaseLapses
}
