package kv

import (
	"bytes"
	"slices"

	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// reservedErrors begin the errors that tell a client whether its command has had an effect, and so
// whether to send it again. The edge also goes by them for the commands behind it.
var reservedErrors = []string{
	"-TRYAGAIN", "-LOADING", "-NOLEASE", "-UNKNOWN", "-REPLYLOST", "-OOM", "-NOSCRIPT", "-NOPERM User",
	"-ERR the command's values grew", "-ERR the script was more work", "-ERR the script had no effect",
}

// reservedOutcomes join them at version.ScriptOutcomes.
var reservedOutcomes = []string{"-NOAUTH Authentication required.", "-ERR forfeited"}

// withoutReservedError takes a script's reply. A script may write and then return any error that it likes.
func (c *call) withoutReservedError(reply []byte) []byte {
	begins := func(start string) bool { return bytes.HasPrefix(reply, []byte(start)) }
	if !begins("-") {
		return reply
	}
	isOutcome := wire.Level(c.scripts.level.Load()) >= version.ScriptOutcomes && slices.ContainsFunc(reservedOutcomes, begins)
	if !isOutcome && !slices.ContainsFunc(reservedErrors, begins) {
		return reply
	}
	return append([]byte("-ERR the script replied: "), reply[1:]...)
}
