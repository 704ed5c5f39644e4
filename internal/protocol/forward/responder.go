package forward

import (
	"bytes"
	"slices"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/link"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// A read that takes more than smallRoom bytes of values, or as much work, is answered aside, so that it delays no other
	// stream. A connection has room for all its reads at that size. Beyond largeRoom, a read is left to the log.
	smallRoom = 16 << 10
	largeRoom = 32 << 20

	// A read may miss again, on records that it finds by way of its keys. After quickLoads it reads the disk itself, aside.
	quickLoads = 2
	maxLoads   = 3

	// A session declines further reads while it has so many bytes of them open. Each counts as readOverhead more.
	maxOpenBytes = 64 << 20
	readOverhead = 1 << 10

	// A stream gives way to others after so many reads.
	streamTurn = 64
)

// Data is what a Responder needs of its node. Any goroutine may call these.
type Data struct {
	Gate  *gate.Gate
	Clock func() wire.Time

	// Parse returns nil if only the log can answer the command.
	Parse func(command []byte) machine.Query

	// Memory never waits, and Disk may.
	Memory, Disk machine.Getter

	// HasKeys guesses that Memory knows some keys. Load brings them in, and calls done unless it returns false.
	HasKeys func(keys [][]byte, hashes []uint64) bool
	Load    func(load machine.Load, done func(isLoaded bool)) bool

	// Aside runs work on another goroutine, in a user's turn.
	Aside func(user machine.User, work func())
}

// A Responder answers the reads of one link.Session, on that session's goroutine.
//
// It treats a stream as the server does a connection. Each read takes its ticket on arrival, and they look in
// order. So they wait together, and take effect in order: gate/read.go has the argument.
type Responder struct {
	data    *Data
	session *link.Session

	streams   map[uint64][]*read       // the open reads of each; only the first may look
	asides    map[machine.User][]*read // likewise, for those that wait to be answered aside
	openBytes int
}

type read struct {
	link.Request
	query     machine.Query
	footprint machine.Footprint
	ticket    gate.Ticket
	refusal   link.Status // Answered unless it was refused on arrival

	isLoading bool
	loads     int
	isAside   bool

	// These are of its last look.
	source       machine.Getter
	reply        []byte // nil if that was not enough
	missed       [][]byte
	missedHashes []uint64
}

// Respond makes a session answer reads.
func Respond(session *link.Session, data *Data) {
	r := &Responder{data: data, session: session, streams: map[uint64][]*read{}, asides: map[machine.User][]*read{}}
	session.Handlers[link.Read] = r.take
}

func (r *Responder) take(request link.Request) {
	if r.openBytes > maxOpenBytes {
		r.session.Reply(request.ID, link.Unfit, nil)
		return
	}
	r.openBytes += readOverhead + len(request.Body)
	rd := &read{Request: request}
	rd.refusal = r.admit(rd)
	if rd.Stream != 0 {
		r.streams[rd.Stream] = append(r.streams[rd.Stream], rd)
	}
	if rd.refusal == link.Answered && !r.data.HasKeys(rd.footprint.Keys, rd.footprint.Hashes) {
		r.load(rd, rd.footprint.Keys, rd.footprint.Hashes)
	}
	r.resume(rd)
}

// admit takes the read's ticket.
func (r *Responder) admit(rd *read) link.Status {
	if rd.query = r.data.Parse(rd.Body); rd.query == nil {
		return link.Failed
	}
	rd.footprint = rd.query.Footprint()
	now := r.data.Clock()
	switch rd.ticket = r.data.Gate.Ticket(now, rd.footprint.Keys); {
	case rd.ticket.Valid():
		return link.Answered
	case r.data.Gate.Leased(now):
		return link.Declined
	}
	return link.Unfit
}

// load first brings only the heads of large values that other nodes store, since most reads need no more.
func (r *Responder) load(rd *read, keys [][]byte, hashes []uint64) {
	rd.loads++
	rd.isLoading = r.data.Load(machine.Load{User: rd.footprint.User, Keys: keys, Hashes: hashes, Values: rd.loads > 1}, func(isLoaded bool) {
		r.session.Later(func() {
			if rd.isLoading = false; !isLoaded {
				rd.refusal = link.Declined
			}
			r.resume(rd)
		})
	})
	if !rd.isLoading {
		rd.refusal = link.Declined
	}
}

// resume goes on with a read if it is the first of its stream, and then with those behind it.
func (r *Responder) resume(rd *read) {
	if rd.Stream != 0 && r.streams[rd.Stream][0] != rd {
		return
	}
	for turn := 1; rd != nil && !rd.isLoading && r.try(rd); turn++ {
		if rd = r.firstOf(rd.Stream); rd != nil && turn == streamTurn && !rd.isLoading {
			next := rd
			r.session.Later(func() { r.resume(next) })
			return
		}
	}
}

func (r *Responder) firstOf(stream uint64) *read {
	if reads := r.streams[stream]; len(reads) > 0 {
		return reads[0]
	}
	return nil
}

// try reports whether the read has ended. If not, something is under way that will go on with it.
func (r *Responder) try(rd *read) (hasEnded bool) {
	if rd.refusal != link.Answered {
		return r.end(rd, rd.refusal)
	}
	if rd.isAside {
		r.putAside(rd)
		return false
	}
	look := rd.looker(r.data.Memory, smallRoom)
	verdict := r.data.Gate.Redeem(rd.ticket, rd.footprint.Keys, look)
	if verdict != gate.Held {
		return r.judge(rd, verdict)
	}
	r.data.Gate.Hold(rd.ticket, rd.footprint.Keys, look, func(answered bool) {
		verdict := gate.Lapsed
		if answered {
			verdict = gate.Answered
		}
		r.session.Later(func() { r.judgeLate(rd, verdict) })
	})
	return false
}

// judge follows a look, and returns what try does.
func (r *Responder) judge(rd *read, verdict gate.Verdict) (hasEnded bool) {
	switch {
	case verdict == gate.Lapsed:
		return r.end(rd, link.Failed)
	case verdict != gate.Answered:
		return r.end(rd, link.Declined)
	case rd.reply != nil:
		return r.end(rd, link.Answered)
	case len(rd.missed) > 0 && rd.loads == maxLoads:
		return r.end(rd, link.Declined)
	case len(rd.missed) > 0 && (rd.isAside || rd.loads < quickLoads):
		r.load(rd, slices.Concat(rd.footprint.Keys, rd.missed), slices.Concat(rd.footprint.Hashes, rd.missedHashes))
		return !rd.isLoading && r.end(rd, rd.refusal)
	case len(rd.missed) == 0 && rd.IsAhead:
		return r.end(rd, link.Returned)
	case rd.isAside: // It is too large, or needs a script that this node lacks.
		return r.end(rd, link.Failed)
	}
	rd.isAside = true
	r.putAside(rd)
	return false
}

func (r *Responder) judgeLate(rd *read, verdict gate.Verdict) {
	if !r.judge(rd, verdict) {
		return
	}
	if next := r.firstOf(rd.Stream); next != nil {
		r.resume(next)
	}
}

func (r *Responder) end(rd *read, status link.Status) (hasEnded bool) {
	if status != link.Answered {
		rd.reply = nil
	}
	r.session.Reply(rd.ID, status, rd.reply)
	r.openBytes -= readOverhead + len(rd.Body)
	removeFirst(r.streams, rd.Stream)
	return true
}

// putAside keeps to one read of a user at a time, so that their replies are made no faster than they are sent.
func (r *Responder) putAside(rd *read) {
	user := rd.footprint.User
	if r.asides[user] = append(r.asides[user], rd); len(r.asides[user]) == 1 {
		r.lookAside(rd)
	}
}

func (r *Responder) lookAside(rd *read) {
	user, room := rd.footprint.User, largeRoom
	if rd.IsAhead {
		room = smallRoom
	}
	r.data.Aside(user, func() {
		verdict := gate.Refused
		if r.data.Clock().Mono < rd.ticket.Arrival().Mono+link.Timeout { // or its caller has given up
			verdict = r.data.Gate.Redeem(rd.ticket, rd.footprint.Keys, rd.looker(r.data.Disk, room))
		}
		r.session.Later(func() {
			if removeFirst(r.asides, user); len(r.asides[user]) > 0 {
				r.lookAside(r.asides[user][0])
			}
			r.judgeLate(rd, verdict)
		})
	})
}

func removeFirst[K comparable](queues map[K][]*read, key K) {
	if reads := queues[key]; len(reads) > 1 {
		reads[0] = nil
		queues[key] = reads[1:]
	} else {
		delete(queues, key)
	}
}

// looker returns a look that goes by the date which the read was given at its origin.
func (rd *read) looker(source machine.Getter, room int) gate.Look {
	rd.source = source
	return func(wire.Time) gate.Sight {
		rd.missed, rd.missedHashes = nil, nil
		result, sight := rd.query.Look(rd, room)
		rd.reply = result.Reply
		return sight
	}
}

// GetFromMemory implements machine.Memory, and notes what is missed.
func (rd *read) GetFromMemory(dst, key []byte, hash uint64, limit int) (value []byte, found, known bool) {
	if value, found, known = rd.source(dst, key, hash, limit); !known {
		rd.missed, rd.missedHashes = append(rd.missed, bytes.Clone(key)), append(rd.missedHashes, hash)
	}
	return value, found, known
}
