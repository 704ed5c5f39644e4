// Package contention gives a turn to watched transactions that keep losing to plain writes.
//
// A WATCH goes through the log, so a transaction is open for at least a write's time. If its key is written more often
// than that, it never succeeds. Every node sees it fail. After a few failures in a row, each node holds back that user's new
// writes to the key, until a watched transaction on the key has succeeded or has had time for two more tries.
//
// It is policy: a turn only delays writes at their origin. No user can delay another's.
package contention

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/machine"
)

const (
	// MaxTurn is the longest that a write is held back.
	MaxTurn = time.Second

	// A turn begins after so many tries that have failed, each begun after the last, and within lossMemory of it.
	lossesForATurn = 3
	lossMemory     = 5 * time.Second

	// A turn lasts turnFactor times as long as the last try was open. The failure's reply takes about one
	// part, the next try two, and it may still meet writes that were in flight. The try after that needs one more.
	turnFactor = 5

	maxKeys = 4096
)

// A Key is one user's view of a key.
type Key struct {
	User machine.User
	Hash uint64
}

// Turns is safe for any goroutine, and its zero value is ready. All of its times are dates of commands.
type Turns struct {
	mu     sync.Mutex
	losing map[Key]losses
	isOn   atomic.Bool
}

type losses struct {
	count int
	last  time.Duration
	turn  *Turn // may be nil, or over
}

// A Turn is a time in which writes to one key wait.
type Turn struct {
	until  time.Duration
	isUsed atomic.Bool
}

// Delay returns how long a write with some date should wait in all. The turn may be nil.
func (t *Turn) Delay(date time.Duration) time.Duration {
	if t == nil || t.isUsed.Load() {
		return 0
	}
	return min(max(t.until-date, 0), MaxTurn)
}

// Lose notes a transaction that a change of the key has stopped.
func (t *Turns) Lose(key Key, watched, sent time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	l, isKnown := t.losing[key]
	if watched < l.last || l.turn.Delay(sent) > 0 || !isKnown && len(t.losing) == maxKeys {
		return
	}
	l.last = sent
	l.count++
	if l.count == lossesForATurn {
		l.count = 0
		l.turn = &Turn{until: sent + min(turnFactor*(sent-watched), 2*MaxTurn)}
		t.isOn.Store(true)
	}
	if t.losing == nil {
		t.losing = map[Key]losses{}
	}
	t.losing[key] = l
}

// Win notes a transaction that has watched the key, and has run.
func (t *Turns) Win(key Key) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if turn := t.losing[key].turn; turn != nil {
		turn.isUsed.Store(true)
	}
	delete(t.losing, key)
}

// IsOn reports whether any key may have a turn. It takes no lock.
func (t *Turns) IsOn() bool { return t.isOn.Load() }

// Of returns a key's last turn, or nil.
func (t *Turns) Of(key Key) *Turn {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.losing[key].turn
}

// Age forgets old losses, and all of them if the time is not known or has gone back.
func (t *Turns) Age(now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.losing, func(_ Key, l losses) bool { return (now - l.last).Abs() > lossMemory })
	isOn := false
	for _, l := range t.losing {
		isOn = isOn || l.turn.Delay(now) > 0
	}
	t.isOn.Store(isOn)
}
