package node

import (
	"context"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/sys/clock"
)

const (
	reportInterval = 100 * time.Millisecond

	// A node may seem to need an operator for this long only because it has yet to hear its peers.
	listeningTime = 5 * time.Second
)

// report calls Options.Report whenever there is news.
//
// A start ends when the node is ready, so that a script which restarts voters in turn never has two of them
// out. It also ends if the node waits for `perch init` or `perch member add`, which such a script runs next.
// A member with data that reaches no majority has not started: that is just when the script must not go on.
func (n *node) report(ctx context.Context) {
	var hasStarted, told bool
	var toldState string
	var waitedFor time.Duration
	for first := true; ctx.Err() == nil; first = false {
		view := n.View()
		if waitedFor += reportInterval; !awaitsOperator(view.Replica) {
			waitedFor = 0
		}
		state := admin.WhyNotReady(view)
		hasStarted = hasStarted || state == "" || waitedFor > listeningTime
		if state == "" && view.Replica.Drained {
			state = "drained"
		}
		if first || hasStarted != told || state != toldState {
			n.opts.Report(hasStarted, state)
			told, toldState = hasStarted, state
		}
		clock.Sleep(ctx, reportInterval)
	}
}

// awaitsOperator reports whether a node is in no cluster, and cannot get into one by itself.
func awaitsOperator(s *replica.Status) bool {
	if s.Cluster != 0 {
		return s.Outsider && !s.Stopped
	}
	return !slices.ContainsFunc(s.Peers, func(p replica.PeerStatus) bool { return !p.Silent && p.Report.Chosen > 0 })
}
