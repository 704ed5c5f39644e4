package sim

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/forward"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Request is one command from a client that sits next to its node. Every request
// goes into the record that is checked at the end of a run.
type Request struct {
	history.Op
	Path     Path
	Answered bool // false for ever if the process ends first

	node  *Node
	then  func(*Request)
	era   wire.Tag // of its node, when that answered
	ahead *Request // the one before it in its pipeline

	parents               []*Node             // that filled the entries of a hit in a cache
	beforeLook, afterLook func(keys [][]byte) // may be nil

	fetches   int  // of its keys, from keepers
	withdrawn bool // If it still lies unread on its connection (see sendCopy), it is never read.
}

// Path is the way that a request took.
type Path uint8

const (
	Write     Path = iota
	Local          // a read that the gate answered at once
	Held           // a read that the gate answered after a wait
	Forwarded      // a read that the gate refused, and another node or the log answered
	Cached         // a read that a Child answered by itself
)

func (p Path) String() string { return [...]string{"write", "local", "held", "forwarded", "cached"}[p] }

// OK reports whether the request has been answered, and took effect.
func (r *Request) OK() bool { return r.Outcome == history.Done }

// Then has do called once the request is answered. It is called an instant
// later, so that the requests it makes begin strictly after this one ended.
func (r *Request) Then(do func(*Request)) *Request {
	r.then = do
	if r.Answered {
		r.callBack()
	}
	return r
}

func (r *Request) callBack() { r.node.world.After(time.Nanosecond, func() { r.then(r) }) }

// Wait lets time pass until the request is answered, or the answer is overdue.
func (r *Request) Wait() *Request {
	r.node.world.Until(answerWithin, func() bool { return r.Answered })
	r.node.world.Run(time.Nanosecond)
	return r
}

// Send sends a command, such as "SET k v" or "ONCE t INCR k", and returns at once.
func (n *Node) Send(command string) *Request { return n.send(strings.Fields(command)...) }

func (n *Node) send(args ...string) *Request {
	r := n.newRequest(args)
	if command, err := kv.Resolve(toBytes(args)); err == nil && command.Kind == kv.Read {
		r.Path = Forwarded
		n.onLoop(fromReads, func(p *process) { p.read(r, command) })
	} else {
		n.onLoop(fromWrites, func(p *process) { p.write(r) })
	}
	return r
}

// ReadStream asks where the log stream ends, and fails the run if that leaves out a
// write that is acknowledged by now. The checker knows no such request, so it stays off
// the record.
func (n *Node) ReadStream() {
	w, acknowledged := n.world, n.world.acknowledged
	n.submit([]string{"XLEN", kv.StreamKey}, func(reply []byte, err error) {
		if err != nil {
			return
		}
		var first, last int
		if _, err := fmt.Sscanf(string(reply), "*4\n:%d\n:%d\n", &first, &last); err != nil || last < acknowledged {
			w.Failf("wrong answer: after %d writes, %s bounds the stream by %q", acknowledged, n, reply)
		}
		w.probes["stream read"]++
	})
}

// submit puts a command through the log and off the record.
func (n *Node) submit(args []string, done machine.Done) {
	n.onLoop(fromWrites, func(p *process) { p.offer(p.encode(args, 0), 0, p.once(args, done)) })
}

func (n *Node) newRequest(args []string) *Request {
	w := n.world
	r := &Request{node: n, Op: history.Op{Node: string(n.Name), Args: args, Call: int64(w.now), Outcome: history.Unknown}}
	w.requests = append(w.requests, r)
	if !n.Up() {
		r.answer(nil, machine.ErrTryAgain) // The connection is refused.
	}
	return r
}

func (r *Request) answer(reply []byte, err error) {
	w := r.node.world
	r.Answered, r.Return = true, int64(w.now)
	switch {
	case err == nil:
		_, args, _ := kv.CutOnce(toBytes(r.Args))
		r.Reply = string(kv.AppendRESP2(nil, args, reply))
		r.Outcome = history.OutcomeOf(r.Reply)
	case errors.Is(err, machine.ErrUnknown):
	case errors.Is(err, machine.ErrNoLease), hadNoEffect(err):
		r.Outcome = history.Refused
	default:
		w.Failf("%v got an error that no client could act on: %v", r, err)
	}
	if r.OK() {
		r.era = r.node.era()
		w.servingEra = r.era
	}
	if r.OK() && r.Path == Write && r.Args[0] != "ONCE" {
		w.acknowledged++
	}
	w.mix(gate.Hash(reply))
	if w.options.Messages {
		w.trace(r.node.Name, "client %v: %v (error: %v)", r.Path, r, err)
	}
	if r.then != nil {
		r.callBack()
	}
}

func (p *process) encode(args []string, connection uint64) []byte {
	return p.encodeAs(args, connection, false)
}

func (p *process) encodeAs(args []string, connection uint64, isFinal bool) []byte {
	date, _ := p.date(args)
	command, err := kv.Encode(toBytes(args), connection, date)
	if err != nil {
		p.world.Failf("the script sent %q: %v", args, err)
	}
	kv.SetKnownTick(command, p.machine.Once.Understate(p.knownBeforeRead()))
	if isFinal {
		command = kv.MakeFinal(command)
	}
	_, words, _ := kv.CutOnce(toBytes(args))
	doubt := p.machine.Doubt(date, p.replica.Dating(), p.clock())
	switch row, err := kv.Resolve(words); {
	case err != nil:
	case row.Kind == kv.Read, row.Kind == kv.Write:
		command = kv.ForScripts(command, nil, doubt)
	case row.Kind == kv.Watch:
		command = p.machine.DateWatch(command, doubt)
	}
	return command
}

func toBytes(words []string) [][]byte {
	converted := make([][]byte, len(words))
	for i, word := range words {
		converted[i] = []byte(word)
	}
	return converted
}

func (p *process) write(r *Request) {
	if !p.refusesDeadline(r) {
		p.offer(p.encode(r.Args, 0), 0, p.once(r, r.answer))
	}
}

// refusesDeadline answers a write as the server does, if it needs a time that is in doubt.
func (p *process) refusesDeadline(r *Request) bool {
	if !p.timeIsInDoubtFor(r) {
		return false
	}
	r.answer(nil, machine.ErrClocksInDoubt)
	return true
}

func (p *process) timeIsInDoubtFor(r *Request) bool {
	_, err := p.date(r.Args)
	return errors.Is(err, machine.ErrClocksInDoubt) || errors.Is(err, machine.ErrTimeGoingBack)
}

// date returns the time that the server would give a command.
func (p *process) date(words []string) (wire.Time, error) {
	_, args, _ := kv.CutOnce(toBytes(words))
	command, err := kv.Resolve(args)
	if err != nil {
		return wire.Time{}, err
	}
	if command.Kind != kv.Write {
		return p.replica.Dating().Date(p.clock()), nil
	}
	return p.machine.Date(command, args, p.replica.Dating(), p.clock())
}

func hadNoEffect(err error) bool {
	return errors.Is(err, machine.ErrTryAgain) || errors.Is(err, machine.ErrLoading)
}

// read does what the server does: it tries the gate, waits there if it is held,
// and otherwise has the read answered elsewhere.
func (p *process) read(r *Request, command *kv.Command) {
	args := toBytes(r.Args)
	keys := command.Keys.Of(args)
	hashes := hashesOf(keys)
	var reply []byte
	var needsLog bool
	look := func(arrival wire.Time) gate.Sight {
		if r.beforeLook != nil {
			r.beforeLook(keys)
		}
		p.arrival, p.nearby.hasMissed = arrival, false
		reply = p.reader.Read(reply[:0], resp.V3, command, args, hashes)
		needsLog = p.reader.Cramped()
		if r.afterLook != nil {
			r.afterLook(keys)
		}
		return p.reader.Sight()
	}
	verdict := p.gate.Try(p.clock(), keys, look)
	elsewhere := func() {
		p.readElsewhere(forward.Read{Command: p.encode(r.Args, 0), Keys: keys, Done: p.once(r, r.answer)}, verdict)
	}
	p.reads.Note(&p.dice, keys, verdict == gate.Refused)
	again := func(isLoaded bool) {
		if isLoaded {
			p.read(r, command)
		} else {
			r.answer(nil, machine.ErrNoLease)
		}
	}
	if verdict == gate.Answered && p.fetchesFor(r, keys, again) {
		return
	}
	if verdict == gate.Answered && needsLog {
		verdict = gate.Refused
	}
	switch verdict {
	case gate.Answered:
		r.Path = Local
		r.answer(reply, nil)
	case gate.Refused, gate.Lapsed:
		elsewhere()
	case gate.Held:
		answered := p.expect(r)
		p.gate.Hold(p.gate.Ticket(p.clock(), keys), keys, look, func(ok bool) {
			answered()
			if ok && !needsLog {
				r.Path = Held
				r.answer(reply, nil)
			} else {
				p.afterAside(0, elsewhere)
			}
		})
	}
}

func hashesOf(keys [][]byte) []uint64 {
	hashes := make([]uint64, len(keys))
	for i, key := range keys {
		hashes[i] = gate.Hash(key)
	}
	return hashes
}

// peek answers a read from the node's memory, without asking the gate.
func (p *process) peek(words ...string) string {
	args := toBytes(words)
	command, err := kv.Resolve(args)
	if err != nil {
		return err.Error()
	}
	var state machine.State = p.store
	if !p.store.disk.share.IsWhole() {
		state = p.store.State
	}
	reader := p.world.blankMachine.NewReader(state, p.clock) // At level 0, it shows overdue keys too.
	return string(reader.Read(nil, resp.V2, command, args, hashesOf(command.Keys.Of(args))))
}
