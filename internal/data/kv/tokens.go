package kv

import (
	"encoding/binary"
	"hash/maphash"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// Sweeping keeps ahead of new tokens, and goes on when there are none,
	// without ever holding the loop for long.
	sweptPerAdd    = 2
	sweptPerChores = 8192

	// warmTokens is how many tokens have their place in the index fetched together.
	warmTokens = 48
)

// tokens remembers each ONCE token and its first reply.
//
// Whether a token is known depends only on its slot and the horizon, which the
// log moves. When its memory is reclaimed is each node's own affair.
type tokens struct {
	// known has every token, with its reply if that is short. A long reply is in unsettled
	// from Run to Settle, and then in long if its owner's quota had room.
	known, long tokenQueue
	unsettled   map[wire.Slot][]byte

	// Those that do not fit in this node's memory are only in state.
	overflow overflow
	state    machine.Scanner

	// The horizon: tokens through this slot are forgotten. Commands yet to be
	// ordered go by ordered; none yet to run has one below settled.
	ordered, settled wire.Slot

	// coming has the hashes of the tokens that are ordered and have yet to run, but for
	// the first few, which are warm. Nothing but speed depends on these.
	coming []uint64
	warm   int
}

// indexSeed is this process's secret, so a client cannot choose tokens that collide.
var indexSeed = maphash.MakeSeed()

func indexHash(token []byte) uint64 { return maphash.Bytes(indexSeed, token) }

// newTokens knows the saved horizon, and no token yet.
func newTokens(state machine.State, room TokenRoom) tokens {
	t := tokens{known: newTokenQueue(), long: newTokenQueue(), unsettled: map[wire.Slot][]byte{}}
	t.overflow.room = room
	t.state = state
	scanRecords(state, recordHorizon, 0, func(_ uint64, value []byte) bool {
		t.settled = wire.Slot(binary.BigEndian.Uint64(value))
		return false
	})
	t.ordered = t.settled
	return t
}

// loadUnticked reads the tokens that were saved before there were ticks, each as its size,
// itself and its reply. No quota bounded those replies, so only the first long ones are kept.
func (t *tokens) loadUnticked(state machine.State) {
	room := firstTokenMemory
	scanRecords(state, recordToken, uint64(t.settled)+1, func(slot uint64, value []byte) bool {
		token, reply, _ := cutField(value)
		switch {
		case len(reply) <= longestShortReply:
		case len(reply) <= room:
			room -= len(reply)
		default:
			reply = nil
		}
		t.known.add(wire.Slot(slot), token, indexHash(token), reply, t.settled)
		t.noteLoaded(wire.Slot(slot))
		return true
	})
}

// warmNext comes before each token runs. They do so in about log order, and each misses
// the processor's cache in the index. Taken for many at once, those misses overlap.
func (t *tokens) warmNext() {
	if t.warm--; t.warm > 0 {
		return
	}
	t.warm = min(len(t.coming), warmTokens)
	for _, hash := range t.coming[:t.warm] {
		t.known.shard(hash).Warm(hash)
	}
	t.coming = t.coming[t.warm:]
}

// find returns the reply for a repeat, if its token was used after the horizon.
func (t *tokens) find(token []byte, hash uint64, horizon wire.Slot) (reply []byte, found bool) {
	first := t.known.find(token, hash)
	if first.slot <= horizon {
		return t.findOnDisk(token, hash, horizon)
	}
	if len(first.reply) > 0 && !isGist(first.reply) {
		return first.reply, true
	}
	if reply, ok := t.unsettled[first.slot]; ok {
		return reply, true
	}
	if long := t.long.find(token, hash); long.slot == first.slot {
		return long.reply, true
	}
	if first.slot <= t.overflow.through {
		if reply, ok := t.savedReply(first.slot, token); ok {
			return reply, true
		}
	}
	if len(first.reply) > 0 {
		return first.reply, true
	}
	return replyNotKept, true
}

// forgetThrough moves the saved horizon. It is for Settle.
func (t *tokens) forgetThrough(horizon wire.Slot, changes []machine.Mutation) []machine.Mutation {
	if horizon <= t.settled {
		return changes
	}
	from, to := uint64(t.settled)+1, uint64(horizon)+1
	t.settled = horizon
	t.overflow.dropThrough(horizon)
	return append(changes,
		dropRecords(recordRetry, from, to),
		dropRecords(recordToken, from, to),
		dropRecords(recordWatch, from, to),
		machine.Mutation{Space: machine.Records, Key: appendNumber(nil, recordHorizon, 0), Value: binary.BigEndian.AppendUint64(nil, uint64(horizon))})
}

// sweep reclaims up to limit forgotten tokens, and as many long replies.
func (t *tokens) sweep(limit int) {
	for range limit {
		if t.known.sweepOne(t.settled)+t.long.sweepOne(t.settled) == 0 {
			return
		}
	}
}

func (t *tokens) memory() int64 {
	return t.known.memory() + t.long.memory() + int64(len(t.overflow.open))
}
