package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/intake"
	"github.com/perchdb/perch/internal/replica/peers"
)

// Backups is what a replica knows of its host's scheduled backups. No method may block.
type Backups interface {
	// MayHaveLocation is false if the host has found nothing of the cluster's at the backups' location.
	MayHaveLocation() bool

	// NoteSkew is called often while the time of day is sure. It is given that time, since the Unix epoch.
	NoteSkew(now time.Duration, skew calendar.Skew)

	// KeptLog returns the last slot that the location's heartbeat names, and the era in which that was chosen.
	// The slot is zero if there is none, or if the host has failed to read it.
	KeptLog() (end wire.Slot, era wire.Tag, hasLooked bool)
}

// measureSkew tells the backups how far the dates of writes can be trusted.
func (r *Replica) measureSkew() {
	if r.cfg.Backups == nil || r.dating.InDoubt(r.now) {
		return
	}
	play := r.calendarPlay()
	skew := r.dating.SkewWithin(play, r.now, 0, 0)
	for _, p := range r.peers.Others() {
		skew = skew.Union(p.Link.Lateness(r.now))
		if p.IsMember() && p.HeardAt() != 0 {
			skew = skew.Union(calendar.LatenessAfter(r.awake.Sub(p.HeardAt())))
		}
		if offset, roundTrip, ok := r.clockOf(p); ok {
			skew = skew.Union(r.dating.SkewWithin(play, r.now, offset, roundTrip))
		}
	}
	r.cfg.Backups.NoteSkew(r.dating.Calendar.Correct(r.now).Wall, skew)
}

// calendarPlay returns how far the voters' time may be from this node's calendar. That is their median only
// if all are read, and are odd in number. Otherwise any voter's clock that is near it may be the right one.
func (r *Replica) calendarPlay() calendar.Skew {
	play, voters, areAllRead := r.dating.SkewOf(r.now, 0, 0), 1, true // Only voters keep backups.
	for _, p := range r.peers.Others() {
		if !p.IsVoter() || p == r.self {
			continue
		}
		voters++
		areAllRead = areAllRead && p.Link.IsRead(r.now)
		if offset, roundTrip, ok := r.clockOf(p); ok {
			play = play.Union(r.dating.SkewOf(r.now, offset, roundTrip))
		}
	}
	if areAllRead && voters%2 == 1 {
		return calendar.Skew{}
	}
	return play
}

// clockOf returns how far a peer's clock seems ahead of this node's, and the length of the exchange that showed it.
func (r *Replica) clockOf(p *peers.Peer) (offset, roundTrip time.Duration, ok bool) {
	if p.IsSilent() {
		return 0, 0, false
	}
	if roundTrip, offset, ok = p.Link.Best(); ok && p.IsVoter() {
		return offset, roundTrip, true
	}
	link, ok := p.LinkTo(r.self.Node)
	return -link.Offset, link.RoundTrip, ok
}

// barrierTimeout outlasts any backlog that admission lets clients build up.
const barrierTimeout = 30 * time.Second

// PassBarrier puts a command that has no effect through the log, for a backup. It calls done once this node has
// settled the command's slot. Every write that was acknowledged before the call is in an earlier one.
//
// No load keeps it out, since backups matter most while writes pour in. Each caller sends one at a time.
func (r *Replica) PassBarrier(command []byte, done func(wire.Slot, error)) {
	r.noticePause()
	if err := r.refusal(); err != nil && !errors.Is(err, intake.ErrOverloaded) {
		done(0, err)
		return
	}
	if !r.answers() { // R21
		done(0, fmt.Errorf("%w: %s", machine.ErrLoading, r.waitingFor()))
		return
	}
	var p *proposal
	answer := func(_ []byte, err error) { done(p.slot, err) }
	p = r.origin.proposeAlone(wire.Write{Command: command}, caller{done: answer, deadline: r.now.Mono + barrierTimeout}, r.now.Mono)
}
