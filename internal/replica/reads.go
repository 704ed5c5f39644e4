package replica

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/intake"
	"github.com/perchdb/perch/internal/replica/peers"
)

const (
	// A read is held at the gate for at most holdTimeout, and then has readTimeout to
	// find an answer elsewhere, of which a responder gets forwardTimeout.
	holdTimeout    = 1400 * time.Millisecond
	readTimeout    = 2 * time.Second
	forwardTimeout = 1200 * time.Millisecond

	mostForwarded = 16 << 10

	// A responder answers on its loop, so it reads only so many keys from its disk for a query, if they have left memory again.
	maxQueryDiskReads = 16
)

var errTooManyReads = fmt.Errorf("%w: too many reads are waiting for other nodes", machine.ErrNoLease)

// reads are those that this node's gate refused. Each goes one hop to the nearest
// responder, and failing that through the log.
type reads struct {
	lastID uint64
	open   map[uint64]*read // forwarded and not answered
	order  []*read          // includes all that are open, oldest first
	logged []*proposal      // may still be unanswered

	// A read's cost is in its reply, which is known too late. So they are bounded by the
	// mean size of recent ones.
	replySize int
}

type read struct {
	id      uint64
	command []byte
	done    machine.Done
	to      *peers.Peer
	since   time.Duration
}

// Read answers a read that the gate refused, or fails with ErrNoLease.
func (r *Replica) Read(command []byte, done machine.Done) {
	r.noticePause()
	if r.life.leftAt != 0 && r.awake >= r.life.leftAt {
		done(nil, fmt.Errorf("%w: it is shutting down", machine.ErrNoLease))
		return
	}
	quote := r.cfg.Machine.Quote(r.cfg.Machine.PrepareRead(command, false))
	if r.readsAreFull(r.intake.ReserveFor(quote.User())) {
		done(nil, errTooManyReads)
		return
	}
	v := r.intakeView()
	step := r.intake.Take(&v, &intake.Command{Quote: quote, Size: (&wire.Write{Command: command}).Size(), IsRead: true, Done: done})
	r.takeStep(&step)
}

func (r *Replica) readsAreFull(times int) bool {
	s, flight := &r.reads, times*r.cfg.Tuning.FlightBytes
	return (len(s.open)+len(s.logged))*s.replySize > 2*flight ||
		len(s.open)+r.intake.WaitingReads().Commands >= times*mostForwarded ||
		r.intake.WaitingReads().Bytes >= flight
}

// forward sends a read that has been admitted to a responder, or through the log.
func (r *Replica) forward(command []byte, since time.Duration, done machine.Done) {
	s := &r.reads
	rd := &read{command: command, done: done, since: since}
	if rd.to = r.responder(command); rd.to == nil {
		r.readThroughLog(rd)
		return
	}
	if s.open == nil {
		s.open = map[uint64]*read{}
	}
	s.lastID++
	rd.id = s.lastID
	s.open[rd.id], s.order = rd, append(s.order, rd)
	r.counters.Forwarded++
	r.send(rd.to, &wire.Query{ID: rd.id, Command: command})
}

// responder returns the nearest peer that should be able to answer a read.
func (r *Replica) responder(command []byte) *peers.Peer {
	if r.phase.IsEmpty() {
		return nil
	}
	footprint := r.cfg.Machine.Parse(command).Footprint()
	if footprint.Writes {
		return nil // It has overdue keys to end.
	}
	keys := footprint.Keys
	responds := func(p *peers.Peer) bool {
		return p.Is(wire.Leased) &&
			!slices.ContainsFunc(keys, func(key []byte) bool { return !r.chosen.view.Audience(key).Includes(p.Node) })
	}
	if len(keys) > 1 && responds(r.self) {
		return nil // its keys were never all still here, and would not be there
	}
	return r.peers.Nearest(responds)
}

// mostLogged bounds the reads that are on their way through the log. Each takes a slot.
const mostLogged = 16 << 10

// readThroughLog orders the read like a write.
func (r *Replica) readThroughLog(rd *read) {
	crowded := len(r.reads.logged) >= mostLogged || !r.intake.HasRoomForLoggedRead(r.awake, r.now.Mono, r.stuckWrite())
	if crowded && !r.intake.IsLight(r.cfg.Machine.Quote(rd.command).User()) {
		rd.done(nil, errTooManyReads)
		return
	}
	if r.intake.Room() != machine.Ample {
		quote := r.cfg.Machine.Quote(bytes.Clone(rd.command)) // A message may have it.
		if r.intake.LacksRoom(quote.NeedsRoom()) {
			rd.done(nil, machine.ErrDisksFull)
			return
		}
		quote.FitTo(r.intake.Room())
		rd.command = quote.Bytes()
	}
	done := func(reply []byte, err error) {
		if bytes.Equal(reply, machine.ReplyOverdue) && r.now.Mono < rd.since+readTimeout {
			rd.command = r.cfg.Machine.PrepareRead(rd.command, true)
			r.applier.Tell(func() { r.readThroughLog(rd) })
			return
		}
		if err != nil {
			err = fmt.Errorf("%w, and reached no node that can: %s", machine.ErrNoLease, r.waitingFor())
		}
		r.reads.finish(rd, reply, err)
	}
	if !r.answers() { // R21: the reply would come from this node's own state
		done(nil, machine.ErrLoading)
		return
	}
	p := r.propose(wire.Write{Command: r.cfg.Machine.GatherInputs(rd.command, machine.Thorough).Command}, rd.since+readTimeout-r.now.Mono, done)
	if p != nil {
		r.reads.logged = append(r.reads.logged, p)
		r.counters.ReadsLogged++
		r.intake.PaceLoggedRead(r.now.Mono, rd.command)
	}
}

// onQuery answers a peer's read exactly as it would a client's, but from this
// node's own state alone. If the read is held, the applier looks for it.
func (r *Replica) onQuery(from *peers.Peer, q *wire.Query) {
	answer := &wire.Answer{Asker: from.Incarnation, ID: q.ID, Refused: true}
	op := r.cfg.Machine.Parse(q.Command)
	f := op.Footprint()
	if f.Writes || len(f.Keys) == 0 || from.Cluster() != r.cluster {
		r.send(from, answer)
		return
	}
	r.preloader.Await(r.now.Mono, op, func(isLoaded bool) {
		if isLoaded && from.Cluster() == r.cluster {
			answerQuery(r, from, op, answer)
		} else {
			r.send(from, answer)
		}
	})
}

// answerQuery takes an answer that is a refusal so far.
func answerQuery(r *Replica, from *peers.Peer, op machine.Op, answer *wire.Answer) {
	f := op.Footprint()
	if len(f.Keys) > maxQueryDiskReads && r.cfg.Hints != nil && !r.cfg.Hints.InMemory(f.Keys, f.Hashes) {
		r.send(from, answer) // through the log, its keys are loaded a few at a time
		return
	}
	var reply []byte
	ticket := r.cfg.Gate.Ticket(r.cfg.Clock(), f.Keys)
	look := func(wire.Time) gate.Sight { // It goes by the date of its arrival at its origin.
		result, sight := op.Query()
		reply = result.Reply
		return sight
	}
	r.cfg.Gate.Hold(ticket, f.Keys, look, func(answered bool) {
		if answered && reply != nil { // Otherwise it needs a script that this node lacks.
			answer.Reply, answer.Refused = reply, false
		}
		r.applier.Tell(func() { r.send(from, answer) })
	})
}

func (r *Replica) onAnswer(a *wire.Answer) {
	rd := r.reads.open[a.ID]
	if rd == nil || a.Asker != r.self.Incarnation {
		return
	}
	delete(r.reads.open, a.ID)
	if a.Refused {
		r.readThroughLog(rd)
		return
	}
	r.reads.finish(rd, a.Reply, nil)
}

func (s *reads) finish(rd *read, reply []byte, err error) {
	const recent = 128
	if err == nil {
		s.replySize += (len(reply) - s.replySize) / recent
	}
	rd.done(reply, err)
}

func (r *Replica) expireReads() {
	s := &r.reads
	order, logged := s.order, s.logged
	s.order, s.logged = nil, nil // an answer may bring more reads
	for _, rd := range order {
		switch {
		case s.open[rd.id] == nil:
		case rd.to.IsSilent() || r.now.Mono > rd.since+forwardTimeout:
			delete(s.open, rd.id)
			r.readThroughLog(rd)
		default:
			s.order = append(s.order, rd)
		}
	}
	for _, p := range logged {
		if r.monitor.IsCutOff() {
			p.answerAll(errCutOff)
		} else if p.owesAnswers() {
			s.logged = append(s.logged, p)
		}
	}
	if r.monitor.IsCutOff() {
		r.cfg.Gate.Expire(r.now.Mono)
	} else {
		r.cfg.Gate.Expire(r.now.Mono - holdTimeout)
	}
}
