package server

import (
	"slices"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/sys/spare"
)

const (
	inputSize = 16 << 10

	// maxInput leaves room for a command's prefixes and framing.
	maxInput = kv.MaxCommandSize + 64<<10

	// An argument of one byte takes perArg in a batch. So a command with more than keptArgs
	// is wide: it must find room in the budget before it is parsed.
	perArg = 72
)

// input is what has been read from a connection and not yet parsed. Its buffer
// grows for a large command, at the server's expense, and shrinks after it.
type input struct {
	buffer     []byte
	start, end int
	parser     resp.Parser
	received   int // bytes, ever

	hasPlainWords bool // a command has come as a line of words

	budget *budget // pays for the buffer beyond inputSize
	wide   int     // what it has paid for the batch's wide command
}

// space is where the next read goes. It is never empty after tidy.
func (in *input) space() []byte { return in.buffer[in.end:] }

func (in *input) grown() bool { return len(in.buffer) > inputSize }

// next appends the next command's arguments, which are valid until tidy. Any
// error but resp.ErrIncomplete is the command's reply.
func (in *input) next(args [][]byte) ([][]byte, error) {
	all, err := in.parse(args, maxInput, kv.ErrTooLarge)
	if err == resp.ErrIncomplete && in.end-in.start == len(in.buffer) && !in.grow() {
		return in.parse(args, len(in.buffer), errNoRoom)
	}
	return all, err
}

// nextWide is like next, after resp.ErrWide. The command is paid for until releaseWide.
func (in *input) nextWide(args [][]byte, mayPay bool) ([][]byte, error) {
	in.parser.MaxArgs = 0
	defer func() { in.parser.MaxArgs = keptArgs }()
	if in.parser.Width <= keptArgs { // it is too large, and only its start is parsed
		return in.next(args)
	}
	cost := min(in.parser.Width*perArg, int(in.budget.limit/2)) // so that the smallest node can take any
	if !mayPay || !in.budget.take(cost) {
		return in.parse(args, 2*keptArgs, errNoRoom) // less than any wide command takes
	}
	in.wide = cost
	return in.next(slices.Grow(args, in.parser.Width))
}

func (in *input) releaseWide() {
	in.budget.add(-in.wide)
	in.wide = 0
}

func (in *input) parse(args [][]byte, limit int, tooLarge error) ([][]byte, error) {
	isInWords, before := in.start < in.end && in.buffer[in.start] != '*' && !in.parser.Skipping(), len(args)
	args, used, err := in.parser.Parse(in.buffer[in.start:in.end], args, limit)
	if isInWords && err == nil && len(args) > before {
		in.hasPlainWords = true
	}
	in.start += used
	if err == resp.ErrTooLarge {
		err = tooLarge
	}
	return args, err
}

func (in *input) grow() bool {
	size := min(2*len(in.buffer), maxInput)
	if !in.budget.take(size - len(in.buffer)) {
		return false
	}
	in.replace(spare.Get(size)[:size])
	return true
}

// replace is for a buffer that no arguments point into.
func (in *input) replace(buffer []byte) {
	defer spare.Put(in.buffer)
	in.moveTo(buffer)
}

func (in *input) moveTo(buffer []byte) {
	in.buffer, in.start, in.end = buffer, 0, copy(buffer, in.buffer[in.start:in.end])
}

// tidy makes room for the next read, and reports whether the buffer has shrunk.
func (in *input) tidy() (shrunk bool) {
	switch {
	case in.grown() && in.end-in.start < inputSize:
		in.release()
		in.replace(make([]byte, inputSize))
		return true
	case in.start > 0:
		in.moveTo(in.buffer)
	}
	return false
}

func (in *input) release() { in.budget.add(inputSize - len(in.buffer)) }
