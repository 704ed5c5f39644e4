package verify

import (
	"fmt"
	"strings"
)

// promise indexes Report.Promises.
type promise int

const (
	durable promise = iota
	oneOrder
	freshReads
	refusesWhenCutOff
	resumes
	// pipelines is no promise of the five, but has a verdict of its own.
	pipelines
)

var promiseTitles = [...]string{
	durable:           "acknowledged writes survive",
	oneOrder:          "one order, no gap or fork",
	freshReads:        "reads see all earlier writes",
	refusesWhenCutOff: "cut off or paused: never stale",
	resumes:           "writes resume within 1 s",
	pipelines:         "pipelines run as they were sent",
}

// Status is the verdict on one promise. A later one overrides an earlier.
type Status int

const (
	NotTested  Status = iota // the run had no fault that bears on it
	Held                     // it was checked throughout, and nothing was found
	Unfinished               // the check could not be completed, which is not a pass
	Violated
)

func (s Status) String() string {
	return [...]string{"not tested", "held", "UNFINISHED", "VIOLATED"}[s]
}

// Finding is a status and the first evidence for it.
type Finding struct {
	Status   Status
	Evidence string
}

// Report is the result of a run.
type Report struct {
	Seed     uint64
	Promises [len(promiseTitles)]Finding
	// Troubles are failures outside the promises, such as a node that did not come
	// back. Any of them fails the run.
	Troubles []string

	Reads, Writes    int // answered
	Refused, Unknown int
	Caches           EdgeReport

	TimelinePath string
	HistoryDir   string // empty if the run passed
	timeline     *timeline
}

// Passed reports whether every check finished and found nothing.
func (r *Report) Passed() bool {
	for _, f := range r.Promises {
		if f.Status > Held {
			return false
		}
	}
	return len(r.Troubles) == 0
}

func (r *Report) String() string {
	text := r.timeline.sparklines() + "\n"
	for p, f := range r.Promises {
		number := fmt.Sprint(p+1, ".")
		if promise(p) == pipelines {
			number = "+ "
		}
		text += fmt.Sprintf("%s %-31s %-11v %s\n", number, promiseTitles[p], f.Status, strings.ReplaceAll(f.Evidence, "\n", "\n   "))
	}
	if r.Caches.Edges > 0 {
		text += fmt.Sprintf("   %v\n", r.Caches)
	}
	for _, trouble := range r.Troubles {
		text += "trouble: " + trouble + "\n"
	}
	text += "\ntimeline: " + r.TimelinePath + "\n"
	verdict := "PASS"
	if !r.Passed() {
		verdict = "FAIL"
		text += "history:  " + r.HistoryDir + "\n"
	}
	return text + fmt.Sprintf("%s: seed %d, %d faults, %d reads and %d writes answered, %d refused, %d unknown\n",
		verdict, r.Seed, len(r.timeline.events), r.Reads, r.Writes, r.Refused, r.Unknown)
}
