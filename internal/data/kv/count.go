package kv

import (
	"errors"

	"github.com/perchdb/perch/internal/api/resp"
)

// maxCountedBytes is the largest state whose keys DBSIZE counts one by one. That takes minutes.
const maxCountedBytes = 64 << 30

var errTooManyToCount = errors.New("ERR this node has over 64 GiB on disk and not all of it in memory, which is too much to count; INFO keyspace has an estimate")

// A counter is a state that may know how many keys the clients have.
//
// Beyond memory it does not. A SET would have to read the disk, only to learn whether its key is new.
type counter interface {
	// CountInMemory includes every Put so far.
	CountInMemory() (keys int64, isKnown bool)
}

// countKeys returns a Bounds' Keys.
func (m *Machine) countKeys() int64 {
	if c, ok := m.state.(counter); ok {
		if keys, isKnown := c.CountInMemory(); isKnown {
			return keys
		}
	}
	return -1
}

// Shortcut returns the reply if the scan need not or must not Run, given its barrier and the size of the saved state.
func (s *Scan) Shortcut(b Bounds, stateBytes int64) []byte {
	switch {
	case !s.counting:
		return nil
	case b.Keys >= 0:
		return resp.AppendInt(nil, b.Keys)
	case stateBytes > maxCountedBytes:
		return resp.AppendError(nil, errTooManyToCount.Error())
	}
	return nil
}
