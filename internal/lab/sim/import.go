package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/api/bulk"
)

// ImportChaos plays a seed in which an operator runs the real perch import again and again,
// amid the faults and traffic of [Chaos], until one run reports success. Runs are killed, give up,
// overlap, and do or do not share a place file. In the end every key must have its last line.
func ImportChaos(seed uint64, trace io.Writer, messages bool) Result {
	options := drawOptions(seed)
	options.Trace = trace
	options.Messages = messages
	return Play(options, func(w *World) {
		n := &nemesis{World: w, traffic: w.startTraffic()}
		n.traffic.stopped = w.chance(0.9) // Other clients cost more than all the rest.
		n.start()
		im := newImporter(n)
		im.keepTrying()
		w.Until(w.between(4*time.Second, 12*time.Second), im.succeeded)
		w.Run(w.between(0, time.Second))
		n.stopped = true
		n.traffic.stopped = true
		w.Heal()
		w.demandProgress()
		w.Await("an import succeeds", 10*recoverWithin, im.succeeded)
		w.Await("all imports have ended", recoverWithin, func() bool { return len(im.running()) == 0 })
		w.Run(max(im.lastStraggler-w.now, 0))
		w.Await("the stragglers have landed", recoverWithin, w.settled)
		im.audit()
	})
}

// An importer is an impatient operator with one input.
type importer struct {
	*nemesis
	input string
	keys  []string
	last  map[string]string // each key's last line
	sizes bulk.Sizes
	files memoryFiles

	// The chances that a run has the place file, is killed, has its node frozen under it, or is
	// joined by another, and that one of its messages is late.
	placed, killed, frozen, joined, lateness float64

	runs          []*importRun
	winner        *importRun    // of those that reported success, the last to begin its last command
	lastStraggler time.Duration // by when every message has arrived
}

func newImporter(n *nemesis) *importer {
	w := n.World
	im := &importer{
		nemesis: n, last: map[string]string{}, files: memoryFiles{},
		placed: pick(w, 0, 0.6, 0.6, 0.6, 1), killed: pick(w, 0.5, 0.9, 1), frozen: pick(w, 0, 0.5),
		joined: pick(w, 0, 0, 0.1, 0.4), lateness: pick(w, 0, 0.03, 0.2),
		sizes: bulk.Sizes{
			Batch: pick(w, 1, 80, 150), FirstStretch: pick(w, 1, 150), LargestStretch: pick(w, 150, 400),
			PlaceSpacing: pick[int64](w, 1, 3), SaveInterval: pick(w, time.Nanosecond, 100*time.Millisecond),
		},
	}
	for i := range pick(w, 3, 8, 20) {
		im.keys = append(im.keys, fmt.Sprint(prefixes[i%len(prefixes)], "import", i))
	}
	var input strings.Builder
	for i := range 20 + w.rand.IntN(40) {
		key := pick(w, im.keys...)
		im.last[key] = fmt.Sprint("line", i+1)
		fmt.Fprintf(&input, "%s\t%s\n", key, im.last[key])
	}
	im.input = input.String()
	return im
}

func (im *importer) running() []*importRun {
	return where(im.runs, func(r *importRun) bool { return !r.Ended })
}

// succeeded reports whether a run has reported success, and none counts as later. A later
// run is one that first heard from the cluster after the winner began its last command. Like any
// new import it may set a key back to an early line, and be stopped.
func (im *importer) succeeded() bool {
	if im.winner == nil {
		return false
	}
	return !slices.ContainsFunc(im.runs, func(r *importRun) bool {
		mayYetHear := r.heardAt == 0 && !r.Ended
		return mayYetHear || r.heardAt > im.winner.sentAt
	})
}

// keepTrying starts a run whenever none is left, and sometimes beside one.
func (im *importer) keepTrying() {
	if im.succeeded() {
		return
	}
	if len(im.running()) == 0 || !im.stopped && im.chance(im.joined) {
		im.start()
	}
	im.After(im.scale(10*time.Millisecond, time.Second), im.keepTrying)
}

func (im *importer) start() {
	w := im.World
	r := &importRun{
		Command: &Command{world: w, what: "import", region: w.rand.IntN(len(w.regions))},
		node:    pick(w, w.nodes...), silence: w.between(time.Second, 4*time.Second), patience: time.Minute,
		steps: rand.New(rand.NewPCG(uint64(len(im.runs)), uint64(w.now))),
	}
	if !im.stopped {
		im.bringFaults(r)
	}
	run := &bulk.Import{Link: r, Input: strings.NewReader(im.input), Sizes: im.sizes, Files: im.files, Progress: func(int64) {}}
	if w.chance(im.placed) {
		run.PlaceFile = "place"
	}
	im.runs = append(im.runs, r)
	w.operators.commands = append(w.operators.commands, r.Command)
	r.logf("starts at %s, with place file %q holding %s", r.node, run.PlaceFile, im.files[run.PlaceFile])
	r.spawn(func() {
		_, skipped, err := run.Run(context.Background())
		w.probeIf(skipped > 0 && err == nil, "an import went on from its place")
		w.probeIf(run.Restarted, "an import found its place out of date")
		w.probeIf(errors.Is(err, bulk.ErrSuperseded), "an import was superseded")
		w.probeIf(errors.Is(err, errImportTimedOut), "an import gave up")
		if err == nil && (im.winner == nil || r.sentAt > im.winner.sentAt) {
			im.winner = r
		}
		r.end(err)
	})
}

func (im *importer) bringFaults(r *importRun) {
	w := im.World
	r.patience = pick(w, r.patience, w.between(time.Second, 5*time.Second))
	strikeAt := 3 + w.rand.IntN(pick(w, 10, 20, 40)) // counts messages
	killed, frozen := w.chance(im.killed), w.chance(im.frozen)
	dozes := len(im.running()) > 0 && w.chance(0.5)
	r.Filter = func(to *Node, _ string, _ bool) (drop bool, delay time.Duration) {
		if dozes && r.heardAt > 0 { // between reading the fence and advancing it, while another run may finish
			dozes = false
			delay = w.between(0, r.silence)
		}
		strikeAt--
		if strikeAt == 0 && frozen {
			im.later(0, to.Pause)
			im.later(w.between(time.Second, 8*time.Second), to.Wake)
		}
		if strikeAt == 0 && killed {
			w.After(pick(w, 0, w.scale(time.Millisecond, time.Second)), r.Interrupt)
		}
		if !im.stopped && w.chance(im.lateness) {
			delay = w.scale(50*time.Millisecond, 15*time.Second)
		}
		im.lastStraggler = max(im.lastStraggler, w.now+delay+time.Second)
		return false, delay
	}
}

func (im *importer) audit() {
	n := im.Members()[0]
	for _, key := range im.keys {
		want := "$-1\r\n"
		if value := im.last[key]; value != "" {
			want = fmt.Sprintf("$%d\r\n%s\r\n", len(value), value)
		}
		if got := n.process.peek("GET", key); got != want {
			im.Failf("wrong answer: an import reported success, but %s ends as %q and not %q", key, got, want)
		}
	}
}
