package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/batching"
	"github.com/perchdb/perch/internal/protocol/batch"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/intake"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/replica/pressure"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	writeTimeout = intake.WriteTimeout

	defaultFlightBytes = 16 << 20

	// choreWindow is about 50,000 keys that may always be on their way to expire.
	choreWindow = 2 << 20

	// batchBytes is about the most that one message carries.
	batchBytes = 256 << 10

	probeInterval = 25 * time.Millisecond
)

var (
	errCutOff    = fmt.Errorf("%w: this node cannot reach a majority of voters", machine.ErrTryAgain)
	errTimedOut  = fmt.Errorf("%w: it was not released in time", machine.ErrUnknown)
	errOvertaken = fmt.Errorf("%w: this node caught up by a snapshot", machine.ErrUnknown)
)

// origin sees this node's own writes into the log.
//
// It numbers them, and the log applies them once and in that order whatever is
// lost or repeated on the way. So it can resend freely, and must go on resending
// a write even after giving up on its answer, or none behind it could apply.
type origin struct {
	self     wire.Incarnation
	levels   *wire.Levels // as of the last slot chosen
	lastSeq  uint64
	unchosen []*proposal // consecutive, and ending at lastSeq
	sent     int         // how many of those went to the present leader
	sentTo   wire.NodeID

	waiting []*proposal // includes all that owe an answer

	// suspended has each connection whose commands the log is deferring, with the number of the write that began that.
	suspended map[uint64]uint64
	resumedBy uint64 // the last write to resume one that has run, or whose time is up

	lingering []*lingering // in log order

	// forming is the batch that clients' commands join, or nil. It gets its number when it is sealed.
	forming *proposal
	builder batch.Builder
	callers []caller         // room for its callers, until their number is known
	widest  *roster.Audience // of the commands since endBatch: see widen

	pace     *batching.Pace
	sealedAt time.Duration // when a round last ended a batch

	held heldWrites // takes the place of that batch while this node sends notices

	flight     pressure.Flight
	choreBytes int // of the chores in that

	probes    awake.Timer
	rewoundAt awake.Time
}

func (r *Replica) propose(w wire.Write, timeout time.Duration, done machine.Done) *proposal {
	if err := r.refusal(); err != nil {
		done(nil, err)
		return nil
	}
	c := caller{done: done, deadline: r.now.Mono + timeout}
	if p := holdChore(r, w, c); p != nil {
		return p
	}
	return r.origin.proposeAlone(w, c, r.now.Mono)
}

// sendWrites sends the leader the writes that it has not had, and now and then a
// probe behind them.
func (r *Replica) sendWrites() {
	if !r.hasLeader() {
		return
	}
	o, to := &r.origin, r.addressee()
	if to.Node != o.sentTo {
		o.sentTo = to.Node
		o.rewind(r.awake)
	}
	for o.hasUnsent() {
		var writes []wire.Write
		for size := 0; o.hasUnsent() && size < batchBytes; o.sent++ {
			w := &o.unchosen[o.sent].write
			writes, size = append(writes, *w), size+w.Size()
		}
		r.send(to, &wire.Submit{Writes: writes})
	}
	if (r.self.IsVoter() || len(o.unchosen) > 0) && o.probes.Due(r.awake, probeInterval) {
		r.send(to, &wire.Submit{Probe: &wire.Probe{At: r.awake, Sent: o.lastSeq}})
	}
}

// leastWriteTime is how long distance makes one of this node's writes take, even if it needs no responder.
func leastWriteTime(r *Replica) time.Duration {
	leader := r.peers.Get(r.lead.Leader.Node)
	if leader == nil {
		return r.peers.MajorityRoundTrip()
	}
	toLeader := r.peers.RoundTripTo(leader)
	return r.peers.NearestMajority(func(voter *peers.Peer) time.Duration {
		return (toLeader + r.peers.RoundTrip(leader, voter) + r.peers.RoundTripTo(voter)) / 2
	})
}

// addressee returns the leader, if any, or the backup that the voters are about to move to. A
// reader with no voter near would hear of the new ballot a whole trip after it could
// foresee it, and so would a voter with several dead links. A wrong guess costs a resend.
func (r *Replica) addressee() *peers.Peer {
	if !r.self.IsVoter() {
		if backup, _ := r.monitor.WantedLeader(r.monitorView(), wire.HasJoined); backup != nil {
			return backup
		}
	} else if r.adviser.Misses() {
		if backup := r.peers.Get(r.adviser.Foreseen(r.electorate())); backup != nil {
			return backup
		}
	}
	if !r.hasLeader() {
		return nil
	}
	return r.peers.GetOrAdd(r.lead.Leader.Node)
}

// onEcho learns that the leader is making progress, and whether it has missed
// any of this node's writes.
func (r *Replica) onEcho(e *wire.Echo) {
	if e.Origin != r.self.Incarnation || e.Lead.Compare(r.lead) != 0 {
		return
	}
	if e.Unpromised {
		r.takeover.unpromised(e.Probe.At)
		return
	}
	r.adviser.NoteEcho(e.Probe.At)
	if o := &r.origin; e.Ordered < e.Probe.Sent && e.Probe.At > o.rewoundAt {
		o.rewind(r.awake)
		if len(o.unchosen) > 0 && e.Ordered >= o.unchosen[0].write.Seq {
			o.sent = int(min(e.Ordered, o.lastSeq)-o.unchosen[0].write.Seq) + 1
		}
	}
}

func (o *origin) hasUnsent() bool { return o.sent < len(o.unchosen) }

// rewind has everything that is not yet chosen sent again.
func (o *origin) rewind(now awake.Time) {
	o.sent, o.rewoundAt, o.probes = 0, now, awake.Timer{}
}

// chosen returns the proposal that has just been chosen in sequence, or nil if this
// node made none such.
func (o *origin) chosen(seq uint64) *proposal {
	if len(o.unchosen) == 0 || o.unchosen[0].write.Seq != seq {
		return nil
	}
	p := o.unchosen[0]
	o.unchosen[0], o.unchosen = nil, o.unchosen[1:]
	o.sent = max(o.sent-1, 0)
	return p
}

func (o *origin) suspend(connection uint64, deferred *proposal) {
	if o.levels.Active < version.Shares { // The log may forget the connection, if this node is cut off for minutes.
		return
	}
	if deferred.write.Seq < o.resumedBy { // That is still on its way, and the writes behind it may run.
		return
	}
	if o.suspended == nil {
		o.suspended = map[uint64]uint64{}
	}
	o.suspended[connection] = deferred.write.Seq
}

func (o *origin) resume(connection uint64, by *proposal) {
	delete(o.suspended, connection)
	o.resumedBy = max(o.resumedBy, by.write.Seq)
}

// failure turns an unknown fate into a refusal if the log is sure to defer the command. The one ahead
// of it may have been refused by now, and a client that sends its pipeline again must know that nothing behind that runs.
func (o *origin) failure(p *proposal, command int, err error) error {
	if since, isSuspended := o.suspended[p.callers[command].connection]; err != nil && isSuspended && p.write.Seq > since {
		return intake.ErrBehindLost
	}
	return err
}

// skipThrough gives up on the writes that a snapshot includes.
func (o *origin) skipThrough(seq uint64) {
	for len(o.unchosen) > 0 && o.unchosen[0].write.Seq <= seq {
		o.finish(o.chosen(o.unchosen[0].write.Seq), nil, errOvertaken)
	}
}

func (r *Replica) expireWrites() {
	o := &r.origin
	waiting := o.waiting
	o.waiting = make([]*proposal, 0, len(waiting)) // an answer may submit more
	removed := errors.Is(r.out.Halt, ErrRemoved)   // it will hear no more of them
	for _, p := range waiting {
		if removed {
			p.answerAll(errTimedOut)
		}
		o.expire(p, r.now.Mono)
		if p.owesAnswers() {
			o.waiting = append(o.waiting, p)
		}
	}
	for _, l := range o.lingering {
		if r.now.Mono >= l.own.deadline && !r.tracker.IsProved(l.slot) {
			l.expire(r.now.Mono)
		}
	}
}
