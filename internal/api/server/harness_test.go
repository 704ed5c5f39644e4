package server

import (
	"bufio"
	"bytes"
	"context"
	"flag"
	"io"
	"math"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/kv/kvtest"
	"github.com/perchdb/perch/internal/data/loader"
	"github.com/perchdb/perch/internal/data/loader/loadertest"
	"github.com/perchdb/perch/internal/inbox"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/sequence"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// patience only keeps a broken test from hanging.
const patience = 30 * time.Second

func TestMain(m *testing.M) {
	_ = flag.Set("test.parallel", "8") // The parallel tests mostly sleep. The command line can still override it.
	goleak.VerifyTestMain(m)
}

// A node is a server with a real gate and machine, and a test in place of the
// protocol. It carries commands out at once, unless it is manual.
type node struct {
	*Server
	t       testing.TB
	address string
	gate    *gate.Gate
	marked  wire.Slot
	state   *state
	machine *kv.Machine

	mono, wall, clockReadings atomic.Int64

	earliest atomic.Int64 // see calendar.TimeOfDay

	manual  atomic.Bool
	inDoubt atomic.Bool
	calls   chan call

	savesNothing atomic.Bool
	hasCluster   bool // An edge demands that.

	mu   sync.Mutex
	slot wire.Slot
}

// In a state, the keys that begin with "cold" are on a disk, which a test may lock.
// So is "evicted", which leaves memory just after LoadAtOnce has found it there.
type state struct {
	*kvtest.State
	loadertest.Blocking
	disk  bubble.RWMutex
	reads atomic.Int64 // of the disk, begun
}

func isCold(key []byte) bool   { return bytes.HasPrefix(key, []byte("cold")) }
func isOnDisk(key []byte) bool { return isCold(key) || string(key) == "evicted" }

func (s *state) Get(dst, key []byte, hash uint64, limit int) ([]byte, bool) {
	if isOnDisk(key) {
		s.reads.Add(1)
		s.disk.RLock()
		defer s.disk.RUnlock()
	}
	return s.State.Get(dst, key, hash, limit)
}

func (s *state) GetFromMemory(dst, key []byte, hash uint64, limit int) (value []byte, found, known bool) {
	if isOnDisk(key) {
		return dst, false, false
	}
	value, found = s.State.Get(dst, key, hash, limit)
	return value, found, true
}

func (*state) Prefetch([][]byte, []uint64) {}

func (*state) InMemory(keys [][]byte, _ []uint64) bool { return !slices.ContainsFunc(keys, isOnDisk) }

func (*state) LoadAtOnce(keys [][]byte, _ []uint64) bool { return !slices.ContainsFunc(keys, isCold) }

func (s *state) GetAtOnce(dst, key []byte, hash uint64, limit int) (value []byte, found, known bool) {
	return s.GetFromMemory(dst, key, hash, limit)
}

func (*state) AllInMemory() bool { return false }

func (s *state) Fetch(buffer, key []byte, hash uint64, _ bool) []byte {
	value, _ := s.Get(buffer, key, hash, 1)
	return value
}

// stopDisk returns once a read that start causes is waiting for the disk.
func (n *node) stopDisk(start func()) (resume func()) {
	n.state.disk.Lock()
	resume = sync.OnceFunc(n.state.disk.Unlock)
	n.t.Cleanup(resume)
	before := n.state.reads.Load()
	start()
	n.eventually("a read reached the disk", func() bool { return n.state.reads.Load() > before })
	return resume
}

type call struct {
	command []byte
	done    machine.Done
	read    bool
	place   *sequence.Place
}

func newNode(t testing.TB, o Options) *node {
	n := &node{t: t, state: &state{State: kvtest.NewState()}, calls: make(chan call, 2*maxPending)}
	n.mono.Store(1)
	n.gate, n.machine = gate.New(n.Now, 1024), kv.NewMachine(n.state)
	n.machine.Once.Interval = 0 // A tick is due whenever a test asks for one.
	n.gate.Open(time.Second, roster.Keys{{}})
	o.Backend, o.Gate, o.Machine, o.State, o.Node, o.Region = n, n.gate, n.machine, n.state, "use-1", "use"
	loaders := loader.NewPool(n.state)
	t.Cleanup(loaders.Close)
	o.Loaders, o.SimulatedTime = loaders, bubble.NetworkOf(t) != nil
	n.Server = New(o)
	return n
}

func listen(t testing.TB) *net.TCPListener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	return listener.(*net.TCPListener)
}

func listenPolled(t testing.TB) net.Listener { return bubble.Listen(t) }

func startNode(t testing.TB, o Options) *node { return startNodeOn(t, o, listenPolled(t)) }

func startNodeOn(t testing.TB, o Options, listener net.Listener) *node {
	return newNode(t, o).serveOn(listener)
}

func (n *node) serveOn(listener net.Listener) *node {
	t := n.t
	n.address = listener.Addr().String()
	served := make(chan error)
	go func() { served <- n.Serve(listener) }()
	t.Cleanup(func() {
		ctx, cancel := context.WithCancel(context.Background())
		cancel()
		_ = n.Shutdown(ctx)
		check(t, <-served)
		if stats := n.Stats(); stats.Buffered != 0 || stats.Connections != 0 {
			t.Errorf("after Shutdown: %+v", stats)
		}
	})
	return n
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (n *node) Now() wire.Time {
	n.clockReadings.Add(1)
	return wire.Time{Mono: time.Duration(n.mono.Load()), Wall: time.Duration(n.wall.Load())}
}

func (n *node) Submit(command []byte, place *sequence.Place, done machine.Done) {
	n.receive(call{command: command, place: place, done: done})
}

func (n *node) Read(command []byte, done machine.Done) {
	n.receive(call{command: command, done: done, read: true})
}

// WaitSaved waits for carryOut, which tells of an entry before it has saved it.
func (n *node) WaitSaved(ctx context.Context, _ wire.Slot) error {
	if n.savesNothing.Load() {
		<-ctx.Done()
		return ctx.Err()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return nil
}

func (n *node) Status() *replica.Status {
	status := &replica.Status{Leader: "euw-1", Backups: []wire.NodeID{"usw-1", "sae-1"}}
	status.Earliest = calendar.Calendar(n.earliest.Load())
	if n.hasCluster {
		status.Cluster, status.Ready = 1<<63, true
	}
	if !n.inDoubt.Load() {
		status.SureUntil = math.MaxInt64
	}
	return status
}

func (n *node) receive(c call) {
	if n.manual.Load() {
		n.calls <- c
	} else {
		n.carryOut(c)
	}
}

func (n *node) carryOut(c call) {
	if c.place.Vetoed() {
		c.done(nil, inbox.ErrBehindRefusal)
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if c.read { // It ends what is overdue by its date.
		c.command = n.machine.PrepareRead(c.command, true)
	}
	op := n.machine.Parse(c.command)
	n.slot++
	result, changes := op.Apply(n.slot, true, nil)
	n.state.Apply(changes)
	if result.Sequel != nil {
		n.slot++
		_, changes = n.machine.Parse(result.Sequel).Apply(n.slot, true, nil)
		n.state.Apply(changes)
	}
	n.machine.Chores(wire.Time{Mono: 1})
	c.done(result.Reply, nil)
}

func (n *node) nextCall() call {
	n.t.Helper()
	select {
	case c := <-n.calls:
		return c
	case <-time.After(patience):
		n.t.Fatal("nothing reached the backend")
		return call{}
	}
}

// mark holds the reads of a key until the gate is told that the returned slot is finished.
func (n *node) mark(key string) wire.Slot { return n.receiveWrite(key, gate.Stamp{}).slot }

func (n *node) eventually(what string, holds func() bool) {
	n.t.Helper()
	for start := time.Now(); !holds(); time.Sleep(time.Millisecond) {
		if time.Since(start) > patience {
			n.t.Fatalf("it never happened that %s", what)
		}
	}
}

type client struct {
	bubble.Socket
	t  testing.TB
	in *bufio.Reader
}

func (n *node) dial() *client {
	socket, err := bubble.Dialer(n.t)(context.Background(), n.address)
	check(n.t, err)
	check(n.t, socket.SetDeadline(time.Now().Add(patience)))
	n.t.Cleanup(func() { _ = socket.Close() })
	return &client{socket.(bubble.Socket), n.t, bufio.NewReader(socket)}
}

// packet encodes commands that are separated by "; ".
func packet(commands string) (out []byte) {
	for command := range strings.SplitSeq(commands, "; ") {
		out = resp.AppendCommand(out, strings.Split(command, " ")...)
	}
	return out
}

func (c *client) send(commands string) *client {
	c.t.Helper()
	_, err := c.Write(packet(commands))
	check(c.t, err)
	return c
}

// reply reads one reply, and returns it in brief.
func (c *client) reply() string {
	c.t.Helper()
	line, err := c.in.ReadString('\n')
	if err == io.EOF {
		return "EOF"
	}
	check(c.t, err)
	line = strings.TrimSuffix(line, "\r\n")
	n, _ := strconv.Atoi(line[1:])
	switch kind := line[0]; {
	case (kind == '$' || kind == '=') && n >= 0:
		value := make([]byte, n+2)
		_, err := io.ReadFull(c.in, value)
		check(c.t, err)
		return string(value[:n])
	case kind == '%':
		return "%" + c.elements(2*n)
	case kind == '~':
		return "~" + c.elements(n)
	case kind == '>':
		return ">" + c.elements(n)
	case kind == '*' && n >= 0:
		return c.elements(n)
	}
	return line
}

func (c *client) elements(n int) string {
	elements := make([]string, n)
	for i := range elements {
		elements[i] = c.reply()
	}
	return "[" + strings.Join(elements, " ") + "]"
}

// expect reads replies. One that is wanted may end in "...".
func (c *client) expect(replies ...string) {
	c.t.Helper()
	for _, want := range replies {
		prefix, open := strings.CutSuffix(want, "...")
		if got := c.reply(); got != want && (!open || !strings.HasPrefix(got, prefix)) {
			c.t.Fatalf("got %.200q, want %.200q", got, want)
		}
	}
}

// sync returns once the server has taken everything sent so far, and fails if
// any of that has been answered.
func (c *client) sync() {
	c.t.Helper()
	c.send("TAGGED sync PING").expect("[sync +PONG]")
}
