package kv

import (
	"encoding/hex"

	"github.com/perchdb/perch/internal/machine"
)

// Barrier returns a command that has no effect. By the time of its reply, the node
// has run every write that was acknowledged before it was submitted. Its status may not show that yet: see Bounds.
func Barrier() []byte { return []byte{formBarrier} }

// formCut is a barrier that names a cut (R38). It changes nothing, also in a build that cannot read it.
//
//	formCut | id:64
const formCut byte = 0x79

// CutCommand returns the barrier at which the nodes that expect a cut hold their states. The id is not zero.
func CutCommand(id uint64) []byte { return appendNumber(nil, formCut, id) }

// CutIn returns the id in a CutCommand, and zero for any other command.
func CutIn(command []byte) uint64 {
	if len(command) != numberSize || command[0] != formCut {
		return 0
	}
	return numberOf(command)
}

// Head returns the position and the hash of the last saved entry of the stream.
func Head(state machine.Scanner) (position uint64, hash string) {
	s := loadStream(state)
	return s.last, hex.EncodeToString(s.hash.sum[:])
}
