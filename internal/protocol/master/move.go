package master

import (
	"maps"
	"slices"
	"time"
)

const (
	// ClosingTime is the least for which a seat is Closing. Sentinels name the old master for up to Validity. The rest is
	// for such an answer to arrive: go-redis believes whatever it heard last, and would hang up on the new master.
	ClosingTime = Validity + time.Second

	// drainTime is how long a move waits for its clients' pipelines and transactions.
	drainTime = 9 * time.Second

	// Notice is how long the connections that stay are held once every sentinel has published a hand-back. A
	// Sentinel client among them hangs up meanwhile. If some sentinel has not within tellingTime, they are closed.
	Notice      = 900 * time.Millisecond
	tellingTime = time.Second

	// A hand-back that could not drain is not tried again for this long, since it delays writes.
	handBackRest = 15 * time.Second
)

// A Wish is what a master would do with its seat.
type Wish uint8

const (
	// Keep is the usual wish. Every move delays writes.
	Keep Wish = iota

	// HandBack gives the seat to a node in its own region. The old master goes on serving its plain clients.
	HandBack

	// Leave gives it to anybody, and closes every connection. It is for a node that stops, or cannot serve.
	Leave
)

// A Move is a master's giving up of some seats:
//
//  1. It makes them Closing, so that sentinels send no more clients, and pauses those that it has.
//  2. It waits until their pipelines have ended and been answered, and for ClosingTime.
//  3. It closes the connections that are not to stay, and then names the successors.
//  4. After a hand-back it holds the other connections until Notice after every sentinel has told its clients.
type Move struct {
	Wish Wish

	// Since has each region with a time before which no sentinel sent a client of it here.
	Since map[string]time.Duration
}

type move struct {
	Move
	began     time.Duration
	closed    bool          // step 3 has begun
	calledOff bool          // the seats are to be Seated here again
	namedAt   time.Duration // when no seat was left; zero until then
	namedIn   uint64        // the record's Version then
	toldAt    time.Duration // when every sentinel had published that; zero until then
}

// IsMoving reports whether the node is giving seats up.
func (k *Keeper) IsMoving() bool { return k.move != nil }

// HandBackOf returns the move that would hand one seat back.
func (k *Keeper) HandBackOf(seat Seat) Move {
	return Move{Wish: HandBack, Since: map[string]time.Duration{seat.Region: k.watch(seat.Region).since}}
}

func (k *Keeper) tendOwnSeats(now time.Duration, advice Advice) (changes []Seat) {
	k.considerMove(now, advice)
	var moving []Seat
	for _, seat := range k.ownSeats() {
		switch {
		case k.move.includes(seat):
			moving = append(moving, seat)
		case seat.State != Seated, seat.Address != k.self.Address:
			if k.self.Address != "" {
				changes = append(changes, seat.givenTo(k.self))
			}
		}
	}
	if k.move != nil {
		changes = append(changes, k.advance(k.move, moving, now, advice)...)
	}
	return changes
}

func (m *move) includes(seat Seat) bool {
	if m == nil {
		return false
	}
	_, included := m.Since[seat.Region]
	return included
}

// considerMove begins a move, or turns a hand-back into leaving.
func (k *Keeper) considerMove(now time.Duration, advice Advice) {
	next := Move{Since: map[string]time.Duration{}}
	for _, seat := range k.ownSeats() {
		wish := advice.Wish(seat)
		if wish == Keep {
			continue
		}
		if _, found := advice.Successor(seat); found {
			next.Wish = max(next.Wish, wish)
			next.Since[seat.Region] = k.watch(seat.Region).since
		}
	}
	switch {
	case next.Wish == Keep:
		return
	case next.Wish == HandBack && now < k.nextHandBack:
		return
	case k.move != nil && next.Wish <= k.move.Wish:
		return
	case k.move != nil: // A successor may have been proposed for those, so their clients must stay paused.
		maps.Copy(next.Since, k.move.Since)
	}
	k.move = &move{Move: next, began: now}
	k.clients.Pause(next)
}

// advance takes the seats of the move that this node still has.
func (k *Keeper) advance(m *move, seats []Seat, now time.Duration, advice Advice) (changes []Seat) {
	if len(seats) == 0 {
		k.finish(m, now, advice)
		return nil
	}
	m.namedAt, m.toldAt = 0, 0 // A seat may have come back meanwhile.
	overdue := now-m.began >= drainTime
	lacksSuccessor := func(seat Seat) bool {
		_, found := advice.Successor(seat)
		return !found
	}
	if slices.ContainsFunc(seats, lacksSuccessor) || overdue && m.Wish == HandBack && !m.closed {
		m.calledOff = true
	}
	if m.calledOff {
		return k.callOff(seats, now)
	}
	waited := true
	for _, seat := range seats {
		if seat.State != Closing {
			changes = append(changes, seat.in(Closing))
		}
		if seat.State != Closing || now-k.watch(seat.Region).seenAt < ClosingTime {
			waited = false
		}
	}
	if !waited {
		return changes
	}
	if !m.closed && (overdue || k.clients.Drained() && k.clients.Seal()) {
		m.closed = true
		k.clients.Close()
	}
	if !m.closed {
		return nil
	}
	for _, seat := range seats {
		successor, _ := advice.Successor(seat)
		changes = append(changes, seat.givenTo(successor))
	}
	return changes
}

// callOff resumes the clients only once the seats are Seated again. Until then, a successor that was proposed may still be named.
func (k *Keeper) callOff(seats []Seat, now time.Duration) (changes []Seat) {
	for _, seat := range seats {
		if seat.State != Seated {
			changes = append(changes, seat.givenTo(k.self))
		}
	}
	if len(changes) == 0 {
		k.nextHandBack = now + handBackRest
		k.endMove()
	}
	return changes
}

func (k *Keeper) finish(m *move, now time.Duration, advice Advice) {
	if m.namedAt == 0 {
		m.namedAt = now
		m.namedIn = k.record.Version
	}
	if m.toldAt == 0 && advice.HaveTold(m.namedIn) {
		m.toldAt = now
	}
	switch {
	case m.Wish == Leave, m.toldAt != 0 && now-m.toldAt >= Notice:
		k.endMove()
	case m.toldAt == 0 && now-m.namedAt >= tellingTime:
		k.clients.Abandon()
		k.endMove()
	}
}

func (k *Keeper) endMove() {
	k.move = nil
	k.clients.Resume()
}
