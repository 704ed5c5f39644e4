package fork

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

// sideWith returns a log with a milestone for each author, and a voter for each letter.
func sideWith(voters string, authors ...wire.Author) Log {
	var members []wire.Member
	for name := range strings.SplitSeq(voters, "") {
		members = append(members, wire.Member{Node: wire.NodeID(name), Voter: true})
	}
	l := logOf(0, authors...)
	l.View = roster.New(0, members, nil)
	return l
}

func verdictOf(stop *wire.Stop) string {
	switch {
	case stop == nil:
		return "goes on"
	case stop.Undecided != nil:
		return "undecided"
	}
	return "stops"
}

func TestTwoSidesThatServeReachOneVerdict(t *testing.T) {
	cluster := sideWith("abc", 1, 2)
	for name, c := range map[string]struct {
		other              Log
		ofCluster, ofOther string
	}{
		"no change":        {sideWith("a", 1), "goes on", "stops"},
		"a new voter":      {sideWith("ad", 1, 3), "goes on", "stops"},
		"a mirror image":   {sideWith("ade", 1, 3), "undecided", "undecided"},
		"only a new voter": {sideWith("d", 1, 3, 4), "undecided", "undecided"},
	} {
		own, theirs := cluster.Against(c.other.side()), c.other.Against(cluster.side())
		if verdictOf(own) != c.ofCluster || verdictOf(theirs) != c.ofOther {
			t.Errorf("%s: the cluster %s, and the other side %s", name, verdictOf(own), verdictOf(theirs))
		} else if own != nil && *own.Undecided != *theirs.Undecided {
			t.Errorf("%s: the sides name two forks, so a choice would settle only one", name)
		}
	}
}

// A process that is far behind may take its own last milestone for one that the cluster lacks.
func TestALogWithBothMilestonesIsOnNeitherSide(t *testing.T) {
	l := logOf(0, 1, 2)
	if l.IsStoppedBy(&wire.Stop{Undecided: &wire.Fork{Sides: [2]uint64{l.Digest(1), l.Digest(2)}}}) {
		t.Error("it stops")
	}
}

func TestAContestMustLast(t *testing.T) {
	var c Contest
	if c.Note(awake.Time(time.Hour)) || c.Note(awake.Time(2*time.Hour)) {
		t.Error("two instants make a contest")
	}
	for passed := time.Second; passed <= contestGrace+time.Second; passed += time.Second {
		if got := c.Note(awake.Time(2*time.Hour + passed)); got != (passed > contestGrace) {
			t.Errorf("after %v it has lasted too long: %t", passed, got)
		}
	}
}
