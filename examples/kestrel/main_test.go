package main

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/redis/go-redis/v9"
)

type refusal string

func (r refusal) Error() string { return string(r) }
func (refusal) RedisError()     {}

const errNoLease = refusal("NOLEASE")

// A refuser stands in for a node. It notes each command, and refuses WATCH.
type refuser struct{ commands []string }

func (r *refuser) DialHook(next redis.DialHook) redis.DialHook { return next }

func (r *refuser) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return next
}

func (r *refuser) ProcessHook(redis.ProcessHook) redis.ProcessHook {
	return func(_ context.Context, cmd redis.Cmder) error {
		r.commands = append(r.commands, cmd.Name())
		if cmd.Name() == "watch" {
			return errNoLease
		}
		return nil
	}
}

func TestBuyEndsAWatchThatWasRefused(t *testing.T) {
	var node refuser
	db := redis.NewClient(&redis.Options{})
	defer func() { _ = db.Close() }()
	db.AddHook(&node)
	err := buy(t.Context(), db, "ann", "sword", 60)
	if want := []string{"watch", "unwatch"}; !errors.Is(err, errNoLease) || !slices.Equal(node.commands, want) {
		t.Errorf("it sent %v and returned %v, want %v and the refusal", node.commands, err, want)
	}
}
