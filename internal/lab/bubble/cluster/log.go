package cluster

import (
	"strings"
	"sync"
)

const keptLines = 400

// A logTail keeps the last lines of a log. A run in a bubble does not replay, so they are all that tells of a failure.
type logTail struct {
	mu    sync.Mutex
	lines []string
}

func (l *logTail) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lines = append(l.lines[max(len(l.lines)+1-keptLines, 0):], string(line))
	return len(line), nil
}

func (l *logTail) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return strings.Join(l.lines, "")
}
