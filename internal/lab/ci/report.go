package main

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"
)

// report prints what failed and a table of the lanes, and reports whether all passed.
func report(w io.Writer, jobs []*job, took time.Duration) (passed bool) {
	var failed []*job
	var lanes []string
	for _, j := range jobs {
		if j.err != nil {
			failed = append(failed, j)
		}
		if !slices.Contains(lanes, j.lane) {
			lanes = append(lanes, j.lane)
		}
	}

	fmt.Fprintln(w)
	for _, j := range jobs {
		if j.lane != "race" && len(j.transcript.skipped) > 0 {
			fmt.Fprintf(w, "skipped in %s: %v\n", j.name, j.transcript.skipped)
		}
	}
	for _, j := range jobs {
		// A warning about an install explains why a test then misses its tool.
		explains := j.name == "install" && len(failed) > 0 && len(j.transcript.unexplained) > 0
		if j.err != nil || explains {
			fmt.Fprintf(w, "\n======== %s (%s)\n", j, j.logPath())
			printEnds(w, j.transcript.unexplained)
		}
	}

	fmt.Fprintln(w)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "lane\t\tjobs\tfirst to last\tCPU\ttests\tsubtests\tskipped\tseeds\tmutants\t")
	for _, lane := range lanes {
		printLane(table, lane, jobs)
	}
	_ = table.Flush() // like the other printing

	fmt.Fprintln(w)
	for _, j := range failed {
		fmt.Fprintf(w, "FAIL %s: %v\n", j, j.err)
		for _, test := range j.transcript.failed {
			fmt.Fprintln(w, "      ", test)
		}
		for _, test := range j.transcript.running {
			fmt.Fprintln(w, "      ", test, "did not end")
		}
		// Some viewers show only the end of the output.
		const firstLines = 6
		for _, line := range j.transcript.unexplained[:min(len(j.transcript.unexplained), firstLines)] {
			fmt.Fprintf(w, "       | %.200s\n", line)
		}
	}
	fmt.Fprintf(w, "%s: %d of %d jobs passed, in %v\n", verdict(len(failed) == 0), len(jobs)-len(failed), len(jobs), took.Round(time.Second))
	return len(failed) == 0
}

func printLane(w io.Writer, lane string, all []*job) {
	var jobs, skipped int
	var first, last time.Time
	var cpu time.Duration
	var sum transcript
	passed := true
	for _, j := range all {
		if j.lane != lane {
			continue
		}
		if jobs == 0 || j.began.Before(first) {
			first = j.began
		}
		if end := j.began.Add(j.took); end.After(last) {
			last = end
		}
		jobs++
		passed = passed && j.err == nil
		cpu += j.cpu
		skipped += len(j.transcript.skipped)
		sum.tests += j.transcript.tests
		sum.subtests += j.transcript.subtests
		sum.seeds += j.transcript.seeds
		sum.mutants += j.transcript.mutants
	}
	fmt.Fprintf(w, "%s\t%s\t%d\t%v\t%v\t%d\t%d\t%d\t%d\t%d\t\n", lane, verdict(passed), jobs,
		last.Sub(first).Round(time.Second), cpu.Round(time.Second), sum.tests, sum.subtests, skipped, sum.seeds, sum.mutants)
}

// printEnds leaves out the middle of a long text. The job's log has all of it.
func printEnds(w io.Writer, lines []string) {
	const kept = 100
	if len(lines) > 2*kept {
		gap := fmt.Sprintf("[%d lines left out]", len(lines)-2*kept)
		lines = slices.Concat(lines[:kept], []string{gap}, lines[len(lines)-kept:])
	}
	for _, line := range lines {
		fmt.Fprintf(w, "%.500s\n", line)
	}
}

func verdict(passed bool) string {
	if passed {
		return "ok"
	}
	return "FAIL"
}
