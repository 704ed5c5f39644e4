// Package route judges the links between nodes, and finds a way round those that are bad (R11).
//
// A link may be dead, degraded or full. A dead link is silent, and a degraded one passes small
// messages but hardly any of the log. Messages then go by way of other nodes. A full link is
// sound, and has more to carry than it can. Nothing would be gained by leaving it, or by blaming
// the nodes at its ends.
//
//	route.go      the way to each peer
//	logway.go     the log follows that way, but not at once
//	degraded.go   links that are heard, and carry too little
//	reading.go    what the transport knows of a link
//	path.go       how long the leader's link may hold up the log
//	surges.go     what a leader says of the load that it has put on its links
//	compare.go    whether another leader's link would be wider
//	standby.go    which quiet TCP connections a failure would need
//	audition.go   whether this voter's links could carry the log, if it led
//	trial.go      whether a quiet link passes large packets, when an operator asks
//
// A mistake here costs time, never a right answer. The package has no goroutines, sockets or
// clocks, so real nodes and the simulator run the same code.
package route

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// When a region is lost, each of its nodes is looked for through this many peers.
	maxRelays = 12

	// A detour may lead nowhere if its peer, which others hear, has been silent for this long.
	detourPatience = 2 * time.Second
)

// A Detour names the peers that pass a message on: one, or two in a row. The zero Detour is the direct way.
type Detour struct{ Via, Then wire.NodeID }

// IsDirect reports whether no peer does.
func (d Detour) IsDirect() bool { return d.Via == "" }

// A Node is one node of the cluster, as a router sees it.
type Node struct {
	// The router's owner keeps these up to date.
	Name   wire.NodeID
	Region string // empty unless it is a member
	Voter  bool
	Silent bool         // it has not been heard of late, by any way
	Report *wire.Report // its latest, which says whom it hears directly

	way           Detour
	log           logWay
	submitsBy     Detour // the way back along that of its latest write or probe
	detoursTested int

	life              life
	heardDirectly     awake.Time
	cameDirectly      awake.Time // when any message last did, however old
	comesOnlyRound    bool       // its last message took a detour, and none has come directly of late
	oldSeq, recentSeq uint64     // the number of its latest report at each of the last two calls of AgeReports

	reading Reading
	arrival arrival

	degraded bool
	probe    probe
	trial    trial
}

// Way returns the way to n for one lane.
func (n *Node) Way(lane wire.Lane) Detour {
	if lane == wire.LogLane {
		return n.log.way
	}
	return n.way
}

// IsDirect reports whether reports go to n without a detour.
func (n *Node) IsDirect() bool { return n.way.IsDirect() }

// IsHeardDirectly reports whether the direct way has been of use since a time.
func (n *Node) IsHeardDirectly(since awake.Time) bool {
	return n.heardDirectly >= since && !n.degraded
}

// Hear notes the way by which a message has come from n. A peer is silent once it has not spoken for the given time.
func (n *Node) Hear(now awake.Time, m *wire.Message, silence time.Duration) {
	if _, ok := m.Body.(*wire.Submit); ok {
		n.submitsBy = Back(m)
	}
	if m.Via == "" {
		n.cameDirectly = now
	}
	n.comesOnlyRound = now > n.cameDirectly.Add(silence)
	n.life.hear(now, m.Body, n.reading.Datagrams)
	if m.Via == "" && m.Body.Lane() == wire.LogLane {
		n.arrival.noteWholeMessage(now)
	}
	if m.Via == "" && n.showsDirectWay(m, now.Add(-silence)) {
		n.heardDirectly = now
	}
}

// Back returns the way by which a message came, in reverse.
func Back(m *wire.Message) Detour {
	if m.Then == "" {
		return Detour{Via: m.Via}
	}
	return Detour{Via: m.Then, Then: m.Via}
}

// showsDirectWay reports whether a message that came directly shows that the direct way works.
// A way that is seconds late falls silent, and then brings messages that a detour has long overtaken.
// Only a report tells its age, so nothing else ends a silence while a detour is in use.
func (n *Node) showsDirectWay(m *wire.Message, since awake.Time) bool {
	if report, ok := m.Body.(*wire.Report); ok {
		return report.Seq >= n.oldSeq
	}
	return n.way.IsDirect() || n.heardDirectly >= since
}

// NoteRestart says that n numbers its reports afresh.
func (n *Node) NoteRestart() {
	n.oldSeq = 0
	n.recentSeq = 0
}

func (n *Node) is(flags wire.Flags) bool { return n.Report.Flags.Has(flags) }

func (n *Node) hears(other *Node) bool { return n.Report.Hears(other.Name) }

func (n *Node) isNeighbourOf(other *Node) bool { return n.Region != "" && n.Region == other.Region }

// A Router chooses the way from one node to each of the others.
//
// Every report lists the peers that its sender does not hear directly. So each node knows which links
// work, in which direction, and picks its own ways. The peers on a way only pass its messages on.
// The two directions between a pair of nodes are chosen separately, and may differ.
type Router struct {
	Self  *Node
	Peers []*Node // sorted by name

	RoundTrip func(a, b wire.NodeID) time.Duration
	Send      func(to wire.NodeID, way Detour, body wire.Body)
	Log       *slog.Logger

	leader wire.NodeID // as of the last Review
	gauge  gauge

	audition audition
}

// peer returns nil for any name but a peer's.
func (r *Router) peer(name wire.NodeID) *Node {
	i, found := slices.BinarySearchFunc(r.Peers, name, func(n *Node, name wire.NodeID) int { return cmp.Compare(n.Name, name) })
	if !found {
		return nil
	}
	return r.Peers[i]
}

func (r *Router) roundTripTo(n *Node) time.Duration { return r.RoundTrip(r.Self.Name, n.Name) }

// Review finds a detour to each peer whose direct way is bad, or may be.
// It is told whose turn it is to lead, and whether this node is doing so.
func (r *Router) Review(leader wire.NodeID, leads bool) {
	r.leader = leader
	relays := r.relays(make([]*Node, 0, maxRelays))
	for _, to := range r.Peers {
		to.way = r.pickWay(to, relays, leads)
	}
}

// relays lists the peers that may be asked to pass messages on, voters first.
func (r *Router) relays(relays []*Node) []*Node {
	for _, voters := range [...]bool{true, false} {
		for _, n := range r.Peers {
			if len(relays) == maxRelays {
				return relays
			}
			if n.Voter == voters && !n.Silent && n.hears(r.Self) {
				relays = append(relays, n)
			}
		}
	}
	return relays
}

func (r *Router) pickWay(to *Node, relays []*Node, leads bool) Detour {
	// A link that is dead one way brings no acknowledgements, so the other way passes reports and nothing else.
	worksBothWays := to.hears(r.Self) && !to.comesOnlyRound
	if !to.Silent && !to.degraded && worksBothWays {
		return Detour{}
	}
	if back := r.wayBack(to); leads && r.reaches(back, to) {
		return Detour{Via: back.Name}
	}
	if via := r.pickRelay(to, relays); via != nil {
		return Detour{Via: via.Name}
	}
	return r.pickTwoRelays(to, relays)
}

// pickTwoRelays returns the shortest way through two peers, or the direct way if there is none.
// It keeps the present one for as long as that works. The second peer is a voter, which bounds the search.
func (r *Router) pickTwoRelays(to *Node, relays []*Node) (best Detour) {
	var shortest time.Duration
	for _, then := range r.Peers {
		if !then.Voter || !then.passesOnTo(to) {
			continue
		}
		for _, via := range relays {
			if via == to || !via.passesOnTo(then) {
				continue
			}
			way := Detour{Via: via.Name, Then: then.Name}
			if way == to.way {
				return way
			}
			length := r.detourLength(via, then) + r.RoundTrip(then.Name, to.Name)
			if best.IsDirect() || length < shortest {
				best = way
				shortest = length
			}
		}
	}
	return best
}

// pickRelay returns nil if no peer reaches the other. It keeps the present one for as long as that will do.
func (r *Router) pickRelay(to *Node, relays []*Node) (best *Node) {
	old := r.peer(to.way.Via)
	oldReaches := r.reaches(old, to)
	if oldReaches && !old.isDegradedWayTo(to) && !old.isDoubtfulWayTo(to) && old.Name != r.leader {
		return old
	}
	for _, via := range relays {
		if r.reaches(via, to) && (best == nil || r.detourLength(via, to) < r.detourLength(best, to)) {
			best = via
		}
	}
	switch {
	case !oldReaches:
		return best
	case best == nil || best.isDegradedWayTo(to):
		return old
	case best.isDoubtfulWayTo(to) && !old.isDegradedWayTo(to):
		return old
	}
	return best
}

// reaches reports whether a message would get through by way of one peer.
func (r *Router) reaches(via, to *Node) bool {
	return via != nil && via.hears(r.Self) && via.passesOnTo(to)
}

func (n *Node) passesOnTo(to *Node) bool {
	if n == to || n.Silent {
		return false
	}
	if to.Silent {
		return n.hears(to) // Its own word is stale.
	}
	return to.hears(n)
}

// wayBack returns the peer through which a leader should answer a voter that complains, or nil.
//
// A voter whose probes are stuck blames the peer that it sends them through. If their echoes took
// another way, it would give up one healthy link after another, and the bad one would stay in use.
func (r *Router) wayBack(to *Node) *Node {
	if !to.is(wire.Suspects) {
		return nil
	}
	via := r.peer(to.submitsBy.Via)
	if via == nil || via.isDegradedWayTo(to) || via.isDoubtfulWayTo(to) {
		return nil
	}
	return via
}

// detourLength ranks the relays. If the link between two regions is degraded, a neighbour of
// either end is a last resort: its own link may well be as bad, and nothing would show it.
func (r *Router) detourLength(via, to *Node) time.Duration {
	length := r.roundTripTo(via) + r.RoundTrip(via.Name, to.Name)
	if via.Name == r.leader {
		length += time.Second // If it stopped, the takeover would first have to wait for another detour.
	}
	if to.isKnownBad() && r.sharesWay(via, to) {
		length += time.Minute
	}
	if via.isDoubtfulWayTo(to) {
		length += 10 * time.Second
	}
	if via.isDegradedWayTo(to) {
		length += time.Hour
	}
	return length
}

// sharesWay reports whether a detour would cross between the same two regions as the direct way.
func (r *Router) sharesWay(via, to *Node) bool {
	return !to.isNeighbourOf(r.Self) && (via.isNeighbourOf(r.Self) || via.Region == to.Region)
}

// isDoubtfulWayTo reports whether a way round a degraded link may be no better through n.
// Only a voter probes its link with the leader at all times, and says if that fails.
// A node whose disk has cost it its lease is a doubtful way to anyone, since it may stop reading the log's lane.
// So is a voter that the log has not reached for so long that it has lost its lease.
// So is one with a hop that is dead in the other direction, since that passes only reports.
func (n *Node) isDoubtfulWayTo(to *Node) bool {
	if n.comesOnlyRound || !n.hears(to) {
		return true
	}
	if (n.is(wire.Burdened) || n.is(wire.Suspects)) && !n.is(wire.Leased) {
		return true
	}
	return to.isKnownBad() && (!n.Voter || n.is(wire.Suspects))
}

// isDegradedWayTo reports whether a detour through n would use a link that was found to be degraded.
// Only the end that suffers says so, and it is still heard at the other.
func (n *Node) isDegradedWayTo(to *Node) bool {
	return n.degraded || (n.is(wire.GoingRound) && !n.hears(to))
}

// isKnownBad reports whether either end has found that the link with n is degraded.
func (n *Node) isKnownBad() bool { return n.degraded || n.is(wire.GoingRound) }

// TestOtherDetour sends a copy of a report by each other way in turn, if a peer stays silent. Only its reports
// show whether it hears a relay, so both ends may keep a way that leads nowhere. One copy that arrives ends that.
func (r *Router) TestOtherDetour(to *Node, silentFor time.Duration, report *wire.Report) {
	if silentFor < detourPatience {
		return
	}
	others := slices.DeleteFunc(r.relays(nil), func(via *Node) bool { return via.Name == to.way.Via || !via.hears(to) })
	if len(others) > 0 {
		to.detoursTested++
		r.Send(to.Name, Detour{Via: others[to.detoursTested%len(others)].Name}, report)
	}
}

// AgeReports makes each peer's reports count as old, up to the one that was its latest at the last call.
func (r *Router) AgeReports() {
	for _, n := range r.Peers {
		n.oldSeq = n.recentSeq
		n.recentSeq = n.Report.Seq
	}
}
