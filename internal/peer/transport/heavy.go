package transport

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// A log of so many bytes a second goes by TCP, until it falls under half of that.
	heavyLog = 2 << 20

	// It does so only if neither way has lost a packet for this long.
	cleanAfter = 10 * time.Second

	// laneBuffer holds the full log for two of the longest round trips.
	laneBuffer = 32 << 20
)

// heavy says whether the log's lane goes by TCP although UDP works.
type heavy struct {
	usesTCP bool
	weight  int // of the lane's outbox, when it was last looked at
	lostAt  time.Duration
}

// reviewHeavy is told how long it has been since the last call. The caller holds p.mu.
func (p *path) reviewHeavy(now, elapsed time.Duration) {
	l, h := p.peer.links[wire.LogLane], &p.heavy
	l.outbox.mu.Lock()
	weight := l.outbox.weight
	l.outbox.mu.Unlock()
	rate := float64(weight-h.weight) / elapsed.Seconds()
	h.weight = weight
	if p.state.View().Loss > 2e-4 || l.losses.hasLostWithin(elapsed) {
		h.lostAt = now
	}
	isClean := h.lostAt == 0 || now > h.lostAt+cleanAfter
	usesTCP := isClean && (rate >= heavyLog || (h.usesTCP && rate >= heavyLog/2))
	if usesTCP != h.usesTCP {
		h.usesTCP = usesTCP
		l.outbox.setWay(p.wayOf(l))
		l.queued.Ring()
	}
}

func (p *path) wayOf(l *link) way {
	if l.lane == wire.LogLane && p.heavy.usesTCP {
		return byTCP
	}
	return p.way()
}
