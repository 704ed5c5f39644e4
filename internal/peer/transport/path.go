package transport

import (
	"bytes"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/peer/datagram"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/udp"
)

// transferLane carries snapshots over UDP.
const transferLane = wire.Lanes

// datagramLanes are the lanes over UDP. The log's window is 75 MB. At 40 MB a second and a round
// trip of 300 ms, a chunk can be sent five times before the others must wait for it.
var datagramLanes = []datagram.Lane{
	wire.ControlLane: {Priority: datagram.Urgent, Window: 4096, Blank: fillerFrame},
	wire.LogLane:     {Priority: datagram.Normal, Window: 65536},
	wire.ReadLane:    {Priority: datagram.Normal, Window: 8192},
	transferLane:     {Priority: datagram.Spare, Window: 32768},
}

// A path is the way to a peer of another region over UDP. It joins package datagram to the lanes.
//
//	outbox ──► encoder ──► datagram.Path ──► pump ══► pump ──► inflow ──► merger
//	   └─────► encoder ──► link ═════════════ TCP ═══════════► inflow ──────┘
//
// Each direction is a session of its own, whose secret the sender offers on the control lane's
// connection. This file sends, deliver.go receives, and ways.go chooses between UDP and TCP.
// The path to a peer of the same region never has a session.
type path struct {
	peer *peer
	pump *pump

	using   atomic.Int32 // a way; changed under mu
	hasNews atomic.Bool
	due     atomic.Int64 // when the pump must next call flush, if there is no news

	mu     sync.Mutex
	state  *datagram.Path
	out    *outSession // nil if there is none
	in     *inSession
	series *series

	to destination // where the control lane's connection last led
	chooser

	// These belong to the pump's sending goroutine.
	datagrams datagram.Batch
	batch     batch
}

// A destination is where a peer's datagrams are sent.
type destination struct {
	address netip.AddrPort

	// isLocal says that the address is on this machine, although the peer is in another region. So it is
	// a relay or an emulator. Loopback would pass large probes, whatever the network behind it takes.
	isLocal bool

	compresses bool // the process there takes compressed commands
}

func destinationOf(conn net.Conn) destination {
	from := conn.LocalAddr().(*net.TCPAddr).AddrPort()
	to := conn.RemoteAddr().(*net.TCPAddr).AddrPort()
	return destination{address: to, isLocal: to.Addr().IsLoopback() || to.Addr() == from.Addr()}
}

// An outSession is what starts afresh with each secret of this node's.
type outSession struct {
	id       datagram.Session
	lanes    [wire.Lanes]outLane
	transfer *outTransfer // the snapshot being sent, if any

	// The log's lane had been written so many bytes at this time.
	gauged   int
	gaugedAt time.Duration
}

type outLane struct {
	encoder encoder // for the pump's sending goroutine alone
	written int     // bytes
	flights []flight
}

// A flight is a batch that the peer has not acknowledged. These are where it ends.
type flight struct {
	bytes  int
	number uint64
}

func newPath(p *peer) *path {
	return &path{peer: p, pump: p.t.pump, state: datagram.NewPath(datagramLanes)}
}

func (p *path) way() way { return way(p.using.Load()) }

func (p *path) dueAt() time.Duration { return time.Duration(p.due.Load()) }

// wake has the pump call flush soon.
func (p *path) wake() {
	if !p.hasNews.Swap(true) {
		p.pump.bell.Ring()
	}
}

// flush returns the datagrams that are due. They are valid until the next call.
func (p *path) flush() udp.Run {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.chooseWay()
	for _, l := range p.peer.links {
		p.takeMessages(l)
	}
	if p.out == nil {
		return udp.Run{}
	}
	p.takeTransfer()
	p.standBy()
	p.datagrams.Reset()
	p.state.Flush(p.pump.now(), &p.datagrams)
	p.due.Store(int64(p.nextDue()))
	p.peer.sent.Add(uint64(len(p.datagrams.Data)))
	return udp.Run{To: p.to.address, Data: p.datagrams.Data, Sizes: p.datagrams.Sizes}
}

// nextDue returns when flush has something to do. The caller holds p.mu.
func (p *path) nextDue() time.Duration {
	now := p.pump.now()
	for _, l := range p.peer.links {
		if p.state.Wants(int(l.lane)) && l.outbox.waitsForUDP() {
			return now
		}
	}
	if p.transferWaits() {
		return now
	}
	return min(p.state.Due(now), p.nextChoice(now))
}

// takeMessages moves a batch from a link's outbox to its lane. It lets go of p.mu meanwhile,
// since encoding may take milliseconds.
func (p *path) takeMessages(l *link) {
	if !p.state.Wants(int(l.lane)) {
		return
	}
	b := &p.batch
	defer b.reset()
	l.outbox.takeForUDP(b)
	if len(b.messages) == 0 {
		return
	}
	out := p.out
	lane := &out.lanes[l.lane]
	before := lane.encoder.stream
	isControl := l.lane == wire.ControlLane

	p.mu.Unlock()
	room := p.pump.room
	if isControl {
		room = lane.encoder.appendNumber(room, b.first)
	}
	room = lane.encoder.appendBatch(room, b, l.noteTooLarge)
	data := bytes.Clone(room) // It is kept for a round trip, in no more memory than it needs, and none that must be cleared first.
	p.pump.room = reuse(room)
	p.mu.Lock()

	if p.out != out {
		return
	}
	lane.written += len(data)
	lane.flights = append(lane.flights, flight{lane.written, b.end()})
	switch {
	case !isControl || !lane.encoder.stream.Equal(&before):
		p.state.Write(int(l.lane), data)
	case slices.ContainsFunc(b.messages, outlastsReports):
		// A report or a grant stands for those before it, so it need not wait for one that was lost.
		p.state.WriteUnordered(int(l.lane), data)
	default:
		p.state.WriteState(int(l.lane), data)
	}
}

// outlastsReports reports whether a message is still of use once this node's next report has arrived.
func outlastsReports(m *wire.Message) bool {
	_, isReport := m.Body.(*wire.Report)
	return !isReport || m.Via != ""
}

// noteAcknowledged lets the outboxes forget what has arrived. The caller holds p.mu.
func (p *path) noteAcknowledged() {
	for i, l := range p.peer.links {
		lane := &p.out.lanes[i]
		arrived := lane.written - p.state.Unacknowledged(i)
		for len(lane.flights) > 0 && lane.flights[0].bytes <= arrived {
			l.outbox.acknowledge(lane.flights[0].number)
			lane.flights = lane.flights[1:]
		}
	}
}

// close ends both sessions. The peer's context must have ended, so that no other starts.
func (p *path) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stopSending()
	p.stopReceiving()
}
