package replica

import (
	"cmp"
	"fmt"
	"time"

	"github.com/perchdb/perch/internal/health"
	"github.com/perchdb/perch/internal/wire"
)

const (
	choreInterval = 250 * time.Millisecond

	// sureFor keeps a node that wakes from a long pause from going by what it knew before.
	sureFor = 2 * time.Second
)

// ErrClocksInDoubt is for a write that would give a key a deadline: see Dating.
var ErrClocksInDoubt = fmt.Errorf("%w: too few of the voters' clocks are seen to agree to give a key a lifetime", ErrTryAgain)

// Dating is what a node knows of the time of day.
type Dating struct {
	Calendar  health.Calendar // what commands take their time from
	SureUntil time.Duration   // on the monotonic clock; zero if it was in doubt when set
}

// InDoubt reports whether the calendar is only a guess. No key is then given a deadline, or ended.
func (d Dating) InDoubt(now wire.Time) bool { return now.Mono >= d.SureUntil }

// Date returns the time as the log takes it. The wall time is zero while it is in doubt.
func (d Dating) Date(now wire.Time) wire.Time {
	if d.InDoubt(now) {
		return wire.Time{Mono: now.Mono}
	}
	return d.Calendar.Correct(now)
}

// Dating returns the part of the status that each command needs.
func (r *Replica) Dating() Dating { return r.dating }

// setCalendar takes the time of day from the voters' clocks.
func (r *Replica) setCalendar() {
	var links []*health.Link
	for _, p := range r.peers {
		if p.member.Voter {
			links = append(links, &p.link)
		}
	}
	calendar, sure := health.NewCalendar(r.now, links, r.isVoter())
	r.dating = Dating{Calendar: cmp.Or(calendar, r.dating.Calendar)}
	if sure {
		r.dating.SureUntil = r.now.Mono + sureFor
	}
}

// doChores has the leader order what the passing of time calls for, such as expiry.
func (r *Replica) doChores() {
	if !r.life.chores.due(r.awake, cmp.Or(r.cfg.Tuning.ChoreInterval, choreInterval)) {
		return
	}
	date := r.dating.Date(r.now)
	if r.origin.choreBytes > maxChoreBytes {
		date.Wall = 0 // so no more keys fall due until these have expired
	}
	for _, command := range r.cfg.Machine.Chores(date) {
		if r.leader != nil {
			r.proposeChore(command)
		}
	}
}

// proposeChore awaits no answer. Otherwise a tick that met a takeover would count as an
// overdue write, and an idle node would refuse the next burst from its clients.
func (r *Replica) proposeChore(command []byte) {
	if p := r.propose(wire.Write{Command: command}, writeTimeout, func([]byte, error) {}); p != nil {
		p.done = nil
		p.chore = true
		r.origin.choreBytes += p.write.Size()
	}
}

// LeastTokenMemory returns the smallest Config.TokenMemory among the members that this node
// has heard from. Every node keeps every token, so the leader's ticks state that as the limit.
func (r *Replica) LeastTokenMemory() int64 {
	least := r.cfg.TokenMemory
	for _, p := range r.peers {
		if p.member.Node != "" && p.survey.TokenMemory > 0 {
			least = min(least, p.survey.TokenMemory)
		}
	}
	return least
}
