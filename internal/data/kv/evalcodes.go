package kv

import (
	"bytes"
	"slices"
)

// reservedErrors begin the errors that tell a client whether its command has had an effect, and so
// whether to send it again. The edge also goes by them for the commands behind it.
var reservedErrors = []string{
	"-TRYAGAIN", "-LOADING", "-NOLEASE", "-UNKNOWN", "-REPLYLOST", "-OOM", "-NOSCRIPT", "-NOPERM User",
	"-ERR the command's values grew", "-ERR the script was more work", "-ERR the script had no effect",
}

// withoutReservedError takes a script's reply. A script may write and then return any error that it likes.
func withoutReservedError(reply []byte) []byte {
	begins := func(start string) bool { return bytes.HasPrefix(reply, []byte(start)) }
	if !begins("-") || !slices.ContainsFunc(reservedErrors, begins) {
		return reply
	}
	return append([]byte("-ERR the script replied: "), reply[1:]...)
}
