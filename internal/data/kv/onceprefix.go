package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/protocol/once"
)

// This file takes a ONCE prefix from a client's words to the log, and back:
//
//	the prefix                            before the command's own form           the body's token
//	ONCE token                            formOnceAssumed | origin's tick:64      token
//	ONCE token TICK t                     formOnceStated  | t:64                  token
//	ONCE session TICK t SEQ n FLOOR f     formOnceSession | t:64 | varint n - f   session:n
//
// So every ONCE write has a token of its own in the stream.

// The lengths of those prefixes, in words.
const (
	assumedPrefix = 2
	statedPrefix  = 4
	sessionPrefix = once.PrefixWords
)

// maxSessionSize leaves room for any number within MaxTokenSize.
const maxSessionSize = 40

var (
	errBadTick    = errors.New("ERR ONCE token TICK needs a tick from LASTTICK, and then a command")
	errBadSession = fmt.Errorf("ERR ONCE session TICK t SEQ n FLOOR f needs a session of at most %d bytes, numbers with 0 <= f <= n, and then a command", maxSessionSize)

	errAboutConnection = errors.New("ERR this command is about the connection: send it without TAGGED and ONCE")
)

// aboutConnection lists the commands that change or end the connection on which they come.
var aboutConnection = [...]string{"AUTH", "HELLO", "RESET", "QUIT", "CLIENT"}

// CutTag takes a leading TAGGED prefix off a command, or off the start of one that could not be parsed.
func CutTag(args [][]byte) (tag []byte, rest [][]byte, tagged bool) {
	if len(args) >= 2 && resp.Is(args[0], "TAGGED") {
		return args[1], args[2:], true
	}
	return nil, args, false
}

// CutPrefixes takes what CutTag has left, and returns the command itself, which is not empty.
// Nodes and edges both use it, since they must agree on where a command begins.
func CutPrefixes(args [][]byte, tagged bool) ([][]byte, error) {
	if len(args) == 0 || !tagged && resp.Is(args[0], "TAGGED") {
		return nil, WrongArity("TAGGED")
	}
	token, rest, err := CutOnce(args)
	if token == nil || !tagged {
		return rest, err
	}
	// This is how an edge sends a command that it does not know, on a connection that its clients share.
	for _, name := range aboutConnection {
		if resp.Is(rest[0], name) {
			return nil, errAboutConnection
		}
	}
	return rest, nil
}

// CutOnce takes a leading ONCE prefix off a command. The token, which may be a session's name,
// is nil if there is none.
func CutOnce(args [][]byte) (token []byte, rest [][]byte, err error) {
	switch {
	case len(args) == 0:
		return nil, nil, errUnreadable
	case !resp.Is(args[0], "ONCE"):
		return nil, args, nil
	case len(args) <= assumedPrefix:
		return nil, nil, WrongArity("ONCE")
	case len(args[1]) == 0 || len(args[1]) > MaxTokenSize:
		return nil, nil, fmt.Errorf("ERR ONCE token of %d bytes: use a token of 1 to %d bytes", len(args[1]), MaxTokenSize)
	case resp.Is(args[2], "SEQ"): // An edge adds the tick, and these words would then be a part of the prefix.
		return nil, nil, errBadSession
	case !resp.Is(args[2], "TICK"):
		return args[1], args[assumedPrefix:], nil
	case len(args) <= statedPrefix || parseCount(args[3]) < 0:
		return nil, nil, errBadTick
	case !resp.Is(args[4], "SEQ"):
		return args[1], args[statedPrefix:], nil
	case !isSessionPrefix(args):
		return nil, nil, errBadSession
	}
	return args[1], args[sessionPrefix:], nil
}

func isSessionPrefix(args [][]byte) bool {
	if len(args) <= sessionPrefix || len(args[1]) > maxSessionSize || !resp.Is(args[6], "FLOOR") {
		return false
	}
	floor := parseCount(args[7])
	return floor >= 0 && floor <= parseCount(args[5])
}

// parseCount returns less than zero unless the word is a number from zero on.
func parseCount(word []byte) int64 {
	if n, ok := resp.ParseInt(word); ok {
		return n
	}
	return -1
}

// appendTick starts the encoding of a ONCE write, given the same words.
func appendTick(dst []byte, prefix [][]byte) []byte {
	switch len(prefix) {
	case assumedPrefix:
		return appendNumber(dst, formOnceAssumed, 0)
	case statedPrefix:
		return appendNumber(dst, formOnceStated, uint64(parseCount(prefix[3])))
	}
	dst = appendNumber(dst, formOnceSession, uint64(parseCount(prefix[3])))
	return binary.AppendUvarint(dst, uint64(parseCount(prefix[5])-parseCount(prefix[7])))
}

// SetKnownTick writes into the result of Encode the tick that the origin knew before the
// command arrived. It changes only a ONCE write whose client stated no tick.
func SetKnownTick(command []byte, known once.Tick) {
	if len(command) > 0 && command[0] == formOnceAssumed {
		binary.BigEndian.PutUint64(command[1:], uint64(known))
	}
}

func isOnceForm(form byte) bool {
	switch form {
	case formOnceStated, formOnceAssumed, formOnceSession, formOldStated, formOldAssumed:
		return true
	}
	return false
}

// cutTick undoes appendTick. Neither the command nor what is left of it is empty.
func (r *retry) cutTick(command []byte) []byte {
	if len(command) <= numberSize || !isOnceForm(command[0]) {
		return command
	}
	rest := command[numberSize:]
	if command[0] == formOnceSession {
		aboveFloor, size := binary.Uvarint(rest)
		if size <= 0 || size == len(rest) {
			return command
		}
		r.aboveFloor = aboveFloor
		rest = rest[size:]
	}
	r.form = command[0]
	r.tick = once.Tick(numberOf(command))
	return rest
}

// cutNumber undoes once.AppendToken for a session's write. It accepts any bytes.
func cutNumber(token []byte) (session []byte, number uint64) {
	colon := bytes.LastIndexByte(token, ':')
	return token[:max(colon, 0)], uint64(max(parseCount(token[colon+1:]), 0))
}
