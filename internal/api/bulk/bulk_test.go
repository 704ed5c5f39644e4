package bulk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/lab/fakeserver"
)

func connect(t *testing.T) (*fakeserver.Node, *client.Client) {
	cluster := fakeserver.Start(t, "a")
	c, err := client.New(t.Context(), client.Options{Addrs: cluster.Addrs(), Timeout: time.Minute, DisableHedging: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return cluster.Nodes[0], c
}

func expectValue(t *testing.T, c *client.Client, key, want string) {
	t.Helper()
	if got, _, err := c.Get(t.Context(), key); string(got) != want || err != nil {
		t.Fatalf("%s is %.20q, %v; want %.20q", key, got, err, want)
	}
}

func TestLastWriteWinsThoughAnEarlierOneIsRetried(t *testing.T) {
	node, c := connect(t)
	var refusals atomic.Int32
	node.SetHook(func(args []string, run func() string) string {
		if slices.Contains(args, "first") && refusals.Add(1) < 5 {
			return "-TRYAGAIN later\r\n"
		}
		return run()
	})
	l, ctx, key := NewLoader(c, 0), t.Context(), []byte("k")
	err := errors.Join(l.Set(ctx, key, []byte("first")), l.Delete(ctx, []byte("other")), l.Set(ctx, key, []byte("last")), l.Flush(ctx))
	if err != nil || l.Done() != 3 || len(l.newest) > 0 {
		t.Fatalf("error %v; %d done; %d keys still held", err, l.Done(), len(l.newest))
	}
	expectValue(t, c, "k", "last")
}

func TestALoadTricklesWhileADiskIsBehind(t *testing.T) {
	node, c := connect(t)
	node.SetHook(func(args []string, run func() string) string {
		if args[0] == "INFO" {
			return strings.Replace(run(), "perch_ballot:1\r\nperch_reads_local", "perch_backlogged:a\r\nperch_ignored", 1)
		}
		return run()
	})
	l, value := NewLoader(c, 0), make([]byte, batchBytes)
	set := func(i int) {
		if err := l.Set(t.Context(), fmt.Append(nil, i), value); err != nil {
			t.Fatal(err)
		}
	}
	for i := 0; !l.brake.on.Load(); i++ {
		set(i)
		if i > 20_000 {
			t.Fatal("the loader takes no notice")
		}
	}
	start := time.Now()
	for i := range 4 {
		set(-i - 1)
	}
	if took := time.Since(start); took < 4*brakeInterval {
		t.Errorf("four commands took only %v", took)
	}
}

func TestImportGoesOnWhereItStopped(t *testing.T) {
	const count = 2000
	value := strings.Repeat("v", 1000)
	var lines strings.Builder
	for i := range count {
		fmt.Fprintf(&lines, "key%d\t%d%s\n", i, i, value)
	}
	text, placeFile := lines.String(), filepath.Join(t.TempDir(), "place")
	run := func(c *client.Client, input io.Reader) (loaded, skipped int64, err error) {
		return (&Import{Link: Over(c), Input: input, PlaceFile: placeFile, Progress: func(int64) {}}).Run(t.Context())
	}
	_, c := connect(t)
	_, other := connect(t)
	broken := errors.New("broken pipe")
	if _, _, err := run(c, io.MultiReader(strings.NewReader(text[:len(text)/2]), iotest.ErrReader(broken))); !errors.Is(err, broken) {
		t.Fatalf("a broken input gave %v", err)
	}
	if _, _, err := run(c, strings.NewReader("K"+text[1:])); err == nil {
		t.Fatal("it went on with another input")
	}
	if _, _, err := run(other, strings.NewReader(text)); err == nil {
		t.Fatal("it went on with another cluster")
	}
	loaded, skipped, err := run(c, strings.NewReader(text))
	if err != nil || loaded+skipped != count || skipped != int64(strings.Count(text[:len(text)/2], "\n")) {
		t.Fatalf("loaded %d and skipped %d: %v", loaded, skipped, err)
	}
	for i := range count {
		expectValue(t, c, fmt.Sprint("key", i), fmt.Sprint(i, value))
	}
	if _, err := os.Stat(placeFile); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("the place outlives the import: %v", err)
	}
}

func TestImportGoesOnInTheMiddleOfAStretch(t *testing.T) {
	const keys, lines = 5000, 20_000
	var text strings.Builder
	for i := range lines {
		fmt.Fprintf(&text, "key%d\t%040d\n", i*7919%keys, i)
	}
	node, c := connect(t)
	var commands atomic.Int32
	node.SetHook(func(args []string, run func() string) string {
		if slices.Contains(args, "MSETFENCED") && commands.Add(1) == 11 {
			return "-ERR broken\r\n"
		}
		return run()
	})
	placeFile := filepath.Join(t.TempDir(), "place")
	newImport := func() *Import {
		return &Import{Link: Over(c), Input: strings.NewReader(text.String()), PlaceFile: placeFile, Progress: func(int64) {}}
	}
	first := newImport()
	if _, _, err := first.Run(t.Context()); err == nil || first.done.Done == 0 || first.done.lines() == first.done.To.Lines {
		t.Fatalf("it stopped at %+v: %v", first.done, err)
	}
	if loaded, skipped, err := newImport().Run(t.Context()); err != nil || skipped != first.done.lines() || loaded+skipped != lines {
		t.Fatalf("loaded %d and skipped %d: %v", loaded, skipped, err)
	}
	for i := lines - keys; i < lines; i++ {
		expectValue(t, c, fmt.Sprint("key", i*7919%keys), fmt.Sprintf("%040d", i))
	}
}

// The cluster is a queue in front of a server of a fixed rate, and then a delay, which
// may change on the way as it does when the leader moves.
func TestWindowFillsThePathWithoutALongQueue(t *testing.T) {
	for _, path := range []struct {
		first, delay time.Duration
		perSecond    int
	}{
		{time.Millisecond, time.Millisecond, 50e6}, {150 * time.Millisecond, 150 * time.Millisecond, 10e6}, {300 * time.Millisecond, 300 * time.Millisecond, 40e6},
		{80 * time.Millisecond, 200 * time.Millisecond, 20e6}, {200 * time.Millisecond, 80 * time.Millisecond, 20e6},
	} {
		type flight struct{ sent, answered time.Time }
		var flights []flight
		var free time.Time
		var bytes int
		var longest time.Duration
		w, start := window{size: firstWindow, queue: DefaultQueue}, time.Now()
		settled := 15 * time.Second
		if path.first != path.delay {
			settled += 20 * time.Second
		}
		for now := start; now.Sub(start) < settled+5*time.Second; {
			for len(flights) > 0 && (w.full() || flights[0].answered.Before(now)) {
				w.give(flights[0].sent, flights[0].answered, batchBytes)
				now, flights = later(now, flights[0].answered), flights[1:]
			}
			now = now.Add(w.take(now, batchBytes))
			free = later(free, now).Add(batchBytes * time.Second / time.Duration(path.perSecond))
			delay := path.delay
			if now.Sub(start) < 5*time.Second {
				delay = path.first
			}
			flights = append(flights, flight{now, free.Add(delay)})
			if now.Sub(start) > settled {
				bytes, longest = bytes+batchBytes, max(longest, free.Sub(now))
			}
		}
		if bytes/5 < path.perSecond*9/10 || longest > 2*DefaultQueue {
			t.Errorf("%+v: %d bytes a second, with a queue of up to %v", path, bytes/5, longest)
		}
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// A restore keeps the fence and the keys, and loses the values.
func TestImportKeepsToOneLog(t *testing.T) {
	node, c := connect(t)
	var restores atomic.Int32
	node.SetHook(func(args []string, run func() string) string {
		if args[0] == "LOGID" {
			return fmt.Sprintf("$1\r\n%d\r\n", restores.Load())
		}
		return run()
	})
	placeFile := filepath.Join(t.TempDir(), "place")
	run := func(input string, progress func(int64)) (skipped int64, err error) {
		_, skipped, err = (&Import{Link: Over(c), Input: strings.NewReader(input), PlaceFile: placeFile, Progress: progress}).Run(t.Context())
		return skipped, err
	}
	if _, err := run("k\tv\n", func(int64) { restores.Store(1) }); !errors.Is(err, errOtherLog) {
		t.Errorf("an import during a restore ended with %v", err)
	}
	if _, err := run("k\tv\nbad\n", func(int64) {}); err == nil {
		t.Fatal("it took a bad line")
	}
	restores.Store(2)
	if skipped, err := run("k\tv\nj\tv\n", func(int64) {}); skipped != 0 || err != nil {
		t.Errorf("after a restore it skipped %d lines: %v", skipped, err)
	}
}
