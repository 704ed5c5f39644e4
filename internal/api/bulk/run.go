package bulk

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/perchdb/perch/client"
)

var errOldCluster = errors.New("the cluster cannot fence these writes yet, so none was made: upgrade every node, and then run `perch upgrade`")

// A Run writes keys of any type under the fence that imports of files use. See Import for what that gives.
type Run struct {
	fence fence
	logID string // from before the first write
}

// Begin ends the writes of all earlier runs in a lane, and then runs a first step.
func Begin(ctx context.Context, link Link, lane int, first []string) (_ *Run, err error) {
	const noNumber = -1
	r := &Run{fence: fence{link: link, lane: lane, number: noNumber}}
	if _, err := r.Write(ctx, first); err != nil && !errors.Is(err, ErrSuperseded) { // A run that cannot write must not stop another.
		return nil, err
	}
	if r.logID, err = link.LogID(ctx); err != nil {
		return nil, err
	}
	if err := r.fence.read(ctx); err != nil {
		return nil, err
	}
	if err := r.fence.advance(ctx); err != nil {
		return nil, err
	}
	_, err = r.Write(ctx, first)
	return r, err
}

// Write runs all the steps or none, and returns the integer that the last replied with. It may be called concurrently.
func (r *Run) Write(ctx context.Context, steps ...[]string) (last int64, err error) {
	replies, err := r.exec(ctx, steps...)
	if err != nil || len(replies) == 0 {
		return 0, err
	}
	return replies[len(replies)-1].Int, nil
}

// NewLoader returns one whose Sets are under the run's fence. Flush it before Finish.
func (r *Run) NewLoader(queue time.Duration) *Loader {
	l := newLoader(r.fence.link, queue, batchBytes)
	l.fence = &r.fence
	return l
}

// Eval runs a script, which no fence stops. It may be called concurrently.
func (r *Run) Eval(ctx context.Context, script string, keys, args []string) (client.Reply, error) {
	return do(ctx, r.fence.link, "EVAL", slices.Concat([]string{script, strconv.Itoa(len(keys))}, keys, args)...)
}

// Follow returns the next entries of a stream after an id. Each has its own id, and then its fields.
func (r *Run) Follow(ctx context.Context, stream, id string) ([]client.Reply, error) {
	reply, err := do(ctx, r.fence.link, "XREAD", "COUNT", "10000", "STREAMS", stream, id)
	if err != nil || len(reply.Elems) == 0 {
		return nil, err
	}
	return reply.Elems[0].Elems[1].Elems, nil
}

// Date returns the time from which the cluster counts lifetimes, in Unix milliseconds, as of some moment during the
// call. It needs a spare key, and leaves that absent. TIME would not do, since it answers even while the clocks are in doubt.
func (r *Run) Date(ctx context.Context, spare string) (int64, error) {
	const lifetime = 3_600_000
	replies, err := r.exec(ctx, []string{"SET", spare, "", "PX", strconv.Itoa(lifetime)}, []string{"PEXPIRETIME", spare}, []string{"DEL", spare})
	if err != nil {
		return 0, err
	}
	if len(replies) != 3 || replies[1].Int < lifetime {
		return 0, errors.New("the cluster did not tell its time")
	}
	return replies[1].Int - lifetime, nil
}

func (r *Run) exec(ctx context.Context, steps ...[]string) ([]client.Reply, error) {
	args := []string{strconv.Itoa(r.fence.lane), strconv.FormatInt(r.fence.number, 10)}
	for _, step := range steps {
		args = append(append(args, strconv.Itoa(len(step))), step...)
	}
	const tries = 10
	for try := 1; ; try++ {
		reply, err := do(ctx, r.fence.link, "EXECFENCED", args...)
		refusal, _ := errors.AsType[client.ServerError](err)
		switch {
		case strings.HasPrefix(string(refusal), "ERR the command's values grew") && try < tries:
		case strings.HasPrefix(string(refusal), "ERR unknown command"):
			return nil, errOldCluster
		default:
			return reply.Elems, explainFenced(err)
		}
	}
}

// Finish ends the writes that are still on their way. It fails if another run has begun, or writes may have been lost.
func (r *Run) Finish(ctx context.Context) error {
	if err := r.fence.advance(ctx); err != nil {
		return err
	}
	return checkLog(ctx, r.fence.link, r.logID)
}

func checkLog(ctx context.Context, link Link, first string) error {
	logID, err := link.LogID(ctx)
	if err == nil && logID != first {
		return errOtherLog
	}
	return err
}
