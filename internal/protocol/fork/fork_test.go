package fork

import (
	"slices"
	"testing"

	"github.com/perchdb/perch/internal/protocol/lease"
	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

// logOf returns a log with one slot for each author, under a version of the members.
func logOf(version uint64, authors ...wire.Author) Log {
	var runs lineage.Lineage
	for i, author := range authors {
		runs = runs.Extend(wire.Slot(i+1), author)
	}
	chosen := wire.ChosenLog{Through: wire.Slot(len(authors)), Lineage: runs, Milestones: runs}
	return Log{ChosenLog: chosen, View: roster.New(version, nil, nil)}
}

// A thief has told a process that was replaced that its log is no start of the cluster's. It names a slot that all have.
func TestAStopSparesALogThatHasWhatWasSigned(t *testing.T) {
	cluster := logOf(1, 1, 1, 2, 2)
	stop := &wire.Stop{Slot: 2, Digest: cluster.Digest(2), Signature: &wire.Signature{Version: 1, Slot: 4, Digest: cluster.Digest(4)}}
	if cluster.IsStoppedBy(stop) {
		t.Error("the cluster stops")
	}
	if !logOf(1, 1, 1, 3, 3).IsStoppedBy(stop) {
		t.Error("a log that lacks the signed slot goes on")
	}
}

func TestTheVersionShowsALackOnceTheDigestIsForgotten(t *testing.T) {
	var authors []wire.Author
	for author := range wire.Author(100) {
		authors = append(authors, author+1)
	}
	signed := &wire.Signature{Version: 2, Slot: 3, Digest: 7}
	if !logOf(1, authors...).Lacks(signed) || logOf(2, authors...).Lacks(signed) {
		t.Error("only the log with earlier members is proven to lack the signed change")
	}
}

// A node of 6106633 has dropped the first milestones.
func TestAnArchiveProvesNothingOfEarlierSlots(t *testing.T) {
	own := logOf(2, slices.Repeat([]wire.Author{1, 2}, 50)...)
	own.Archive = wire.Archive{Since: 10, Digests: []uint64{8}}
	if own.Lacks(&wire.Signature{Slot: 9, Digest: 7}) || !own.Lacks(&wire.Signature{Slot: 10, Digest: 7}) {
		t.Error("only the slot that the archive covers is proven to have no such change")
	}
}

func TestOnlyLaterMembersWithARenewedLeaseSupersede(t *testing.T) {
	own := logOf(0, 1, 2)
	for name, c := range map[string]struct {
		version uint64
		after   awake.Time
		stops   bool
	}{
		"later members":            {1, awake.Time(2 * lease.Longest), true},
		"the same members":         {0, awake.Time(2 * lease.Longest), false},
		"a lease that is leftover": {1, awake.Time(lease.Longest / 2), false},
	} {
		rival := NewRival(logOf(0, 1, 3).ChosenLog, 0)
		rival.Hear(&wire.Report{Seq: 1, Flags: wire.Leased, MembersVersion: c.version})
		if stops := rival.Supersedes(own, c.after) != nil; stops != c.stops {
			t.Errorf("%s: it stops: %t", name, stops)
		}
	}
}
