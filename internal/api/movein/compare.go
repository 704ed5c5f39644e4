package movein

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/zeebo/xxh3"
)

// Deadlines are worked out from lifetimes, so they differ by the time that reading takes, and by the clocks' error.
const deadlineSlack = 5 * time.Second

var (
	errOnlyInSource = errors.New("only the source has it")
	errOnlyInTarget = errors.New("only Perch has it")
)

// Compare reports each key that differs in its type, content or lifetime, or that only one side has.
func Compare(ctx context.Context, source, target Server, report *Report) error {
	err := source.eachPage(ctx, func(keys []string) error {
		originals, err := source.read(ctx, keys)
		if err != nil {
			return err
		}
		copies, err := target.read(ctx, keys)
		for i, copied := range copies {
			report.note(copied.key, difference(ctx, originals[i], copied))
		}
		return err
	})
	if err != nil {
		return err
	}
	return target.eachPage(ctx, func(keys []string) error {
		pipe := source.Pipeline()
		for _, key := range keys {
			pipe.Exists(ctx, key)
		}
		replies, err := source.exec(ctx, pipe)
		for i, reply := range replies {
			if reply.(*redis.IntCmd).Val() == 0 {
				report.note(keys[i], cmp.Or(reply.Err(), errOnlyInTarget))
			}
		}
		return err
	})
}

func difference(ctx context.Context, original, copied *item) error {
	switch {
	case original.err != nil || copied.err != nil:
		return cmp.Or(original.err, copied.err)
	case original.kind == absent: // It has just gone. The scan of the target finds any copy.
		return nil
	case copied.kind == absent:
		return errOnlyInSource
	case original.kind != copied.kind:
		return fmt.Errorf("it is a %s in the source, and a %s in Perch", original.kind, copied.kind)
	case max(original.deadline-copied.deadline, copied.deadline-original.deadline) > deadlineSlack.Milliseconds():
		return errors.New("its lifetimes differ")
	}
	isSame := maps.Equal(original.fingerprints(ctx), copied.fingerprints(ctx))
	if err := cmp.Or(original.err, copied.err); err != nil || isSame {
		return err
	}
	return errors.New("its contents differ")
}

// fingerprints has a hash of each member, and of its place if that counts. A scan may give a member twice.
func (it *item) fingerprints(ctx context.Context) map[uint64]struct{} {
	prints := map[uint64]struct{}{}
	place := uint64(0)
	for member := range it.members(ctx) {
		if it.kind == "list" {
			place++
		}
		hash := place
		for _, word := range member {
			hash = xxh3.HashStringSeed(word, hash)
		}
		prints[hash] = struct{}{}
	}
	return prints
}
