package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/lab/tool"
)

func inScratch(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.MkdirAll(outputDir, 0o755); err != nil {
		t.Fatal(err)
	}
}

func script(lane, name, text string) *job {
	return &job{lane: lane, name: name, cores: 1, command: []string{"/bin/sh", "-c", text}}
}

func TestTheReportShowsOnlyWhatFailed(t *testing.T) {
	inScratch(t)
	jobs := []*job{
		script("tests", "mixed", `while read -r line; do printf '%s\n' "$line"; done <<-END; exit 1
			{"Action":"output","Test":"TestGood","Output":"chatter\n"}
			{"Action":"pass","Test":"TestGood"}
			{"Action":"output","Test":"TestBad","Output":"got 1, want 2\n"}
			{"Action":"fail","Test":"TestBad"}
			{"Action":"run","Test":"TestHung"}
			{"Action":"output","Test":"TestHung","Output":"panic: test timed out\n"}
			{"Action":"build-output","Output":"undefined: x\n"}
			plain words
		END`),
		script("tests", "good", "echo chatter"),
	}
	runAll(1, nil, jobs)
	var text strings.Builder
	if report(&text, jobs, 0) {
		t.Error("it passed")
	}
	for _, want := range []string{"got 1, want 2", "panic: test timed out", "undefined: x", "plain words", "TestBad", "TestHung did not end", "FAIL: 1 of 2 jobs passed"} {
		if !strings.Contains(text.String(), want) {
			t.Errorf("%q is not in:\n%s", want, &text)
		}
	}
	if strings.Contains(text.String(), "chatter") {
		t.Errorf("it shows what passed:\n%s", &text)
	}
}

func TestAJobThatCannotStartFails(t *testing.T) {
	inScratch(t)
	jobs := []*job{{lane: "lint", name: "absent", command: []string{"./absent"}}}
	runAll(1, nil, jobs)
	if report(&strings.Builder{}, jobs, 0) {
		t.Error("it passed")
	}
}

func TestEveryPackageWithTestsIsInItsLanes(t *testing.T) {
	t.Chdir("../../..")
	jobs, err := plan([]string{".", "blackbox", toolsModule}, 32, false)
	if err != nil {
		t.Fatal(err)
	}
	lanes := map[string][]string{}
	for _, j := range jobs {
		lanes[j.name] = append(lanes[j.name], j.lane)
	}
	for name, want := range map[string][]string{
		"internal/lab/ci":                    {"tests", "race"},
		"internal/node":                      {"tests", "race"},
		simulatorPackage:                     {"race", "simulator"},
		"internal/data/tree":                 {"tests"},
		mutantsPackage + " of the simulator": {"mutants"},
		mutantsPackage + " of the rest":      {"mutants"},
		"blackbox":                           {"tests"},
		"vet blackbox":                       {"lint"},
		"golangci-lint .":                    {"lint"},
	} {
		if !slices.Equal(lanes[name], want) {
			t.Errorf("%s is in %v, want %v", name, lanes[name], want)
		}
	}
}

func TestOnlySpareWorkRunsAtIdlePriority(t *testing.T) {
	tool.Need(t, "chrt")
	inScratch(t)
	usual, spare := script("tests", "usual", "chrt -p $$"), script("lint", "spare", "chrt -p $$")
	spare.cores = spareCores
	runAll(8, nil, []*job{usual, spare})
	own, err := output("chrt", "-p", strconv.Itoa(os.Getpid()))
	if err != nil {
		t.Fatal(err)
	}
	isIdle := func(lines ...string) bool { return strings.Contains(strings.Join(lines, ""), "SCHED_IDLE") }
	if !isIdle(spare.transcript.unexplained...) || isIdle(usual.transcript.unexplained...) != isIdle(string(own)) {
		t.Errorf("the usual job has %q, and the spare one %q", usual.transcript.unexplained, spare.transcript.unexplained)
	}
}

func TestOnlyTestsThatShortCannotChangeAreLeftToTheReadme(t *testing.T) {
	for text, want := range map[string][]string{
		`func TestA() {}; func TestB() { testing.Short() }`:                                     {"TestA"},
		`func TestA() { c.start() }; func (c) start() { f() }; func f() { tool.SkipIfShort() }`: nil,
		`func TestA() { count() }; var count = func() { testing.Short() }`:                      nil,
		`func TestA() {}; func TestMain() { testing.Short() }`:                                  nil,
		`func TestA() { f() }; func f() { f() }; func TestMain() {}`:                            {"TestA"},
	} {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, "a_test.go"), []byte("package a;"+text), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := readSource(dir); err != nil || !slices.Equal(got.sameIfShort, want) {
			t.Errorf("%s: got %v, %v; want %v", text, got.sameIfShort, err, want)
		}
	}

	readme, tests := script("readme", "all", ""), script("tests", "a", "")
	tests.repeats = []string{"TestA"}
	if avoidRepeats([]*job{tests}); len(tests.command) != len(readme.command) {
		t.Errorf("without the readme lane: %q", tests.command)
	}
	if avoidRepeats([]*job{readme, tests}); !slices.Contains(tests.command, "-skip=^(TestA)$") {
		t.Errorf("with the readme lane: %q", tests.command)
	}
}

// If a helper in another package asked, asksIfShort would miss it, and no lane would run its callers in full.
func TestOnlyTestsAskIfShort(t *testing.T) {
	t.Chdir("../../..")
	allowed := []string{"internal/lab/tool/short.go", "internal/lab/knownbug/knownbug.go"} // The second only passes it on.
	files, err := output("go", "list", "-f", `{{range .GoFiles}}{{$.ImportPath}}/{{.}} {{end}}`, "./...")
	if err != nil {
		t.Fatal(err)
	}
	for file := range strings.FieldsSeq(strings.ReplaceAll(string(files), module, "")) {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		if regexp.MustCompile(`testing\.Short\(|\.SkipIfShort\(`).Match(text) && !slices.Contains(allowed, file) {
			t.Errorf("%s asks whether the tests are short: leave that to the tests", file)
		}
	}
}
