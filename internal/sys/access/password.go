package access

import (
	"fmt"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/sys/proof"
)

const (
	// MinPassword is the length of the shortest password. A node answers guesses
	// as fast as it can take connections, so only length protects one.
	MinPassword = 16

	// refusalTime is how long a failed login takes, whatever was wrong with it.
	refusalTime = 250 * time.Millisecond
)

// HashPassword returns a password_hash.
func HashPassword(password string) (string, error) {
	if len(password) < MinPassword {
		return "", fmt.Errorf("a password needs at least %d characters", MinPassword)
	}
	return proof.NewHash(password)
}

// DrawPassword returns a random password, and its password_hash. That is quick to check, so guesses hold up no login.
func DrawPassword() (password, hash string, err error) { return proof.Draw() }

// HasOldHash reports whether an earlier release has hashed a password of the user's. Clients must still send that one.
func (u *User) HasOldHash() bool {
	return slices.ContainsFunc(u.hashes(), func(text string) bool {
		hash, _ := proof.ParseHash(text) // Check has passed it.
		return hash.IsOld()
	})
}
