package resp

import (
	"errors"
	"strings"
)

// With this part in its name, a connection runs no transaction that has lost its watch, even in a crash. Without it,
// ioredis and node-redis each ran one in a test that kills their node; with it, neither did. Its cost in speed was not
// measured. It is off because such a connection can make no other write. Give it to each ioredis or node-redis
// client that uses WATCH, and keep that client for nothing else. See journal/bugs/handover-drops-a-watch.md.
const onlyWatched = "only-watched"

// ErrUnwatched is the reply to a write of such a connection that no WATCH guards.
// Null or TRYAGAIN would be wrong. The client may have sent a first copy on its last connection.
var ErrUnwatched = errors.New("UNKNOWN this connection is named " + onlyWatched + ", and has no watch: this copy did not run, but one on an earlier connection may have")

// IsOnlyWatched reports whether a connection's name has that part, between commas.
func IsOnlyWatched(name string) bool {
	for part := range strings.SplitSeq(name, ",") {
		if part == onlyWatched {
			return true
		}
	}
	return false
}
