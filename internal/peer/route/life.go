package route

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

// life is when a peer was last seen to be running.
//
// The log's lane may come out of a full link's queue long after its sender has stopped. Over datagrams, reports
// wait behind nothing, so only their lane counts. Over TCP any one lane may stop for a lost packet, so all count.
// But if the last report overtook the log by 300 ms, what follows in the log is taken to be 300 ms old.
type life struct {
	seenAt awake.Time

	fed wire.Slot // the end of the last piece of the log that it sent

	// These are of its last report.
	reportedAt awake.Time
	ordered    wire.Slot     // zero unless it was leading
	queue      time.Duration // by how much that report has overtaken the log
}

// LastSignOfLife returns when n was last seen to be running.
func (n *Node) LastSignOfLife() awake.Time { return n.life.seenAt }

func (l *life) hear(now awake.Time, body wire.Body, hasDatagrams bool) {
	switch b := body.(type) {
	case *wire.Report:
		l.noteReport(now, b)
	case *wire.Append:
		if l.fed < l.ordered {
			l.queue = now.Sub(l.reportedAt)
		}
		l.fed = b.After + wire.Slot(len(b.Entries))
	}
	switch lane := body.Lane(); {
	case lane != wire.ControlLane && hasDatagrams:
	case lane == wire.LogLane:
		l.seenAt = max(l.seenAt, now.Add(-l.queue))
	default:
		l.seenAt = now
	}
}

func (l *life) noteReport(now awake.Time, report *wire.Report) {
	l.reportedAt = now
	l.queue = 0
	l.ordered = 0
	if report.Flags.Has(wire.Leading) {
		l.ordered = report.Received
	}
}
