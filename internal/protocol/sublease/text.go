package sublease

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
	"time"
)

// The commands of a child:
//
//	SUBLEASE cursor hits [key]  The reply is a bulk string with a Grant. hits counts the keys read from the cache since
//	                            the last, and key is the start of one of them, drawn at random. Both are for the planner.
//	LEND read…                  If the keys are lent, the reply is [LENT position, reply]. If not, it is the read's own.
const (
	RenewCommand = "SUBLEASE"
	LendCommand  = "LEND"
)

const (
	positionSize = 16
	tagSize      = 4
	grantHeader  = positionSize + 4 + 1
	maxRefusal   = 255

	loanWord  = "LENT "
	loanStart = "*2\r\n+" + loanWord // No read's own reply begins so.
	loanEnd   = "\r\n"
)

var errGrant = errors.New("the reply to " + RenewCommand + " is malformed")

func (p Position) appendBinary(dst []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, p.Ring), p.Count)
}

func positionOf(b []byte) Position {
	return Position{Ring: binary.BigEndian.Uint64(b), Count: binary.BigEndian.Uint64(b[8:])}
}

// Append appends the position as 32 hexadecimal digits.
func (p Position) Append(dst []byte) []byte {
	var room [positionSize]byte
	return hex.AppendEncode(dst, p.appendBinary(room[:0]))
}

// ParsePosition is the reverse of Append.
func ParsePosition(text []byte) (_ Position, ok bool) {
	var room [positionSize]byte
	if len(text) != 2*positionSize {
		return Position{}, false
	}
	if _, err := hex.Decode(room[:], text); err != nil {
		return Position{}, false
	}
	return positionOf(room[:]), true
}

// Append appends the content of a reply to SUBLEASE.
//
//	+---------+----------+-----------------+----------------+---------+--------+--
//	| ring:64 | count:64 | microseconds:32 | refusal size:8 | refusal | tag:32 | …
//	+---------+----------+-----------------+----------------+---------+--------+--
func (g *Grant) Append(dst []byte) []byte {
	refusal := g.Refusal[:min(len(g.Refusal), maxRefusal)]
	dst = slices.Grow(dst, grantHeader+len(refusal)+tagSize*len(g.Tags))
	dst = g.Next.appendBinary(dst)
	dst = binary.BigEndian.AppendUint32(dst, uint32(g.Length.Microseconds()))
	dst = append(append(dst, byte(len(refusal))), refusal...)
	for _, tag := range g.Tags {
		dst = binary.BigEndian.AppendUint32(dst, uint32(tag))
	}
	return dst
}

// Parse is the reverse of Append. It uses the room that Tags has.
func (g *Grant) Parse(b []byte) error {
	if len(b) < grantHeader {
		return errGrant
	}
	tagsStart := grantHeader + int(b[grantHeader-1])
	if len(b) < tagsStart || (len(b)-tagsStart)%tagSize != 0 {
		return errGrant
	}
	g.Next = positionOf(b)
	g.Length = time.Duration(binary.BigEndian.Uint32(b[positionSize:])) * time.Microsecond
	g.Refusal = string(b[grantHeader:tagsStart])
	g.Tags = g.Tags[:0]
	for tag := range slices.Chunk(b[tagsStart:], tagSize) {
		g.Tags = append(g.Tags, Tag(binary.BigEndian.Uint32(tag)))
	}
	return nil
}

// AppendLoan appends what comes before the reply to a read whose keys are lent.
func AppendLoan(dst []byte, loan Position) []byte {
	return append(loan.Append(append(dst, loanStart...)), loanEnd...)
}

// CutLoan takes that off a whole reply to LEND, if it is there.
func CutLoan(reply []byte) (loan Position, rest []byte, lent bool) {
	rest, lent = bytes.CutPrefix(reply, []byte(loanStart))
	if !lent {
		return Position{}, reply, false
	}
	digits, rest, _ := bytes.Cut(rest, []byte(loanEnd))
	if loan, lent = ParsePosition(digits); !lent {
		return Position{}, reply, false
	}
	return loan, rest, true
}

// ParseLoan is CutLoan for a reply that has been parsed. It takes the text of the status that is its first element.
func ParseLoan(status []byte) (loan Position, lent bool) {
	digits, lent := bytes.CutPrefix(status, []byte(loanWord))
	if !lent {
		return Position{}, false
	}
	return ParsePosition(digits)
}
