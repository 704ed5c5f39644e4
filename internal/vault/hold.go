package vault

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/clock"
)

const (
	// A hold is written again this often, and lapses once it is holdLife older than the heartbeat.
	// Both dates are by the location's clock.
	holdRenewal = time.Minute
	holdLife    = time.Hour

	releasePatience = 2 * time.Second

	holdName = "%016x-%d-hold-%020d-%016x.txt"
	holdText = "A restore is reading these backups, and keeps them from being pruned.\n"
)

// A hold keeps the objects that end at a slot, or after it, from being pruned.
type hold struct {
	timeline Timeline
	from     wire.Slot
	id       uint64
}

func (h hold) name() string {
	return fmt.Sprintf(holdName, h.timeline.Cluster, h.timeline.Number, h.from, h.id)
}

func parseHold(name string) (h hold, ok bool) {
	_, err := fmt.Sscanf(name, holdName, &h.timeline.Cluster, &h.timeline.Number, &h.from, &h.id)
	return h, err == nil && h.name() == name
}

// Hold keeps a full backup and all that follows it from being pruned, until release is called.
func (v Vault) Hold(ctx context.Context, full Object) (release func(), err error) {
	name := hold{full.Timeline, full.Last, rand.Uint64()}.name()
	renew := func() error { return v.Put(ctx, name, strings.NewReader(holdText), int64(len(holdText))) }
	if err := renew(); err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(ctx)
	var renewing sync.WaitGroup
	renewing.Go(func() {
		for clock.Sleep(ctx, holdRenewal) {
			_ = renew() // There are many more tries before it lapses.
		}
	})
	return func() {
		stop()
		renewing.Wait()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releasePatience)
		defer cancel()
		_ = v.Delete(ctx, []string{name}) // Otherwise it lapses.
	}, nil
}

// heldFrom returns the first slot of a timeline that is held, and the names of the holds that have lapsed.
func (v Vault) heldFrom(ctx context.Context, timeline Timeline) (from wire.Slot, lapsed []string, err error) {
	entries, err := v.List(ctx)
	var now time.Time
	for _, e := range entries {
		if e.Name == heartbeatName(timeline.Cluster) {
			now = e.Modified
		}
	}
	from = math.MaxUint64
	for _, e := range entries {
		switch h, ok := parseHold(e.Name); {
		case !ok:
		case now.Sub(e.Modified) > holdLife:
			lapsed = append(lapsed, e.Name)
		case h.timeline == timeline:
			from = min(from, h.from)
		}
	}
	return from, lapsed, err
}
