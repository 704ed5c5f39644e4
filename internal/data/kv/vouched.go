package kv

import (
	"bytes"
	"encoding/binary"

	"github.com/perchdb/perch/internal/protocol/once"
)

// This file is for package voucher.

// TickOfRefusal returns the log's tick from a replyTooOld, which says that the log did not know the token then.
func TickOfRefusal(reply []byte) (now once.Tick, ok bool) {
	if !bytes.HasPrefix(reply, []byte("-UNKNOWN too old")) {
		return 0, false
	}
	tick := parseCount(bytes.TrimSpace(reply[bytes.LastIndexByte(reply, ' '):]))
	return once.Tick(max(tick, 0)), tick >= 0
}

// StateTick makes the result of Encode state a tick. It changes only a ONCE write whose client stated none.
func StateTick(command []byte, tick once.Tick) {
	if len(command) > 0 && command[0] == formOnceAssumed {
		command[0] = formOnceStated
		binary.BigEndian.PutUint64(command[1:], uint64(tick))
	}
}
