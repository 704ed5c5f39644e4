package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/peer/route"
	"github.com/perchdb/perch/internal/protocol/recovery"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

// This file joins package recovery to the rest of a replica.

// ErrStartOver halts a process that can take no further part, although its data is good. The host must start a new incarnation on it.
var ErrStartOver = errors.New("this node must start over")

// An order to recover or to upgrade holds for this long after the command saw the node. So a command that was
// interrupted, or gave up, cannot take a step much later.
const orderSpan = 10 * time.Second

// Moment is an instant in the life of one process. An order that quotes it can be dated by that
// process, however long the order was on its way.
type Moment struct {
	Incarnation wire.Incarnation `json:"incarnation,string"`
	Mono        time.Duration    `json:"mono,string"`
}

func (seen Moment) isStale(self wire.Incarnation, now time.Duration) bool {
	return seen.Incarnation != self || seen.Mono+orderSpan <= now
}

// Recover carries out one of the orders of `perch recover` (R14). The order quotes the Moment of the
// status on which it was based. The status shows when its step is done.
func (r *Replica) Recover(seen Moment, order recovery.Order) error {
	r.readClock()
	if seen.isStale(r.self.Incarnation, r.now.Mono) {
		return errors.New("the order to recover came too late, or was meant for an earlier process")
	}
	if r.phase.IsStopped() {
		return errors.New(r.unready())
	}
	if r.phase.IsEmpty() || !r.flags().Has(wire.WholeDisk) {
		return errors.New("this node is not a member with data")
	}
	if !r.started() {
		return errors.New("the cluster has never started, so there is nothing to recover: repeat perch init or perch restore")
	}
	if order.Step == recovery.Sealed && r.hearsJoinedMajority() {
		return errors.New("a majority of voters is running; there is nothing to recover")
	}
	r.beats = awake.Timer{}
	return r.seal.Obey(order)
}

func (r *Replica) hearsJoinedMajority() bool {
	return r.peers.HasMajority(peers.Saying(wire.HasJoined))
}

// recoveryHost is a replica as its recovery.Seal sees it.
type recoveryHost struct{ *Replica }

func (h recoveryHost) Chosen() recovery.Chosen {
	return recovery.Chosen{Log: h.chosenLog(), View: h.chosen.view, Saved: h.disk.saved, Share: h.cfg.Share}
}

func (h recoveryHost) Freeze() {
	h.cfg.Log.Warn("sealed for a recovery, on an operator's command", "chosen", h.log.Chosen(), "highest", h.log.Highest())
	h.leader = nil
	h.feeder.ForgetTrimmed()
	h.self.Evidence.RestateRole(h.lead, h.flags())
}

func (h recoveryHost) Adopt(ballot wire.Ballot) {
	if h.inEraOf(ballot) {
		h.moveTo(wire.Lead{Ballot: ballot})
	} else {
		h.enterEra(wire.Lead{Ballot: ballot})
	}
}

func (h recoveryHost) Accept(e *wire.Entry) { h.receive(e, h.parse(e.Command)) }

func (h recoveryHost) Choose(through wire.Slot) {
	h.takeover.knownChosen = max(h.takeover.knownChosen, through)
	h.choose()
}

func (h recoveryHost) Resume(joins []wire.Join, through wire.Slot) {
	h.cfg.Log.Warn("a recovery has started its era", "ballot", h.lead.Ballot)
	for _, join := range joins {
		if join.Peer == h.self.Peer {
			h.life.join = join // See checkMembership.
		}
	}
	h.Choose(through)
	h.join()
}

func (h recoveryHost) Send(to wire.NodeID, body wire.Body) { h.send(h.peers.GetOrAdd(to), body) }

func (h recoveryHost) Archived(from wire.Slot, bytes int) []wire.Entry {
	return h.cfg.Archive.Entries(from, bytes)
}

// flushFrozen takes the place of all voting and leading.
func (h recoveryHost) flushFrozen() {
	if h.hasRoomForLog() {
		if source, waited := h.seal.Fetch(h.awake); waited > route.Patience {
			h.links.Blame(new(h.linkView()), &h.peers.GetOrAdd(source).Route) // R11
		}
	}
	// A majority may run without a lease, while it waits to compare its data with this node's (R21).
	eraGoesOn := h.peers.Nearest(peers.Saying(wire.HasJoined|wire.Leased)) != nil || h.hearsJoinedMajority()
	if h.seal.IsBypassed(eraGoesOn, h.awake) && h.out.Halt == nil {
		h.out.Halt = fmt.Errorf("%w: a recovery sealed this node and failed, and the cluster has gone on", ErrStartOver)
	}
}

func (h recoveryHost) snapshotSource() wire.NodeID {
	present, _ := h.cfg.Fetched()
	return h.seal.SnapshotSource(present, func(node wire.NodeID) bool {
		p := h.peers.Get(node)
		if p == nil || p.IsSilent() || !p.Route.IsDirect() || !p.ReportOfAnyEra().Share.Contains(h.cfg.Share) {
			return false
		}
		if p.Apart != nil {
			return p.Apart.Report.Released > h.log.Chosen()
		}
		return p.Report().Released > h.log.Chosen()
	})
}

func (h recoveryHost) status() recovery.Status {
	status := h.seal.Status(h.started() && !h.hearsJoinedMajority())
	if h.seal.NeedsSnapshot() {
		_, bytes := h.cfg.Fetched()
		status.Fetched += bytes
	}
	return status
}

// whyKeepData says why the snapshot that a node is about to take may destroy something of value, or is nil.
// A founder cannot wait for a better source, as other nodes do while results differ (R21).
func (h recoveryHost) whyKeepData(c *wire.Checkpoint) error {
	switch {
	case h.chosen.slot > 0 && !h.chosen.lineage.Matches(c.Lineage, h.chosen.slot):
		return errors.New("this data could not be shown to be an earlier state of the cluster's, and a snapshot replaced it")
	case !h.phase.IsFrozen():
		return nil
	case h.seal.MustKeepData():
		return errors.New("a recovery could not compare this data with the cluster's, and replaced it by a snapshot")
	case h.tally.IsDisputed() || h.peers.Nearest(peers.Saying(wire.Disputed)) != nil:
		return errors.New("a recovery replaced this data by a snapshot while the voters' results differed")
	}
	return nil
}

// whyFrozen says what a frozen process waits for.
func (h recoveryHost) whyFrozen() string {
	status := h.status()
	state := status.Step.String()
	switch {
	case h.disk.hangs(h.awake):
		return whyDiskHangs
	case h.seal.NeedsSnapshot():
		state = fmt.Sprintf("fetching a snapshot from %s, %d MiB so far", h.snapshotSource(), status.Fetched>>20)
	case status.Step == recovery.Staging:
		state = fmt.Sprintf("fetching %d slots of the log", status.Lacks)
	}
	if h.monitor.IsCutOff() {
		state += ", and it hears no majority of the voters"
	}
	return fmt.Sprintf("a recovery has sealed it (%s): let `perch recover` finish or, if that has ended, run it again", state)
}

var errFrozen = fmt.Errorf("%w: a recovery has sealed this node", machine.ErrTryAgain)
