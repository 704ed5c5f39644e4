package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// A transcript is what a job printed: the events of `go test -json`, plain text, or both.
type transcript struct {
	tests, subtests, seeds, mutants int // that passed, or were played
	skipped, failed                 []string
	running                         []string // when the output ended, as at a time-out or a panic

	// unexplained has every line but those of the tests that passed or were skipped.
	unexplained []string
}

type event struct{ Action, Package, Test, Output string }

func parse(text []byte) (t transcript) {
	var printed []event
	fine := map[event]bool{}
	for line := range bytes.Lines(text) {
		var e event
		if json.Unmarshal(line, &e) != nil || e.Action == "" {
			e = event{Output: string(line)}
		}
		if e.Output != "" {
			printed = append(printed, e)
		}
		if e.Test == "" {
			_, _ = fmt.Sscanf(e.Output, "seeds played: %d", &t.seeds) // Only the simulator prints that.
			continue
		}
		t.noteRunning(e)
		switch e.Action {
		case "pass":
			t.count(e.Test)
			fine[e.source()] = true
		case "skip":
			t.skipped = append(t.skipped, e.Test)
			fine[e.source()] = true
		case "fail":
			t.failed = append(t.failed, e.Test)
		}
	}
	for _, e := range printed {
		if !fine[e.source()] && !strings.HasPrefix(e.Output, "=== ") {
			t.unexplained = append(t.unexplained, strings.TrimSuffix(e.Output, "\n"))
		}
	}
	return t
}

func (t *transcript) noteRunning(e event) {
	switch e.Action {
	case "run", "cont":
		t.running = append(t.running, e.Test)
	case "pause", "pass", "skip", "fail":
		t.running = slices.DeleteFunc(t.running, func(test string) bool { return test == e.Test })
	}
}

func (e event) source() event { return event{Package: e.Package, Test: e.Test} }

func (t *transcript) count(test string) {
	switch {
	case strings.HasPrefix(test, "TestMutants/"):
		t.mutants++
	case strings.Contains(test, "/"):
		t.subtests++
	default:
		t.tests++
	}
}
