package movein

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/bulk"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
)

// A client may have written, since the later export, the very value that this has. No comparison shows that, but the
// prefix's stream does. So an undo reads that before it writes, and leaves each unit that has been written since.
// It reads on afterwards, and names the units that a client gave their undone value meanwhile.
//
// A command that changes nothing, such as an SADD that replies 0, is not in the stream. It counts as a read.

var (
	errWrittenSince     = errors.New("a client has written it again since, so that part is left as it is")
	errWrittenMeanwhile = errors.New("a client gave it the same value while the undo ran, which may have set that back: check it")

	errNoEffects = errors.New("the log has no effects from before perch upgrade")
)

// A put is a write to one unit. That of a list, or of a part of a string, has no value.
type put struct {
	kind, key, name string
	value           *string
}

// unit and outcome are hashes, so that an undo holds 8 bytes for each. A collision only has a unit named.
func (p put) unit() uint64 {
	return xxh3.HashStringSeed(p.name, xxh3.HashStringSeed(p.key, xxh3.HashString(p.kind)))
}

func (p put) outcome() uint64 { return xxh3.HashStringSeed(orEmpty(p.value), p.unit()) }

// eachPut passes over removals. A unit that was absent, and is again, has had a put in between.
func eachPut(effect [][]byte, visit func(put)) {
	word := func(i int) *string { return new(string(effect[i])) }
	if len(effect) < 3 {
		return
	}
	switch key := string(effect[1]); string(effect[0]) {
	case "SET":
		visit(put{"string", key, "", word(2)})
	case "SETRANGE":
		visit(put{kind: "string", key: key})
	case "LPUSH", "RPUSH", "LSET", "LINSERT":
		visit(put{kind: "list", key: key})
	case "SADD":
		for _, member := range effect[2:] {
			visit(put{"set", key, string(member), new("")})
		}
	case "HSET":
		for i := 2; i+1 < len(effect); i += 2 {
			visit(put{"hash", key, string(effect[i]), word(i + 1)})
		}
	case "ZADD":
		for i := 2; i+1 < len(effect); i += 2 {
			visit(put{"zset", key, string(effect[i+1]), word(i)})
		}
	}
}

// A follower reads the puts of one prefix from the log.
type follower struct {
	run    *bulk.Run
	stream string
	after  uint64 // the last position that it has read

	// gap says why it has missed some, or is nil.
	gap error
}

func newFollower(run *bulk.Run, from *File) *follower {
	return &follower{run: run, stream: kv.StreamKey + ":" + from.Prefix, after: from.Position}
}

// catchUp visits the puts of all writes that were acknowledged before the call.
func (f *follower) catchUp(ctx context.Context, visit func(put)) error {
	last, err := f.run.Follow(ctx, f.stream, "+")
	if err != nil || len(last) == 0 {
		return f.excuse(err)
	}
	for end := positionOf(last[len(last)-1]); f.after < end; {
		entries, err := f.run.Follow(ctx, f.stream, strconv.FormatUint(f.after, 10))
		if isRefusal(err) { // It has been trimmed. What is left is still of use.
			f.gap = err
			entries, err = f.run.Follow(ctx, f.stream, "-")
		}
		if err != nil || len(entries) == 0 || positionOf(entries[len(entries)-1]) <= f.after {
			return f.excuse(err)
		}
		for _, entry := range entries {
			if positionOf(entry) <= f.after {
				continue
			}
			if err := f.take(entry, visit); err != nil {
				return err
			}
		}
	}
	return nil
}

// excuse lets an undo go on without the log, if that cannot be had.
func (f *follower) excuse(err error) error {
	if isRefusal(err) {
		f.gap = err
		return nil
	}
	return err
}

func (f *follower) take(entry client.Reply, visit func(put)) error {
	f.after = positionOf(entry)
	fields := map[string][]byte{}
	for pairs := entry.Elems[1].Elems; len(pairs) >= 2; pairs = pairs[2:] {
		fields[string(pairs[0].Bytes)] = pairs[1].Bytes
	}
	effects, hasEffects := fields["effects"]
	if !hasEffects && len(fields) > 1 { // A bookmark has only "keys".
		f.gap = errNoEffects
	}
	for len(effects) > 0 {
		effect, used, err := new(resp.Parser).Parse(effects, nil, len(effects))
		if err != nil {
			return fmt.Errorf("the effects of entry %d of the log: %w", f.after, err)
		}
		eachPut(effect, visit)
		effects = effects[used:]
	}
	return nil
}

func positionOf(entry client.Reply) uint64 {
	number, _, _ := strings.Cut(string(entry.Elems[0].Bytes), "-")
	position, _ := strconv.ParseUint(number, 10, 64) // Zero ends the reading.
	return position
}
