package access

import (
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"fmt"
	"strconv"
	"strings"
	"time"
)

const (
	// MinPassword is the length of the shortest password. A node answers guesses
	// as fast as it can take connections, so only length protects one.
	MinPassword = 16

	hashScheme = "pbkdf2-sha256"
	iterations = 100_000

	quickIterations = 1

	// refusalTime is how long a failed login takes, whatever was wrong with it.
	refusalTime = 250 * time.Millisecond
)

var encoding = base64.RawURLEncoding

// HashPassword returns a password_hash: scheme$iterations$salt$key.
func HashPassword(password string) (string, error) {
	if len(password) < MinPassword {
		return "", fmt.Errorf("a password needs at least %d characters", MinPassword)
	}
	return hashWith(iterations, password)
}

// DrawPassword returns a random password, and its password_hash.
//
// Nobody can try 2^128 passwords, however quick each try is. So this hash is quick, and guesses hold up no login.
func DrawPassword() (password, hash string, err error) {
	password = rand.Text()
	hash, err = hashWith(quickIterations, password)
	return password, hash, err
}

func hashWith(iterations int, password string) (string, error) {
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

func isQuick(hash string) bool {
	h, _ := parseHash(hash)
	return h.iterations == quickIterations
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
