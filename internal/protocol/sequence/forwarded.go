package sequence

// Reads that the gate refuses go to another node as one run, and that node keeps their order (R36). So a pipeline of them
// takes one round trip, and a read that arrives meanwhile follows at once.
//
// If that node cannot answer one, the reads behind it come back Returned. They start again in their turns.
type forwarding struct {
	through uint64 // the last read that the gate did not allow on its arrival

	// These are of the present run.
	isOver, hasFailed bool

	// Unless it is zero, window bounds the next run. It is one after a return, and doubles with each round trip.
	window int
}

// Forwarded reports whether a read has been started as part of such a run.
func (p *Place) Forwarded() bool { return p.forwarded }

// IsAhead reports whether it is not the first of its run.
func (p *Place) IsAhead() bool { return p.isAhead }

func (q *Queue[C]) isRefused(p *Place) bool {
	return p.Kind == Read && !q.gate.Allows(q.Now(), p.Keys)
}

// mayForward is for a read that would begin a run.
func (q *Queue[C]) mayForward(first *Place) bool {
	return q.HasResponder != nil && q.HasResponder(first.Keys)
}

func (q *Queue[C]) beginForwarding(first *Place) {
	first.forwarded = true
	q.forwarding.isOver, q.forwarding.hasFailed = false, false
}

// joinsForwarded lets a read that the gate allows go along only for the sake of a later one. So a run ends when the lease is back.
func (q *Queue[C]) joinsForwarded(next *Place) bool {
	f := &q.forwarding
	if f.isOver || f.window != 0 && q.started >= f.window {
		return false
	}
	if next.Kind != Read || len(next.Keys) == 0 {
		return next.Kind == Known
	}
	return next.number <= f.through || q.isRefused(next)
}

func (f *forwarding) noteFinished(p *Place) {
	switch {
	case !p.forwarded:
	case p.outcome != Answered:
		f.isOver = true
		f.hasFailed = f.hasFailed || p.outcome == Failed
	case f.window != 0:
		f.window++
	}
}

// takeBack is for a run whose first read is Returned. It makes them all wait again, once the host has none of them.
func (q *Queue[C]) takeBack() (isDone bool) {
	run := q.commands[:q.started]
	for i := range run {
		if !run[len(run)-1-i].place().finished {
			return false
		}
	}
	for _, c := range run {
		p := c.place()
		p.finished, p.forwarded, p.isAhead, p.outcome = false, false, false, Answered
	}
	if q.forwarding.hasFailed {
		q.doomed += q.started
	}
	q.started = 0
	q.forwarding.window = 1
	return true
}
