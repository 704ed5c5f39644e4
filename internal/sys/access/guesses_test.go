package access

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestGuessesDoNotDelayAFirstLoginFromElsewhere(t *testing.T) {
	const password, guesses = "correct horse battery", 200
	hash, err := HashPassword(password)
	if err != nil {
		t.Fatal(err)
	}
	users := NewUsers([]User{{Name: "game", PasswordHash: hash}})
	var guessers sync.WaitGroup
	defer guessers.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var refused atomic.Int64
	for i := range guesses {
		guessers.Go(func() {
			users.LogIn(ctx, "10.0.0.2:1234", "game", fmt.Sprint("guess ", i))
			refused.Add(1)
		})
	}
	for refused.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	before := refused.Load()

	// Once the password is known, all guesses end at once. So count them until just before.
	var behind int64
	for done := logInAside(t, users, password); !isClosed(done); time.Sleep(time.Millisecond) {
		if count := refused.Load(); users.accounts()["game"].passes[0].digest.Load() == nil {
			behind = count - before
		}
	}
	if behind > guesses/2 {
		t.Errorf("it waited behind %d guesses", behind)
	}
}

func logInAside(t *testing.T, users *Users, password string) <-chan struct{} {
	done := make(chan struct{})
	go func() {
		defer close(done)
		if users.LogIn(t.Context(), "10.0.0.1:1234", "game", password) == nil {
			t.Error("refused the right password")
		}
	}()
	return done
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
