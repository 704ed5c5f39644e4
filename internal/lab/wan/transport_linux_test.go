package wan

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/perchdb/perch/internal/lab/geo"
	"github.com/perchdb/perch/internal/peer/datagram"
	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/sys/queue"
	"github.com/perchdb/perch/internal/sys/udp"
)

// These benchmarks run package datagram on real sockets. Each takes a fixed time, so use -benchtime 1x.

const (
	// fullLog is the log at 275,000 writes a second, in bytes a second.
	fullLog = 40e6

	warmUp   = 5 * time.Second
	measured = 20 * time.Second

	logLane = 0
)

var origin = time.Now()

func uptime() time.Duration { return time.Since(origin) }

// A station is one end of a path, with the least that drives it. The log's messages begin with
// their length and the time at which they were due.
type station struct {
	socket *udp.Socket
	peer   netip.AddrPort
	bell   queue.Bell

	mu        sync.Mutex
	path      *datagram.Path
	wire      int // bytes sent, with the headers of IP and UDP
	payload   int // bytes delivered
	latencies []time.Duration
}

func newStations(b *testing.B, from, to net.PacketConn) (sender, receiver *station) {
	return newStationsAt(b, from, to, from.LocalAddr(), to.LocalAddr())
}

// newStationsAt is given the address at which each reaches the other.
func newStationsAt(b *testing.B, from, to net.PacketConn, fromAt, toAt net.Addr) (sender, receiver *station) {
	build := func(own net.PacketConn, other net.Addr) *station {
		socket, err := udp.New(own.(*net.UDPConn), datagram.MaxSize)
		must(b, err)
		b.Cleanup(func() { socket.Close() })
		lanes := []datagram.Lane{logLane: {Priority: datagram.Normal, Window: 1 << 16}}
		peer := other.(*net.UDPAddr).AddrPort()
		return &station{socket: socket, peer: peer, bell: queue.NewBell(), path: datagram.NewPath(lanes)}
	}
	sender, receiver = build(from, toAt), build(to, fromAt)
	must(b, receiver.path.StartReceiving(sender.path.StartSending(uptime())))
	must(b, sender.path.StartReceiving(receiver.path.StartSending(uptime())))
	for _, s := range []*station{sender, receiver} {
		go s.send(b.Context())
		go s.receive()
	}
	return sender, receiver
}

func (s *station) send(ctx context.Context) {
	var batch datagram.Batch
	timer := time.NewTimer(0)
	for ctx.Err() == nil {
		batch.Reset()
		s.mu.Lock()
		next := s.path.Flush(uptime(), &batch)
		s.wire += len(batch.Data) + udpHeaders*len(batch.Sizes)
		s.mu.Unlock()
		s.socket.Send([]udp.Run{{To: s.peer, Data: batch.Data, Sizes: batch.Sizes}})
		timer.Reset(next - uptime())
		select {
		case <-s.bell:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
}

func (s *station) receive() {
	var taken, inbox []byte
	for {
		datagrams, err := s.socket.Receive()
		if err != nil {
			return
		}
		s.mu.Lock()
		now := uptime()
		wasDue := s.path.Due(now)
		for _, d := range datagrams {
			s.path.Receive(d.Data, now-d.Age)
		}
		taken = s.path.Take(logLane, taken)
		s.payload += len(taken)
		inbox = s.timeMessages(append(inbox, taken...))
		if s.path.Due(now) < wasDue {
			s.bell.Ring()
		}
		s.mu.Unlock()
	}
}

// timeMessages returns the bytes that are not yet a whole message.
func (s *station) timeMessages(inbox []byte) []byte {
	rest := inbox
	for len(rest) >= 16 && uint64(len(rest)) >= binary.BigEndian.Uint64(rest) {
		s.latencies = append(s.latencies, uptime()-time.Duration(binary.BigEndian.Uint64(rest[8:])))
		rest = rest[binary.BigEndian.Uint64(rest):]
	}
	if len(rest) == len(inbox) {
		return inbox
	}
	return append(inbox[:0], rest...)
}

// feed writes a message to each sender in each millisecond, while it has under a second in hand.
func feed(ctx context.Context, rate float64, senders ...*station) {
	for _, s := range senders {
		for !s.works() && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}
	for due := uptime(); ctx.Err() == nil; due += time.Millisecond {
		time.Sleep(due - uptime())
		message := make([]byte, int(rate/1000))
		binary.BigEndian.PutUint64(message, uint64(len(message)))
		binary.BigEndian.PutUint64(message[8:], uint64(due))
		for _, s := range senders {
			s.mu.Lock()
			if s.path.Unacknowledged(logLane) < int(rate) {
				s.path.Write(logLane, message)
			}
			s.mu.Unlock()
			s.bell.Ring()
		}
	}
}

func (s *station) works() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.path.Works()
}

// reset returns the figures since the last call.
func (s *station) reset() (wire, payload float64, latencies []time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	wire, payload, latencies = float64(s.wire), float64(s.payload), s.latencies
	s.wire, s.payload, s.latencies = 0, 0, nil
	slices.Sort(latencies)
	return wire, payload, latencies
}

func reportLatency(b *testing.B, latencies []time.Duration, distance time.Duration) {
	if len(latencies) == 0 {
		b.Fatal("nothing was delivered")
	}
	for name, share := range map[string]float64{"p50": 0.5, "p99": 0.99, "p99.9": 0.999} {
		late := latencies[int(share*float64(len(latencies)))] - distance
		b.ReportMetric(late.Seconds()*1000, name+"-ms-late")
	}
}

// BenchmarkFullLog reports how much later than its distance the log arrives, and its cost in bytes.
func BenchmarkFullLog(b *testing.B) {
	rough, err := geo.Load("rough")
	must(b, err)
	for _, link := range []struct {
		name  string
		spoil func(*Conditions)
	}{
		{"clean", func(*Conditions) {}},
		{"rough", func(c *Conditions) { *c = newLink(rough, "use", "usw", nil).usual }},
		{"1%", func(c *Conditions) { c.Loss = 0.01 }},
		{"bursts", func(c *Conditions) { c.Bursts = 0.01 }},
	} {
		for _, roundTrip := range []time.Duration{65 * time.Millisecond, 260 * time.Millisecond} {
			b.Run(fmt.Sprint(link.name, "/", roundTrip), func(b *testing.B) {
				p, _, _ := twoHosts(b)
				p.Change(Everywhere, link.spoil)
				p.Change(Everywhere, func(c *Conditions) { c.Distance = roundTrip / 2 })
				sender, receiver := newStations(b, p.a, p.b)
				go feed(b.Context(), fullLog, sender)
				time.Sleep(warmUp)
				sender.reset()
				receiver.reset()
				time.Sleep(measured)
				wire, _, _ := sender.reset()
				_, payload, latencies := receiver.reset()
				reportLatency(b, latencies, roundTrip/2)
				b.ReportMetric(payload/measured.Seconds()/1e6, "MB/s")
				b.ReportMetric(wire/payload, "bytes/payload")
			})
		}
	}
}

// BenchmarkFourPeers reports the CPU time of all eight ends, when the log goes to four peers over loopback.
func BenchmarkFourPeers(b *testing.B) {
	var senders, receivers []*station
	for range 4 {
		var ends [2]net.PacketConn
		for i := range ends {
			var err error
			ends[i], err = net.ListenPacket("udp", "127.0.0.1:0")
			must(b, err)
		}
		sender, receiver := newStations(b, ends[0], ends[1])
		senders = append(senders, sender)
		receivers = append(receivers, receiver)
	}
	go feed(b.Context(), fullLog, senders...)
	time.Sleep(warmUp)
	receivers[0].reset()
	before := cpuTime(b)
	time.Sleep(measured)
	b.ReportMetric((cpuTime(b)-before).Seconds()/measured.Seconds(), "cores")
	_, payload, latencies := receivers[0].reset()
	reportLatency(b, latencies, 0)
	b.ReportMetric(payload/measured.Seconds()/1e6, "MB/s")
}

func cpuTime(b *testing.B) time.Duration {
	var usage unix.Rusage
	must(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkBesideTCP reports the shares of a narrow link that a backlog of the log and one of the
// kernel's flows get, headers and parity included.
func BenchmarkBesideTCP(b *testing.B) {
	for _, control := range []string{"cubic", "bbr"} {
		for _, roundTrip := range []time.Duration{65 * time.Millisecond, 150 * time.Millisecond} {
			for _, depth := range []time.Duration{10 * time.Millisecond, 25 * time.Millisecond, 60 * time.Millisecond, 250 * time.Millisecond} {
				b.Run(fmt.Sprint(control, "/", roundTrip, "/queue=", depth), func(b *testing.B) {
					compete(b, control, Conditions{Distance: roundTrip / 2, Scale: 1, Jitter: 2 * time.Millisecond, Rate: 50e6, Queue: depth})
				})
			}
		}
	}
}

func compete(b *testing.B, control string, link Conditions) {
	p, from, to := twoHosts(b)
	p.Change(Everywhere, func(c *Conditions) { *c = link })
	if err := unix.SetsockoptString(int(from.tcp.Fd()), unix.IPPROTO_TCP, unix.TCP_CONGESTION, control); err != nil {
		b.Skip(err)
	}
	caller, callee := connect(b, from, to)
	go func() { _, _ = io.Copy(caller, rand.Reader) }() // Both end when the connection is closed.
	go func() { _, _ = io.Copy(io.Discard, callee) }()
	time.Sleep(warmUp)

	sender, _ := newStations(b, p.a, p.b)
	go feed(b.Context(), 2*link.Rate/8, sender)
	time.Sleep(2 * warmUp)
	sender.reset()
	before := tcpInfo(b, caller).Delivered
	time.Sleep(2 * measured)
	wire, _, _ := sender.reset()
	fits := link.Rate / 8 * 2 * measured.Seconds()
	b.ReportMetric(wire/fits, "ours")
	b.ReportMetric(float64(tcpInfo(b, caller).Delivered-before)*MaxPacket/fits, "tcp")
}

// BenchmarkFourPeersByProxy is BenchmarkFourPeers by way of the proxies. Its cores include theirs.
func BenchmarkFourPeersByProxy(b *testing.B) {
	g, err := geo.Load("kestrel")
	must(b, err)
	var senders, receivers []*station
	for _, region := range g.Regions[:4] {
		var ends [2]net.PacketConn
		nodes := []config.Node{{Name: "a", Region: g.Regions[4]}, {Name: "b", Region: region}}
		for i := range ends {
			ends[i], err = net.ListenPacket("udp", "127.0.0.1:0")
			must(b, err)
			nodes[i].Peer = ends[i].LocalAddr().String()
		}
		network, err := New(nodes, g, Proxies)
		must(b, err)
		b.Cleanup(network.Close)
		at := func(r Route) net.Addr { return net.UDPAddrFromAddrPort(netip.MustParseAddrPort(network.addresses[r])) }
		sender, receiver := newStationsAt(b, ends[0], ends[1], at(Route{"b", "a"}), at(Route{"a", "b"}))
		senders = append(senders, sender)
		receivers = append(receivers, receiver)
	}
	go feed(b.Context(), fullLog, senders...)
	time.Sleep(warmUp)
	for _, r := range receivers {
		r.reset()
	}
	var before, after unix.Rusage
	must(b, unix.Getrusage(unix.RUSAGE_SELF, &before))
	time.Sleep(warmUp)
	must(b, unix.Getrusage(unix.RUSAGE_SELF, &after))
	b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/float64(warmUp), "cores")
	least := fullLog
	for _, r := range receivers {
		_, payload, _ := r.reset()
		least = min(least, payload/warmUp.Seconds())
	}
	b.ReportMetric(least/1e6, "least-MB/s")
}
