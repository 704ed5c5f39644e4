package movein

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/data/kv"
)

const (
	absent = "none"

	// sampledMembers keeps a MEMORY USAGE of the largest collection from holding up the source.
	sampledMembers = 200_000
)

var errChanged = errors.New("it changed in the source while it was read")

// kinds has, for each type, the commands that measure, read and write it, and the words in one member.
var kinds = map[string]struct {
	measure, read, write string
	width                int
	overhead             int // about the most memory that Redis takes for a member, besides its words
}{
	"string": {"STRLEN", "GET", "SET", 1, 0},
	"list":   {"LLEN", "LRANGE", "RPUSH", 1, 0},
	"set":    {"SCARD", "SSCAN", "SADD", 1, 64},
	"hash":   {"HLEN", "HSCAN", "HSET", 2, 64},
	"zset":   {"ZCARD", "ZSCAN", "ZADD", 2, 112},
}

// An item is one key while it is read.
type item struct {
	server *Server
	key    string
	kind   string
	err    error // why this key cannot be read; a failure of the server is returned instead

	length int // in members, or bytes for a string
	memory int // that the server says a collection takes, or zero

	lifetime *lifetime              // or nil
	date     func() (dating, error) // waits for the one that its lifetime counts from, in a copy
	endsAt   string                 // the deadline of a key from a file, in place of those two

	pager
}

func (it *item) isReadable() bool { return it.err == nil && it.kind != absent }

// describe returns keys with all but their contents.
func (s *Server) describe(ctx context.Context, keys []string) ([]*item, error) {
	items, err := s.readHeads(ctx, keys)
	if err != nil {
		return nil, err
	}
	var commands [][]any
	var measured []*item
	for _, it := range items {
		if !it.isReadable() {
			continue
		}
		measured = append(measured, it)
		commands = append(commands, []any{kinds[it.kind].measure, it.key})
		for _, samples := range it.samples() {
			commands = append(commands, []any{"MEMORY", "USAGE", it.key, "SAMPLES", samples})
		}
	}
	replies, err := s.exec(ctx, commands...)
	if err != nil {
		return nil, err
	}
	for _, it := range measured {
		end := 1 + len(it.samples())
		it.length, it.err = replies[0].Int()
		for _, reply := range replies[1:end] {
			memory, _ := reply.Int() // Some services refuse it.
			it.memory = max(it.memory, memory)
		}
		if it.kind == "string" && it.length > kv.MaxValueSize {
			it.err = fmt.Errorf("its value has %d bytes, and the limit is %d", it.length, kv.MaxValueSize)
		}
		replies = replies[end:]
	}
	return items, nil
}

// samples has an argument for each MEMORY USAGE to send.
func (it *item) samples() []int {
	switch it.kind {
	case "string":
		return nil
	case "list": // Redis may compress a list, but never its first elements.
		return []int{sampledMembers, 1}
	}
	return []int{sampledMembers}
}

// readHeads returns keys with their types and lifetimes.
func (s *Server) readHeads(ctx context.Context, keys []string) ([]*item, error) {
	var commands [][]any
	for _, key := range keys {
		commands = append(commands, []any{"TYPE", key}, []any{"PTTL", key})
	}
	for try := 1; ; try++ {
		asked := time.Now()
		replies, err := s.exec(ctx, commands...)
		answered := time.Now()
		if err != nil {
			return nil, err
		}
		if answered.Sub(asked) > slowTrip && try < lifetimeTries {
			continue
		}
		items := make([]*item, len(keys))
		for i, key := range keys {
			kind, typeErr := replies[2*i].Text()
			millis, err := replies[2*i+1].Int64()
			items[i] = &item{server: s, key: key, kind: kind, err: cmp.Or(typeErr, err, checkFits(key, kind))}
			const gone, lasting = -2, -1
			if millis == gone {
				items[i].kind = absent
			} else if millis != lasting {
				items[i].lifetime = &lifetime{millis, asked, answered}
			}
		}
		return items, nil
	}
}

// recheck follows the last of several pages. A key that has ended meanwhile gives a scan that looks complete.
func (it *item) recheck(ctx context.Context) error {
	replies, err := it.server.exec(ctx, []any{kinds[it.kind].measure, it.key})
	if err != nil {
		return err
	}
	length, err := replies[0].Int()
	switch {
	case err != nil:
		it.err = err
	case length == 0:
		it.kind = absent
	case length != it.length:
		it.err = errChanged
	}
	return nil
}

func (it *item) eachConfirmedMember(ctx context.Context, visit func(member []string) error) error {
	var hash uint64 // as fingerprints has it for a list
	err := it.eachMember(ctx, func(member []string) error {
		for _, word := range member {
			hash = xxh3.HashStringSeed(word, hash)
		}
		return visit(member)
	})
	if err != nil {
		return err
	}
	return it.confirmList(ctx, hash)
}

// confirmList reads a list of several pages again, and compares it with the hash of the first reading.
// Its pages go by index. So a pop and a push between two of them lose or repeat an element, and leave the length as it was.
func (it *item) confirmList(ctx context.Context, hash uint64) error {
	if it.kind != "list" || it.err != nil || it.pages == 1 {
		return nil
	}
	again := *it
	again.pager = pager{}
	prints, err := again.fingerprints(ctx)
	switch {
	case err != nil:
		return err
	case again.err != nil:
		it.err = again.err
	case again.kind == absent:
		it.kind = absent
	case prints[0] != hash:
		it.err = errChanged
	}
	return nil
}

func checkFits(key, kind string) error {
	if _, isKnown := kinds[kind]; !isKnown && kind != absent {
		return fmt.Errorf("its type is %s, which Perch lacks", kind)
	}
	return kv.CheckImported([]byte(key))
}
