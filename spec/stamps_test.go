package spec

import (
	"fmt"
	"testing"
)

// stampScope bounds a search of stamps.pml.
type stampScope struct {
	writes, reads, keys int
	end, maxError       int
	kinds, again        bool
}

func (s stampScope) model() (file, defines string) {
	return "stamps.pml", fmt.Sprintf(
		"#define WRITES %d\n#define READS %d\n#define KEYS %d\n#define END %d\n#define MAX_ERROR %d\n#define KINDS %d\n#define AGAIN %d\n",
		s.writes, s.reads, s.keys, s.end, s.maxError, bit(s.kinds), bit(s.again))
}

var stampScopes = map[string]stampScope{
	"clocks": {writes: 2, reads: 1, keys: 1, end: 4, maxError: 2, kinds: true},
	"order":  {writes: 3, reads: 2, keys: 2, end: 1},
	"both":   {writes: 2, reads: 2, keys: 2, end: 2, maxError: 1},
	"again":  {writes: 2, reads: 2, keys: 2, end: 2, maxError: 1, again: true},
}

var largeStampScopes = map[string]stampScope{
	"both, of two kinds": {writes: 2, reads: 2, keys: 2, end: 2, maxError: 1, kinds: true},
	"three reads":        {writes: 3, reads: 3, keys: 2, end: 1},
}

func TestStampedReadsAreCurrentAndInOrder(t *testing.T) {
	t.Parallel()
	for name, s := range stampScopes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			prove(t, s)
		})
	}
}

func TestStampedReadsInLargeScopes(t *testing.T) {
	if !*long {
		t.Skip("run `go test ./spec -v -long -timeout 30m` for these")
	}
	for name, s := range largeStampScopes {
		t.Run(name, func(t *testing.T) { prove(t, s) })
	}
}

func TestEachClauseOfStampsIsNeeded(t *testing.T) {
	const stale, outOfOrder = "due[", "implied"
	t.Parallel()
	for _, c := range []struct{ rule, flaw, scope, assertion string }{
		{"R17", "IgnoreUntilMiddle", "clocks", stale},
		{"R17", "ReleaseAtMiddle", "clocks", stale},
		{"R17", "WordOfMiddle", "clocks", stale},
		{"R17", "NoWidening", "clocks", stale},
		{"R17", "TrustUnsynchronised", "clocks", stale},
		{"R17", "PutOffForEver", "again", stale},
		{"R17", "IgnoreWithoutBound", "clocks", stale},
		{"R17", "HeedOtherKind", "clocks", stale},
		{"R17", "ReleaseOtherKind", "clocks", stale},
		{"R9", "NoWaitForBound", "clocks", stale},
		{"R9", "IgnoreForEver", "clocks", stale},
		{"R9", "ShortWait", "clocks", stale},
		{"R5", "ReleaseOutOfOrder", "order", outOfOrder},
		{"R20", "TimeBeforeArrival", "order", stale},
		{"R20", "NoWaitForTicket", "order", stale},
		{"R20", "OldestMarkOnly", "order", stale},
		{"R20", "ApplyOutOfOrder", "order", outOfOrder},

		// A model in which every read waited for every mark would be safe too.
		{"probe", "NeverIgnored", "clocks", ""},
		{"probe", "NeverPassed", "order", "effectAt"},
	} {
		t.Run(c.rule+" "+c.flaw, func(t *testing.T) {
			t.Parallel()
			refute(t, stampScopes[c.scope], c.flaw, c.assertion)
		})
	}
}
