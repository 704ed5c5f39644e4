package route

import "github.com/perchdb/perch/internal/sys/awake"

// A link between two followers carries only small reports, so it may drop every large packet and seem well.
// That shows once one of them leads, and by then the old leader may have been stopped for maintenance.
// So `perch status --can-stop` has such links tried first. Nothing else depends on a trial.

// trialBytes fills several packets, and fits TCP's first window.
const trialBytes = 10 << 10

// A trial is padding that has been sent to a peer, and has yet to come back.
type trial struct {
	isOpen bool
	sentAt awake.Time
}

// IsOnTrial reports whether the padding of the last TryLinks has yet to come back from n.
func (n *Node) IsOnTrial() bool { return n.trial.isOpen }

// TryLinks sends padding over the direct link to each peer, unless some is still on its way.
func (r *Router) TryLinks(now awake.Time) {
	for _, n := range r.Peers {
		if !n.trial.isOpen || now >= n.trial.sentAt.Add(Patience) {
			n.trial = trial{isOpen: true, sentAt: now}
			r.sendPadding(now, n, trialBytes)
		}
	}
}

// end reports whether some padding that has come back is this trial's.
func (t *trial) end(sentAt awake.Time, bytes int) bool {
	if !t.isOpen || sentAt != t.sentAt || bytes != trialBytes {
		return false
	}
	t.isOpen = false
	return true
}
