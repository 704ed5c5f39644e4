package kv

import (
	"errors"
	"fmt"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/dedup"
	"github.com/perchdb/perch/internal/machine"
)

var (
	errTokensFull = fmt.Errorf("%w: this user's share of the memory for ONCE tokens is full", machine.ErrTryAgain)

	errOutgrownForGood = errors.New("ERR the command outgrew its estimate, and had no effect: send it again, under a new token if it had one")
)

// MakeFinal marks a ONCE write whose first copy in the log decides for all. It comes after
// SetKnownTick, and before Owner.Claim. It is for the writes of a strict connection.
//
// The log may turn away any other write, and leave its token unused. The writes behind it on its
// connection have their slots by then, so a copy that ran later would change places with them.
//
// A final write uses its token even if it outgrows its allowance, unless it is deferred with all behind it. Its owner's
// quota is judged by its origin, which can still refuse the writes behind it. So a quota can be overdrawn by the
// writes that are in flight.
func MakeFinal(command []byte) []byte { return prepend(command, formFinal) }

// cutFinal undoes MakeFinal. Neither the command nor what is left of it is empty.
func cutFinal(command []byte) (final bool, rest []byte) {
	if command[0] != formFinal || len(command) == 1 {
		return false, command
	}
	return true, command[1:]
}

// finalReply returns the reply that a write's token is to keep. A watched transaction that has
// outgrown its allowance replies null, and so must its repeats.
func (o *op) finalReply(reply []byte) []byte {
	if o.guarded && o.outgrown() {
		return resp.V3.AppendNull(nil)
	}
	return reply
}

// originRefusal judges a final write by the quota as it stands at its origin.
func (o *op) originRefusal() error {
	if !o.retry.final {
		return nil
	}
	var w dedup.Write
	if o.describeOnce(&w); !o.machine.retries.HasRoom(&w) {
		return errTokensFull
	}
	return nil
}
