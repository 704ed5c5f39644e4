package dedup

import "github.com/perchdb/perch/internal/protocol/once"

// An owner may hold this many times what is left free.
const heldPerFree = 4

// One of so many parts of a pool is kept for the users, in equal floors.
const keptParts = 8

// One of so many parts of the memory goes to long replies.
const longParts = 8

// Charges is what a write pays from each of the two quotas.
type Charges struct{ Short, Long int64 }

// quotas has one pool for tokens and sessions with their short replies, and one for long replies.
type quotas struct{ short, long quota }

func (q *quotas) charge(owner Owner, c Charges, tick once.Tick) {
	q.short.charge(owner, c.Short, tick)
	if c.Long != 0 {
		q.long.charge(owner, c.Long, tick)
	}
}

// refund gives back early what was charged at a tick that is not yet forgotten.
func (q *quotas) refund(owner Owner, c Charges, tick once.Tick) {
	q.charge(owner, Charges{Short: -c.Short, Long: -c.Long}, tick)
}

func (q *quotas) renew(limits Limits, oldest once.Tick) {
	long := limits.Memory / longParts
	q.short.renew(limits.Memory-long, limits.Users, oldest)
	q.long.renew(long, limits.Users, oldest)
}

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
type quota struct {
	limit, used int64
	accounts    map[Owner]*account
	last        *account // that was charged; may be nil

	users, floor int64
	belowFloors  int64 // the sum of what each owner holds within its floor
}

type account struct {
	owner   Owner
	held    int64
	periods []period // oldest first
}

// A period is an owner's charges of one tick.
type period struct {
	tick once.Tick
	size int64
}

// account returns nil if the owner has no charges.
func (q *quota) account(owner Owner) *account {
	if q.last != nil && q.last.owner == owner {
		return q.last
	}
	return q.accounts[owner]
}

func (q *quota) held(owner Owner) int64 {
	if a := q.account(owner); a != nil {
		return a.held
	}
	return 0
}

// allows reports whether there is room in an owner's share.
func (q *quota) allows(owner Owner, size int64) bool {
	free := q.limit - q.used - size
	if owner == 0 { // there are no users to leave room for
		return free >= 0
	}
	held := q.held(owner)
	if held+size <= q.floor {
		return free >= 0
	}
	if free < q.keptForOthers(held) {
		return false
	}
	return (held+size)/heldPerFree <= free
}

// keptForOthers returns what the other users lack of their floors, given what one holds.
func (q *quota) keptForOthers(held int64) int64 {
	heldByOthers := q.belowFloors - min(held, q.floor)
	return max((q.users-1)*q.floor-heldByOthers, 0)
}

// charge is for the latest tick, unless it undoes an earlier charge.
func (q *quota) charge(owner Owner, size int64, tick once.Tick) {
	if size == 0 {
		return
	}
	a := q.account(owner)
	if a == nil {
		a = &account{owner: owner}
		if q.accounts == nil {
			q.accounts = map[Owner]*account{}
		}
		q.accounts[owner] = a
	}
	q.last = a
	a.period(tick).size += size
	q.belowFloors += min(a.held+size, q.floor) - min(a.held, q.floor)
	a.held += size
	q.used += size
}

func (a *account) period(tick once.Tick) *period {
	for i := len(a.periods) - 1; i >= 0; i-- {
		if a.periods[i].tick == tick {
			return &a.periods[i]
		}
	}
	a.periods = append(a.periods, period{tick: tick})
	return &a.periods[len(a.periods)-1]
}

// renew sets the limit and the floors, and gives back what was charged before the oldest tick.
func (q *quota) renew(limit int64, users uint32, oldest once.Tick) {
	*q = quota{limit: limit, users: int64(users), accounts: q.accounts}
	if users > 0 {
		q.floor = limit / keptParts / q.users
	}
	for owner, a := range q.accounts {
		for len(a.periods) > 0 && a.periods[0].tick < oldest {
			a.held -= a.periods[0].size
			a.periods = a.periods[1:]
		}
		if len(a.periods) == 0 {
			delete(q.accounts, owner)
		}
		q.used += a.held
		q.belowFloors += min(a.held, q.floor)
	}
}
