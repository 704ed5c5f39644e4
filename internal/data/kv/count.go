package kv

import "github.com/perchdb/perch/internal/api/resp"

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

// Shortcut returns the reply if the scan need not Run, given its barrier.
func (s *Scan) Shortcut(b Bounds) []byte {
	if !s.counting || b.Keys < 0 {
		return nil
	}
	return resp.AppendInt(nil, b.Keys)
}

// Counts reports whether the scan's reply is the number of keys.
func (s *Scan) Counts() bool { return s.counting }
