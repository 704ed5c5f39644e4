package access

import (
	"context"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/fair"
	"github.com/perchdb/perch/internal/sys/lobby"
)

const (
	// MinPassword is the length of the shortest password. A node answers guesses
	// as fast as it can take connections, so only length protects one.
	MinPassword = 16

	hashScheme = "pbkdf2-sha256"
	iterations = 100_000

	// refusalTime is how long a failed login takes, whatever was wrong with it.
	refusalTime = 250 * time.Millisecond
)

var encoding = base64.RawURLEncoding

// HashPassword returns a password_hash: scheme$iterations$salt$key.
func HashPassword(password string) (string, error) {
	if len(password) < MinPassword {
		return "", fmt.Errorf("a password needs at least %d characters", MinPassword)
	}
	h := passwordHash{iterations: iterations, salt: rand.Text()}
	key, err := h.derive(password)
	return fmt.Sprintf("%s$%d$%s$%s", hashScheme, h.iterations, h.salt, encoding.EncodeToString(key)), err
}

type passwordHash struct {
	iterations int
	salt       string
	key        []byte
}

func parseHash(text string) (h passwordHash, ok bool) {
	parts := strings.Split(text, "$")
	if len(parts) != 4 || parts[0] != hashScheme {
		return h, false
	}
	h.iterations, _ = strconv.Atoi(parts[1])
	h.salt = parts[2]
	key, err := encoding.DecodeString(parts[3])
	h.key = key
	return h, err == nil && h.iterations > 0 && len(key) == sha256.Size
}

func (h passwordHash) derive(password string) ([]byte, error) {
	return pbkdf2.Key(sha256.New, password, []byte(h.salt), h.iterations, sha256.Size)
}

// Users checks passwords, for any number of goroutines.
//
// The hash in the file is slow on purpose, and a node has leases to keep and reads
// to answer. So it derives a user's key only until the right password has been
// seen once, and from then on compares a fast digest. It derives one key at a
// time, and takes turns among pairs of user and calling address. So guesses cost one
// core at most, and delay only the first login of the user that they are aimed at, and
// only from the address that they come from.
type Users struct {
	byName   map[string]*account
	deriving *fair.Turns
}

type account struct {
	User
	digest atomic.Pointer[[sha256.Size]byte] // of the right password, once seen
}

// NewUsers takes users that have passed Check. Without any it returns nil, which
// means that nobody is asked for a password.
func NewUsers(users []User) *Users {
	if len(users) == 0 {
		return nil
	}
	all := &Users{byName: map[string]*account{}, deriving: fair.NewTurns(1)}
	for _, u := range users {
		all.byName[u.Name] = &account{User: u}
	}
	return all
}

// Count returns how many users there are.
func (all *Users) Count() int { return len(all.byName) }

// Names lists the users, in no order. Nil has none.
func (all *Users) Names() []string {
	if all == nil {
		return nil
	}
	return slices.Collect(maps.Keys(all.byName))
}

// LogIn returns the user, or after a delay nil. It gives up when ctx ends.
func (all *Users) LogIn(ctx context.Context, remoteAddress, name, password string) *User {
	start := time.Now()
	if a := all.byName[name]; a != nil && all.accepts(ctx, remoteAddress, a, password) {
		return &a.User
	}
	clock.Sleep(ctx, refusalTime-time.Since(start))
	return nil
}

func (all *Users) accepts(ctx context.Context, remoteAddress string, a *account, password string) bool {
	digest := sha256.Sum256([]byte(a.PasswordHash + password))
	if a.digest.Load() == nil {
		turn, err := all.deriving.Take(ctx, lobby.Source(remoteAddress)+" "+a.Name)
		if err != nil {
			return false
		}
		if a.digest.Load() == nil && matches(a.PasswordHash, password) {
			a.digest.Store(&digest)
		}
		turn.End()
	}
	right := a.digest.Load()
	return right != nil && subtle.ConstantTimeCompare(right[:], digest[:]) == 1
}

func matches(hash, password string) bool {
	// HMAC pads its key with zeros. A padded password would match, and its digest
	// would then shut out the real one.
	h, ok := parseHash(hash)
	if !ok || strings.HasSuffix(password, "\x00") {
		return false
	}
	key, err := h.derive(password)
	return err == nil && subtle.ConstantTimeCompare(key, h.key) == 1
}
