package replica

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/peer/parcel"
	"github.com/perchdb/perch/internal/peer/route"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

// parcelPatience is how long a large write waits for its parcel. It then goes whole to those who lack that.
// A megabyte takes a quiet TCP connection seven round trips.
const parcelPatience = 2 * time.Second

// shrink leaves out of a message the bytes that its receiver has.
func (r *Replica) shrink(m *wire.Message) {
	sharesTail := false
	switch m.Body.(type) {
	case *wire.Promise:
		sharesTail = true
	case *wire.Append:
		sharesTail = r.leader != nil // Only a leader is sure to have kept its own tail.
	case *wire.Submit:
	default:
		return
	}
	p := r.peers.Get(m.To)
	to := parcel.Receiver{Incarnation: p.Incarnation, Highest: p.Report().Highest}
	if sharesTail && !r.peers.IsNeighbour(p) {
		to.Tail = r.tails.Of(p)
	}
	r.parcels.Shrink(r.awake, m, to)
}

// commandAt returns nil if the slot is not in memory.
func (r *Replica) commandAt(slot wire.Slot) []byte {
	if slot <= r.log.Base() || slot > r.log.Highest() {
		return nil
	}
	return r.log.At(slot).Command
}

// sendAhead sends a large command's parcel to the voters, if any of them is far. It returns nil if the command goes without one.
func (r *Replica) sendAhead(command []byte) *wire.Digest {
	isFar := func(p *peers.Peer) bool { return takesParcels(p) && !r.peers.IsNeighbour(p) }
	isFarByTCP := func(p *peers.Peer) bool { return isFar(p) && !p.Route.HasDatagrams() }
	isLarge := r.parcels.IsLarge(command) && slices.ContainsFunc(r.peers.Others(), isFar)
	isQuiet := int(r.pressure.received.bytes)+r.intake.bytes < route.MinCarried // A busy log keeps TCP's windows open.
	isLargeForTCP := len(command) >= route.LargeWrite && slices.ContainsFunc(r.peers.Others(), isFarByTCP)
	isLargeForTCP = isLargeForTCP && r.parcels.JoinsBurst(r.awake, isQuiet)
	if !isLarge && !isLargeForTCP {
		return nil
	}
	m, digest := r.parcels.Make(r.awake, command)
	if m == nil {
		return nil
	}
	for _, p := range r.peers.Others() {
		if takesParcels(p) {
			r.send(p, m)
		} else {
			r.parcelWays.Of(p).lostAt = r.awake
		}
	}
	return &digest
}

// takesParcels reports whether writes wait for a voter. One that is barred must not hold up the large ones either.
func takesParcels(p *peers.Peer) bool { return p.IsVoter() && !p.IsSilent() && p.Standing.Admitted() }

// parcelWay is how parcels go to one peer. None is sent twice, so no write may wait for one that is lost.
type parcelWay struct {
	way    route.Detour
	lostAt awake.Time // those made by then may never arrive
}

// watchParcels notices whatever may have cost a peer its parcels, or this node the word that it has them.
func (r *Replica) watchParcels(p *peers.Peer) {
	way := p.Route.Way(wire.ControlLane)
	isCut := way.IsDirect() && !p.Report().Hears(r.self.Node)
	if !takesParcels(p) || way != r.parcelWays.Of(p).way || isCut {
		*r.parcelWays.Of(p) = parcelWay{way: way, lostAt: r.awake}
	}
}

// wentAhead reports whether the voters have a large command's parcel, so that it is no load on the log's lane.
func wentAhead(r *Replica, command []byte) bool {
	lacks := func(p *peers.Peer) bool {
		return p.IsVoter() && !p.IsSilent() && !r.parcels.HoldsEndOf(r.awake, p.Incarnation, command)
	}
	return len(command) >= route.LargeWrite && !slices.ContainsFunc(r.peers.Others(), lacks)
}

func (r *Replica) onParcel(from *peers.Peer, m *wire.Parcel) {
	held := r.parcels.Take(r.awake, from.Incarnation, m)
	if held == nil {
		return
	}
	for _, p := range r.peers.Others() {
		if p == from || p.IsVoter() {
			r.send(p, held)
		}
	}
}

func (t *ticket) awaitsParcel(r *Replica) bool {
	if t.parcel == nil || r.now.Mono >= t.deadline-writeTimeout+parcelPatience {
		return false
	}
	lacks := func(p *peers.Peer) bool {
		return takesParcels(p) && r.parcelWays.Of(p).lostAt < t.parcelAt && !r.parcels.Holds(r.awake, p.Incarnation, *t.parcel)
	}
	return slices.ContainsFunc(r.peers.Others(), lacks)
}
