package master

import (
	"slices"
	"time"
)

const (
	// patience is how long the leader waits for a master before it makes the seat Vacant. With
	// vacancy, it lets a master be frozen for 5 s and keep its clients.
	patience = 1500 * time.Millisecond

	// vacancy is how long a successor waits. The rest is for the last answer to reach its client.
	vacancy = Validity + AnswerWithin + 300*time.Millisecond

	// A dead process answers nothing more, so its successor waits only until most sentinels have stopped naming it.
	vacancyOfTheDead = 300 * time.Millisecond

	// AbandonAfter is how long a node runs without a permit before it sends its clients away. A successor
	// is about to be named by then, and clients that listen to this node's sentinel would never hear of it.
	AbandonAfter = 4 * time.Second
)

// notePermit abandons the node's clients after each AbandonAfter without a permit. Once is not enough:
// a majority that is slow to give the node up goes on sending clients, and some ask no sentinel while their connections last.
func (k *Keeper) notePermit(permitted bool, elapsed time.Duration) {
	if permitted {
		k.unsureFor = 0
		return
	}
	reached := k.unsureFor/AbandonAfter < (k.unsureFor+elapsed)/AbandonAfter
	k.unsureFor += elapsed
	if reached && k.MayHaveSeat() {
		k.clients.Evict()
	}
}

// MayHaveSeat allows for a seat that has been given to this node since its last read.
func (k *Keeper) MayHaveSeat() bool {
	return slices.ContainsFunc(k.record.Seats, func(s Seat) bool { return s.Node == k.self.Node || s.State != Seated })
}

// tendOthersSeat fills a seat that nobody has, and replaces a master that has failed.
func (k *Keeper) tendOthersSeat(seat Seat, now, elapsed time.Duration, advice Advice) (change Seat, due bool) {
	if seat.Node == k.self.Node {
		return seat, false
	}
	w := k.watch(seat.Region)
	w.missedFor += elapsed
	if advice.IsKept(seat) {
		w.missedFor = 0
	}
	successor, found := advice.Successor(seat)
	if !found {
		return seat, false
	}
	succeeds := successor.Node == k.self.Node
	died := succeeds && advice.HasDied(seat)
	switch seat.State {
	case Seated, Closing:
		return seat.in(Vacant), died || advice.Leads() && w.missedFor >= patience
	case Vacant:
		wait := vacancy
		if died {
			wait = vacancyOfTheDead
		}
		return seat.givenTo(successor), succeeds && now-w.seenAt >= wait
	}
	// The node that the first client asks names all masters, so that this takes only one write.
	return seat.givenTo(successor), succeeds || k.record.Version == 0
}
