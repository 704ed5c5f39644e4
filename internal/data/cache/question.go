package cache

import (
	"encoding/binary"

	"github.com/perchdb/perch/internal/api/resp"
)

const (
	// A larger read is left to the nodes, which have their own limits to report.
	maxKeys     = 1024
	maxQuestion = 8 << 10 // bytes, of any but an MGET
	maxReply    = 2 << 20
)

// A form is how the cache keeps the reply to a command.
type form uint8

const (
	uncached form = iota
	get           // as a value
	mget          // as a value for each key
	ofOneKey      // as an answer
)

// formOfName lists the reads whose replies depend on nothing but their first key's value, and MGET.
func formOfName(name []byte) form {
	switch string(name) {
	case "GET", "get":
		return get
	case "MGET", "mget":
		return mget
	}
	var room [resp.MaxName]byte
	switch string(resp.AppendUpper(room[:0], name)) {
	case "GET":
		return get
	case "MGET":
		return mget
	case "EXISTS", "TYPE", "STRLEN", "GETRANGE", "EXPIRETIME", "PEXPIRETIME",
		"HGET", "HMGET", "HGETALL", "HEXISTS", "HLEN", "HSTRLEN", "HKEYS", "HVALS",
		"SISMEMBER", "SMISMEMBER", "SMEMBERS", "SCARD",
		"ZSCORE", "ZMSCORE", "ZCARD", "ZRANK", "ZREVRANK", "ZCOUNT", "ZLEXCOUNT", "ZRANGE", "ZREVRANGE", "ZRANGEBYSCORE", "ZREVRANGEBYSCORE",
		"ZRANGEBYLEX", "ZREVRANGEBYLEX", "LLEN", "LINDEX", "LRANGE", "LPOS":
		return ofOneKey
	}
	return uncached
}

// Covers reports whether the cache keeps replies to commands of this name.
func Covers(name []byte) bool { return formOfName(name) != uncached }

// A question is a command, as the cache sees it. It is zero if the command is uncached.
type question struct {
	form       form
	args, keys [][]byte
}

func questionOf(args [][]byte) question {
	if len(args) < 2 || len(args) > 1+maxKeys {
		return question{}
	}
	f := formOfName(args[0])
	switch {
	case f == mget:
		return question{f, args, args[1:]}
	case f == uncached, sizeOf(args) > maxQuestion:
		return question{}
	case len(args) == 2:
	case f == get, resp.Is(args[0], "EXISTS"):
		return question{}
	}
	return question{f, args, args[1:2]}
}

func sizeOf(args [][]byte) (size int) {
	for _, arg := range args {
		size += len(arg)
	}
	return size
}

// appendName appends the name of a command's answer.
func appendName(dst []byte, args [][]byte) []byte {
	dst = append(resp.AppendUpper(dst, args[0]), ' ')
	for _, arg := range args[1:] {
		dst = append(binary.AppendUvarint(dst, uint64(len(arg))), arg...)
	}
	return dst
}
