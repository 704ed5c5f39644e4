package node_test

import (
	"os"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/data/store"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestABackupFromFoldersSaysIfItMayLackAcknowledgedWrites(t *testing.T) {
	c := formed(t, "a", "b", "c")
	c.agree("key", "a", "b", "c")
	c.terminate("c")
	c.kill("a", "b")

	// The folder of c becomes that of a voter which was emptied, and has taken a snapshot but not yet joined.
	s, err := store.Open(c.path("c"), store.Options{Cluster: c.file.Name, Node: "c", Memory: 16 << 20})
	c.check(err)
	vote := s.Boot().Vote
	vote.Whole = false
	c.check(s.SaveLog([]*machine.Save{{Vote: &vote}}))
	c.check(s.Close())

	backUp := func(first, second string) string {
		return c.mustOffline("backup", "folder", c.path(first), c.path(second), c.path(first+second))
	}
	if out := backUp("a", "b"); strings.Contains(out, "may lack") {
		t.Errorf("two whole folders of three are enough, but it says: %s", out)
	}
	out := backUp("a", "c")
	c.contains(out, c.path("c")+" does not show that its node had caught up")
	c.contains(out, "needs the whole folders of 2 of the 3 voters, and it has 1")

	// The node may have voted on with other data since.
	c.check(os.Rename(c.path("b/data"), c.path("damaged")))
	c.contains(backUp("a", "damaged"), "needs the whole folders of 2 of the 3 voters, and it has 1")
}

func TestABackupFromFoldersCountsTheVotersThatOnlyTheLogHas(t *testing.T) {
	c := formed(t, "a")
	c.agree("key", "a")
	c.terminate("a")
	s, err := store.Open(c.path("a"), store.Options{Cluster: c.file.Name, Node: "a", Memory: 16 << 20})
	c.check(err)
	boot := s.Boot()
	saved := boot.Checkpoint
	members := append(saved.Members, wire.Member{Node: "b", Voter: true}, wire.Member{Node: "c", Voter: true})
	grown := wire.Entry{Slot: saved.Slot + wire.Slot(len(boot.Entries)) + 1, Ballot: saved.Ballot}
	grown.Members = &wire.MemberChange{Members: members}
	c.check(s.SaveLog([]*machine.Save{{Entries: []wire.Entry{grown}}}))
	c.check(s.Close())
	c.contains(c.mustOffline("backup", "folder", c.path("a"), c.path("file")), "2 of the 3 voters, and it has 1")
}
