package devcluster

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
)

// lastWords returns the lines of a log, after offset start, that best explain an
// exit: the beginning of a panic if there is one, and otherwise the end.
func lastWords(path string, start int64) string {
	const maxBytes, maxLines = 1 << 20, 20
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	if info, err := file.Stat(); err == nil {
		start = max(start, info.Size()-maxBytes)
	}
	text, _ := io.ReadAll(io.NewSectionReader(file, start, maxBytes)) // any part is better than none
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	first := slices.IndexFunc(lines, func(line string) bool {
		return strings.HasPrefix(line, "panic:") || strings.HasPrefix(line, "fatal error:")
	})
	if first < 0 {
		first = max(0, len(lines)-maxLines)
	}
	return "  " + strings.Join(lines[first:min(first+maxLines, len(lines))], "\n  ")
}

// A sharedLog merges the output of all nodes into w, if that is set.
type sharedLog struct {
	mu sync.Mutex
	w  io.Writer
}

func (l *sharedLog) tee(file *os.File, node string) io.Writer {
	if l.w == nil {
		return file
	}
	return io.MultiWriter(file, &logPrefixer{l, node})
}

type logPrefixer struct {
	*sharedLog
	node string
}

// Write never fails: a broken copy of the log must not stop a node.
func (p *logPrefixer) Write(text []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for line := range bytes.Lines(text) {
		_, _ = fmt.Fprintf(p.w, "%s | %s\n", p.node, bytes.TrimSuffix(line, []byte("\n")))
	}
	return len(text), nil
}
