package kv

import (
	"errors"

	"github.com/perchdb/perch/internal/protocol/once"
)

// Forfeit settles a write that is in doubt, without running it: see once.Forfeited. It has no row in the
// table, since it makes sense only under that write's ONCE prefix, and not in a transaction or a script.
var Forfeit = Command{forfeitName, Write, 1, noKeys, forfeit}

const forfeitName = "FORFEIT"

var errForfeited = errors.New(once.Forfeited + ": the write had no effect, and its token is used up; send it again under a new one")

func forfeit(c *call) error {
	c.op.entry = nil
	return errForfeited
}
