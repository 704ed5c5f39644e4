package transport

import (
	"slices"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// Copies are sent for this long after a far lane to the peer has lost a packet.
	copySpell = 30 * time.Second

	// Each report replaces the last, so only one in this long is copied. The fewer
	// packets a connection sends, the less of its time it waits for a lost one.
	reportCopyGap = 15 * time.Millisecond

	// While the control lane goes by UDP, its copies leave by TCP this far apart.
	copyInterval = 25 * time.Millisecond

	// copyLane is mostly quiet.
	copyLane = wire.ReadLane
)

// A copier picks the control lane's messages that also go to a peer on copyLane.
//
// A lost packet stops a connection for over a round trip. Between regions that is long enough for a
// node to seem silent, and for a lease to lapse. Two connections are seldom stopped at once.
// Messages may be repeated and reordered in any case, so no answer depends on this.
type copier struct {
	mu       sync.Mutex
	lostAt   time.Time
	copiedAt time.Time // the last report
}

func (c *copier) noteLoss(at time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lostAt = at
}

// hasLost reports whether a far lane to the peer has lately lost a packet.
func (c *copier) hasLost() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.lostAt.IsZero() && time.Since(c.lostAt) <= copySpell
}

func (c *copier) wants(body wire.Body, now func() time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lostAt.IsZero() || body.Lane() != wire.ControlLane {
		return false
	}
	at := now()
	if at.Sub(c.lostAt) > copySpell {
		return false
	}
	if _, isReport := body.(*wire.Report); !isReport {
		return true
	}
	if at.Sub(c.copiedAt) < reportCopyGap {
		return false
	}
	c.copiedAt = at
	return true
}

// thin leaves out the copies of reports that a later one in the batch replaces.
func thin(messages []*wire.Message) {
	var later []*wire.Message
	for i, m := range slices.Backward(messages) {
		if _, isReport := m.Body.(*wire.Report); !isReport {
			continue
		}
		replaces := func(other *wire.Message) bool { return other.From == m.From && other.To == m.To }
		if slices.ContainsFunc(later, replaces) {
			messages[i] = nil
		} else {
			later = append(later, m)
		}
	}
}

// mayCarry reports whether a body may arrive on a lane.
func mayCarry(lane wire.Lane, body wire.Body) bool {
	own := body.Lane()
	return lane == own || (lane == copyLane && own == wire.ControlLane)
}
