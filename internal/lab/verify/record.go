package verify

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/lab/history"
)

// A recorder keeps a run's history on disk, in a file for each window.
//
// A window is a handful of keys that take a few thousand operations and are then
// only read. Windows share no key, so each is checked alone, and neither memory
// nor the search grows with the length of the run. They are checked at the end,
// because a write of unknown outcome may land at any time before then.
type recorder struct {
	dir     string
	start   time.Time
	serials atomic.Int64

	mu      sync.Mutex
	buffers map[int][]byte // lines not yet written, by window
	size    int            // of all buffers
	err     error          // the first failure to write
}

const maxBuffered = 1 << 20

// line is one line of a window's file: an operation or an entry of the log.
type line struct {
	// Serial numbers operations in the order in which they were sent, and Behind
	// is the serial that stands for Op.After.
	Serial int64          `json:",omitempty"`
	Behind int64          `json:",omitempty"`
	Op     *history.Op    `json:",omitempty"`
	Entry  *history.Entry `json:",omitempty"`
}

func (r *recorder) now() time.Duration { return time.Since(r.start) }

// begin stamps an operation that is about to be sent.
func (r *recorder) begin(client int, node string, args []string) line {
	return line{Serial: r.serials.Add(1), Op: &history.Op{Client: client, Node: node, Args: args, Call: int64(r.now())}}
}

// finish records an operation with its raw reply, which is empty if none came.
func (r *recorder) finish(window int, l line, raw string) {
	l.Op.Return, l.Op.Reply, l.Op.Outcome = int64(r.now()), raw, history.OutcomeOf(raw)
	r.add(window, l)
}

func (r *recorder) add(window int, l line) {
	text, err := json.Marshal(l)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.err = cmp.Or(r.err, err)
	r.buffers[window] = append(append(r.buffers[window], text...), '\n')
	if r.size += len(text); r.size > maxBuffered {
		r.flushLocked()
	}
}

func (r *recorder) flush() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.flushLocked()
	return r.err
}

func (r *recorder) flushLocked() {
	for window, text := range r.buffers {
		r.err = cmp.Or(r.err, appendFile(r.path(window), text))
	}
	clear(r.buffers)
	r.size = 0
}

func appendFile(path string, text []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	_, err = f.Write(text)
	return errors.Join(err, f.Close())
}

func (r *recorder) path(window int) string {
	return filepath.Join(r.dir, fmt.Sprintf("window-%05d.jsonl", window))
}

// load reads a window back. The log is never nil.
func (r *recorder) load(window int) (ops []history.Op, log []history.Entry, err error) {
	f, err := os.Open(r.path(window))
	if err != nil {
		return nil, nil, err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	var sent []line
	log = []history.Entry{}
	for decoder := json.NewDecoder(bufio.NewReader(f)); ; {
		var l line
		if err := decoder.Decode(&l); err == io.EOF {
			break
		} else if err != nil {
			return nil, nil, fmt.Errorf("read %s: %w", f.Name(), err)
		}
		if l.Entry != nil {
			log = append(log, *l.Entry)
		} else {
			sent = append(sent, l)
		}
	}
	slices.SortFunc(sent, func(a, b line) int { return cmp.Compare(a.Serial, b.Serial) })
	after := map[int64]int{}
	for i, l := range sent {
		l.Op.After, after[l.Serial] = after[l.Behind], i+1
		ops = append(ops, *l.Op)
	}
	return ops, log, nil
}
