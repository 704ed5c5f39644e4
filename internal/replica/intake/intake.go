// Package intake stands between clients' commands and the rest of the cluster.
//
// A write cannot be taken back once it is in the log: every node must run it, and runs it
// again after a restart. So its cost has to be bounded before then. The origin estimates it
// from the sizes that its keys have now, and lets each user have only a window of estimated
// work in flight. The estimate may be wrong, as another node may be enlarging those keys. So
// it goes into the log entry, with something to spare, as the command's allowance. A command
// that would pass its allowance has no effect, on every node alike.
//
// A costly command that does not fit in the window waits in its user's queue. So does any
// later command of the same connection, to keep their order, even if the connection has
// logged in as another user since. So does a command whose keys are being read from the disk.
// Everything else goes straight on.
//
//	intake.go     whether a command is refused at once
//	ticket.go     one command, from its arrival until it starts
//	queue.go      the commands that wait
//	loads.go      waiting for keys to be read from the disks
//	inputs.go     waiting for the old values that a write carries into the log
//	turnover.go   slowing the writes that would make those too old
//	pace.go       slowing writes to what the other nodes can carry
//	room.go       refusing and pacing writes as the disks fill
//	deferred.go   commands that the log has sent back
//
// One right answer rests on this package: a connection's commands start in the order in which they came.
// It sends and proposes nothing itself. It returns Steps, which the replica takes.
package intake

import (
	"fmt"
	"math"
	"time"

	"github.com/perchdb/perch/internal/apply"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/admission"
	"github.com/perchdb/perch/internal/policy/preload"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/replica/pressure"
	"github.com/perchdb/perch/internal/replica/shipping"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// WriteTimeout is when a client is told that its write's fate is unknown. The promise
	// is 4 s. The rest is for the ways in and out, which are slow in an overload.
	WriteTimeout = 3 * time.Second

	// MaxWrites is how many commands an origin may have unfinished. That bounds the
	// marks of every node too, however long a release is held up.
	MaxWrites = 128 << 10

	// That bound and Config.FlightBytes are for heavy users. Light users, chores and operators
	// may go this many times as far, so that no one user can shut them out.
	lightReserve = 2
)

var (
	// ErrOverloaded refuses a write for which there is no room.
	ErrOverloaded = fmt.Errorf("%w: too many writes are in flight", machine.ErrTryAgain)

	// ErrLeaving refuses a write at a node that is about to stop.
	ErrLeaving = fmt.Errorf("%w: this node is shutting down", machine.ErrTryAgain)
)

// Config is what an Intake works with.
type Config struct {
	// It only reads these.
	Peers   *peers.Table
	Shipper *shipping.Shipper
	Flight  *pressure.Flight // grows as the replica takes each Step

	// It tells these of the commands that it takes.
	Gauge     *pressure.Gauge
	Preloader *preload.Preloader

	// FlightBytes bounds this node's unfinished writes.
	FlightBytes int

	// These ask the host's disk, and may be nil: see replica.Config.
	DiskFilling, DiskTight func() bool
}

// A View is the replica's state at one instant, as far as an Intake needs it.
type View struct {
	Now  awake.Time
	Mono time.Duration

	Refusal   error // if set, why the node can propose nothing, however much room it has
	IsLeaving bool

	ApplierLag time.Duration // for how long the oldest slot that is not applied has been released
	TimeOfDay  wire.Time     // a guess, even while the clocks are in doubt
}

// An Intake has one node's commands that have not started.
//
// Invariant: all and reads count the tickets in queues.
type Intake struct {
	cfg      Config
	accounts *admission.Accounts

	queues     []*Queue // after Advance, none is empty unless it is suspended
	all, reads pressure.Flight

	pacing pacing
	room   room

	turnover   turnover
	windowUse  windowUse
	windowRoom int // zero while shares are off

	wake time.Duration // see Wake
}

// New returns an Intake without commands.
func New(cfg Config) *Intake {
	in := &Intake{cfg: cfg, accounts: admission.NewAccounts(cfg.FlightBytes), windowUse: windowUse{}}
	in.pacing.writers = map[admission.User]awake.Time{}
	return in
}

// BeginFlush forgets the last flush's Wake.
func (in *Intake) BeginFlush() { in.wake = math.MaxInt64 }

// Wake returns how soon a command that has been looked at since BeginFlush may be able to go on.
func (in *Intake) Wake() time.Duration { return in.wake }

func (in *Intake) wakeIn(d time.Duration) { in.wake = min(in.wake, d) }

// Waiting counts the commands in the queues.
func (in *Intake) Waiting() pressure.Flight { return in.all }

// WaitingReads counts the reads among them.
func (in *Intake) WaitingReads() pressure.Flight { return in.reads }

// IsLight reports whether a user has so little load that no brake on writes applies to it.
func (in *Intake) IsLight(user admission.User) bool { return in.accounts.IsLight(user) }

// Heavy says whose writes are refused or held back when room is short.
func (in *Intake) Heavy() admission.Heavy { return in.accounts.Heavy() }

// ReserveFor returns how many times the usual bounds apply to a user.
func (in *Intake) ReserveFor(user admission.User) int {
	if in.IsLight(user) {
		return lightReserve
	}
	return 1
}

// Refusal says why this node takes no write at all, not even a light user's, or is nil. own is a View's Refusal.
// It is asked only of new writes. One that waits in a queue is counted already, and would stand in its own way.
func (in *Intake) Refusal(own error) error {
	if own == nil && in.isAtCapacity(lightReserve) {
		return ErrOverloaded
	}
	return own
}

// CheckWrite says why a write that Refusal allows must be refused all the same, or is nil. stuck is as for pressure.Gauge.Admits.
func (in *Intake) CheckWrite(now awake.Time, stuck *wire.Write, quote machine.Quote) error {
	if !in.hasRoomFor(quote) {
		return machine.ErrDisksFull
	}
	if in.IsFull(now, stuck) && !in.IsLight(quote.User()) {
		return ErrOverloaded
	}
	return nil
}

// IsFull reports whether this node takes writes from light users only.
func (in *Intake) IsFull(now awake.Time, stuck *wire.Write) bool {
	return !in.hasWindow(now, stuck)
}

func (in *Intake) hasWindow(now awake.Time, stuck *wire.Write) bool {
	return in.cfg.Gauge.Admits(now, *in.cfg.Flight, stuck) && !in.isAtCapacity(1) && !in.outrunsWindow(now)
}

// isAtCapacity reports whether this node holds so many times its bound on unfinished writes.
// No command counts for more than that bound, or it would use up the light users' reserve by itself.
func (in *Intake) isAtCapacity(times int) bool {
	flight, maxBytes := in.cfg.Flight, times*in.cfg.FlightBytes+in.accounts.Oversize()
	return flight.Commands+in.all.Commands >= times*MaxWrites || flight.Bytes+in.all.Bytes >= maxBytes
}

// ExpectWide is told of each command. One of thousands of keys lengthens leases until a time, unless its user's have proved quick.
func (in *Intake) ExpectWide(user admission.User, keys int, until awake.Time) {
	if keys >= admission.WideKeys && !in.accounts.RunsWideQuickly(user) {
		in.cfg.Gauge.ExpectWide(until)
	}
}

// Charge takes what a slot has cost. isWide says that it is one command of very many keys, and isOwn that this node proposed it.
func (in *Intake) Charge(now awake.Time, outcome *apply.Outcome, isWide, isOwn bool) {
	for i := range outcome.Bills {
		bill := &outcome.Bills[i]
		if isWide {
			in.accounts.ChargeWide(bill.User, bill.Work, outcome.Took)
		}
		in.accounts.Pay(bill)
		if !isOwn {
			in.accounts.Space(bill.User, bill.Longest)
		}
		// Chores have no user: a tick names no key, and an expiry is unmetered.
		if bill.User != machine.Unmetered && bill.Keys > 0 {
			in.pacing.writers[bill.User] = now
		}
	}
}

// ChargeWait takes work that the applier has spent on a user's held reads.
func (in *Intake) ChargeWait(user admission.User, work int) { in.accounts.ChargeWait(user, work) }
