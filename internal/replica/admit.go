package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/apply"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/admission"
	"github.com/perchdb/perch/internal/policy/contention"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// A costly command waits this long at most for room in its user's window.
	lineTimeout = time.Second

	// One flush spends about this much work, 2.5 ms, on the estimates of a line.
	maxLineEffort = 5 << 20

	// A walk along a line counts so much of that for each command.
	effortPerTicket = 32

	// A command with more excess work than this, about 30 µs, has a slot to itself.
	maxSharingExcess = 64 << 10

	// bulkyExcess is about the estimate for a change to a string of 500 kB.
	bulkyExcess = 4 << 20

	// A log that brings floodBytes a second may outrun a healthy disk. Writes below
	// largeWrite run out of processor time first, which is for pressure to deal with.
	floodBytes = 8 << 20
	largeWrite = 4 << 10

	// While a light user writes, a heavy one is held back for a disk from sharedFloodBytes on, lest it
	// take that node from the other. A disk that takes less, or has saved nothing for diskHang, is sick.
	sharedFloodBytes = 1 << 20
	diskHang         = 5 * time.Second
	sharingMemory    = time.Minute

	// When that disk has caught up, an origin may have this share of a second's log in flight.
	resumeShare = 8
)

var errCostly = fmt.Errorf("%w: this user has too much work in flight, on large values or many keys", machine.ErrTryAgain)

var errExpiryIsLate = fmt.Errorf("%w: keys are expiring late, so writes that set a TTL are slowed", machine.ErrTryAgain)

// intake stands between clients' commands and the rest of the cluster.
//
// A write cannot be taken back once it is in the log: every node must run it, and runs it
// again after a restart. So its cost has to be bounded before then. The origin estimates it
// from the sizes that its keys have now, and lets each user have only a window of estimated
// work in flight. The estimate may be wrong, as another node may be enlarging those keys. So
// it goes into the log entry, with something to spare, as the command's allowance. A command
// that would pass its allowance has no effect, on every node alike.
//
// A costly command that does not fit in the window waits in its user's line. So does any
// later command of the same connection, to keep their order, even if the connection has
// logged in as another user since. So does a command whose keys are being read from the disk: see
// package preload. Everything else goes straight on.
type intake struct {
	accounts *admission.Accounts
	lines    []*line // none is empty, unless it is suspended

	count, bytes     int // of the commands in all lines
	reads, readBytes int // of the reads among them

	// These are on the monotonic clock: see pace.
	pacedUntil      time.Duration
	plainPacedUntil time.Duration

	writers map[admission.User]awake.Time // when each user's last command ran
	shared  bool                          // one of them is light, and wrote within sharingMemory

	disks peers.Each[diskProgress]

	spare *ticket // one that nothing refers to any more

	clockIsChecked bool // since the last flush: see noticePause
}

// A line is one user's waiting commands, oldest first. Those that wait a round trip for other
// nodes, to load their keys or take their parcel, have a line apart, so that the user's other connections go on.
type line struct {
	user        admission.User
	awaits      awaited
	hadParcel   bool
	tickets     []*ticket
	connections map[uint64]int // how many tickets each has

	unloaded []*ticket // those whose loads have not begun, and some that have left since

	suspension *suspension // nil unless the log is deferring its commands
}

// awaited is what the first command of a line waited for.
type awaited uint8

const (
	ownNode awaited = iota
	farLoads
	farParcel
	watchersTurn // see package contention

	// These are for commands that the log has deferred.
	secondTry
	resumption
)

// A ticket follows a client's command from its arrival until it starts.
type ticket struct {
	quote      machine.Quote
	account    *admission.Account
	connection uint64
	size       int

	read     bool // the gate refused it; otherwise it goes through the log
	done     machine.Done
	late     machine.Done // see machine.Estimate
	arrived  time.Duration
	deadline time.Duration // of a write

	isUnloaded bool // its loads have yet to begin
	loads      loadWait
	parcel     *wire.Digest // nil unless it was sent ahead
	parcelAt   awake.Time   // when

	excess   int // as last estimated
	reserved int
	keys     int

	wasDeferred bool
}

func (in *intake) newTicket() *ticket {
	t := in.spare
	if t == nil {
		return new(ticket)
	}
	in.spare = nil
	return t
}

// noticePause comes before a command is dated. If the process has been frozen since the clock
// was last read, the command's time would otherwise be up before it began.
func (r *Replica) noticePause() {
	if r.intake.clockIsChecked {
		return
	}
	r.intake.clockIsChecked = true
	if r.cfg.Clock().Mono > r.now.Mono+silence {
		r.readClock()
	}
}

// take starts a command at once, or puts it in its user's line.
func (r *Replica) take(t *ticket) {
	in, user := &r.intake, t.quote.User()
	estimate := t.estimate(r, machine.Glance)
	if estimate.Refusal != nil {
		t.done(nil, estimate.Refusal)
		return
	}
	t.connection = estimate.Connection
	t.late = estimate.Late
	t.keys = estimate.Keys
	r.expectWide(user, t.keys, wideMemory)
	t.arrived = r.now.Mono
	t.account = in.accounts.Open(user, t.size)

	if r.preloader.IsNeeded() {
		if t.isUnloaded = r.preloader.MustWait(r.now.Mono, user, t.quote); !t.isUnloaded {
			t.loads = beginLoads(r, user, t.quote)
		}
	}
	isReady := estimate.Known && t.isLoaded(r) && !in.awaitsExpiry(t, true) && !t.yields(r)
	l := cmp.Or(in.lineWith(t.connection), in.lineOf(user, t.awaits()))
	if isReady && r.mayPass(t, l, admission.Excess(estimate.Work, t.size)) {
		r.start(t, estimate)
		if !t.read {
			in.spare = t
		}
		return
	}
	if l == nil {
		l = in.addLine(user, t.awaits())
	}
	t.quote.Shelve()
	in.push(l, t)
}

func (t *ticket) estimate(r *Replica, depth machine.Depth) machine.Estimate {
	estimate := t.quote.Estimate(depth)
	if estimate.IsUndated && t.quote.SeemsOverdue(r.dating.Suspect(r.now)) {
		estimate.Refusal = machine.ErrDeadlineInDoubt
	}
	return estimate
}

func (t *ticket) isLoaded(r *Replica) bool {
	return !t.isUnloaded && t.loads.isOver(r) && !t.awaitsParcel(r)
}

func (t *ticket) yields(r *Replica) bool { return r.now.Mono < t.arrived+t.quote.Yields() }

func (t *ticket) awaits() awaited {
	switch {
	case t.quote.Yields() > 0:
		return watchersTurn
	case t.parcel != nil:
		return farParcel
	case t.loads.request != nil:
		return farLoads
	}
	return ownNode
}

// timeout returns how long the line's commands may wait. One with a parcel must not be refused for that, nor those behind it.
func (l *line) timeout() time.Duration {
	switch {
	case l.hadParcel:
		return parcelPatience + 2*beat
	case l.awaits == watchersTurn:
		return contention.MaxTurn + lineTimeout
	}
	return lineTimeout
}

// giveUpAt lets a write that the log has deferred, or one behind that, wait for as long as it could still be answered in time.
func (l *line) giveUpAt(t *ticket) time.Duration {
	if l.awaits >= secondTry && !t.read {
		return t.deadline - timeToRerun
	}
	return t.arrived + l.timeout()
}

// mayPass reports whether a command may start ahead of its user's line, which may be nil.
func (r *Replica) mayPass(t *ticket, l *line, excess int) bool {
	if l == nil {
		return r.hasRoom(t, excess)
	}
	if l.has(t.connection) {
		return false
	}
	return excess == 0 && !r.feedsFlood(t) && !r.isPaced(t, excess)
}

// feedsFlood reports whether a write must wait for some holder's disk.
//
// A write needs only a majority's disks, so the slowest one slows nobody down. Under a flood
// it would fall behind until its node lost its lease. A disk that is sick cannot hold the log
// below the rate of a flood, so its node loses its lease as before, and then no longer counts.
func (r *Replica) feedsFlood(t *ticket) bool {
	if t.read || r.awake >= r.pressure.floodUntil || r.intake.accounts.IsLight(t.quote.User()) {
		return false
	}
	if !r.intake.shared && (t.size < largeWrite || t.account.HasOneOpen()) {
		return false
	}
	// If all that had waited went at once, it would fill the disk again before any report came.
	window := leastWindow.bytes
	if r.intake.shared {
		window = min(window, r.pressure.received.bytes/resumeShare)
	}
	return r.outrunsADisk() || float64(r.origin.bytes) >= window
}

// outrunsADisk reports whether the log is a flood, and some holder's disk is not keeping up.
func (r *Replica) outrunsADisk() bool {
	rate := r.pressure.received.bytes
	flood := rate >= floodBytes
	sharedFlood := rate >= sharedFloodBytes && r.intake.shared
	filling := func(p *peers.Peer) bool {
		switch {
		case p.IsSilent() || !p.Is(wire.DiskFilling):
			return false
		case flood && p.Is(wire.Leased):
			return true
		case !sharedFlood || r.awake > r.intake.disks.Of(p).savedAt.Add(diskHang):
			return false
		}
		// A node may have handed back its lease because of that disk, and still take its clients' writes.
		return p.Is(wire.Leased) || p.Is(wire.Current)
	}
	return filling(r.self) || slices.ContainsFunc(r.peers.Others(), filling)
}

// charge takes what a slot has cost.
func (in *intake) charge(s *slot, outcome *apply.Outcome, now awake.Time) {
	for i := range outcome.Bills {
		bill := &outcome.Bills[i]
		if s.isWide() {
			in.accounts.ChargeWide(bill.User, bill.Work, outcome.Took)
		}
		in.accounts.Pay(bill)
		if s.own == nil {
			in.accounts.Space(bill.User, bill.Longest)
		}
		// Chores have no user: a tick names no key, and an expiry is unmetered.
		if bill.User != machine.Unmetered && bill.Keys > 0 {
			in.writers[bill.User] = now
		}
	}
}

// reviewWriters keeps intake.shared up to date. Among users of about the same load nobody is light. To
// hold them back would then spare nobody, and one sick disk would fail the writes at every node.
func (r *Replica) reviewWriters() {
	in := &r.intake
	heavy := in.accounts.Heavy()
	in.shared = false
	for user, at := range in.writers {
		if r.awake > at.Add(sharingMemory) {
			delete(in.writers, user)
		} else if heavy.Spares(user) {
			in.shared = true
		}
	}
}

// diskProgress is how far a node had saved the log at the last beat, and when that last changed.
type diskProgress struct {
	saved   wire.Slot
	savedAt awake.Time
}

func (r *Replica) noteSaves(p *peers.Peer) {
	if p.Report().Accepted != r.intake.disks.Of(p).saved {
		r.intake.disks.Of(p).saved = p.Report().Accepted
		r.intake.disks.Of(p).savedAt = r.awake
	}
}

// hasRoom reports whether a command with so much excess work may start. Like a bulk load, a heavy
// user's rewrites of large values stop at the first sign that the disk is not keeping up.
func (r *Replica) hasRoom(t *ticket, excess int) bool {
	accounts := r.intake.accounts
	switch {
	case r.feedsFlood(t), r.isPaced(t, excess):
		return false
	case excess == 0:
		return true
	case t.wasDeferred && !accounts.FitsAgain(t.account, excess):
		return false
	case !t.wasDeferred && !accounts.Fits(t.account, excess):
		return false
	case !t.read && accounts.Gap(t.account, excess) > 0:
		r.wakeIn(accounts.Gap(t.account, excess))
		return false
	case !t.read && t.keys >= admission.WideKeys && !accounts.FitsWide(t.account, excess):
		return false
	case t.read || accounts.IsLight(t.quote.User()):
		return true
	case applierLag(r) > easyLag:
		return false
	case excess < bulkyExcess:
		return true
	}
	return r.cfg.DiskFilling == nil || !r.cfg.DiskFilling()
}

// start sends a command on its way, with an allowance.
func (r *Replica) start(t *ticket, estimate machine.Estimate) {
	t.reserved = admission.Excess(estimate.Work, t.size)
	r.pace(t)
	if !t.read {
		r.intake.accounts.Space(t.quote.User(), t.reserved)
		t.quote.FitTo(r.life.room)
	}
	sharesSlot := !t.read && estimate.MayShareSlot && t.reserved <= maxSharingExcess
	var until, stop time.Duration
	isHeld := r.origin.held.isOn && !t.read
	if isHeld {
		until, stop = holdCommand(r, t)
	} else if sharesSlot {
		r.origin.widen(r.chosen.view, t.quote)
	}
	command := t.quote.Commit(t.account.Reserve(t.reserved))
	held := t.claim(estimate.NeedsClose)
	if t.read {
		r.forward(command, t.arrived, func(reply []byte, err error) {
			r.intake.accounts.Charge(t.quote.User(), estimate.Work, t.size) // it ran elsewhere
			held.release()
			t.done(reply, err)
		})
		return
	}
	client := caller{done: t.done, late: t.late, deadline: t.deadline, claim: held, isClient: true}
	switch err := r.refusal(); {
	case err != nil:
		t.done(nil, err)
		held.release()
	case isHeld && sharesSlot:
		r.origin.hold(command, client, until, stop)
	case isHeld:
		r.origin.holdAlone(wire.Write{Command: command}, client, until, stop)
	case sharesSlot:
		r.origin.join(command, client, r.now.Mono)
	default:
		r.origin.proposeAlone(wire.Write{Command: command}, client, r.now.Mono)
	}
}

// A claim is what a command holds from its start until it has run. The zero claim holds nothing.
type claim struct {
	quote          machine.Quote // nil unless it must be closed
	account        *admission.Account
	size, reserved int
}

func (t *ticket) claim(needsClose bool) claim {
	c := claim{account: t.account, size: t.size, reserved: t.reserved}
	if needsClose {
		c.quote = t.quote
	}
	return c
}

func (c claim) release() {
	if c.quote != nil {
		c.quote.Close()
	}
	if c.account != nil {
		c.account.Release(c.reserved)
		c.account.Close(c.size)
	}
}

// advanceLines starts the waiting commands that now fit, and refuses those that are overdue.
func (r *Replica) advanceLines() {
	in := &r.intake
	in.accounts.Age(r.awake)
	for _, l := range in.lines {
		r.expireLine(l)
		l.beginLoads(r)
		r.advanceLine(l)
	}
	in.lines = slices.DeleteFunc(in.lines, func(l *line) bool { return len(l.tickets) == 0 && l.suspension == nil })
	r.origin.endRound()
}

// beginLoads goes on through the line for as long as the loaders keep up.
func (l *line) beginLoads(r *Replica) {
	for len(l.unloaded) > 0 {
		if t := l.unloaded[0]; t.isUnloaded {
			if r.preloader.IsAhead(r.now.Mono, t.quote.User()) {
				return
			}
			t.isUnloaded = false
			t.loads = beginLoads(r, t.quote.User(), t.quote)
			t.quote.Shelve()
		}
		l.unloaded[0] = nil
		l.unloaded = l.unloaded[1:]
	}
}

func (r *Replica) advanceLine(l *line) {
	in := &r.intake
	fits := func(t *ticket) bool { return !in.awaitsExpiry(t, false) && r.hasRoom(t, t.excess) }
	for effort := 0; len(l.tickets) > 0; {
		t := l.tickets[0]
		switch {
		case l.suspension != nil, !t.isLoaded(r):
			return
		case l.awaits == watchersTurn && t.yields(r):
			return
		case effort > maxLineEffort:
			r.wakeIn(0)
			return
		case !t.read && r.refusal() != nil: // to refuse it alone would let later ones pass it
			return
		case !fits(t): // by its last estimate, which is not worth repeating yet
			return
		}
		estimate := t.estimate(r, machine.Thorough)
		effort += estimate.Effort
		if estimate.Refusal != nil {
			r.refuseInLine(l, estimate.Refusal, func(other *ticket) bool { return other == t })
			effort += effortPerTicket * len(l.tickets)
			continue
		}
		if t.excess = admission.Excess(estimate.Work, t.size); !fits(t) {
			t.quote.Shelve()
			return
		}
		l.tickets[0] = nil
		l.tickets = l.tickets[1:]
		in.leave(l, t)
		r.start(t, estimate)
	}
}

// expireLine refuses the commands that have waited too long.
func (r *Replica) expireLine(l *line) {
	if r.life.leaving && l.awaits >= watchersTurn { // Their clients must hear before the node stops.
		r.refuseInLine(l, errLeaving, func(*ticket) bool { return true })
	}
	if len(l.tickets) == 0 || r.now.Mono < l.giveUpAt(l.tickets[0]) {
		return
	}
	cause := errCostly
	if r.intake.awaitsExpiry(l.tickets[0], false) {
		cause = errExpiryIsLate
	}
	// Going a beat early saves a walk along the line in every flush.
	r.refuseInLine(l, cause, func(t *ticket) bool { return r.now.Mono+beat >= l.giveUpAt(t) })
}

// refuseInLine refuses some commands. With each go all that wait behind it on
// its connection, since a client may send its whole pipeline again.
func (r *Replica) refuseInLine(l *line, cause error, isRefused func(*ticket) bool) {
	var refused []*ticket
	broken := map[uint64]bool{}
	l.tickets = slices.DeleteFunc(l.tickets, func(t *ticket) bool {
		if !isRefused(t) && !broken[t.connection] {
			return false
		}
		broken[t.connection] = t.connection != 0
		refused = append(refused, t)
		return true
	})
	if s := l.suspension; s != nil {
		s.isBroken = true
		s.returned = min(s.returned, len(l.tickets))
	}
	for _, t := range refused {
		r.intake.leave(l, t)
		t.account.Close(t.size)
		t.done(nil, cmp.Or(r.refusal(), cause))
	}
}

// awaitsExpiry spares light users, as every brake on writes does.
func (in *intake) awaitsExpiry(t *ticket, hasJustCome bool) bool {
	return t.quote.AwaitsExpiry(hasJustCome) && !in.accounts.IsLight(t.quote.User())
}

func (in *intake) lineOf(user admission.User, awaits awaited) *line {
	for _, l := range in.lines {
		if l.user == user && l.awaits == awaits {
			return l
		}
	}
	return nil
}

// lineWith returns the line in which a connection has commands, or nil.
func (in *intake) lineWith(connection uint64) *line {
	for _, l := range in.lines {
		if l.has(connection) {
			return l
		}
	}
	return nil
}

// has reports whether a connection's next command must wait in this line.
func (l *line) has(connection uint64) bool {
	if l.suspension != nil {
		return connection == l.suspension.connection
	}
	return connection != 0 && l.connections[connection] > 0
}

func (in *intake) addLine(user admission.User, awaits awaited) *line {
	l := &line{user: user, awaits: awaits, connections: map[uint64]int{}}
	in.lines = append(in.lines, l)
	return l
}

func (in *intake) push(l *line, t *ticket) {
	l.add(t)
	in.count++
	in.bytes += t.size
	if t.read {
		in.reads, in.readBytes = in.reads+1, in.readBytes+t.size
	}
}

func (l *line) add(t *ticket) {
	l.tickets = append(l.tickets, t)
	if t.isUnloaded {
		l.unloaded = append(l.unloaded, t)
	}
	l.hadParcel = l.hadParcel || t.parcel != nil
	l.connections[t.connection]++
}

func (in *intake) leave(l *line, t *ticket) {
	if l.connections[t.connection]--; l.connections[t.connection] == 0 {
		delete(l.connections, t.connection)
	}
	t.isUnloaded = false
	in.count--
	in.bytes -= t.size
	if t.read {
		in.reads, in.readBytes = in.reads-1, in.readBytes-t.size
	}
}
