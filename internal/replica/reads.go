package replica

import (
	"bytes"
	"fmt"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/intake"
)

const (
	// A read is held at the gate for at most holdTimeout, and then has readTimeout to find an answer elsewhere.
	holdTimeout = 1400 * time.Millisecond
	readTimeout = 2 * time.Second

	// mostLogged bounds the reads that wait for the log, and those on their way through it. Each takes a slot.
	mostLogged = 16 << 10
)

var errTooManyReads = fmt.Errorf("%w: too many reads are waiting for other nodes", machine.ErrNoLease)

// reads are those that neither this node's gate nor package forward could answer. They go through the log.
type reads struct {
	logged []*proposal // may still be unanswered

	// A read's cost is in its reply, which is known too late. So they are bounded by the
	// mean size of recent ones.
	replySize int
}

type read struct {
	command  []byte
	done     machine.Done
	deadline time.Duration
}

// Read answers a read by way of the log, or fails with ErrNoLease. The time that it has already waited counts against it.
func (r *Replica) Read(command []byte, waited time.Duration, done machine.Done) {
	r.noticePause()
	if r.life.leftAt != 0 && r.awake >= r.life.leftAt {
		done(nil, fmt.Errorf("%w: it is shutting down", machine.ErrNoLease))
		return
	}
	quote := r.cfg.Machine.Quote(r.cfg.Machine.PrepareRead(command, false))
	if r.reads.areFull(r.intake, quote.User(), r.cfg.Tuning.FlightBytes) {
		done(nil, errTooManyReads)
		return
	}
	v := r.intakeView()
	c := intake.Command{Quote: quote, Size: wire.CommandSize(len(command)), IsRead: true, Done: done, Deadline: r.now.Mono + readTimeout - waited}
	step := r.intake.Take(&v, &c)
	r.takeStep(&step)
}

func (s *reads) areFull(in *intake.Intake, user machine.User, flightBytes int) bool {
	times, waiting := in.ReserveFor(user), in.WaitingReads()
	flight := times * flightBytes
	return len(s.logged)*s.replySize > 2*flight || waiting.Commands >= times*mostLogged || waiting.Bytes >= flight
}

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
		if bytes.Equal(reply, machine.ReplyOverdue) && r.now.Mono < rd.deadline {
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
	p := r.propose(wire.Write{Command: r.cfg.Machine.GatherInputs(rd.command, machine.Thorough).Command}, rd.deadline-r.now.Mono, done)
	if p != nil {
		r.reads.logged = append(r.reads.logged, p)
		r.counters.ReadsLogged++
		r.intake.PaceLoggedRead(r.now.Mono, rd.command)
	}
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
	logged := s.logged
	s.logged = nil // an answer may bring more reads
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
