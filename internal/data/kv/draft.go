package kv

import (
	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/cpucache"
)

// A Draft is a command that is being encoded. It points into its words.
//
// A write gets up to six forms before its body, which may be a megabyte. So those are put before the Head
// alone, by the functions that take an encoded command, and Meter copies the words just once.
type Draft struct {
	Head []byte // all that comes before the body

	command  *Command // nil if there is no body
	prefix   [][]byte // the words of ONCE, if the log is to have its token
	operands [][]byte
	time     int64
}

// Begin is Encode, and appends to the Head. known is the command if the caller has checked the words, and may be nil.
func (d *Draft) Begin(words [][]byte, known *Command, conn uint64, now wire.Time) error {
	_, args, err := CutOnce(words)
	if err != nil {
		return err
	}
	command, prefix := known, words[:len(words)-len(args)]
	// The server rewrites transactions, scripts and some reads. A kept read looks like a write, but may name more keys.
	if known == nil || known.Kind != Write || known.Keys.Step == 0 || len(args) > MaxWrittenKeys {
		command, err = Resolve(args)
	}
	switch {
	case err != nil:
		return err
	case command.run == nil:
		d.Head = append(d.Head, formBarrier)
		return nil
	case command.IsKeptRead(prefix):
	case command.Kind != Write:
		prefix = nil
	case len(args) > MaxWrittenKeys && len(command.Keys.Of(args)) > MaxWrittenKeys:
		return errTooManyKeys
	}
	if len(prefix) > 0 {
		d.Head = appendTick(d.Head, prefix)
	}
	if conn != 0 {
		d.Head = appendNumber(d.Head, formTied, conn)
	} else {
		d.Head = append(d.Head, formClient)
	}
	d.command, d.prefix, d.operands, d.time = command, prefix, args[1:], max(now.Wall.Milliseconds(), 0)
	return nil
}

func (d *Draft) appendToken(dst []byte) []byte {
	if len(d.prefix) == 0 {
		return dst
	}
	return once.AppendToken(dst, d.prefix)
}

// BodySize is exact, and so is also the command's DatePlace.
func (d *Draft) BodySize() int {
	if d.command == nil {
		return 0
	}
	token := d.appendToken(make([]byte, 0, MaxTokenSize))
	return varintSize(uint64(d.time)) + fieldSize(len(token)) + fieldSize(len(d.command.Name)) + WordsSize(d.operands)
}

func (d *Draft) appendBody(dst []byte) []byte {
	if d.command == nil {
		return dst
	}
	return appendBody(dst, d.appendToken(make([]byte, 0, MaxTokenSize)), d.time, d.command.Name, d.operands)
}

// Meter is Owner.Meter for the whole command. It also returns that without its meter, in the same memory.
func (d *Draft) Meter(owner Owner, bodySize int) (metered, command []byte) {
	metered = appendMeter(make([]byte, 0, meterSize+len(d.Head)+bodySize), owner.User())
	cpucache.FetchNextAllocation(metered)
	metered = d.appendBody(append(metered, d.Head...))
	return metered, metered[meterSize:]
}
