package admin

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// Survey is the cluster as its nodes describe it.
type Survey struct {
	Cluster string `json:"cluster"`

	// Leader is the node that a majority of voters follow, or empty. A single
	// node's word is not enough: one that is cut off may believe anything. Nor
	// does a restarted voter count before it has joined, since it cannot vote.
	Leader string `json:"leader"`

	// Members come from the node that has seen the most chosen, and so does the
	// Roster unless the leader answers.
	Members []Member `json:"members"`
	Roster  []Range  `json:"roster"`

	Level wire.Level `json:"level"` // the feature level, from the same node as Members

	UsesShares bool `json:"uses_shares,omitempty"` // by the word of any node of its era

	// Warning says what the loss of one region would do, unless those members would go on without it.
	Warning string `json:"warning,omitempty"`

	// ShareWarnings name the shares that are short of copies, the nodes that store another than the file says, and contradicted inputs.
	ShareWarnings []string `json:"share_warnings,omitempty"`

	// FileWarnings say what is wrong with the nodes' cluster files and certificates.
	FileWarnings []string `json:"file_warnings,omitempty"`

	Placement *Placement `json:"placement,omitempty"` // the leader's

	Nodes []NodeStatus `json:"nodes"` // in the order of the cluster file

	foremost *NodeStatus // that node; nil if every node is empty or unreachable

	// id is the cluster id that most nodes have. The others are left over from another
	// cluster of the same name, and count as unreachable.
	id   uint64
	tied bool // another id has as many
}

func summarize(cluster string, nodes []NodeStatus) *Survey {
	for i, n := range nodes {
		if n.Stopped { // No command may go by its log, or count on it.
			nodes[i] = NodeStatus{Name: n.Name, Region: n.Region, Stopped: true, Side: n.Side, Moment: n.Moment, Error: cmp.Or(n.Waiting, n.Error)}
		}
	}
	s := &Survey{Cluster: cluster, Nodes: nodes}
	s.id, s.tied = commonestID(nodes)
	for i, n := range nodes {
		if n.ClusterID == 0 || s.isForeign(n) {
			continue
		}
		if s.foremost == nil || n.Chosen > s.foremost.Chosen {
			s.foremost = &nodes[i]
		}
	}
	if s.foremost == nil {
		return s
	}
	s.Members, s.Roster = s.foremost.Members, s.foremost.Roster
	s.Warning = placementWarning(s.Members)
	s.Level = s.foremost.Level
	s.UsesShares = slices.ContainsFunc(nodes, func(n NodeStatus) bool { return n.UsesShares && !s.isForeign(n) && n.Era == s.foremost.Era })
	voters, followers := s.voters(), map[string]int{}
	for _, voter := range voters {
		n := s.node(voter)
		if !n.Joined {
			continue
		}
		if followers[n.Leader]++; followers[n.Leader] > len(voters)/2 {
			s.Leader = n.Leader
		}
	}
	if leader := s.node(s.Leader); leader.Roster != nil {
		s.Roster = leader.Roster
		s.Placement = leader.Placement
	}
	return s
}

func commonestID(nodes []NodeStatus) (id uint64, tied bool) {
	counts := map[uint64]int{}
	for _, n := range nodes {
		if n.ClusterID == 0 {
			continue
		}
		most := counts[id]
		counts[n.ClusterID]++
		if counts[n.ClusterID] > most {
			id = n.ClusterID
			tied = false
		} else if counts[n.ClusterID] == most {
			tied = true
		}
	}
	return id, tied
}

const foreignData = "its data is of another cluster with the same name"

func (s *Survey) isForeign(n NodeStatus) bool { return n.ClusterID != 0 && n.ClusterID != s.id }

func (s *Survey) node(name string) NodeStatus {
	i := slices.IndexFunc(s.Nodes, func(n NodeStatus) bool { return n.Name == name })
	if i < 0 {
		return NodeStatus{Name: name, Error: "it is not in the cluster file"}
	}
	if s.isForeign(s.Nodes[i]) {
		return NodeStatus{Name: name, Region: s.Nodes[i].Region, Error: foreignData}
	}
	return s.Nodes[i]
}

func (s *Survey) member(name string) (Member, bool) {
	if i := slices.IndexFunc(s.Members, func(m Member) bool { return m.Name == name }); i >= 0 {
		return s.Members[i], true
	}
	return Member{}, false
}

func (s *Survey) voters() []string { return votersOf(s.Members) }

func votersOf(members []Member) (names []string) {
	for _, m := range members {
		if m.Voter {
			names = append(names, m.Name)
		}
	}
	return names
}

// Unreachable returns an error if no node answered.
func (s *Survey) Unreachable() error {
	if slices.ContainsFunc(s.Nodes, func(n NodeStatus) bool { return n.Error == "" }) {
		return nil
	}
	// The nodes may be running and well: a wrong password or certificate ends up here too.
	return fmt.Errorf("no node of %s gave its status; %s: %s", s.Cluster, s.Nodes[0].Name, s.Nodes[0].Error)
}

// Formed returns an error unless some node could describe the cluster.
func (s *Survey) Formed() error {
	if s.tied {
		return fmt.Errorf("the nodes that answer belong to different clusters named %s, in equal numbers: see perch status, and take those that are not wanted out of the cluster file", s.Cluster)
	}
	if s.foremost != nil {
		return nil
	}
	if err := s.Unreachable(); err != nil {
		return err
	}
	if silent := s.silent(); silent != "" {
		return pending("every node of %s that answers is empty, but these may have its data, so start them: %s", s.Cluster, silent)
	}
	return fmt.Errorf("every node of %s that answers is empty: form the cluster with perch init", s.Cluster)
}

// trouble says why a node is not ready, or is empty.
func (n NodeStatus) trouble() string {
	if n.Stopped {
		return n.Error
	}
	if n.Error != "" {
		return "unreachable: " + n.Error
	}
	return n.Waiting
}

// Print writes the survey for a person.
func (s *Survey) Print(w io.Writer) error {
	headline := "leader " + s.Leader
	switch {
	case s.Unreachable() != nil:
		headline = "no node gave its status"
	case s.foremost == nil:
		headline = "no node that answers has data"
	case s.Leader == "":
		headline = "no leader that a majority follows"
	}
	rows := [][]string{{"Cluster " + s.Cluster + ": " + headline}, nil, {"NODE", "REGION", "ROLE", "LEASE", "RELEASED", "LAG", "TO LEADER", "CLOCK", "READ WAIT", "STATE"}}
	for _, n := range s.Nodes {
		rows = append(rows, s.row(n))
	}
	for _, m := range s.Members {
		if n := s.node(m.Name); n.Region == "" { // a member that the file lacks
			n.Region = m.Region
			rows = append(rows, s.row(n))
		}
	}
	if s.Warning != "" {
		rows = append(rows, nil, []string{"Warning: " + s.Warning + "."})
	}
	rows = append(rows, s.strayVoterRows()...)
	for _, warning := range slices.Concat(s.ShareWarnings, s.FileWarnings, s.displacedWarnings()) {
		rows = append(rows, nil, []string{"Warning: " + warning + "."})
	}
	rows = append(rows, s.backupRows()...)
	if note := s.upgradeNote(); note != "" {
		rows = append(rows, nil, []string{"Note: " + note + "."})
	}
	if s.foremost != nil {
		rows = append(append(rows, nil), s.rosterRows()...)
	}
	rows = append(rows, s.clockRows()...)
	rows = append(rows, s.stepRows()...)
	return printTable(w, append(rows, s.setAsideRows()...))
}

// strayVoterRows warns of each node that a voter's cluster file wrongly calls a voter.
func (s *Survey) strayVoterRows() (rows [][]string) {
	voters := s.voters()
	owners := map[string][]string{}
	for _, voter := range voters {
		for _, stray := range s.node(voter).StrayVoters {
			if !slices.Contains(voters, stray) { // Otherwise the file is right, and the node is behind.
				owners[stray] = append(owners[stray], voter)
			}
		}
	}
	for _, stray := range slices.Sorted(maps.Keys(owners)) {
		warning := fmt.Sprintf("Warning: %s is not a voter, but the cluster file at %s calls it one, so a restart of the majority may wait for it. Correct the file there, unless you are about to add or promote it.",
			stray, strings.Join(owners[stray], ", "))
		rows = append(rows, nil, []string{warning})
	}
	return rows
}

func (s *Survey) row(n NodeStatus) []string {
	lease, released, lag, roundTrip := "-", "-", "-", "-"
	notes := []string{cmp.Or(n.trouble(), "ready")}
	if n.Error == "" {
		lease, released = "none", fmt.Sprint(n.Released)
	}
	if n.Lease {
		lease = "held"
	}
	if n.Timed {
		lease += "/timed"
	}
	if s.isForeign(n) {
		notes = []string{foreignData}
	} else if m, isMember := s.member(n.Name); isMember && m.Region != n.Region {
		notes = append(notes, "the cluster has it in region "+m.Region+", whatever its file says")
	}
	if m, _ := s.member(n.Name); m.Drained {
		notes = slices.Insert(notes, 0, "DRAINED")
	}
	notes = append(notes, s.addressNotes(n)...)
	notes = append(notes, n.linkNotes()...)
	if n.Caution != "" {
		notes = append(notes, n.Caution)
	}
	if note := n.clockNote(); note != "" {
		notes = append(notes, note)
	}
	if n.LogIsCut {
		notes = append(notes, "its log has lost writes that were synced")
	}
	if n.DiskFull {
		notes = append(notes, "its disk is nearly full")
	}
	for _, p := range n.Peers {
		if p.Differs {
			notes = append(notes, "FORKED: its data differs from that of "+p.Name)
		}
	}
	for _, p := range s.node(s.Leader).Peers {
		// A node that the leader does not hear is on probation too, but is not slow.
		if p.Name != n.Name || (p.Silent && p.Via == "") {
			continue
		}
		lag, roundTrip = fmt.Sprintf("%.0f ms", p.LagMS), fmt.Sprintf("%.0f ms", p.RoundTripMS)
		if p.Via != "" {
			notes = append(notes, "the leader reaches it through "+p.Via)
		}
		if p.Probation {
			notes = append(notes, "on probation for being slow")
		}
	}
	return []string{n.Name, n.Region, s.role(n.Name), lease, released, lag, roundTrip, n.Clock.bound(), n.Clock.wait(), strings.Join(notes, "; ")}
}

// addressNotes names the running members that a node fails to reach at an address which only its own file has.
func (s *Survey) addressNotes(n NodeStatus) (notes []string) {
	for _, p := range n.Peers {
		m, isMember := s.member(p.Name)
		if !isMember || p.Connected || s.node(p.Name).Error != "" {
			continue
		}
		if p.Address != "" && p.Address != m.Address {
			notes = append(notes, fmt.Sprintf("it cannot reach %s at %s, and the cluster has it at %s: check its cluster file", p.Name, p.Address, m.Address))
		}
	}
	return notes
}

func (s *Survey) role(name string) string {
	m, isMember := s.member(name)
	role := "reader"
	switch {
	case s.foremost == nil:
		return "-"
	case !isMember:
		return "no member"
	case name == s.Leader:
		role = "leader"
	case m.Voter:
		role = "voter"
	case m.Completes != "":
		role = "keeper"
	}
	if !m.Share.IsWhole() {
		role += " " + m.Share.String()
	}
	return role
}

// printTable aligns the columns of each run of rows between empty ones.
func printTable(w io.Writer, rows [][]string) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		if _, err := fmt.Fprintln(table, strings.Join(row, "\t")); err != nil {
			return err
		}
	}
	return table.Flush()
}
