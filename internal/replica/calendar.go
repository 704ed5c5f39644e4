package replica

import (
	"time"

	"github.com/perchdb/perch/internal/health"
	"github.com/perchdb/perch/internal/wire"
)

const (
	// calendarGrace is how long the voters' clocks get to agree: see setCalendar.
	calendarGrace = time.Second

	choreInterval = 250 * time.Millisecond
)

// setCalendar takes the time of day from the voters once a majority agrees on it. Until
// then this node takes no write: by its own clock, it might give a key a deadline that
// has passed. If a majority has been measured for a while and cannot agree, the median has to do.
func (r *Replica) setCalendar() {
	var links []*health.Link
	for _, p := range r.peers {
		if _, _, measured := p.link.Best(); measured && p.member.Voter && !p.silent {
			links = append(links, &p.link)
		}
	}
	measured, majority := len(links), r.chosen.view.Majority()
	if r.isVoter() {
		measured++
	}
	if measured < majority {
		r.life.datedAt = r.awake
		return
	}
	calendar := health.NewCalendar(r.now, links, r.isVoter())
	agreed := r.countVoters(func(p *peer) bool {
		return calendar.Shares(&p.link) || (p == r.self && calendar.Correct(r.now) == r.now)
	})
	if agreed >= majority || r.awake > r.life.datedAt+calendarGrace {
		r.calendar, r.life.datedAt = calendar, r.awake
	}
}

// Calendar is what commands should take their time from.
func (r *Replica) Calendar() health.Calendar { return r.calendar }

// doChores has the leader order what the passing of time calls for, such as expiry.
func (r *Replica) doChores() {
	if !r.life.chores.due(r.awake, choreInterval) || r.calendar == 0 {
		return
	}
	for _, command := range r.cfg.Machine.Chores(r.calendar.Correct(r.now)) {
		if r.leader != nil {
			r.propose(wire.Write{Command: command}, writeTimeout, func([]byte, error) {})
		}
	}
}
