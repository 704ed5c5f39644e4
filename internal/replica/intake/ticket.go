package intake

import (
	"cmp"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/admission"
	"github.com/perchdb/perch/internal/policy/debt"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/pressure"
	"github.com/perchdb/perch/internal/replica/shipping"
)

const (
	// A command that is likely to have more excess work than this, about 30 µs, has a slot to itself.
	maxSharingExcess = 64 << 10

	// bulkyExcess is about the estimate for a change to a string of 500 kB.
	bulkyExcess = 4 << 20

	// While the applier is this late, no costly command of a heavy user starts. Every write would wait behind it too.
	maxApplierLag = 50 * time.Millisecond
)

// A Command is a client's.
type Command struct {
	Quote machine.Quote
	Size  int // as a write of its own
	Done  machine.Done

	IsRead   bool          // the gate refused it
	Deadline time.Duration // on the monotonic clock
	Shipment shipping.Shipment

	LackedInputs bool // the log has deferred it for that

	// Take sets these.
	Connection uint64        // zero if it keeps no order
	Arrived    time.Duration // on the monotonic clock
	Late       machine.Done  // see machine.Estimate
}

// A ticket follows a command from its arrival until it starts.
type ticket struct {
	Command
	account *admission.Account

	isUnloaded bool // its loads have yet to begin
	loads      LoadWait
	inputs     inputWait
	held       machine.Hold // see holdInputs

	excess      int // as last estimated
	keys        int
	wasDeferred bool

	// A large command without a parcel waits until the links could send it again at once, as they must after a takeover.
	goesWhole bool
}

// A Step is what the replica must do before it next calls the Intake. It has a Load, a Parcel, a command to start, or none.
type Step struct {
	Load   *LoadRequest
	Parcel *ParcelRequest

	Starts bool
	Command
	SharesSlot bool // the write may be one of a batch (R26)

	work  int
	claim Claim
}

// Commit returns the command with its allowance. The caller releases the Claim once the command has run, or has been refused.
func (s *Step) Commit() (command []byte, claim Claim) {
	command = s.Quote.Commit(s.claim.account.Reserve(s.claim.reserved))
	if s.claim.quote == nil && !s.IsRead {
		s.Quote.Close() // while the processor's cache still has it
	}
	return command, s.claim
}

// DoneElsewhere returns what must be called with the answer to a read that is committed. No slot may bill its work, so that does.
func (in *Intake) DoneElsewhere(s *Step) machine.Done {
	quote, work, claim, done := s.Quote, s.work, s.claim, s.Done
	return func(reply []byte, err error) {
		in.accounts.Charge(quote.User(), work, claim.size)
		claim.Release()
		done(reply, err)
	}
}

// A Claim is what a command holds from its start until it has run. The zero Claim holds nothing.
type Claim struct {
	quote          machine.Quote // nil unless it must be closed
	account        *admission.Account
	size, reserved int
	window         *windowClaim // usually nil
}

// Release gives it back.
func (c Claim) Release() {
	if c.quote != nil {
		c.quote.Close()
	}
	if c.window != nil {
		c.window.release()
	}
	if c.account != nil {
		c.account.Release(c.reserved)
		c.account.Close(c.size)
	}
}

// Take starts a command at once, refuses it, or puts it in its user's queue.
func (in *Intake) Take(v *View, c *Command) (step Step) {
	t, user := ticket{Command: *c, goesWhole: c.Shipment.IsWhole}, c.Quote.User()
	estimate := t.estimate(v, machine.Glance)
	if estimate.Refusal != nil {
		t.Done(nil, estimate.Refusal)
		return step
	}
	t.Connection = estimate.Connection
	t.Arrived = v.Mono
	t.Late = estimate.Late
	t.keys = estimate.Keys
	t.account = in.accounts.Open(user, t.Size)
	if !t.IsRead {
		in.pacing.Spend(v.Now, debt.Weight(1, t.Size-wire.CommandSize(0)))
	}
	in.ExpectWide(user, t.keys, v.Now.Add(pressure.WideMemory))

	if preloader := in.cfg.Preloader; preloader.IsNeeded() {
		if t.isUnloaded = preloader.MustWait(v.Mono, user, t.Quote); !t.isUnloaded {
			t.loads = in.BeginLoads(v, user, t.Quote)
		}
	}
	isReady := estimate.Known && !t.goesWhole && in.isLoaded(v, &t) && !in.awaitsExpiry(&t, true) && !t.yields(v)
	q := cmp.Or(in.queueWith(t.Connection), in.queueOf(user, t.awaits()))
	if isReady && in.mayPass(v, &t, q, admission.Excess(estimate.Work, t.Size)) && in.hasInputsAtOnce(v, &t) {
		return in.start(v, &t, estimate)
	}
	if q == nil {
		q = in.addQueue(user, t.awaits())
	}
	if t.inputs.hasLooked || t.goesWhole {
		in.wakeIn(0)
	}
	in.holdInputs(&t)
	t.Quote.Shelve()
	in.push(q, new(t))
	return Step{Load: t.loads.Request}
}

func (t *ticket) estimate(v *View, depth machine.Depth) machine.Estimate {
	estimate := t.Quote.Estimate(depth)
	if estimate.IsUndated && t.Quote.SeemsOverdue(v.TimeOfDay) {
		estimate.Refusal = machine.ErrDeadlineInDoubt
	}
	return estimate
}

// isLoaded reports whether the command's keys and its parcel are where they will be needed, or it has waited long enough.
func (in *Intake) isLoaded(v *View, t *ticket) bool {
	if t.isUnloaded || !in.HasLoaded(v.Mono, &t.loads) || in.awaitsInputs(v, t) {
		return false
	}
	mustWait := in.cfg.Shipper.IsOnItsWay(v.Now, t.Shipment) || t.goesWhole && in.cfg.Gauge.HoldsLarge(*in.cfg.Flight, in.all, t.Size, t.Deadline-v.Mono)
	return t.IsRead || v.Mono >= t.Deadline-WriteTimeout+shipping.Patience || !mustWait
}

// yields reports whether the command must let a watched transaction go first: see package contention.
func (t *ticket) yields(v *View) bool { return v.Mono < t.Arrived+t.Quote.Yields() }

// awaitsExpiry spares light users, as every brake on writes does.
func (in *Intake) awaitsExpiry(t *ticket, hasJustCome bool) bool {
	return t.Quote.AwaitsExpiry(hasJustCome) && !in.IsLight(t.Quote.User())
}

func (t *ticket) awaits() awaited {
	switch {
	case t.Quote.Yields() > 0:
		return watchersTurn
	case t.Shipment.Digest != nil, t.goesWhole && t.Shipment.IsByTCP: // A cold connection would be slower than the parcels before it.
		return farParcel
	case t.goesWhole:
		return roomOnLinks
	case t.loads.Request != nil:
		return farLoads
	}
	return ownNode
}

// mayPass reports whether a command may start ahead of its user's queue, which may be nil.
func (in *Intake) mayPass(v *View, t *ticket, q *Queue, excess int) bool {
	if q == nil {
		return in.fits(v, t, excess)
	}
	if q.has(t.Connection) {
		return false
	}
	return excess == 0 && !in.isPaced(v.Mono, t, excess)
}

// fits reports whether a command with so much excess work may start. Like a bulk load, a heavy
// user's rewrites of large values stop at the first sign that the disk is not keeping up.
func (in *Intake) fits(v *View, t *ticket, excess int) bool {
	accounts := in.accounts
	switch {
	case in.isPaced(v.Mono, t, excess):
		return false
	case excess == 0:
		return true
	case t.wasDeferred && !accounts.FitsAgain(t.account, excess):
		return false
	case !t.wasDeferred && !accounts.Fits(t.account, excess):
		return false
	case t.IsRead:
		return true
	case in.crowdsWindow(t.Quote.User()):
		return false
	case accounts.Gap(t.account, excess) > 0:
		in.wakeIn(accounts.Gap(t.account, excess))
		return false
	case t.keys >= admission.WideKeys && !accounts.FitsWide(t.account, excess):
		return false
	case accounts.IsLight(t.Quote.User()):
		return true
	case v.ApplierLag > maxApplierLag:
		return false
	case excess < bulkyExcess:
		return true
	}
	return in.cfg.DiskFilling == nil || !in.cfg.DiskFilling()
}

// start works out a command's allowance, and counts it against its user's pace.
func (in *Intake) start(v *View, t *ticket, estimate machine.Estimate) Step {
	reserved := admission.Excess(estimate.Work, t.Size)
	step := Step{Starts: true, Command: t.Command, work: estimate.Work}
	step.claim = Claim{account: t.account, size: t.Size, reserved: reserved}
	if estimate.NeedsClose || t.inputs.needsClose {
		step.claim.quote = t.Quote
	}
	if reserved > 0 && in.windowRoom > 0 && t.inputs.growth > 0 {
		step.claim.window = in.windowUse.claim(t.Quote.User(), t.inputs.growth)
	}
	if !t.IsRead {
		in.pace(v.Mono, t, reserved)
		in.accounts.Space(t.Quote.User(), reserved)
		t.Quote.FitTo(in.room.level)
		step.SharesSlot = estimate.MayShareSlot && reserved-estimate.Unlikely <= maxSharingExcess
	}
	return step
}
