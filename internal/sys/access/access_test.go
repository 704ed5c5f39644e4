package access

import (
	"strings"
	"sync"
	"testing"
)

func TestRightsIncludeLesserOnes(t *testing.T) {
	u := User{Read: []string{"ban:"}, Write: []string{"ent:"}, Admin: []string{"match:"}}
	for key, rights := range map[string]Right{"": 0, "ban": 0, "coins": 0, "ban:1": 1, "ent:": 2, "match:7": 3} {
		for right := range Administer + 1 {
			if got := u.May(right, []byte(key)); got != (right < rights) {
				t.Errorf("may %v %q: %v", right, key, got)
			}
		}
	}
}

func TestLogIn(t *testing.T) {
	const password = "correct horse battery"
	hash, err := HashPassword(password)
	if again, _ := HashPassword(password); err != nil || again == hash {
		t.Fatal("the hash is not salted", err)
	}
	users := NewUsers([]User{{Name: "game", PasswordHash: hash}})
	for range 2 { // before the right password has been seen, and after
		var guesses sync.WaitGroup
		for _, guess := range [][2]string{{"game", ""}, {"game", hash}, {"game", password + "\x00"}, {"other", password}} {
			guesses.Go(func() {
				if users.LogIn(t.Context(), "", guess[0], guess[1]) != nil {
					t.Errorf("let in %q", guess)
				}
			})
		}
		guesses.Wait()
		if users.LogIn(t.Context(), "", "game", password) == nil {
			t.Fatal("refused the right password")
		}
	}
}

func TestCheck(t *testing.T) {
	hash, _ := HashPassword(strings.Repeat("x", MinPassword))
	root := User{Name: "root", PasswordHash: hash, Admin: []string{""}}
	for want, users := range map[string][]User{
		"two users":              {root, root},
		"no valid password_hash": {root, {Name: "game", PasswordHash: "hunter2"}},
		"no user could operate":  {{Name: "game", PasswordHash: hash, Admin: []string{"ent:"}}},
	} {
		if err := Check(users); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
