package paxos

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// at returns an entry, known by seq, that was accepted in the given round.
func at(round, seq uint64) wire.Entry {
	return wire.Entry{Ballot: wire.Ballot{Round: round}, Write: wire.Write{Seq: seq}}
}

func promised(from wire.Peer, after wire.Slot, entries ...wire.Entry) promise {
	entries = slices.Clone(entries)
	for i := range entries {
		entries[i].Slot = after + 1 + wire.Slot(i)
	}
	return promise{from, &wire.Promise{Flags: wire.WholeDisk, After: after, Entries: entries}}
}

func seqs(entries []wire.Entry) []uint64 {
	all := []uint64{}
	for _, e := range entries {
		all = append(all, e.Seq)
	}
	return all
}

// more marks a promise as the first part of a longer one.
func more(p promise) promise {
	p.More = true
	return p
}

func TestTail(t *testing.T) {
	const chosen = 10
	join, lateJoin, promote := at(1, 50), at(1, 51), at(1, 60)
	join.Join = &wire.Join{Peer: reborn(1), Replaces: first(1).Incarnation}
	lateJoin.Join = &wire.Join{Peer: reborn(1), Replaces: 77}
	promote.Members = &wire.MemberChange{Members: viewOf(4).Members}
	emptyDisk := promise{reborn(2), &wire.Promise{}}
	gapped := promised(first(1), 10, at(1, 1))
	gapped.Entries[0].Slot++

	for _, c := range []struct {
		name     string
		quorum   wire.Quorum
		promises []promise
		want     []uint64
		complete bool
	}{
		{name: "a minority", promises: []promise{promised(first(0), 10, at(1, 1))}},
		{name: "one voter twice", promises: []promise{promised(first(0), 10), promised(first(0), 10)}},
		{name: "a reader", promises: []promise{promised(first(0), 10), promised(first(3), 10)}},
		{name: "a voter that the owner has not caught up with", promises: []promise{promised(first(0), 10), promised(first(1), 11)}},
		{name: "a malformed promise", promises: []promise{promised(first(0), 10), gapped}},
		{"nothing to recover", wire.Joined, []promise{promised(first(0), 10), promised(first(1), 3)}, nil, true},
		{"the highest ballot in each slot", wire.Joined, []promise{
			promised(first(0), 10, at(3, 1), at(1, 9), at(1, 3)),
			promised(first(1), 10, at(2, 9), at(2, 2)),
		}, []uint64{1, 2, 3}, true},
		{"a promise that starts earlier", wire.Joined, []promise{
			promised(first(0), 10),
			promised(first(1), 8, at(1, 9), at(1, 9), at(1, 1)),
		}, []uint64{1}, true},
		{"a promise that is cut short", wire.Joined, []promise{
			promised(first(0), 10, at(1, 1), at(1, 9)), more(promised(first(1), 10, at(1, 1))),
		}, []uint64{1}, false},

		{"R13: a join in the tail ends the old incarnation's promise", wire.Joined, []promise{
			promised(first(0), 10, join, at(1, 9)), promised(first(1), 10),
		}, []uint64{50}, false},
		{"R13: the new one does not count before its join", wire.Joined, []promise{
			promised(first(0), 10, join), promised(reborn(1), 10, join),
		}, nil, false},
		{"R13: the others know what was chosen after the join", wire.Joined, []promise{
			promised(first(0), 10, join), promised(first(1), 10), promised(first(2), 10, join, at(1, 1)),
		}, []uint64{50, 1}, true},
		{"R13: a join with no effect", wire.Joined, []promise{
			promised(first(0), 10, lateJoin), promised(first(1), 10),
		}, []uint64{51}, true},
		{"R13: a join that was overwritten", wire.Joined, []promise{
			promised(first(0), 10, join), promised(first(1), 10, at(2, 1)),
		}, []uint64{1}, true},

		{"R14: a bare majority of disks", wire.Disks, []promise{
			promised(reborn(0), 10), promised(reborn(1), 10), emptyDisk,
		}, nil, false},
		{"R14: an old disk is outvoted", wire.Disks, []promise{
			promised(reborn(0), 2), promised(reborn(1), 10), promised(reborn(2), 10, at(1, 1)),
		}, []uint64{1}, true},
		{"R15: a new voter raises the majority", wire.Joined, []promise{
			promised(first(0), 10, promote, at(1, 9)), promised(first(1), 10),
		}, []uint64{60}, false},
		{"R15: and counts toward it", wire.Joined, []promise{
			promised(first(0), 10, promote), promised(first(1), 10), promised(first(3), 10, promote, at(1, 1)),
		}, []uint64{60, 1}, true},
	} {
		var r Recovery
		var present []diskVote
		for _, p := range c.promises {
			r.Add(p.from, p.Promise)
			present = append(present, diskVote{From: p.from, Whole: p.Flags.Has(wire.WholeDisk)})
		}
		if c.quorum == wire.Disks {
			r.Roll = rollOf(present...)
		}
		tail, complete := r.Tail(viewOf(3), nil, chosen)
		if complete != c.complete || !slices.Equal(seqs(tail), c.want) {
			t.Errorf("%s: got %v, %v; want %v, %v", c.name, seqs(tail), complete, c.want, c.complete)
		}
	}
}

// Each ballot gets the promises of a random majority, and then reaches each voter
// with a random part of what it proposes.
func TestLaterBallotsKeepWhatWasChosen(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		view := viewOf(rapid.SampledFrom([]int{3, 5}).Draw(t, "voters"))
		logs := map[wire.Peer]*Log{}
		for _, voter := range view.Voters {
			logs[voter] = NewLog(wire.Ballot{}, 0, 0, nil)
		}
		var chosen []uint64
		for round := uint64(1); round <= 8; round++ {
			var r Recovery
			quorum := rapid.Permutation(view.Voters).Draw(t, "order")[:view.Majority()]
			for _, voter := range quorum {
				l := logs[voter]
				l.Adopt(wire.Ballot{Round: round})
				r.Add(voter, &wire.Promise{Entries: l.Slice(0, l.Highest(), 1<<20)})
			}
			tail, ok := r.Tail(view, nil, 0)
			if got := seqs(tail); !ok || len(got) < len(chosen) || !slices.Equal(got[:len(chosen)], chosen) {
				t.Fatalf("round %d recovered %v, %v; but %v was chosen", round, got, ok, chosen)
			}
			tail = append(tail, wire.Entry{Slot: wire.Slot(len(tail) + 1), Write: wire.Write{Seq: round}})

			var votes []Vote
			for _, voter := range quorum {
				l := logs[voter]
				for _, e := range tail[:len(tail)-rapid.IntRange(0, len(tail)).Draw(t, "lost")] {
					l.Receive(e)
				}
				save(l)
				votes = append(votes, Vote{From: voter, Slot: l.Accepted()})
			}
			if decided := int(Decided(view, votes)); decided > len(chosen) {
				chosen = seqs(tail[:decided])
			}
		}
	})
}

// One disk has the addition of a member in its tail.
func TestAPromiseThatPassesOverANodeEndsAtAChangeOfMembers(t *testing.T) {
	view := viewOf(3)
	add := at(1, 1)
	add.Members = &wire.MemberChange{Base: view.Version, Members: append(slices.Clone(view.Members), wire.Member{Node: "new"})}
	for _, before := range []uint64{0, view.Version + 1} {
		var r Recovery
		var votes []diskVote
		for n := range 3 {
			votes = append(votes, diskVote{From: reborn(n), Whole: true})
		}
		r.Roll = rollOf(votes...)
		doubting := promised(reborn(0), 10)
		doubting.Before = before
		for _, p := range []promise{doubting, promised(reborn(1), 10), promised(reborn(2), 10, add)} {
			r.Add(p.from, p.Promise)
		}
		tail, complete := r.Tail(view, nil, 10)
		if len(tail) != 1 || complete != (before == 0) {
			t.Errorf("with Before at %d, the tail has %d entries, and complete is %t", before, len(tail), complete)
		}
	}
}

func TestAnOwnerKeepsOneCopyOfEachCommand(t *testing.T) {
	with := func(command string) wire.Entry { return wire.Entry{Write: wire.Write{Command: []byte(command)}} }
	a, b := promised(first(0), 0, with("one"), with("two"), with("six")), promised(first(1), 1, with("two"), with("ten"), with("end"))
	var r Recovery
	r.Add(a.from, a.Promise)
	r.Add(b.from, b.Promise)
	if &b.Entries[0].Command[0] != &a.Entries[1].Command[0] || string(b.Entries[1].Command) != "ten" {
		t.Errorf("the second promise has a copy of its own, or has changed: %v", b.Entries)
	}
}
