package forward

import (
	"slices"
	"time"
)

// When all the nodes of a region stop together, as on a shared host, their local grants all
// run out (R18). Each wakes to a backlog of reads that neither it nor its neighbours may
// answer, for the millisecond or two that a renewal takes. Such reads wait for that rather
// than go through the log, and this node then answers them as it would a peer's.

// renewalWait is how long after it was first sent a read may wait so.
const renewalWait = 100 * time.Millisecond

// awaitRenewal reports whether a read that the responders have refused gets a try at this node.
func (f *Forwarder) awaitRenewal(r *Read) bool {
	self, routes := f.cfg.Self.Node, f.routes.Load()
	if !routes.Guarded || !routes.responds(self, r.Keys) {
		return false
	}
	if r.large || slices.Contains(r.refusedBy, self) {
		return false
	}
	r.to = self
	f.asker.lapsed = append(f.asker.lapsed, r)
	f.resumeLapsed()
	return true
}

// Renewed is the loop's call, after it has opened the gate.
func (f *Forwarder) Renewed() {
	f.asker.mu.Lock()
	defer f.asker.mu.Unlock()
	f.resumeLapsed()
}

func (f *Forwarder) resumeLapsed() {
	a := &f.asker
	if len(a.lapsed) == 0 || !f.cfg.Gate.Leased(f.cfg.Clock()) {
		return
	}
	for _, r := range a.lapsed {
		f.enqueue(r)
	}
	a.lapsed = nil
}

func (a *asker) giveUpOnRenewal() (endings []ending) {
	a.lapsed = slices.DeleteFunc(a.lapsed, func(r *Read) bool {
		r.Waited = a.awake - r.since
		if r.Waited < renewalWait {
			return false
		}
		endings = append(endings, ending{read: r})
		return true
	})
	return endings
}
