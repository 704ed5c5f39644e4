package datagram

import (
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const (
	ms = time.Millisecond
	mb = 1 << 20
)

const (
	control = iota
	log
	relayed
	bulk
)

var testLanes = []Lane{
	control: {Priority: Urgent, Window: 2048},
	log:     {Priority: Normal, Window: 16384},
	relayed: {Priority: Low, Window: 8192},
	bulk:    {Priority: Spare, Window: 32768},
}

// A world is two ends of a path and the network between them, on simulated time.
type world struct {
	t      *testing.T
	rng    *rand.Rand
	now    time.Duration
	events events
	order  int
	a, b   *end
}

// conditions are those of one direction of the link. A test may change them at any time.
type conditions struct {
	delay, jitter       time.Duration
	loss                float64
	bursts              float64       // the share of time in outages of 2 ms on average
	blackout            time.Duration // in every 5 s
	duplicate, overtake float64
	overtakenBy         time.Duration // 10 ms, if it is zero
	rate                float64       // bytes a second, if there is a bottleneck
	packetTime          time.Duration // that it takes for each packet besides
	queue               time.Duration // that it can hold
	maxSize             int           // of a datagram, if not zero
	fragments           bool          // a datagram is cut into packets of 1,500 bytes, and lost with any of them
	blocked             bool
	stalledUntil        time.Duration // a host on the way holds all packets until then
}

// An end is a path with its owner, and its direction of the link.
type end struct {
	*world
	*Path
	conditions
	peer   *end
	shares *end          // the bottleneck of this one, if it is set
	offset time.Duration // of its clock

	freeAt, lastArrival time.Duration
	outage              struct{ from, until time.Duration }
	bytesSent           int
	packetsSent         int
	wakeAt              time.Duration

	frozenUntil time.Duration
	socket      []queued
	deaf        map[int]bool // lanes that its owner does not take

	flows [4]flow // that it sends
}

type queued struct {
	datagram []byte
	arrived  time.Duration
}

// socketRoom is about what Linux gives by default.
const socketRoom = 180

// A flow is the messages of one lane. Each holds its number, length and time of birth, and then
// bytes that follow from the number.
type flow struct {
	backlog   [][]byte
	written   uint64
	inbox     []byte
	seen      map[uint64]bool
	next      uint64 // one beyond the highest delivered
	bytes     int
	latencies []time.Duration // beyond the link's own delay
}

func newWorld(t *testing.T, seed uint64, roundTrip time.Duration) *world {
	w := &world{t: t, rng: rand.New(rand.NewPCG(seed, 1))}
	w.a, w.b = w.addLink(roundTrip)
	return w
}

func (w *world) addLink(roundTrip time.Duration) (a, b *end) {
	for i, e := range []**end{&a, &b} {
		*e = &end{world: w, Path: NewPath(testLanes), offset: time.Duration(i) * time.Hour, wakeAt: Never, deaf: map[int]bool{}}
		(*e).conditions = conditions{delay: roundTrip / 2, jitter: 2 * ms, queue: 250 * ms}
	}
	a.peer = b
	b.peer = a
	a.connect()
	b.connect()
	w.run(time.Second)
	if !a.Works() || !b.Works() {
		w.t.Fatal("the path does not work on a perfect link")
	}
	return a, b
}

// clock runs 200 ppm fast at one end, and as slow at the other.
func (e *end) clock() time.Duration {
	if e.offset == 0 {
		return e.now + e.now/5000
	}
	return e.offset + e.now - e.now/5000
}

// connect gives this end a new sending half, as a new connection does.
func (e *end) connect() {
	e.rng.Uint64() // Without this draw, each seed would play other faults.
	if err := e.peer.StartReceiving(e.StartSending(e.clock())); err != nil {
		e.t.Fatal(err)
	}
	e.flows = [4]flow{}
	e.pump()
}

func (w *world) both(change func(*conditions)) {
	change(&w.a.conditions)
	change(&w.b.conditions)
}

const messageHeader = 24

func (e *end) send(lane, size int) {
	f := &e.flows[lane]
	m := bytes.Repeat([]byte{byte(f.written)}, max(size, messageHeader))
	binary.BigEndian.PutUint64(m, f.written)
	binary.BigEndian.PutUint64(m[8:], uint64(len(m)))
	binary.BigEndian.PutUint64(m[16:], uint64(e.now))
	f.written++
	f.backlog = append(f.backlog, m)
	e.pump()
}

// isBarrier says which messages of the control lane keep their order.
func isBarrier(number uint64) bool { return number%500 == 0 }

func (e *end) pump() {
	if e.now < e.frozenUntil {
		return
	}
	for lane := range e.flows {
		for f := &e.flows[lane]; len(f.backlog) > 0 && e.Wants(lane); f.backlog = f.backlog[1:] {
			if m := f.backlog[0]; lane == control && !isBarrier(binary.BigEndian.Uint64(m)) {
				e.WriteUnordered(lane, m)
			} else {
				e.Write(lane, m)
			}
		}
	}
	var batch Batch
	next := e.Flush(e.clock(), &batch)
	for _, size := range batch.Sizes {
		e.transmit(batch.Data[:size])
		batch.Data = batch.Data[size:]
	}
	if next == Never {
		return
	}
	at := e.now + max(next-e.clock(), 0) + 100*time.Microsecond // timers are never early
	if at < e.wakeAt || e.wakeAt <= e.now {
		e.wakeAt = at
		e.at(at, func() {
			if e.wakeAt == at {
				e.pump()
			}
		})
	}
}

func (e *end) transmit(datagram []byte) {
	if len(datagram) > LargeSize || (len(datagram) > MaxSize && !e.out.sizer.isAllowed) {
		e.t.Fatalf("a datagram has %d bytes", len(datagram))
	}
	e.packetsSent++
	e.bytesSent += len(datagram) + ipOverhead
	leaves, ok := e.enqueue(len(datagram) + ipOverhead)
	if !ok || e.loses(len(datagram)) {
		return
	}
	e.lastArrival = max(e.lastArrival, leaves+e.delay+time.Duration(e.rng.Float64()*float64(e.jitter)), e.stalledUntil+e.delay)
	at := e.lastArrival
	if e.rng.Float64() < e.overtake {
		at += cmp.Or(e.overtakenBy, 10*ms)
	}
	e.at(at, func() { e.peer.arrive(bytes.Clone(datagram)) })
	if e.rng.Float64() < e.duplicate {
		e.at(at+time.Duration(e.rng.Int64N(int64(time.Second))), func() { e.peer.arrive(bytes.Clone(datagram)) })
	}
}

// enqueue returns when a packet will have passed the bottleneck, unless its queue is full.
func (e *end) enqueue(size int) (leaves time.Duration, ok bool) {
	if e.shares != nil {
		return e.shares.enqueue(size)
	}
	if e.rate == 0 && e.packetTime == 0 {
		return e.now, true
	}
	if e.freeAt > e.now+e.queue {
		return 0, false
	}
	e.freeAt = max(e.freeAt, e.now) + e.packetTime
	if e.rate > 0 {
		e.freeAt += time.Duration(float64(size) / e.rate * 1e9)
	}
	return e.freeAt, true
}

func (e *end) loses(size int) bool {
	const meanBurst = 2 * ms
	for e.bursts > 0 && e.outage.until <= e.now {
		e.outage.from = e.outage.until + time.Duration(e.rng.ExpFloat64()*float64(meanBurst)/e.bursts)
		e.outage.until = e.outage.from + time.Duration(e.rng.ExpFloat64()*float64(meanBurst))
	}
	for ; e.fragments && size > 1500; size -= 1500 {
		if e.rng.Float64() < e.loss {
			return true
		}
	}
	inBurst := e.bursts > 0 && e.now >= e.outage.from
	tooLarge := e.maxSize > 0 && size > e.maxSize
	return e.blocked || inBurst || tooLarge || e.now%(5*time.Second) < e.blackout || e.rng.Float64() < e.loss
}

func (e *end) arrive(datagram []byte) {
	if e.now < e.frozenUntil {
		if len(e.socket) < socketRoom {
			e.socket = append(e.socket, queued{datagram, e.clock()})
		}
		return
	}
	e.Receive(datagram, e.clock())
	e.takeAll()
	e.pump()
}

func (e *end) freeze(length time.Duration) {
	e.frozenUntil = max(e.frozenUntil, e.now+length)
	e.at(e.frozenUntil, func() {
		if e.now < e.frozenUntil {
			return
		}
		for _, q := range e.socket {
			e.Receive(q.datagram, q.arrived)
		}
		e.socket = nil
		e.takeAll()
		e.pump()
	})
}

func (e *end) takeAll() {
	for lane := range e.flows {
		if e.deaf[lane] || !e.Ready(lane) {
			continue
		}
		f := &e.peer.flows[lane]
		f.inbox = append(f.inbox, e.Take(lane, nil)...)
		for len(f.inbox) >= messageHeader {
			size := binary.BigEndian.Uint64(f.inbox[8:])
			if uint64(len(f.inbox)) < size {
				break
			}
			e.peer.check(lane, f.inbox[:size])
			f.inbox = f.inbox[size:]
		}
	}
}

// check judges a message that has been delivered from this end.
func (e *end) check(lane int, m []byte) {
	f := &e.flows[lane]
	number := binary.BigEndian.Uint64(m)
	if number >= f.written || bytes.Count(m[messageHeader:], []byte{byte(number)}) != len(m)-messageHeader {
		e.t.Fatalf("%v: message %d of lane %d is garbled", e.now, number, lane)
	}
	if lane != control && number != f.next {
		e.t.Fatalf("%v: message %d of lane %d came in place of %d", e.now, number, lane, f.next)
	}
	if lane == control {
		e.checkUnordered(f, number)
	}
	f.next = max(f.next, number+1)
	f.bytes += len(m)
	f.latencies = append(f.latencies, e.now-time.Duration(binary.BigEndian.Uint64(m[16:]))-e.delay)
}

func (e *end) checkUnordered(f *flow, number uint64) {
	if f.seen == nil {
		f.seen = map[uint64]bool{}
	}
	passedBarrier := !isBarrier(number) && !f.seen[number-number%500]
	barrierPassed := isBarrier(number) && uint64(len(f.seen)) != number
	if f.seen[number] || passedBarrier || barrierPassed {
		e.t.Fatalf("%v: control message %d came twice, or out of order with a barrier", e.now, number)
	}
	f.seen[number] = true
}

// every calls f at about the given interval, until it returns false.
func (w *world) every(interval time.Duration, f func() bool) {
	w.at(w.now+interval/2+time.Duration(w.rng.Int64N(int64(interval))), func() {
		if f() {
			w.every(interval, f)
		}
	})
}

// A load is traffic whose rate a test may change, in bytes a second. It ends when that is zero.
type load struct{ rate float64 }

// stream sends batches, as a node's loop does. Like the protocol, it bounds what it has in flight.
func (e *end) stream(lane int, rate float64, interval time.Duration) *load {
	l := &load{rate}
	e.every(interval, func() bool {
		if f := &e.flows[lane]; len(f.backlog) < 50 && e.now >= e.frozenUntil && l.rate > 0 {
			e.send(lane, int(l.rate*interval.Seconds()*(0.5+e.rng.Float64())))
		}
		return l.rate > 0
	})
	return l
}

// chatter sends reports both ways.
func (w *world) chatter() []*load {
	return []*load{w.a.stream(control, 22000, 5*ms), w.b.stream(control, 22000, 5*ms)}
}

// flood keeps a lane full.
func (e *end) flood(lane int) *load {
	l := &load{1}
	e.every(2*ms, func() bool {
		for len(e.flows[lane].backlog) < 4 && l.rate > 0 {
			e.send(lane, 64<<10)
		}
		return l.rate > 0
	})
	return l
}

// measure forgets the figures so far, and runs.
func (w *world) measure(length time.Duration) {
	for _, e := range []*end{w.a, w.b} {
		e.bytesSent = 0
		e.packetsSent = 0
		for lane := range e.flows {
			e.flows[lane].bytes = 0
			e.flows[lane].latencies = nil
		}
	}
	w.run(length)
}

func (f *flow) quantile(q float64) time.Duration {
	if len(f.latencies) == 0 {
		return Never
	}
	slices.Sort(f.latencies)
	return f.latencies[int(q*float64(len(f.latencies)-1))].Round(ms / 10)
}

func (w *world) atMost(what string, got, limit time.Duration) {
	w.t.Helper()
	w.t.Logf("%s: %v", what, got)
	if got > limit {
		w.t.Errorf("%s is %v, and the limit is %v", what, got, limit)
	}
}

func (w *world) between(what string, got, least, most float64) {
	w.t.Helper()
	w.t.Logf("%s: %.3g", what, got)
	if got < least || got > most {
		w.t.Errorf("%s is %.3g, and should be from %.3g to %.3g", what, got, least, most)
	}
}

type event struct {
	at    time.Duration
	order int
	do    func()
}

type events []event

func (q events) Len() int      { return len(q) }
func (q events) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *events) Push(e any)   { *q = append(*q, e.(event)) }

func (q events) Less(i, j int) bool {
	return q[i].at < q[j].at || (q[i].at == q[j].at && q[i].order < q[j].order)
}

func (q *events) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

func (w *world) at(at time.Duration, do func()) {
	w.order++
	heap.Push(&w.events, event{at, w.order, do})
}

func (w *world) run(length time.Duration) {
	end := w.now + length
	for len(w.events) > 0 && w.events[0].at <= end {
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.do()
	}
	w.now = end
}

// until returns how long it took for a condition to hold, or Never.
func (w *world) until(limit time.Duration, holds func() bool) time.Duration {
	for start := w.now; w.now <= start+limit; w.run(5 * ms) {
		if holds() {
			return w.now - start
		}
	}
	return Never
}
