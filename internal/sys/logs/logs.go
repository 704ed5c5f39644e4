// Package logs gives a server a log that can neither stop it nor end it.
package logs

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/perchdb/perch/internal/sys/queue"
)

const (
	// maxWaiting is several thousand lines, so a collector that restarts loses none.
	maxWaiting = 1 << 20

	// flushTimeout is the longest that a sick output delays an exit.
	flushTimeout = time.Second
)

// A Log is a logger whose callers never wait for its output.
// It leaves SIGHUP to package hangup, whose handler it would cancel.
//
// A write to standard error can block for ever: on a pipe whose reader has stalled, a terminal
// that was stopped with Ctrl-S, or a hung disk. So lines go into a queue, and one goroutine
// writes them. A line is dropped if the queue is full or its write fails. Dropped lines are
// counted, and the log itself reports them once the output works again.
type Log struct {
	*slog.Logger

	out     io.Writer
	lines   *queue.Queue[[]byte]
	queued  queue.Bell
	flushes chan chan struct{} // each is closed once all earlier lines are written or dropped
	dropped atomic.Uint64

	// These belong to the writing goroutine.
	direct   *slog.Logger // passes the queue, which may be full
	reported uint64       // of the dropped lines
	torn     bool         // the output ends within a line
}

// Open is New for the log of a whole process. It also takes in what libraries write to the standard
// loggers, and ignores the signals with which the system punishes a process for its output.
func Open(out io.Writer, format string, level slog.Level) (*Log, error) {
	if out == os.Stderr {
		out = unblockStderr()
	}
	l, err := New(out, format, level)
	if err != nil {
		return nil, err
	}
	signal.Ignore(
		syscall.SIGPIPE, // the pipe's reader has gone
		syscall.SIGTTOU, // the terminal takes no output from a job in the background
	)
	slog.SetDefault(l.Logger)
	return l, nil
}

// New returns a log in the format "text" or "json". Its goroutine lasts as long as the process.
func New(out io.Writer, format string, level slog.Level) (*Log, error) {
	l := &Log{out: out, queued: queue.NewBell(), flushes: make(chan chan struct{})}
	l.lines = queue.New[[]byte](maxWaiting, l.queued)
	switch options := (&slog.HandlerOptions{Level: level}); format {
	case "text":
		l.Logger = slog.New(slog.NewTextHandler(l, options))
		l.direct = slog.New(slog.NewTextHandler(out, options))
	case "json":
		l.Logger = slog.New(slog.NewJSONHandler(l, options))
		l.direct = slog.New(slog.NewJSONHandler(out, options))
	default:
		return nil, fmt.Errorf("--log-format is %q: give text or json", format)
	}
	go l.run()
	return l, nil
}

// Write queues a line as it is. It never waits and never fails.
func (l *Log) Write(line []byte) (int, error) {
	if !l.lines.Offer(bytes.Clone(line), len(line)) {
		l.dropped.Add(1)
	}
	return len(line), nil
}

// Dropped returns how many lines have been lost.
func (l *Log) Dropped() uint64 { return l.dropped.Load() }

// Flush waits until the lines so far are written, but for a second at most. Call it before an exit.
func (l *Log) Flush() {
	timeout := time.After(flushTimeout)
	done := make(chan struct{})
	select {
	case l.flushes <- done:
	case <-timeout:
		return
	}
	select {
	case <-done:
	case <-timeout:
	}
}

func (l *Log) run() {
	for {
		select {
		case <-l.queued:
			l.writeWaiting()
		case done := <-l.flushes:
			l.writeWaiting()
			close(done)
		}
	}
}

func (l *Log) writeWaiting() {
	works := false
	for _, line := range l.lines.Take(nil, math.MaxInt) {
		works = l.writeLine(line)
	}
	if dropped := l.Dropped(); works && dropped > l.reported {
		l.direct.Warn("log lines were dropped, because the output was blocked or failing", "lines", dropped-l.reported)
		l.reported = dropped
	}
}

// writeLine makes one system call for a line, so that processes which share a pipe do not mix theirs.
func (l *Log) writeLine(line []byte) (ok bool) {
	if l.torn {
		line = append([]byte{'\n'}, line...)
	}
	n, err := l.out.Write(line)
	if n > 0 {
		l.torn = line[n-1] != '\n' && err != nil
	}
	if err != nil {
		l.dropped.Add(1)
	}
	return err == nil
}
