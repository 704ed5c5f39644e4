package planner

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// noticeable is the least delay by earlier writes that an account mentions.
const noticeable = time.Millisecond

// Account explains one range to an operator.
type Account struct {
	roster.Span
	Of      wire.Range // as it was then
	Traffic []Rate     // of the regions that have any

	// Latency is predicted for the worst placed region that writes the range or, if
	// none does, of all.
	Latency, Budget time.Duration

	// Wait is the longest that a read is predicted to wait for a write.
	Wait time.Duration

	Behind     string // which earlier writes its own wait for, if that makes them slower
	StopTimes  string // whether its writes have them, and why
	Reason     string // why it has these responders
	OverBudget string // why its writes take longer than the budget, if they do
}

// Rate is one region's use of a range, in keys a second over the window.
type Rate struct {
	Region        string
	Reads, Writes float64
}

func (pl *plan) explain() []Account {
	seconds := pl.seconds()
	accounts := make([]Account, len(pl.ranges))
	earlier := pl.stampedStreams()
	m := pl.present()
	for i := range pl.ranges {
		k, a := &pl.ranges[i], &accounts[i]
		*a = Account{Span: k.Span, Of: pl.view.Ranges[i], Budget: pl.budget, Reason: pl.reason(k)}
		if k.strict != 0 {
			a.Budget = k.strict
		}
		for r, region := range pl.regions {
			if reads, writes := k.load.reads[r], k.load.writes[r]; reads+writes > 0 {
				a.Traffic = append(a.Traffic, Rate{region.name, reads / seconds, writes / seconds})
			}
		}
		writer := pl.slowestWriter(m, k)
		if a.Latency = m.ownLatency(writer, k.responders); a.Latency > a.Budget && len(k.writes) > 0 {
			a.OverBudget = pl.excuse(m, k, writer, a.Budget, seconds)
		}
		if pl.notices {
			pl.explainNotices(a)
			continue
		}
		pl.explainStamps(k, a)
		pl.explainEarlierWrites(k, a, earlier)
	}
	return accounts
}

// stampedStreams returns the writes in the window with their stop times, sorted for each region.
func (pl *plan) stampedStreams() (byWriter [][]stream) {
	streams := pl.streams(pl.model, nil)
	for _, s := range streams {
		if s.of.stamping.Unread || s.of.schedule.Delay == 0 {
			continue
		}
		for writer := range s.latency {
			s.latency[writer] = s.of.schedule.Latency(pl.model.site(writer, s.of.responders))
		}
	}
	for writer := range pl.regions {
		byWriter = append(byWriter, slowestFirst(streams, writer))
	}
	return byWriter
}

// explainEarlierWrites corrects an account for the writes that closely follow one to another range.
func (pl *plan) explainEarlierWrites(k *keyRange, a *Account, streams [][]stream) {
	var worst, alone time.Duration
	var slowest int
	var blamed *keyRange
	writers := pl.usualWriters(k)
	for r := range pl.regions {
		latency, by := heldUp(streams[r], r, shortestGap, k)
		if writers.has(r) {
			alone = max(alone, pl.model.ownLatency(r, k.responders))
			if latency > worst {
				worst = latency
				slowest = r
				blamed = by
			}
		}
		if k.responders.has(r) && (k.stamping.Unread || k.schedule.Delay == 0) {
			a.Wait = max(a.Wait, latency-2*pl.model.toLeader[r]) // from when the region receives a write
		}
	}
	a.Latency = max(a.Latency, worst)
	if worst < alone+noticeable {
		return
	}
	cause := "they wait behind earlier writes to " + describeSpan(blamed.Span)
	a.Behind = fmt.Sprintf("%s; alone they would take %d ms", cause, alone.Milliseconds())
	if worst > a.Budget && len(k.writes) > 0 {
		a.OverBudget = pl.overBudget(slowest, worst, a.Budget) + cause
	}
}

func describeSpan(span roster.Span) string {
	from, upTo := "the start", "the end"
	if span.Start != "" {
		from = strconv.Quote(span.Start)
	}
	if span.End != "" {
		upTo = strconv.Quote(span.End)
	}
	return fmt.Sprintf("the keys from %s up to %s", from, upTo)
}

func (pl *plan) explainStamps(k *keyRange, a *Account) {
	a.Wait = k.schedule.Hold
	switch {
	case !pl.bounded:
		a.StopTimes = "none, as the leader has no bound on its clock"
	case !k.load.met:
		a.StopTimes = "none, as no read has met a write of late"
	case k.stamping.Unread:
		a.StopTimes = "none, as it is read too little to pay for them"
	case k.schedule.Delay == 0:
		a.StopTimes = "none, as reads would wait no less with these clocks"
	default:
		a.Latency = k.schedule.Write
		a.Wait = k.schedule.Wait
		a.StopTimes = fmt.Sprintf("yes; they add %d ms to the slowest write, and without them a read would wait for up to %d ms",
			(k.schedule.Write - k.schedule.Floor).Milliseconds(), k.schedule.Hold.Milliseconds())
	}
}

// usualWriters returns the regions that write a range or, if none does, all.
func (pl *plan) usualWriters(k *keyRange) set {
	if writers := k.load.writers(rareWriter); writers != 0 {
		return writers
	}
	return pl.everyone()
}

func (pl *plan) slowestWriter(m *model, k *keyRange) int {
	slowest := -1
	for w := range pl.usualWriters(k).all {
		if slowest < 0 || m.ownLatency(w, k.responders) > m.ownLatency(slowest, k.responders) {
			slowest = w
		}
	}
	return slowest
}

func (pl *plan) reason(k *keyRange) string {
	var readers set
	for r, reads := range k.reads {
		if len(reads) > 0 {
			readers = readers.with(r)
		}
	}
	var clauses []string
	add := func(regions set, format string) {
		if regions != 0 {
			clauses = append(clauses, fmt.Sprintf(format, strings.Join(pl.names(regions), ", ")))
		}
	}
	switch {
	case k.pinned:
		return "pinned by an operator"
	case pl.now.Sub(pl.window.first) < pl.policy.Shortest:
		return "left as it is while a new leader gathers samples"
	case len(k.writes) == 0 && k.responders == pl.everyone():
		return "no write was seen, so responders cost nothing"
	case readers&k.responders == pl.everyone():
		return "read in every region"
	}
	excluded := pl.everyone() &^ k.responders
	if k.strict != 0 {
		tooFar := excluded &^ pl.admissible(k)
		add(tooFar, "the strict budget rules out %s")
		excluded &^= tooFar
	}
	add(readers&k.responders, "read in %s")
	add(readers&excluded, "read too little in %s to pay for slower writes")
	if idle := k.responders &^ readers; idle == k.responders && excluded != 0 {
		add(idle, "%s answers for it, as some region must")
	} else {
		add(idle, "kept in %s until more samples, or a gain for writes, justify a drop")
	}
	return strings.Join(clauses, "; ")
}

func (pl *plan) overBudget(writer int, latency, budget time.Duration) string {
	return fmt.Sprintf("writes from %s take %d ms, over the budget of %d ms: ", pl.regions[writer].name, latency.Milliseconds(), budget.Milliseconds())
}

// excuse says why a region's writes to a range are over budget.
func (pl *plan) excuse(m *model, k *keyRange, writer int, budget time.Duration, seconds float64) string {
	latency := m.ownLatency(writer, k.responders)
	text := pl.overBudget(writer, latency, budget)
	for r := range k.responders.all {
		switch name := pl.regions[r].name; {
		case m.heard[writer][r] < latency || latency == m.chosen[writer]:
		case k.pinned:
			return text + fmt.Sprintf("they wait for %s, which is pinned", name)
		default:
			return text + fmt.Sprintf("they wait for %s, which reads %.0f of these keys a second", name, k.load.reads[r]/seconds)
		}
	}
	return text + "the leader and a majority of voters are that far, whoever responds"
}
