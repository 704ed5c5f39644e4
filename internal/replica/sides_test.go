package replica

import (
	"errors"
	"slices"
	"testing"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// The ballots of the letters in a test's logs. Those of r and s begin two eras of earlier releases that keep two slots.
var letters = map[rune]wire.Ballot{
	'a': {Round: 1},
	'r': {Round: 2, Era: 1<<48 | 12, Kept: 2},
	's': {Round: 2, Era: 2<<48 | 22, Kept: 2},
}

// diskOf returns a disk that has promised a letter's ballot, and has a slot for each letter of its logs.
func diskOf(promised rune, saved, unsaved string) machine.Boot {
	boot := machine.Boot{Vote: wire.Vote{Promised: letters[promised]}, Checkpoint: &wire.Checkpoint{Cluster: 1, Slot: wire.Slot(len(saved))}}
	for i, letter := range saved + unsaved {
		e := wire.Entry{Slot: wire.Slot(i + 1), Ballot: letters[letter], Author: lineage.AuthorOf(letters[letter])}
		if i < len(saved) {
			boot.Checkpoint.Lineage = lineage.Lineage(boot.Checkpoint.Lineage).Extend(e.Slot, e.Author)
		} else {
			boot.Entries = append(boot.Entries, e)
		}
	}
	return boot
}

// withoutAuthors returns a disk as a release that kept no authors left it.
func withoutAuthors(boot machine.Boot) machine.Boot {
	boot.Checkpoint.Lineage = nil
	for i := range boot.Entries {
		boot.Entries[i].Author = 0
	}
	return boot
}

func TestMergeTakesNoLeftoversOfALostLog(t *testing.T) {
	_, merged, err := Merge([]machine.Boot{diskOf('a', "aa", "aaaaa"), diskOf('r', "aar", "r")})
	if err != nil || merged.Checkpoint.Slot != 3 || len(merged.Entries) != 1 {
		t.Errorf("got %+v, %v", merged, err)
	}
}

func TestMergeNamesTheLatestSide(t *testing.T) {
	tried := diskOf('s', "aaaa", "")
	tried.Vote.Promised.Kept = 4
	logged := diskOf('r', "aa", "r")
	logged.Vote.Chosen = 3
	stopped := diskOf('r', "aar", "")
	stopped.Findings.Stop = &wire.Stop{}
	for name, c := range map[string]struct {
		disks  []machine.Boot
		latest []int
	}{
		"the shorter log is later":     {[]machine.Boot{diskOf('a', "aaaaa", ""), diskOf('r', "aar", ""), diskOf('a', "a", "")}, []int{1, 2}},
		"a side that has stopped":      {[]machine.Boot{diskOf('a', "aaaaa", ""), stopped}, []int{0}},
		"only the log shows the era":   {[]machine.Boot{diskOf('a', "aaaaa", ""), logged}, []int{1}},
		"a failed recovery is no side": {[]machine.Boot{diskOf('r', "aar", ""), tried}, []int{0}},
		"two recoveries have written":  {[]machine.Boot{diskOf('r', "aarrr", ""), diskOf('s', "aas", "")}, nil},
		"the same, without authors":    {[]machine.Boot{withoutAuthors(diskOf('r', "aarrr", "")), withoutAuthors(diskOf('s', "aas", ""))}, nil},
		"its new era is only logged":   {[]machine.Boot{withoutAuthors(diskOf('a', "aaaaa", "")), withoutAuthors(diskOf('r', "aa", "rr"))}, []int{1}},
		"its lost log is only logged":  {[]machine.Boot{withoutAuthors(diskOf('a', "aa", "aaa")), withoutAuthors(diskOf('r', "aar", ""))}, []int{1}},
		"both are only logged":         {[]machine.Boot{withoutAuthors(diskOf('a', "aa", "aaa")), withoutAuthors(diskOf('r', "aa", "r"))}, []int{1}},
		"an earlier release":           {[]machine.Boot{withoutAuthors(diskOf('a', "aaaaa", "")), withoutAuthors(diskOf('r', "aaar", ""))}, []int{1}},
	} {
		_, _, err := Merge(c.disks)
		if sides, ok := errors.AsType[*SidesError](err); !ok || !slices.Equal(sides.Latest, c.latest) {
			t.Errorf("%s: got %#v, want the side %v", name, err, c.latest)
		}
	}
}

// The first release was stopped just after a recovery, before it had left the recovery's own ballot.
func TestMergeSeesWritesUnderAForcedBallot(t *testing.T) {
	forced := letters['r']
	forced.Quorum = wire.Disks + 1 // as a recovery's ballot had
	recovered := func(writes ...wire.Write) machine.Boot {
		boot := withoutAuthors(diskOf('r', "aa", ""))
		boot.Vote.Promised = forced
		for i, w := range writes {
			boot.Entries = append(boot.Entries, wire.Entry{Slot: wire.Slot(3 + i), Ballot: forced, Write: w})
		}
		return boot
	}
	join := wire.Write{Join: &wire.Join{Peer: wire.Peer{Node: "a", Incarnation: 7}}}
	write := wire.Write{Origin: 7, Seq: 1, Command: []byte("acknowledged")}

	_, _, err := Merge([]machine.Boot{withoutAuthors(diskOf('a', "aaaaa", "")), recovered(join, write)})
	if sides, ok := errors.AsType[*SidesError](err); !ok || !slices.Equal(sides.Latest, []int{1}) {
		t.Errorf("a recovery that took a write: got %#v", err)
	}
	if _, _, err := Merge([]machine.Boot{withoutAuthors(diskOf('a', "aaaaa", "")), recovered(join)}); err != nil {
		t.Errorf("a recovery that failed: %v", err)
	}
}

// The recovery had an old disk, put a no-op in the slot of an acknowledged write, and failed.
func TestMergeRescuesWhatAnEarlierReleasesRecoveryMissed(t *testing.T) {
	holder := diskOf('a', "aa", "a")
	holder.Entries[0].Write = wire.Write{Origin: 7, Seq: 1, Command: []byte("acknowledged")}
	_, merged, err := Merge([]machine.Boot{holder, diskOf('r', "aa", "r")})
	if err != nil || len(merged.Entries) != 2 || string(merged.Entries[1].Command) != "acknowledged" {
		t.Errorf("got %+v, %v", merged.Entries, err)
	}
}

// An old disk went on alone after slot 2, and began a ballot at each of many restarts.
func TestMergeRefusesLogsThatAreTooFarApartToCompare(t *testing.T) {
	alone := diskOf('a', "aa", "")
	for round := range uint64(100) {
		c := alone.Checkpoint
		c.Slot++
		c.Lineage = lineage.Lineage(c.Lineage).Extend(c.Slot, lineage.AuthorOf(wire.Ballot{Round: 10 + round}))
	}
	_, _, err := Merge([]machine.Boot{alone, diskOf('a', "aaaa", ""), diskOf('a', "aaaa", "")})
	if sides, ok := errors.AsType[*SidesError](err); !ok || len(sides.Latest) > 0 {
		t.Errorf("got %#v, want a refusal that names no side", err)
	}
}
