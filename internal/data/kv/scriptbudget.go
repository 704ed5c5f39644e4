package kv

import (
	"encoding/binary"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/version"
)

// These decide results, so new values need a new form of command.
const (
	// A script of less work, an eighth of a millisecond, is not counted.
	minBudgetedWork = 256 << 10

	// A user's scripts may run for maxScriptLead longer than the time that has passed between their dates.
	maxScriptLead     = 750 * time.Millisecond
	workPerNanosecond = 2

	// From version.BriefOverdrafts on, any other command may pass its allowance only within this lead. After that
	// it is deferred, and its origin sends it again in its user's turn, so nothing is lost by stopping early.
	maxCommandLead = maxWork / workPerNanosecond * time.Nanosecond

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
// From version.Mended on, the account also covers wrong estimates. Until it is spent, any command may pass its allowance.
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

// budgets returns the accounts for an op whose origin has granted it an allowance, or nil if it is not counted.
func (o *op) budgets(granted int) scriptBudgets {
	scripts := &o.machine.scripts
	switch {
	case o.time == 0, !o.runsScripts && granted >= maxWork:
		return nil
	case o.runsScripts && o.command.Kind == Write:
		return scripts.budgets
	case o.number == 0, !o.machine.isMended():
		return nil
	case o.runsEverywhere():
		return scripts.budgets
	}
	return scripts.readBudgets
}

// lead returns the op's time, and how far its user's work is ahead of that.
func (b scriptBudgets) lead(o *op) (now, lead time.Duration) {
	clock := o.clock
	if o.runsScripts {
		clock = o.toldTime
	}
	// The logClock stands still for a while after the clocks have gone back.
	now = time.Duration(min(clock, o.time+maxDateSpread.Milliseconds())) * time.Millisecond
	lead = b[o.user] - now
	var longest time.Duration = maxWork / workPerNanosecond
	if o.machine.isRevised() {
		longest = maxJobWork / workPerNanosecond
	}
	if lead < 0 || lead > maxScriptLead+longest { // Scripts cannot get that far ahead, so the clocks have been set back.
		lead = 0
	}
	return now, lead
}

// adjustAllowance comes before the op runs.
func (o *op) adjustAllowance() {
	budgets := o.budgets(o.allowance)
	if budgets == nil {
		return
	}
	switch _, lead := budgets.lead(o); {
	case lead > maxScriptLead && o.paysForAllItsWork() && o.command.Kind == Write:
		o.allowance = min(o.allowance, o.entryWork()+minScriptAllowance)
	case lead <= o.maxLead() && o.machine.isMended():
		o.allowance = maxWork
	}
}

// maxLead is the lead up to which the op may pass its allowance.
func (o *op) maxLead() time.Duration {
	if !o.runsScripts && o.runsEverywhere() && o.mayBeDeferred() && o.machine.Level() >= version.BriefOverdrafts {
		return maxCommandLead
	}
	return maxScriptLead
}

// paysForAllItsWork is true of a script that is granted more than its origin has set aside. Any other op pays for what was not granted.
func (o *op) paysForAllItsWork() bool { return o.runsScripts && o.meter != formResent }

// chargeBudget comes after the op has run.
func (o *op) chargeBudget(granted int) {
	work := min(o.work, o.allowance) - granted
	if o.paysForAllItsWork() {
		work = min(o.work, o.allowance) - o.entryWork()
	}
	if work <= 0 || o.runsScripts && work < minBudgetedWork {
		return
	}
	budgets := o.budgets(granted)
	if budgets == nil {
		return
	}
	now, lead := budgets.lead(o)
	end := now + lead + time.Duration(work/workPerNanosecond)
	budgets[o.user] = end
	if o.runsEverywhere() {
		value := binary.BigEndian.AppendUint64(nil, uint64(end))
		o.others = append(o.others, o.machine.record(recordScriptBudget, uint64(o.user), value))
	}
}
