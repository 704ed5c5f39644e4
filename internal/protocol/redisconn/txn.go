// Package redisconn has what Redis's commands mean for one connection, as a node and an edge must both follow it.
//
//	txn.go    MULTI, EXEC and WATCH
//	guard.go  what an EXEC depends on
//	local.go  the steps of a transaction that the connection answers itself
//	pop.go    the attempts and waits of a blocking pop
//
// It has no goroutine, lock, socket or clock. Each host calls it under the lock that it has anyway.
package redisconn

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/protocol/outcome"
)

// Redis's own texts.
var (
	errNestedMulti  = errors.New("ERR MULTI calls can not be nested")
	errLoneExec     = errors.New("ERR EXEC without MULTI")
	errLoneDiscard  = errors.New("ERR DISCARD without MULTI")
	errWatchInMulti = errors.New("ERR WATCH inside MULTI is not allowed")
	errExecAbort    = errors.New("EXECABORT Transaction discarded because of previous errors.") //nolint:staticcheck
)

// ErrOnceInMulti refuses a token on a step or a WATCH, and a second one on an EXEC.
var ErrOnceInMulti = errors.New("ERR a transaction has one token: put ONCE before its EXEC")

// errMultiRefused is the reply to each step behind a MULTI whose ONCE prefix was refused. Its client may have
// sent them already, and they must not run one by one. QUEUED would mislead one that has heeded the refusal.
var errMultiRefused = errors.New("ERR the command had no effect, because the MULTI before it was refused: send DISCARD")

type txnState uint8

const (
	idle    txnState = iota
	queuing          // between MULTI and its end
	spoiled          // likewise, but a step was rejected, so the EXEC will be
	refused          // like spoiled, but it was the MULTI that was rejected
)

// A Txn follows a connection's untagged commands as they arrive, and not as their turn comes. The zero value is idle.
//
//	idle ──MULTI──► queuing ──a rejected step──► spoiled
//	  └──a rejected "ONCE … MULTI"──► refused
//
// EXEC, DISCARD and RESET lead from any of those to idle, and end the watch. From the moment that a client has
// sent WATCH, its next EXEC is conditional, whatever becomes of that WATCH. Only a refusal that Redis also gives is forgotten.
type Txn struct {
	state      txnState
	isWatching bool
	lastWatch  *LastWatch
	steps      int
	once       [][]byte // the prefix of "ONCE token MULTI", which is kept for the EXEC
}

// IsOpen reports whether the next command is a step.
func (t *Txn) IsOpen() bool { return t.state != idle }

// IsSpoiled reports whether the steps need not be kept, since they will never run.
func (t *Txn) IsSpoiled() bool { return t.state == spoiled || t.state == refused }

// IsWatching reports whether the next EXEC is conditional.
func (t *Txn) IsWatching() bool { return t.isWatching }

// LastWatch returns nil if the client has sent none since its last transaction.
func (t *Txn) LastWatch() *LastWatch { return t.lastWatch }

// Steps returns how many have been queued.
func (t *Txn) Steps() int { return t.steps }

// An Action is what a command asks of its host. The Txn has already moved.
type Action uint8

// The actions.
const (
	Run       Action = iota // as outside any transaction
	Open                    // a transaction
	Queue                   // it as a step; call Spoil if that fails
	Spoil                   // the open transaction, whose EXEC will be rejected
	Execute                 // the steps: call Exec
	Discard                 // the steps and the watch
	Watch                   // its keys
	FailWatch               // so that the next EXEC does not run, unless its token has been used
	Unwatch                 // all keys
	Ignore                  // the command: it changes nothing
)

// Take is for a command that the host has no objection to. Its ONCE prefix may be empty. An error is the command's reply.
func (t *Txn) Take(prefix, args [][]byte) (Action, error) {
	is := func(name string) bool { return len(args) == 1 && resp.Is(args[0], name) }
	isWatch := len(args) > 1 && resp.Is(args[0], "WATCH")
	if !t.IsOpen() {
		switch {
		case is("MULTI"):
			t.state, t.once = queuing, cloneWords(prefix)
			return Open, nil
		case is("EXEC"):
			return Ignore, errLoneExec
		case is("DISCARD"):
			return Ignore, errLoneDiscard
		case is("UNWATCH"):
			t.isWatching, t.lastWatch = false, nil
			return Unwatch, nil
		case isWatch:
			t.isWatching, t.lastWatch = true, new(LastWatch)
			return Watch, nil
		}
		return Run, nil
	}
	switch {
	case is("EXEC"):
		return Execute, nil
	case is("DISCARD"):
		t.End()
		return Discard, nil
	case is("MULTI"):
		return Ignore, errNestedMulti
	case isWatch:
		t.isWatching, t.lastWatch = true, new(LastWatch)
		return FailWatch, errWatchInMulti
	case t.state == refused:
		return Ignore, errMultiRefused
	}
	t.steps++
	return Queue, nil
}

// Reject is for a command that the host has refused. The words may have a prefix, and may be cut short. It returns
// the reply. A MULTI or an EXEC that is refused still marks the start or the end of its steps, and a WATCH still counts.
// A client that has yet to log in opens no transaction.
func (t *Txn) Reject(words [][]byte, err error, isStranger bool) (Action, error) {
	switch {
	case t.IsOpen() && spells(words, "EXEC"):
		t.End()
		if cause, isPlain := strings.CutPrefix(err.Error(), "ERR "); isPlain { // One with a code of its own keeps that.
			err = errors.New("EXECABORT Transaction discarded because of: " + cause)
		}
		return Discard, err
	case t.IsOpen():
		t.Spoil()
		return Spoil, err
	case !isStranger && spells(words, "MULTI") && resp.Is(words[0], "ONCE"):
		t.state = refused
		return Open, err
	}
	return Ignore, err
}

// RejectWatch comes before Reject, even for a tagged command. It reports whether the command is a WATCH that counts as failed.
func (t *Txn) RejectWatch(words [][]byte, err error) bool {
	if len(words) < 2 || !spells(words, "WATCH") || outcome.OfText(err.Error()) == outcome.Forbidden {
		return false
	}
	t.isWatching, t.lastWatch = true, new(LastWatch)
	return true
}

// SetWatching is for a host that knows better: a node may have forgotten an edge's WATCH, or been told of one that the edge has lost.
func (t *Txn) SetWatching(isWatching bool) { t.isWatching = isWatching }

// Spoil has the EXEC of an open transaction rejected.
func (t *Txn) Spoil() {
	if !t.IsOpen() {
		panic("redisconn: there is no transaction to spoil")
	}
	t.state = max(t.state, spoiled)
}

// End forgets the transaction and the watch.
func (t *Txn) End() { *t = Txn{} }

// Exec follows Execute, and ends the transaction. It takes the EXEC's own ONCE prefix, and returns the
// transaction's. If there is an error, that is the reply, and no step may run. See guardOf for isFromEdge.
func (t *Txn) Exec(prefix [][]byte, isFromEdge bool) (_ [][]byte, _ Guard, err error) {
	if !t.IsOpen() {
		panic("redisconn: there is no transaction to execute")
	}
	defer t.End()
	switch {
	case t.IsSpoiled():
		return nil, Unwatched, errExecAbort
	case t.once == nil:
	case len(prefix) > 0 && !slices.EqualFunc(prefix[1:], t.once[1:], bytes.Equal):
		return nil, Unwatched, ErrOnceInMulti
	default:
		prefix = t.once
	}
	guard, err := guardOf(t.isWatching, prefix, isFromEdge)
	return prefix, guard, err
}

// spells reports whether some words are meant as a command, even behind a ONCE prefix that is too wrong to be cut off.
func spells(words [][]byte, name string) bool {
	for _, part := range [...]string{"ONCE", "TICK", "SEQ", "FLOOR"} {
		switch {
		case len(words) > 1 && resp.Is(words[0], part):
			words = words[min(2, len(words)-1):] // Its value may be missing.
		case part == "ONCE":
			return len(words) > 0 && resp.Is(words[0], name)
		}
	}
	return resp.Is(words[0], name)
}

func cloneWords(words [][]byte) (clones [][]byte) {
	for _, word := range words {
		clones = append(clones, bytes.Clone(word))
	}
	return clones
}
