package paxos

import (
	"slices"
	"testing"

	"github.com/perchdb/perch/internal/protocol/wire"
)

var entrySize = new(wire.Write).Size()

// logOf returns a log in round 1 that has received the given writes.
func logOf(seqs ...uint64) *Log {
	l := NewLog(wire.Ballot{Round: 1}, 0, 0, nil)
	receive(l, seqs...)
	return l
}

func receive(l *Log, seqs ...uint64) {
	for _, seq := range seqs {
		l.Receive(wire.Entry{Slot: l.Received() + 1, Write: wire.Write{Seq: seq}})
	}
}

func save(l *Log) {
	_, progress := l.Unsaved()
	l.Saved(progress)
}

type positions struct{ base, chosen, accepted, received, highest wire.Slot }

func wantLog(t *testing.T, l *Log, want positions, held ...uint64) {
	t.Helper()
	got := positions{l.Base(), l.Chosen(), l.Accepted(), l.Received(), l.Highest()}
	if entries := seqs(l.Slice(l.Base(), l.Highest(), 1<<20)); got != want || !slices.Equal(entries, held) {
		t.Fatalf("the log is at %+v with %v, want %+v with %v", got, entries, want, held)
	}
}

func TestOnlySavedEntriesAreAccepted(t *testing.T) {
	l := logOf(1, 2)
	entries, progress := l.Unsaved()
	receive(l, 3)
	wantLog(t, l, positions{received: 3, highest: 3}, 1, 2, 3)
	l.Saved(progress)
	wantLog(t, l, positions{accepted: 2, received: 3, highest: 3}, 1, 2, 3)
	if rest, _ := l.Unsaved(); len(entries) != 2 || len(rest) != 1 {
		t.Errorf("saved %v and then %v, want each entry once", seqs(entries), seqs(rest))
	}
}

func TestNewBallotOverwritesButNeverTruncates(t *testing.T) { // R6, R7
	l := logOf(1, 2, 3)
	save(l)
	l.Choose()
	l.Adopt(wire.Ballot{Round: 2})
	wantLog(t, l, positions{chosen: 1, accepted: 1, received: 1, highest: 3}, 1, 2, 3)
	receive(l, 20)
	wantLog(t, l, positions{chosen: 1, accepted: 1, received: 2, highest: 3}, 1, 20, 3)
	if fresh, left := l.At(2).Ballot.Round, l.At(3).Ballot.Round; fresh != 2 || left != 1 {
		t.Errorf("the slots are of rounds %d and %d, want 2 and 1", fresh, left)
	}
}

func TestSaveFromAnEarlierBallotIsNoVote(t *testing.T) {
	l := logOf(1)
	save(l)
	receive(l, 2)
	_, progress := l.Unsaved()
	l.Adopt(wire.Ballot{Round: 2})
	l.Saved(progress)
	wantLog(t, l, positions{highest: 2}, 1, 2)
	if l.Promised() {
		t.Error("the new ballot is promised before it is saved")
	}
	if save(l); !l.Promised() {
		t.Error("the new ballot is not promised once it is saved")
	}
}

func TestEntriesFromDiskAreLeftoversUnlessKnownChosen(t *testing.T) {
	entries := promised(first(0), 5, at(3, 6), at(2, 7)).Entries
	for known, received := range map[wire.Slot]wire.Slot{0: 5, 6: 6, 9: 7} {
		wantLog(t, NewLog(wire.Ballot{Round: 3}, 5, known, entries), positions{5, 5, received, received, 7}, 6, 7)
	}
}

func TestSkip(t *testing.T) {
	l := logOf(1, 2, 3)
	l.Skip(2)
	wantLog(t, l, positions{2, 2, 2, 3, 3}, 3)
	l.Skip(9)
	receive(l, 10)
	wantLog(t, l, positions{9, 9, 9, 10, 10}, 10)
}

func TestForgetKeepsWhatIsUnsaved(t *testing.T) {
	l := logOf(1, 2, 3, 4, 5)
	l.Adopt(wire.Ballot{Round: 2})
	receive(l, 1, 2, 3, 4, 5) // an overwritten entry's bytes must not count twice
	for range 4 {
		l.Choose()
	}
	l.Forget(4, 3, 5*entrySize)
	wantLog(t, l, positions{1, 4, 0, 5, 5}, 2, 3, 4, 5)
	l.Forget(4, 3, 3*entrySize)
	wantLog(t, l, positions{2, 4, 0, 5, 5}, 3, 4, 5)
	l.Forget(4, 0, 0)
	wantLog(t, l, positions{4, 4, 0, 5, 5}, 5)
}

func TestSliceIsABoundedCopy(t *testing.T) {
	l := logOf(1, 2, 3, 4)
	for limit, want := range map[int][]uint64{1: {2}, entrySize + 1: {2, 3}, 9 * entrySize: {2, 3, 4}} {
		got := l.Slice(1, 4, limit)
		if !slices.Equal(seqs(got), want) {
			t.Errorf("within %d bytes: %v, want %v", limit, seqs(got), want)
		}
		clear(got)
	}
	wantLog(t, l, positions{received: 4, highest: 4}, 1, 2, 3, 4)
}

func TestMisusePanics(t *testing.T) {
	for name, misuse := range map[string]func(*Log){
		"the same ballot again":    func(l *Log) { l.Adopt(l.Ballot()) },
		"a gap":                    func(l *Log) { l.Receive(wire.Entry{Slot: 4}) },
		"a slot twice in a ballot": func(l *Log) { l.Receive(wire.Entry{Slot: 2}) },
		"choosing a leftover":      func(l *Log) { l.Adopt(wire.Ballot{Round: 2}); l.Choose() },
		"a snapshot from behind":   func(l *Log) { l.Choose(); l.Skip(1) },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if recover() == nil {
					t.Error("it did not panic")
				}
			}()
			misuse(logOf(1, 2))
		})
	}
}
