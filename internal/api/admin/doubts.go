package admin

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/recovery"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A doubt is a sign that a voter's disk is old or wrong. Only the operator can know what that may cost.
type doubt struct {
	kind    doubtKind
	node    string
	process wire.Incarnation // of a stranger
}

type doubtKind uint8

const (
	cutLog   doubtKind = iota // the voter has found that its log lost writes
	stranger                  // a process ran under the voter's name, and its disk does not remember it
	rival                     // the node has another log, from a recovery that has a higher number than any of the voters knows, or went on from theirs
	backedUp                  // the node has found more of the log in the scheduled backups than any of the voters has
	disputed                  // the voter's data differs from another's, and a founder that is far behind may be given a copy of it
)

// doubts finds the signs that the disks of some voters are old.
func (s *Survey) doubts(voters []string) (doubts []doubt) {
	var logs []*recovery.Tail
	for _, n := range s.Nodes {
		if tail := s.node(n.Name).Recovery.Tail; tail != nil {
			logs = append(logs, tail)
		}
	}
	if node := s.witnessOfLaterLog(voters); node != "" {
		doubts = append(doubts, doubt{kind: backedUp, node: node})
	}
	latest := s.latestEra(voters)
	for _, log := range logs {
		differs := func(voter string) bool {
			tail := s.node(voter).Recovery.Tail
			return tail != nil && recovery.Compare(tail.Log, log.Log) == recovery.Differ
		}
		replaces := func(voter string) bool {
			tail := s.node(voter).Recovery.Tail
			return tail != nil && tail.IsReplacedBy(log) && !slices.Contains(voters, string(log.Of.Node))
		}
		if (log.Log.Era > latest && slices.ContainsFunc(voters, differs)) || slices.ContainsFunc(voters, replaces) {
			doubts = append(doubts, doubt{kind: rival, node: string(log.Of.Node)})
		}
	}
	for _, voter := range voters {
		n := s.node(voter)
		if n.Recovery.Tail == nil {
			continue
		}
		if n.Disputed {
			doubts = append(doubts, doubt{kind: disputed, node: voter})
		}
		if n.LogIsCut {
			doubts = append(doubts, doubt{kind: cutLog, node: voter})
		}
		for _, process := range recovery.Strangers(n.Recovery.Tail, n.history(), logs) {
			doubts = append(doubts, doubt{stranger, voter, process})
		}
	}
	return doubts
}

// witnessOfLaterLog returns a node that has seen the backups reach further than the logs of some voters, or "".
func (s *Survey) witnessOfLaterLog(voters []string) string {
	var highest wire.Slot
	for _, voter := range voters {
		highest = max(highest, s.node(voter).Highest)
	}
	for _, voter := range voters {
		if n := s.node(voter); n.BackedUp > highest && n.Era == s.latestEra(voters) {
			return voter
		}
	}
	return ""
}

func (n NodeStatus) history() machine.History {
	h := machine.History{Since: n.ProcessesSince}
	for _, name := range n.Processes {
		if number, err := strconv.ParseUint(name, 10, 64); err == nil {
			h.Processes = append(h.Processes, wire.Incarnation(number))
		}
	}
	return h
}

// describeDoubts returns nil if there are none.
func describeDoubts(doubts []doubt) error {
	nodes := map[doubtKind][]string{}
	for _, d := range doubts {
		nodes[d.kind] = append(nodes[d.kind], d.node)
	}
	var warnings []string
	if rivals := nodes[rival]; len(rivals) > 0 {
		warnings = append(warnings, "the log of "+strings.Join(rivals, ", ")+" is from another recovery, which may be the later one. "+
			"Answer yes only if you accept the loss of what that side wrote. Otherwise see perch backup folder")
	}
	if len(nodes[backedUp]) > 0 {
		warnings = append(warnings, "the scheduled backups have writes that none of these voters has, so their disks are old, and the cluster may be running elsewhere. "+
			"Find its voters, or see perch restore. Answer yes only if you accept the loss of those writes")
	}
	if cut := nodes[cutLog]; len(cut) > 0 {
		warnings = append(warnings, "the log of "+strings.Join(cut, ", ")+" has lost writes that were synced. "+
			"Start the other voters with their data if you can. Otherwise answer yes only if you accept that acknowledged writes may be lost")
	}
	if replaced := nodes[stranger]; len(replaced) > 0 {
		warnings = append(warnings, "another process has run under the name of "+strings.Join(slices.Compact(replaced), ", ")+", and that node's data folder does not remember it. "+
			"If it had another folder, the present one is an old copy: stop this node, and go on with the other. "+
			"Otherwise answer yes only once that process has ended for good, and if you accept the loss of writes that it saved")
	}
	if sides := nodes[disputed]; len(sides) > 0 {
		warnings = append(warnings, "the data of "+strings.Join(sides, ", ")+" differs from another voter's. A voter that is far behind takes a copy from the one with the longest log, "+
			"and clients are then served from that side. Answer yes only if you accept that. Otherwise see perch backup folder")
	}
	if len(warnings) == 0 {
		return nil
	}
	return errors.New(strings.Join(warnings, ". Also, "))
}

func processNames(incarnations []wire.Incarnation) (names []string) {
	for _, incarnation := range incarnations {
		names = append(names, strconv.FormatUint(uint64(incarnation), 10))
	}
	return names
}
