package blocking

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"
)

// This file is for the waiters of edges and Go clients. Those make their own attempts, and wait in short rounds of
// AWAITKEYS, so that they notice a node that has failed. A name lets the room know such a waiter from one round to the next.

const (
	maxNameSize = 64

	// Between its rounds a waiter belongs to no connection. So all such waiters together may keep only this much.
	maxAwayBytes = 16 << 20
	waiterSize   = 256 // beside its places
)

// A Round is the last argument of AWAITKEYS: "timeout", or "timeout:kind:untried:name".
type Round struct {
	Timeout time.Duration
	Kind    Kind   // Missing says that the named waiter's command is over
	Name    string // empty for an onlooker

	IsUntried bool // the pop is new and has made no attempt, so it is also called for a key of the wrong kind
}

// LineAhead is the reply to a question if others wait for its keys. Otherwise that is 0, or 1 from an older node.
const LineAhead = 2

// IsQuestion reports whether a round only asks if a new pop would pass anybody.
func (r Round) IsQuestion() bool { return r.Name == "" && r.Kind != Missing }

// String spells a round that has a name, or a question.
func (r Round) String() string {
	return fmt.Sprintf("%s:%d:%t:%s", strconv.FormatFloat(r.Timeout.Seconds(), 'f', -1, 64), r.Kind, r.IsUntried, r.Name)
}

// ParseRound reads either form.
func ParseRound(arg []byte) (r Round, err error) {
	if parts := bytes.SplitN(arg, []byte(":"), 4); len(parts) == 4 {
		kind, err := strconv.ParseUint(string(parts[1]), 10, 8)
		if err != nil || Kind(kind) >= Other || len(parts[3]) > maxNameSize {
			return r, ErrNotTimeout
		}
		r = Round{Kind: Kind(kind), IsUntried: string(parts[2]) == "true", Name: string(parts[3])}
		arg = parts[0]
	}
	r.Timeout, err = ParseTimeout(arg)
	return r, err
}

// remote is the part of a Waiter that has a name.
type remote struct {
	name    string
	bytes   int
	rounds  int         // that are running
	wasTold bool        // of its call, so its next round follows an attempt
	absence *time.Timer // nil unless it is between rounds
}

// BeginRound finds or adds the waiter with a name. EndRound must follow.
func (r *Room) BeginRound(keys [][]byte, round Round, payer Payer) *Waiter {
	bytes := Memory(keys, round.Kind)
	r.lock()
	defer r.unlock()
	w := r.named[round.Name]
	if w == nil {
		w = r.add(payer)
		w.remote = remote{name: round.Name, bytes: bytes, rounds: 1}
		r.named[w.name] = w
		r.enqueue(w, keys, round.Kind)
		return w
	}
	r.endAbsence(w)
	w.rounds++
	if w.wasTold {
		w.wasTold = false
		r.putBack(w)
	}
	return w
}

// EndRound keeps a waiter's place, and its turn if it has one, for turnTime.
func (r *Room) EndRound(w *Waiter, wasCalled bool) {
	r.lock()
	defer r.unlock()
	w.rounds--
	w.wasTold = wasCalled
	switch {
	case w.hasLeft, w.rounds > 0:
	case r.awayBytes+waiterSize+w.bytes > maxAwayBytes:
		r.remove(w)
	default:
		r.beginAbsence(w)
	}
}

func (r *Room) beginAbsence(w *Waiter) {
	r.awayBytes += waiterSize + w.bytes
	var timer *time.Timer
	timer = time.AfterFunc(cmp.Or(r.TurnTime, turnTime), func() {
		r.lock()
		defer r.unlock()
		if w.absence == timer {
			r.remove(w)
		}
	})
	w.absence = timer
}

func (r *Room) endAbsence(w *Waiter) {
	if w.absence != nil {
		w.absence.Stop()
		w.absence = nil
		r.awayBytes -= waiterSize + w.bytes
	}
}

// Dismiss is Leave for the waiter with a name, if there is one.
func (r *Room) Dismiss(name string) {
	r.lock()
	defer r.unlock()
	if w := r.named[name]; w != nil {
		r.remove(w)
	}
}

func (r *Room) forgetName(w *Waiter) {
	r.endAbsence(w)
	delete(r.named, w.name)
}

// DismissAll is for a node that serves no more rounds.
func (r *Room) DismissAll() {
	r.lock()
	defer r.unlock()
	for _, w := range slices.Collect(maps.Values(r.named)) {
		r.remove(w)
	}
}
