package kv

import (
	"errors"
	"iter"
	"strconv"

	"github.com/perchdb/perch/internal/api/resp"
)

// ErrNotQueueable is for a command that cannot be part of a transaction.
var ErrNotQueueable = errors.New("ERR Command not allowed inside a transaction")

// A transaction is one command, made of the steps between MULTI and EXEC:
//
//	EXEC 3 DECRBY coins:7 100 3 SADD items:7 sword
//
// Each step follows the number of its words. Its keys are those of all its steps, so
// the protocol needs to know nothing of it. One of reads alone is a read, and as local
// as an MGET. Clients cannot send this form, so it has no row in the table: each step
// has passed through that on its way in.
var (
	readTransaction  = Command{"EXEC", Read, -1, stepKeys, exec}
	writeTransaction = Command{"EXEC", Write, -1, stepKeys, exec}
)

// Queueable reports whether a command can be a step of a transaction.
func (c *Command) Queueable() bool {
	if c == &SetEvents || c == &Forfeit || c == &SettlePops || c.IsGroupChange() {
		return false
	}
	return (c.Kind == Read || c.Kind == Write) && c.Keys != everything && !c.UsesFence()
}

// A Transaction collects steps. The zero value has none.
type Transaction struct {
	args   [][]byte
	size   int
	count  int
	writes bool
}

// Add copies a command that is Queueable and has passed Check.
func (t *Transaction) Add(command *Command, args [][]byte) error {
	if t.args == nil {
		t.args, t.size = append(make([][]byte, 0, 16), []byte(writeTransaction.Name)), len(writeTransaction.Name)
	}
	var digits [20]byte
	count := strconv.AppendInt(digits[:0], int64(len(args)), 10)
	size := len(count) + len(command.Name)
	for _, arg := range args[1:] {
		size += len(arg)
	}
	room := make([]byte, size) // for all the step's words
	add := func(copied int) { t.args, room = append(t.args, room[:copied:copied]), room[copied:] }
	add(copy(room, count))
	add(copy(room, command.Name))
	for _, arg := range args[1:] {
		add(copy(room, arg))
	}
	t.size += size
	t.count++
	t.writes = t.writes || command.Kind == Write
	return checkTotals(len(t.args), t.size)
}

// Len returns the number of steps.
func (t *Transaction) Len() int { return t.count }

// Writes reports whether any step does.
func (t *Transaction) Writes() bool { return t.writes }

// Memory is about what the steps take.
func (t *Transaction) Memory() int {
	const perArg = 32
	return t.size + perArg*len(t.args)
}

// Command returns the transaction as one command. One that depends on watched keys is
// served as a write whatever its steps, since only the log knows about watches.
func (t *Transaction) Command(watching bool) (*Command, [][]byte) {
	args := t.args
	if args == nil {
		args = [][]byte{[]byte(readTransaction.Name)}
	}
	if t.writes || watching {
		return &writeTransaction, args
	}
	return &readTransaction, args
}

// IsTransaction reports whether the command is one that Transaction makes, or an EXECFENCED.
func (c *Command) IsTransaction() bool { return c.Keys == stepKeys }

// cutStep takes the first step off a transaction's arguments.
func cutStep(args [][]byte) (step, rest [][]byte, ok bool) {
	n, ok := resp.ParseInt(args[0])
	if !ok || n < 1 || n >= int64(len(args)) {
		return nil, nil, false
	}
	return args[1 : 1+n], args[1+n:], true
}

// steps visits those of a transaction that has been resolved.
func steps(args [][]byte) iter.Seq2[*Command, [][]byte] {
	return func(yield func(*Command, [][]byte) bool) {
		for rest := stepWords(args); len(rest) > 0; {
			var step [][]byte
			if step, rest, _ = cutStep(rest); !yield(lookupStep(step[0]), step) {
				return
			}
		}
	}
}

func resolveTransaction(args [][]byte) (*Command, error) {
	transaction := &readTransaction
	for rest := args[1:]; len(rest) > 0; {
		step, after, ok := cutStep(rest)
		if !ok {
			return nil, errUnreadable
		}
		command := lookupStep(step[0])
		if command == nil || !command.Queueable() {
			return nil, ErrNotQueueable
		}
		if err := command.Check(step); err != nil {
			return nil, err
		}
		rest = after
		if command.Kind == Write {
			transaction = &writeTransaction
		}
	}
	return transaction, checkSizes(args)
}

func keysOfSteps(args [][]byte) (keys [][]byte) {
	for command, step := range steps(args) {
		keys = append(keys, command.Keys.Of(step)...)
	}
	return keys
}

// exec runs the steps. As in Redis, one that fails does not stop the others. But a
// transaction that runs into a limit has no effect at all.
func exec(c *call) error {
	err := c.stage(runSteps)
	if err != nil && c.op != nil {
		c.op.entry = nil // a consumer would replay it
	}
	return err
}

func runSteps(c *call) error {
	args, hashes := c.args, c.hashes
	notesEffects := c.op != nil && c.op.runsScripts
	count := 0
	for command := range steps(args) {
		count++
		notesEffects = notesEffects || command.Name == "SPOP"
	}
	c.work += workPerStep * count
	c.out = resp.AppendArray(c.out, count)
	for command, step := range steps(args) {
		c.args = step
		c.keys = command.Keys.Of(step)
		c.hashes = hashes[:len(c.keys)]
		hashes = hashes[len(c.keys):]
		start := len(c.out)
		var err error
		if notesEffects && !command.IsEval() {
			err = c.runNoting(command)
		} else {
			err = c.step(command)
		}
		if c.isUndoneBy(err) {
			return err
		}
		if errors.Is(err, errReplySize) && (c.op == nil || !c.op.lax) {
			return err // fail would take the long reply away, and withinLimits would then find nothing wrong
		}
		if err != nil && c.op != nil && c.op.command.IsExecFenced() {
			return err
		}
		if err != nil {
			c.fail(start, err)
		}
		if err := c.withinLimits(); err != nil {
			return err
		}
	}
	return nil
}
