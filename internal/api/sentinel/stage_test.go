package sentinel

import (
	"bufio"
	"context"
	"fmt"
	"log/slog"
	"math"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/api/server"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/kv/kvtest"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/master"
	"github.com/perchdb/perch/internal/protocol/sequence"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/sys/config"
)

// A countingBackend counts the writes that reach it. It has no other use.
type countingBackend struct {
	server.Backend
	writes atomic.Int32
	hangs  atomic.Bool
}

func (*countingBackend) Now() wire.Time { return wire.Time{Mono: time.Duration(time.Now().UnixNano())} }

func (*countingBackend) Status() *replica.Status {
	status := &replica.Status{}
	status.SureUntil = math.MaxInt64
	return status
}

func (b *countingBackend) Submit(_ []byte, _ *sequence.Place, done machine.Done) {
	b.writes.Add(1)
	if !b.hangs.Load() {
		done([]byte(":1\r\n"), nil)
	}
}

type unusedState struct{ server.State }

func (unusedState) Prefetch([][]byte, []uint64) {}

// A pipeListener accepts the connections that are sent to it.
type pipeListener struct {
	net.Listener
	sockets <-chan net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) {
	if socket, open := <-l.sockets; open {
		return socket, nil
	}
	return nil, net.ErrClosed
}

func (pipeListener) Close() error { return nil }

// A stage is the sentinel of one node of three, with its server, on simulated time. The test plays the log and the other nodes.
type stage struct {
	*Sentinel
	t       *testing.T
	backend *countingBackend

	mu     sync.Mutex
	logged *master.Record
	status replica.Status
	cutOff bool
}

var names = []wire.NodeID{"euw-1", "use-1", "usw-1"}

func onStage(t *testing.T, self string, play func(*testing.T, *stage)) {
	synctest.Test(t, func(t *testing.T) {
		s := &stage{t: t, backend: &countingBackend{}, logged: &master.Record{}}
		s.Sentinel = New(config.Node{
			Name: self, Region: self[:3], Client: self + ":6401", Replica: self + ":6501", Sentinel: self + ":6601",
		}, nil, slog.New(slog.DiscardHandler))
		s.vigils.dial = func(context.Context, string) (net.Conn, error) { return nil, os.ErrDeadlineExceeded }
		s.status = replica.Status{Node: wire.NodeID(self), Started: true, Ready: true}
		for _, c := range parseCluster(t, "euw-1, use-1, usw-1") {
			s.status.Members = append(s.status.Members, wire.Member{Node: c.node, Region: c.Region, Voter: true})
			if string(c.node) != self {
				s.status.Peers = append(s.status.Peers, replica.PeerStatus{Node: c.node, Listing: c.Listing, RoundTrip: c.distance(self[:3])})
			}
		}
		clients := server.New(server.Options{
			Backend: s.backend, Gate: gate.New(s.backend.Now, 1), Machine: kv.NewMachine(kvtest.NewState()), State: unusedState{},
			Sentinel: s.Sentinel, Permit: s.Permit,
		})
		s.Start(t.Context(), clients, s)
		time.Sleep(time.Second)
		play(t, s)
		ended, end := context.WithCancel(context.Background())
		end()
		_ = clients.Shutdown(ended)
		time.Sleep(time.Second) // for its timers
	})
}

func (s *stage) Now() time.Duration { return s.backend.Now().Mono }

func (s *stage) Status() *replica.Status {
	s.mu.Lock()
	defer s.mu.Unlock()
	status := s.status
	status.Peers = slices.Clone(status.Peers)
	for i, p := range status.Peers {
		listing := *p.Listing
		if !p.Silent {
			listing.Told = s.logged.Version
		}
		status.Peers[i].Listing = &listing
	}
	return &status
}

func (s *stage) Copy() *master.Record { return &master.Record{} }

func (s *stage) Read(done func(*master.Record)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.cutOff {
		done(s.logged)
	}
}

func (s *stage) Propose(changes []master.Seat) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.cutOff {
		s.logged = s.logged.Apply(changes)
	}
}

func (s *stage) edit(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

// seat is an entry of some other node's.
func (s *stage) seat(region string, node wire.NodeID, state master.State) {
	s.edit(func() {
		seat := master.Seat{Region: region, Node: node, Address: string(node) + ":6401", State: state, Term: s.logged.Seat(region).Term}
		s.logged = s.logged.Apply([]master.Seat{seat})
	})
}

func (s *stage) masterOf(region string) (node wire.NodeID) {
	s.edit(func() { node = s.logged.Seat(region).Node })
	return node
}

func (s *stage) silence(node wire.NodeID, silent bool) {
	s.edit(func() {
		for i, p := range s.status.Peers {
			if p.Node == node {
				s.status.Peers[i].Silent = silent
			}
		}
	})
}

func (s *stage) cut(cutOff bool) {
	for _, node := range names {
		s.silence(node, cutOff)
	}
	s.edit(func() {
		s.cutOff = cutOff
		s.status.Ready = !cutOff
	})
}

func (s *stage) expect(question, want string) {
	s.t.Helper()
	expect(s.t, s.Open(), resp.V2, "SENTINEL "+question, want)
}

// writes reports whether a connection can start a write.
func (s *stage) writes(socket net.Conn) bool {
	before := s.backend.writes.Load()
	_, _ = fmt.Fprint(socket, "INCR n\r\n") // If it is closed, nothing starts.
	time.Sleep(3 * time.Second)
	return s.backend.writes.Load() > before
}

// dial sends a greeting. It returns the connection and the lines that arrive on it, until it ends.
func (s *stage) dial(port server.Port, greeting string) (net.Conn, <-chan string) {
	sockets := make(chan net.Conn, 1)
	near, far := net.Pipe()
	sockets <- far
	close(sockets)
	_ = s.server.ServePort(pipeListener{sockets: sockets}, port) // It ends after that one.
	lines := make(chan string, 100)
	go func() {
		defer close(lines)
		for replies := bufio.NewScanner(near); replies.Scan(); {
			lines <- replies.Text()
		}
	}()
	_, _ = fmt.Fprint(near, greeting)
	synctest.Wait()
	return near, lines
}
