package share

import "github.com/zeebo/xxh3"

// Bins is how many there are.
const Bins = 1 << 16

// A Bin is the unit in which spread keys are shared out.
type Bin uint16

// A Seed decides each key's bin. The command that switches spreading on draws it at random, so that nobody
// who lacks it can choose keys that all fall in one share. It is never zero, and never changes.
type Seed uint64

// Bin returns a spread key's bin.
func (s Seed) Bin(key []byte) Bin { return Bin(xxh3.HashSeed(key, uint64(s)) >> 48) }

// PagePrefix begins the keys that hold the pages of large collections (R31).
const PagePrefix = "\xff\xfeperch\xff"

// IsSpread reports whether a key of the data is spread, once spreading is on. Records never are.
//
// The common keys are those that a command can reach without naming them: pages, and the keys of job queues, which
// scripts make up. The results of logged commands depend on this list, so it cannot change within a feature level.
func IsSpread(key []byte) bool {
	return !hasPrefix(key, PagePrefix) && !hasPrefix(key, "bull:") && !hasPrefix(key, "asynq:")
}

func hasPrefix(key []byte, prefix string) bool {
	return len(key) >= len(prefix) && string(key[:len(prefix)]) == prefix
}

// Spreading is what a node's applier has reached. It is zero until the switch has run.
type Spreading struct {
	Seed Seed

	// Since is the slot of the switch.
	Since uint64

	// Start is the slot after which the window has every change to a spread key. It is at least Since, and only rises.
	Start uint64
}

// IsOn reports whether the switch has run.
func (s Spreading) IsOn() bool { return s.Seed != 0 }
