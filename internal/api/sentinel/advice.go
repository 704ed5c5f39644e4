package sentinel

import (
	"fmt"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/api/server"
	"github.com/perchdb/perch/internal/protocol/drain"
	"github.com/perchdb/perch/internal/protocol/master"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

const (
	// A master gives up its regions once it has been unable to serve for this long, although it can read the record.
	yieldTime = 3 * time.Second

	// A node gets its region back once it has been serving for this long.
	homeTime = 2 * time.Second

	// An operator's request to hand regions back stands for this long. The command repeats it.
	requestTime = time.Second

	// A request to give up all regions must last until the removal that follows it.
	leaveRequestTime = 10 * time.Second
)

// advice implements master.Advice for one look.
type advice struct {
	sentinel *Sentinel
	status   *replica.Status
	view     *view
	regions  []string
	now      time.Time
}

func (a advice) Regions() []string { return a.regions }

func (a advice) Leads() bool { return a.status.Leader == a.status.Node }

func (a advice) Successor(seat master.Seat) (master.Candidate, bool) {
	c := a.view.successor(seat)
	if c == nil {
		return master.Candidate{}, false
	}
	return master.Candidate{Node: c.node, Address: c.Client}, true
}

func (a advice) IsKept(seat master.Seat) bool {
	return slices.ContainsFunc(a.view.all, func(c *candidate) bool {
		return c.node == seat.Node && c.silentFor == 0 && slices.Contains(c.Masters, seat.Region)
	})
}

func (a advice) HasDied(seat master.Seat) bool { return a.sentinel.vigils.hasDied(seat.Address) }

func (a advice) Wish(seat master.Seat) master.Wish {
	s := a.sentinel
	unfit := s.unfitFor >= yieldTime && !a.status.SittingOut
	switch {
	case s.isLeaving() || unfit:
		return master.Leave
	case !a.isAway(seat):
		return master.Keep
	}
	if why, _ := a.obstacle(seat); why != "" {
		return master.Keep
	}
	return master.HandBack
}

// isAway reports whether a seat's node stands in for a region that has a node of its own which runs.
func (a advice) isAway(seat master.Seat) bool {
	home := filter(a.view.all, func(c *candidate) bool { return c.Region == seat.Region })
	isMaster := func(c *candidate) bool { return c.node == seat.Node }
	runs := func(c *candidate) bool { return c.silentFor == 0 && !c.Stopping }
	return !slices.ContainsFunc(home, isMaster) && slices.ContainsFunc(home, runs)
}

// obstacle says why this node does not hand a region back now, if there is a reason.
//
// A connection that names the region is closed, which is safe whatever its client hears. One without a name may be a plain
// client's, so it is only paused. If it is a Sentinel client's after all, that must hear the news in time. So such
// a hand-back needs an operator, and every sentinel.
func (a advice) obstacle(seat master.Seat) (why string, needsOperator bool) {
	s := a.sentinel
	if home := a.view.successor(seat); home == nil || home.Region != seat.Region || home.servingFor < homeTime {
		return fmt.Sprintf("no node of the region has been serving for %v yet", homeTime), false
	}
	unnamed := s.countUnnamedWriters(seat, a.now)
	if unnamed == 0 {
		return "", false
	}
	if a.now.After(s.homeRequestEnds) {
		return fmt.Sprintf("%d connections that name no region have written here: run `perch master home`", unnamed), true
	}
	if node, found := a.findSentinel(func(c *candidate) bool { return c.silentFor > 0 || !c.Serving }); found {
		return fmt.Sprintf("%s is not serving, so clients that listen to its sentinel would miss the news: mend it or remove it", node), true
	}
	return "", false
}

func (a advice) HaveTold(version uint64) bool {
	_, found := a.findSentinel(func(c *candidate) bool { return c.Told < version })
	return !found
}

// findSentinel returns a member whose sentinel is selected, or of which nothing is known.
func (a advice) findSentinel(selected func(*candidate) bool) (_ wire.NodeID, found bool) {
	for _, m := range a.status.Members {
		isCleared := func(c *candidate) bool { return c.node == m.Node && (c.Sentinel == "" || !selected(c)) }
		if !slices.ContainsFunc(a.view.all, isCleared) && !a.listsNothing(m.Node) {
			return m.Node, true
		}
	}
	return "", false
}

// listsNothing reports whether a node is heard, and has neither a replica port nor a sentinel port.
func (a advice) listsNothing(node wire.NodeID) bool {
	return slices.ContainsFunc(a.status.Peers, func(p replica.PeerStatus) bool { return p.Node == node && !p.Silent && p.Listing == nil })
}

// A census is a recent count of the connections that a hand-back would pause, and that have written.
type census struct {
	at      time.Time
	writers int
}

func (s *Sentinel) countUnnamedWriters(seat master.Seat, now time.Time) int {
	c := s.censuses[seat.Region]
	if c.writers > 0 && now.Sub(c.at) < sweepInterval {
		return c.writers
	}
	fate := s.fateIn(s.keeper.HandBackOf(seat))
	c = census{at: now}
	c.writers = s.server.CountClients(func(c server.Client) bool { return c.Wrote && fate(c) == drain.Paused })
	s.censuses[seat.Region] = c
	return c.writers
}

// A Standing is who is one region's master, as one node sees it.
type Standing struct {
	master.Seat

	// Away is set if the master stands in for a region that has a node of its own which runs.
	Away bool `json:"away"`

	// Obstacle says why the master does not hand the region back. Only the master knows.
	Obstacle string `json:"obstacle,omitempty"`

	// NeedsOperator is set if the obstacle will not pass by itself.
	NeedsOperator bool `json:"needs_operator,omitempty"`
}

func (a advice) standings(record *master.Record) (standings []Standing) {
	for _, seat := range record.Seats {
		standing := Standing{Seat: seat, Away: a.isAway(seat)}
		if standing.Away && seat.Node == a.status.Node {
			standing.Obstacle, standing.NeedsOperator = a.obstacle(seat)
		}
		standings = append(standings, standing)
	}
	return standings
}

// Standings returns each region's master. There are none until some client has asked a sentinel.
// It reports false if the node has no recent read of the record.
func (s *Sentinel) Standings() (_ []Standing, current bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.standings, s.record.Copy().Version == 0 || s.record.Now() < s.keeper.Reading().Until
}

// RequestHome makes this node hand back the regions for which it stands in, even if that pauses plain clients.
func (s *Sentinel) RequestHome() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.homeRequestEnds = time.Now().Add(requestTime)
}

// RequestLeave makes this node give up its regions, and take none for a while. Once it has been
// removed, it can neither name a successor nor learn what became of its clients' writes.
func (s *Sentinel) RequestLeave() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.leaveRequestEnds = time.Now().Add(leaveRequestTime)
}

func (s *Sentinel) isAskedToLeave() bool { return s.isDrained || s.lookedAt.Before(s.leaveRequestEnds) }

func (s *Sentinel) isLeaving() bool { return s.stopping || s.isAskedToLeave() }

// Regions returns those whose master this node is. Any goroutine may call it.
func (s *Sentinel) Regions() []string {
	if l := s.Listing(); l != nil {
		return l.Masters
	}
	return nil
}
