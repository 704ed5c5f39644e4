package access

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// isAnsweredBehindGuesses reports whether a login ends while guesses have the turn to derive a key, and how.
func isAnsweredBehindGuesses(t *testing.T, users *Users, password string) (isAnswered, isAdmitted bool) {
	turn, err := users.deriving.Take(t.Context(), "10.0.0.1 game")
	if err != nil {
		t.Fatal(err)
	}
	defer turn.End()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	user := users.LogIn(ctx, "10.0.0.1:1234", "game", password)
	return ctx.Err() == nil, user != nil
}

func TestADrawnPasswordWaitsForNoGuess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		password, hash, err := DrawPassword()
		if err != nil {
			t.Fatal(err)
		}
		users := NewUsers([]User{{Name: "game", PasswordHash: hash}})
		for _, given := range []string{"a guess", password + "\x00", password} {
			if isAnswered, isAdmitted := isAnsweredBehindGuesses(t, users, given); !isAnswered || isAdmitted != (given == password) {
				t.Errorf("%q was answered: %t, and admitted: %t", given, isAnswered, isAdmitted)
			}
		}
	})
}

// Clients that missed a change of password all send the same wrong one.
func TestAWrongPasswordTakesOnlyOneTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const password, former = "correct horse battery", "the password of last year"
		hash, err := HashPassword(password)
		if err != nil {
			t.Fatal(err)
		}
		users := NewUsers([]User{{Name: "game", PasswordHash: hash}})
		users.LogIn(t.Context(), "10.0.0.1:1234", "game", former)
		if isAnswered, isAdmitted := isAnsweredBehindGuesses(t, users, former); !isAnswered || isAdmitted {
			t.Errorf("its repeat was answered: %t, and admitted: %t", isAnswered, isAdmitted)
		}
		if users.LogIn(t.Context(), "10.0.0.1:1234", "game", password) == nil {
			t.Error("refused the right password")
		}
	})
}
