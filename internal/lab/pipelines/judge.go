package pipelines

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/client"
)

// What a client's library may make of a command, beside the text of an error.
const (
	Value = "value"
	Null  = "null"
)

// Prepare writes the plan's data.
func (p *Plan) Prepare(ctx context.Context, c *client.Client) error {
	err := c.Set(ctx, p.key("page"), make([]byte, p.pageSize))
	job := strings.Repeat("j", p.jobSize)
	for left, batch := p.jobs, min(1000, 512<<10/p.jobSize); left > 0 && err == nil; left -= batch {
		_, err = c.Do(ctx, "RPUSH", slices.Concat([]string{p.key("jobs")}, slices.Repeat([]string{job}, min(left, batch)))...)
	}
	return err
}

// PushLateJob is to be called as the client sends the pipeline. It returns when it has pushed the job, if there is one.
func (p *Plan) PushLateJob(ctx context.Context, c *client.Client) error {
	if p.lateJobAt == 0 {
		return nil
	}
	time.Sleep(p.lateJobAt)
	_, err := c.Do(ctx, "RPUSH", p.key("late"), "job")
	return err
}

// A tally counts the commands on one key.
type tally struct {
	succeeded int
	inDoubt   int
}

// Judge takes what the client made of each command: Value, Null or an error's text. It returns those of the writes in doubt.
//
// Each write must have run once if its client says so, and never if that was told that it had no effect.
func (p *Plan) Judge(ctx context.Context, c *client.Client, results []string) (inDoubt []string, _ error) {
	if len(results) != len(p.Commands) {
		return nil, fmt.Errorf("%d commands have %d results", len(p.Commands), len(results))
	}
	tallies := map[string]*tally{"first": {}, "many": {}, "scripts": {}, "jobs": {}, "late": {}, transactions: {}}
	isDiscarded := false
	for i, result := range results {
		isDiscarded = isDiscarded || strings.Contains(result, "this command and those behind it had no effect")
		switch t := tallies[p.writtenBy(p.Commands[i])]; {
		case t == nil, result == Null, isDiscarded, strings.HasPrefix(result, "TRYAGAIN"), strings.HasPrefix(result, "OOM"):
		case strings.Contains(result, "the last WATCH on this connection failed"): // It stands for null, and must not have run.
		case result == Value:
			t.succeeded++
		default:
			t.inDoubt++
			inDoubt = append(inDoubt, result)
		}
	}
	var failures []error
	for name, t := range tallies {
		ran, err := p.countEffects(ctx, c, name)
		if err == nil && (ran < t.succeeded || ran > t.succeeded+t.inDoubt) {
			err = fmt.Errorf("%d writes to %s have run, but %d succeeded and %d are in doubt", ran, name, t.succeeded, t.inDoubt)
		}
		failures = append(failures, err)
	}
	return inDoubt, errors.Join(failures...)
}

// transactions names the key that every transaction counts up.
const transactions = "transactions"

// writtenBy returns the name of the key that a command changes, or nothing.
func (p *Plan) writtenBy(command []string) string {
	switch command[0] {
	case "exec":
		return transactions
	case "eval":
		return strings.TrimPrefix(command[3], p.prefix)
	case "incr", "lpop", "blpop":
		if name := strings.TrimPrefix(command[1], p.prefix); name != transactions { // A step is only queued.
			return name
		}
	}
	return ""
}

func (p *Plan) countEffects(ctx context.Context, c *client.Client, name string) (int, error) {
	pushed, isList := map[string]int{"jobs": p.jobs, "late": int(min(p.lateJobAt, 1))}[name]
	if !isList {
		reply, err := c.Do(ctx, "INCRBY", p.key(name), "0")
		return int(reply.Int), err
	}
	reply, err := c.Do(ctx, "LLEN", p.key(name))
	return pushed - int(reply.Int), err
}
