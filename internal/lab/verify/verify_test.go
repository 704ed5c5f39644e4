package verify

import (
	"bytes"
	"context"
	"encoding/xml"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/sys/config"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func runFake(ctx context.Context, t *testing.T, bug bug, faults ...string) *Report {
	f := startFake(t, bug)
	report, err := Run(ctx, Options{
		Nodes: f.nodes, Duration: time.Second, Seed: 1, Rate: 2000, Load: 200, Dir: t.TempDir(), Progress: io.Discard,
		Faults: faults, Cluster: f, Perch: func(...string) error { return nil }, second: 5 * time.Millisecond,
		linger: f.awaitRareBug,
	})
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestCorrectClusterPasses(t *testing.T) {
	t.Parallel()
	report := runFake(t.Context(), t, "", FaultNames()...)
	if !report.Passed() || report.Promises[freshReads].Status != Held || report.HistoryDir != "" {
		t.Fatal(report)
	}
	t.Log("\n", report)
	picture, err := os.ReadFile(report.TimelinePath)
	if err != nil || xml.Unmarshal(picture, new(any)) != nil {
		t.Fatalf("the timeline is not XML: %v", err)
	}
}

func TestEachBugBreaksItsPromise(t *testing.T) {
	t.Parallel()
	for bug, p := range map[bug]promise{
		staleReads: freshReads, lostWrites: durable, ignoredTokens: oneOrder,
		forkedLog: oneOrder, gappedLog: oneOrder, shortLog: oneOrder, passedRefusal: pipelines,
		phantomKeys: oneOrder,
	} {
		t.Run(string(bug), func(t *testing.T) {
			t.Parallel()
			report := runFake(t.Context(), t, bug)
			if report.Passed() || report.Promises[p].Status != Violated {
				t.Fatal(report)
			}
			t.Log(report.Promises[p].Evidence)
			if _, err := os.Stat(filepath.Join(report.HistoryDir, "window-00000.jsonl")); err != nil {
				t.Fatalf("the history was not kept: %v", err)
			}
		})
	}
	// A live run gives the checker many chances. This history gives it one.
	t.Run("one write passes one refusal", func(t *testing.T) {
		const none = -1
		for _, passed := range []int{none, 0, 17, 49} {
			j := newJudge([]config.Node{{Name: "a"}})
			j.begin(nil, time.Second)
			j.window("window", refusedPipelines(50, passed), nil)
			if got := j.report.Promises[pipelines]; (got.Status == Violated) != (passed != none) {
				t.Errorf("with a write behind refusal %d: got %v", passed, got)
			}
		}
	})
}

// The last entries come so late that the other voters may show them only after c's last read.
func TestALogThatLacksOnlyTheLastEntriesBreaksPromise2(t *testing.T) {
	t.Parallel()
	for range 5 {
		f := startFake(t, shortLog)
		report, err := Run(t.Context(), Options{
			Nodes: f.nodes, Duration: 10 * time.Millisecond, Seed: 1, Rate: 200, Dir: t.TempDir(), Progress: io.Discard,
			linger: func() {
				for range 6 {
					f.do("a", []string{"SET", "other", "v"})
				}
			},
		})
		if err != nil || report.Promises[oneOrder].Status != Violated {
			t.Fatal(report, err)
		}
	}
}

// Each key by itself is linearizable here.
func TestWritesThatBecomeVisibleOutOfLogOrderBreakPromise2(t *testing.T) {
	wide := []string{"SET", "wide", "1"}
	near := []string{"SET", "near", "1"}
	j := newJudge([]config.Node{{Name: "a"}})
	j.prefixes.First = 1
	j.begin(nil, time.Second)
	j.window("window", []history.Op{
		{Args: wide, Call: 0, Return: 100, Reply: "+OK\r\n"},
		{Args: near, Call: 0, Return: 20, Reply: "+OK\r\n"},
		{Args: []string{"GET", "wide"}, Call: 30, Return: 40, Reply: "$-1\r\n"},
	}, []history.Entry{{Position: 1, Args: wide}, {Position: 2, Args: near}})
	if got := j.report.Promises[oneOrder]; got.Status != Violated {
		t.Error(got)
	}
}

// refusedPipelines returns pipelines of two writes each. All are refused, but for the second
// write of the pipeline with the given index.
func refusedPipelines(count, passed int) (ops []history.Op) {
	for i := range count {
		first := history.Op{
			Client: i, Node: "a", Args: []string{"SET", "first", "v"}, Call: int64(2 * i), Return: int64(2*i + 1),
			Reply: "-TRYAGAIN\r\n", Outcome: history.Refused,
		}
		second := first
		second.Args = []string{"SET", "second", "v"}
		second.After = len(ops) + 1
		second.Together = true
		if i == passed {
			second.Reply = "+OK\r\n"
			second.Outcome = history.Done
		}
		ops = append(ops, first, second)
	}
	return ops
}

// No write is answered after the pause. That is a violation once the clients have tried for the
// whole limit, and never a pass.
func TestEveryLeaderPauseIsJudged(t *testing.T) {
	pause := Event{Fault: faultPauseLeader, Target: "a", Detail: untilResumed, Start: time.Second, End: time.Second}
	for tried, want := range map[time.Duration]Status{0: Unfinished, resumeLimit - 1: Unfinished, resumeLimit: Violated} {
		j := newJudge([]config.Node{{Name: "a", Region: "east"}, {Name: "b", Region: "west"}})
		j.loadEnded = pause.Start + tried
		j.begin([]Event{pause}, 10*time.Second)
		if got := j.finish(0, 0).Promises[resumes]; got.Status != want {
			t.Errorf("the load ended %v after the pause: got %v, want %v", tried, got, want)
		}
	}
}

// The only write is sent after a second pause. It counts for the first too, from when that began.
func TestAWriteCountsForEveryEarlierPause(t *testing.T) {
	const second = 500 * time.Millisecond
	for answered, want := range map[time.Duration]Status{resumeLimit: Held, resumeLimit + 1: Violated} {
		j := newJudge([]config.Node{{Name: "a", Region: "east"}, {Name: "b", Region: "west"}})
		j.loadEnded = 10 * time.Second
		j.begin([]Event{
			{Fault: faultPauseLeader, Target: "a", Detail: untilResumed},
			{Fault: faultPauseLeader, Target: "a", Detail: untilResumed, Start: second, End: second},
		}, j.loadEnded)
		j.tally(history.Op{Node: "b", Args: []string{"SET", "k", "v"}, Call: int64(second + 1), Return: int64(answered), Outcome: history.Done})
		if got := j.finish(0, 0).Promises[resumes]; got.Status != want {
			t.Errorf("answered %v after the first pause: got %v, want %v", answered, got, want)
		}
	}
}

func TestAOnceWriteShowsThatWritesResumedUnlessItWasRepeated(t *testing.T) {
	only := history.Op{Node: "b", Args: []string{"ONCE", "t", "SET", "k", "v"}, Call: 2e9, Return: 2.1e9, Outcome: history.Done}
	earlier, refused := only, only
	earlier.Call = 1e9
	earlier.Outcome = history.Unknown
	refused.Outcome = history.Refused
	for name, c := range map[string]struct {
		ops  []history.Op
		want Status
	}{
		"sent once": {[]history.Op{only}, Held},
		"repeated":  {[]history.Op{earlier, only}, Violated},
		"refused":   {[]history.Op{refused}, Violated},
	} {
		j := newJudge([]config.Node{{Name: "a", Region: "east"}, {Name: "b", Region: "west"}})
		j.loadEnded = 10 * time.Second
		j.begin([]Event{{Fault: faultPauseLeader, Target: "a", Start: 1500 * time.Millisecond, End: 5 * time.Second}}, j.loadEnded)
		j.noteOnlyCopies(c.ops)
		if got := j.finish(0, 0).Promises[resumes]; got.Status != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

// The series ends some milliseconds after its last pause began.
func TestLoadOutlastsTheLastLeaderPause(t *testing.T) {
	t.Parallel()
	f := startFake(t, "")
	r, err := prepare(t.Context(), Options{
		Nodes: f.nodes, Duration: 200 * time.Millisecond, Seed: 1, Rate: 200, Dir: t.TempDir(), Progress: io.Discard,
		Faults: []string{"leaders-in-turn"}, Cluster: f, second: time.Microsecond,
	})
	if err != nil {
		t.Fatal(err)
	}
	_, events := r.exercise(t.Context())
	if len(events) == 0 {
		t.Fatal("no leader was paused")
	}
	if last := events[len(events)-1]; r.judge.loadEnded < last.Start+resumeLimit {
		t.Errorf("the load ended at %v, and %v began at %v", r.judge.loadEnded, last, last.Start)
	}
}

func TestTroubleIsNoPass(t *testing.T) {
	t.Parallel()
	for bug, want := range map[bug]string{neverReady: "is not ready", noTags: "has no tag"} {
		if report := runFake(t.Context(), t, bug, "delay"); report.Passed() || !strings.Contains(report.String(), want) {
			t.Errorf("%s: %v", bug, report)
		}
	}
}

func TestTimedPromises(t *testing.T) {
	const ms = time.Millisecond
	op := func(node string, call, ret time.Duration, command, reply string) history.Op {
		return history.Op{Node: node, Args: strings.Fields(command), Call: int64(call), Return: int64(ret), Reply: reply, Outcome: history.OutcomeOf(reply)}
	}
	write := func(call, ret time.Duration) history.Op { return op("b", call, ret, "SET k v", "+OK\r\n") }
	for name, c := range map[string]struct {
		fault   string
		ops     []history.Op
		promise promise
		want    Status
	}{
		"resumes in time":        {faultPauseLeader, []history.Op{write(1010*ms, 2500*ms), write(1700*ms, 1900*ms)}, resumes, Held},
		"resumes late":           {faultPauseLeader, []history.Op{write(900*ms, 1100*ms), write(1010*ms, 2100*ms)}, resumes, Violated},
		"never resumes":          {faultPauseLeader, []history.Op{write(900*ms, 1100*ms)}, resumes, Violated},
		"another node's pause":   {faultPause, []history.Op{write(1010*ms, 4000*ms)}, resumes, NotTested},
		"refuses when cut off":   {faultCut, []history.Op{op("a", 1100*ms, 1101*ms, "GET k", "$-1\r\n"), op("a", 4000*ms, 4001*ms, "GET k", "-NOLEASE\r\n")}, refusesWhenCutOff, Held},
		"answers long after cut": {faultCut, []history.Op{op("a", 4000*ms, 4001*ms, "GET k", "$-1\r\n")}, refusesWhenCutOff, Violated},
		"stale after a pause":    {faultPause, []history.Op{write(2000*ms, 2200*ms), op("a", 3000*ms, 5001*ms, "GET k", "$-1\r\n")}, refusesWhenCutOff, Violated},
	} {
		j := newJudge([]config.Node{{Name: "a", Region: "east"}, {Name: "b", Region: "west"}})
		j.loadEnded = 6 * time.Second
		j.begin([]Event{{Fault: c.fault, Target: "a", Start: time.Second, End: 5 * time.Second}}, 6*time.Second)
		j.window("window", c.ops, nil)
		if got := j.finish(0, 0).Promises[c.promise]; got.Status != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestEpisodesStayWithinThePromisesAndRepeat(t *testing.T) {
	f := startFake(t, "")
	episodes := func() (drawn []string) {
		n := &nemesis{cluster: f, nodes: f.nodes, kinds: faults, random: rand.New(rand.NewPCG(7, 0))}
		for _, first := range slices.Repeat(faults, 50) {
			blows, err := n.draw(first)
			if err != nil {
				t.Fatal(err)
			}
			a, b := blows[0], blows[len(blows)-1]
			if a != b && (a.alone || b.alone || a.damages && b.damages || a.region == b.region) {
				t.Fatalf("%s %s came with %s %s", a.name, a.target, b.name, b.target)
			}
			drawn = append(drawn, a.name+a.target+b.name+b.target)
		}
		return drawn
	}
	if first, second := episodes(), episodes(); !slices.Equal(first, second) {
		t.Fatal("one seed gave two schedules")
	}
}

func TestDiskFaultsLeaveADifferentDisk(t *testing.T) {
	for _, kind := range faults {
		if !kind.damages {
			continue
		}
		f := startFake(t, "")
		voted := make(chan struct{})
		perch := func(...string) error {
			<-voted // A replacement runs in the background, and would empty the folder during the vote.
			return nil
		}
		b := &blow{nemesis: &nemesis{cluster: f, second: 1, perch: perch}, fault: kind, random: rand.New(rand.NewPCG(1, 0)), target: "a"}
		wal := filepath.Join(f.DataDir("a"), "wal")
		beginErr := b.begin(b)
		writeErr := appendFile(wal, []byte("voted\n"))
		close(voted)
		endErr := b.end(b)
		content, err := os.ReadFile(wal)
		intact := bytes.HasPrefix(content, []byte("started\n")) && bytes.Contains(content, []byte("started\nvoted\n"))
		if beginErr != nil || writeErr != nil || endErr != nil || err != nil || intact {
			t.Errorf("%s left %q (%v, %v, %v, %v)", kind.name, content, beginErr, writeErr, endErr, err)
		}
	}
}
