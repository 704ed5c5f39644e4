package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/sys/progress"
)

const (
	// settleTime is how long into a fault write latency should be back near its floor.
	settleTime = 3 * time.Second
	// secondStallMargin is how much longer than usual a stall at waking must be to count.
	secondStallMargin Millis = 100
	maxUnrest                = 2 * time.Minute
)

// TrialOptions describe a series of trials.
type TrialOptions struct {
	Cluster Faults
	Fault   Fault
	Count   int
	// Calm is how long the cluster must have been undisturbed for a trial to
	// end, and how long the load is timed before each fault.
	Calm time.Duration
}

// A TrialsReport is the result of RunTrials.
type TrialsReport struct {
	Verdict
	Fault  string  `json:"fault"`
	Trials []Trial `json:"trials"`
	// Median and Worst are taken figure by figure.
	Median Trial `json:"median"`
	Worst  Trial `json:"worst"`
	// Unfinished says why there are fewer trials than were asked for.
	Unfinished string `json:"unfinished,omitempty"`
}

// A Trial holds what one fault cost. Times are for the worst region that was
// not itself stopped, and counts for all those together.
type Trial struct {
	Target string `json:"target"`

	UsualStall  Millis `json:"usual_stall_ms"` // before the fault
	Stall       Millis `json:"stall_ms"`       // until its end
	WakingStall Millis `json:"waking_stall_ms"`
	Resume      Millis `json:"resume_ms"`
	// SecondStalls is 1 if some region stalled at waking for longer than usual.
	SecondStalls int64  `json:"second_stalls"`
	SlowestWrite Millis `json:"slowest_write_ms"`
	FailedWrites int64  `json:"failed_writes"`

	// SettledP99 is for the writes from settleTime into the fault until its end.
	SettledP99 Millis `json:"settled_write_p99_ms"`
	Floor      Millis `json:"floor_ms"`

	// OverPing is by how much the p99 of all reads exceeds that of PING.
	OverPing Millis `json:"read_p99_over_ping_ms"`

	UncontendedP99 Millis `json:"uncontended_read_p99_ms"`
	FailedReads    int64  `json:"failed_uncontended_reads"`
	NonLocalReads  int64  `json:"reads_not_local"` // forwarded or refused, from INFO
	LeaseLapses    int64  `json:"lease_lapses"`

	LeaderChanges      int64 `json:"leader_changes"`
	LeaderChangesAfter int64 `json:"leader_changes_after"`
	// LocalAgain is for the stopped regions, from the end of the fault.
	LocalAgain Millis `json:"local_again_ms"`
}

func (t *Trial) times() []*Millis {
	return []*Millis{&t.UsualStall, &t.Stall, &t.WakingStall, &t.Resume, &t.SlowestWrite, &t.SettledP99, &t.Floor, &t.OverPing, &t.UncontendedP99, &t.LocalAgain}
}

func (t *Trial) counts() []*int64 {
	return []*int64{&t.SecondStalls, &t.FailedWrites, &t.FailedReads, &t.NonLocalReads, &t.LeaseLapses, &t.LeaderChanges, &t.LeaderChangesAfter}
}

// An episode is the course of one trial.
type episode struct {
	// The fault took hold some time between began and held. To err on the slow
	// side, resuming is timed from the first and needs a write due after the second.
	began, held instant
	ended       instant // just before it was undone
	stopped     []config.Node
}

// RunTrials injects a fault again and again under one unbroken load. If a trial
// cannot be completed, the report holds those before it and says why.
func RunTrials(ctx context.Context, opts *Options, series TrialOptions) (*TrialsReport, error) {
	if series.Count < 1 || series.Calm < 2*pollPeriod {
		return nil, fmt.Errorf("--trials must be at least 1, and --calm at least %v", 2*pollPeriod)
	}
	l, err := startLoad(ctx, opts)
	if err != nil {
		return nil, err
	}
	r := &TrialsReport{Fault: series.Fault.String()}
	bar := progress.New(opts.Progress, "trials", int64(series.Count))
	lateness := unmeasured
	for i := range series.Count {
		trial, w, err := l.runTrial(series, i)
		if err != nil {
			r.Unfinished = fmt.Sprintf("trial %d: %v", i+1, err)
			break
		}
		r.Trials = append(r.Trials, trial)
		lateness = worse(lateness, l.lateness(w))
		bar.Set(int64(i + 1))
	}
	bar.Finish()
	r.Verdict = l.finish(lateness)
	if len(r.Trials) == 0 {
		return nil, r.Err()
	}
	r.Median, r.Worst = rank(r.Trials, "median", len(r.Trials)/2), rank(r.Trials, "worst", len(r.Trials)-1)
	return r, nil
}

// Err is not nil if any answer was wrong, or a trial could not be completed.
func (r *TrialsReport) Err() error {
	if r.Unfinished != "" {
		return errors.Join(r.Verdict.Err(), errors.New(r.Unfinished))
	}
	return r.Verdict.Err()
}

func (l *load) runTrial(series TrialOptions, i int) (Trial, *window, error) {
	if err := l.awaitCalm(series.Calm); err != nil {
		return Trial{}, nil, err
	}
	f := series.Fault
	var e episode
	var targets []string
	w, err := l.timed(func() (err error) {
		if err := sleep(l.ctx, series.Calm); err != nil {
			return err
		}
		c := cast{nodes: l.opts.Cluster.Nodes, trial: i}
		c.leader, c.backup = l.monitor.leadership()
		if e.stopped, targets, err = f.resolve(c); err != nil {
			return err
		}
		if err := e.play(l.ctx, series.Cluster, f, targets); err != nil {
			return err
		}
		if err := sleep(l.ctx, max(series.Calm, localFor+maxGap)); err != nil {
			return err
		}
		return l.awaitCalm(series.Calm)
	})
	if err != nil {
		return Trial{}, nil, err
	}
	if f.kind.scope == ofLink {
		e.stopped = nil
	}
	t := l.measureTrial(w, e)
	t.Target = strings.Join(targets, "+")
	t.Floor *= cmp.Or(f.kind.stretch, 1)
	return t, w, nil
}

// play injects the fault and undoes it, even after an error.
func (e *episode) play(ctx context.Context, cluster Faults, f Fault, targets []string) error {
	e.began = now()
	err := f.kind.begin(cluster, targets)
	e.held = now()
	if err == nil {
		err = sleep(ctx, f.duration)
	}
	e.ended = now()
	return errors.Join(err, f.kind.end(cluster, targets))
}

func (l *load) awaitCalm(d time.Duration) error {
	var unrest error
	if err := l.awaitWithin(maxUnrest, context.DeadlineExceeded, func() bool { unrest = l.monitor.unrest(d); return unrest == nil }); err != nil {
		return fmt.Errorf("the cluster did not become calm, since %v: %w", unrest, err)
	}
	return nil
}

func (l *load) measureTrial(w *window, e episode) Trial {
	t := Trial{
		LeaderChanges:      l.monitor.ballots(e.began, e.ended),
		LeaderChangesAfter: l.monitor.ballots(e.ended, w.to),
	}
	for _, figure := range t.times() {
		*figure = unmeasured
	}
	t.Floor = newLayout(l.opts, e.stopped).bestFloor()
	for _, i := range l.driven {
		region := l.regions[i]
		if slices.ContainsFunc(e.stopped, func(n config.Node) bool { return n.Region == region }) {
			t.LocalAgain = worse(t.LocalAgain, l.monitor.localAgain(region, e.ended))
			continue
		}
		t.addWrites(w.regions[i].timeline(), w.from, e)
		reads, info := w.regions[i].latency(uncontendedReads), l.monitor.increase(region, e.began, w.to)
		t.UncontendedP99 = worse(t.UncontendedP99, reads.P99)
		all, ping := w.regions[i].latency(uncontendedReads, contendedReads, readBacks), w.regions[i].latency(pings)
		t.OverPing = worse(t.OverPing, max(all.P99-ping.P99, 0))
		t.FailedReads += reads.Failed
		t.NonLocalReads += info[readsForwarded] + info[readsRefused]
		t.LeaseLapses += info[leaseLapses]
	}
	return t
}

// addWrites takes in the writes of one region, which were timed since from.
func (t *Trial) addWrites(writes timeline, from instant, e episode) {
	// The writes just before the fault are still in flight when it strikes.
	exposed := (from + e.began) / 2
	usual, waking, all := writes.stall(from, exposed), writes.stall(e.ended, never), writes.latency(0, never)
	t.UsualStall = worse(t.UsualStall, usual)
	t.Stall = worse(t.Stall, writes.stall(exposed, e.ended))
	t.WakingStall = worse(t.WakingStall, waking)
	if waking > usual+secondStallMargin {
		t.SecondStalls = 1
	}
	t.Resume = worse(t.Resume, writes.firstAnswer(e.held).since(e.began))
	t.SlowestWrite = worse(t.SlowestWrite, all.Max)
	t.FailedWrites += all.Failed
	t.SettledP99 = worse(t.SettledP99, writes.latency(e.began.add(settleTime), e.ended).P99)
}

// rank returns a trial made of each figure's n-th lowest value.
func rank(trials []Trial, name string, n int) Trial {
	t := Trial{Target: name}
	rankFigures(&t, trials, n, (*Trial).times)
	rankFigures(&t, trials, n, (*Trial).counts)
	return t
}

func rankFigures[T cmp.Ordered](into *Trial, trials []Trial, n int, figures func(*Trial) []*T) {
	for i, figure := range figures(into) {
		values := make([]T, len(trials))
		for j := range trials {
			values[j] = *figures(&trials[j])[i]
		}
		slices.Sort(values)
		*figure = values[n]
	}
}
