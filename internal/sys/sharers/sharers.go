// Package sharers lets the nodes on one file system count each other.
//
// Each holds a read lock on one byte of the folder at which that is mounted. That needs no right to
// write, and ends with the process. Nodes that reach it by different bind mounts do not see each other.
package sharers

import "os"

// Most bounds a count, and so the effect of any other program's locks.
const Most = 16

// A Seat makes its holder count.
type Seat struct {
	mount *os.File // nil if there is no way to count
}

// Leave gives the seat up.
func (s Seat) Leave() {
	if s.mount != nil {
		_ = s.mount.Close() // It was not even read.
	}
}
