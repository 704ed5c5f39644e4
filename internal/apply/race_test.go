package apply

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/kv/kvtest"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/batch"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/queue"
)

// A yieldingState gives other goroutines a turn between any two keys of a command.
type yieldingState struct{ *kvtest.State }

func (s yieldingState) Put(slot wire.Slot, key []byte, hash uint64, value []byte) {
	s.State.Put(slot, key, hash, value)
	runtime.Gosched()
}

func (s yieldingState) Get(dst, key []byte, hash uint64, limit int) ([]byte, bool) {
	defer runtime.Gosched()
	return s.State.Get(dst, key, hash, limit)
}

// A race is a loop, an applier and readers on real goroutines, around a real machine and gate.
// Every write adds one to both a and b, so each read must show them equal, and no lower than any answer before it.
type race struct {
	*Applier
	t       *testing.T
	state   yieldingState
	machine *kv.Machine
	gate    *gate.Gate
	shown   atomic.Int64 // the highest count in any answer
	open    atomic.Int64 // commands and queries without an answer

	// These belong to the loop.
	random   *rand.Rand
	slot     wire.Slot
	received []*Slot
}

var readBoth = bytes.Fields([]byte("MGET a b"))

func frozenClock() wire.Time { return wire.Time{Mono: 1, Wall: time.Hour} }

func TestTheLoopTheApplierAndReadersRace(t *testing.T) {
	t.Parallel()
	r := &race{t: t, state: yieldingState{kvtest.NewState()}, gate: gate.New(frozenClock, 64), random: rand.New(rand.NewPCG(1, 2))}
	r.machine = kv.NewMachine(r.state)
	bell := queue.NewBell()
	host := Alone
	host.Wake = bell.Ring
	host.Reply = func(done machine.Done, reply []byte) { done(reply, nil) }
	r.Applier = New(Config{Host: host, Machine: r.machine, Gate: r.gate})
	r.gate.Open(math.MaxInt64, roster.Keys{{}})

	var ended atomic.Bool
	var others sync.WaitGroup
	others.Go(func() {
		for !ended.Load() {
			if !r.Step() {
				<-bell
			}
		}
	})
	for range 2 {
		others.Go(func() { r.read(&ended) })
	}
	r.loop()
	ended.Store(true)
	bell.Ring()
	others.Wait()
}

func (r *race) loop() {
	const slots = 600
	deadline := time.Now().Add(5 * time.Minute)
	for r.slot < slots || r.open.Load() > 0 {
		if time.Now().After(deadline) {
			r.t.Errorf("%d commands have no answer", r.open.Load())
			return
		}
		if r.slot < slots && r.Backlog() < 20 {
			r.receive()
			r.query()
			r.Ask(func() { r.machine.Chores(wire.Time{Mono: 1, Wall: 2 * time.Hour}) })
		}
		for len(r.received) > 0 && r.random.IntN(3) > 0 {
			r.Add(r.received[0])
			r.received = r.received[1:]
		}
		r.Nudge()
		r.Hear()
		for s := r.Take(); s != nil; s = r.Take() {
			r.state.Apply(s.Changes)
		}
		runtime.Gosched()
	}
	if r.shown.Load() < slots/2 {
		r.t.Errorf("only %d writes took effect", r.shown.Load())
	}
}

// encode makes commands of each kind whose quote looks at what the applier changes.
func (r *race) encode() []byte {
	const both = "EXEC 2 INCR a 2 INCR b"
	kind := r.random.IntN(4)
	line := [...]string{
		fmt.Sprint("ONCE ", r.random.Uint64(), " ", both),
		"EVAL return{redis.call('INCR','a'),redis.call('INCR','b')} 2 a b",
		both,
		fmt.Sprint("SET timed", r.random.IntN(100), " v PX 1"),
	}[kind]
	command, err := kv.Encode(bytes.Fields([]byte(line)), 0, frozenClock())
	if err != nil {
		r.t.Error(err)
	}
	if kind == 0 {
		command = kv.MakeFinal(command)
	}
	quote := r.machine.Quote(command)
	quote.Estimate(machine.Thorough)
	quote.AwaitsExpiry(true)
	quote.AppendLoads(nil)
	defer quote.Close()
	return quote.Commit(1)
}

func (r *race) receive() {
	var builder batch.Builder
	count := 1 + r.random.IntN(3)
	for range count {
		builder.Add(r.encode())
	}
	r.open.Add(int64(count))
	r.slot++
	op := r.machine.Parse(builder.Seal())
	r.gate.Mark(r.slot, op.Footprint().Keys, gate.Stamp{})
	r.received = append(r.received, &Slot{Number: r.slot, Op: op, Footprint: op.Footprint(), Commands: count, Callers: r})
}

func (r *race) Claim(int) machine.Done {
	return func(reply []byte, _ error) {
		if string(reply) != "+OK\r\n" {
			r.check(reply, 1)
		}
		r.open.Add(-1)
	}
}

// query is a read that a peer has forwarded.
func (r *race) query() {
	command, _ := kv.Encode(readBoth, 0, frozenClock())
	op := r.machine.ParseForwarded(kv.Owner(0).Meter(command))
	keys := op.Footprint().Keys
	least := r.shown.Load()
	r.open.Add(1)
	var reply []byte
	look := func(wire.Time) gate.Sight {
		result, sight := op.Look(nil, 0)
		reply = result.Reply
		return sight
	}
	r.gate.Hold(r.gate.Ticket(frozenClock(), keys), keys, look, func(bool) {
		r.Tell(func() {
			r.check(reply, least)
			r.open.Add(-1)
		})
	})
}

func (r *race) read(ended *atomic.Bool) {
	reader := r.machine.NewReader(r.state, frozenClock)
	keys := readBoth[1:]
	hashes := []uint64{gate.Hash(keys[0]), gate.Hash(keys[1])}
	for !ended.Load() {
		least := r.shown.Load()
		var reply []byte
		var isAnswered atomic.Bool
		look := func(wire.Time) gate.Sight {
			reply = reader.Read(nil, resp.V3, kv.Lookup(readBoth[0]), readBoth, hashes)
			return reader.Sight()
		}
		r.gate.Hold(r.gate.Ticket(frozenClock(), keys), keys, look, func(bool) {
			r.check(reply, least)
			isAnswered.Store(true)
		})
		for !isAnswered.Load() && !ended.Load() {
			runtime.Gosched()
		}
	}
}

// check takes an array of two integers, two strings or two nulls.
func (r *race) check(reply []byte, least int64) {
	elements, isPair := bytes.CutPrefix(reply, []byte("*2\r\n"))
	a, b := elements[:len(elements)/2], elements[len(elements)/2:]
	if !isPair || !bytes.Equal(a, b) {
		r.t.Errorf("an answer is torn: %q", reply)
		return
	}
	words := bytes.Fields(bytes.TrimPrefix(a, []byte(":")))
	count, _ := strconv.ParseInt(string(words[len(words)-1]), 10, 64)
	if count < least {
		r.t.Errorf("an answer has %d after one with %d", count, least)
	}
	for shown := r.shown.Load(); shown < count && !r.shown.CompareAndSwap(shown, count); {
		shown = r.shown.Load()
	}
}
