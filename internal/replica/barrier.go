package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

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
