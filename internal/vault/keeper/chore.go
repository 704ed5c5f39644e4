package keeper

import "context"

// retryRounds is the pause after a chore has failed.
const retryRounds = 30

// A chore is work that may take hours, so it runs beside the rounds that keep the log.
type chore struct {
	cancel  context.CancelFunc
	outcome chan error // nil unless it runs

	err     error // of the last run
	resting int   // rounds until that may be tried again
}

func (c *chore) isRunning() bool { return c.outcome != nil }

func (c *chore) mayStart() bool { return !c.isRunning() && c.resting == 0 }

func (c *chore) start(ctx context.Context, work func(context.Context) error) {
	ctx, c.cancel = context.WithCancel(ctx)
	outcome := make(chan error, 1)
	c.outcome = outcome
	go func() { outcome <- work(ctx) }()
}

// collect is called once a round. It reports whether a run has succeeded since the last call.
func (c *chore) collect() bool {
	c.resting = max(c.resting-1, 0)
	select {
	case err := <-c.outcome:
		c.stop()
		c.end(err)
		return err == nil
	default:
		return false
	}
}

func (c *chore) end(err error) {
	c.err = err
	if err != nil {
		c.resting = retryRounds
	}
}

// stop does not wait, since a write to a folder that hangs cannot be interrupted.
func (c *chore) stop() {
	if c.isRunning() {
		c.cancel()
		c.outcome = nil
	}
}
