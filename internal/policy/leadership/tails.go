package leadership

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

// When disks decide (R14), a ballot waits for the promise of every voter that is heard. A promise travels in one
// message. On a narrow link nothing shows for seconds, and probes wait behind. Another ballot
// would only queue another copy. So the sender, which alone knows the size, says that a long tail is on its
// way, and the ballot's owner repeats that while it waits.
//
// This bears only on when a leader is suspected of being slow. A link may also be dead, so the
// excuse lasts no longer than the tail would take at MinTailRate, doubled as patience is.

// MinTailRate is how many bytes of a tail any link is expected to carry in a second.
const MinTailRate = 64 << 10

// transit is what this node has sent of a tail under the present ballot.
type transit struct {
	until     awake.Time // by when it should have arrived
	excusedAt awake.Time // the leader's lateness counts from then: see noteTail
}

// AllowFor gives some entries time to arrive, unless they are too short to matter.
// It returns by when all that it has allowed for under this ballot should have arrived.
func (a *Adviser) AllowFor(ballot wire.Ballot, from awake.Time, entries []wire.Entry) awake.Time {
	bytes := 0
	for i := range entries {
		bytes += entries[i].Size()
	}
	t := &a.transit
	if bytes >= MinTailRate && ballot.Quorum != wire.Joined {
		t.until = max(t.until, from.Add(a.doubled(time.Duration(bytes)*time.Second/MinTailRate)))
	}
	return t.until
}

// HasTailInTransit reports whether a long tail of this node's may still be on its way, in a restart. The owner says so only
// while some voter lacks the slots that it has proposed, or while it lacks a long promise. A joined majority need wait for neither.
func (a *Adviser) HasTailInTransit(v *View, proposed wire.Slot, lacksPromise func(wire.Peer) bool) bool {
	if v.hearsJoinedMajority() {
		return false
	}
	inTime := v.Now < a.transit.until
	if v.Lead.Leader != v.Self {
		return inTime
	}
	isAwaited := func(n *Node) bool {
		if v.isSelf(n) || n.Report.Lead.Ballot != v.Lead.Ballot {
			return false
		}
		if inTime && n.Report.Received < proposed {
			return true
		}
		return n.is(wire.LongTail) && lacksPromise(n.Peer)
	}
	return v.count(isAwaited) > 0
}

// noteTail keeps probes from counting as late while the leader waits for a tail, and for a round trip after.
func (a *Adviser) noteTail(v *View) {
	if v.Leader.is(wire.LongTail) && v.Leader.Report.Lead == v.Lead {
		a.transit.excusedAt = v.Now.Add(v.Farthest)
	}
}

// rollCallTime returns how much longer than phase 1 a restart needs before its first echo. Its owner must first call the roll (R14).
func (a *Adviser) rollCallTime(v *View) time.Duration {
	if v.Lead.Ballot.Quorum != wire.Disks || a.echoed {
		return 0
	}
	return 2 * (v.Farthest + a.Beat)
}
