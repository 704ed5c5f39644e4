package kv

import "github.com/perchdb/perch/internal/protocol/once"

// An owner may hold this many times what is left free.
const heldPerFree = 4

// One of so many parts of a pool is kept for the users, in equal floors.
const keptParts = 8

// An eighth of the memory for tokens goes to long replies.
func replyShare(memory int64) int64 { return memory / 8 }
func tokenShare(memory int64) int64 { return memory - replyShare(memory) }

// A quota divides a pool of memory among owners. A charge is made at a tick, and is
// given back when that tick's tokens are forgotten.
//
// One busy user should have most of the pool, so there are no fixed shares. As in a network switch's shared buffer, an owner
// may hold only a multiple of what is still free (Choudhury and Hahne's dynamic threshold).
// One owner can take four fifths of the pool, and no more. Another then has room for 16% at
// once, and for 44% as the first one's charges expire.
//
// Several such owners would leave next to nothing. So each user also has a floor, which it can
// reach whatever the others do. Ticks say how many users there are. Those of earlier releases
// do not, and give no floor.
//
// Results depend on a quota, so it must be used in log order: only in Order, or only in Settle.
type quota struct {
	limit, used int64
	held        map[Owner]int64
	periods     []period // oldest first

	users, floor int64
	belowFloors  int64 // the sum of what each owner holds within its floor
}

// A period is the charges made at one tick.
type period struct {
	tick    once.Tick
	charges map[Owner]int64
}

func newQuota(limit int64) quota { return quota{limit: limit, held: map[Owner]int64{}} }

// allows reports whether there is room in an owner's share.
func (q *quota) allows(owner Owner, size int64) bool {
	free := q.limit - q.used - size
	if owner == 0 { // there are no users to leave room for
		return free >= 0
	}
	held := q.held[owner]
	if held+size <= q.floor {
		return free >= 0
	}
	if free < q.keptForOthers(owner) {
		return false
	}
	return (held+size)/heldPerFree <= free
}

// keptForOthers returns what the other users lack of their floors.
func (q *quota) keptForOthers(owner Owner) int64 {
	heldByOthers := q.belowFloors - min(q.held[owner], q.floor)
	return max((q.users-1)*q.floor-heldByOthers, 0)
}

// keepFor sets the floors. It must follow each renew.
func (q *quota) keepFor(users uint32) {
	q.users = int64(users)
	q.floor = 0
	if users > 0 {
		q.floor = q.limit / keptParts / q.users
	}
	q.belowFloors = 0
	for _, held := range q.held {
		q.belowFloors += min(held, q.floor)
	}
}

func (q *quota) charge(owner Owner, size int64, now once.Tick) {
	if len(q.periods) == 0 || q.periods[len(q.periods)-1].tick != now {
		q.periods = append(q.periods, period{now, map[Owner]int64{}})
	}
	q.periods[len(q.periods)-1].charges[owner] += size
	held := q.held[owner]
	q.belowFloors += min(held+size, q.floor) - min(held, q.floor)
	q.held[owner] = held + size
	q.used += size
}

// renew sets the limit, and gives back what was charged before the oldest tick.
func (q *quota) renew(limit int64, oldest once.Tick) {
	q.limit = limit
	for len(q.periods) > 0 && q.periods[0].tick < oldest {
		for owner, size := range q.periods[0].charges {
			q.used -= size
			q.held[owner] -= size
			if q.held[owner] == 0 {
				delete(q.held, owner)
			}
		}
		q.periods = q.periods[1:]
	}
}
