package bulk

import (
	"context"
	"errors"
	"strconv"

	"github.com/perchdb/perch/client"
)

// ErrSuperseded ends an import when another has advanced its fence.
var ErrSuperseded = errors.New("another import by the same user has begun, and this one can write no more (give unrelated imports each their own --lane)")

// A fence is one of the cluster's counters (see FENCE in journal/details/commands.md), and the number that
// this run believes it to have. Every write of the run states that number, and has no effect
// if the counter has moved on.
type fence struct {
	link   Link
	lane   int
	number int64
}

// read learns the number.
func (f *fence) read(ctx context.Context) error {
	reply, err := do(ctx, f.link, "FENCE", strconv.Itoa(f.lane))
	f.number = reply.Int
	return err
}

// advance ends all writes under the present number, unless another run has done so first.
//
// The step is random because a restore or a forced recovery may have set the counter back. A run
// from before that may still be writing, and must not find its number in use again.
func (f *fence) advance(ctx context.Context) error {
	step := 1 + int64(f.link.Random())
	reply, err := do(ctx, f.link, "FENCEBY", strconv.Itoa(f.lane), strconv.FormatInt(f.number, 10), strconv.FormatInt(step, 10))
	if err != nil {
		return explainFenced(err)
	}
	f.number = reply.Int
	return nil
}

// begin starts a command that sets keys under the fence.
func (f *fence) begin(command *client.Command) {
	command.Reset("MSETFENCED").AddString(strconv.Itoa(f.lane)).AddString(strconv.FormatInt(f.number, 10))
}

func explainFenced(err error) error {
	if refusal, ok := errors.AsType[client.ServerError](err); ok && refusal.Code() == "FENCED" {
		return ErrSuperseded
	}
	return err
}
