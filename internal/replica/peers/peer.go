package peers

import (
	"time"

	"github.com/perchdb/perch/internal/peer/route"
	"github.com/perchdb/perch/internal/policy/health"
	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/fork"
	"github.com/perchdb/perch/internal/protocol/recovery"
	"github.com/perchdb/perch/internal/protocol/reports"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

// A Peer is one node. The rules for each exported field are in the package of its type.
//
// Invariant: Evidence is from the process that Peer names (R3).
type Peer struct {
	wire.Peer // the process last heard from

	Evidence reports.Latest
	Log      wire.ChosenLog  // as of its latest message
	Apart    *recovery.Apart // set while it is in another era; its report is then blank (R14)
	Fork     *fork.Rival     // set if it has chosen another log in this era; its report is then blank too (R21)
	Route    route.Node      // the way to it (R11)
	Link     calendar.Link   // its round trip and its clock, as this node has measured them
	Standing health.Standing // whether this node renews its lease (R10)

	index   int
	member  wire.Member
	place   int
	cluster uint64
	survey  wire.Survey
	linked  []mark // of the survey's links, in their order
	listing *wire.Listing
	circle  Circle
	sharing sharing

	heardAt  awake.Time
	silent   bool
	silentAt awake.Time

	// These are on the monotonic clock. Invariant: aliveAt <= answeredAt.
	answeredAt time.Duration
	aliveAt    time.Duration
	arrivals   []arrival // oldest first

	membersVersion uint64
}

// Member returns the node's entry in the table's view. That is zero for a stranger.
func (p *Peer) Member() wire.Member { return p.member }

// IsMember reports whether the node is in the table's view.
func (p *Peer) IsMember() bool { return p.member.Node != "" }

// IsVoter reports whether the node votes in the table's view.
func (p *Peer) IsVoter() bool { return p.member.Voter }

// Place returns how many readers of the node's region sort before it, in the table's view.
func (p *Peer) Place() int { return p.place }

// Cluster returns the cluster that the process says it belongs to. It is zero for an empty one, and for this node.
func (p *Peer) Cluster() uint64 { return p.cluster }

// Report returns the node's latest report, which may be blank. The caller must not change it.
func (p *Peer) Report() *wire.Report { return p.Evidence.Report() }

// ReportOfAnyEra is Report, unless the node is in another era. It then returns what the node says there.
func (p *Peer) ReportOfAnyEra() *wire.Report {
	if p.Apart != nil {
		return &p.Apart.Report
	}
	return p.Report()
}

// Is reports whether the node's report has all of some flags.
func (p *Peer) Is(flags wire.Flags) bool { return p.Report().Flags.Has(flags) }

// Survey returns the node's latest survey. The caller must not change it.
func (p *Peer) Survey() *wire.Survey { return &p.survey }

// SetSurvey takes a survey that is no older than the last.
func (p *Peer) SetSurvey(s *wire.Survey) {
	p.survey, p.linked = *s, p.linked[:0]
	for i := range s.Links {
		p.linked = append(p.linked, markOf(s.Links[i].To))
	}
}

// Listing returns what the node's process has told the sentinels, or nil.
func (p *Peer) Listing() *wire.Listing {
	if p.listing == nil || p.listing.Version == 0 {
		return nil
	}
	return p.listing
}

// ClientAddress is empty if the node's process has not said.
func (p *Peer) ClientAddress() string {
	if p.listing == nil {
		return ""
	}
	return p.listing.Client
}

// HearListing keeps the newest listing.
func (p *Peer) HearListing(listing *wire.Listing) {
	if p.listing == nil || listing.Version > p.listing.Version {
		p.listing = listing
	}
}

// HeardAt returns when the node's last message came, by any way.
func (p *Peer) HeardAt() awake.Time { return p.heardAt }

// IsSilent reports whether no message of the node has come lately: see Table.FindSilent.
func (p *Peer) IsSilent() bool { return p.silent }

// SilentAt returns when the node was last found silent.
func (p *Peer) SilentAt() awake.Time { return p.silentAt }

// HearGrant takes the node's answer to one of this process's renewals.
func (p *Peer) HearGrant(g *wire.Grant) {
	p.membersVersion = g.Members
	p.answeredAt = max(p.answeredAt, g.Sent)
	p.aliveAt = max(p.aliveAt, g.Sent)
}

// AnsweredAt returns when this node sent the latest renewal that any process of p has answered, on the monotonic clock.
func (p *Peer) AnsweredAt() time.Duration { return p.answeredAt }

// AliveAt is AnsweredAt for the present process, which was therefore running after that time. It is zero until that has answered.
func (p *Peer) AliveAt() time.Duration { return p.aliveAt }

// MembersVersion returns the newest version of the membership that the node knew of in its last answer.
func (p *Peer) MembersVersion() uint64 { return p.membersVersion }

// HasParted reports whether the peer is in another era, or has chosen another log in this one.
func (p *Peer) HasParted() bool { return p.Apart != nil || p.Fork != nil }
