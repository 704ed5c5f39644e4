package access

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"maps"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/fair"
	"github.com/perchdb/perch/internal/sys/lobby"
	"github.com/perchdb/perch/internal/sys/proof"
)

// Users checks passwords, for any number of goroutines.
//
// The hash of a chosen password is slow on purpose, and a node has leases to keep and reads
// to answer. So it derives a hash's key only until the right password has been
// seen once, and from then on compares a fast digest. It derives one key at a
// time, and takes turns among pairs of user and calling address. So guesses cost one
// core at most, and delay only the first login of the user that they are aimed at, and
// only from the address that they come from. A drawn password needs no turn: see DrawPassword.
type Users struct {
	byName   atomic.Pointer[map[string]account] // replaced, and never changed
	deriving *fair.Turns
	watchers watchers
}

type account struct {
	user   *User
	passes []*Pass
}

// A Pass is one password of one user. It lasts for as long as the user has that hash, whatever becomes of its rights.
type Pass struct {
	hash    string
	parsed  proof.Hash
	digest  atomic.Pointer[[sha256.Size]byte] // of the right password, once seen
	user    *User                             // as it was at first
	revoked atomic.Bool

	// refused has the digests of some wrong passwords, by their first byte. Clients with an old password take one turn.
	refused [256]atomic.Pointer[[sha256.Size]byte]
}

// User returns the user as it is now, or nil if it no longer has this password.
func (p *Pass) User() *User {
	user := p.user.Latest() // first: see become
	if p.revoked.Load() {
		return nil
	}
	return user
}

// Name returns the user's name.
func (p *Pass) Name() string { return p.user.Name }

// NewUsers takes users that have passed Check. Without any it returns nil, which
// means that nobody is asked for a password.
func NewUsers(users []User) *Users {
	if len(users) == 0 {
		return nil
	}
	all := &Users{deriving: fair.NewTurns(1)}
	all.byName.Store(new(map[string]account))
	all.Replace(users)
	return all
}

// A Change says that a user was added, altered or removed.
type Change struct {
	Name        string
	LostReads   bool // there is a key that it could read, and now cannot
	GainedReads bool // or the reverse
}

// Replace puts other users in force, which have passed Check. Calls must not overlap.
func (all *Users) Replace(users []User) (changes []Change) {
	before, after := all.accounts(), map[string]account{}
	for _, u := range users {
		old, known := before[u.Name]
		u.latest = new(atomic.Pointer[User])
		if known {
			u.latest = old.user.latest
		}
		if reflect.DeepEqual(&u, old.user) {
			after[u.Name] = old
			continue
		}
		after[u.Name] = old.become(&u)
		changes = append(changes, Change{
			Name:        u.Name,
			LostReads:   known && !u.readsAllOf(old.user),
			GainedReads: known && !old.user.readsAllOf(&u),
		})
	}
	for name, old := range before {
		if _, stays := after[name]; !stays {
			old.become(&User{Name: name, latest: old.user.latest})
			changes = append(changes, Change{Name: name, LostReads: true})
		}
	}
	all.byName.Store(&after)
	all.watchers.tell()
	return changes
}

// become revokes passwords first, so that one which goes never has the rights that come.
func (a account) become(u *User) account {
	next := account{user: u}
	missing := u.hashes()
	for _, pass := range a.passes {
		if i := slices.Index(missing, pass.hash); i >= 0 {
			missing = slices.Delete(missing, i, i+1)
			next.passes = append(next.passes, pass)
		} else {
			pass.revoked.Store(true)
		}
	}
	for _, hash := range missing {
		parsed, _ := proof.ParseHash(hash) // Check has passed it.
		next.passes = append(next.passes, &Pass{hash: hash, parsed: parsed, user: u})
	}
	u.latest.Store(u)
	return next
}

func (all *Users) accounts() map[string]account { return *all.byName.Load() }

// Named returns a user as it is now, or nil.
func (all *Users) Named(name string) *User { return all.accounts()[name].user }

// Count returns how many users there are.
func (all *Users) Count() int { return len(all.accounts()) }

// Names lists the users, in no order. Nil has none.
func (all *Users) Names() []string {
	if all == nil {
		return nil
	}
	return slices.Collect(maps.Keys(all.accounts()))
}

// LogIn returns the user, or after a delay nil. It gives up when ctx ends.
func (all *Users) LogIn(ctx context.Context, remoteAddress, name, password string) *User {
	_, user := all.Admit(ctx, remoteAddress, name, password)
	return user
}

// Admit is LogIn for a connection that stays open, and so must keep asking its Pass.
func (all *Users) Admit(ctx context.Context, remoteAddress, name, password string) (*Pass, *User) {
	start := time.Now()
	if pass := all.find(ctx, remoteAddress, name, password); pass != nil {
		return pass, pass.User()
	}
	clock.Sleep(ctx, refusalTime-time.Since(start))
	return nil, nil
}

// find tries the digests first. Otherwise a second password that nobody uses yet would slow every login.
func (all *Users) find(ctx context.Context, remoteAddress, name, password string) *Pass {
	passes := all.accounts()[name].passes
	for _, pass := range passes {
		if pass.remembers(password) {
			return pass
		}
	}
	for _, pass := range passes {
		if pass.parsed.IsQuick() {
			pass.try(password)
		} else if !pass.hasVerdict(password) {
			turn, err := all.deriving.Take(ctx, lobby.Source(remoteAddress)+" "+name)
			if err != nil {
				return nil
			}
			pass.try(password)
			turn.End()
		}
		if pass.remembers(password) {
			return pass
		}
	}
	return nil
}

// hasVerdict reports whether the digests show a password to be right or wrong.
func (p *Pass) hasVerdict(password string) bool {
	digest := p.digestOf(password)
	refused := p.refused[digest[0]].Load()
	return p.digest.Load() != nil || refused != nil && *refused == digest
}

// try derives a password's key if it must, and remembers the verdict.
func (p *Pass) try(password string) {
	digest := p.digestOf(password)
	switch {
	case p.hasVerdict(password):
	case p.parsed.Matches(password):
		p.digest.Store(&digest)
	default:
		p.refused[digest[0]].Store(&digest)
	}
}

func (p *Pass) digestOf(password string) [sha256.Size]byte {
	return sha256.Sum256([]byte(p.hash + password))
}

func (p *Pass) remembers(password string) bool {
	right, digest := p.digest.Load(), p.digestOf(password)
	return right != nil && subtle.ConstantTimeCompare(right[:], digest[:]) == 1
}
