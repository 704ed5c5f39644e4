package main

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/tool"
)

func inScratch(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.MkdirAll(outputDir, 0o755); err != nil {
		t.Fatal(err)
	}
}

func script(lane, name, text string) *job {
	return &job{lane: lane, name: name, cores: 1, command: []string{"sh", "-c", text}}
}

func TestTheReportShowsOnlyWhatFailed(t *testing.T) {
	inScratch(t)
	jobs := []*job{
		script("tests", "mixed", `cat <<-END; exit 1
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
	runAll(nil, nil, jobs)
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
	runAll(nil, nil, jobs)
	if report(&strings.Builder{}, jobs, 0) {
		t.Error("it passed")
	}
}

func TestEveryPackageWithTestsIsInTwoLanes(t *testing.T) {
	t.Chdir("../../..")
	jobs, err := plan([]string{".", "blackbox", toolsModule})
	if err != nil {
		t.Fatal(err)
	}
	lanes := map[string][]string{}
	for _, j := range jobs {
		lanes[j.name] = append(lanes[j.name], j.lane)
	}
	for name, want := range map[string][]string{
		"internal/lab/ci": {"tests", "race"},
		"internal/node":   {"tests", "race"},
		simulatorPackage:  {"race", "simulator"},
		mutantsPackage:    {"mutants", "race"},
		"blackbox":        {"tests"},
		"vet blackbox":    {"lint"},
		"golangci-lint .": {"lint"},
	} {
		if !slices.Equal(lanes[name], want) {
			t.Errorf("%s is in %v, want %v", name, lanes[name], want)
		}
	}
}

func TestMovingAJobMovesItsChildren(t *testing.T) {
	cores := usableCores()
	if len(cores) < 2 {
		t.Skip("it needs Linux and two cores")
	}
	tool.Need(t, "taskset")
	inScratch(t)
	j := script("simulator", "parent", `sh -c 'touch started; until [ -e moved ]; do sleep 0.01; done; nproc'; true`)
	wait := j.start(cores[:1], false)
	for _, err := os.Stat("started"); err != nil; _, err = os.Stat("started") {
		time.Sleep(10 * time.Millisecond)
	}
	j.moveTo(cores[:2])
	if err := os.WriteFile("moved", nil, 0o600); err != nil {
		t.Fatal(err)
	}
	wait()
	if got := j.transcript.unexplained; !slices.Equal(got, []string{"2"}) {
		t.Errorf("the child counted %q cores, want 2", got)
	}
}
