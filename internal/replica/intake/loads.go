package intake

import (
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/preload"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// LoadPoll is how often the loop looks whether the keys that something waits for have been loaded.
const LoadPoll = 500 * time.Microsecond

// A LoadWait keeps a command at its origin while its keys are read from the disks: see package preload. The zero LoadWait is over.
type LoadWait struct {
	Request *LoadRequest // nil unless the other nodes must load them too

	local machine.Loading // nil if this node has the keys in memory
	until time.Duration
}

// A LoadRequest is a write that the replica must propose, so that every node loads some keys.
type LoadRequest struct {
	Load machine.Load

	// The replica sets Slot to where it will note the write's slot, once that is chosen.
	Slot *wire.Slot
}

// BeginLoads has a command's keys loaded, and counts them against its user.
func (in *Intake) BeginLoads(v *View, user machine.User, command preload.Command) LoadWait {
	local, wide := in.cfg.Preloader.Prepare(v.Mono, user, command)
	w := LoadWait{local: local, until: v.Mono + preload.MaxWait}
	if wide != nil && in.Refusal(v.Refusal) == nil {
		w.Request = &LoadRequest{Load: *wide}
	}
	return w
}

// HasLoaded reports whether a wait is over, so that its command may go into the log.
func (in *Intake) HasLoaded(mono time.Duration, w *LoadWait) bool {
	switch {
	case mono >= w.until:
		return true
	case w.local != nil && w.local.Left() > 0:
		in.wakeIn(LoadPoll)
		return false
	case w.Request == nil:
		return true
	}
	slot := w.Request.Slot
	return slot != nil && *slot != 0 && in.cfg.Preloader.IsServed(*slot, in.cfg.Peers.LeasedReports())
}

// nextLoad begins the loads of a queue's commands for as long as the loaders keep up. It stops at one that needs a request.
func (in *Intake) nextLoad(v *View, q *Queue) (request *LoadRequest) {
	for len(q.unloaded) > 0 && request == nil {
		if t := q.unloaded[0]; t.isUnloaded {
			if in.cfg.Preloader.IsAhead(v.Mono, t.Quote.User()) {
				return nil
			}
			t.isUnloaded = false
			t.loads = in.BeginLoads(v, t.Quote.User(), t.Quote)
			in.holdInputs(t)
			t.Quote.Shelve()
			request = t.loads.Request
		}
		q.unloaded[0] = nil
		q.unloaded = q.unloaded[1:]
	}
	return request
}
