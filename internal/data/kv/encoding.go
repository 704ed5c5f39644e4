package kv

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// A command in the log starts with a byte that gives its form:
//
//	formClient   | body
//	formTied     | connection:64 | body
//	formBarrier
//	formForget   | slot:64
//	formTrim     | see trim
//	formReap     | body
//	formWatching | size | (hash:64 | slot:64)… | a command of the first two forms, or the next
//	formOwned    | owner:64 | a command of the first two forms
//
// A ONCE write has its tick (R16) just before a command of the first two forms: see appendTick.
// The byte formFinal may come before that: see MakeFinal. The ticks themselves are
//
//	formTick | number:64 | memory for tokens:64 | users:32, unless zero
//
// The body, which the stream keeps as it is, holds the time in milliseconds as a
// varint, and then the ONCE token (empty if there is none), the name in upper case
// and the arguments, each after its length as a varint.
const (
	formClient byte = iota + 1
	formTied
	formBarrier
	formForget
	formTrim
	formReapMute // formReap, as disk formats through 5 wrote it: see op.keepsResult
	formWatching
	formOwned
	formReap
	formClear // formReap for keys that are closed: see closing.go
)

func isReap(form byte) bool { return form == formReap || form == formReapMute || form == formClear }

// These forms are for watches, and are described at WatchList.
const (
	formWatch byte = iota + 0x30
	formGuarded
	formUnwatch
	formLabelled // these three are described in heirs.go
	formLose
	formHeir
	formNamedPop // see NamePop
)

// formKin is described in heirs.go.
const formKin byte = 0x3f

// These forms are for R16.
const (
	formOldStated byte = iota + 16 // up to disk format 5, whose tokens were charged more
	formOldAssumed
	formTick
	formFinal
	formOnceStated
	formOnceAssumed
	formOnceSession
)

// formScripting is described at scripting.
const formScripting byte = 0x50

var errUnreadable = errors.New("ERR unreadable command")

// Encode checks a client's command, which may start with "ONCE token", and
// returns it as the log holds it. Commands with the same non-zero conn take
// effect in their order. The time of its arrival is written in, so that all nodes
// work out the same deadlines from it. An error's text is the reply for the client.
func Encode(args [][]byte, conn uint64, now wire.Time) ([]byte, error) {
	command, err := AppendEncoded(nil, args, conn, now)
	return slices.Clip(command), err
}

// AppendEncoded is Encode into a buffer.
func AppendEncoded(dst []byte, args [][]byte, conn uint64, now wire.Time) ([]byte, error) {
	d := Draft{Head: dst}
	if err := d.Begin(args, nil, conn, now); err != nil {
		return nil, err
	}
	return d.appendBody(slices.Grow(d.Head, d.BodySize())), nil
}

// A DatePlace says where a command has its date, whatever is later put before it. It is zero if there is none.
type DatePlace int

// Redate returns a copy of the command with another date.
func (p DatePlace) Redate(command []byte, date time.Duration) []byte {
	at := len(command) - int(p)
	_, size := binary.Uvarint(command[at:])
	return slices.Concat(command[:at], binary.AppendUvarint(nil, uint64(date.Milliseconds())), command[at+size:])
}

func appendBody(dst, token []byte, time int64, name string, operands [][]byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(max(time, 0)))
	dst = appendField(appendField(dst, token), name)
	for _, arg := range operands {
		dst = appendField(dst, arg)
	}
	return dst
}

// prepend puts a form before a command or a Draft's Head, within its buffer if there is room.
func prepend(command []byte, form ...byte) []byte { return slices.Insert(command, 0, form...) }

// appendNumber is big-endian, so that keys made by it sort by their number.
func appendNumber(dst []byte, prefix byte, n uint64) []byte {
	return binary.BigEndian.AppendUint64(append(dst, prefix), n)
}

const numberSize = 1 + 8

func numberOf(b []byte) uint64 { return binary.BigEndian.Uint64(b[1:]) }

func appendField[T string | []byte](dst []byte, field T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(field))), field...)
}

func varintSize(n uint64) int { return (bits.Len64(n|1) + 6) / 7 }

func fieldSize(length int) int { return varintSize(uint64(length)) + length }

func cutField(b []byte) (field, rest []byte, ok bool) {
	if len(b) > 0 && int(b[0]) < min(len(b), 0x80) { // as for most fields
		end := 1 + int(b[0])
		return b[1:end:end], b[end:], true
	}
	size, n := binary.Uvarint(b)
	if n <= 0 || size > uint64(len(b)-n) {
		return nil, nil, false
	}
	end := n + int(size)
	return b[n:end:end], b[end:], true
}

func countFields(b []byte) (n int) {
	for ; len(b) > 0; n++ {
		_, b = cutPart(b)
	}
	return n
}

// A body is a command as a client gave it. It points into its encoding.
type body struct {
	time  int64  // in milliseconds since the Unix epoch, by its origin's clock; zero if that was in doubt
	token []byte // empty without ONCE
	args  [][]byte
}

// parse reuses the room in args.
func (b *body) parse(encoded []byte) (ok bool) {
	time, at := cutTime(encoded)
	if at <= 0 || time > math.MaxInt64 {
		return false
	}
	b.time = int64(time)
	b.token, encoded, ok = cutField(encoded[at:])
	b.args, ok = appendFields(b.args[:0], encoded), ok && len(b.token) <= MaxTokenSize
	return ok && len(b.args) > 0
}

// cutTime is binary.Uvarint, without a loop for the six bytes that a time takes from 1971 to 2109.
func cutTime(b []byte) (time uint64, size int) {
	if len(b) < 8 || binary.LittleEndian.Uint64(b)&0x8080_8080_8080 != 0x0080_8080_8080 {
		return binary.Uvarint(b)
	}
	x := binary.LittleEndian.Uint64(b)
	x = x&0x007f_007f_007f | x&0x7f00_7f00_7f00>>1
	return x&0x3fff | x>>16&0x3fff<<14 | x>>32<<28, 6
}

// appendFields returns no fields at all if one is cut short.
func appendFields(fields [][]byte, b []byte) [][]byte {
	for at := 0; at < len(b); {
		size, start := int(b[at]), at+1
		if size >= 0x80 {
			long, n := binary.Uvarint(b[at:])
			if n <= 0 || long > uint64(len(b)) {
				return fields[:0]
			}
			size, start = int(long), at+n
		}
		if at = start + size; at > len(b) {
			return fields[:0]
		}
		if len(fields) == cap(fields) {
			fields = slices.Grow(fields, 1+countFields(b[at:]))
		}
		fields = append(fields, b[start:at:at])
	}
	return fields
}

// cutTimeAndToken splits an encoded body before the command's name.
func cutTimeAndToken(encoded []byte) (timeAndToken, rest []byte) {
	_, timeSize := cutTime(encoded)
	_, rest, _ = cutField(encoded[timeSize:])
	return encoded[:len(encoded)-len(rest)], rest
}
