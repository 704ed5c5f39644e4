package replica

import (
	"slices"

	"github.com/perchdb/perch/internal/wire"
)

// parcelPatience is how long a large write waits for its parcel. It then goes whole to those who lack it.
const parcelPatience = lineTimeout * 4 / 5

// sendAhead sends a large command's parcel to the voters, if any of them is far. It returns the
// zero name if the command goes without one.
func (r *Replica) sendAhead(command []byte) wire.ParcelName {
	isFar := func(p *peer) bool { return isLiveVoter(p) && !r.sameRegion(p) }
	if len(command) < r.cfg.Tuning.ParcelBytes || !slices.ContainsFunc(r.peers, isFar) {
		return wire.ParcelName{}
	}
	m := r.parcels.Make(r.awake, command)
	if m == nil {
		return wire.ParcelName{}
	}
	for _, p := range r.peers {
		if isLiveVoter(p) {
			r.send(p, m)
		}
	}
	return m.Name
}

func isLiveVoter(p *peer) bool { return p.member.Voter && !p.silent }

// onParcel tells the origin, and whoever may come to lead.
func (r *Replica) onParcel(from *peer, m *wire.Parcel) {
	if m.Name.Origin != from.Incarnation || !r.parcels.Keep(r.awake, m) {
		return
	}
	for _, p := range r.peers {
		if p == from || isLiveVoter(p) {
			r.send(p, &wire.ParcelHeld{Name: m.Name})
		}
	}
}

func (r *Replica) awaitsParcel(t *ticket) bool {
	if t.parcel == (wire.ParcelName{}) || r.now.Mono >= t.arrived+parcelPatience {
		return false
	}
	return slices.ContainsFunc(r.peers, func(p *peer) bool { return isLiveVoter(p) && !r.parcels.Holds(p.Incarnation, t.parcel) })
}
