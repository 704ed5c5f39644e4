// Package access says who may do what: named users, their passwords, and their
// rights over key prefixes.
package access

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/perchdb/perch/internal/sys/proof"
)

// DefaultUser is the user of a client that gives only a password, as in Redis.
const DefaultUser = "default"

// A Right is what may be done with keys. Each includes those before it: a write's
// reply can reveal a value, and an administrator can move or copy all of them.
type Right uint8

// The rights.
const (
	Read Right = iota
	Write
	Administer
)

func (r Right) String() string { return [...]string{"read", "write", "administer"}[r] }

// A User is one [[user]] table of the cluster file. The empty prefix stands for
// all keys, and only a right over that reaches what concerns the whole cluster.
type User struct {
	Name         string `toml:"name"`
	PasswordHash string `toml:"password_hash"`

	// SecondPasswordHash lets the user log in with either of two passwords. Set it while one replaces the other.
	SecondPasswordHash string `toml:"second_password_hash,omitempty"`

	Read  []string `toml:"read,omitempty"`
	Write []string `toml:"write,omitempty"`
	Admin []string `toml:"admin,omitempty"`

	// Monitor allows the status and the metrics, as any Admin prefix does, but gives no right over keys. There is no
	// gain to measure. Like every right it is off until granted; the status can show parts of keys. Set it for a user
	// such as Prometheus. No journal entry covers this right: see docs/security.md.
	Monitor bool `toml:"monitor,omitempty"`

	latest *atomic.Pointer[User] // nil unless it is one of Users
}

// Latest returns the user as it is now, after any reloads. One that was removed has no rights.
func (u *User) Latest() *User {
	if u.latest == nil {
		return u
	}
	return u.latest.Load()
}

func (u *User) hashes() []string {
	if u.SecondPasswordHash == "" {
		return []string{u.PasswordHash}
	}
	return []string{u.PasswordHash, u.SecondPasswordHash}
}

func (u *User) readsAllOf(other *User) bool { return u.mayAll(Read, other.Readable()) }

// Readable returns the prefixes of all keys that the user may read.
func (u *User) Readable() []string { return slices.Concat(u.Read, u.Write, u.Admin) }

// HasRightsOf reports whether the user may do with each key all that another may.
func (u *User) HasRightsOf(other *User) bool {
	return u.mayAll(Read, other.Read) && u.mayAll(Write, other.Write) && u.mayAll(Administer, other.Admin)
}

func (u *User) mayAll(right Right, prefixes []string) bool {
	return !slices.ContainsFunc(prefixes, func(prefix string) bool { return !u.May(right, []byte(prefix)) })
}

// May reports whether the user has a right over a key. It then has it over all
// keys that begin with that one, too.
func (u *User) May(right Right, key []byte) bool {
	return right == Read && covers(u.Read, key) || right <= Write && covers(u.Write, key) || covers(u.Admin, key)
}

func covers(prefixes []string, key []byte) bool {
	for _, prefix := range prefixes {
		if len(key) >= len(prefix) && string(key[:len(prefix)]) == prefix {
			return true
		}
	}
	return false
}

// AdminPrefix returns the shortest prefix by which the user administers a key, or else the key.
func (u *User) AdminPrefix(key []byte) string {
	shortest := string(key)
	for _, prefix := range u.Admin {
		if strings.HasPrefix(shortest, prefix) {
			shortest = prefix
		}
	}
	return shortest
}

// MaySome reports whether there is any key over which the user has a right to read, or to write.
func (u *User) MaySome(right Right) bool { return u.MayWriteSome() || right == Read && len(u.Read) > 0 }

// MayWriteSome reports whether there is any key that the user may write.
func (u *User) MayWriteSome() bool { return len(u.Write) > 0 || len(u.Admin) > 0 }

// MayMonitor reports whether the user may see the status and the metrics.
func (u *User) MayMonitor() bool { return u.Monitor || len(u.Admin) > 0 }

// Check says whether a cluster could be run with these users, if there are any.
func Check(users []User) error {
	for i, u := range users {
		if slices.ContainsFunc(users[:i], func(other User) bool { return other.Name == u.Name }) {
			return fmt.Errorf("two users are named %q: give each its own name", u.Name)
		}
		if _, ok := proof.ParseHash(u.PasswordHash); !ok {
			return fmt.Errorf("user %q has no valid password_hash: make one with perch user", u.Name)
		}
		if _, ok := proof.ParseHash(u.SecondPasswordHash); !ok && u.SecondPasswordHash != "" {
			return fmt.Errorf("user %q has an invalid second_password_hash: make one with perch user --second-password", u.Name)
		}
	}
	if len(users) > 0 && !slices.ContainsFunc(users, func(u User) bool { return u.May(Administer, nil) }) {
		return fmt.Errorf(`no user could operate the cluster: give one admin = [""]`)
	}
	return nil
}
