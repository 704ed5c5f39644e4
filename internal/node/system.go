package node

import (
	"context"
	"net"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/sys/poll"
	"github.com/perchdb/perch/internal/sys/tcp"
	"github.com/perchdb/perch/internal/sys/udp"
)

// A Host stands in for the machine's network, its boot clock and the speed of its disk. Package lab/bubble has one in memory.
type Host interface {
	Listen(address string) (poll.Listener, error) // The result must be a poll.Source.
	ListenPackets(address string) (udp.Conn, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
	BootTime() time.Duration
	SyncTime() time.Duration // how long the disk takes for each batch of the log
}

// A system is what a node needs of its process and its machine, apart from the disk.
type system interface {
	listen(config.Node) (*ports, error)
	dialer() tcp.DialFunc
	clock(clock.Skew) *clock.Clock
	cpuTime() time.Duration
	claimMemory(*memory)

	// tend adapts Go's runtime to the node's load until ctx ends.
	tend(context.Context, *node) error
}

// ownProcess is the system of a node in production.
type ownProcess struct{}

func (ownProcess) listen(self config.Node) (*ports, error) { return listen(self) }
func (ownProcess) dialer() tcp.DialFunc                    { return nil }
func (ownProcess) clock(skew clock.Skew) *clock.Clock      { return clock.New(skew) }
func (ownProcess) cpuTime() time.Duration                  { return cpuTime() }
func (ownProcess) claimMemory(m *memory)                   { m.claim() }

func (ownProcess) tend(ctx context.Context, n *node) error {
	goRound, err := throughPoller(ctx)
	if err != nil {
		return err
	}
	go n.turnstile.watch(ctx, n.now, goRound)
	go n.memory.heap.FaultAhead(ctx)
	go leaveHeadroom(ctx, n.memory.limit, n.store.Lend)
	go discountTokens(ctx, n.tokenBytes)
	go widen(ctx, &n.disk.volume)
	return nil
}

// sharedProcess is the system of a node on a Host. It leaves the runtime alone, and work takes no time there.
type sharedProcess struct{ host Host }

func (s sharedProcess) dialer() tcp.DialFunc { return s.host.Dial }
func (sharedProcess) cpuTime() time.Duration { return 0 }
func (sharedProcess) claimMemory(*memory)    {}

func (s sharedProcess) clock(skew clock.Skew) *clock.Clock {
	return clock.NewWithBootTime(skew, s.host.BootTime)
}

func (sharedProcess) tend(ctx context.Context, n *node) error {
	go n.turnstile.watch(ctx, n.now, func() {})
	return nil
}

func (s sharedProcess) listen(self config.Node) (*ports, error) {
	p := new(ports)
	for port, address := range map[*net.Listener]string{
		&p.client: self.Client, &p.peer: self.Peer, &p.admin: self.Admin, &p.replica: self.Replica, &p.sentinel: self.Sentinel,
	} {
		if address == "" {
			continue
		}
		l, err := s.host.Listen(address)
		if err != nil {
			p.close()
			return nil, err
		}
		*port = l
	}
	p.datagrams, p.noDatagrams = s.host.ListenPackets(self.Peer)
	return p, nil
}

// saverOn makes a store as slow as the host's disk, if there is a host.
// The file system cannot do that: Pebble syncs under mutexes, where a sleep would stop a simulated clock.
func saverOn(host Host, store saver) saver {
	if host == nil {
		return store
	}
	return hostedSaver{store, host}
}

type hostedSaver struct {
	saver
	host Host
}

func (s hostedSaver) SaveLog(batch []*machine.Save) error {
	time.Sleep(s.host.SyncTime())
	return s.saver.SaveLog(batch)
}
