package master

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/drain"
	"github.com/perchdb/perch/internal/protocol/profile"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// Validity is how long a node goes by a read of the record, from when the read began.
	Validity = time.Second

	// readInterval leaves time for several reads to cross the world within Validity.
	readInterval = 100 * time.Millisecond

	// AnswerWithin is how soon a node that has no permit must answer the writes that it has started, even if only
	// with UNKNOWN. That is before a client with a time-out of 3 s sends them again.
	AnswerWithin = profile.MinTimeOut - profile.Margin

	// Writes wait for a permit for this long, which lets a node that was frozen reclaim its seats. Then they are refused.
	permitPatience = 1500 * time.Millisecond

	// maxStep is the most that one Step counts as time that has passed. A freeze says nothing about other nodes.
	maxStep = 100 * time.Millisecond

	// proposeInterval is how soon a change that has not shown in the record is proposed again.
	proposeInterval = 500 * time.Millisecond
)

// A Candidate is a node that could be a master.
type Candidate struct {
	Node    wire.NodeID
	Address string
}

// Advice is what the host believes about the cluster. It decides only when a seat changes and who gets
// it. But for HasDied and HaveTold, wrong advice costs time, and makes no client apply a write twice.
type Advice interface {
	// Regions returns those that should have a master.
	Regions() []string

	// Leads reports whether this node is the one that watches the masters.
	Leads() bool

	// Successor returns the best node for a seat, apart from the one that has it.
	Successor(Seat) (_ Candidate, found bool)

	// IsKept reports whether the seat's node is heard, and says that it has a permit.
	IsKept(Seat) bool

	// HasDied reports that no process of the seat's node is running. It must be certain.
	HasDied(Seat) bool

	// HaveTold reports that every sentinel has published the news of this version of the record. It must be certain.
	HaveTold(version uint64) bool

	// Wish says what this node would do with a seat of its own.
	Wish(Seat) Wish
}

// Clients is the host's client port. Its methods return at once.
type Clients interface {
	// Pause makes the connections that a move concerns come to the end of their pipelines, and holds
	// their later writes. It takes the place of an earlier Pause.
	Pause(Move)

	// Drained reports whether no pipeline that has written is still arriving.
	Drained() bool

	// Seal lets no more of their writes start, and reports whether all that did have been answered.
	Seal() (answered bool)

	// Close ends the connections that are not to stay. None of them starts another write.
	Close()

	// Abandon does the same to those that were to stay.
	Abandon()

	// Resume ends the Pause.
	Resume()

	// Evict sees that no connection which is open now starts another write.
	Evict()
}

// A Keeper is one node's part in naming masters.
//
// Everything that it does rests on linearizable reads of the record, which it makes ten times a second.
// A read that begins after a change has been seen anywhere shows that change. The node goes by a read for Validity:
//
//   - Its sentinel names a master only by such a read, and only if the seat is Seated.
//   - It starts a write that a stock client would resend only by such a read, and only if no seat of its own is Vacant.
//
// So Validity after any node has seen a seat Vacant, its master starts no write, wherever that is and whatever it
// hears. AnswerWithin later it has answered them all. Only then does a successor take the seat, and clients hear of it.
// A master that was only frozen or cut off for a moment reclaims its seat before that, and no client moves.
//
// Times are on the node's monotonic clock. The host makes one call at a time.
type Keeper struct {
	self    Candidate // its Address is empty if it can be no master
	clients Clients

	active bool    // the record has seats, or a client has asked for one
	record *Record // by the latest read

	askedAt  time.Duration // when the last read began
	readAt   time.Duration // when the latest began that shows the record, or an earlier one
	recordAt time.Duration // when the record arrived
	hasRead  bool

	seats     map[string]*watch // by region
	steppedAt time.Duration

	unsureFor time.Duration // for which the node has run without a permit
	move      *move         // nil unless it is giving seats up

	nextHandBack time.Duration // none begins before this
}

// A watch is what a Keeper remembers of one seat.
type watch struct {
	seenAt     time.Duration // when it first saw the present Term
	missedFor  time.Duration // for which the master has not kept the seat
	proposed   Seat
	proposedAt time.Duration

	// since is a time before any sentinel named the present node. It is zero if that is not known.
	since time.Duration
}

// NewKeeper returns a keeper that is not active.
func NewKeeper(self Candidate, clients Clients) *Keeper {
	return &Keeper{self: self, clients: clients, record: &Record{}, seats: map[string]*watch{}}
}

// Activate is for when a client asks for a master, or the node's own copy of the record has seats.
func (k *Keeper) Activate() { k.active = true }

// IsActive reports whether the cluster has Sentinel clients.
func (k *Keeper) IsActive() bool { return k.active }

// BeginsRead reports whether the host is to read the record now, and pass the result to EndRead.
// It takes the node's own copy, which may be stale. Reads may overlap, and may fail.
func (k *Keeper) BeginsRead(now time.Duration, own *Record) bool {
	if own.Version > 0 {
		k.Activate()
	}
	due := now-k.askedAt >= readInterval || own.Version > k.record.Version && now-k.askedAt >= readInterval/4
	if !k.active || !due {
		return false
	}
	k.askedAt = now
	return true
}

// EndRead takes the result of a linearizable read.
func (k *Keeper) EndRead(record *Record, began, now time.Duration) {
	// Otherwise a lower version means that a forced recovery has lost some changes.
	overtaken := record.Version < k.record.Version && began <= k.recordAt
	if overtaken {
		return
	}
	for _, seat := range record.Seats {
		k.noteSeat(seat, now)
	}
	if k.hasRead && record.Evicted[k.self.Node] != k.record.Evicted[k.self.Node] {
		k.clients.Evict()
	}
	k.record = record
	k.recordAt = now
	k.readAt = max(k.readAt, began)
	k.hasRead = true
}

func (k *Keeper) noteSeat(seat Seat, now time.Duration) {
	old := k.record.Seat(seat.Region)
	w := k.watch(seat.Region)
	if seat != old {
		w.seenAt = now
		w.missedFor = 0
	}
	if seat.Node != old.Node {
		w.since = k.readAt
	}
}

func (k *Keeper) watch(region string) *watch {
	if k.seats[region] == nil {
		k.seats[region] = &watch{}
	}
	return k.seats[region]
}

// A Reading is what a node may act on. Its host compares the times with the clock at each use,
// since a flag that a timer cleared would still be set when a frozen node woke.
type Reading struct {
	Record *Record

	// Began is when the read began. No client had then heard of any later master.
	Began time.Duration

	// Until is when the sentinel must stop answering by the Record.
	Until time.Duration

	// WritesUntil is the permit: when the node must stop starting the writes that a stock client would resend.
	WritesUntil time.Duration

	// UnsureFor is how long the node has run without a permit.
	UnsureFor time.Duration
}

const forever = time.Duration(1<<63 - 1)

// Reading returns the present one.
func (k *Keeper) Reading() Reading {
	r := Reading{Record: k.record, Began: k.readAt, UnsureFor: k.unsureFor}
	if k.hasRead {
		r.Until = k.readAt + Validity
	}
	switch {
	case !k.active, k.self.Address == "":
		r.WritesUntil = forever
	case !slices.ContainsFunc(k.ownSeats(), isVacant):
		r.WritesUntil = r.Until
	}
	return r
}

// Master returns the seat that a sentinel may name now, if any.
func (r Reading) Master(region string, now time.Duration) (_ Seat, named bool) {
	seat := r.Record.Seat(region)
	return seat, seat.State == Seated && now < r.Until
}

// Permit says whether a write that a stock client would resend may start now.
func (r Reading) Permit(now time.Duration) drain.Verdict {
	switch {
	case now < r.WritesUntil:
		return drain.Run
	case r.UnsureFor < permitPatience:
		return drain.Wait
	}
	return drain.Refuse
}

// Kept returns the regions of the node's seats, if it has a permit. Its peers' Advice.IsKept goes by that.
func (k *Keeper) Kept(now time.Duration) (regions []string) {
	if now >= k.Reading().WritesUntil {
		return nil
	}
	for _, seat := range k.ownSeats() {
		regions = append(regions, seat.Region)
	}
	return regions
}

func isVacant(s Seat) bool { return s.State == Vacant }

func (k *Keeper) ownSeats() (own []Seat) {
	for _, seat := range k.record.Seats {
		if seat.Node == k.self.Node {
			own = append(own, seat)
		}
	}
	return own
}

// Step is called many times a second. It returns the changes to propose, as one entry.
func (k *Keeper) Step(now time.Duration, advice Advice) (changes []Seat) {
	elapsed := min(now-k.steppedAt, maxStep)
	k.steppedAt = now
	if !k.active {
		return nil
	}
	reading := k.Reading()
	k.notePermit(now < reading.WritesUntil, elapsed)
	if now >= reading.Until {
		for _, w := range k.seats {
			w.missedFor = 0 // No majority may be running, and then no master is at fault.
		}
		return nil
	}
	wanted := k.tendOwnSeats(now, advice)
	for _, region := range advice.Regions() {
		if change, due := k.tendOthersSeat(k.record.Seat(region), now, elapsed, advice); due {
			wanted = append(wanted, change)
		}
	}
	for _, change := range wanted {
		if w := k.watch(change.Region); change != w.proposed || now-w.proposedAt >= proposeInterval {
			w.proposed = change
			w.proposedAt = now
			changes = append(changes, change)
		}
	}
	return changes
}
