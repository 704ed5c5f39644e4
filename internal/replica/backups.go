package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/intake"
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
	if dating := r.clocks.Dating(); r.cfg.Backups != nil && !dating.InDoubt(r.now) {
		r.cfg.Backups.NoteSkew(dating.Calendar.Correct(r.now).Wall, r.clocks.Skew(r.now, r.awake))
	}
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
