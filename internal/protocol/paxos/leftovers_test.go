package paxos

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// With good disks, voiding loses nothing. Most ballots here begin an era, and each reaches every voter
// with a random part of what it proposes, whether or not that voter's promise counted.
func TestVoidingKeepsWhatWasChosen(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		view := viewOf(rapid.SampledFrom([]int{3, 5}).Draw(t, "voters"))
		logs := map[wire.Peer]*Log{}
		for _, voter := range view.Voters {
			logs[voter] = NewLog(wire.Ballot{}, 0, 0, nil)
		}
		var chosen []uint64
		var ballot wire.Ballot
		for ballot.Round = 1; ballot.Round <= 10; ballot.Round++ {
			ballot.Era += wire.Era(rapid.IntRange(0, 3).Draw(t, "era"))
			var r Recovery
			for i, voter := range rapid.Permutation(view.Voters).Draw(t, "order") {
				l := logs[voter]
				l.Adopt(ballot)
				if i < view.Majority() {
					r.Add(voter, &wire.Promise{Ballot: ballot, Entries: l.Slice(0, l.Highest(), 1<<20)})
				}
			}
			tail, ok := r.Tail(view, nil, 0)
			if got := seqs(tail); !ok || len(got) < len(chosen) || !slices.Equal(got[:len(chosen)], chosen) {
				t.Fatalf("%v recovered %v, %v; but %v was chosen", ballot, got, ok, chosen)
			}
			for range 3 {
				tail = append(tail, wire.Entry{Slot: wire.Slot(len(tail) + 1), Author: wire.Author(ballot.Round), Write: wire.Write{Seq: ballot.Round}})
			}

			var votes []Vote
			for _, voter := range view.Voters {
				l := logs[voter]
				for _, e := range tail[:rapid.IntRange(0, len(tail)).Draw(t, "reached")] {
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

// A failed recovery's plan has replaced the start of a tail, and voided the rest. A later era parts within that plan.
func TestLeftoversBeforeVoidSlotsAreVoidedToo(t *testing.T) {
	failed := wire.Ballot{Era: 1, Round: 2}
	l := NewLog(wire.Ballot{Era: 2, Round: 2}, 0, 0, []wire.Entry{
		{Slot: 1, Author: 7, Ballot: failed},
		{Slot: 2, Author: 7, Ballot: failed},
		{Slot: 3, Author: 5, Ballot: void},
	})
	l.Overrule(&wire.Entry{Slot: 1, Author: 9})
	if !IsVoid(l.At(2)) {
		t.Error("a slot that was made for another log still counts")
	}
}
