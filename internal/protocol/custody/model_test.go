package custody

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

// This is a model of a cluster around the real rules of this package and of package roster. Paxos is taken for granted:
// a slot is chosen once a majority of the voters have it. All else happens in any order: nodes follow, save, hear old words,
// trim, copy snapshots and restart; disks are emptied, given other shares and rolled back; operators change the members.
//
// After each step, it asks what would be left if any minority of replicas were lost, with all those that are bad already.

var modelRuns = flag.Int("runs", 150, "how many runs of the model to play")

var modelShares = []share.Share{
	{Part: 1, Of: 2}, {Part: 2, Of: 2}, {Part: 1, Of: 2}, {Part: 2, Of: 2}, {Part: 3, Of: 4}, {Part: 4, Of: 4}, share.Whole, share.None,
}

// A disk has a share as of a slot, and the log in (first, last]. Through noted, it knows that to be chosen.
type disk struct {
	share                     share.Share
	hasData, isWhole          bool
	state, first, noted, last wire.Slot
}

type word struct {
	from      wire.Incarnation
	report    wire.Report
	hasJoined bool
}

type node struct {
	wire.Peer
	region  string
	disk    disk
	copies  []disk
	isBad   bool // its disk was swapped, and it has not joined since
	isStuck bool // for now it neither follows nor saves

	rules            *Node
	chosen, joinSlot wire.Slot
	hasJoined        bool
	saving           wire.Vote // not yet on the disk
	heard            map[wire.NodeID]word
}

type model struct {
	*rand.Rand
	nodes     []*node
	views     []*roster.View // by slot
	changedAt []wire.Slot
	proposed  []wire.Write
	now       awake.Time
	processes wire.Incarnation
	trace     [][]any
	reached   map[string]int
}

func pick[T any](m *model, choices []T) T { return choices[m.IntN(len(choices))] }

func (m *model) note(what string, n *node, details ...any) {
	m.reached[what]++
	m.trace = append(m.trace, append([]any{m.last(), n.Node, what, n.disk}, details...))
}

func (m *model) last() wire.Slot    { return wire.Slot(len(m.views) - 1) }
func (m *model) view() *roster.View { return m.views[m.last()] }

func (m *model) node(name wire.NodeID) *node {
	return m.nodes[slices.IndexFunc(m.nodes, func(n *node) bool { return n.Node == name })]
}

// between prefers the ends.
func (m *model) between(low, high wire.Slot) wire.Slot {
	return pick(m, []wire.Slot{high, high, high, low + wire.Slot(m.IntN(int(high-low)+1))})
}

func (m *model) newNode(region string, d disk) *node {
	neighbours := slices.DeleteFunc(slices.Clone(m.nodes), func(n *node) bool { return n.region != region })
	n := &node{Peer: wire.Peer{Node: wire.NodeID(fmt.Sprint(region, len(neighbours)+1))}, region: region, disk: d}
	m.nodes = append(m.nodes, n)
	return n
}

// newModel has one region for each list of shares. The first of each is the voter's.
func newModel(random *rand.Rand, regions ...[]share.Share) *model {
	m := &model{Rand: random, changedAt: []wire.Slot{0}, reached: map[string]int{}}
	var members []wire.Member
	for r, shares := range regions {
		for i, part := range shares {
			n := m.newNode(string(rune('a'+r)), disk{share: part, hasData: true, isWhole: true})
			members = append(members, wire.Member{Node: n.Node, Region: n.region, Voter: i == 0, Share: part})
		}
	}
	for _, voter := range roster.VotersOf(members) {
		members = roster.Completed(members, voter, roster.Anyone)
	}
	m.views = []*roster.View{roster.New(0, members, roster.Default())}
	for _, n := range m.nodes {
		m.restart(n)
	}
	return m
}

func drawModel(seed uint64) *model {
	random := rand.New(rand.NewPCG(seed, 37))
	layouts := [][]share.Share{modelShares[:2], modelShares[1:4], modelShares[:4], modelShares[2:6], {share.Whole, modelShares[1]}}
	regions := make([][]share.Share, 3+max(0, random.IntN(5)-2))
	for i := range regions {
		regions[i] = layouts[random.IntN(len(layouts))]
	}
	return newModel(random, regions...)
}

func (m *model) restart(n *node) {
	m.processes++
	n.Incarnation, n.joinSlot, n.hasJoined, n.heard = m.processes, 0, false, map[wire.NodeID]word{}
	n.saving = wire.Vote{Chosen: n.disk.noted}
	n.rules = New(n.Node, n.disk.share, func(name wire.NodeID) (wire.Incarnation, *wire.Report) {
		w := n.heard[name]
		return w.from, &w.report
	})
	if n.chosen = n.disk.state; n.disk.hasData {
		m.choose(n, max(n.disk.state, n.disk.noted))
	}
}

func (m *model) choose(n *node, through wire.Slot) {
	for slot := n.chosen; slot <= through; slot++ {
		n.chosen = slot
		n.rules.SetView(m.views[slot])
		if member, _ := m.views[slot].Member(n.Node); member.Incarnation == n.Incarnation && n.joinSlot == 0 {
			n.joinSlot = slot
		}
	}
}

// order chooses a slot, if a majority of the voters can accept it. Processes that the log does not name stand for a restart from disks.
func (m *model) order(w wire.Write) bool {
	var acceptors []*node
	for _, i := range m.Perm(len(m.view().Voters)) {
		voter := m.view().Voters[i]
		n := m.node(voter.Node)
		if len(acceptors) < m.view().Majority() && !n.isStuck && (n.Incarnation == voter.Incarnation || !n.isBad) {
			if m.follow(n); n.disk.hasData && n.disk.last == m.last() {
				acceptors = append(acceptors, n)
			}
		}
	}
	if len(acceptors) < m.view().Majority() {
		return false
	}
	next, changedAt := m.view().WithMembership(&w), m.changedAt[m.last()]
	if w.Members != nil && next != m.view() {
		changedAt = m.last() + 1
		m.note(fmt.Sprint("voters changed by ", len(next.Voters)-len(m.view().Voters)), acceptors[0], next.Members)
	}
	m.views, m.changedAt = append(m.views, next), append(m.changedAt, changedAt)
	for _, n := range acceptors {
		n.disk.last++
	}
	return true
}

func (m *model) follow(n *node) {
	for _, from := range m.nodes {
		if n.disk.hasData && !n.isStuck && from.disk.first <= n.disk.last {
			n.disk.last = max(n.disk.last, from.disk.last)
		}
	}
}

func (m *model) save(n *node) {
	if !n.disk.hasData || n.isStuck {
		return
	}
	n.disk.noted = max(n.disk.noted, n.saving.Chosen)
	n.rules.Saved(n.saving)
	m.choose(n, m.between(n.chosen, n.disk.last))
	m.now = m.now.Add(time.Duration(m.IntN(2)) * time.Second)
	n.rules.Record(&n.saving, m.now, n.chosen, n.joinSlot)
	if m.IntN(2) == 0 {
		n.disk.state = m.between(n.disk.state, n.chosen)
	}
}

func (m *model) hear(n *node) {
	for _, from := range m.nodes {
		if from == n || m.IntN(4) > 0 && (!from.isBad || m.IntN(4) == 0) {
			n.heard[from.Node] = word{from.Incarnation, wire.Report{Share: from.disk.share, Kept: from.rules.Kept()}, from.hasJoined}
		}
	}
	n.rules.Review(n.chosen)
}

func (m *model) trim(n *node) {
	through := n.disk.state
	if needed := n.rules.Needed(); needed != 0 {
		through = min(through, needed-1)
	}
	if through > n.disk.first {
		n.disk.first = through
		m.note("trimmed", n)
	}
}

func (m *model) join(n *node) {
	member, isMember := m.views[n.chosen].Member(n.Node)
	switch {
	case !n.disk.hasData || n.hasJoined || !isMember:
	case n.joinSlot == 0:
		n.disk.isWhole = n.disk.isWhole && !n.rules.ChangesShare()
		m.order(wire.Write{Join: &wire.Join{Peer: n.Peer, Replaces: member.Incarnation, Share: n.disk.share}})
	case n.rules.MayJoin(n.joinSlot, n.disk.isWhole):
		if n.isBad {
			m.note("mended", n)
		}
		n.hasJoined, n.disk.isWhole, n.isBad = true, true, false
	}
}

// copySnapshot takes one that is gathered from all the disks, unless some bin is on none as of that slot.
func (m *model) copySnapshot(n *node) {
	slot := pick(m, m.nodes).disk.state
	var shares []share.Share
	for _, from := range m.nodes {
		if from.disk.hasData && from.chosen >= slot {
			shares = append(shares, from.disk.share)
		}
	}
	fewest, _ := share.Copies(shares, n.disk.share)
	c := &wire.Checkpoint{Slot: slot, Members: m.views[slot].Members}
	if slot <= n.chosen || fewest == 0 || n.disk.isWhole && !n.rules.MayInstall(c) {
		return
	}
	n.disk.hasData, n.disk.state, n.disk.first, n.disk.last, n.chosen = true, slot, slot, max(n.disk.last, slot), slot
	m.choose(n, slot)
	m.note("took a snapshot", n)
}

// restoreShare is the operator of a node whose join may be void.
func (m *model) restoreShare(n *node) {
	if member, _ := m.view().Member(n.Node); n.isBad && member.Share != n.disk.share {
		n.disk = disk{share: member.Share}
		m.restart(n)
	}
}

func (m *model) swapDisk(n *node, d disk) {
	wasBad := n.isBad
	if n.isBad = true; len(m.badVoters()) > m.minority() || wasBad && m.IntN(4) > 0 {
		n.isBad = wasBad
		return
	}
	n.copies, n.disk = append(n.copies, n.disk), d
	m.restart(n)
	m.note("got another disk", n)
}

func (n *node) words(member wire.Member) wire.Slot {
	if !n.heard[member.Node].hasJoined {
		return 0
	}
	return n.rules.reports.OfJoined(member)
}

// propose takes a change of members, if its origin's checks pass. It is ordered later.
func (m *model) propose(origin *node, members []wire.Member, err error) {
	view := m.views[origin.chosen]
	if err == nil && CheckChange(view, view.WithMembers(members), m.changedAt[origin.chosen], origin.words) == nil {
		m.proposed = append(m.proposed, wire.Write{Members: &wire.MemberChange{Base: view.Version, Members: members}})
	}
}

func (m *model) command(origin *node) {
	view := m.views[origin.chosen]
	subject := pick(m, view.Members)
	switch isSpare := roster.ReplicaOf(subject) == ""; {
	case len(m.nodes) < 18 && m.IntN(3) == 0:
		n := m.newNode(subject.Region, disk{share: pick(m, modelShares)})
		m.restart(n)
		m.propose(origin, append(slices.Clone(view.Members), wire.Member{Node: n.Node, Region: n.region, Share: n.disk.share}), nil)
	case isSpare && origin.words(subject) > 0 && len(view.Voters) < 6 && m.IntN(8) > 0:
		members, err := Promoted(view, subject.Node, origin.words)
		m.propose(origin, members, err)
	case len(view.Voters) > 3 || !subject.Voter:
		members, err := Without(view, subject.Node, origin.words)
		m.propose(origin, members, err)
	}
}

func (m *model) orderProposed(*node) {
	if len(m.proposed) > 0 && m.order(m.proposed[0]) {
		m.proposed = m.proposed[1:]
	}
}

func (m *model) minority() int { return (len(m.view().Voters) - 1) / 2 }

func (m *model) badVoters() (voters []wire.NodeID) {
	for _, member := range m.view().Members {
		if voter := roster.ReplicaOf(member); voter != "" && m.node(member.Node).isBad && !slices.Contains(voters, voter) {
			voters = append(voters, voter)
		}
	}
	return voters
}

// findLoss adds to some lost replicas in every way that leaves them a minority.
func (m *model) findLoss(lost []wire.NodeID, rest []wire.Peer) error {
	if len(lost) == m.minority() {
		return m.checkWithout(lost)
	}
	for i, voter := range rest {
		if !slices.Contains(lost, voter.Node) {
			if err := m.findLoss(append(slices.Clip(lost), voter.Node), rest[i+1:]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *model) checkWithout(lost []wire.NodeID) error {
	var disks, logs []disk
	for _, member := range m.view().Members {
		if voter := roster.ReplicaOf(member); voter != "" && !slices.Contains(lost, voter) {
			if disks = append(disks, m.node(member.Node).disk); member.Voter {
				logs = append(logs, disks[len(disks)-1])
			}
		}
	}
	for _, bin := range []share.Bin{0, share.Bins / 2, share.Bins - 1} {
		through := -1
		for _, d := range disks {
			if d.hasData && d.share.Has(bin) {
				through = max(through, int(d.state), int(d.noted))
			}
		}
		for range logs {
			for _, d := range logs {
				if int(d.first) <= through {
					through = max(through, int(d.last))
				}
			}
		}
		if through < int(m.last()) {
			return fmt.Errorf("without the replicas %v, bin %d is left only through slot %d of %d", lost, bin, through, m.last())
		}
	}
	return nil
}

// keepUp is a step of a node that is well, on a disk that is short of room.
func (m *model) keepUp(n *node) {
	if m.follow(n); !n.isStuck && (n.disk.last < m.last() || !n.disk.hasData) {
		m.copySnapshot(n)
	}
	m.save(n)
	m.hear(n)
	m.join(n)
	m.trim(n)
}

// rounds has all nodes keep up for a while, but for those that are stuck.
func (m *model) rounds(count int, step func(func(*node), *node) bool) bool {
	for range count {
		for _, i := range m.Perm(len(m.nodes)) {
			if !step(m.keepUp, m.nodes[i]) {
				return false
			}
		}
	}
	return true
}

// play has spells in which some nodes are stuck, so that as few as possible have what is safe. Each has a few kinds of step.
func (m *model) play() (err error) {
	step := func(do func(*node), n *node) (goesOn bool) {
		traced, last := len(m.trace), m.last()
		do(n)
		bad := m.badVoters()
		if len(bad) > m.minority() {
			return false // A change has made a keeper of a bad spare, or has left too few voters for the bad ones.
		}
		if len(m.trace) != traced && m.IntN(3) == 0 || m.last() != last {
			err = m.findLoss(bad, m.view().Voters)
		}
		return err == nil
	}
	command := func(n *node) { m.command(n); m.orderProposed(n) }
	kinds := []func(*node){
		func(*node) { m.order(wire.Write{}) },
		m.copySnapshot, m.restart, m.restoreShare, m.command, m.orderProposed, command, command, command,
		func(n *node) { n.copies = append(n.copies, n.disk) },
		func(n *node) { m.swapDisk(n, pick(m, append(n.copies, disk{share: n.disk.share}))) },
		func(n *node) { m.swapDisk(n, disk{share: pick(m, modelShares)}) },
		func(n *node) { n.isStuck = !n.isStuck },
	}
	for spell := range 12 {
		stuck := pick(m, []int{0, 2, 3, 4, 5})
		for _, n := range m.nodes {
			if n.isStuck = spell > 0 && (m.IntN(10) < stuck || n.isStuck && stuck > 0 && m.IntN(2) == 0); n.isStuck {
				m.note("is stuck", n)
			}
		}
		steps := []func(*node){pick(m, kinds), pick(m, kinds), pick(m, kinds), kinds[0]}
		if !m.rounds(3, step) {
			return err
		}
		for range 20 {
			if !step(pick(m, steps), pick(m, m.nodes)) || m.IntN(4) == 0 && !m.rounds(1, step) {
				return err
			}
		}
	}
	return nil
}

func TestNoMinorityOfReplicasLosesAWrite(t *testing.T) {
	reached := map[string]int{}
	for seed := range uint64(*modelRuns) {
		m := drawModel(seed)
		m.reached = reached
		if err := m.play(); err != nil {
			for _, step := range m.trace[max(0, len(m.trace)-40):] {
				t.Log(step...)
			}
			t.Fatalf("seed %d: %v; the members are %v", seed, err, m.view().Members)
		}
	}
	t.Log(reached)
	for _, what := range []string{"trimmed", "mended", "took a snapshot", "voters changed by -1", "voters changed by 0", "voters changed by 1"} {
		if reached[what] < *modelRuns/10 {
			t.Errorf("only %d steps were %q", reached[what], what)
		}
	}
}
