package fair

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A user is some goroutines that take turns of one length, one after another.
type user struct {
	goroutines int
	length     time.Duration
	from       time.Duration // when it starts

	held atomic.Int64
}

func compete(t *testing.T, until time.Duration, users ...*user) {
	synctest.Test(t, func(t *testing.T) {
		turns := NewTurns(1)
		ctx, cancel := context.WithTimeout(t.Context(), until)
		defer cancel()
		var holders atomic.Int64
		var running sync.WaitGroup
		for i, u := range users {
			for range u.goroutines {
				running.Go(func() {
					for time.Sleep(u.from); ctx.Err() == nil; {
						turn, err := turns.Take(ctx, fmt.Sprint(i))
						if err != nil {
							return
						}
						if holders.Add(1) > 1 {
							t.Error("two hold one turn")
						}
						time.Sleep(u.length)
						u.held.Add(int64(u.length))
						holders.Add(-1)
						turn.End()
					}
				})
			}
		}
		running.Wait()
		if turns.free != 1 {
			t.Errorf("%d turns are free at the end", turns.free)
		}
	})
}

func expectHeld(t *testing.T, u *user, want time.Duration) {
	t.Helper()
	if got := time.Duration(u.held.Load()); (got - want).Abs() > 200*time.Millisecond {
		t.Errorf("it held the turn for %v, not %v", got, want)
	}
}

func TestNeitherMoreGoroutinesNorLongerTurnsGetMoreTime(t *testing.T) {
	modest := &user{goroutines: 2, length: time.Millisecond}
	compete(t, 10*time.Second, modest, &user{goroutines: 100, length: 100 * time.Millisecond})
	expectHeld(t, modest, 5*time.Second)
}

func TestAnIdleNameSavesUpNoCredit(t *testing.T) {
	late := &user{goroutines: 2, length: 10 * time.Millisecond, from: 8 * time.Second}
	compete(t, 10*time.Second, late, &user{goroutines: 2, length: 10 * time.Millisecond})
	expectHeld(t, late, time.Second)
}

func TestIdleNamesAreForgotten(t *testing.T) {
	turns := NewTurns(1)
	for i := range 3 * maxAccounts {
		turn, _ := turns.Take(t.Context(), fmt.Sprint(i))
		turn.End()
	}
	if len(turns.accounts) > maxAccounts {
		t.Errorf("%d accounts", len(turns.accounts))
	}
}
