// Package voucher keeps a ONCE token young while its write waits behind a blocking pop (R16).
//
// A token without TICK is dated far back, since it may be the retry of an old write. That leaves it about 10 s to reach the log.
// To date it afresh at its turn would let a retry outlive the record of its first copy. But suppose that the log did not know
// the token at a tick at which it would still have admitted the write. Then no copy had run by that tick, and so the write may state it.
//
// A look-up is a write with the same token and a tick from the future. The log never runs it, and gives the kept reply or its own tick.
package voucher

import (
	"bytes"
	"math"
	"strconv"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/once"
)

// Interval is how often a connection that waits behind a pop calls Renew.
const Interval = time.Second

// maxInput bounds the work of each call.
const maxInput = 32 << 10

// A Book has the vouchers of one connection. The zero value is empty. Any goroutine may use it.
// A Scope is whatever makes equal tokens different: the user, and the log.
type Book[Scope comparable] struct {
	mu     sync.Mutex
	scope  Scope
	tokens map[string]*voucher
}

type voucher struct {
	tick    once.Tick // no copy had run by then; zero until that is known
	isAsked bool      // a look-up is in flight, or has shown that no more would help
}

// A Backlog is the input that waits behind a pop.
type Backlog struct {
	Tokens [][]byte

	// The writes would be dated Assumed, and the latest tick that the host knows is Now.
	Assumed, Now once.Tick

	// Key is one that the user may write.
	Key []byte
}

// Tokens returns the tokens that state no tick, in some input that begins with a command.
func Tokens(input []byte) (tokens [][]byte) {
	var parser resp.Parser
	for input = bytes.Clone(input[:min(len(input), maxInput)]); ; { // A command in words is parsed in place.
		args, used, err := parser.Parse(input, nil, len(input)+1)
		if err != nil {
			return tokens
		}
		_, args, _ = kv.CutTag(args)
		tokens = AppendToken(tokens, args)
		input = input[used:]
	}
}

// AppendToken appends a command's token, unless it has none or states a tick.
func AppendToken(tokens, args [][]byte) [][]byte {
	if token, rest, _ := kv.CutOnce(args); token != nil && len(args)-len(rest) == 2 {
		return append(tokens, token)
	}
	return tokens
}

// Renew sends the look-ups that are due. The host passes on each one's reply, or nil if it has failed.
func (b *Book[Scope]) Renew(rule once.Rule, scope Scope, backlog Backlog, send func(words [][]byte, done func(reply []byte))) {
	for token, v := range b.takeDue(rule, scope, backlog) {
		never := strconv.AppendInt(nil, math.MaxInt64, 10)
		words := [][]byte{[]byte("ONCE"), []byte(token), []byte("TICK"), never, []byte("LPOP"), backlog.Key, []byte("0")}
		send(words, func(reply []byte) {
			b.mu.Lock()
			defer b.mu.Unlock()
			v.note(rule, backlog.Assumed, reply)
		})
	}
}

// takeDue also forgets the tokens that no longer wait.
func (b *Book[Scope]) takeDue(rule once.Rule, scope Scope, backlog Backlog) map[string]*voucher {
	b.mu.Lock()
	defer b.mu.Unlock()
	waiting, due := map[string]*voucher{}, map[string]*voucher{}
	for _, token := range backlog.Tokens {
		v := b.tokens[string(token)]
		if v == nil || scope != b.scope {
			v = new(voucher)
		}
		waiting[string(token)] = v
		if !v.isAsked && (v.tick == 0 || backlog.Now >= v.tick+rule.Lifetime/2) {
			v.isAsked = true
			due[string(token)] = v
		}
	}
	b.scope, b.tokens = scope, waiting
	return due
}

func (v *voucher) note(rule once.Rule, assumed once.Tick, reply []byte) {
	now, isUnknown := kv.TickOfRefusal(reply)
	switch {
	case reply == nil:
		v.isAsked = false
	case isUnknown && rule.Admits(max(assumed, v.tick), now):
		v.tick, v.isAsked = now, false
	}
}

// Tick returns one that a write with the token may state, or zero.
func (b *Book[Scope]) Tick(scope Scope, token []byte) once.Tick {
	b.mu.Lock()
	defer b.mu.Unlock()
	if v := b.tokens[string(token)]; v != nil && scope == b.scope {
		return v.tick
	}
	return 0
}
