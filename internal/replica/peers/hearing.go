package peers

import (
	"cmp"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// Beat is the interval at which a node speaks even if it has no news.
	Beat = 50 * time.Millisecond

	// Silence is how long a node may go unheard before it counts as silent.
	Silence = Beat + 90*time.Millisecond

	// SurveyInterval is how often a node tells the others what it has measured.
	SurveyInterval = 200 * time.Millisecond

	// This many of a node's processes are remembered.
	maxArrivals = 8
)

// An arrival is when one of a node's processes was first heard, on the monotonic clock.
type arrival struct {
	incarnation wire.Incarnation
	at          time.Duration
}

// A Hearing is what one message showed of its sender.
type Hearing struct {
	From         *Peer         // nil if the message must be ignored
	IsNewProcess bool          // the caller too must forget what the last one said (R3)
	Gap          time.Duration // since the node's last message, on the awake clock
}

// Hear notes that a message has come.
func (t *Table) Hear(m *wire.Message, now awake.Time, mono time.Duration) Hearing {
	if len(t.others) >= Max && t.Get(m.From.Node) == nil {
		return Hearing{}
	}
	p := t.GetOrAdd(m.From.Node)
	h := Hearing{From: p, IsNewProcess: p.Incarnation != m.From.Incarnation, Gap: now.Sub(p.heardAt)}
	if h.IsNewProcess {
		if p.hasOutlived(m.From.Incarnation) {
			return Hearing{}
		}
		p.meet(m.From.Incarnation, mono)
	}
	p.cluster = cmp.Or(m.Cluster, p.cluster)
	p.heardAt, p.silent = now, false
	p.Route.Hear(now, m, Silence)
	return h
}

// meet turns to another process of the node. Nothing that one process said holds for another (R3).
func (p *Peer) meet(process wire.Incarnation, mono time.Duration) {
	if !slices.ContainsFunc(p.arrivals, func(a arrival) bool { return a.incarnation == process }) {
		kept := p.arrivals[max(0, len(p.arrivals)+1-maxArrivals):]
		p.arrivals = append(kept, arrival{process, mono})
	}
	p.Incarnation = process
	p.Evidence.Meet(process)
	p.cluster = 0
	p.aliveAt = 0
	p.Apart = nil
	p.Fork = nil
	p.listing = nil
	p.survey.Seq = 0
	p.Route.NoteRestart()
	p.Standing.Bar()
}

// hasOutlived reports whether the present process has been running since another was first heard.
// Incarnations are random, so nothing else tells a dead process's late message from a new process's first.
func (p *Peer) hasOutlived(other wire.Incarnation) bool {
	isEarlier := func(a arrival) bool { return a.incarnation == other && a.at < p.aliveAt }
	return !p.silent && slices.ContainsFunc(p.arrivals, isEarlier)
}

// ArrivedAt returns when the node's newest process was first heard, on the monotonic clock, or zero.
func (p *Peer) ArrivedAt() time.Duration {
	if len(p.arrivals) == 0 {
		return 0
	}
	return p.arrivals[len(p.arrivals)-1].at
}

// FindSilent works out which nodes are silent. It returns a new list, for this node's reports,
// of those and of the nodes that are heard only by a detour.
func (t *Table) FindSilent(now awake.Time) (notHeardDirectly []wire.NodeID) {
	for _, p := range t.others {
		patience := Silence
		p.silent = now > p.heardAt.Add(Silence)
		if t.isRemote(p) { // It speaks to this node rarely, so the voters notice its silence sooner.
			patience += 2 * t.RemoteGap()
			p.silent = p.silent && (now > p.heardAt.Add(patience) || t.isMissedByVoters(p))
		}
		if p.silent {
			p.silentAt = now
		}
		if !p.Route.IsHeardDirectly(now.Add(-patience)) {
			notHeardDirectly = append(notHeardDirectly, p.Node)
		}
	}
	return notHeardDirectly
}

func (t *Table) isMissedByVoters(p *Peer) bool {
	return t.HasMajority(func(voter *Peer) bool { return !voter.Report().Hears(p.Node) })
}
