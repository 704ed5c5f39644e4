package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/apply"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/batch"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/intake"
	"github.com/perchdb/perch/internal/replica/phase"
	"github.com/perchdb/perch/internal/replica/pressure"
)

// This file joins packages intake and pressure to the replica.

// So many commands may wait for a node's processor before it slows the log down.
const easyBacklog = 16 << 10

// Submit puts a command through the log. A connection's commands take effect in the order
// in which they are submitted. The time that one has already waited counts against it.
func (r *Replica) Submit(quote machine.Quote, waited time.Duration, done machine.Done) {
	r.noticePause()
	r.sampler.NoteWrite(quote)
	v := r.intakeView()
	if err := r.intake.Refusal(v.Refusal); err != nil {
		done(nil, err)
		return
	}
	if !r.answers() { // R21
		done(nil, fmt.Errorf("%w: %s", machine.ErrLoading, r.waitingFor()))
		return
	}
	if err := r.intake.CheckWrite(r.awake, r.stuckWrite(), quote); err != nil {
		done(nil, err)
		return
	}
	c := intake.Command{Quote: quote, Size: wire.CommandSize(quote.Size()), Done: done, Deadline: r.now.Mono + writeTimeout - waited}
	c.Shipment = r.sendAhead(quote.Bytes())
	step := r.intake.Take(&v, &c)
	r.takeStep(&step)
}

// HoldsBack reports whether a user's next write should wait for room. Otherwise Submit takes it,
// or refuses it because waiting would not help. The slot of a read is not paced, and writes give way to it.
//
// What is released is carried out before more is taken. Taking a write costs less than running it,
// so the backlog would otherwise grow until every write was overdue.
func (r *Replica) HoldsBack(user machine.User, isRead, diskLags bool) bool {
	stuck := r.stuckWrite()
	isPaced := !isRead && r.intake.Pace().Wait(r.awake) > 0
	isShort := isPaced || diskLags || r.isBacklogged() || r.intake.IsFull(r.awake, stuck)
	if !isShort || r.intake.IsLight(user) {
		return false
	}
	if err := r.refusal(); err != nil && !errors.Is(err, intake.ErrOverloaded) {
		return false
	}
	return stuck == nil || !r.intake.IsFull(r.awake, stuck)
}

// noticePause comes before a command is dated. If the process has been frozen since the clock
// was last read, the command's time would otherwise be up before it began.
func (r *Replica) noticePause() {
	if r.clockIsChecked {
		return
	}
	r.clockIsChecked = true
	if r.cfg.Clock().Mono > r.now.Mono+silence {
		r.readClock()
	}
}

func (r *Replica) intakeView() intake.View {
	return intake.View{
		Now: r.awake, Mono: r.now.Mono, Refusal: whyNoProposal(r), IsLeaving: r.life.leaving,
		ApplierLag: applierLag(r), TimeOfDay: r.clocks.Suspect(r.now),
	}
}

// whyNoProposal is nil unless the node can propose nothing, however much room it has.
func whyNoProposal(r *Replica) error {
	switch {
	case r.phase.Current() == phase.Frozen && r.phase.JoinSlot() != 0:
		return errFrozen
	case !r.phase.MayPropose():
		return fmt.Errorf("%w: %s", machine.ErrLoading, r.waitingFor())
	case r.life.leaving || r.life.removedAt != 0 || r.life.haltAt != 0:
		return intake.ErrLeaving
	case r.monitor.IsCutOff():
		return errCutOff
	}
	return nil
}

// refusal says why this node takes no write now, or is nil.
func (r *Replica) refusal() error { return r.intake.Refusal(whyNoProposal(r)) }

// takeStep does what the intake has asked for.
func (r *Replica) takeStep(s *intake.Step) {
	if s.Load != nil {
		r.requestLoad(s.Load)
	}
	switch {
	case s.Parcel != nil:
		*s.Parcel.Shipment = r.sendAhead(s.Parcel.Command)
	case s.Starts && s.IsRead:
		command, _ := s.Commit()
		r.readThroughLog(&read{command: command, deadline: s.Deadline, done: r.intake.DoneElsewhere(s)})
	case s.Starts:
		r.startWrite(s)
	}
}

// startWrite gives a client's write to the origin.
func (r *Replica) startWrite(s *intake.Step) {
	var until, stop time.Duration
	isHeld := r.origin.held.isOn
	if isHeld {
		until, stop = holdCommand(r, &s.Command)
	} else if s.SharesSlot {
		r.origin.widen(r.chosen.view, s.Quote)
	}
	command, claim := s.Commit()
	if inputs := wire.CommandSize(len(command)) - s.Size; inputs > 0 {
		r.intake.Pace().Spend(r.awake, inputs)
	}
	client := caller{done: s.Done, late: s.Late, deadline: s.Deadline, connection: s.Connection, claim: claim, isClient: true}
	switch err := whyNoProposal(r); {
	case err != nil:
		s.Done(nil, err)
		claim.Release()
	case isHeld && s.SharesSlot:
		r.origin.hold(command, client, until, stop)
	case isHeld:
		r.origin.holdAlone(wire.Write{Command: command}, client, until, stop)
	case s.SharesSlot:
		r.origin.join(command, client, r.now.Mono)
	default:
		r.origin.proposeAlone(wire.Write{Command: command}, client, r.now.Mono)
	}
}

// advanceIntake starts the waiting commands that now fit.
func (r *Replica) advanceIntake() {
	r.intake.Age(r.awake)
	if r.intake.HasQueues() { // The view may have a refusal to put into words, which is too much for every flush.
		v := r.intakeView()
		for step := range r.intake.Advance(&v) {
			r.takeStep(&step)
		}
	}
	r.origin.endRound(r.now.Mono)
}

// takeBackDeferred takes a slot of this node's own, before its proposal is finished. The steps are in intake/deferred.go.
func (r *Replica) takeBackDeferred(p *proposal, applied *apply.Slot) {
	if len(applied.Deferred) == 0 {
		return
	}
	v, commands := r.intakeView(), slices.Collect(batch.Commands(applied.Command))
	for _, d := range applied.Deferred {
		if d.LacksInputs {
			r.counters.Resupplied++
		}
		quote := r.cfg.Machine.Quote(r.cfg.Machine.PrepareAgain(commands[d.Command], d.Deferral))
		q, mustResume := r.intake.Suspend(quote.User(), d.Connection)
		if mustResume {
			r.origin.suspend(d.Connection, p)
			r.proposeResume(q, d.Connection)
		}
		if mustResume && d.Follows { // This node has missed the first, as after a snapshot.
			r.intake.Break(&v, q)
		}
		if done := p.claimInTime(d.Command); r.intake.MayRerun(&v, q, d.Deferral, done) {
			c := intake.Command{Quote: quote, Size: wire.CommandSize(quote.Size()), Done: done, Connection: d.Connection, LackedInputs: d.LacksInputs}
			c.Deadline, c.Late = p.callers[d.Command].deadline, p.callers[d.Command].late
			c.Shipment.Digest = r.sendAhead(quote.Bytes()).Digest // It has no time left to wait for that.
			r.intake.PutBack(q, &c)
		}
	}
}

func (r *Replica) proposeResume(q *intake.Queue, connection uint64) {
	w := wire.Write{Command: r.cfg.Machine.Resume(connection)}
	var p *proposal
	c := caller{deadline: r.now.Mono + writeTimeout, done: func(_ []byte, err error) {
		r.origin.resume(connection, p)
		v := r.intakeView()
		r.intake.Resume(&v, q, err)
	}}
	if held := &r.origin.held; held.isOn {
		p = r.origin.holdAlone(w, c, held.book(connection, held.roundBegan(r.cfg.Clock)), 0)
	} else {
		p = r.origin.proposeAlone(w, c, r.now.Mono)
	}
	r.wakeIn(0)
}

// weighPressure runs once a beat.
func (r *Replica) weighPressure() {
	delays := pressure.Delays{Explained: r.writeTime(), Grants: r.electorate().GeneralDelay()}
	delays.Excused = r.monitor.OverloadExcuse(r.awake, r.leader != nil)
	if waiting := r.origin.waiting; len(waiting) > 0 {
		delays.Oldest = r.now.Mono - waiting[0].since
	}
	r.pressure.Weigh(r.awake, r.peers, delays)
	r.pressure.ExpectHiccups(r.monitor.HiccupAllowance(r.lead.Leader.Node))
	reviewPace(r)
}

// writeTime is the longest that distance and clocks can make one of this node's writes take.
func (r *Replica) writeTime() time.Duration {
	d := r.peers.Farthest() + r.cfg.MaxClockOffset + 2*r.clocks.OwnError()
	if leader := r.peers.Get(r.lead.Leader.Node); leader != nil {
		d += r.peers.RoundTripTo(leader) / 2
	}
	return d
}

// stuckWrite returns this node's oldest unchosen write, if its writes are piling up and will all need the links at once.
func (r *Replica) stuckWrite() *wire.Write {
	const stuckAfter = writeTimeout / 2
	if own := r.origin.unchosen; len(own) > 0 && (!r.monitor.HearsVoters() || r.now.Mono > own[0].since+stuckAfter) {
		return &own[0].write
	}
	return nil
}

// pushBack tells the host what not to bring for now.
func (r *Replica) pushBack() {
	r.disk.lags = r.cfg.DiskLags != nil && r.cfg.DiskLags()
	stuck := r.stuckWrite()
	isFull := r.intake.IsFull(r.awake, stuck)
	r.out.Full = isFull && stuck != nil
	r.out.Heavy = r.intake.Heavy()
	wait := r.intake.Pace().Wait(r.awake)
	if wait > 0 {
		r.wakeIn(wait)
	}
	if isFull || wait > 0 || r.disk.lags || r.isBacklogged() {
		r.pressure.NoteRefusing(r.awake)
	}
	// Receiving a write costs much less than carrying it out. A node that took all it was
	// sent would hide that it is the slowest until its memory was full, and then freeze.
	r.out.Backlogged = r.isBacklogged()
}

func (r *Replica) isBacklogged() bool { return r.applier.Backlog() > easyBacklog }

// applierLag returns for how long the oldest slot that is not settled has been released.
func applierLag(r *Replica) time.Duration {
	if r.released == r.settled.slot {
		return 0
	}
	return r.awake.Sub(r.slots[0].releasedAt)
}
