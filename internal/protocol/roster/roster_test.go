package roster

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/perchdb/perch/internal/protocol/wire"
)

var (
	members = []wire.Member{
		{Node: "c", Region: "eu", Voter: true, Incarnation: 3},
		{Node: "a", Region: "us", Voter: true, Incarnation: 1},
		{Node: "r", Region: "us", Incarnation: 4},
		{Node: "b", Region: "ap", Voter: true, Incarnation: 2},
	}

	// Spans begin and end at bounds. The probes are at, just past and between them.
	bounds = []string{"", "b", "b\x00", "d", "f", "\xff"}
	probes = append([]string{"\x00", "a", "b\x00\x00", "c", "d\x00", "e", "z", "\xff\xff"}, bounds...)

	anySpan = rapid.Custom(func(t *rapid.T) Span {
		return Span{rapid.SampledFrom(bounds).Draw(t, "start"), rapid.SampledFrom(bounds).Draw(t, "end")}
	})
	anyChange = rapid.Custom(func(t *rapid.T) *wire.RosterChange {
		s := anySpan.Draw(t, "span")
		names := rapid.SampledFrom([]string{wire.Everyone, "a", "b", "r", "us", "eu"})
		return &wire.RosterChange{
			Start: s.Start, End: s.End, Responders: rapid.SliceOfN(names, 0, 3).Draw(t, "responders"),
			Pinned: rapid.Bool().Draw(t, "pinned"), Planned: rapid.Bool().Draw(t, "planned"),
		}
	})
)

func within(key, start, end string) bool { return start <= key && (end == "" || key < end) }

// naive is a roster that keeps the last change to each probe.
type naive map[string]*wire.RosterChange

func newNaive() naive {
	n := naive{}
	for _, key := range probes {
		n[key] = &wire.RosterChange{Responders: []string{wire.Everyone}}
	}
	return n
}

// apply returns all the names that the changed keys had before or have now, and
// whether there were any such keys.
func (n naive) apply(c *wire.RosterChange) (names []string, changed bool) {
	keys := slices.DeleteFunc(slices.Clone(probes), func(key string) bool { return !within(key, c.Start, c.End) })
	if c.Planned && slices.ContainsFunc(keys, func(key string) bool { return n[key].Pinned }) {
		return nil, false
	}
	for _, key := range keys {
		names = slices.Concat(names, n[key].Responders, c.Responders)
		n[key] = c
	}
	return names, len(keys) > 0
}

// nodes expands names by hand.
func nodes(names []string) (all []wire.NodeID) {
	meaning := map[string][]wire.NodeID{
		wire.Everyone: {"a", "b", "c", "r"}, "us": {"a", "r"}, "eu": {"c"}, "a": {"a"}, "b": {"b"}, "r": {"r"},
	}
	for _, name := range names {
		all = append(all, meaning[name]...)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

func (n naive) check(t *rapid.T, v *View) {
	for key, c := range n {
		want := nodes(c.Responders)
		if got := v.Audience([]byte(key)).Responders; !slices.Equal(got, want) {
			t.Fatalf("the audience of %q is %v, want %v", key, got, want)
		}
		for _, m := range members {
			responds := slices.Contains(want, m.Node)
			if v.Coverage(m).Contains([]byte(key)) != responds || v.Audience([]byte(key)).Includes(m.Node) != responds {
				t.Fatalf("%s responds for %q: want %v in both its coverage and the audience", m.Node, key, responds)
			}
		}
	}
	for _, m := range members {
		checkApart(t, v.Coverage(m))
	}
}

func checkRanges(t *rapid.T, ranges []wire.Range) {
	if ranges[0].Start != "" {
		t.Fatalf("the first range starts at %q", ranges[0].Start)
	}
	for i, r := range ranges[1:] {
		if last := ranges[i]; last.Start >= r.Start || (last.Pinned == r.Pinned && slices.Equal(last.Responders, r.Responders)) {
			t.Fatalf("%+v must not follow %+v", r, last)
		}
	}
}

func checkApart(t *rapid.T, k Keys) {
	for i, s := range k {
		if s.empty() || (i > 0 && (k[i-1].End == "" || k[i-1].End >= s.Start)) {
			t.Fatalf("spans are empty, touching or out of order: %q", k)
		}
	}
}

func TestRosterChangesMatchANaiveRoster(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		view, model := New(0, members, Default()), newNaive()
		for _, c := range rapid.SliceOfN(anyChange, 1, 12).Draw(t, "changes") {
			before, ranges := view, slices.Clone(view.Ranges)
			view = view.WithRoster(c)
			names, changed := model.apply(c)
			if changed != (view != before) {
				t.Fatalf("%+v: want changed = %v", c, changed)
			}
			if got := before.ChangeAudience(c).Responders; changed && !slices.Equal(got, nodes(names)) { // R8
				t.Fatalf("%+v: the audience is %v, want %v", c, got, nodes(names))
			}
			if !reflect.DeepEqual(before.Ranges, ranges) {
				t.Fatalf("%+v altered the view before it", c)
			}
			checkRanges(t, view.Ranges)
			model.check(t, view)
		}
	})
}

func TestWithoutRemovesExactlyTheCut(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keys, gone := Keys{{}}, map[string]bool{}
		for _, cut := range rapid.SliceOfN(anySpan, 1, 5).Draw(t, "cuts") {
			shared, was := keys, slices.Clone(keys)
			keys = keys.Without(cut)
			if !slices.Equal(shared, was) {
				t.Fatal("Without altered a set that readers may be using")
			}
			checkApart(t, keys)
			for _, key := range probes {
				gone[key] = gone[key] || within(key, cut.Start, cut.End)
				if keys.Contains([]byte(key)) == gone[key] {
					t.Fatalf("%q: want Contains(%q) = %v", keys, key, !gone[key])
				}
			}
		}
	})
}

func TestIntervalIsTheKeysWithThePrefix(t *testing.T) {
	text := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', 'b', 0xfe, 0xff}), 0, 3)
	rapid.Check(t, func(t *rapid.T) {
		prefix := string(text.Draw(t, "prefix"))
		start, end := Interval(prefix)
		for _, key := range rapid.SliceOfN(text, 20, 20).Draw(t, "keys") {
			if want := strings.HasPrefix(string(key), prefix); (Span{start, end}).Contains(key) != want {
				t.Fatalf("[%q, %q): want Contains(%q) = %v", start, end, key, want)
			}
		}
	})
}

// The tracker keeps a queue for each audience, by its address.
func TestEqualAudiencesAreShared(t *testing.T) {
	v := New(0, members, Default()).
		WithRoster(&wire.RosterChange{Start: "b", End: "c", Responders: []string{"eu", "a"}}).
		WithRoster(&wire.RosterChange{Start: "x", Responders: []string{"a", "eu", "a"}})
	if v.Audience([]byte("b")) != v.Audience([]byte("x")) || v.Audience([]byte("a")) != v.Everyone() {
		t.Error("equal audiences are not shared")
	}
	if nobody := v.Nobody(); len(nobody.Responders) != 0 || len(nobody.Voters) != 3 {
		t.Errorf("Nobody = %+v, want all voters and no responders", nobody)
	}
}

func peer(node wire.NodeID, incarnation wire.Incarnation) wire.Peer {
	return wire.Peer{Node: node, Incarnation: incarnation}
}

func TestWithMembership(t *testing.T) {
	view := New(7, members, Default())
	founders := []wire.Peer{peer("a", 1), peer("b", 2), peer("c", 3)}
	join := func(p wire.Peer, replaces wire.Incarnation) wire.Write {
		return wire.Write{Join: &wire.Join{Peer: p, Replaces: replaces}}
	}
	change := func(base uint64, members ...wire.Member) wire.Write {
		return wire.Write{Members: &wire.MemberChange{Base: base, Members: members}}
	}
	stale := wire.Member{Node: "a", Voter: true, Incarnation: 99}
	for _, c := range []struct {
		name    string
		write   wire.Write
		version uint64
		voters  []wire.Peer // nil if the write has no effect
	}{
		{name: "a command", write: wire.Write{Command: []byte("x")}},
		{"a join", join(peer("b", 20), 2), 7, []wire.Peer{peer("a", 1), peer("b", 20), peer("c", 3)}},
		{"a reader's join", join(peer("r", 40), 4), 7, founders},
		{name: "a late copy of a join", write: join(peer("b", 20), 19)},
		{name: "a stranger's join", write: join(peer("bb", 20), 3)},
		{"members that stay keep their incarnations", change(7, wire.Member{Node: "r", Voter: true}, stale), 8, []wire.Peer{peer("a", 1), peer("r", 4)}},
		{"a new member has yet to join", change(7, wire.Member{Node: "n", Voter: true, Incarnation: 5}), 8, []wire.Peer{peer("n", 0)}},
		{name: "a change to another version", write: change(6, stale)},
		{name: "a change that leaves no voter", write: change(7, wire.Member{Node: "r"})},
	} {
		t.Run(c.name, func(t *testing.T) {
			got := view.WithMembership(&c.write)
			if (got == view) != (c.voters == nil) {
				t.Fatalf("returned the same view: %v", got == view)
			}
			if c.voters != nil && (got.Version != c.version || !slices.Equal(got.Voters, c.voters) || !slices.Equal(got.Audience(nil).Voters, c.voters)) {
				t.Errorf("version %d with voters %v, want %d with %v", got.Version, got.Voters, c.version, c.voters)
			}
			if !reflect.DeepEqual(view, New(7, members, Default())) {
				t.Error("the view before it was altered")
			}
		})
	}
}

// BenchmarkContains is what a roster in many pieces adds to a read.
func BenchmarkContains(b *testing.B) {
	for _, spans := range []int{1, 5, 128} {
		var keys Keys
		for i := range spans {
			start, end := Interval(fmt.Sprintf("game:%03d:euw:", i))
			keys = append(keys, Span{start, end})
		}
		key := []byte(keys[spans/3].Start + "1234567")
		b.Run(fmt.Sprint(spans), func(b *testing.B) {
			for b.Loop() {
				keys.Contains(key)
			}
		})
	}
}

func TestAPlanCannotChangeABudget(t *testing.T) {
	const budget = 200 * time.Millisecond
	v := New(1, nil, Default()).WithRoster(&wire.RosterChange{Start: "b", End: "d", Responders: []string{wire.Everyone}, Budget: budget})
	if len(v.Ranges) != 3 {
		t.Fatalf("a strict range was merged with its neighbours: %v", v.Ranges)
	}
	for change, works := range map[*wire.RosterChange]bool{
		{Start: "b", End: "c"}:                 false, // planned before the operator's order
		{Start: "c", End: "e", Budget: budget}: false,
		{Start: "b", End: "c", Budget: budget}: true,
		{Start: "d", End: "e"}:                 true,
	} {
		change.Responders, change.Planned = []string{"euw"}, true
		if got := v.WithRoster(change) != v; got != works {
			t.Errorf("%+v took effect: %v", *change, got)
		}
	}
}
