package verify

import (
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/sys/config"
)

const (
	// resumeLimit is promise 5.
	resumeLimit = time.Second
	// leaseLimit is longer than any lease. A node cut off for this long must refuse
	// even a read that it would get right.
	leaseLimit = 1500 * time.Millisecond
	// searchBudget is larger than a simulation can afford: a real run is dear to repeat.
	searchBudget = 3 * history.DefaultBudget
	// quickBudget is for when the run has already failed.
	quickBudget = history.DefaultBudget / 100
	maxTroubles = 10
)

// A judge turns the record into a Report. While the run is under way only find
// and trouble are called. Then come begin, window for each window, order for each
// window, and finish.
type judge struct {
	loadEnded time.Duration // when the clients stopped sending
	startedBy int64         // the cluster's time just after the record's clock was zero, in milliseconds since 1970

	nodes   []config.Node
	regions map[string]string // by node

	mu     sync.Mutex
	report Report

	isolations    map[string][]Event // by node: its cuts and pauses, in order
	isolatedReads int                // reads sent to a node during one of them
	leaderPauses  []leaderPause      // in order

	// prefixes gets every entry from the ledger during the run.
	prefixes history.Prefixes
	listings int // KEYS, SCAN and DBSIZE that were answered and judged

	pipelined int // commands sent behind another on an untagged connection
}

type leaderPause struct {
	Event
	// resumed holds, by region, the time from the pause to the first answer to a
	// write begun after it.
	resumed map[string]time.Duration
}

func newJudge(nodes []config.Node) *judge {
	j := &judge{nodes: nodes, regions: map[string]string{}, isolations: map[string][]Event{}}
	for _, node := range nodes {
		j.regions[node.Name] = node.Region
	}
	return j
}

func (j *judge) find(p promise, status Status, evidence string) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if status > j.report.Promises[p].Status {
		j.report.Promises[p] = Finding{status, evidence}
	}
}

func (j *judge) trouble(err error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if len(j.report.Troubles) < maxTroubles {
		j.report.Troubles = append(j.report.Troubles, err.Error())
	}
}

func (j *judge) begin(events []Event, length time.Duration) {
	j.report.timeline = newTimeline(events, length)
	for _, e := range events {
		if e.Fault == faultCut || e.Fault == faultPause || e.Fault == faultPauseLeader {
			j.isolations[e.Target] = append(j.isolations[e.Target], e)
		}
		timed := e.End-e.Start > resumeLimit || e.Detail == untilResumed
		if e.Fault == faultPauseLeader && timed {
			j.leaderPauses = append(j.leaderPauses, leaderPause{e, map[string]time.Duration{}})
		}
	}
}

func isRead(op history.Op) bool {
	return slices.Contains([]string{"GET", "MGET", "EXISTS"}, op.Args[0]) || history.IsListing(op.Args)
}

// window judges one window, which is kept at path. Its log is nil if no voter's
// could be read to the end.
func (j *judge) window(path string, ops []history.Op, log []history.Entry) {
	for _, op := range ops {
		j.tally(op)
	}
	j.noteOnlyCopies(ops)
	unfinished := func(why string, promises ...promise) {
		for _, p := range promises {
			j.find(p, Unfinished, why)
		}
	}
	if log == nil {
		unfinished("no voter's log could be read to its end", durable, oneOrder)
	}
	budget := searchBudget
	if !j.report.Passed() {
		budget = quickBudget
	}
	result := j.check(ops, log, budget)
	if result.OK() {
		j.order(path, ops, log)
	}
	if result.Verdict == history.Violation {
		// If the window is better off without its pipelines, they are to blame.
		apart := withoutPipelines(ops)
		rest := j.check(apart, log, budget)
		if rest.OK() || result.Kind == history.BrokenPipeline {
			j.find(pipelines, Violated, path+": "+result.Explanation)
			ops = apart
			result = rest
		}
	}
	if p, ok := map[history.Kind]promise{history.LostWrite: durable, history.BrokenLog: oneOrder}[result.Kind]; ok {
		j.find(p, Violated, path+": "+result.Explanation)
		unfinished("the check of the log stopped at the first violation", durable, oneOrder)
		result = j.check(ops, nil, quickBudget) // The replies can still speak for themselves.
	}
	evidence := path + ": " + result.Explanation
	switch result.Verdict {
	case history.Unfinished:
		unfinished(evidence, durable, freshReads, refusesWhenCutOff, pipelines)
	case history.Violation:
		j.find(freshReads, Violated, evidence)
		unfinished("the check of the replies stopped at the first violation", durable, refusesWhenCutOff, pipelines)
		for _, i := range result.Ops {
			if i >= len(ops) { // It is a key's end, which the check has added.
				continue
			}
			if e, ok := j.isolationOf(ops[i]); ok && isRead(ops[i]) {
				j.find(refusesWhenCutOff, Violated, fmt.Sprintf("during %v: %s", e, evidence))
			}
		}
	}
}

// order holds a window to the log's order, and to what the windows so far have shown of it.
func (j *judge) order(path string, ops []history.Op, log []history.Entry) {
	if log == nil {
		return // That leaves promise 2 unfinished.
	}
	if result := j.prefixes.Check(ops, log); !result.OK() {
		j.find(oneOrder, Violated, path+": "+result.Explanation)
	}
}

// withoutPipelines returns the history as if each command had had a connection of its own.
func withoutPipelines(ops []history.Op) []history.Op {
	ops = slices.Clone(ops)
	for i := range ops {
		ops[i].After = 0
	}
	return ops
}

// isolationOf returns the cut or pause of its node that op overlapped, if any.
func (j *judge) isolationOf(op history.Op) (Event, bool) {
	events := j.isolations[op.Node]
	i := sort.Search(len(events), func(i int) bool { return events[i].End >= time.Duration(op.Call) })
	if i == len(events) || events[i].Start > time.Duration(op.Return) {
		return Event{}, false
	}
	return events[i], true
}

func (j *judge) tally(op history.Op) {
	call, ret := time.Duration(op.Call), time.Duration(op.Return)
	j.report.timeline.add(op)
	if op.After > 0 {
		j.pipelined++
	}
	if e, ok := j.isolationOf(op); ok && isRead(op) {
		j.isolatedReads++
		if e.Fault == faultCut && op.Outcome == history.Done && call > e.Start+leaseLimit && ret < e.End {
			j.find(refusesWhenCutOff, Violated, fmt.Sprintf("answered %v after it was cut off: %v", (call-e.Start).Round(time.Millisecond), op))
		}
	}
	switch {
	case op.Outcome == history.Refused:
		j.report.Refused++
	case op.Outcome == history.Unknown:
		j.report.Unknown++
	case isRead(op):
		j.report.Reads++
		if _, isNode := j.regions[op.Node]; !isNode {
			j.report.Caches.Reads++
		}
		if history.IsListing(op.Args) && (op.Args[0] != "DBSIZE" || j.prefixes.Counts()) {
			j.listings++
		}
	default:
		j.report.Writes++
		// A repeat under ONCE may be answered from before the pause, and proves nothing.
		if op.Args[0] != "ONCE" {
			j.noteResumed(j.regions[op.Node], call, ret)
		}
	}
}

// noteOnlyCopies counts the ONCE writes that were never repeated, since a region may send no other
// kind for most of a second. All copies of a write are in one window.
func (j *judge) noteOnlyCopies(ops []history.Op) {
	copies := map[string]int{}
	for _, op := range ops {
		if op.Args[0] == "ONCE" {
			copies[op.Args[1]]++
		}
	}
	for _, op := range ops {
		if op.Args[0] == "ONCE" && copies[op.Args[1]] == 1 && op.Outcome == history.Done {
			j.noteResumed(j.regions[op.Node], time.Duration(op.Call), time.Duration(op.Return))
		}
	}
}

// noteResumed counts an acknowledged write for every pause that began before it was sent. Pauses
// may follow each other so closely that a region sends no write between them.
func (j *judge) noteResumed(region string, call, ret time.Duration) {
	before := sort.Search(len(j.leaderPauses), func(i int) bool { return j.leaderPauses[i].Start > call })
	for _, pause := range slices.Backward(j.leaderPauses[:before]) {
		if sofar, ok := pause.resumed[region]; ok && sofar <= ret-pause.Start {
			return // That write counted for the earlier pauses too.
		}
		pause.resumed[region] = ret - pause.Start
	}
}

func (j *judge) finish(entries, compared int) *Report {
	r := &j.report
	if r.Reads == 0 || r.Writes == 0 {
		j.trouble(fmt.Errorf("%d reads and %d writes were answered, which shows nothing", r.Reads, r.Writes))
	}
	j.find(durable, Held, fmt.Sprintf("%d acknowledgements found in the log; every key read back at every node", r.Writes))
	j.find(oneOrder, Held, fmt.Sprintf("%d entries, %d comparisons with other copies; all reads and %d listings of keys in that order", entries, compared, j.listings))
	if !j.prefixes.Counts() {
		j.report.Promises[oneOrder].Evidence += " (DBSIZE was not judged, since the cluster has other keys)"
	}
	j.find(freshReads, Held, fmt.Sprintf("%d reads are linearizable", r.Reads))
	if j.isolatedReads > 0 {
		j.find(refusesWhenCutOff, Held, fmt.Sprintf("%d reads at cut-off or paused nodes", j.isolatedReads))
	}
	if j.pipelined > 0 {
		j.find(pipelines, Held, fmt.Sprintf("%d commands kept their order, and no write passed a refusal", j.pipelined))
	}
	j.judgeResumes()
	return r
}

// judgeResumes holds every region that has a running node to the limit.
func (j *judge) judgeResumes() {
	var times []time.Duration
	for _, pause := range j.leaderPauses {
		for _, node := range j.nodes {
			if node.Name == pause.Target {
				continue
			}
			took, ok := pause.resumed[node.Region]
			times = append(times, took)
			when := fmt.Sprintf("after %v at %.1fs", pause.Event, pause.Start.Seconds())
			if !ok && j.loadEnded < pause.Start+resumeLimit { // Only an interruption ends the load so soon.
				j.find(resumes, Unfinished, when+", the clients stopped before the limit was up")
			} else if !ok {
				j.find(resumes, Violated, fmt.Sprintf("%s, no write was answered in %s", when, node.Region))
			} else if took > resumeLimit {
				j.find(resumes, Violated, fmt.Sprintf("%s, %s took %v", when, node.Region, took.Round(time.Millisecond)))
			}
		}
	}
	if len(times) > 0 {
		j.find(resumes, Held, fmt.Sprintf("%d pauses of the leader; the slowest region took %v", len(j.leaderPauses), slices.Max(times).Round(time.Millisecond)))
	}
}
