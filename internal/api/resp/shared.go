package resp

import "errors"

// MaxShared bounds the replies to tagged reads on a connection that has said CLIENT SHARED ON.
const MaxShared = 64 << 10

// ErrLarge takes the place of a larger one.
var ErrLarge = errors.New("LARGE the reply would delay others on this shared connection: ask on another")
