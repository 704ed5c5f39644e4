package main

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"
)

// A geography places voters and readers in regions. Distances differ by direction and break the triangle inequality.
type geography struct {
	regions         []string
	oneWay          [][]int // ms, from the row's region to the column's
	voters, readers []int   // their regions
	offsets         []int   // ms, of each region's wall clock
	promise         string  // max_clock_offset, if any
	jitter          int     // ms, at most, each way; 2 if not set
	mbit            int     // what one connection carries in a second, if that is limited
}

var geographies = map[string]geography{
	// Two regions are neighbours, and the third is nearer by way of one of them.
	"three": {
		regions: []string{"fra", "ams", "akl"},
		oneWay:  [][]int{{0, 3, 150}, {4, 0, 70}, {110, 85, 0}},
		voters:  []int{0, 1, 2},
		readers: []int{0, 2},
		offsets: []int{24, -24, 0},
		promise: "50ms",
	},
	// A ring with short sides and long chords, under a tight promise.
	"five": {
		regions: []string{"ord", "yul", "dub", "lis", "gig"},
		oneWay:  [][]int{{0, 10, 90, 100, 30}, {14, 0, 35, 80, 110}, {70, 30, 0, 12, 120}, {95, 90, 16, 0, 45}, {40, 100, 105, 50, 0}},
		voters:  []int{0, 1, 2, 3, 4},
		readers: []int{4},
		offsets: []int{-25, 25, -25, 25, 0},
		promise: "50ms",
	},
	// A majority in one metropolis and three outposts. Nothing is promised of the clocks, and two are seconds out.
	"seven": {
		regions: []string{"ewr", "jfk", "lga", "phl", "jnb", "bom", "scl"},
		oneWay: [][]int{
			{0, 1, 1, 2, 120, 95, 60}, {1, 0, 1, 25, 115, 100, 65}, {1, 2, 0, 2, 140, 90, 70}, {3, 30, 2, 0, 60, 105, 55},
			{100, 125, 130, 70, 0, 40, 150}, {110, 90, 95, 100, 55, 0, 145}, {75, 60, 65, 50, 140, 150, 0}},
		voters:  []int{0, 1, 2, 3, 4, 5, 6},
		readers: []int{5},
		offsets: []int{60, -3000, 0, -60, 3000, 30, -30},
	},
	// Two regions have two voters each, so that losing one is losing two. A fourth region has readers and no voter.
	"pairs": {
		regions: []string{"sea", "hel", "per", "nbo"},
		oneWay:  [][]int{{0, 85, 95, 130}, {70, 0, 135, 50}, {115, 120, 0, 65}, {120, 75, 60, 0}},
		voters:  []int{0, 0, 1, 1, 2},
		readers: []int{3, 3},
		offsets: []int{-20, 20, 0, 25},
		promise: "50ms",
	},
	// Narrow, unsteady links, over which a snapshot takes seconds and competes with the log.
	"thin": {
		regions: []string{"nuu", "lyr", "ush"},
		oneWay:  [][]int{{0, 25, 110}, {45, 0, 90}, {80, 115, 0}},
		voters:  []int{0, 1, 2},
		readers: []int{1},
		offsets: []int{0, 100, -100},
		jitter:  20,
		mbit:    50,
	},
	// Three nodes in each region, so that any of them can be fenced by its neighbours, and few enough for 8 cores.
	"trios": {
		regions: []string{"waw", "dfw", "sin"},
		oneWay:  [][]int{{0, 65, 85}, {75, 0, 110}, {95, 100, 0}},
		voters:  []int{0, 1, 2},
		readers: []int{0, 0, 1, 1, 2, 2},
		offsets: []int{-20, 25, 0},
		promise: "50ms",
	},
	// Just enough nodes that reports are gathered by region, so that each replacement of a voter crosses that line twice.
	// One region has two voters, and one has none.
	"twenty": {
		regions: []string{"mad", "yyz", "icn", "dxb", "cpt"},
		oneWay:  [][]int{{0, 45, 115, 55, 75}, {55, 0, 80, 105, 120}, {125, 90, 0, 60, 140}, {40, 95, 75, 0, 50}, {85, 110, 130, 65, 0}},
		voters:  []int{0, 0, 1, 2, 3},
		readers: []int{0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3, 4, 4, 4, 4},
		offsets: []int{15, -25, 25, 0, -10},
		promise: "50ms",
	},
}

// trip draws how long something takes from one node to another.
func (geo geography) trip(from, to *node) time.Duration {
	return time.Duration(geo.oneWay[from.place][to.place])*time.Millisecond + rand.N(time.Duration(max(geo.jitter, 2))*time.Millisecond)
}

// A network carries the nodes' connections and datagrams to each other. A cut holds bytes back, as TCP does, so that
// they arrive late when it heals; a reset loses them.
type network struct {
	device  *os.File // if set, packets pass through it on their way to a proxy, which then adds no distance
	climate weather  // between regions

	mu      sync.Mutex
	cut     map[[2]*node]bool // from, to
	sockets map[net.Conn]bool
	drip    [2]*node // a link that carries only 10 kB a second of large parcels; the first of those decides its start
	ways    map[[2]*node]*way
	spells  map[[2]*node]weather
}

func (n *network) setDrip(to *node) { n.setDripFrom(nil, to) }

func (n *network) setDripFrom(from, to *node) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.drip = [2]*node{from, to}
}

func (n *network) drips(from, to *node) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.drip == [2]*node{nil, to} {
		n.drip[0] = from
	}
	return n.drip == [2]*node{from, to}
}

// isDripping is drips for a datagram, which does not decide the link's start.
func (n *network) isDripping(from, to *node) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.drip == [2]*node{from, to}
}

func (n *network) setCut(from, to []*node) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, a := range from {
		for _, b := range to {
			n.cut[[2]*node{a, b}] = true
		}
	}
}

// split replaces all cuts, in one step, with one that parts a side from the other nodes.
func (c *cluster) split(side []*node) {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	clear(c.cut)
	for _, a := range side {
		for _, b := range c.besides(side...) {
			c.cut[[2]*node{a, b}], c.cut[[2]*node{b, a}] = true, true
		}
	}
}

func (n *network) isCut(from, to *node) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.cut[[2]*node{from, to}]
}

func (n *network) heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	clear(n.cut)
}

func (n *network) reset() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for socket := range n.sockets {
		socket.Close()
	}
	clear(n.sockets)
}

// proxy returns the address at which one node reaches another. It lasts as long as the process.
func (n *network) proxy(geo geography, from, to *node) (string, error) {
	listener, datagrams, err := n.listen()
	if err != nil {
		return "", err
	}
	go n.relay(datagrams, from, to, geo)
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", to.peer)
			if err != nil {
				near.Close()
				continue
			}
			go n.carry(near, far, from, to, geo)
			go n.carry(far, near, to, from, geo)
		}
	}()
	if n.device != nil {
		return fmt.Sprintf("127.%d.0.%d:%d", 128+from.index, 1+to.index, listener.Addr().(*net.TCPAddr).Port), nil
	}
	return listener.Addr().String(), nil
}

// listen finds a port that is free for both TCP and UDP.
func (n *network) listen() (net.Listener, net.PacketConn, error) {
	address := "127.0.0.1:0"
	if n.device != nil {
		address = "0.0.0.0:0" // all of this namespace
	}
	for tries := 0; ; tries++ {
		listener, err := net.Listen("tcp4", address)
		if err != nil {
			return nil, nil, err
		}
		datagrams, err := net.ListenPacket("udp4", listener.Addr().String())
		if err == nil || tries == 100 {
			return listener, datagrams, err
		}
		listener.Close()
	}
}

// relay passes datagrams on, from an address that their receiver does not know, as a NAT would.
func (n *network) relay(socket net.PacketConn, from, to *node, geo geography) {
	const headers = 28
	_ = socket.(*net.UDPConn).SetReadBuffer(4 << 20) // or as much as is allowed
	target := net.UDPAddrFromAddrPort(netip.MustParseAddrPort(to.peer))
	for buffer := make([]byte, 64<<10); ; {
		size, source, err := socket.ReadFrom(buffer)
		if err != nil || source.String() == to.peer { // an answer to that address goes nowhere
			continue
		}
		datagram := bytes.Clone(buffer[:size])
		deliver := func() { _, _ = socket.WriteTo(datagram, target) }
		if n.device != nil {
			deliver()
		} else {
			n.send(geo, n.way(from, to), size+headers, true, deliver)
		}
	}
}

// bounce carries the packets of the device, whose addresses packets_linux.go explains.
func (n *network) bounce(geo geography, nodes []*node) {
	const protocol, source, destination, udp = 9, 12, 16, 17
	for buffer := make([]byte, 2048); ; {
		size, err := n.device.Read(buffer)
		if err != nil {
			return
		}
		p := bytes.Clone(buffer[:size])
		from, to := int(p[destination+1])-128, int(p[destination+3])-1
		if p[0]>>4 != 4 || min(from, to) < 0 || max(from, to) >= len(nodes) {
			continue
		}
		copy(p[destination:], p[source:destination])
		copy(p[source:], []byte{127, byte(128 + to), 0, byte(1 + from)})
		n.send(geo, n.way(nodes[from], nodes[to]), size, p[protocol] == udp, func() { _, _ = n.device.Write(p) })
	}
}

type parcel struct {
	bytes []byte
	due   time.Time
}

func (n *network) carry(in, out net.Conn, from, to *node, geo geography) {
	n.mu.Lock()
	n.sockets[in] = true
	n.mu.Unlock()
	parcels := make(chan parcel, 4096)
	go func() {
		defer close(parcels)
		for buffer := make([]byte, 64<<10); ; {
			size, err := in.Read(buffer)
			if err != nil {
				return
			}
			var delay time.Duration
			if n.device == nil {
				if geo.mbit > 0 {
					time.Sleep(time.Duration(size*8/geo.mbit) * time.Microsecond)
				}
				delay = geo.trip(from, to)
			}
			parcels <- parcel{append([]byte(nil), buffer[:size]...), time.Now().Add(delay)}
		}
	}()
	for p := range parcels {
		time.Sleep(time.Until(p.due))
		for n.isCut(from, to) {
			time.Sleep(5 * time.Millisecond)
		}
		for large := len(p.bytes) > 16<<10; large && len(p.bytes) > 1000 && n.drips(from, to); p.bytes = p.bytes[1000:] {
			_, _ = out.Write(p.bytes[:1000]) // the write below fails too
			time.Sleep(100 * time.Millisecond)
		}
		if _, err := out.Write(p.bytes); err != nil {
			in.Close()
		}
	}
	out.Close()
}
