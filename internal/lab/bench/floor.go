package bench

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/lab/geo"
	"github.com/perchdb/perch/internal/sys/config"
)

// A layout computes the least latency that distance allows a write: from its
// region to the leader, on to the last node that it needs, and back.
type layout struct {
	geography *geo.Geography // nil if unknown
	running   []config.Node
	majority  int // of all voters, running or not
}

func newLayout(opts *Options, stopped []config.Node) layout {
	l := layout{geography: opts.Geography}
	voters := 0
	for _, n := range opts.Cluster.Nodes {
		if n.Voter {
			voters++
		}
		if !slices.Contains(stopped, n) {
			l.running = append(l.running, n)
		}
	}
	l.majority = voters/2 + 1
	return l
}

// floor is for a write that needs a majority and, if everywhere is set, every
// running node. Otherwise only the writer's own region responds for it.
func (l layout) floor(writer, leader string, everywhere bool) Millis {
	if l.geography == nil {
		return unmeasured
	}
	oneWay := l.geography.OneWay
	via := func(region string) time.Duration {
		return oneWay(writer, leader) + oneWay(leader, region) + oneWay(region, writer)
	}
	floor := via(writer)
	var votes []time.Duration
	for _, n := range l.running {
		if n.Voter {
			votes = append(votes, via(n.Region))
		}
		if everywhere {
			floor = max(floor, via(n.Region))
		}
	}
	if len(votes) < l.majority {
		return never.since(0)
	}
	slices.Sort(votes)
	return millis(max(floor, votes[l.majority-1]))
}

// bestFloor returns the worst region's floor under the best leader, when every
// running node responds.
func (l layout) bestFloor() Millis {
	best := never.since(0)
	for _, leader := range l.running {
		if leader.Voter {
			worst := unmeasured
			for _, writer := range l.running {
				worst = worse(worst, l.floor(writer.Region, leader.Region, true))
			}
			best = min(best, worst)
		}
	}
	return best
}
