package server

import (
	"errors"
	"fmt"
	"runtime"
	"sync"

	"github.com/perchdb/perch/internal/data/kv"
	lua "github.com/perchdb/perch/internal/data/script"
	"github.com/perchdb/perch/internal/sys/access"
)

// A source of up to quickSource bytes is compiled in well under a millisecond, and waits for no turn.
const quickSource = 1 << 10

// prepareScript does an origin's part for an EVAL or a SCRIPT that its user may give. Only a guest can fail to.
func (c *conn) prepareScript(r *request) (prepared bool) {
	machine := c.server.options.Machine
	if source, isNew := machine.NewSource(r.command, r.args); isNew {
		if len(source) > quickSource && c.hurried {
			return false
		}
		err := c.compile(source)
		if _, isLimit := errors.AsType[lua.LimitError](err); isLimit {
			r.err = err // This spoils a transaction, whose other steps count on the script.
			return true
		}
		if err != nil {
			// This does not spoil a transaction, since Redis finds it only at the EXEC.
			r.local = &localCommand{name: r.command.Name, run: func(c *conn, _ [][]byte) { c.fail(err) }}
			r.command = nil
			return true
		}
	}
	r.user = c.user
	if r.once && !r.tagged { // Its client may count on its being refused along with the writes before it.
		return true
	}
	if machine.HasNoWrites(r.command, r.args) {
		c.makeReadOnly(r)
	}
	return true
}

func (c *conn) makeReadOnly(r *request) {
	r.command = r.command.ReadOnlyForm()
	r.args[0] = []byte(r.command.Name)
	c.batch.addKeys(r)
}

// takesAtReplica reports whether the replica port takes a command whose kind is Write. As at
// a replica of Redis, scripts may be loaded there, and may run for as long as they do not write.
func (c *conn) takesAtReplica(r *request) bool {
	if r.command.IsEval() {
		c.makeReadOnly(r)
	}
	return r.command.IsEvalOrScript() && !r.command.FlushesScripts(r.args)
}

// scriptTurns leaves half the processors to other work.
func scriptTurns() int { return max(runtime.GOMAXPROCS(0)/2, 1) }

// scriptTurn waits for a turn at compiling a source, or at a read-only script that is too long for
// a connection's own reader. end may be called twice.
//
// There are as many builders as memory allows. If each ran a script for ten milliseconds, any other
// client would wait for a processor behind all of them.
func (c *conn) scriptTurn() (end func()) { return sync.OnceFunc(c.takeTurn(c.server.scripting).End) }

func (c *conn) compile(source string) error {
	if len(source) > quickSource {
		defer c.scriptTurn()()
	}
	defer c.order.ForgetTime()
	return c.server.options.Machine.Compile(source)
}

// permitScript asks what Redis does: EVAL needs the right to write all its declared keys, and EVAL_RO to read them.
// Any other key is checked when the script touches it.
func (c *conn) permitScript(command *kv.Command, args [][]byte) error {
	right := access.Read
	switch {
	case command.FlushesScripts(args):
		return c.permitEverywhere(access.Write, "script|flush")
	case command.IsEval() && command.Kind == kv.Write:
		right = access.Write
	}
	if command.IsEval() {
		if err := c.permitKeys(right, kv.DeclaredKeys(args)); err != nil {
			return err
		}
	}
	if !c.user.MaySome(right) {
		return fmt.Errorf("NOPERM User %s has no permissions to %v any key, and so none to use scripts", c.user.Name, right)
	}
	return nil
}

// retryOutgrown sends a script to the log again, with the largest allowance, if that changes no order.
// Its first copy had no effect, and has left its token unused.
func (c *conn) retryOutgrown(p *pending) (retried bool) {
	alone := p.tagged || c.pending == 1
	if p.inFull || !alone || !kv.Outgrown(p.reply) || p.isTooLate() {
		return false
	}
	p.reply = nil
	p.inFull = true
	c.submit(p, c.guarded(p))
	return true
}

// meter is the last thing done to a command that goes through the log.
func (p *pending) meter(command []byte) []byte {
	ready := p.metered
	p.metered = nil // The backend writes an allowance into it.
	if p.inFull {
		return p.owner.MeterInFull(command)
	}
	if ready != nil && len(command) == len(p.encoded) { // A guard makes it longer.
		return ready
	}
	return p.owner.Meter(command)
}
