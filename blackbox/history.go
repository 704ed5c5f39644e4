package main

import (
	"bufio"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// A History is all that the judge knows: what clients sent and got, and which faults were injected when. Times are
// from one monotonic clock, since the start of the run.
type History struct {
	Prefix string        // of every key of this run; entries of the log without it are someone else's
	Skew   time.Duration // how early a key may expire
	Began  time.Time     // by the wall clock, for faults that someone else timed
	Blind  bool          // there were faults that Faults does not list
	Alone  bool          // the run started the cluster, so the log accounts for every key
	Ops    []*Op
	Faults []Fault
	Logs   map[string][]Entry // each node's stream, from the run's first entry to its last, read after the run
	Stalls []string           // of the harness itself, which excuse nothing but may explain a late reply
	Upsets []string           // what went wrong with processes and operators' commands
}

type kind string

const (
	write   kind = "write"   // Args are as the log should show them
	read    kind = "read"    // Keys had Values, at one instant
	scan    kind = "scan"    // Keys are all that begin with Args[1], after Count steps
	listing kind = "listing" // Reply is what Keys[0] describes, at one instant
	follow  kind = "follow"  // Entries are up to Count that come after position From
	backup  kind = "backup"  // it was taken at position From, whose hash is Reply; once restored, Keys had Values
	bulk    kind = "import"  // it set Keys to Values
)

// An Op is one attempt at a command or a transaction. No two writes have equal Args, unless they have tokens.
type Op struct {
	Kind         kind
	Node         string
	Args         []string
	Token        string `json:",omitempty"`
	Call, Return time.Duration
	Idle         time.Duration `json:",omitempty"` // how long before Call its connection was last known to be open
	Reply        string        `json:",omitempty"`
	Err          string        `json:",omitempty"`
	Keys, Values []string      `json:",omitempty"` // for a write: what it watched, and read after that
	Tick         string        `json:",omitempty"` // the tick that it stated with its token, if any
	Settles      []string      `json:",omitempty"` // the transaction whose token it uses, to learn what became of that
	FirstRan     bool          `json:",omitempty"` // it states a tick, and repeats a write that was answered
	Unwatched    bool          `json:",omitempty"` // the WATCH before it was refused
	Pipeline     int64         `json:",omitempty"` // ops that share one were sent untagged, in the order of History.Ops
	Together     bool          `json:",omitempty"` // its whole pipeline went in one small write
	From, Count  int           `json:",omitempty"`
	Since        time.Duration `json:",omitempty"` // when its token was first sent, or its watch began
	Due          string        `json:",omitempty"` // the reply that it must get, for 2 minutes after Since
	Entries      []Entry       `json:",omitempty"`
	padding      [][]string    // reads that are sent ahead of it only to take time, and are not recorded
}

func (o *Op) String() string {
	return fmt.Sprintf("{%s %v..%v %s %s => %s%s}", o.Node, o.Call, o.Return, o.Token, strings.Join(o.Args, " "), o.Reply, o.Err)
}

func (o *Op) failedWith(codes ...string) bool {
	code, _, _ := strings.Cut(o.Err, " ")
	return slices.Contains(codes, code)
}

func (o *Op) answered() bool { return o.Err == "" }

func (o *Op) refused() bool { return o.failedWith("TRYAGAIN", "LOADING") }

// takenForAnHeir reports whether an unwatched transaction was stopped for a watch that an earlier connection had lost.
func (o *Op) takenForAnHeir() bool {
	const text = "EXECABORT Transaction discarded because of: an earlier connection of this user"
	return o.Args[0] == "EXEC" && o.Keys == nil && o.Due == "" && strings.HasPrefix(o.Err, text)
}

// stoppedByItsWatch reports whether a transaction was told that the WATCH before it had failed, as it had.
func (o *Op) stoppedByItsWatch() bool {
	return o.Unwatched && strings.HasPrefix(o.Err, "EXECABORT Transaction discarded because of: the last WATCH on this connection failed")
}

// void reports whether the reply promised that this attempt had no effect.
func (o *Op) void() bool {
	if o.Args[0] != "EXEC" {
		return o.refused()
	}
	overtaken := o.Token != "" && o.Reply == "0" // by the probe that settles it, whose reply this is
	return o.refused() || o.Reply == null || overtaken || o.takenForAnHeir() || o.stoppedByItsWatch()
}

// An Entry is one of perch:log.
type Entry struct {
	Position    int
	Args        []string
	Token, Hash string
}

func position(id string) int {
	n, _ := strconv.Atoi(strings.TrimSuffix(id, "-0"))
	return n
}

func parseEntries(r reply) (entries []Entry) {
	for _, item := range r.items {
		if len(item.items) != 2 {
			break // the rest are errors
		}
		fields := map[string]string{}
		for pair := range slices.Chunk(item.items[1].strings(), 2) {
			fields[pair[0]] = pair[1]
		}
		command, _ := readReply(bufio.NewReaderSize(strings.NewReader(fields["command"]), 64))
		entries = append(entries, Entry{position(item.items[0].text), command.strings(), fields["token"], fields["hash"]})
	}
	return entries
}

// A Fault lasts from its injection until every member is ready again.
type Fault struct {
	Name          string
	Start, End    time.Duration
	Stopped       []string      `json:",omitempty"` // nodes that were paused, killed or started
	Isolated      []string      `json:",omitempty"` // nodes that reached no majority that may vote, from Cut until Healed
	Cut, Healed   time.Duration `json:",omitempty"`
	Noisy         string        `json:",omitempty"` // a node that should sit out
	Out, OutUntil time.Duration `json:",omitempty"` // a span in which it did, and nothing else was wrong
	Waits         []Wait        `json:",omitempty"`
}

// A Wait is how long a node's admin port or INFO took to show what was promised.
type Wait struct {
	Promise check
	Node    string
	Took    time.Duration
}

type recorder struct {
	mu sync.Mutex // guards Ops and Upsets
	History
}

func newRecorder(skew time.Duration) *recorder {
	prefix := fmt.Sprintf("bb%06x:", rand.IntN(1<<24))
	return &recorder{History: History{Began: time.Now(), Prefix: prefix, Skew: skew, Logs: map[string][]Entry{}}}
}

func (r *recorder) now() time.Duration { return time.Since(r.Began) }

// begin must come before the ops are sent.
func (r *recorder) begin(node string, ops ...*Op) {
	for _, op := range ops {
		op.Node, op.Call = node, r.now()
	}
	r.add(ops...)
}

func (r *recorder) add(ops ...*Op) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Ops = append(r.Ops, ops...)
}

// keysWritten returns every key that a write has tried to change, whatever became of it.
func (r *recorder) keysWritten() (keys []string) {
	r.mu.Lock()
	ops := r.Ops
	r.mu.Unlock()
	for _, op := range ops {
		switch op.Kind {
		case write:
			keys = append(keys, keysOf(op.Args)...)
		case bulk:
			keys = append(keys, op.Keys...)
		}
	}
	slices.Sort(keys)
	return slices.DeleteFunc(slices.Compact(keys), func(key string) bool { return r.family(key) == "never" })
}

func (r *recorder) end(op *Op, got reply) {
	op.Return = r.now()
	switch {
	case got.failed:
		op.Err = got.text
	case op.Kind == follow:
		if len(got.items) == 1 {
			got = got.items[0] // RESP2 has a list of pairs where RESP3 has a map
		}
		if len(got.items) == 2 {
			op.Entries = parseEntries(got.items[1])
		}
	case op.Kind == listing:
		op.Reply = listed(op, got)
	case op.Args[0] == "MGET" || op.Kind == read && op.Args[0] == "EXEC":
		op.Reply, op.Values = got.String(), got.strings()
	case op.Kind == read:
		op.Reply, op.Values = got.String(), []string{got.String()}
	default:
		op.Reply = got.String()
	}
}

func (r *recorder) watchStalls(ctx context.Context) {
	for last := r.now(); sleep(ctx, 10*time.Millisecond); last = r.now() {
		if took := r.now() - last; took > 200*time.Millisecond {
			r.Stalls = append(r.Stalls, fmt.Sprintf("%.1f s at %.1f", took.Seconds(), last.Seconds()))
		}
	}
}

func (r *recorder) upset(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	text := fmt.Sprintf("at %v: ", r.now()) + fmt.Sprintf(format, args...)
	log.Print(text)
	r.Upsets = append(r.Upsets, text)
}

// save writes compressed JSON.
func (h *History) save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	out, _ := gzip.NewWriterLevel(file, gzip.BestSpeed)
	return errors.Join(json.NewEncoder(out).Encode(h), out.Close(), file.Close())
}

func loadHistory(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	in, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	h := new(History)
	return h, json.NewDecoder(in).Decode(h)
}
