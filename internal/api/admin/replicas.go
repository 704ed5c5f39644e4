package admin

import (
	"fmt"
	"strings"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/config"
)

// A muster says which nodes of each replica are running (R37).
type muster struct {
	*roster.View
	isRunning func(name string) bool
}

// viewOf returns members as package roster has them, with no incarnations.
func viewOf(members []Member) *roster.View {
	var all []wire.Member
	for _, m := range members {
		all = append(all, m.wire())
	}
	return roster.New(0, all, roster.Default())
}

func (s *Survey) muster() muster { return muster{viewOf(s.Members), s.hasJoined} }

func (v View) muster() muster { return muster{viewOf(describeMembership(v.Replica)), v.hasJoined} }

func (m muster) runs(member wire.Member) bool { return m.isRunning(string(member.Node)) }

// fewestCopies is Copies for the bin that has the fewest.
func (m muster) fewestCopies() int {
	fewest := len(m.Voters)
	for _, bin := range share.Edges(roster.SharesOf(m.Members)) {
		fewest = min(fewest, m.Copies(bin, m.runs))
	}
	return fewest
}

// downKeepers returns those whose voters run. Where the voter is down too, that is the news.
func (m muster) downKeepers() (keepers []wire.Member) {
	for _, member := range m.Members {
		if member.Completes != "" && m.isRunning(string(member.Completes)) && !m.isRunning(string(member.Node)) {
			keepers = append(keepers, member)
		}
	}
	return keepers
}

// shortages say which keys are on too few replicas, and which replicas lack a share, the worst first.
func (m muster) shortages() (warnings []string) {
	if !m.IsSplit() {
		return nil
	}
	if fewest := m.fewestCopies(); fewest < m.Majority() {
		var needed []string
		for _, member := range m.Members {
			if roster.ReplicaOf(member) != "" && !m.runs(member) && m.IsShort(member.Share, m.runs) {
				needed = append(needed, fmt.Sprintf("%s (%v)", member.Node, member.Share))
			}
		}
		warnings = append(warnings, fmt.Sprintf("only %d of %d replicas have some keys on a running node, so the voters trim no log, and will fill their disks: "+
			"have %s running and caught up, and empty no folder meanwhile", fewest, len(m.Voters), strings.Join(needed, ", ")))
	}
	for _, k := range m.downKeepers() {
		warnings = append(warnings, fmt.Sprintf("the replica of %s counts as failed without its keeper %s: start that, with an empty folder if its data is gone; "+
			"or have a spare reader with the share %q in %s, and run perch member remove %[2]s", k.Completes, k.Node, k.Share, k.Region))
	}
	return warnings
}

func (s *Survey) checkSpare(member Member) error {
	m := s.muster()
	return m.CheckSpare(member.wire(), m.runs)
}

// howToRebuild says how a node comes to store the share that a file gives it.
func (s *Survey) howToRebuild(n config.Node) string {
	const rebuild = "stop it, empty its folder and start it with this file"
	m, _ := s.member(n.Name)
	voter := roster.ReplicaOf(m.wire())
	if err := s.checkSpare(m); err != nil {
		return "do not empty its folder yet, since " + err.Error()
	}
	if voter == "" {
		return "to change that, " + rebuild
	}
	if len(s.voters()) < 3 && (m.Voter || s.node(n.Name).Share != share.None) {
		return "with under three voters its data cannot be spared, so add a node with that share and remove this one, or restore a backup with this file"
	}
	members := viewOf(s.Members).WithShare(wire.NodeID(n.Name), n.Share, func(spare wire.Member) bool { return s.hasJoined(string(spare.Node)) })
	if err := roster.CheckComplete(members, voter); err != nil {
		return "do not empty its folder yet, since " + err.Error()
	}
	return fmt.Sprintf("once perch status --can-stop %s agrees, %s", n.Name, rebuild)
}

// rows has one for each replica.
func (m muster) rows() [][]string {
	rows := [][]string{{"REPLICA", "NODES"}}
	for _, voter := range m.Voters {
		var nodes []string
		for _, member := range m.Replica(voter.Node) {
			text := fmt.Sprint(member.Node, " ", member.Share)
			if !m.isRunning(string(member.Node)) {
				text += " (not running)"
			}
			nodes = append(nodes, text)
		}
		rows = append(rows, []string{string(voter.Node), strings.Join(nodes, ", ")})
	}
	return rows
}

func (s scrape) replicas(v View) {
	if m := v.muster(); m.IsSplit() {
		s.gauge("share_replicas", "The fewest replicas that have any key on running nodes, if voters have shares.", float64(m.fewestCopies()))
		s.gauge("keepers_down", "The keepers that running voters lack.", float64(len(m.downKeepers())))
		s.gauge("unsafe_slots", "The chosen slots that a voter with a share may not trim, since too few keepers have them.", float64(v.Replica.Chosen-v.Replica.Safe))
	}
}
