package resp

import (
	"errors"
	"fmt"
	"slices"

	"github.com/perchdb/perch/internal/protocol/profile"
)

// RedisVersion is the one whose behaviour clients should expect.
const RedisVersion = "7.0.0"

const maxNameSize = 256

var errBadName = fmt.Errorf("ERR Client names cannot contain spaces, newlines or special characters, or be over %d bytes", maxNameSize)

// Hello is what HELLO can change about a connection.
type Hello struct {
	Version Version
	Name    string

	LogsIn         bool
	User, Password string
}

// With returns h as the arguments after HELLO change it: all of them, or none.
func (h Hello) With(args [][]byte) (Hello, error) {
	if len(args) == 0 {
		return h, nil
	}
	version, ok := ParseInt(args[0])
	if !ok {
		return h, errors.New("ERR Protocol version is not an integer or out of range")
	}
	if version != 2 && version != 3 {
		return h, errors.New("NOPROTO unsupported protocol version")
	}
	changed := h
	changed.Version = Version(version)
	for options := args[1:]; len(options) > 0; {
		switch {
		case Is(options[0], "AUTH") && len(options) >= 3:
			changed.LogsIn = true
			changed.User = string(options[1])
			changed.Password = string(options[2])
			options = options[3:]
		case Is(options[0], "SETNAME") && len(options) >= 2:
			if err := CheckClientName(options[1]); err != nil {
				return h, err
			}
			changed.Name = string(options[1])
			options = options[2:]
		default:
			return h, fmt.Errorf("ERR Syntax error in HELLO option '%.128s'", options[0])
		}
	}
	return changed, nil
}

// CheckClientName returns the reply to a client that may not have that name.
func CheckClientName(name []byte) error {
	if len(name) > maxNameSize || slices.ContainsFunc(name, func(b byte) bool { return b <= ' ' || b > '~' }) {
		return errBadName
	}
	return profile.CheckName(string(name))
}

// AppendHello appends the reply to HELLO.
func (v Version) AppendHello(dst []byte, mode, role string, clientID int64) []byte {
	dst = v.AppendMap(dst, 7)
	for _, text := range []string{"server", "perch", "version", RedisVersion, "mode", mode, "role", role} {
		dst = AppendBulk(dst, text)
	}
	dst = AppendInt(AppendBulk(dst, "proto"), int64(v))
	dst = AppendInt(AppendBulk(dst, "id"), clientID)
	return AppendArray(AppendBulk(dst, "modules"), 0)
}
