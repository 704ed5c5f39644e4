// Package verify drives real nodes under load and through faults, records what
// clients sent and got, and judges the record against Perch's five promises.
//
// It knows a cluster only from outside: the Redis protocol, the log stream,
// /readyz and the command line.
package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/config"
)

// Options describes a run.
type Options struct {
	Nodes    []config.Node
	Login    access.Login
	Duration time.Duration
	Seed     uint64
	Rate     int // recorded requests a second, over all nodes
	Load     int // further requests a second, which are not recorded

	// Faults names the kinds to inject. If there are any, the nodes span at least
	// two regions, Cluster harms them, and Perch runs an operator's command on them.
	Faults  []string
	Cluster Cluster
	Perch   func(args ...string) error
	// LongFaults, unless it is 0, adds a pause and a cut of that length after Duration. At 3m it found a ONCE write
	// twice in the log of 0.1 (journal/runs/outside-check-2.md). It is off in short runs because it adds twice its
	// length. Set it after a change to ONCE or to anything that expires.
	LongFaults time.Duration

	// Edges get half as many recorded requests again. With EdgeFaults, Cluster freezes, cuts off and kills
	// them, and its Resume ends a cut.
	Edges      []config.Node
	EdgeFaults bool

	// Dir gets timeline.svg and, unless the run passes, a folder with its history.
	Dir      string
	Progress io.Writer

	second time.Duration // shortened by tests
	linger func()        // if a test sets it, the load goes on until it returns
}

type run struct {
	Options
	keys     keyspace
	recorder *recorder
	ledger   *ledger
	judge    *judge
	workload *workload
}

// Run returns an error only if it could not begin or could not keep its record.
// Whatever goes wrong with the cluster is in the report. If ctx ends early, what
// was recorded is still checked, but the run does not pass.
func Run(ctx context.Context, options Options) (*Report, error) {
	r, err := prepare(ctx, options)
	if err != nil {
		return nil, err
	}
	windows, events, logIsWhole := r.drive(ctx)
	if err := r.recorder.flush(); err != nil {
		return nil, fmt.Errorf("record the history: %w", err)
	}
	r.say("checking %d windows", windows)
	r.judge.begin(events, r.recorder.now())
	err = r.eachWindow(windows, logIsWhole, r.judge.window)
	if err == nil && r.judge.report.Passed() {
		// Only now is it known how much of the log the later windows had shown, and when.
		err = r.eachWindow(windows, logIsWhole, r.judge.order)
	}
	if err != nil {
		return nil, err
	}
	report := r.judge.finish(len(r.ledger.sights), r.ledger.compared)
	return report, r.save(report)
}

func (r *run) eachWindow(windows int, logIsWhole bool, check func(string, []history.Op, []history.Entry)) error {
	for window := range windows {
		ops, log, err := r.recorder.load(window)
		if errors.Is(err, os.ErrNotExist) {
			continue // Nothing was sent, not even to read it back, and that is on record.
		} else if err != nil {
			return err
		}
		if !logIsWhole {
			log = nil
		}
		forgetSessions(log)
		check(r.recorder.path(window), ops, log)
	}
	return nil
}

func prepare(ctx context.Context, options Options) (*run, error) {
	voter := slices.IndexFunc(options.Nodes, func(node config.Node) bool { return node.Voter })
	if err := CheckFaultNames(options.Faults); err != nil {
		return nil, err
	} else if voter < 0 {
		return nil, errors.New("the cluster has no voter")
	}
	r := &run{Options: options, keys: keyspace(strconv.FormatInt(time.Now().UnixMicro(), 36)), judge: newJudge(options.Nodes)}
	r.recorder = &recorder{dir: filepath.Join(r.Dir, "history-"+string(r.keys)), buffers: map[int][]byte{}}
	r.ledger = &ledger{login: r.Login, keys: r.keys, recorder: r.recorder, prefixes: &r.judge.prefixes, seed: maphash.MakeSeed()}
	if err := r.ledger.findStart(ctx, r.Nodes[voter]); err != nil {
		return nil, fmt.Errorf("read the log at %s (is the cluster running?): %w", r.Nodes[voter].Name, err)
	}
	r.judge.prefixes.First = r.ledger.first
	r.recorder.start = time.Now()
	var err error
	if r.judge.startedBy, err = askTime(ctx, r.Nodes[voter], &options); err != nil {
		return nil, fmt.Errorf("ask %s for the time: %w", r.Nodes[voter].Name, err)
	}
	return r, os.MkdirAll(r.recorder.dir, 0o755)
}

func (r *run) say(format string, args ...any) {
	_, _ = fmt.Fprintf(r.Progress, "%7.1fs  %s\n", r.recorder.now().Seconds(), fmt.Sprintf(format, args...))
}

func (r *run) random(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(r.Seed, stream)) }

// drive does all that involves the cluster.
func (r *run) drive(ctx context.Context) (windows int, events []Event, logIsWhole bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	last := make(chan struct{})
	var tails sync.WaitGroup
	var whole sync.Once
	follow := func(from uint64) {
		for i := range r.Nodes {
			if voter := &r.Nodes[i]; voter.Voter {
				tails.Go(func() {
					switch err := r.ledger.tail(ctx, voter, from, last); {
					case err == nil:
						whole.Do(func() { logIsWhole = true })
					case errors.Is(err, errBrokenLog):
						r.judge.find(oneOrder, Violated, err.Error())
					default:
						r.judge.find(oneOrder, Unfinished, err.Error())
					}
				})
			}
		}
	}
	follow(r.ledger.first)
	windows, events = r.exercise(ctx)

	r.say("reading everything back")
	defer time.AfterFunc(recoveryLimit, cancel).Stop()
	if err := r.readBack(ctx, windows); err != nil {
		r.judge.find(durable, Unfinished, err.Error())
	}
	close(last)
	tails.Wait()
	if ctx.Err() == nil {
		// A voter's last read may have come before another showed its last entries.
		newest, _ := r.ledger.newest()
		follow(newest)
		tails.Wait()
	}
	return windows, events, logIsWhole
}

// exercise runs the traffic and the faults.
func (r *run) exercise(ctx context.Context) (windows int, events []Event) {
	connected, disconnect := context.WithCancel(ctx)
	var connections, senders sync.WaitGroup
	defer connections.Wait()
	defer disconnect()
	var recorded, background []*client
	for _, node := range slices.Concat(r.Nodes, r.Edges) {
		connect := func(tagged bool) *client {
			c := &client{
				id: len(recorded), node: node, login: r.Login, tagged: tagged, recorder: r.recorder, garbled: r.judge.trouble,
				queue: make(chan request, maxInFlight), inFlight: map[int]flight{},
			}
			connections.Go(func() { c.run(connected) })
			return c
		}
		background = append(background, connect(true))
		recorded = append(recorded, connect(true))
		recorded = append(recorded, connect(false))
	}

	ofNodes, ofEdges := recorded[:2*len(r.Nodes)], recorded[2*len(r.Nodes):]
	background, quiet := background[:len(r.Nodes)], background[len(r.Nodes):]

	sending, stop := context.WithCancel(ctx)
	w := &workload{keys: r.keys, random: r.random(1), clients: ofNodes, open: map[int]*window{}, counts: r.ledger.first == 1}
	r.workload = w
	senders.Go(func() { pace(sending, r.Rate, w.burst) })
	for _, node := range r.Nodes {
		a := &application{run: r, home: node, sending: sending, connected: connected, waiting: &connections}
		senders.Go(func() { a.play(w.pipeline) })
		senders.Go(func() { a.play(w.onceWrite) })
		senders.Go(func() { a.play(w.listing) })
	}
	senders.Go(func() { pace(sending, r.Load, backgroundLoad(r.random(2), background)) })
	if len(r.Edges) > 0 {
		senders.Go(func() { pace(sending, r.Rate/2, func() int { return w.cachedBurst(ofEdges) }) })
		senders.Go(func() { pace(sending, quietRate*len(quiet), quietLoad(r.random(5), quiet)) })
		senders.Go(func() { r.keepEdges(sending, connected) })
	}
	senders.Go(func() {
		<-sending.Done()
		r.judge.loadEnded = r.recorder.now()
	})
	events = r.harm(ctx)
	r.outlastLeaderPauses(ctx, events)
	if r.linger != nil {
		r.linger()
	}
	stop()
	senders.Wait()

	busy := func(c *client) bool { return !c.idle() }
	for deadline := time.Now().Add(replyTimeout); slices.ContainsFunc(recorded, busy) && time.Now().Before(deadline); {
		if !clock.Sleep(ctx, retryPause) {
			break
		}
	}
	return w.windows, events
}

// outlastLeaderPauses waits until the limit is up for every pause of the leader. A pause may end as
// soon as one region has resumed, and the others can be judged only while their clients send.
func (r *run) outlastLeaderPauses(ctx context.Context, events []Event) {
	for _, e := range events {
		if e.Fault == faultPauseLeader {
			clock.Sleep(ctx, e.Start+resumeLimit-r.recorder.now())
		}
	}
}

// harm lets the run's time pass, with faults if any were asked for.
func (r *run) harm(ctx context.Context) []Event {
	n := &nemesis{
		cluster: r.Cluster, nodes: r.Nodes, login: r.Login, perch: r.Perch, random: r.random(3), raceReads: r.raceReads,
		now: r.recorder.now, second: cmp.Or(r.second, time.Second), progress: r.Progress,
		kinds: slices.DeleteFunc(slices.Clone(faults), func(f fault) bool {
			return !slices.Contains(r.Faults, f.name) || f.needsShares && !slices.ContainsFunc(r.Nodes, hasShare)
		}),
	}
	timed, cancel := context.WithTimeout(ctx, r.Duration)
	defer cancel()
	var err error
	if len(n.kinds) == 0 {
		<-timed.Done()
	} else {
		err = n.run(timed, ctx)
	}
	if err == nil && r.LongFaults > 0 && ctx.Err() == nil {
		err = n.longFaults(ctx, r.LongFaults)
	}
	if err != nil {
		r.judge.trouble(err)
	}
	if ctx.Err() != nil {
		r.judge.trouble(errors.New("the run was interrupted"))
	}
	return n.events
}

// finalReader is the client number of the reads at the end.
const finalReader = -1

// readBack reads every key at every node, into the history.
func (r *run) readBack(ctx context.Context, windows int) error {
	// Reads that have to go through the log are slow, so several go at once.
	const connections = 16
	var group errgroup.Group
	for _, node := range r.Nodes {
		for first := range min(connections, windows) {
			group.Go(func() error {
				c := caller{address: node.Client, login: r.Login}
				defer c.close()
				for window := first; window < windows; window += connections {
					if err := r.readWindow(ctx, &c, node.Name, window); err != nil {
						return err
					}
				}
				return nil
			})
		}
	}
	return group.Wait()
}

// readWindow reads a prefix at a time, so that a responder answers by itself.
func (r *run) readWindow(ctx context.Context, c *caller, node string, window int) error {
	for prefix := 0; prefix < len(prefixes); {
		args := []string{"MGET"}
		for i := range keysPerPrefix {
			args = append(args, r.keys.key(window, prefix*keysPerPrefix+i))
		}
		l := r.recorder.begin(finalReader, node, args)
		got, err := c.call(ctx, args...)
		r.recorder.finish(window, l, got.raw)
		if l.Op.Outcome == history.Done {
			prefix++
		} else if !clock.Sleep(ctx, retryPause) {
			return fmt.Errorf("could not read the data back at %s: %w", node, cmp.Or(err, errors.New(got.text)))
		}
	}
	return nil
}

func (r *run) save(report *Report) error {
	report.Seed, report.TimelinePath = r.Seed, filepath.Join(r.Dir, "timeline.svg")
	err := os.WriteFile(report.TimelinePath, report.timeline.svg(), 0o644)
	if report.Passed() {
		return errors.Join(err, os.RemoveAll(r.recorder.dir))
	}
	report.HistoryDir = r.recorder.dir
	return errors.Join(err, os.WriteFile(filepath.Join(r.recorder.dir, "report.txt"), fmt.Appendf(nil, "%v\n%s", report, report.timeline.listEvents()), 0o644))
}
