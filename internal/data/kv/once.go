package kv

import (
	"fmt"
	"slices"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/dedup"
	"github.com/perchdb/perch/internal/protocol/once"
)

const (
	// shortReply holds any status or integer. A transaction gets as much for each of its
	// keys, up to longestShortReply.
	shortReply        = 24
	longestShortReply = 256
)

// Some clients resend a whole pipeline on TRYAGAIN, although the commands behind the
// refused one have run. So these have other codes.
var (
	replyTokensFull = resp.AppendError(nil, "OOM the command had no effect: this user's share of the memory for ONCE tokens is full until older ones expire")
	replyCannotKeep = resp.AppendError(nil, "OOM the command had no effect: this user's share of the memory for ONCE has no room for its reply until older ones are acknowledged or expire")
	replyNotKept    = resp.AppendError(nil, "REPLYLOST the write has run once, but this user's share of the memory for long replies had no room for its reply")
)

var replyBelowFloor = resp.AppendError(nil, once.BelowFloor+": this copy had no effect, but an earlier one may have; a later write has stated a FLOOR above its SEQ")

// A retry is the part of an op that makes a write take effect once. Package dedup remembers the
// writes that have run. One that it does not know runs only if it is young (R16), and its owner has room.
type retry struct {
	form       byte // of its prefix, or zero in a log from before ticks
	final      bool // see MakeFinal
	tick       once.Tick
	owner      Owner
	aboveFloor uint64 // in a session, its number less its floor

	fingerprint *dedup.Fingerprint // of its token, if its batch has worked that out

	// Set by findRoomForReply.
	borrows, isUndone bool
}

// replyRoom is the longest reply that the token's own charge pays for.
func (o *op) replyRoom() int {
	if o.command.Kind == Read {
		return longestShortReply
	}
	if o.command.IsTransaction() {
		return min(shortReply*(1+len(o.keys)), longestShortReply)
	}
	return shortReply
}

// describeOnce fills in an empty Write, but for a token's fingerprint.
func (o *op) describeOnce(w *dedup.Write) {
	w.ShortReply, w.OnlyReads = o.replyRoom(), o.command.Kind == Read
	o.retry.describe(w, o.token)
}

func (r *retry) describe(w *dedup.Write, token []byte) {
	w.Owner = dedup.Owner(r.owner)
	switch r.form {
	case formOnceStated, formOnceAssumed:
	case formOnceSession:
		w.Session, w.Number = cutNumber(token)
		w.Floor = w.Number - min(r.aboveFloor, w.Number)
	default:
		w.OldOverhead = oldOverhead(r.owner, token)
	}
}

// tickOf returns the tick by which a write's age is judged.
func (m *Machine) tickOf(r *retry) once.Tick {
	if r.form == formOnceAssumed || r.form == formOldAssumed {
		return m.Once.Assume(r.tick)
	}
	return r.tick
}

// admitOnce returns the reply in place of running if the write is unknown, or nil.
func (o *op) admitOnce(w *dedup.Write) (refusal []byte) {
	m, r := o.machine, &o.retry
	if r.form == 0 {
		return nil
	}
	switch tick, now := m.tickOf(r), m.ticks.now; {
	case !m.Once.Admits(tick, now):
		return replyTooOld(tick, now)
	case !r.final && !m.retries.Admits(w):
		return replyTokensFull
	case w.OldOverhead != 0:
		m.retries.Prepay(o.number, w)
	}
	return nil
}

// replyTooOld is never TRYAGAIN: an earlier copy may have run, and been forgotten.
func replyTooOld(tick, now once.Tick) []byte {
	const text = "UNKNOWN too old: this copy had no effect, but an earlier one may have; its tick is %d and the log's is %d"
	return resp.AppendError(nil, fmt.Sprintf(text, tick, now))
}

func (o *op) callOnce() []byte {
	retries := o.machine.retries
	var w dedup.Write
	o.describeOnce(&w)
	if o.hasToken() {
		w.Token = o.fingerprint()
	}
	refusal := o.admitOnce(&w)
	if reply, status := retries.Find(&w); status != dedup.Unknown {
		o.entry = nil
		o.machine.lateStarts.repeated.Store(o.machine.lateStarts.latest)
		if o.lax && o.command.UsesFence() && refusal == nil {
			_, _ = o.passFence()
		}
		return replyToRepeat(reply, status)
	}
	if refusal != nil {
		o.entry = nil
		return refusal
	}
	mayRun, judging := o.judgePutBack()
	o.stopped = o.stopped || !mayRun
	reply := o.call()
	o.work += judging
	mayRunLater := o.outgrown() || o.retry.isUndone && o.hasToken()
	if o.deferral != nil || o.isContested() || mayRunLater && !o.retry.final {
		return reply // the token stays unused, so that the write can be sent again
	}
	w.Borrows = o.retry.borrows
	reply = o.finalReply(reply)
	kept := reply
	if !retries.CanKeep(&w, len(reply)) {
		kept = gistOf(reply)
	}
	retries.Add(o.number, &w, kept)
	return reply
}

// findRoomForReply comes after a ONCE write has run, and before its changes take effect. It reports false if they must not.
//
// The reply of a write that has changed a key may be the only copy of some data, as that of LPOP is.
// If its node fails, the client gets that data only by a repeat. So such a reply is never dropped.
func (o *op) findRoomForReply(reply []byte) bool {
	if len(reply) <= shortReply || len(o.changes) == 0 || reply[0] == '-' {
		return true
	}
	if !o.once() || !o.machine.isMended() {
		return true
	}
	var w dedup.Write
	o.describeOnce(&w)
	retries := o.machine.retries
	if retries.CanKeep(&w, len(reply)) {
		return true
	}
	o.retry.borrows = retries.CanBorrow(&w, len(reply))
	o.retry.isUndone = !o.retry.borrows
	return o.retry.borrows
}

func replyToRepeat(kept []byte, status dedup.Status) []byte {
	switch {
	case status == dedup.BelowFloor:
		return replyBelowFloor
	case len(kept) == 0:
		return replyNotKept
	}
	return kept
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
