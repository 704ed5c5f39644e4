package route

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

// A follower sends little, so nothing shows whether its links could carry the log. To find that out
// by leading would cost a second takeover. So the first backup sends padding to all the voters that it
// would feed, at once, and times an empty message behind it. The result only changes the order of backups.

const (
	// A lighter log than this, in bytes a second, is taken to fit any link.
	minAuditionRate = 64 << 10

	// A new leader has a backlog to send, so its links must carry this many times the log's rate.
	// A log that has grown by as much calls for a new audition at once.
	auditionRoom = 1.25

	// The padding is what those links must carry in so long. A spike of delay can fail the short try, so a long one decides.
	shortTry = 40 * time.Millisecond
	longTry  = 160 * time.Millisecond

	auditionJitter   = 5 * time.Millisecond
	maxAuditionBytes = 4 << 20

	auditionInterval = 2 * time.Second

	// One burst raises the log's rate too. It is a stream if more still comes after this long.
	streamAfter = 500 * time.Millisecond
)

// audition is this voter's test of its own links.
type audition struct {
	isNarrow bool

	lightAt  awake.Time // when the log last was
	lastRate float64    // at the last step

	rate    float64 // of the log, at the last try
	isLong  bool
	sentAt  awake.Time
	dueAt   awake.Time // the answers are due a round trip after this
	awaited []*Node
}

// IsNarrow reports whether some link from this voter has proved unable to carry the log.
func (r *Router) IsNarrow() bool { return r.audition.isNarrow }

// Audition takes the next step of that test. Unless the cluster is calm, the links have better uses and would not be judged fairly.
func (r *Router) Audition(now awake.Time, roles Roles, isCalm bool) {
	a := &r.audition
	isStream := a.noteRate(now, roles.LogRate)
	if !isCalm || roles.Leader == r.Self {
		a.awaited = nil
		return
	}
	a.awaited = slices.DeleteFunc(a.awaited, func(n *Node) bool { return !n.wouldBeFed(roles) })
	if len(a.awaited) == 0 {
		if isStream && r.auditionIsDue(now, roles) {
			r.tryLinks(now, roles, a.isNarrow)
		}
		return
	}
	late := slices.IndexFunc(a.awaited, func(n *Node) bool { return r.answersLate(now, n) })
	switch {
	case late < 0:
	case !a.isLong:
		r.tryLinks(now, roles, true)
	default:
		if !a.isNarrow {
			r.Log.Info("a link from this voter could not carry the log, so others will take over first", "peer", a.awaited[late].Name)
		}
		a.isNarrow, a.awaited = true, nil
	}
}

// noteRate reports whether the log is a stream, and not the fading memory of a burst.
func (a *audition) noteRate(now awake.Time, rate float64) (isStream bool) {
	if rate < minAuditionRate {
		a.lightAt = now
		a.isNarrow = a.isNarrow && now < a.sentAt.Add(probeInterval) // A stall makes the log light for a while.
	}
	holdsUp := rate >= 0.99*a.lastRate
	a.lastRate = rate
	return holdsUp && now > a.lightAt.Add(streamAfter)
}

func (r *Router) auditionIsDue(now awake.Time, roles Roles) bool {
	a := &r.audition
	if a.isNarrow {
		return now > a.sentAt.Add(retestAfter)
	}
	return r.firstHeard(roles.Backups) == r.Self && (now > a.sentAt.Add(auditionInterval) || roles.LogRate > auditionRoom*a.rate)
}

// wouldBeFed reports whether the next leader's writes would wait for its direct link to n.
func (n *Node) wouldBeFed(roles Roles) bool {
	return n.Voter && n != roles.Leader && !n.Silent && n.IsDirect() && n.is(wire.Leased)
}

func (r *Router) tryLinks(now awake.Time, roles Roles, isLong bool) {
	a := &r.audition
	length := shortTry
	if isLong {
		length = longTry
	}
	a.rate, a.isLong, a.awaited = roles.LogRate, isLong, nil
	a.sentAt, a.dueAt = now, now.Add(length+auditionJitter)
	bytes := min(int(auditionRoom*roles.LogRate*length.Seconds()), maxAuditionBytes)
	for _, n := range r.Peers {
		if !n.wouldBeFed(roles) {
			continue
		}
		// Padding that claims to be a return, and has no time, is dropped. So the way back is not tested.
		for left := bytes; left > 0; left -= maxComparisonBytes {
			r.Send(n.Name, Detour{}, &wire.Sounding{Ballast: padding[:min(left, maxComparisonBytes)], Returned: true})
		}
		r.Send(n.Name, Detour{}, &wire.Sounding{Sent: now})
		a.awaited = append(a.awaited, n)
	}
}

func (r *Router) answersLate(now awake.Time, n *Node) bool {
	return now > r.audition.dueAt.Add(r.roundTripTo(n))
}

func (r *Router) onAudition(now awake.Time, from *Node, m *wire.Sounding) {
	a := &r.audition
	i := slices.Index(a.awaited, from)
	if i < 0 || m.Sent != a.sentAt || r.answersLate(now, from) {
		return
	}
	if a.awaited = slices.Delete(a.awaited, i, i+1); len(a.awaited) == 0 && a.isNarrow {
		a.isNarrow = false
		r.Log.Info("this voter's links can carry the log again")
	}
}
