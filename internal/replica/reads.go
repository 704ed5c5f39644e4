package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/policy/admission"
	"github.com/perchdb/perch/internal/protocol/forward"
	"github.com/perchdb/perch/internal/wire"
)

const (
	// A read is held at the gate for at most holdTimeout, and then has readTimeout to
	// find an answer elsewhere, of which responders get forward.Timeout.
	holdTimeout = 1400 * time.Millisecond
	readTimeout = 2 * time.Second

	maxWaitingReads = 16 << 10
)

var errTooManyReads = fmt.Errorf("%w: too many reads are waiting for other nodes", ErrNoLease)

// reads are those that this node's gate refused, and that no responder answered in its
// place. They go through the log.
type reads struct {
	logged []*proposal // may still be unanswered

	// A read's cost is in its reply, which is known too late. So they are bounded by the
	// mean size of recent ones.
	replySize int
}

// Read answers such a read, or fails with ErrNoLease. It has waited so long for responders.
func (r *Replica) Read(command []byte, waited time.Duration, done Done) {
	if r.life.leftAt != 0 && r.awake >= r.life.leftAt {
		done(nil, fmt.Errorf("%w: it is shutting down", ErrNoLease))
		return
	}
	quote := r.cfg.Machine.Quote(command)
	if r.readsAreFull(r.reserveFor(quote.User())) {
		done(nil, errTooManyReads)
		return
	}
	deadline := r.now.Mono + readTimeout - waited
	r.take(&ticket{quote: quote, size: (&wire.Write{Command: command}).Size(), read: true, done: done, deadline: deadline})
}

// reserveFor returns how many times the usual bounds apply to a user.
func (r *Replica) reserveFor(user admission.User) int {
	if r.intake.accounts.IsLight(user) {
		return lightReserve
	}
	return 1
}

func (r *Replica) readsAreFull(times int) bool {
	s, flight := &r.reads, times*r.cfg.Tuning.FlightBytes
	return len(s.logged)*s.replySize > 2*flight ||
		r.intake.count >= times*maxWaitingReads ||
		r.intake.bytes >= flight
}

// readThroughLog orders the read like a write. It takes half the origin's room at
// most, so that reads cannot crowd writes out.
func (r *Replica) readThroughLog(command []byte, deadline time.Duration, done Done) {
	crowded := r.origin.count >= mostWrites/2 || !r.admits() || r.atCapacity(1)
	if crowded && !r.Spares(command) {
		done(nil, errTooManyReads)
		return
	}
	p := r.propose(wire.Write{Command: command}, deadline-r.now.Mono, func(reply []byte, err error) {
		if err != nil {
			done(nil, fmt.Errorf("%w, and reached no node that can: %s", ErrNoLease, r.waitingFor()))
			return
		}
		const recent = 128
		r.reads.replySize += (len(reply) - r.reads.replySize) / recent
		done(reply, nil)
	})
	if p != nil {
		r.reads.logged = append(r.reads.logged, p)
		r.counters.ReadsLogged++
	}
}

// routes says which peers are worth asking for a read.
func (r *Replica) routes() *forward.Routes {
	if r.empty() {
		return &forward.Routes{}
	}
	routes := &forward.Routes{Cluster: r.cluster, View: r.chosen.view, Detours: map[wire.NodeID]wire.NodeID{}}
	routes.Guarded = r.permit.wanting && r.fencing.choice.Guarded()
	distances := map[wire.NodeID]time.Duration{}
	for _, p := range r.peers {
		if p.via() != "" {
			routes.Detours[p.Node] = p.via()
		}
		if !p.silent && p.is(wire.Leased) && p.member.Node != "" {
			routes.Holders = append(routes.Holders, p.member)
			distances[p.Node] = r.roundTrip(r.self, p)
		}
	}
	slices.SortStableFunc(routes.Holders, func(a, b wire.Member) int { return cmp.Compare(distances[a.Node], distances[b.Node]) })
	return routes
}

func (r *Replica) expireReads() {
	r.cfg.Forwarder.Review(r.routes(), r.awake)
	s := &r.reads
	logged := s.logged
	s.logged = nil // an answer may bring more reads
	for _, p := range logged {
		if r.life.cutOff {
			p.answer(nil, errCutOff)
		} else if p.done != nil {
			s.logged = append(s.logged, p)
		}
	}
	if r.life.cutOff || r.backlog.outrun {
		r.cfg.Gate.Expire(r.now.Mono)
	} else {
		r.cfg.Gate.Expire(r.now.Mono - holdTimeout)
	}
}
