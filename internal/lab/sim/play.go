package sim

import (
	"fmt"
	"runtime/debug"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/replica"
)

// Result is what came of a run.
type Result struct {
	// Err is nil if the run passed. Its first line gives the reason.
	Err error

	// Digest covers every message, save and reply, with its time. With fullDigests set,
	// two runs with the same digest were the same run.
	Digest uint64

	Elapsed  time.Duration // simulated
	Counters replica.Counters
	Probes   map[string]int // how often the run reached each rare situation
}

// Play forms a cluster and runs a script on it. It then ends all faults, demands
// progress, and checks the whole record. A panic anywhere is a failure like any other.
func Play(options Options, script func(*World)) (result Result) {
	w := newWorld(options)
	defer func() {
		if cause := recover(); cause != nil {
			result.Err = w.explain(cause)
		}
		result.Digest, result.Elapsed, result.Probes = w.digest.sum, w.now, w.probes
		afterPlay(options, script, result)
		w.traceEnd(result.Err)
		w.interruptCommands()
		w.hangUp()
	}()
	w.Logf("seed %d: %d voters, %d readers, max clock offset %v, tuning %+v",
		options.Seed, w.options.Voters, options.Readers, options.MaxClockOffset, options.Tuning)
	w.form()
	if options.SplitsVoters {
		w.splitVoters()
		w.Logf("shares: %s", describeShares(w.ledger.newest.Members))
	}
	clear(w.probes) // Every cluster is formed by a restart from disks.
	if options.Spreads && !options.SplitsVoters {
		w.spreadAtRandom()
	}
	script(w)
	w.stopChildren()
	w.Heal()
	w.demandProgress()
	w.slowTicks()
	w.audit()
	w.checkNoFalseAlarm()
	return Result{Counters: w.Counters()}
}

type failure string

// Failf ends the run as a failure.
func (w *World) Failf(format string, args ...any) { panic(failure(fmt.Sprintf(format, args...))) }

// explain must be called while the panic's stack is still there.
func (w *World) explain(cause any) error {
	if f, ok := cause.(failure); ok {
		return fmt.Errorf("at %s: %s", seconds(w.now), f)
	}
	_, stack, _ := strings.Cut(string(debug.Stack()), "\npanic(")
	place := ""
	for line := range strings.Lines(stack) {
		if _, file, ok := strings.Cut(line, "/internal/"); ok && line[0] == '\t' && !strings.Contains(line, "/src/") {
			place, _, _ = strings.Cut(strings.TrimSpace(file), " ")
			break
		}
	}
	return fmt.Errorf("at %s: panic in %s: %v\npanic(%s", seconds(w.now), place, cause, stack)
}
