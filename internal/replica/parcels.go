package replica

import (
	"github.com/perchdb/perch/internal/peer/route"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/replica/shipping"
)

// This file joins package shipping to the replica.

// commandAt returns nil if the slot is not in memory.
func (r *Replica) commandAt(slot wire.Slot) []byte {
	if slot <= r.log.Base() || slot > r.log.Highest() {
		return nil
	}
	return r.log.At(slot).Command
}

// sendAhead sends a large command's parcel to the voters, if it needs one.
func (r *Replica) sendAhead(command []byte) shipping.Shipment {
	isQuiet := int(r.pressure.ByteRate())+r.intake.Waiting().Bytes < route.MinCarried
	m, shipment := r.shipper.Pack(r.awake, command, isQuiet)
	if m == nil {
		return shipment
	}
	for _, p := range r.peers.Others() {
		if shipping.TakesParcels(p) {
			r.send(p, m)
		}
	}
	return shipment
}

func (r *Replica) onParcel(from *peers.Peer, m *wire.Parcel) {
	held := r.shipper.Store.Take(r.awake, from.Incarnation, m)
	if held == nil {
		return
	}
	for _, p := range r.peers.Others() {
		if p == from || p.IsVoter() {
			r.send(p, held)
		}
	}
}
