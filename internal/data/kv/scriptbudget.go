package kv

import (
	"encoding/binary"
	"time"

	"github.com/perchdb/perch/internal/machine"
)

// These decide results, so new values need a new form of command.
const (
	// A script of less work, an eighth of a millisecond, is not counted.
	minBudgetedWork = 256 << 10

	// A user's scripts may run for maxScriptLead longer than the time that has passed between their dates.
	maxScriptLead     = 750 * time.Millisecond
	workPerNanosecond = 2

	// Scripts reach the log up to about this much out of the order of their dates.
	maxDateSpread = 2 * time.Second

	// Beyond its lead, a user's script gets only this much more than its entry costs.
	minScriptAllowance = 64 << 10
)

const recordScriptBudget byte = 'Y'

// scriptBudgets bounds the time for which one user's scripts can hold up the log.
//
// An origin admits scripts by what they have cost so far, and allows each many times that. If a script
// turns out endless, thousands of its calls may be in the log already, and every write waits behind them.
// So the log keeps an account of its own. Once that is spent, the user's scripts are stopped almost at
// once, like any that outgrow their allowance. Origins admit at most half of what this account
// allows, so scripts that cost what was expected never meet it.
//
// The account goes by work and by the dates in the log, and so is the same on every node. It is the time by which
// the user's scripts would have ended if each had begun at its date, or at the end of the one before. On disk:
//
//	recordScriptBudget | user:64  ->  nanoseconds:64
type scriptBudgets map[machine.User]time.Duration

func loadScriptBudgets(state machine.Scanner) scriptBudgets {
	budgets := scriptBudgets{}
	scanRecords(state, recordScriptBudget, 0, func(user uint64, value []byte) bool {
		budgets[machine.User(user)] = time.Duration(binary.BigEndian.Uint64(value))
		return true
	})
	return budgets
}

// isBudgeted leaves out reads, which only their origin runs, and scripts without a date.
func (o *op) isBudgeted() bool { return o.runsScripts && o.command.Kind == Write && o.time != 0 }

// scriptLead returns the op's time, and how far its user's scripts are ahead of that.
func (o *op) scriptLead() (now, lead time.Duration) {
	// The scriptClock never goes back, but it stands still for a while after the clocks have.
	now = time.Duration(min(o.toldTime, o.time+maxDateSpread.Milliseconds())) * time.Millisecond
	lead = o.machine.scripts.budgets[o.user] - now
	if lead < 0 || lead > maxScriptLead+maxWork/workPerNanosecond { // Scripts cannot get that far ahead, so the clocks have been set back.
		lead = 0
	}
	return now, lead
}

// limitScripts comes before the op runs.
func (o *op) limitScripts() {
	if !o.isBudgeted() {
		return
	}
	if _, lead := o.scriptLead(); lead > maxScriptLead {
		o.allowance = min(o.allowance, o.entryWork()+minScriptAllowance)
	}
}

// chargeScripts comes after it has run.
func (o *op) chargeScripts() {
	if !o.isBudgeted() {
		return
	}
	work := min(o.work, o.allowance) - o.entryWork()
	if work < minBudgetedWork {
		return
	}
	now, lead := o.scriptLead()
	end := now + lead + time.Duration(work/workPerNanosecond)
	o.machine.scripts.budgets[o.user] = end
	value := binary.BigEndian.AppendUint64(nil, uint64(end))
	o.others = append(o.others, o.machine.record(recordScriptBudget, uint64(o.user), value))
}
