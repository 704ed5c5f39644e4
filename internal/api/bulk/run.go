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

// ErrWatchEnded says that a script had no effect. See Watch.
var ErrWatchEnded = errors.New("another write has named what it was to change")

// A Watch is a number for the run's fence that lasts only until a write names one of some things. See kv.fenceWatch.
type Watch int64

// Watch overlooks the writes whose last word is the mark. It may be called concurrently.
func (r *Run) Watch(ctx context.Context, prefix, mark string, names []byte) (Watch, error) {
	reply, err := do(ctx, r.fence.link, "FENCEWATCH", strconv.Itoa(r.fence.lane), strconv.FormatInt(r.fence.number, 10), prefix, mark, string(names))
	return Watch(reply.Int), explainFenced(explainUnknown(err))
}

// Eval runs a script unless a watch has ended, as all do when another run begins. It may be called concurrently.
func (r *Run) Eval(ctx context.Context, watch Watch, script string, keys, args []string) (client.Reply, error) {
	replies, err := r.execUnder(ctx, int64(watch), slices.Concat([]string{"EVAL", script, strconv.Itoa(len(keys))}, keys, args))
	switch {
	case errors.Is(err, ErrSuperseded):
		return client.Reply{}, ErrWatchEnded
	case err != nil:
		return client.Reply{}, err
	case len(replies) != 1:
		return client.Reply{}, errors.New("the reply to a script makes no sense")
	case replies[0].Kind == client.Error:
		return client.Reply{}, client.ServerError(replies[0].Bytes)
	}
	return replies[0], nil
}

// Names is a stretch of what the log's writes have named. See kv.namesQuery.
type Names struct {
	List []byte

	Through, Last        uint64 // positions: the one that it has reached, and the log's last
	FromHistory, History string // of the position asked for, unless the log lacks it, and of Through
}

// ReadNames reads on after a position, and overlooks the writes whose last word is the mark.
func ReadNames(ctx context.Context, link Link, stream string, after uint64, mark string) (Names, error) {
	reply, err := do(ctx, link, "XINFO", "NAMES", stream, strconv.FormatUint(after, 10), mark)
	if err != nil {
		return Names{}, explainUnknown(err)
	}
	parts := reply.Elems
	if len(parts) != 5 {
		return Names{}, errors.New("the reply about the log makes no sense")
	}
	return Names{
		FromHistory: string(parts[0].Bytes), Through: uint64(parts[1].Int), History: string(parts[2].Bytes), Last: uint64(parts[3].Int), List: parts[4].Bytes,
	}, nil
}

func explainUnknown(err error) error {
	refusal, _ := errors.AsType[client.ServerError](err)
	if strings.HasPrefix(string(refusal), "ERR unknown command") || strings.HasPrefix(string(refusal), "ERR unknown subcommand") {
		return errOldCluster
	}
	return err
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
	return r.execUnder(ctx, r.fence.number, steps...)
}

func (r *Run) execUnder(ctx context.Context, number int64, steps ...[]string) ([]client.Reply, error) {
	args := []string{strconv.Itoa(r.fence.lane), strconv.FormatInt(number, 10)}
	for _, step := range steps {
		args = append(append(args, strconv.Itoa(len(step))), step...)
	}
	const tries = 10
	for try := 1; ; try++ {
		reply, err := do(ctx, r.fence.link, "EXECFENCED", args...)
		refusal, _ := errors.AsType[client.ServerError](err)
		if !strings.HasPrefix(string(refusal), "ERR the command's values grew") || try == tries {
			return reply.Elems, explainFenced(explainUnknown(err))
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
