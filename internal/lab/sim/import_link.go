package sim

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/once"
)

// An importRun is one run of perch import, and its [bulk.Link].
//
// It stands in for the Go client as that is set up for an import: it keeps to one node, sends
// each command under a token and a tick, and repeats it at another node after a failure or a silence.
type importRun struct {
	*Command
	node  *Node
	steps *rand.Rand // of the fence

	// A command is repeated after so long a silence, and given up after so long in all.
	silence, patience time.Duration

	// When the run first heard from the cluster, and when it last began a command.
	heardAt, sentAt time.Duration

	waiting *fiber
}

var errImportTimedOut = errors.New("no answer in time")

func (r *importRun) Now() time.Time { return time.Unix(0, int64(epoch+r.world.now)) }
func (r *importRun) Go(work func()) { work() }

func (r *importRun) Random() uint32 { return r.steps.Uint32() }

func (r *importRun) Sleep(d time.Duration) {
	r.resumeAfter(d, r.running)
	r.running.wait()
}

func (r *importRun) Wait(_ context.Context, signal <-chan struct{}) error {
	for len(signal) == 0 {
		r.waiting = r.running
		r.running.wait()
	}
	<-signal
	return nil
}

// LogID never changes, as no run of imports has a restore or a recovery.
func (r *importRun) LogID(context.Context) (string, error) { return clusterName, nil }

func (r *importRun) Backlogged(_ context.Context, answer func(bool)) {
	answer(r.world.chance(0.05))
}

// An importCall is one command, with all its attempts.
type importCall struct {
	once, args []string
	handler    client.Handler
	ended      bool
}

func (r *importRun) Send(_ context.Context, command *client.Command, handler client.Handler) {
	w := r.world
	r.sentAt = w.now
	words, _, err := new(resp.Parser).Parse(command.AppendTo(nil), nil, kv.MaxCommandSize)
	if err != nil {
		w.Failf("an import sent %q: %v", command.AppendTo(nil), err)
	}
	call := &importCall{once: []string{"ONCE", w.unique(), "TICK", fmt.Sprint(r.knownTick())}, handler: handler}
	for _, word := range words {
		call.args = append(call.args, string(word))
	}
	w.After(r.patience, func() { r.finish(call, client.Reply{}, errImportTimedOut) })
	r.attempt(call)
}

// knownTick is the highest of any node, as the client asks them all now and then.
func (r *importRun) knownTick() (tick once.Tick) {
	for _, n := range where(r.world.nodes, (*Node).Up) {
		tick = max(tick, n.process.machine.Tick())
	}
	return tick
}

func (r *importRun) attempt(call *importCall) {
	if call.ended || r.Ended {
		return
	}
	w, n := r.world, r.node
	repeated := false
	repeat := func() {
		if repeated || call.ended {
			return
		}
		repeated = true
		if r.node == n {
			r.node = pick(w, w.nodes...)
		}
		w.After(w.between(time.Millisecond, 200*time.Millisecond), func() { r.attempt(call) })
	}
	w.After(r.silence, repeat)
	carry := operatorLink{r.Command}.carry
	carry(n, call.args[0], false, func() {
		r.serve(n, call, func(reply []byte, err error) {
			carry(n, call.args[0], true, func() {
				if err != nil {
					repeat()
				} else {
					r.answer(call, string(reply))
				}
			})
		})
	})
}

// serve carries out an attempt that has reached a node. A write of keys goes on the
// record as the MSET that the stream will show.
func (r *importRun) serve(n *Node, call *importCall, done machine.Done) {
	switch name := call.args[0]; {
	case !n.Up():
		done(nil, machine.ErrTryAgain)
	case name == "GET":
		n.send(call.args...).Then(func(read *Request) {
			if read.OK() {
				done([]byte(read.Reply), nil)
			} else {
				done(nil, machine.ErrNoLease)
			}
		})
	case name == "FENCE", name == "FENCEBY":
		n.submit(slices.Concat(call.once, call.args), done)
	default:
		pairs := call.args[1:]
		if name == "MSETFENCED" {
			pairs = pairs[2:]
		}
		request := n.newRequest(slices.Concat(call.once[:2], []string{"MSET"}, pairs))
		n.submit(slices.Concat(call.once, call.args), func(reply []byte, err error) {
			if strings.HasPrefix(string(reply), "-FENCED") {
				r.world.probes["an import's write was fenced"]++
				request.answer(nil, machine.ErrTryAgain)
			} else {
				request.answer(reply, err)
			}
			done(reply, err)
		})
	}
}

// answer passes on as much of a reply as an import looks at.
func (r *importRun) answer(call *importCall, reply string) {
	if r.heardAt == 0 && !r.Ended {
		r.heardAt = r.world.now
	}
	line, _, _ := strings.Cut(reply, "\r\n")
	switch {
	case line[0] == '-':
		r.finish(call, client.Reply{}, client.ServerError(line[1:]))
	case line[0] == ':':
		number, _ := resp.ParseInt([]byte(line[1:]))
		r.finish(call, client.Reply{Kind: client.Integer, Int: number}, nil)
	case line == "$-1":
		r.finish(call, client.Reply{Kind: client.Null}, nil)
	default:
		r.finish(call, client.Reply{Kind: client.String}, nil)
	}
}

func (r *importRun) finish(call *importCall, reply client.Reply, err error) {
	if call.ended || r.Ended {
		return
	}
	call.ended = true
	call.handler.Handle(reply, err)
	if r.waiting != nil {
		r.resumeAfter(0, r.waiting)
		r.waiting = nil
	}
}

// memoryFiles is the operator's disk, as [bulk.Files].
type memoryFiles map[string][]byte

func (f memoryFiles) ReadFile(name string) ([]byte, error) {
	if f[name] == nil {
		return nil, fs.ErrNotExist
	}
	return f[name], nil
}

func (f memoryFiles) WriteFile(name string, data []byte) error {
	f[name] = data
	return nil
}

func (f memoryFiles) Rename(from, to string) error {
	f[to] = f[from]
	return f.Remove(from)
}

func (f memoryFiles) Remove(name string) error {
	delete(f, name)
	return nil
}

func (memoryFiles) SyncFolderOf(string) error { return nil }
