// Package history judges a record of what clients sent and what they got back.
//
// [Check] asks whether one copy of the data, changing at single instants, could
// have given the replies, and whether the log tells the same story as the
// clients. [Prefixes] asks whether writes became visible in the log's order.
// [MergeLogs] asks whether the replicas keep one log.
//
// The package has its own model of the commands and shares no code with the
// server, so that one mistake cannot hide on both sides. It reads no clock and
// draws no random number: one record always gets one result.
package history

import (
	"fmt"
	"strings"
	"time"
)

// Op is one command, sent once. A retry is another Op.
type Op struct {
	Client int
	Node   string

	// Args is the command as sent, with its ONCE prefix if it had one, and
	// without TAGGED.
	Args []string

	// Call and Return are nanoseconds on one clock. Operations whose times
	// touch are concurrent. Return matters only if the outcome is Done.
	Call, Return int64

	Reply   string // raw RESP2
	Outcome Outcome

	// After is 1 + the index of the operation sent just before this one on the
	// same untagged connection, or 0. Of two operations so chained that both
	// take effect, the earlier takes effect first. The exception is a read
	// behind an Unknown write, which may go ahead once the server has given up
	// waiting for the write.
	After int

	// Together says that it went in one small write with the operation that After
	// names. A write then has no effect if a command ahead of it got TRYAGAIN or LOADING.
	Together bool `json:",omitempty"`
}

// Outcome is what a client knows about an operation's effect.
type Outcome uint8

const (
	Done    Outcome = iota // it took effect, and Reply is its result
	Refused                // it had no effect
	Unknown                // it may take effect at any time after Call, or never
)

// OutcomeOf classifies a raw reply. The empty string stands for no reply.
func OutcomeOf(reply string) Outcome {
	has := func(prefix string) bool { return strings.HasPrefix(reply, prefix) }
	switch {
	case reply == "" || has("-UNKNOWN") || has("-REPLYLOST"):
		return Unknown
	case has("-NOLEASE") || has("-TRYAGAIN") || has("-LOADING") || has("-OOM"):
		return Refused
	case has("-NOSCRIPT") || has("-ERR the script "): // It did not run, or was undone.
		return Refused
	}
	return Done
}

func (op Op) String() string {
	end := fmt.Sprintf("%v", time.Duration(op.Return))
	result := strings.TrimSpace(strings.ReplaceAll(op.Reply, "\r\n", " "))
	switch op.Outcome {
	case Unknown:
		end, result = "?", "unknown"
	case Refused:
		result = "refused"
	}
	return fmt.Sprintf("[%v, %s] client %d at %s: %s -> %s",
		time.Duration(op.Call), end, op.Client, op.Node, strings.Join(op.Args, " "), result)
}

// Verdict is the answer of a check. Only Linearizable is a pass.
type Verdict uint8

const (
	Linearizable Verdict = iota
	Violation
	Unfinished // the search ran out of budget, or the record is beyond the model
)

func (v Verdict) String() string {
	return [...]string{"linearizable", "violation", "unfinished"}[v]
}

// Kind sorts violations by what went wrong.
type Kind uint8

const (
	WrongAnswer    Kind = iota + 1 // no order of the operations gives their replies
	LostWrite                      // an acknowledged write is not in the log
	BrokenLog                      // the log has a gap, a fork, a stray entry or a wrong order
	BrokenPipeline                 // a write was acknowledged behind a refusal in its pipeline
	OutOfOrder                     // writes became visible in another order than the log's
)

// Result is a verdict and, unless it is a pass, the reason.
type Result struct {
	Verdict     Verdict
	Kind        Kind   // set only for a Violation
	Explanation string // for people
	Ops         []int  // indexes of the operations to blame
}

// OK reports whether the check finished and found nothing.
func (r Result) OK() bool { return r.Verdict == Linearizable }

func (r Result) String() string {
	if r.OK() {
		return r.Verdict.String()
	}
	return r.Verdict.String() + ": " + r.Explanation
}

// maxShown bounds an explanation. The latest operations are the ones shown,
// because the earlier ones usually only set the scene.
const maxShown = 16

func violation(kind Kind, ops []Op, blamed []int, format string, args ...any) Result {
	var text strings.Builder
	fmt.Fprintf(&text, format, args...)
	hidden := max(0, len(blamed)-maxShown)
	if hidden > 0 {
		fmt.Fprintf(&text, "\n  (%d earlier operations)", hidden)
	}
	for _, i := range blamed[hidden:] {
		fmt.Fprintf(&text, "\n  #%d %v", i, ops[i])
		if ops[i].After > 0 {
			fmt.Fprintf(&text, " (pipelined behind #%d)", ops[i].After-1)
		}
	}
	return Result{Verdict: Violation, Kind: kind, Explanation: text.String(), Ops: blamed}
}

func unfinished(format string, args ...any) Result {
	return Result{Verdict: Unfinished, Explanation: fmt.Sprintf(format, args...)}
}
