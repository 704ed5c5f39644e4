package monitor

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/policy/health"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// A freeze this short leaves writes within their target.
	harmlessFreeze = 20 * time.Millisecond

	// With fewer writes a second, a healthy cluster may be silent for a whole beat.
	fewWrites = 300

	// However many peers it has, a node may hear none of them for this long.
	minQuietGap = 10 * time.Millisecond

	// A node stands out once it has lost this many times what most nodes have, and has a bad
	// record besides: freezes are few and uneven, so among equals one is always unlucky. It
	// goes on doing so while it has lost twice what most have.
	outlierFactor = 4

	// A voter that is heard again after a gap shorter than this had only a hiccup: see health.Hiccups.
	maxHiccup = peers.Silence + maxOverloadExcuse
)

// freezes is what the gaps between messages show. A host can stop a node's network as well
// as its processor, so the node's record goes by those gaps, and not by its own wakings.
type freezes struct {
	lastMessage      time.Duration // on the monotonic clock
	lastMessageAwake awake.Time

	record  health.Record  // of this node
	brief   health.Record  // the same, of its freezes up to longestExcused
	hiccups health.Hiccups // of the voters

	excuses peers.Each[time.Duration] // how much of this node's record each peer's own freezes explain
}

// Traffic says how many messages a node can expect.
type Traffic struct {
	HasJoined    bool
	IsOverloaded bool
	WriteRate    float64 // commands a second, in the log
}

// NoteMessage is told of each message that the table of peers has accepted.
func (m *Monitor) NoteMessage(now awake.Time, mono time.Duration, h peers.Hearing, traffic Traffic) {
	f := &m.freezes
	gap, began := mono-f.lastMessage, f.lastMessageAwake
	f.lastMessage, f.lastMessageAwake = mono, now
	if hiccup := max(h.Gap, gap); h.From.IsVoter() && hiccup > peers.Beat && hiccup < maxHiccup {
		f.hiccups.Note(now, hiccup)
	}
	if gap <= harmlessFreeze || !traffic.HasJoined || traffic.IsOverloaded {
		return
	}
	if gap <= peers.Beat && traffic.WriteRate < fewWrites {
		return // A write sets all peers' beats in step, and only more writes fill the gaps.
	}
	if m.wasCutOff(began) {
		return // The few messages that get through a cut leave gaps too, but those are no freezes.
	}
	if lost := gap - harmlessFreeze - m.usualGap(); lost > 0 {
		f.record.Froze(mono, lost)
		if gap <= longestExcused {
			f.brief.Froze(mono, lost)
		}
	}
}

// wasCutOff reports whether, at a time, this node had not lately heard a peer that speaks on
// each beat, although another peer had. A peer that nobody hears is down, and shows nothing.
func (m *Monitor) wasCutOff(at awake.Time) bool {
	wasHeard := func(p *peers.Peer) bool { return !p.IsSilent() || p.HeardAt().Add(peers.Silence) >= at }
	for _, missing := range m.peers.Others() {
		if missing.Circle() == peers.Remote || wasHeard(missing) {
			continue
		}
		hearsIt := func(p *peers.Peer) bool { return wasHeard(p) && p.Report().Hears(missing.Node) }
		if slices.ContainsFunc(m.peers.Others(), hearsIt) {
			return true
		}
	}
	return false
}

// usualGap is how long a quiet cluster may say nothing to this node. Each peer speaks once a
// beat, but not in turns: a few of them can stay in step for minutes.
func (m *Monitor) usualGap() time.Duration {
	return max(2*peers.Beat/time.Duration(max(m.countHeard(peers.Any), 2)), minQuietGap)
}

// countHeard counts the peers that meet a condition, of those that send this node every beat's report and every survey.
func (m *Monitor) countHeard(meets func(*peers.Peer) bool) (n int) {
	for _, p := range m.peers.Others() {
		if !p.IsSilent() && p.Circle() != peers.Remote && meets(p) {
			n++
		}
	}
	return n
}

// LostToFreezes returns about how much time this node has lost in the last few minutes.
func (m *Monitor) LostToFreezes(mono time.Duration) time.Duration { return m.freezes.record.Lost(mono) }

// LostToHiccups returns how much of that was in short freezes.
func (m *Monitor) LostToHiccups(mono time.Duration) time.Duration { return m.freezes.brief.Lost(mono) }

// NoteSurvey is shown a peer's survey before the table takes it. The peer's new freezes excuse this node's earlier ones, but no later.
func (m *Monitor) NoteSurvey(mono time.Duration, from *peers.Peer, s *wire.Survey) {
	excuses := m.freezes.excuses.Of(from)
	*excuses = min(*excuses+outlierFactor*max(s.Lost-from.Survey().Lost, 0), m.LostToFreezes(mono))
}

// freezesTooOften reports whether this node keeps freezing, and its region would do better
// without it. To drain then costs no local reads, so it takes far less than probation does (R10).
func (m *Monitor) freezesTooOften(mono time.Duration) bool {
	if !m.freezes.record.Unsteady(mono) {
		return false
	}
	own := m.LostToFreezes(mono)
	usual := (own - health.BadRecord) / outlierFactor
	if m.self.isDraining {
		usual = own / 2
	}
	isSteadier := func(p *peers.Peer) bool {
		// An outage that all have shared would otherwise excuse four times its length, for minutes.
		ofLate := own > *m.freezes.excuses.Of(p)+2*health.BadRecord && p.Survey().Lost < own/2
		return p.Survey().Lost < usual || ofLate
	}
	// If most nodes are as bad, there is no better one to wait for.
	return 2*m.countHeard(isSteadier) > m.countHeard(peers.Any) && m.hasStandIns(isSteadier)
}

// hasStandIns reports whether most neighbours are fit and can stand in, so that most of
// a region, this node counted, is never out at once.
func (m *Monitor) hasStandIns(isFit func(*peers.Peer) bool) bool {
	var neighbours, standIns int
	for _, p := range m.peers.Others() {
		if m.peers.IsNeighbour(p) {
			if neighbours++; isFit(p) && m.canStandIn(p) {
				standIns++
			}
		}
	}
	return 2*standIns > neighbours
}

// canStandIn reports whether a neighbour answers all the reads that this node would.
func (m *Monitor) canStandIn(p *peers.Peer) bool {
	lacks := func(keys wire.Range) bool {
		return roster.Names(keys.Responders, m.peers.Self().Member()) && !roster.Names(keys.Responders, p.Member())
	}
	return !p.IsSilent() && p.Is(wire.Leased) && !slices.ContainsFunc(m.peers.View().Ranges, lacks)
}
