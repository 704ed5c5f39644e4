// Package fair shares a few turns at costly work among callers who do not trust each other.
package fair

import (
	"container/list"
	"context"
	"maps"
	"sync"
	"time"
)

// Beyond maxAccounts, the accounts that are not in use are forgotten.
const maxAccounts = 1024

// Turns is a semaphore that is fair to names, not to goroutines.
//
// In a plain queue, a user with a thousand connections gets a thousand turns for each of
// another user's, and one whose turns are long gets nearly all the time. Here a free turn
// goes to the waiting name that has held turns for the least time. This is start-time fair
// queueing: a name that has been idle starts level with the last one served, so it can
// save up no credit.
//
// A turn is never taken away. So a modest caller waits for at most one turn to end.
type Turns struct {
	mu       sync.Mutex
	free     int           // zero while anyone waits
	level    time.Duration // the use of the account that was served last
	accounts map[string]*account
}

type account struct {
	used    time.Duration
	holding int
	waiting list.List // of chan struct{}, each closed when its turn comes
}

// A Turn must be ended exactly once.
type Turn struct {
	// Waited says that no turn was free at first.
	Waited bool

	turns   *Turns
	account *account
	began   time.Time
}

// NewTurns returns a semaphore that count callers may hold at once.
func NewTurns(count int) *Turns {
	return &Turns{free: count, accounts: map[string]*account{}}
}

// Take waits for a turn. It fails only if ctx ends while it waits.
func (t *Turns) Take(ctx context.Context, name string) (Turn, error) {
	t.mu.Lock()
	a := t.account(name)
	if t.free > 0 {
		t.free--
		t.serve(a)
		t.mu.Unlock()
		return Turn{turns: t, account: a, began: time.Now()}, nil
	}
	served := make(chan struct{})
	place := a.waiting.PushBack(served)
	t.mu.Unlock()

	select {
	case <-served:
	case <-ctx.Done():
		if t.withdraw(a, place) {
			return Turn{}, ctx.Err()
		}
	}
	return Turn{Waited: true, turns: t, account: a, began: time.Now()}, nil
}

func (t *Turns) account(name string) *account {
	a := t.accounts[name]
	if a == nil {
		if len(t.accounts) >= maxAccounts {
			maps.DeleteFunc(t.accounts, func(_ string, a *account) bool { return a.holding+a.waiting.Len() == 0 })
		}
		a = &account{}
		t.accounts[name] = a
	}
	a.used = max(a.used, t.level)
	return a
}

func (t *Turns) serve(a *account) {
	a.holding++
	t.level = max(t.level, a.used)
}

// withdraw reports false if the turn has come after all.
func (t *Turns) withdraw(a *account, place *list.Element) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	select {
	case <-place.Value.(chan struct{}):
		return false
	default:
		a.waiting.Remove(place)
		return true
	}
}

// End charges the turn's time to its name, and passes the turn on.
func (turn Turn) End() {
	t := turn.turns
	took := time.Since(turn.began)
	t.mu.Lock()
	defer t.mu.Unlock()
	turn.account.used += max(took, 1)
	turn.account.holding--
	next := t.leastServed()
	if next == nil {
		t.free++
		return
	}
	t.serve(next)
	close(next.waiting.Remove(next.waiting.Front()).(chan struct{}))
}

// leastServed returns nil if nobody waits.
func (t *Turns) leastServed() (least *account) {
	for _, a := range t.accounts {
		if a.waiting.Len() == 0 {
			continue
		}
		if least == nil || a.used < least.used {
			least = a
		}
	}
	return least
}
