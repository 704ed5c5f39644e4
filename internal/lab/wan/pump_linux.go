package wan

import (
	"container/heap"
	"context"
	"net"
	"net/netip"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/perchdb/perch/internal/sys/config"
)

const (
	// round is the least time from one round of the pump to the next. Waking costs more than
	// carrying a packet, so under load each wake-up serves many. A packet waits for a round at
	// each end of its trip, which makes it one round late on average.
	round = 150 * time.Microsecond

	// longestSleep bounds how long the pump takes to notice a new device, or its own end.
	longestSleep = 20 * time.Millisecond

	// maxBatch is how many packets are read from one device before the others get their turn.
	maxBatch = 64

	// maxInFlight bounds the pump's memory, to 400 MB. Beyond it packets are dropped.
	maxInFlight = 1 << 18
)

// A pump carries packets between the machines' devices, on a thread of its own.
//
// In each round it reads what the machines have sent, asks each packet's link for its fate, and
// writes the packets that are due. A write runs the receiver's IP stack, so whatever that sends in
// answer is there to be read in the next round. In the steady state it allocates nothing.
type pump struct {
	machines []*Machine
	places   map[netip.Addr]int // index machines
	links    [][]*link          // by the places of sender and receiver; nil from one to itself
	lateness *lateness
	busy     *atomic.Int64

	flights flights
	spare   []*flight
}

// A flight is a packet on its way.
type flight struct {
	fate
	link   *link
	to     *Machine
	size   int
	buffer [MaxPacket]byte
}

// flights is a heap, with the first to arrive on top.
type flights []*flight

func (f flights) Len() int           { return len(f) }
func (f flights) Less(i, j int) bool { return f[i].due.Before(f[j].due) }
func (f flights) Swap(i, j int)      { f[i], f[j] = f[j], f[i] }
func (f *flights) Push(x any)        { *f = append(*f, x.(*flight)) }

func (f *flights) Pop() any {
	last := (*f)[len(*f)-1]
	*f = (*f)[:len(*f)-1]
	return last
}

func (n *Network) startPump(ctx context.Context, nodes []config.Node) error {
	p := &pump{places: map[netip.Addr]int{}, lateness: &n.lateness, busy: &n.busy}
	n.machines = map[string]*Machine{}
	address := subnet.Addr()
	for i, node := range nodes {
		address = address.Next()
		m, err := newMachine(address)
		if err != nil {
			p.close()
			return err
		}
		n.machines[node.Name] = m
		p.machines = append(p.machines, m)
		p.places[address] = i
		p.links = append(p.links, nil)
		_, port, _ := net.SplitHostPort(node.Peer) // package config has checked it
		for _, other := range nodes {
			p.links[i] = append(p.links[i], n.links[Route{node.Name, other.Name}])
			n.addresses[Route{other.Name, node.Name}] = net.JoinHostPort(address.String(), port)
		}
	}
	n.running.Go(func() { p.run(ctx) })
	return nil
}

func (p *pump) close() {
	for _, m := range p.machines {
		m.close()
	}
}

func (p *pump) run(ctx context.Context) {
	defer p.close()
	runtime.LockOSThread() // and never unlocked, so that no other goroutine inherits its priority
	bePunctual()
	devices := make([]unix.PollFd, len(p.machines))
	for i, m := range p.machines {
		devices[i] = unix.PollFd{Fd: int32(m.device), Events: unix.POLLIN}
	}
	for rounds := 0; ctx.Err() == nil; rounds++ {
		if rounds%64 == 0 {
			p.noteCPUTime()
		}
		timeout := unix.NsecToTimespec(int64(p.untilNextDue()))
		if _, err := unix.Ppoll(devices, &timeout, nil); err != nil {
			continue // a signal
		}
		began := time.Now()
		drained := true
		for i, device := range devices {
			if device.Revents != 0 && !p.collect(i) {
				drained = false
			}
		}
		p.deliver()
		if rest := round - time.Since(began); drained && rest > 0 {
			pause := unix.NsecToTimespec(int64(rest))
			_ = unix.Nanosleep(&pause, nil) // a signal only makes the round shorter
		}
	}
}

// bePunctual asks the kernel to wake this thread on time, though the nodes keep every core busy.
// Anyone may ask for exact timers and, since Linux 6.12, for a short time slice, which lets a
// waking thread go first. A higher priority is for those who have the right.
func bePunctual() {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0)
	if attr, err := unix.SchedGetAttr(0, 0); err == nil {
		attr.Runtime = uint64(2 * round)
		_ = unix.SchedSetAttr(0, attr, 0)
	}
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), -10)
}

func (p *pump) noteCPUTime() {
	var used unix.Timespec
	if unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used) == nil {
		p.busy.Store(used.Nano())
	}
}

func (p *pump) untilNextDue() time.Duration {
	if len(p.flights) == 0 {
		return longestSleep
	}
	return min(max(time.Until(p.flights[0].due), 0), longestSleep)
}

// collect takes in what one machine has sent, and reports whether that was all.
func (p *pump) collect(from int) (drained bool) {
	var buffer [MaxPacket]byte
	for range maxBatch {
		n := transfer(unix.SYS_READ, p.machines[from].device, buffer[:])
		if n == 0 {
			return true
		}
		p.route(from, buffer[:n])
	}
	return false
}

// route does a router's work on one packet.
func (p *pump) route(from int, packet ipPacket) {
	if !packet.isValid() {
		return
	}
	to, known := p.places[packet.destination()]
	if !known || to == from {
		return
	}
	l := p.links[from][to]
	switch c := l.Load(); {
	case !c.exceeds(len(packet)) || c.blocks(packet.isUDP()):
		p.launch(l, p.machines[to], packet)
	case c.BlackHole && packet.isUDP():
		l.sent.addLost(len(packet))
	case packet.fragmentField()&dontFragment != 0:
		l.sent.addLost(len(packet))
		transfer(unix.SYS_WRITE, p.machines[from].device, packet.tooBig(c.MTU))
	default:
		for _, piece := range packet.fragments(c.MTU) {
			p.launch(l, p.machines[to], piece)
		}
	}
}

func (p *pump) launch(l *link, to *Machine, packet ipPacket) {
	fate := l.admit(time.Now(), len(packet), packet.isUDP())
	if fate.copies == 0 {
		return
	}
	if len(p.flights) >= maxInFlight {
		l.sent.overflowed.Add(1)
		return
	}
	f := p.takeSpare()
	f.fate = fate
	f.link = l
	f.to = to
	f.size = copy(f.buffer[:], packet)
	heap.Push(&p.flights, f)
}

func (p *pump) takeSpare() *flight {
	if len(p.spare) == 0 {
		return new(flight)
	}
	f := p.spare[len(p.spare)-1]
	p.spare = p.spare[:len(p.spare)-1]
	return f
}

// deliver writes the packets that are due. A cut takes those too that were already on their way.
func (p *pump) deliver() {
	for start := time.Now(); len(p.flights) > 0 && !p.flights[0].due.After(start); {
		f := heap.Pop(&p.flights).(*flight)
		packet := ipPacket(f.buffer[:f.size])
		if !f.link.Load().blocks(packet.isUDP()) {
			p.lateness.add(time.Since(f.due))
			for range f.copies {
				transfer(unix.SYS_WRITE, f.to.device, packet)
			}
		}
		p.spare = append(p.spare, f)
	}
}

// transfer reads or writes one packet, and returns its size, or 0 if it could not. It never
// blocks, so Go's scheduler need not hear of it.
func transfer(call uintptr, device int, packet []byte) int {
	n, _, errno := unix.RawSyscall(call, uintptr(device), uintptr(unsafe.Pointer(&packet[0])), uintptr(len(packet)))
	if errno != 0 {
		return 0
	}
	return int(n)
}
