package facts

import (
	"math"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/link"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Data is what a keeper needs of its node. Any goroutine may call these.
type Data struct {
	Gate  *gate.Gate
	Views *link.Views
	Clock func() wire.Time

	Keeps func(key []byte, hash uint64) bool

	// LastChange returns a slot no earlier than the last that has changed a key so far.
	LastChange func(hash uint64) wire.Slot

	// Memory never waits, and Disk may.
	Memory, Disk machine.Getter

	// These are as in forward.Data.
	Load  func(load machine.Load, done func(isLoaded bool)) bool
	Aside func(user machine.User, work func())
}

// A keeper answers the questions of one link.Session, on that session's goroutine.
type keeper struct {
	*Data
	session *link.Session
	scratch []byte
	asides  int
}

// maxAsides bounds the values that are read for a session and not yet sent.
const maxAsides = 32

// Serve makes a session give facts.
func Serve(session *link.Session, data *Data) {
	k := &keeper{Data: data, session: session, scratch: []byte{}}
	session.Handlers[link.Fact] = k.take
}

func (k *keeper) take(r link.Request) {
	q, ok := parseQuestion(r.Body)
	hash := gate.Hash(q.key)
	switch _, applied := k.Gate.Progress(); {
	case !ok || !k.Keeps(q.key, hash):
		k.session.Reply(r.ID, link.Declined, nil)
	case applied < q.floor && !k.Gate.Leased(k.Clock()): // It is catching up.
		k.session.Reply(r.ID, link.Unfit, nil)
	case applied < q.floor:
		k.session.Reply(r.ID, link.Declined, nil)
	case !k.tellFromMemory(r.ID, q, hash):
		k.load(r.ID, q, hash)
	}
}

func (k *keeper) tellFromMemory(id uint64, q question, hash uint64) (isKnown bool) {
	status, body, isKnown := k.look(k.Memory, &k.scratch, q, hash)
	if isKnown {
		k.session.Reply(id, status, body)
	}
	return isKnown
}

func (k *keeper) load(id uint64, q question, hash uint64) {
	loaded := func(isLoaded bool) {
		k.session.Later(func() {
			if !isLoaded {
				k.session.Reply(id, link.Unfit, nil)
			} else if !k.tellFromMemory(id, q, hash) {
				k.tellFromDisk(id, q, hash)
			}
		})
	}
	if !k.Load(machine.Load{User: q.user, Keys: [][]byte{q.key}, Hashes: []uint64{hash}}, loaded) {
		k.session.Reply(id, link.Declined, nil)
	}
}

// tellFromDisk is for a key that has left memory again, or that memory does not keep.
func (k *keeper) tellFromDisk(id uint64, q question, hash uint64) {
	if k.asides == maxAsides {
		k.session.Reply(id, link.Declined, nil)
		return
	}
	k.asides++
	k.Aside(q.user, func() {
		status, body, _ := k.look(k.Disk, &[]byte{}, q, hash)
		k.session.Later(func() {
			k.asides--
			k.session.Reply(id, status, body)
		})
	})
}

// look must take its steps in this order. The view comes last, so it shows any install or dispute that the value may be from.
func (k *keeper) look(get machine.Getter, scratch *[]byte, q question, hash uint64) (_ link.Status, body []byte, isKnown bool) {
	limit := largeValue
	if q.wantsAll {
		limit = math.MaxInt
	}
	_, high := k.Gate.Progress()
	value, found, isKnown := get((*scratch)[:0], q.key, hash, limit)
	started, applied := k.Gate.Progress()
	low := max(started, applied)
	if k.LastChange(hash) <= q.applied && q.applied <= high {
		high, low = q.applied, q.applied
	}
	view := k.Views.Load()

	if *scratch = value; !isKnown {
		return link.Declined, nil, false
	}
	if !view.MayTell {
		return link.Unfit, nil, true
	}
	f := fact{high: high, low: view.Stamp(low)}
	if f.isHead = len(value) == limit; f.isHead {
		f.value = value[:headSize]
	} else if found {
		f.value = value
	}
	return link.Answered, f.encode(), true
}
