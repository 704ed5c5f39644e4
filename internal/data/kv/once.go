package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// shortReply holds any status or integer. A transaction gets as much for each of its
	// keys, up to longestShortReply.
	shortReply        = 24
	longestShortReply = 256
)

// Some clients resend a whole pipeline on TRYAGAIN, although the commands behind the
// refused one have run. So these two have other codes.
var (
	replyTokensFull = resp.AppendError(nil, "OOM the command had no effect: this user's share of the memory for ONCE tokens is full until older ones expire")
	replyNotKept    = resp.AppendError(nil, "REPLYLOST the write has run once, but this user's share of the memory for long replies had no room for its reply")

	errBadTick = errors.New("ERR ONCE token TICK needs a tick from LASTTICK, and then a command")
)

// A retry is the part of an op that makes a write take effect once.
//
// Whether it runs must be the same on every node, although writes on different keys run
// in different orders. So its age and its owner's quota are judged in Order. Neither its
// reply nor whether it is a repeat is known by then, so every copy is charged for a token
// with a short reply.
//
// A longer reply has a quota of its own, which is judged in Settle, where its size is known
// and the order is the log's again. If there is no room, only the reply is dropped. That
// changes no data: a repeat still has no effect, and is told so.
//
// A retry that was charged or ran is saved under its slot. The token is empty if it was
// a repeat, and the reply is empty if it was dropped, or only the start of an error:
//
//	+----------+-----------+-------------------+--------------+-------+-------+
//	| owner:64 | charge:16 | reply is long?:8  | token size:8 | token | reply |
//	+----------+-----------+-------------------+--------------+-------+-------+
type retry struct {
	form  byte // formOnceStated, formOnceAssumed, or zero in a log from before ticks
	tick  once.Tick
	owner Owner
	hash  uint64 // for the index
	final bool   // see MakeFinal

	// Set by Order.
	refusal []byte // the reply in place of running, if the token is unknown
	charge  int64

	// Set by Run.
	ran   bool
	reply []byte
}

const retryHeaderSize = 8 + 2 + 1

// CutOnce takes a leading "ONCE token" or "ONCE token TICK n" off a command. The token
// is nil if there is none.
func CutOnce(args [][]byte) (token []byte, rest [][]byte, err error) {
	switch {
	case len(args) == 0:
		return nil, nil, errUnreadable
	case !resp.Is(args[0], "ONCE"):
		return nil, args, nil
	case len(args) < 3:
		return nil, nil, WrongArity("ONCE")
	case len(args[1]) == 0 || len(args[1]) > MaxTokenSize:
		return nil, nil, fmt.Errorf("ERR ONCE token of %d bytes: use a token of 1 to %d bytes", len(args[1]), MaxTokenSize)
	case !resp.Is(args[2], "TICK"):
		return args[1], args[2:], nil
	case len(args) < 5:
		return nil, nil, errBadTick
	}
	if tick, ok := resp.ParseInt(args[3]); !ok || tick < 0 {
		return nil, nil, errBadTick
	}
	return args[1], args[4:], nil
}

// appendTick starts the encoding of a ONCE write, given the words that CutOnce took off.
func appendTick(dst []byte, prefix [][]byte) []byte {
	if len(prefix) == 2 {
		return appendNumber(dst, formOnceAssumed, 0)
	}
	tick, _ := resp.ParseInt(prefix[3])
	return appendNumber(dst, formOnceStated, uint64(tick))
}

// SetKnownTick writes into the result of Encode the tick that the origin knew before the
// command arrived. It changes only a ONCE write whose client stated no tick.
func SetKnownTick(command []byte, known once.Tick) {
	if len(command) > 0 && command[0] == formOnceAssumed {
		binary.BigEndian.PutUint64(command[1:], uint64(known))
	}
}

// cutTick undoes appendTick. Neither the command nor what is left of it is empty.
func (r *retry) cutTick(command []byte) []byte {
	if len(command) <= numberSize {
		return command
	}
	if command[0] != formOnceStated && command[0] != formOnceAssumed {
		return command
	}
	r.form = command[0]
	r.tick = once.Tick(numberOf(command))
	return command[numberSize:]
}

// replyRoom is the longest reply that the token's own charge pays for.
func (o *op) replyRoom() int {
	if o.command.IsTransaction() {
		return min(shortReply*(1+len(o.keys)), longestShortReply)
	}
	return shortReply
}

func (o *op) orderOnce() {
	m, r := o.machine, &o.retry
	r.hash = indexHash(o.token)
	m.tokens.coming = append(m.tokens.coming, r.hash)
	if r.form == 0 {
		return
	}
	tick := r.tick
	if r.form == formOnceAssumed {
		tick = m.Once.Assume(tick)
	}
	charge := keptSize(o.token, o.replyRoom())
	switch now := m.ticks.ordered; {
	case !m.Once.Admits(tick, now):
		r.refusal = replyTooOld(tick, now)
	case !r.final && !m.tokenQuota.allows(r.owner, charge):
		r.refusal = replyTokensFull
	default:
		r.charge = charge
		m.tokenQuota.charge(r.owner, charge, now)
	}
}

// replyTooOld is never TRYAGAIN: an earlier copy may have run, and been forgotten.
func replyTooOld(tick, now once.Tick) []byte {
	const text = "UNKNOWN too old: this copy had no effect, but an earlier one may have; its tick is %d and the log's is %d"
	return resp.AppendError(nil, fmt.Sprintf(text, tick, now))
}

func (o *op) callOnce() []byte {
	tokens, r := &o.machine.tokens, &o.retry
	tokens.warmNext()
	if reply, found := tokens.find(o.token, r.hash, o.horizon); found {
		o.entry = nil
		if o.lax && o.command.UsesFence() && r.refusal == nil {
			_, _ = o.passFence()
		}
		return reply
	}
	if r.refusal != nil {
		o.entry = nil
		return r.refusal
	}
	reply := o.call()
	if o.outgrown() && !r.final {
		return reply // the token stays unused, so that the write can be sent again
	}
	reply = o.finalReply(reply)
	r.ran = true
	if len(reply) <= o.replyRoom() {
		r.reply = tokens.known.add(o.number, o.token, r.hash, reply, tokens.settled)
		return reply
	}
	r.reply = bytes.Clone(reply)
	tokens.known.add(o.number, o.token, r.hash, gistOf(reply), tokens.settled)
	tokens.unsettled[o.number] = r.reply
	return reply
}

// gistEnd ends an error that has been cut down to a short reply.
const gistEnd = "...\r\n"

// gistOf returns what is kept of a long reply if there is no room for it. That is nothing, unless it is an
// error: a repeat would then get REPLYLOST, and its client would conclude that the write had taken effect.
func gistOf(reply []byte) []byte {
	if reply[0] != '-' {
		return nil
	}
	return slices.Concat(reply[:shortReply-len(gistEnd)], []byte(gistEnd))
}

func isGist(reply []byte) bool { return bytes.HasSuffix(reply, []byte(gistEnd)) && reply[0] == '-' }

func (o *op) settleOnce(changes []machine.Mutation) []machine.Mutation {
	m, r := o.machine, &o.retry
	if !r.ran && r.charge == 0 {
		return changes
	}
	var token []byte
	if r.ran {
		token = o.token
	}
	reply := r.reply
	var long byte
	if len(reply) > o.replyRoom() {
		delete(m.tokens.unsettled, o.number)
		if m.replyQuota.allows(r.owner, keptSize(token, len(reply))) {
			long = 1
			m.keepLongReply(o.number, r.owner, token, reply, m.ticks.settled)
		} else {
			reply = gistOf(reply)
		}
	}
	m.tokens.shed(m.tokens.limit())
	record := m.spare.take(retryHeaderSize + 1 + len(token) + len(reply))
	record = binary.BigEndian.AppendUint64(record, uint64(r.owner))
	record = binary.BigEndian.AppendUint16(record, uint16(r.charge))
	record = appendField(append(record, long), token)
	return append(changes, m.record(recordRetry, uint64(o.number), append(record, reply...)))
}

func (m *Machine) keepLongReply(slot wire.Slot, owner Owner, token, reply []byte, tick once.Tick) {
	m.replyQuota.charge(owner, keptSize(token, len(reply)), tick)
	m.tokens.long.add(slot, token, indexHash(token), reply, m.tokens.settled)
}

// loadRetries restores the tokens and both quotas. It comes after loadTicks.
func (m *Machine) loadRetries() {
	m.tokens.overflow.dropThrough(math.MaxUint64)
	m.tokens = newTokens(m.state, m.tokenRoom)
	t := &m.tokens
	t.loadUnticked(m.state)
	scanRecords(m.state, recordRetry, uint64(t.settled)+1, func(number uint64, record []byte) bool {
		slot := wire.Slot(number)
		tick := m.ticks.at(slot)
		owner := Owner(binary.BigEndian.Uint64(record))
		m.tokenQuota.charge(owner, int64(binary.BigEndian.Uint16(record[8:])), tick)
		token, reply, _ := cutField(record[retryHeaderSize:])
		if long := record[retryHeaderSize-1]; long != 0 {
			m.keepLongReply(slot, owner, token, reply, tick)
			reply = nil
		}
		if len(token) > 0 {
			t.known.add(slot, token, indexHash(token), reply, t.settled)
		}
		t.noteLoaded(slot)
		return true
	})
}
