package diagnosis

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// These bounds are Redis's.
const (
	SlowLogLength = 128
	maxWords      = 32
	maxWordSize   = 128
)

// entrySpacing bounds the rate of entries, after a burst that fills the log.
const entrySpacing = time.Millisecond

// An Entry is one slow command.
type Entry struct {
	ID    int64
	At    time.Time
	Took  time.Duration
	Cause Cause
	Words []string // see Shorten

	Use
	Address, ClientName string
}

// A SlowLog has the latest slow commands. Any goroutine may use it.
type SlowLog struct {
	// A command is slow from so many microseconds on, or never if that is negative. A healthy trip through
	// the log takes far longer than a slow read. With one threshold, those would push all else out.
	ReadThreshold, LogThreshold atomic.Int64

	count  atomic.Int64 // of slow commands
	paidAt atomic.Int64 // see Admit

	mu      sync.Mutex
	entries []Entry // oldest first
}

// NewSlowLog returns one with the usual thresholds.
func NewSlowLog() *SlowLog {
	l := new(SlowLog)
	l.ReadThreshold.Store((10 * time.Millisecond).Microseconds())
	l.LogThreshold.Store((500 * time.Millisecond).Microseconds())
	return l
}

// Admit reports whether a command should get an entry, and with which ID.
//
// In an overload every command is slow, and to describe them all would make it worse. So it then passes
// over most of them, and their IDs are missing.
func (l *SlowLog) Admit(now, took time.Duration, needsLog bool) (id int64, ok bool) {
	threshold := l.ReadThreshold.Load()
	if needsLog {
		threshold = l.LogThreshold.Load()
	}
	if threshold < 0 || took.Microseconds() < threshold {
		return 0, false
	}
	id = l.count.Add(1) - 1
	paidAt := time.Duration(l.paidAt.Load())
	if paidAt > now+SlowLogLength*entrySpacing {
		return 0, false
	}
	l.paidAt.Store(int64(max(paidAt, now) + entrySpacing)) // A race only lets one more in.
	return id, true
}

// Count returns how many commands have been slow.
func (l *SlowLog) Count() uint64 { return uint64(l.count.Load()) }

// Add keeps an entry.
func (l *SlowLog) Add(e Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entries = append(l.entries, e)
	l.entries = l.entries[max(len(l.entries)-SlowLogLength, 0):]
}

// Entries returns them all, newest first.
func (l *SlowLog) Entries() []Entry {
	l.mu.Lock()
	defer l.mu.Unlock()
	entries := slices.Clone(l.entries)
	slices.Reverse(entries)
	return entries
}

// Forget drops some entries.
func (l *SlowLog) Forget(drop func(Entry) bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entries = slices.DeleteFunc(l.entries, drop)
}

// Shorten copies the start of a command, as Redis does.
func Shorten(args [][]byte) (words []string) {
	for i, arg := range args {
		switch {
		case i == maxWords-1 && len(args) > maxWords:
			return append(words, fmt.Sprintf("... (%d more arguments)", len(args)-i))
		case len(arg) > maxWordSize:
			words = append(words, fmt.Sprintf("%s... (%d more bytes)", arg[:maxWordSize], len(arg)-maxWordSize))
		default:
			words = append(words, string(arg))
		}
	}
	return words
}
