package kv

import (
	"bytes"

	"github.com/perchdb/perch/internal/api/resp"
)

// A Shape says how a reply differs in RESP2, beyond the marks of its types. The machine
// replies in RESP3, from which that cannot be told.
type Shape uint8

const (
	sameShape Shape = iota
	nullArray       // its null is that of an array
	flatPairs       // an array of pairs is one array of all their parts
)

func (c *Command) shape(args [][]byte, isStep bool) Shape {
	switch c.Name {
	case "BLPOP", "BRPOP", "BLMPOP", "LMPOP", "BZPOPMIN", "BZPOPMAX", "BZMPOP", "ZMPOP":
		return nullArray
	case "BLMOVE", "BRPOPLPUSH":
		return nullArrayIf(!isStep)
	case "LPOP", "RPOP":
		return nullArrayIf(len(args) > 2)
	case "ZRANK", "ZREVRANK":
		return nullArrayIf(len(args) > 3)
	case "ZRANGE", "ZREVRANGE", "ZRANGEBYSCORE", "ZREVRANGEBYSCORE", "ZINTER", "ZUNION", "ZDIFF", "ZPOPMIN", "ZPOPMAX", "ZRANDMEMBER", "HRANDFIELD":
		return flatPairs
	}
	return sameShape
}

func nullArrayIf(yes bool) Shape {
	if yes {
		return nullArray
	}
	return sameShape
}

// Shapes has the Shape of a command, or of each step of a transaction. It is usually nil.
type Shapes []Shape

// Shapes is for a command that has passed Check.
func (c *Command) Shapes(args [][]byte) (shapes Shapes) {
	if !c.IsTransaction() {
		return shapes.with(0, c.shape(args, false))
	}
	i := 0
	for command, step := range steps(args) {
		shapes = shapes.with(i, command.shape(step, true))
		i++
	}
	return shapes
}

func (s Shapes) with(i int, shape Shape) Shapes {
	if shape == sameShape {
		return s
	}
	return append(append(s, make(Shapes, i-len(s))...), shape)
}

// At returns the i-th.
func (s Shapes) At(i int) Shape {
	if i < len(s) {
		return s[i]
	}
	return sameShape
}

// Append appends a reply of the machine, as a client of some version expects it. The reply may
// be that of any command, since a ONCE write gets that of whichever first had its token.
func (s Shape) Append(dst []byte, version resp.Version, reply []byte) []byte {
	if s == nullArray && string(reply) == "_\r\n" {
		return version.AppendNullArray(dst)
	}
	if s != flatPairs || version != resp.V2 {
		return version.AppendReply(dst, reply)
	}
	count, pairs := resp.CutArray(reply)
	if count <= 0 {
		return version.AppendReply(dst, reply)
	}
	flat := resp.AppendArray(dst, 2*count)
	for len(pairs) > 0 {
		var pair []byte
		pair, pairs = resp.CutReply(pairs)
		size, parts := resp.CutArray(pair)
		if size != 2 {
			return version.AppendReply(dst, reply)
		}
		flat = version.AppendReply(flat, parts)
	}
	return flat
}

// CountSteps is for a transaction.
func CountSteps(args [][]byte) (count int) {
	for range steps(args) {
		count++
	}
	return count
}

// FitsTransaction reports whether a transaction of so many steps could have given a reply. Clients
// read one element for each step, so any other would shift their later replies.
func FitsTransaction(reply []byte, steps int) bool {
	count, replies := resp.CutArray(reply)
	return count == steps && !endsWithMarkedTime(replies) || bytes.HasPrefix(reply, []byte("-")) || string(reply) == "_\r\n"
}

// AppendRESP2 appends the machine's reply to some words, as a client of RESP2 gets it.
func AppendRESP2(dst []byte, args [][]byte, reply []byte) []byte {
	if !bytes.HasPrefix(reply, []byte("*")) && !bytes.HasPrefix(reply, []byte("_")) {
		return resp.V2.AppendReply(dst, reply)
	}
	command, err := Resolve(args)
	if err != nil {
		return resp.V2.AppendReply(dst, reply)
	}
	return command.Shapes(args).AppendWhole(dst, resp.V2, reply, command.IsTransaction())
}

// AppendWhole appends the machine's reply to the command that has these shapes.
func (s Shapes) AppendWhole(dst []byte, v resp.Version, reply []byte, isTransaction bool) []byte {
	if !isTransaction || reply[0] != '*' {
		return s.At(0).Append(dst, v, reply)
	}
	rest := reply[bytes.IndexByte(reply, '\n')+1:]
	dst = append(dst, reply[:len(reply)-len(rest)]...)
	for i := 0; len(rest) > 0; i++ {
		reply, rest = resp.CutReply(rest)
		dst = s.At(i).Append(dst, v, reply)
	}
	return dst
}
