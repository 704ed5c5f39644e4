package redisconn

import (
	"bytes"
	"errors"
	"strings"
)

// A Guard is what an EXEC depends on.
type Guard uint8

// The guards.
const (
	Unwatched Guard = iota
	Watched

	// Resent is for a watched transaction that is sent again from its MULTI, and so has no watch any more.
	// It gets one that has failed. So its reply is that of the first copy, or else null.
	Resent
)

// watchedToken begins the token of every watched transaction. The first copy of one may be lost before any
// other node has seen it, so only the token itself can tell that a copy on another connection must not run unwatched.
const watchedToken = "w:"

var errPlainToken = errors.New("EXECABORT Transaction discarded because of: the token of a watched transaction must begin with " +
	watchedToken + ", so that no copy of it runs without its WATCH")

// guardOf lets an edge send any token. It marks its own copies with a WATCH that fails, and judges its clients' tokens itself.
func guardOf(isWatching bool, prefix [][]byte, isFromEdge bool) (Guard, error) {
	isMarked := len(prefix) > 0 && bytes.HasPrefix(prefix[1], []byte(watchedToken))
	switch {
	case !isWatching && isMarked:
		return Resent, nil
	case !isWatching:
		return Unwatched, nil
	case isMarked, len(prefix) == 0, isFromEdge:
		return Watched, nil
	}
	return Unwatched, errPlainToken
}

// A LastWatch is the latest WATCH before an EXEC. Its host tells it of an OK, whenever that comes.
type LastWatch struct{ isConfirmed bool }

var errWatchFailed = errors.New("EXECABORT Transaction discarded because of: the last WATCH on this connection failed; start again, from WATCH if there was one")

// Confirm says that the client is told OK.
func (w *LastWatch) Confirm() { w.isConfirmed = true }

// CheckNull returns the reply in place of null to an EXEC without a token, or nil if null is right.
//
// Libraries send no UNWATCH after a WATCH that failed, and hand the connection to their next caller. That one has watched
// nothing, and would not look for a null. The EXEC still cannot run: it may be the first caller's, sent behind its WATCH.
func (w *LastWatch) CheckNull() error {
	if w == nil || w.isConfirmed {
		return nil
	}
	return errWatchFailed
}

// With this part in its name, a connection runs no write that has lost its watch or its MULTI, wherever and whenever its
// client comes back. Without it, only a first EXEC from the same address is stopped, for 2 minutes. It is off because such
// a connection can make no other write. Give it to an ioredis or node-redis client that uses WATCH and may change its
// address, and keep that client for nothing else. See journal/lost-watches.md.
const onlyWatched = "only-watched"

// Null or TRYAGAIN would be wrong. The client may have sent a first copy on its last connection.
var errUnwatched = errors.New("UNKNOWN this connection is named " + onlyWatched + ", and has no watch: this copy did not run, but one on an earlier connection may have")

// CheckUnwatched returns the reply to a write or an EXEC that no WATCH guards, or nil if a connection of that name may make one.
func CheckUnwatched(name string) error {
	if len(name) < len(onlyWatched) {
		return nil
	}
	for part := range strings.SplitSeq(name, ",") {
		if part == onlyWatched {
			return errUnwatched
		}
	}
	return nil
}
