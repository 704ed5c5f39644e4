package proof

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"encoding/base64"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/xdg-go/scram"
)

const (
	scheme    = "scram-sha-256"
	oldScheme = "pbkdf2-sha256"

	// saltMark begins the salt of every hash but an old one.
	saltMark = "scram."

	// Nobody can try 2^128 passwords, however quick each try is. So a drawn one has a quick hash, and guesses hold up no login.
	drawnIterations  = 1
	chosenIterations = 100_000

	// A node that asks for more would only waste the client's time.
	maxIterations = 10 * chosenIterations

	drawnLength   = 26
	drawnAlphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567"
)

var encoding = base64.RawURLEncoding

// A Hash is a password_hash of the cluster file: scheme$iterations$salt$keys.
type Hash struct{ stored scram.StoredCredentials }

// NewHash is slow on purpose.
func NewHash(password string) (string, error) { return hashWith(chosenIterations, password) }

// Draw returns a random password, and its hash.
func Draw() (password, hash string, err error) {
	password = rand.Text()
	hash, err = hashWith(drawnIterations, password)
	return password, hash, err
}

func looksDrawn(password string) bool {
	return len(password) >= drawnLength && strings.Trim(password, drawnAlphabet) == ""
}

func hashWith(iterations int, password string) (string, error) {
	s, err := derive(password, scram.KeyFactors{Salt: saltMark + rand.Text(), Iters: iterations})
	return fmt.Sprintf("%s$%d$%s$%s", scheme, s.Iters, s.Salt, encoding.EncodeToString(slices.Concat(s.StoredKey, s.ServerKey))), err
}

// derive takes a password as its bytes, as AUTH does.
func derive(password string, factors scram.KeyFactors) (scram.StoredCredentials, error) {
	client, err := scram.SHA256.NewClientUnprepped("", password, "")
	if err != nil {
		return scram.StoredCredentials{}, err
	}
	return client.GetStoredCredentialsWithError(factors)
}

// ParseHash also takes a hash of an earlier release, whose key is SCRAM's salted password.
func ParseHash(text string) (h Hash, ok bool) {
	parts := strings.Split(text, "$")
	if len(parts) != 4 {
		return h, false
	}
	h.stored.Iters, _ = strconv.Atoi(parts[1])
	h.stored.Salt = parts[2]
	keys, err := encoding.DecodeString(parts[3])
	switch {
	case parts[0] == scheme && len(keys) == 2*sha256.Size && !h.IsOld():
		h.stored.StoredKey, h.stored.ServerKey = keys[:sha256.Size], keys[sha256.Size:]
	case parts[0] == oldScheme && len(keys) == sha256.Size && h.IsOld():
		storedKey := sha256.Sum256(sign(keys, "Client Key"))
		h.stored.StoredKey, h.stored.ServerKey = storedKey[:], sign(keys, "Server Key")
	default:
		return h, false
	}
	return h, err == nil && h.stored.Iters > 0
}

func sign(key []byte, text string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(text))
	return mac.Sum(nil)
}

// IsOld reports whether an earlier release made the hash.
func (h Hash) IsOld() bool { return isOld(h.stored.KeyFactors) }

func isOld(factors scram.KeyFactors) bool { return !strings.HasPrefix(factors.Salt, saltMark) }

// IsQuick reports whether Matches takes no time to speak of.
func (h Hash) IsQuick() bool { return h.stored.Iters == drawnIterations }

// Matches reports whether the hash is that of a password.
func (h Hash) Matches(password string) bool {
	derived, err := derive(password, h.stored.KeyFactors)
	return err == nil && !isPadded(password) && hmac.Equal(derived.StoredKey, h.stored.StoredKey)
}

// isPadded reports whether a password would pass for a shorter one, since HMAC pads its key with zeros.
func isPadded(password string) bool { return strings.HasSuffix(password, "\x00") }

// Decoy returns a hash of no password, for a name that is no user's. It looks like that of a drawn password, and
// is the same each time, so that a stranger cannot learn the users' names. Any real hash will do to make it.
func (h Hash) Decoy(name string) Hash {
	salt := base32.StdEncoding.EncodeToString(sign(h.stored.ServerKey, "decoy "+name))[:drawnLength]
	key := []byte(rand.Text())
	return Hash{scram.StoredCredentials{KeyFactors: scram.KeyFactors{Salt: saltMark + salt, Iters: drawnIterations}, StoredKey: key, ServerKey: key}}
}
