package kv

import (
	"encoding/hex"

	"github.com/perchdb/perch/internal/machine"
)

// Barrier returns a command that has no effect. By the time of its reply, the node
// has run every write that was acknowledged before it was submitted. Its status may not show that yet: see Bounds.
func Barrier() []byte { return []byte{formBarrier} }

// Head returns the position and the hash of the last saved entry of the stream.
func Head(state machine.Scanner) (position uint64, hash string) {
	s := loadStream(state)
	return s.last, hex.EncodeToString(s.hash.sum[:])
}
