package bench

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/sys/cpucache"
)

const noRegion = -1

// A request is one command from when it is due until it is judged and timed.
// Requests are pooled, so that steady load makes no garbage.
type request struct {
	load      *load
	window    *window // nil if the request is checked but not timed
	lane      *lane
	client    int    // among the lane's
	batch     *batch // its pacer's, if it is to wait there
	class     class
	due, sent instant

	encoded    []byte   // the command, if a stock client sends it
	tickets    []ticket // of a read
	change     change   // of a write
	readBackIn int      // the region to read a write back in, or noRegion
}

var (
	requests = sync.Pool{New: func() any { return new(request) }}
	commands = sync.Pool{New: func() any { return new(client.Command) }}
)

func (l *load) newRequest(ln *lane, w *window, due, sent instant) *request {
	r := requests.Get().(*request)
	*r = request{load: l, window: w, lane: ln, due: due, sent: sent, encoded: r.encoded, tickets: r.tickets[:0], readBackIn: noRegion}
	if w != nil {
		w.lanes[ln.index].unanswered.Add(1)
	}
	return r
}

// send queues the command, for the caller to flush.
func (r *request) send(cmd *client.Command) {
	if r.class == mixedWrites {
		r.lane.mixer.queue(cmd, r)
		return
	}
	r.lane.client.queue(cmd, r)
}

func (r *request) sendPing(cmd *client.Command) {
	r.class = pings
	r.send(cmd.Reset("PING"))
}

func (r *request) sendRead(cmd *client.Command, c class, keys ...key) {
	r.class = c
	if len(keys) == 1 {
		cmd.Reset("GET")
	} else {
		cmd.Reset("MGET")
	}
	r.tickets = slices.Grow(r.tickets, len(keys))[:len(keys)]
	for i, k := range keys {
		r.tickets[i] = ticket{key: k, began: r.sent}
		r.load.workload.keys.addName(cmd, k)
	}
	if r.batch != nil {
		r.batch.add(cmd, r, keys)
		return
	}
	r.beginRead()
	r.send(cmd)
}

// beginRead completes the tickets. It must come before the command reaches a client.
func (r *request) beginRead() {
	for i := range r.tickets {
		if t := &r.tickets[i]; r.load.checker.tracked.mayHave(t.key) {
			*t = r.load.checker.beginRead(t.key, t.began)
		}
	}
}

func (r *request) sendWrite(cmd *client.Command, run *versionRun, c class, k key, remove bool) {
	r.class = c
	r.change = r.load.checker.beginWrite(run, k, remove, r.sent)
	if keys := r.load.workload.keys; remove {
		keys.addName(r.beginWrite(cmd, "DEL"), k)
	} else {
		keys.addName(r.beginWrite(cmd, "SET"), k)
		addValue(cmd, k, r.change.version)
	}
	if r.change.expected != absent {
		addValue(cmd.AddString("IFEQ"), k, r.change.expected)
	}
	if r.load.workload.requiresKey(&r.change) {
		cmd.AddString("XX")
	}
	if k.family() == sessions {
		var room [8]byte
		cmd.AddString("PX").Add(strconv.AppendInt(room[:0], r.change.version.ttl().Milliseconds(), 10))
	}
	r.send(cmd)
}

// beginWrite gives a stock client's write a token as long as a UUID's digits, if it is to have one. The Go client numbers its own.
func (r *request) beginWrite(cmd *client.Command, name string) *client.Command {
	if opts := r.load.opts; opts.Client.DisableOnce || opts.kind() == Tagged {
		return cmd.Reset(name)
	}
	var room [32]byte
	token := strconv.AppendUint(room[:0], rand.Uint64(), 16)
	token = strconv.AppendUint(token, rand.Uint64(), 16)
	return cmd.Reset("ONCE").Add(token).AddString(name)
}

func (ks keyspace) addName(cmd *client.Command, k key) {
	var buf [64]byte
	cmd.Add(ks.appendName(buf[:0], k))
}

func addValue(cmd *client.Command, k key, v version) {
	var buf [maxValue]byte
	cmd.Add(appendValue(buf[:0], k, v))
}

// Handle implements client.Handler.
func (r *request) Handle(reply client.Reply, err error) {
	if r.class.isWrite() {
		r.load.checker.expect(r.change.key)
		cpucache.FetchValueToWrite(r)
	}
	at := now()
	switch {
	case r.class.isWrite():
		r.judgeWrite(reply, err, at)
	case r.class != pings:
		r.classifyRead()
		if err == nil {
			r.judgeRead(reply, at)
		}
	}
	if r.window != nil {
		r.window.lanes[r.lane.index].record(r, err, at)
	}
	requests.Put(r)
}

// lose fails a request that may have reached a node, and so may yet take effect.
func (r *request) lose(cause error) {
	if r.class.isWrite() {
		cause = fmt.Errorf("%w: %w", client.ErrUnknown, cause)
	}
	r.Handle(client.Reply{}, cause)
}

func (r *request) classifyRead() {
	for i := 0; i < len(r.tickets) && r.class == uncontendedReads; i++ {
		if r.load.checker.contended(&r.tickets[i]) {
			r.class = contendedReads
		}
	}
}

func (r *request) judgeRead(reply client.Reply, at instant) {
	if len(r.tickets) == 1 {
		r.judgeValue(&r.tickets[0], reply, at)
		return
	}
	if len(reply.Elems) != len(r.tickets) {
		r.blame(r.tickets[0].key, errMalformed)
		return
	}
	for i, value := range reply.Elems {
		r.judgeValue(&r.tickets[i], value, at)
	}
}

func (r *request) judgeValue(t *ticket, reply client.Reply, at instant) {
	v, genuine := versionOf(t.key, reply.Bytes)
	switch {
	case reply.Kind == client.Null:
		r.blame(t.key, r.load.checker.endRead(t, absent, at))
	case reply.Kind != client.String:
		r.blame(t.key, errMalformed)
	case !genuine:
		r.blame(t.key, errNeverWritten)
	default:
		r.blame(t.key, r.load.checker.endRead(t, v, at))
	}
}

func (r *request) judgeWrite(reply client.Reply, err error, at instant) {
	ch, e := &r.change, unknown
	switch {
	case errors.Is(err, client.ErrUnknown):
	case err != nil:
		e = rejected
	case ch.version == absent && reply.Kind == client.Integer, ch.version != absent && string(reply.Bytes) == "OK":
		e = applied
	case ch.expected != absent && reply.Kind == client.Null:
		e = mismatched
	case ch.key.family() == sessions && r.load.workload.requiresKey(ch) && reply.Kind == client.Null:
		e = foundAbsent
	default:
		r.blame(ch.key, errMalformed)
	}
	r.blame(ch.key, r.load.checker.endWrite(ch, e, at))
	if e == applied && r.readBackIn != noRegion {
		ln, cmd := r.load.lanes[r.readBackIn], commands.Get().(*client.Command)
		back := r.load.newRequest(ln, r.window, at, now())
		back.client = rand.IntN(ln.clients)
		back.sendRead(cmd, readBacks, ch.key)
		commands.Put(cmd)
		ln.client.flush()
	}
}

// blame counts a wrong answer, unless err is nil.
func (r *request) blame(k key, err error) {
	if err != nil {
		r.load.noteWrong(r.lane.region, k, err)
	}
}
