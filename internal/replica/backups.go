package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Backups is what a replica knows of its host's scheduled backups. No method may block.
type Backups interface {
	// MayHaveLocation is false if the host has found nothing of the cluster's at the backups' location.
	MayHaveLocation() bool

	// NoteSkew is called often while the time of day is sure. It is given that time, since the Unix epoch.
	NoteSkew(now time.Duration, skew calendar.Skew)
}

// measureSkew tells the backups how far the dates of writes can be trusted.
func (r *Replica) measureSkew() {
	if r.cfg.Backups == nil || r.dating.InDoubt(r.now) {
		return
	}
	skew := r.dating.SkewOf(r.now, 0, 0)
	for _, p := range r.peers {
		skew = skew.Union(p.link.Lateness(r.now))
		if p.member.Node != "" && p.heard != 0 {
			skew = skew.Union(calendar.LatenessAfter(r.awake - p.heard))
		}
		if p.silent {
			continue
		}
		if roundTrip, offset, ok := p.link.Best(); ok && p.member.Voter {
			skew = skew.Union(r.dating.SkewOf(r.now, offset, roundTrip))
		} else if link, ok := p.linkTo(r.self.Node); ok {
			skew = skew.Union(r.dating.SkewOf(r.now, -link.Offset, link.RoundTrip))
		}
	}
	r.cfg.Backups.NoteSkew(r.dating.Calendar.Correct(r.now).Wall, skew)
}

// barrierTimeout outlasts any backlog that admission lets clients build up.
const barrierTimeout = 30 * time.Second

// PassBarrier puts a command that has no effect through the log, for a backup. It calls done once this node has
// settled the command's slot. Every write that was acknowledged before the call is in an earlier one.
//
// No load keeps it out, since backups matter most while writes pour in. Each caller sends one at a time.
func (r *Replica) PassBarrier(command []byte, done func(wire.Slot, error)) {
	r.noticePause()
	if err := r.refusal(); err != nil && !errors.Is(err, errOverloaded) {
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
