package movein

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/sys/clock"
)

// An extra key is one that Perch has and the source lacks. Either the source has deleted it since an earlier
// import, or it is a client's own. Nothing tells these apart, so the operator must say which they are.

// searchPatience is for how long a search for extra keys goes round the nodes while none can finish it.
const searchPatience = time.Minute

// A Source is a Server or a File.
type Source interface {
	lacks(ctx context.Context, keys []string) (lacked []string, err error)

	// checkWhole fails if a key may have gone missing, other than by a client's deletion, since the source was opened.
	checkWhole(ctx context.Context) error
}

// Nodes says where to search for extra keys.
type Nodes struct {
	Options  []*redis.Options // the nearest first
	Prefixes []string         // that the user may write, so no import of its can have left a key elsewhere
}

// Extras counts the extra keys that a search has found.
type Extras struct {
	Count int
	First []string
}

// FindExtras returns once the extra keys that it has not counted have expired.
func FindExtras(ctx context.Context, source Source, nodes Nodes) (extras Extras, err error) {
	const named = 20
	err = nodes.tryEach(ctx, func(target *Server) error {
		extras = Extras{}
		return eachLastingExtra(ctx, source, target, nodes.Prefixes, func(key string) {
			if extras.Count++; len(extras.First) < named {
				extras.First = append(extras.First, key)
			}
		})
	})
	return extras, err
}

// DeleteExtras finds them all first, and deletes none unless the source is still whole after that.
// It deletes under the copy's own fence, so it cannot undo a later import.
func (c *Copied) DeleteExtras(ctx context.Context, source Source, nodes Nodes) (deleted int64, err error) {
	extras, err := newKeyList()
	if err != nil {
		return 0, err
	}
	defer extras.close()
	err = nodes.tryEach(ctx, func(target *Server) error {
		extras.clear()
		return eachExtra(ctx, source, target, nodes.Prefixes, func(keys []string) error { return final(extras.add(keys)) })
	})
	if err == nil {
		err = source.checkWhole(ctx)
	}
	if err == nil {
		err = extras.eachPage(func(keys []string) error {
			count, err := c.delete(ctx, keys)
			deleted += count
			return err
		})
	}
	if err != nil {
		return deleted, err
	}
	return deleted, c.run.Finish(ctx)
}

// delete halves a deletion that is refused, as one of too many large values is.
func (c *Copied) delete(ctx context.Context, keys []string) (deleted int64, err error) {
	deleted, err = c.run.Write(ctx, append([]string{"DEL"}, keys...))
	if !isRefusal(err) || len(keys) == 1 {
		return deleted, err
	}
	for half := range slices.Chunk(keys, (len(keys)+1)/2) {
		count, err := c.delete(ctx, half)
		if deleted += count; err != nil {
			return deleted, err
		}
	}
	return deleted, nil
}

// A finalError would be the same at any other node.
type finalError struct{ error }

func (f finalError) Unwrap() error { return f.error }

func final(err error) error {
	if err == nil {
		return nil
	}
	return finalError{err}
}

// tryEach starts over at the next node after a failure, since a cursor works only at the node that gave it.
func (n Nodes) tryEach(ctx context.Context, search func(target *Server) error) error {
	var giveUp time.Time
	for try := 0; ; try++ {
		options := *n.Options[try%len(n.Options)]
		options.ReadTimeout, options.MaxRetries = searchPatience/4, -1
		target, err := Connect(ctx, &options)
		if err == nil {
			err = search(target)
			target.Close()
		}
		if try == 0 {
			giveUp = time.Now().Add(searchPatience)
		}
		_, isFinal := errors.AsType[finalError](err)
		isFinal = isFinal || redis.HasErrorPrefix(err, "NOPERM") || redis.HasErrorPrefix(err, "pattern of") // Nodes of 0.11 take no long prefix.
		if err == nil || isFinal || time.Now().After(giveUp) || !clock.Sleep(ctx, 200*time.Millisecond) {
			return err
		}
	}
}

// eachExtra visits the extra keys, a page at a time.
func eachExtra(ctx context.Context, source Source, target *Server, prefixes []string, visit func(keys []string) error) error {
	for _, prefix := range outermost(prefixes) {
		err := target.eachPage(ctx, prefix, func(keys []string) error {
			keys, err := source.lacks(ctx, slices.DeleteFunc(keys, kv.IsSpareKey))
			if err != nil || len(keys) == 0 {
				return final(err)
			}
			return visit(keys)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// eachLastingExtra waits for the keys that are about to expire, and visits the rest. A copy ends
// a little after its original, so a source whose keys keep expiring would always seem to lack a few.
func eachLastingExtra(ctx context.Context, source Source, target *Server, prefixes []string, visit func(key string)) error {
	var allEnded time.Time
	err := eachExtra(ctx, source, target, prefixes, func(keys []string) error {
		replies, err := target.askEach(ctx, "PTTL", keys)
		for i, reply := range replies {
			const forever = -1
			millis, err := reply.Int64()
			if err != nil {
				return fmt.Errorf("read %.100q: %w", keys[i], err)
			}
			if millis == forever || millis > lifetimeSlack.Milliseconds() {
				visit(keys[i])
			} else if end := time.Now().Add(time.Duration(millis+1) * time.Millisecond); end.After(allEnded) {
				allEnded = end
			}
		}
		return err
	})
	if err == nil && !clock.Sleep(ctx, time.Until(allEnded)) {
		return context.Cause(ctx)
	}
	return err
}

// outermost leaves out each prefix that another covers.
func outermost(prefixes []string) (kept []string) {
	for _, prefix := range slices.Sorted(slices.Values(prefixes)) {
		if len(kept) == 0 || !strings.HasPrefix(prefix, kept[len(kept)-1]) {
			kept = append(kept, prefix)
		}
	}
	return kept
}

// lacks returns the keys that the server says it has not. It leaves out those that belong
// to another master of a Redis Cluster, and those that its user may not read and so has never copied.
func (s *Server) lacks(ctx context.Context, keys []string) (lacked []string, err error) {
	replies, err := s.askEach(ctx, "TYPE", keys)
	for i, reply := range replies {
		switch kind, err := reply.Text(); {
		case redis.HasErrorPrefix(err, "MOVED"), redis.HasErrorPrefix(err, "ASK"), redis.HasErrorPrefix(err, "NOPERM"):
		case err != nil:
			return nil, fmt.Errorf("ask the source for %.100q: %w", keys[i], err)
		case kind == absent:
			lacked = append(lacked, keys[i])
		}
	}
	return lacked, err
}

func (s *Server) askEach(ctx context.Context, command string, keys []string) ([]*redis.Cmd, error) {
	commands := make([][]any, len(keys))
	for i, key := range keys {
		commands[i] = []any{command, key}
	}
	return s.exec(ctx, commands...)
}
