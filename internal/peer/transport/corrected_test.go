package transport

import (
	"testing"

	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestAnAddressThatNeverAnsweredIsCorrectedByTheFile(t *testing.T) {
	const wrong = "127.0.0.1:1"
	for name, c := range map[string]struct {
		atStart book
		members []wire.Member
	}{
		"in a later file":        {atStart: book{}},
		"in the file at a start": {atStart: book{"b": wrong}},
		"in the log too":         {atStart: book{}, members: []wire.Member{{Node: "b", Address: wrong}}},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := start(t, "a", c.atStart, nil), start(t, "b", book{}, nil)
			a.SetNames(book{"b": wrong})
			a.SetMembers(c.members)
			a.SetNames(book{"b": b.address()})
			if got := a.Traffic()["b"].Address; got != b.address() {
				t.Fatalf("a still dials %s", got)
			}
			reach(t, a, b)
		})
	}
}

func TestAnAddressThatHasAnsweredIsKeptWhileItsNodeIsDown(t *testing.T) {
	a, b := pair(t)
	b.stop()
	await(t, "the end of the connections", func() bool { return !a.Traffic()["b"].Connected })
	a.SetNames(book{"b": "127.0.0.1:1"})
	reach(t, a, start(t, "b", book{"b": b.address()}, nil))
}
