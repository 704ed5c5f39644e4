package movein

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strconv"

	"github.com/redis/go-redis/v9"
)

const absent = "none"

// kinds has, for each type, the commands that read and write it, and the words in one member.
var kinds = map[string]struct {
	read, write string
	width       int
}{
	"string": {"GET", "SET", 1},
	"list":   {"LRANGE", "RPUSH", 1},
	"set":    {"SSCAN", "SADD", 1},
	"hash":   {"HSCAN", "HSET", 2},
	"zset":   {"ZSCAN", "ZADD", 2},
}

// An item is one key while it is read.
type item struct {
	server   Server
	key      string
	kind     string
	deadline int64 // in Unix milliseconds by this machine's clock, or zero
	err      error

	page   []string // members, as the command that writes them takes them
	cursor uint64   // of the next page; zero after the last
	count  uint64   // of members to ask for
}

func (it *item) pageCommand() []any {
	command := []any{kinds[it.kind].read, it.key}
	switch it.kind {
	case "string":
		return command
	case "list":
		return append(command, it.cursor, it.cursor+it.count-1)
	}
	return append(command, it.cursor, "COUNT", it.count)
}

// takePage asks again for fewer members if they did not fit in one of Perch's replies.
func (it *item) takePage(ctx context.Context, reply *redis.Cmd) {
	for it.count > 1 && redis.HasErrorPrefix(reply.Err(), "reply is over") {
		it.count /= 2
		reply = it.server.Do(ctx, it.pageCommand()...)
	}
	it.page = nil
	switch {
	case errors.Is(reply.Err(), redis.Nil):
		it.kind = absent
	case reply.Err() != nil:
		it.err = reply.Err()
	case it.kind == "string":
		value, _ := reply.Val().(string)
		it.page = []string{value}
	case it.kind == "list":
		it.page, it.err = reply.StringSlice()
		it.cursor += it.count
		if uint64(len(it.page)) < it.count {
			it.cursor = 0
		}
	default:
		it.err = it.takeScan(reply)
	}
}

func (it *item) takeScan(reply *redis.Cmd) (err error) {
	parts, _ := reply.Val().([]any)
	if len(parts) != 2 {
		return errors.New("the reply to its scan makes no sense")
	}
	if it.cursor, err = redis.NewCmdResult(parts[0], nil).Uint64(); err != nil {
		return err
	}
	if it.page, err = redis.NewCmdResult(parts[1], nil).StringSlice(); err != nil || it.kind != "zset" {
		return err
	}
	for i := 0; i+1 < len(it.page); i += 2 {
		score, err := strconv.ParseFloat(it.page[i+1], 64) // Servers spell one score in different ways.
		if err != nil {
			return err
		}
		if score == 0 {
			score = 0 // Perch has no minus zero.
		}
		it.page[i], it.page[i+1] = strconv.FormatFloat(score, 'g', -1, 64), it.page[i]
	}
	return nil
}

// members visits each member's words, and reads further pages as it goes. Look at err afterwards.
func (it *item) members(ctx context.Context) iter.Seq[[]string] {
	return func(visit func([]string) bool) {
		for it.err == nil && it.kind != absent {
			for member := range slices.Chunk(it.page, kinds[it.kind].width) {
				if !visit(member) {
					return
				}
			}
			if it.cursor == 0 {
				return
			}
			it.takePage(ctx, it.server.Do(ctx, it.pageCommand()...))
		}
	}
}

func sizeOf(words []string) (bytes int) {
	for _, word := range words {
		bytes += len(word)
	}
	return bytes
}
