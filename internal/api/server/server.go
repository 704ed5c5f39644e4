// Package server is a node's edge towards clients: it speaks the Redis protocol,
// answers the reads that the gate allows, and hands the rest to the protocol.
package server

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/perchdb/perch/internal/api/cut"
	"github.com/perchdb/perch/internal/api/diagnosis"
	"github.com/perchdb/perch/internal/api/notify"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/api/sliced"
	"github.com/perchdb/perch/internal/data/feed"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/putback"
	"github.com/perchdb/perch/internal/inbox"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/admission"
	"github.com/perchdb/perch/internal/policy/contacts"
	"github.com/perchdb/perch/internal/policy/sample"
	"github.com/perchdb/perch/internal/protocol/drain"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/lending"
	"github.com/perchdb/perch/internal/protocol/sequence"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/fair"
	"github.com/perchdb/perch/internal/sys/lobby"
	"github.com/perchdb/perch/internal/sys/poll"
	"github.com/perchdb/perch/internal/sys/queue"
)

// Backend is the node's way into the protocol's loop. Any goroutine may call it.
type Backend interface {
	Now() wire.Time

	// Submit orders a command through the log, keeping the order of its calls whose places have one Line.
	// Read puts a read that the gate has refused through the log. Neither blocks, and each
	// calls done exactly once. When its turn comes, a command whose place is Vetoed
	// fails with inbox.ErrBehindRefusal. The place may be nil.
	Submit(command []byte, place *sequence.Place, done machine.Done)
	Read(command []byte, done machine.Done)

	// WaitSaved returns once State.Scan sees the slot.
	WaitSaved(ctx context.Context, slot wire.Slot) error

	// Status returns a recent status, which nobody changes.
	Status() *replica.Status
}

// State is a store.Store.
type State interface {
	machine.State
	kv.Memory

	// Prefetch overlaps the cache misses of the reads that are about to follow.
	Prefetch(keys [][]byte, hashes []uint64)

	// GetAtOnce is GetFromMemory, but may also read a file that needs no waiting.
	GetAtOnce(dst, key []byte, hash uint64, limit int) (value []byte, found, known bool)

	// LoadAtOnce guesses that reading these keys will not wait for the disk. It first brings in those that need no waiting.
	LoadAtOnce(keys [][]byte, hashes []uint64) bool
}

// Options is what a Server needs.
type Options struct {
	Backend Backend
	Gate    *gate.Gate
	Lender  *lending.Lender // of that gate; without one, nothing is lent
	Machine *kv.Machine
	Reads   *sample.Reads   // gets a sample of the keys read
	Writes  *sample.Sampler // has one of those written

	State   State
	Loaders Loaders

	// Forwarder, if set, has other nodes answer the reads that the gate refuses.
	Forwarder Forwarder

	// Keeps, if set, says whether State.Get may be called for a key. Only the Loaders can bring in another.
	Keeps func(key []byte, hash uint64) bool

	// Holder is the State again. It is set if Keeps can say no.
	Holder machine.Holder

	// SubmitAll, if set, does what Backend.Submit would for each, more cheaply. It must not keep the slice.
	SubmitAll func([]Submission)

	// Files, if set, is the State again.
	Files Files

	// CountKeys, if set, counts the State's keys without walking them all. It shows visit those that it does walk, until that returns false.
	CountKeys func(visit func(key, value []byte) bool) int64

	// Cuts reaches the keys on other nodes. Only a node with a share needs it.
	Cuts *cut.Node

	// DiskIsHung, if set, reports whether a scan of the State may never end.
	DiskIsHung func() bool

	// Warming, if set, reports whether the State is still being read into memory.
	Warming func() bool

	// Overflows, if set, reports whether it has outgrown the memory.
	Overflows func() bool

	// Holdings, if set, is for INFO.
	Holdings func() Holdings

	// Users is nil if nobody has to log in.
	Users *access.Users

	// Sentinel is needed for any port but the client port.
	Sentinel Sentinel

	// Permit, if set, says whether a write that a stock client would resend may start now (R22). It must not block.
	Permit func(now time.Duration) drain.Verdict

	Cluster      string // its name
	Node, Region string
	Log          *slog.Logger

	// SimulatedTime is for tests in a bubble: see queue.Mutex.
	SimulatedTime bool

	// Addresses are the client addresses in the cluster file, and in the node's earlier ones. A client tells a stray node by them.
	Addresses []string

	// Members, if set, returns the nodes that a client may turn to.
	Members func() contacts.List

	// MaxNotifying bounds the messages and tracked keys. Subscriptions may take as much again. It is half of MaxBuffered unless set.
	MaxNotifying int64

	// Yield, if set, is called before each bounded piece of a connection's work, and
	// reports whether it held that back for the sake of other work.
	Yield func(now wire.Time) (waited bool)

	// Full, if set, says that the backend would refuse a user's write at once. Refusing it here costs a fraction of that.
	Full func(admission.User) bool

	// Inbox, if set, says whether a user's writes are queueing for the backend.
	Inbox func(admission.User) inbox.Level

	// MaxConnections is 10,000 unless set. With Users, it counts only those that have
	// logged in, and there may be MaxStrangers more. That is a quarter as many unless set.
	MaxConnections, MaxStrangers int

	// MaxBuffered bounds the bytes of commands and replies that connections hold
	// beyond a small allowance each. It is 256 MiB unless set.
	MaxBuffered int64

	// MaxBuilders is how many large replies may be in the making at once, each of up to
	// kv.MaxReplySize. It is one unless set.
	MaxBuilders int
}

// date returns the time as deadlines count it, which may not be this node's own.
func (o *Options) date(now wire.Time) wire.Time { return o.Backend.Status().Date(now) }

// A Server serves clients' connections.
type Server struct {
	options Options
	started wire.Time

	// stopping ends the taking of commands, and abandon the wait for their replies.
	stopping  context.Context
	stop      context.CancelFunc
	abandoned context.Context
	abandon   context.CancelFunc

	running sync.WaitGroup
	feeding sync.WaitGroup // feedPrefixes, which outlasts its clients, so a stop does not wait for it to end by itself

	hub     *notify.Hub
	courier *notify.Courier
	vigil   vigil
	census  census

	prefixes feed.Index

	scans        scanTurns
	slices       *sliced.Scans
	peerEstimate peerEstimate
	askings      scanTurns // of scans that wait for peers, which would never end if two nodes each held all the other's turns
	scouts       scouts
	inquiries    *fair.Turns // for INFO

	strangers *lobby.Lobby
	anonymous *share

	mu          sync.Mutex
	conns       map[*conn]struct{}
	closed      Stats // the counts of connections that have ended
	closedUsage diagnosis.Usage
	accepted    int64
	idBase      int64

	shares            map[string]*share // of the users who have logged in
	commonPlaces      int               // their connections, beyond the places that are kept for each
	users, firstUsers int               // how many there are, and were at the start

	hold  atomic.Pointer[Hold] // nil unless there is one
	holds atomic.Uint64        // ever

	turnedAway atomic.Int32 // and still open

	// buffered is written only for commands that wait, and for large ones.
	buffered *budget
	outgoing outgoing // may take half of that

	overdraft atomic.Int64 // of all mailboxes

	// commonMemory takes the place of buffered for several users. It lacks what is kept for each.
	commonMemory *budget

	building  *fair.Turns // one for each builder
	scripting *fair.Turns // see scriptTurn
	paging    *fair.Turns // see sendPages
	builders  sync.Pool
	lateRead  lateRead
	fetchRoom *semaphore.Weighted // see haul

	readTimes, writeTimes diagnosis.Histogram // of the commands that waited

	putBacks putback.Queues[string] // by user

	edges   edgeReports
	waits   waits
	slowLog *diagnosis.SlowLog
}

// New returns a server that is not yet serving.
func New(o Options) *Server {
	if o.SubmitAll == nil {
		o.SubmitAll = submitEachTo(o.Backend)
	}
	o.Log = cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	o.Reads = cmp.Or(o.Reads, new(sample.Reads))
	o.Writes = cmp.Or(o.Writes, new(sample.Sampler))
	o.Lender = cmp.Or(o.Lender, lending.New(o.Gate, 0))
	o.MaxConnections = cmp.Or(o.MaxConnections, 10_000)
	if o.Yield == nil {
		o.Yield = func(wire.Time) bool { return false }
	}
	if o.Keeps == nil {
		o.Keeps = func([]byte, uint64) bool { return true }
	}
	if o.DiskIsHung == nil {
		o.DiskIsHung = func() bool { return false }
	}
	if o.Permit == nil {
		o.Permit = func(time.Duration) drain.Verdict { return drain.Run }
	}
	if o.Inbox == nil {
		o.Inbox = func(admission.User) inbox.Level { return inbox.Clear }
	}
	if o.Full == nil {
		o.Full = func(admission.User) bool { return false }
	}
	s := &Server{idBase: notify.DrawIDBase(), options: o, started: o.Backend.Now(), conns: map[*conn]struct{}{}, buffered: &budget{limit: cmp.Or(o.MaxBuffered, 256<<20)}}
	s.scans, s.askings = newScanTurns(1), newScanTurns(1)
	s.slowLog = diagnosis.NewSlowLog()
	s.closedUsage = diagnosis.Usage{}
	s.slices = sliced.New(sliced.Host{Yield: func() { s.options.Yield(o.Backend.Now()) }, DiskIsHung: o.DiskIsHung, Go: s.running.Go})
	s.scouts = newScouts(s.options.Files)
	s.inquiries = fair.NewTurns(1)
	s.strangers = lobby.New(cmp.Or(o.MaxStrangers, o.MaxConnections/4))
	if o.Users != nil {
		s.users = o.Users.Count()
		s.firstUsers = s.users
	}
	if s.users > 1 {
		s.commonMemory = &budget{limit: s.buffered.limit - s.keptMemory()*int64(s.users)}
	}
	s.fetchRoom = semaphore.NewWeighted(s.buffered.limit)
	s.anonymous = s.newShare("")
	s.shares = map[string]*share{}
	s.outgoing = outgoing{limit: int(s.buffered.limit+1) / 2, freed: queue.NewBell()}
	if s.options.SimulatedTime {
		s.outgoing.door.AllowSimulatedTime()
	}
	s.scripting = fair.NewTurns(scriptTurns())
	s.building = fair.NewTurns(max(o.MaxBuilders, 1))
	s.paging = fair.NewTurns(max(o.MaxBuilders, 1))
	s.builders.New = s.newBuilder
	s.putBacks.New = s.newPutBacks
	s.startNotifying()
	s.stopping, s.stop = context.WithCancel(context.Background())
	s.abandoned, s.abandon = context.WithCancel(context.Background())
	return s
}

// Serve accepts connections until Shutdown, when it returns nil. It closes the
// listener.
func (s *Server) Serve(listener net.Listener) error { return s.ServePort(listener, ClientPort) }

// ServePort is Serve for any kind of port.
func (s *Server) ServePort(listener net.Listener, port Port) error {
	defer context.AfterFunc(s.stopping, func() { _ = listener.Close() })()
	defer func() { _ = listener.Close() }()
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			s.admit(socket, port)
		case s.stopping.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			s.options.Log.Warn("cannot accept a client; if files have run out, raise their limit", "error", err)
			time.Sleep(100 * time.Millisecond)
		}
	}
}

func (s *Server) admit(socket net.Conn, port Port) {
	var stay *lobby.Guest
	if s.options.Users != nil {
		stay = s.strangers.Enter(s.abandoned, socket)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopping.Err() != nil {
		_ = socket.Close()
		if stay != nil {
			stay.Close()
		}
		return
	}
	if stay == nil && len(s.conns) >= s.options.MaxConnections {
		s.closed.Rejected++
		s.turnAway(socket)
		return
	}
	s.accepted++
	c := newConn(s, socket, s.idBase+s.accepted)
	c.stay = stay
	c.port = port
	c.screened = s.options.Users != nil || port != ClientPort
	s.conns[c] = struct{}{}
	s.running.Go(func() {
		c.run()
		s.retire(c)
	})
}

// maxTurnedAway bounds the descriptors that go to telling clients that there is no room.
const maxTurnedAway = 64

func (s *Server) turnAway(socket net.Conn) {
	if s.turnedAway.Load() >= maxTurnedAway {
		_ = socket.Close()
		return
	}
	s.turnedAway.Add(1)
	s.running.Go(func() {
		defer s.turnedAway.Add(-1)
		_ = socket.SetDeadline(time.Now().Add(lingerTime))
		_, _ = socket.Write(resp.AppendError(nil, errTooManyClients.Error()))
		poll.HangUp(socket)
	})
}

func (s *Server) retire(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.conns, c)
	c.leavePlace()
	c.reprieve.End()
	c.counters.addTo(&s.closed)
	c.tallies.AddTo(s.closedUsage)
}

// Shutdown stops taking connections, lets each finish its pipeline, sends
// the replies, and closes every connection. If ctx ends first, the remaining
// replies are dropped. Either way no connection is left when it returns.
func (s *Server) Shutdown(ctx context.Context) error { return s.Retire(ctx, 0) }

// Retire is Shutdown for a node whose log goes on. It then waits so long for the elements of undelivered pops to be put back.
func (s *Server) Retire(ctx context.Context, patience time.Duration) error {
	defer func() {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		s.putBacks.Close(ctx)
	}()
	s.mu.Lock()
	s.stop()
	s.mu.Unlock()
	defer s.feeding.Wait()
	defer s.abandon()
	cancel := context.AfterFunc(ctx, s.abandon)
	s.running.Wait()
	s.options.Machine.Waiters().DismissAll()
	if !cancel() {
		return ctx.Err()
	}
	return nil
}
