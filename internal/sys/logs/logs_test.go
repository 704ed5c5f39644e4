package logs

import (
	"fmt"
	"log"
	"log/slog"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// An output takes what it has room for, and blocks while it is locked.
type output struct {
	sync.Mutex
	room int
	text strings.Builder
}

func (o *output) Write(b []byte) (int, error) {
	o.Lock()
	defer o.Unlock()
	n := min(len(b), o.room)
	o.room -= n
	o.text.Write(b[:n])
	if n < len(b) {
		return n, syscall.ENOSPC
	}
	return n, nil
}

// await returns the text once it has the given part.
func (o *output) await(t *testing.T, part string) string {
	t.Helper()
	for end := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		o.Lock()
		text := o.text.String()
		o.Unlock()
		if strings.Contains(text, part) {
			return text
		}
		if time.Now().After(end) {
			t.Fatalf("the output lacks %q: %.300s", part, text)
		}
	}
}

func newLog(t *testing.T, room int) (*Log, *output) {
	out := &output{room: room}
	l, err := New(out, "text", slog.LevelInfo)
	if err != nil {
		t.Fatal(err)
	}
	return l, out
}

func TestABlockedOutputCostsOnlyLinesWhichAreCounted(t *testing.T) {
	const lines = 5000
	l, out := newLog(t, 1<<30)
	out.Lock()
	for range lines {
		l.Info("line", "padding", strings.Repeat("x", 1000))
	}
	l.Flush()
	dropped := l.Dropped()
	out.Unlock()
	out.await(t, fmt.Sprintf("lines=%d\n", dropped))
	l.Flush()
	l.Info("last")
	if written := strings.Count(out.await(t, "last"), "padding"); dropped == 0 || written+int(dropped) != lines {
		t.Fatalf("of %d lines, %d were written and %d counted as dropped", lines, written, dropped)
	}
}

func TestALineAfterAFullDiskIsWhole(t *testing.T) {
	l, out := newLog(t, 3)
	_, _ = fmt.Fprintln(l, "first")
	_, _ = fmt.Fprintln(l, "second")
	for l.Dropped() < 2 {
		l.Flush()
	}
	out.Lock()
	out.room = 1 << 30
	out.Unlock()
	_, _ = fmt.Fprintln(l, "third")
	if text := out.await(t, "lines=2\n"); !strings.HasPrefix(text, "fir\nthird\n") {
		t.Fatalf("the output is %q", text)
	}
}

func TestTheStandardLoggersDoNotWaitEither(t *testing.T) {
	out := &output{room: 1 << 30}
	out.Lock()
	if _, err := Open(out, "json", slog.LevelInfo); err != nil {
		t.Fatal(err)
	}
	log.Print("from a library")
	out.Unlock()
	out.await(t, `"msg":"from a library"`)
}
