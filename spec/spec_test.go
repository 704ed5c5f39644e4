// Package spec checks the formal models in perch.pml and stamps.pml with Spin.
package spec

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/lab/tool"
)

// -long searches scopes of up to 22,451,954 states. It is off because that takes eight minutes and several GB
// (spec/README.md). Pass it after a change to a model or to a rule that one checks. See journal/formal-model.md.
var long = flag.Bool("long", false, "also search the large scopes, which takes minutes and up to 8 GB")

// scope bounds a search. Within it, the search is exhaustive.
type scope struct {
	slots          int
	roster         bool
	ballots        bool
	voterRestarts  int
	holderRestarts int
}

func (s scope) model() (file, defines string) {
	return "perch.pml", fmt.Sprintf(
		"#define SLOTS %d\n#define ROSTER %d\n#define BALLOTS %d\n#define VOTER_RESTARTS %d\n#define HOLDER_RESTARTS %d\n",
		s.slots, bit(s.roster), bit(s.ballots), s.voterRestarts, s.holderRestarts)
}

// A modeller names a model, and gives the definitions that bound it.
type modeller interface{ model() (file, defines string) }

func bit(set bool) int {
	if set {
		return 1
	}
	return 0
}

var scopes = map[string]scope{
	"three slots":         {slots: 3, roster: true},
	"ballots":             {slots: 2, roster: true, ballots: true},
	"a voter restarts":    {slots: 2, roster: true, voterRestarts: 1},
	"all voters restart":  {slots: 1, voterRestarts: 3},
	"the holder restarts": {slots: 2, holderRestarts: 1},
	"everything":          {slots: 1, roster: true, ballots: true, voterRestarts: 1, holderRestarts: 1},
}

var largeScopes = map[string]scope{
	"three slots and ballots":   {slots: 3, roster: true, ballots: true},
	"two voters restart":        {slots: 2, roster: true, voterRestarts: 2},
	"voter and holder restart":  {slots: 2, ballots: true, voterRestarts: 1, holderRestarts: 1},
	"roster and holder restart": {slots: 2, roster: true, ballots: true, holderRestarts: 1},
}

func TestNoReadIsStale(t *testing.T) {
	t.Parallel()
	for name, s := range scopes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			prove(t, s)
		})
	}
}

func TestNoReadIsStaleInLargeScopes(t *testing.T) {
	if !*long {
		t.Skip("run `go test ./spec -v -long -timeout 30m` for these")
	}
	for name, s := range largeScopes {
		t.Run(name, func(t *testing.T) { prove(t, s) })
	}
}

// Each flaw is sought in a scope that is clean without it.
func TestEachRuleIsNeeded(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ rule, flaw, scope string }{
		{"R1", "ShortDebt", "three slots"},
		{"R2", "NoFloor", "three slots"},
		{"R3", "NoIncarnations", "the holder restarts"},
		{"R4", "SureAtOnce", "all voters restart"},
		{"R5", "MajorityAlone", "three slots"},
		{"R5", "OneWitness", "three slots"},
		{"R6", "AnyBallot", "ballots"},
		{"R7", "Truncate", "ballots"},
		{"R8", "NewSetOnly", "three slots"},
		{"R8", "ServeUntilApplied", "three slots"},
		{"R13", "JoinAtOnce", "all voters restart"},
		{"R13", "OldWitness", "all voters restart"},
	} {
		t.Run(c.rule+" "+c.flaw, func(t *testing.T) {
			t.Parallel()
			refute(t, scopes[c.scope], c.flaw, "value[carriedOut]>=revealed")
		})
	}
}

// A model that answered no reads would be safe too.
func TestHeldReadsAreAnswered(t *testing.T) {
	t.Parallel()
	refute(t, scopes["three slots"], "NoHeldReads", "value[carriedOut]==waitsFor")
}

var (
	states     = regexp.MustCompile(`[\d.e+]+ states`)
	violation  = regexp.MustCompile(`assertion violated.*`)
	incomplete = regexp.MustCompile(`Search not completed|depth too small|out of memory|MEMLIM`)
)

func prove(t *testing.T, s modeller) {
	out := search(t, s, "None", "-O1")
	if !strings.Contains(out, "errors: 0") || incomplete.MatchString(out) {
		t.Fatalf("the search found a violation or did not finish; README.md says how to see the trail\n%s", out)
	}
	t.Logf("%+v: exhaustive, no violation, %s", s, states.FindString(out))
}

// refute expects the assertion with the given text to fail.
func refute(t *testing.T, s modeller, flaw, assertion string) {
	out := search(t, s, flaw, "-O0") // compiling takes longer than the search
	if !strings.Contains(violation.FindString(out), assertion) {
		t.Fatalf("the search should have violated %s\n%s", assertion, out)
	}
	t.Logf("%s, after %s", violation.FindString(out), states.FindString(out))
}

// search builds Spin's verifier, runs it, and returns what it printed.
func search(t *testing.T, s modeller, flaw, optimise string) string {
	if testing.Short() {
		t.Skip("the searches take two minutes of CPU")
	}
	tool.Need(t, "spin")
	tool.Need(t, "gcc")
	// Reading the model here also tells go test when its cached result is stale.
	file, defines := s.model()
	model, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	model = fmt.Appendf(nil, "%s#define FLAW %s\n#line 1\n%s", defines, flaw, model)
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, file), model, 0o600); err != nil {
		t.Fatal(err)
	}
	run(t, dir, "spin", "-a", file)
	run(t, dir, "gcc", optimise, "-w", "-DSAFETY", "-DNOREDUCE", "-DMEMLIM=8192", "-o", "pan", "pan.c")
	return run(t, dir, "./pan", "-E", "-n") // a run may end anywhere
}

func run(t *testing.T, dir, name string, args ...string) string {
	cmd := exec.CommandContext(t.Context(), name, args...)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", name, err, out)
	}
	return string(out)
}
