package gate

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestAReadStartsAfreshIfAnyKeyOfItsGroupChanges(t *testing.T) {
	g := New(func() wire.Time { return wire.Time{Mono: 1} }, 1<<16)
	g.Open(time.Hour, roster.Keys{{}})
	declared := [][]byte{[]byte("bull:q"), []byte("bull:")}
	undeclared := []byte("bull:job")
	looks := 0
	verdict := g.Try(g.clock(), declared, blind(func() {
		looks++
		if looks == 1 {
			g.Mark(1, [][]byte{undeclared}, Stamp{})
			g.Start(1)
			g.Finish(1)
		}
	}))
	if verdict != Answered || looks != 2 {
		t.Errorf("the verdict is %v after %d looks", verdict, looks)
	}
}

func TestAReadOfNoKeysNeedsAPermit(t *testing.T) {
	now := wire.Time{Mono: time.Second}
	g := New(func() wire.Time { return now }, 16)
	for _, c := range []struct {
		until time.Duration
		keys  roster.Keys
		want  Verdict
	}{
		{time.Hour, roster.Keys{{Start: "a"}}, Answered},
		{time.Second, roster.Keys{{}}, Refused},
		{time.Hour, nil, Refused}, // as while a flush is in flight
	} {
		g.Open(c.until, c.keys)
		if got := g.Try(now, nil, NoLook); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
		if got := g.Allows(now, nil); got != (c.want == Answered) {
			t.Errorf("%+v: allowed: %t", c, got)
		}
	}
}
