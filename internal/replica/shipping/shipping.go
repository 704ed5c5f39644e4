// Package shipping decides which large commands go ahead of the log as parcels, to whom, and for how long a write
// waits for that. Package parcel keeps the parcels. A mistake here costs only time: a node that lacks one gets the command whole.
package shipping

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/peer/parcel"
	"github.com/perchdb/perch/internal/peer/route"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

// Patience is how long a large write waits for its parcel. It then goes whole to those who lack that.
// A megabyte takes a quiet TCP connection seven round trips.
const Patience = 2 * time.Second

// A Shipper is one node's parcels, and their ways to its peers.
type Shipper struct {
	Store parcel.Store

	peers *peers.Table
	tails peers.Each[parcel.Tail]
	ways  peers.Each[way]
}

// way is how parcels go to one peer. None is sent twice, so no write may wait for one that is lost.
type way struct {
	detour route.Detour
	lostAt awake.Time // those made by then may never arrive
}

// A Shipment names a parcel that was sent ahead. The zero Shipment is that of a command without one.
type Shipment struct {
	Digest *wire.Digest
	SentAt awake.Time

	// IsWhole says that the command is large, and that there was no room for its parcel. IsByTCP says that some far voter is reached so.
	IsWhole, IsByTCP bool
}

// New returns a Shipper without parcels.
func New(table *peers.Table, sizes parcel.Sizes) *Shipper {
	s := &Shipper{peers: table}
	s.Store.Sizes = sizes
	return s
}

// Pack makes a parcel of a large command, if any voter is far. The caller sends it to each peer that TakesParcels.
// The parcel is nil if the command goes without one. isQuiet says that the log is too light to keep TCP's windows open.
func (s *Shipper) Pack(now awake.Time, command []byte, isQuiet bool) (*wire.Parcel, Shipment) {
	isFar := func(p *peers.Peer) bool { return TakesParcels(p) && !s.peers.IsNeighbour(p) }
	isFarByTCP := func(p *peers.Peer) bool { return isFar(p) && !p.Route.HasDatagrams() }
	isLarge := s.Store.IsLarge(command) && slices.ContainsFunc(s.peers.Others(), isFar)
	isLargeForTCP := len(command) >= route.LargeWrite && slices.ContainsFunc(s.peers.Others(), isFarByTCP)
	isLargeForTCP = isLargeForTCP && s.Store.JoinsBurst(now, isQuiet)
	if !isLarge && !isLargeForTCP {
		return nil, Shipment{}
	}
	m, digest := s.Store.Make(now, command)
	if m == nil {
		return nil, Shipment{IsWhole: isLarge, IsByTCP: slices.ContainsFunc(s.peers.Others(), isFarByTCP)}
	}
	for _, p := range s.peers.Others() {
		if !TakesParcels(p) {
			s.NoteLoss(now, p)
		}
	}
	return m, Shipment{Digest: &digest, SentAt: now}
}

// TakesParcels reports whether writes wait for a voter. One on probation must not hold up the large ones either.
func TakesParcels(p *peers.Peer) bool { return p.IsVoter() && !p.IsSilent() && p.Standing.Admitted() }

// NoteLoss is told that a peer may lack the parcels made so far, as after its restart.
func (s *Shipper) NoteLoss(now awake.Time, p *peers.Peer) { s.ways.Of(p).lostAt = now }

// Watch notices whatever else may have cost a peer its parcels, or this node the word that it has them.
func (s *Shipper) Watch(now awake.Time, p *peers.Peer) {
	detour := p.Route.Way(wire.ControlLane)
	isCut := detour.IsDirect() && !p.Report().Hears(s.peers.Self().Node)
	if w := s.ways.Of(p); !TakesParcels(p) || detour != w.detour || isCut {
		*w = way{detour: detour, lostAt: now}
	}
}

// IsOnItsWay reports whether some voter can be expected to get a parcel, and has not said that it has.
func (s *Shipper) IsOnItsWay(now awake.Time, shipment Shipment) bool {
	lacks := func(p *peers.Peer) bool {
		return TakesParcels(p) && s.ways.Of(p).lostAt < shipment.SentAt && !s.Store.Holds(now, p.Incarnation, *shipment.Digest)
	}
	return shipment.Digest != nil && slices.ContainsFunc(s.peers.Others(), lacks)
}

// WentAhead reports whether the voters have a large command's parcel, so that it is no load on the log's lane.
func (s *Shipper) WentAhead(now awake.Time, command []byte) bool {
	lacks := func(p *peers.Peer) bool {
		return p.IsVoter() && !p.IsSilent() && !s.Store.HoldsEndOf(now, p.Incarnation, command)
	}
	return len(command) >= route.LargeWrite && !slices.ContainsFunc(s.peers.Others(), lacks)
}

// LeaveBallot notes which of its slots each peer had received too, so that the next ballot need not send them again.
func (s *Shipper) LeaveBallot(ballot wire.Ballot, received wire.Slot) {
	for _, p := range s.peers.Others() {
		s.tails.Of(p).LeaveBallot(ballot, received, p.Report())
	}
}

// Shrink leaves out of a message the bytes that its receiver has.
func (s *Shipper) Shrink(now awake.Time, m *wire.Message, isLeader bool) {
	sharesTail := false
	switch m.Body.(type) {
	case *wire.Promise:
		sharesTail = true
	case *wire.Append:
		sharesTail = isLeader // Only a leader is sure to have kept its own tail.
	case *wire.Submit:
	default:
		return
	}
	p := s.peers.Get(m.To)
	to := parcel.Receiver{Incarnation: p.Incarnation, Highest: p.Report().Highest}
	if sharesTail && !s.peers.IsNeighbour(p) {
		to.Tail = s.tails.Of(p)
	}
	s.Store.Shrink(now, m, to)
}
