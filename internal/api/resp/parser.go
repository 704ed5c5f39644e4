package resp

import (
	"bytes"
	"errors"
	"math"
)

var (
	// ErrIncomplete means that more input is needed.
	ErrIncomplete = errors.New("incomplete command")

	// ErrTooLarge means that a command is over the limit. The parser skips the
	// rest of it, so the connection can go on.
	ErrTooLarge = errors.New("command too large")

	// ErrWide means that the next command has more arguments than Parser.MaxArgs. No
	// input has been used, so the caller can make room and parse it again.
	ErrWide = errors.New("command has many arguments")
)

// A ProtocolError means that the input is not commands, and that there is no
// telling where the next one starts. Its text is the last reply for the client.
type ProtocolError string

func (e ProtocolError) Error() string { return "ERR Protocol error: " + string(e) }

const (
	errArrayLength ProtocolError = "invalid multibulk length"
	errBulkLength  ProtocolError = "invalid bulk length"
	errNotBulk     ProtocolError = "expected '$' before an argument"
	errBulkEnd     ProtocolError = "an argument is longer than its length says"
)

// maxDigits keeps a length far from overflowing.
const maxDigits = 12

// A Parser finds the commands in one connection's input, which the caller keeps.
//
// A command that has arrived whole is parsed in one pass, and its arguments
// point into the input. For one that arrives in pieces the parser remembers how
// far it has checked, so a slow sender costs no more than a quick one. No length
// that a client claims is ever allocated. The zero value is ready for use.
type Parser struct {
	// MaxArgs, if set, is how many arguments a command may have without ErrWide. After
	// that error, Width is at least how many the command has.
	MaxArgs, Width int

	// A command that has arrived in part is sound up to the offset checked, where
	// missing arguments are still to come.
	checked, missing int

	// What is left of an oversized command: so many bytes, then so many arguments.
	skipBytes, skipArgs int
}

// Skipping reports whether the rest of an oversized command is yet to come.
func (p *Parser) Skipping() bool { return p.skipArgs > 0 || p.skipBytes > 0 }

// Parse appends the arguments of the first command in input to args, and says how
// many bytes it has used, whatever the error. The next call's input must start
// with the rest. An empty command uses bytes and appends nothing.
//
// A command may take up to limit bytes of input, so ErrIncomplete never comes
// with that many unused. With ErrTooLarge come the arguments within the limit.
func (p *Parser) Parse(input []byte, args [][]byte, limit int) (_ [][]byte, used int, err error) {
	switch {
	case len(input) == 0:
		return args, 0, ErrIncomplete
	case p.Skipping():
		used, err = p.skip(input)
		return args, used, err
	case input[0] != '*':
		return p.inline(input, args, min(limit, maxInline))
	case p.missing > 0:
		if p.checked, p.missing, err = bulks(input, p.checked, p.missing, limit, nil); err == ErrIncomplete {
			return args, 0, err
		}
		p.missing = 0
	}
	return p.array(input, args, limit)
}

func (p *Parser) array(input []byte, args [][]byte, limit int) ([][]byte, int, error) {
	count, at, err := length(input, 0, errArrayLength)
	if err != nil {
		return args, 0, err
	}
	if count > math.MaxInt32 {
		return args, 0, errArrayLength
	}
	if p.MaxArgs > 0 && count > p.MaxArgs {
		return args, 0, p.checkWide(input, at, count, limit)
	}
	all := args
	at, missing, err := bulks(input, at, count, limit, &all)
	switch err {
	case nil:
		return all, at, nil
	case ErrTooLarge:
		p.skipArgs = missing
		return all, at, err
	case ErrIncomplete:
		p.checked, p.missing = at, missing
	}
	return args, 0, err
}

// checkWide returns ErrWide once no more of a command is to be waited for.
func (p *Parser) checkWide(input []byte, at, count, limit int) error {
	at, missing, err := bulks(input, at, count, limit, nil)
	switch err {
	case nil, ErrTooLarge:
		p.Width = count - missing
		return ErrWide
	case ErrIncomplete:
		p.checked = at
		p.missing = missing
	}
	return err
}

// bulks passes over count arguments from an offset, collecting them unless args
// is nil. It returns where it stopped and how many were left.
func bulks(input []byte, at, count, limit int, args *[][]byte) (_, left int, err error) {
	for ; count > 0; count-- {
		size, start, err := bulkLength(input, at)
		end := start + size
		switch {
		case err == ErrIncomplete && len(input) >= limit, err == nil && end+2 > limit:
			return at, count, ErrTooLarge
		case err != nil:
			return at, count, err
		case end+2 > len(input):
			return at, count, ErrIncomplete
		case input[end] != '\r' || input[end+1] != '\n':
			return at, count, errBulkEnd
		}
		if args != nil {
			*args = append(*args, input[start:end:end])
		}
		at = end + 2
	}
	return at, 0, nil
}

func bulkLength(input []byte, at int) (size, start int, err error) {
	if at < len(input) && input[at] != '$' {
		return 0, 0, errNotBulk
	}
	return length(input, at, errBulkLength)
}

// length reads the line at an offset: a type byte and a number.
func length(input []byte, at int, invalid error) (n, next int, err error) {
	i := at + 1
	for ; i < len(input) && input[i]-'0' <= 9; i++ {
		if i-at > maxDigits {
			return 0, 0, invalid
		}
		n = 10*n + int(input[i]-'0')
	}
	switch {
	case i+2 <= len(input) && i > at+1 && input[i] == '\r' && input[i+1] == '\n':
		return n, i + 2, nil
	case i >= len(input), i+1 == len(input) && input[i] == '\r':
		return 0, 0, ErrIncomplete
	}
	return 0, 0, invalid
}

func (p *Parser) skip(input []byte) (used int, err error) {
	for {
		n := min(p.skipBytes, len(input)-used)
		used, p.skipBytes = used+n, p.skipBytes-n
		if p.skipBytes > 0 {
			return used, ErrIncomplete
		}
		if p.skipArgs == 0 {
			return used, nil
		}
		size, start, err := bulkLength(input, used)
		if err != nil {
			return used, err
		}
		used, p.skipBytes, p.skipArgs = start, size+2, p.skipArgs-1
	}
}

// Inline commands are lines of words, for people at a terminal.
const (
	maxInline = 64 << 10

	errInlineSize ProtocolError = "too big inline request"
	errQuotes     ProtocolError = "unbalanced quotes in request"
	errHTTP       ProtocolError = "this port speaks the Redis protocol, not HTTP"
)

func (p *Parser) inline(input []byte, args [][]byte, limit int) ([][]byte, int, error) {
	end := bytes.IndexByte(input[:min(len(input), limit)], '\n')
	switch {
	case end < 0 && len(input) >= limit:
		return args, 0, errInlineSize
	case end < 0:
		return args, 0, ErrIncomplete
	}
	if p.MaxArgs > 0 && end > 2*p.MaxArgs {
		if p.Width = 1 + countBlanks(input[:end]); p.Width > p.MaxArgs {
			return args, 0, ErrWide
		}
	}
	all, ok := splitWords(input[:end], args)
	if !ok {
		return args, 0, errQuotes
	}
	// A web page can make a browser send a request whose body is commands.
	if words := all[len(args):]; len(words) > 0 && (Is(words[0], "POST") || Is(words[0], "HOST:")) {
		return args, 0, errHTTP
	}
	return all, end + 1, nil
}

func countBlanks(line []byte) (count int) {
	for _, b := range line {
		if b <= ' ' {
			count++
		}
	}
	return count
}
