package poll

import (
	"errors"
	"maps"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/perchdb/perch/internal/sys/queue"
)

const (
	// The cores share mostInRounds sockets among their rounds. A larger round costs less
	// for each, but keeps work from the other cores.
	mostInRounds = 256
	leastRound   = 32

	// Where sockets bring much work, such as keys that are not in memory, a round has only as many as take about this long.
	longRound = 150 * time.Microsecond

	// A round may spend this long receiving, for each socket that it has room for. The sockets
	// that it has not got to by then go to their owners, whom the scheduler spreads over all cores.
	placeTime = 32 * time.Microsecond

	// Go has no priorities, and looks at other sockets only when it has nothing to run.
	// So after a shift a worker lets everyone else go first.
	shift = time.Millisecond

	// A guest cannot always know what will be quick. If it is wrong, it holds up the others
	// for twice this long at most.
	stuckAfter = 20 * time.Millisecond
)

// A poller has the sockets of some listeners, and their workers.
//
// Each worker takes whatever sockets are ready, serves them, and comes back for more.
// One that finds a whole round hires another, and one that finds none leaves. So the
// workers that there are stay busy, and the busier they are, the less a packet costs.
// The last does not leave but waits.
type poller struct {
	events   *epoll
	urgent   atomic.Pointer[epoll] // nil but for a Proxy; it has the dialled sockets a second time
	forReads bool                  // a worker may become dedicated

	socketTime atomic.Int64 // what a socket has lately taken in a round
	dedicated  atomic.Bool  // one of the workers is

	mu      sync.Mutex
	sockets map[int32]*socket
	users   int // the listener and the sockets; without any, the last worker leaves too

	workers int
	waiting bool // one of them is waiting for events

	rounds  map[*round]struct{} // of the workers that are in a shift
	watched bool                // a call of watch is due
}

// startPoller returns a poller that lasts until so many users, and all its sockets, have released it.
func startPoller(users int, forReads bool) (*poller, error) {
	events, err := newEpoll()
	if err != nil {
		return nil, os.NewSyscallError("epoll", err)
	}
	p := &poller{events: events, forReads: forReads, sockets: map[int32]*socket{}, rounds: map[*round]struct{}{}, users: users, workers: 1}
	go p.work()
	return p, nil
}

func takeOver(ports []Port, forReads bool) (listeners []Listener, _ error) {
	p, err := startPoller(len(ports), forReads)
	if err != nil {
		return nil, err
	}
	for _, port := range ports {
		listeners = append(listeners, p.newListener(port))
	}
	return listeners, nil
}

// newListener is for one of the poller's users.
func (p *poller) newListener(port Port) *listener {
	return &listener{Port: port, poller: p, release: sync.OnceFunc(p.release)}
}

type listener struct {
	Port
	poller  *poller
	release func()

	relieved bool
	sweeping round
}

// Relieve counts its caller as a worker, so that the others leave when they next find no work.
func (l *listener) Relieve(on bool) {
	switch p := l.poller; {
	case on && !l.relieved:
		p.mu.Lock()
		defer p.mu.Unlock()
		p.workers++
	case !on && l.relieved:
		go p.work()
	}
	l.relieved = on
}

func (l *listener) Sweep() { l.poller.workShift(&l.sweeping) }

func (l *listener) Close() error {
	defer l.release()
	return l.Port.Close()
}

func (l *listener) Accept() (net.Conn, error) {
	conn, err := l.Port.Accept()
	if err != nil {
		return nil, err
	}
	return l.adopt(conn.(stream))
}

// adopt moves a connection from Go's poller to this one, by way of a second descriptor.
func (l *listener) adopt(conn stream) (Lender, error) {
	defer conn.Close()
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &socket{poller: l.poller, listener: l, local: conn.LocalAddr(), remote: conn.RemoteAddr()}
	_, s.isUnix = conn.(*net.UnixConn)
	s.in.bell, s.out.bell = queue.NewBell(), queue.NewBell()
	if err := errors.Join(raw.Control(func(fd uintptr) { s.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }), err); err != nil {
		return nil, err
	}
	if err := l.poller.add(s); err != nil {
		return nil, errors.Join(err, unix.Close(s.fd))
	}
	return s, nil
}

func (p *poller) add(s *socket) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.users == 0 {
		return net.ErrClosed
	}
	if err := p.events.watch(unix.EPOLL_CTL_ADD, s.fd, s.isUnix); err != nil {
		return err
	}
	p.sockets[int32(s.fd)] = s
	p.users++
	return nil
}

func (p *poller) remove(fd int) {
	p.events.remove(fd)
	p.mu.Lock()
	delete(p.sockets, int32(fd))
	p.mu.Unlock()
	p.release()
}

func (p *poller) release() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.users--; p.users == 0 {
		p.events.interrupt()
	}
}

// work is a worker's goroutine.
func (p *poller) work() {
	r := new(round)
	for more := true; more; {
		p.clockIn(r)
		r.replied = false
		idle := p.workShift(r)
		if idle && r.replied && p.forReads {
			idle = p.workDedicated(r)
		}
		p.clockOut(r)
		more = !r.rescued && p.rest(idle)
	}
}

// workShift reports whether it ran out of work.
func (p *poller) workShift(r *round) (idle bool) {
	var room [mostInRounds]unix.EpollEvent
	cores, places := p.size()
	for start := time.Now(); time.Since(start) < shift && !r.rescued; {
		wanted := p.roundSize(cores, places)
		events := p.events.take(room[:wanted])
		if len(events) == 0 {
			return true
		}
		if len(events) == wanted {
			p.hire(cores)
		}
		p.serve(r, events, places)
	}
	p.serveUrgent(r, room[:places])
	return false
}

// roundSize returns how many sockets the next round may have.
func (p *poller) roundSize(cores, places int) int {
	if cores == 1 {
		return places
	}
	return min(places, max(int(longRound/time.Duration(p.socketTime.Load()+1)), 2))
}

// serve makes a round of some events.
func (p *poller) serve(r *round, events []unix.EpollEvent, places int) (took time.Duration) {
	sockets := p.claim(r.room[:0], events)
	isTypical := !slices.ContainsFunc(sockets, func(s *socket) bool { return s.isUrgent.Load() }) // Such a socket brings many replies, and would make rounds small.
	r.serve(sockets, time.Duration(places)*placeTime)
	if took = time.Since(r.start); isTypical {
		p.noteRound(len(events), took)
	}
	return took
}

// noteRound may lose its sample to another worker's. A very long round may be only a busy processor, and counts for little.
func (p *poller) noteRound(sockets int, took time.Duration) {
	const memory = 16
	before := p.socketTime.Load()
	p.socketTime.Store(before + (int64(min(took/time.Duration(sockets), longRound))-before)/memory)
}

// size returns how many workers there may be, and how many sockets each takes in a round.
func (p *poller) size() (cores, places int) {
	cores = min(runtime.GOMAXPROCS(0), runtime.NumCPU())
	return cores, max(mostInRounds/cores, leastRound)
}

func (p *poller) clockIn(r *round) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rounds[r] = struct{}{}
	if !p.watched {
		p.watched = true
		time.AfterFunc(stuckAfter, p.watch)
	}
}

func (p *poller) clockOut(r *round) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.rounds, r)
}

// watch replaces the workers that are stuck. A timer for each round would wake a thread
// for each.
func (p *poller) watch() {
	p.mu.Lock()
	rounds := slices.Collect(maps.Keys(p.rounds))
	if p.watched = len(rounds) > 0; p.watched {
		time.AfterFunc(stuckAfter, p.watch)
	}
	p.mu.Unlock()
	for _, r := range rounds {
		if r.rescue() {
			go p.work()
		}
	}
}

func (p *poller) hire(most int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.waiting && p.workers < most {
		p.workers++
		go p.work()
	}
}

// rest waits for events and returns true, unless another worker will see to them.
func (p *poller) rest(idle bool) (more bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.waiting && (p.workers == 1 || !idle) {
		p.waiting = true
		p.mu.Unlock()
		err := p.events.wait()
		p.mu.Lock()
		if p.waiting = false; err == nil {
			return true
		}
	}
	if p.workers--; p.workers == 0 {
		_ = p.events.close() // nothing is left to hear of a failure
		if urgent := p.urgent.Load(); urgent != nil {
			_ = unix.Close(urgent.fd)
		}
	}
	return false
}

// claim appends the sockets whose turn the caller has taken.
func (p *poller) claim(claimed []*socket, events []unix.EpollEvent) []*socket {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, event := range events {
		if s := p.sockets[event.Fd]; s != nil && s.notice(event.Events) {
			claimed = append(claimed, s)
		}
	}
	return claimed
}
