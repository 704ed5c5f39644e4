package leadership

import (
	"cmp"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// After a wait for fresher news, there is no other for this long under the same leader.
	newsWaitGap = 10 * time.Second

	// A leader that had to be replaced is passed over for a time that doubles while that keeps happening.
	minBackOff = 10 * time.Second
	maxBackOff = 5 * time.Minute

	// A backup must be this much better to move up one place.
	placeWorth = 3 * time.Millisecond
)

// succession is the order in which voters should lead.
type succession struct {
	backups    []wire.NodeID // as the last leader ranked them
	failed     []wire.NodeID // the backups that have had their turn since, in that order
	byDistance []wire.NodeID // the last Rank that this node made as the present leader
	backOffs   map[wire.NodeID]backOff
	nominated  wire.Lead // the last that this voter moved to of its own accord
}

// backOff is the time for which a voter is not asked to lead again.
type backOff struct {
	until  awake.Time
	length time.Duration
}

// Backups returns the last ranking that a leader has sent.
func (s *succession) Backups() []wire.NodeID { return s.backups }

// TakeRanking is told of the present leader's RankBackups.
func (s *succession) TakeRanking(backups []wire.NodeID) {
	s.backups = backups
	s.failed = nil
}

// NoteNomination is told of a lead that this voter moves to of its own accord.
func (s *succession) NoteNomination(lead wire.Lead) { s.nominated = lead }

// HasFailedLately reports whether a voter had to be replaced too recently to be handed a turn.
func (s *succession) HasFailedLately(now awake.Time, node wire.NodeID) bool {
	return now <= s.backOffs[node].until
}

func (s *succession) noteFailure(now awake.Time, leader wire.NodeID) {
	length := minBackOff
	if last := s.backOffs[leader]; now <= last.until.Add(2*minBackOff) {
		length = min(max(2*last.length, minBackOff), maxBackOff)
	}
	s.backOffs[leader] = backOff{until: now.Add(length), length: length}
	s.failed = slices.DeleteFunc(s.failed, func(node wire.NodeID) bool { return node == leader })
	s.failed = append(s.failed, leader)
}

// Rank lists the voters that could follow the given leader, best first. It goes by
// distance alone, since a leader in trouble is no judge of who else is healthy.
//
// Jitter must not reorder equals. A voter that missed the latest ranking would name another backup than the rest.
func (s *succession) Rank(v *View, leader wire.NodeID) (voters []wire.NodeID) {
	for i := range v.Voters {
		if node := v.Voters[i].Node; node != leader {
			voters = append(voters, node)
		}
	}
	costs := map[wire.NodeID]time.Duration{}
	for _, node := range voters {
		place := slices.Index(s.byDistance, node)
		costs[node] = v.Distances.LeaderCost(node, voters) + time.Duration(place)*placeWorth
	}
	slices.SortStableFunc(voters, func(a, b wire.NodeID) int { return cmp.Compare(costs[a], costs[b]) })
	return voters
}

// RankBackups lists the voters that should replace this leader if it fails. Those without a
// lease come last: they are behind, unwell or on probation. That goes by their own last
// reports, so a leader that has gone deaf keeps its ranking. Just before them come those whose links could not carry the log.
//
// A voter can hold a lease and yet be unable to lead. So until this ballot has settled, those that have
// lately had to be replaced come after all the rest, or two of them could pass the lead back and forth
// for ever. Later on that would only send the lead to a worse place, so it takes three failures.
func (a *Adviser) RankBackups(v *View) []wire.NodeID {
	var leased, narrow, others []wire.NodeID
	a.byDistance = a.Rank(v, v.Self.Node)
	for _, node := range a.byDistance {
		switch n := v.voter(node); {
		case !n.is(wire.Leased):
			others = append(others, node)
		case n.is(wire.Narrow):
			narrow = append(narrow, node)
		default:
			leased = append(leased, node)
		}
	}
	backups := slices.Concat(leased, narrow, others)
	settled := a.hasty == 0 && a.IsSettled(v.Now)
	freeAt := func(node wire.NodeID) awake.Time {
		b := a.backOffs[node]
		if settled && b.length <= 2*minBackOff {
			return v.Now
		}
		return max(b.until, v.Now)
	}
	slices.SortStableFunc(backups, func(a, b wire.NodeID) int { return cmp.Compare(freeAt(a), freeAt(b)) })
	return backups
}

// Candidates lists the other voters in the order in which they should lead next.
func (s *succession) Candidates(v *View) []wire.NodeID {
	old := v.Lead.Leader.Node
	// A backup that fails before it has sent a ranking of its own is still in this one. The turn
	// then goes on down the list, or the first two could pass it back and forth for ever.
	backups := s.backups
	i := slices.Index(backups, old)
	candidates := slices.Concat(backups[i+1:], backups[:max(i, 0)])
	for _, node := range s.Rank(v, old) {
		if !slices.Contains(candidates, node) {
			candidates = append(candidates, node)
		}
	}
	// Voters may hold different rankings, in which two sick backups each follow the other.
	failed := s.failed
	slices.SortStableFunc(candidates, func(a, b wire.NodeID) int { return slices.Index(failed, a) - slices.Index(failed, b) })
	return candidates
}

// Wanted returns the backup whose turn it is, and how many rounds higher its ballot is.
// It returns no node unless a majority of the voters that are fit to vote wants a change.
func (a *Adviser) Wanted(v *View, fit wire.Flags) (_ wire.NodeID, rounds uint64) {
	wanting := v.count(func(n *Node) bool { return n.is(fit) && a.wantsChange(v, n) })
	if wanting < v.majority() && !a.backupHasStopped(v) {
		return "", 0
	}
	return a.nextInTurn(v, fit)
}

// Foreseen returns the backup that the others are likely to name, if this voter has lost the leader and
// would hear their word only by a detour. Otherwise it returns no node.
func (a *Adviser) Foreseen(v *View) wire.NodeID {
	self := v.voter(v.Self.Node)
	if !a.isLost || self == nil || v.hearsMajorityDirectly(self) || !v.hearsJoinedMajority() {
		return ""
	}
	node, _ := a.nextInTurn(v, wire.HasJoined)
	return node
}

func (a *Adviser) nextInTurn(v *View, fit wire.Flags) (_ wire.NodeID, rounds uint64) {
	// Voters that name different backups cost the takeover another trip, so each follows the
	// leader's ranking, and passes over only a backup that cannot lead at all. If they still
	// differ, the one that has passed over more has the higher ballot.
	for i, node := range append(a.Candidates(v), v.Lead.Leader.Node) {
		n := v.voter(node)
		if n == nil || a.answersLate(v, n) || hasTurnedSlow(v, n) {
			continue
		}
		if !n.Silent && n.is(fit) && !n.is(wire.Leaving) && v.HearsMajority(node) {
			return node, uint64(i) + 1
		}
	}
	return "", 0
}

// backupHasStopped reports whether the backup that this voter named fell silent before it could lead.
//
// A majority has already asked for a change, and writes are waiting. So the voter passes over that
// backup by itself, as it would have if the silence had begun a moment sooner, and saves a trip.
func (a *Adviser) backupHasStopped(v *View) bool {
	if !a.suspects || !v.hasLeader() || a.nominated != v.Lead {
		return false
	}
	if v.isRestart() || a.leaderHasWorked(v) {
		return false
	}
	// A voter that hears too few others is the one in trouble.
	return v.Leader.Silent && v.hearsJoinedMajority()
}

// answersLate reports whether a voter's answers are older than a majority's, by more than any distance explains.
func (a *Adviser) answersLate(v *View, n *Node) bool {
	return n.AnswerAge > v.generalAge()+a.MaxExtraRoundTrip
}

// hasTurnedSlow reports whether a voter that this node has barred is still answering late.
//
// A link that turns slow is silent for a moment, and is then heard again long before its round trip is measured
// or the leader's ranking changes. Neither sign is enough alone. A voter stays barred for a while after
// it has recovered, and a lost packet makes an answer late for one voter and not for the others.
func hasTurnedSlow(v *View, n *Node) bool {
	return !n.Admitted && n.AnswerDelay > v.GeneralDelay()+BasePatience
}

// AwaitsFresherNews reports whether the wish for a change may be an old one.
//
// A voter whose links are seconds late hears of suspicions that have long been acted on, and a ballot that it began
// could unseat the new leader. The reports that tell of that leader are just behind, so it waits a little for them.
// On such links the wish may come and go, which must not start the wait again.
func (a *Adviser) AwaitsFresherNews(v *View) bool {
	oldNews := 2 * a.MaxExtraRoundTrip // No distance makes a majority's answers this old.
	if v.generalAge() <= oldNews {
		return false
	}
	if a.waitUntil == 0 || v.Now > a.waitUntil.Add(newsWaitGap) {
		a.waitUntil = v.Now.Add(oldNews)
	}
	return v.Now < a.waitUntil
}
