package recovery

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/paxos"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func peer(name string) wire.Peer {
	return wire.Peer{Node: wire.NodeID(name), Incarnation: wire.Incarnation(name[0])}
}

func voters(names string) (members []wire.Member) {
	for _, name := range names {
		members = append(members, wire.Member{Node: wire.NodeID(name), Voter: true, Incarnation: 1})
	}
	return members
}

// logOf reads a log with one word for each slot, and a bar after the chosen ones. A word has the digit of the value's
// author, and that of the ballot at which it was accepted. With author 0, a letter names the value. A plus makes d a voter.
func logOf(text string) (*paxos.Log, Chosen) {
	before, after, _ := strings.Cut(text, "|")
	chosen := Chosen{View: roster.New(0, voters("abc"), nil)}
	for _, word := range strings.Fields(before) {
		chosen.Log.Through++
		chosen.Log.Lineage = lineage.Lineage(chosen.Log.Lineage).Extend(chosen.Log.Through, wire.Author(word[0]-'0'))
	}
	chosen.Saved = chosen.Log.Through
	var entries []wire.Entry
	for i, word := range strings.Fields(after) {
		e := wire.Entry{Slot: chosen.Saved + wire.Slot(i+1), Author: wire.Author(word[0] - '0'), Ballot: wire.Ballot{Round: uint64(word[1])}}
		e.Seq = uint64(word[len(word)-1])
		if strings.HasSuffix(word, "+") {
			e.Members = &wire.MemberChange{Members: voters("abcd")}
		}
		entries = append(entries, e)
	}
	return paxos.NewLog(wire.Ballot{Round: 100}, chosen.Saved, 0, entries), chosen
}

// tailsOf names the nodes from a on. Each is in an era of its own.
func tailsOf(logs ...string) (tails []*Tail) {
	for i, text := range logs {
		log, chosen := logOf(text)
		chosen.Log.Era = wire.Era(i)
		tails = append(tails, describe(peer(string(rune('a'+i))), log, chosen, log.Highest(), nil))
	}
	return tails
}

func TestNewPlan(t *testing.T) {
	for name, c := range map[string]struct {
		logs []string
		want string // the keeper and Base, the source and Last, and what each founder lacks and holds
	}{
		"nothing to find":                {[]string{"1 1 |", "1 1 |"}, "a2 a2 0:2 0:2"},
		"the longest chosen log":         {[]string{"1 |", "1 1 1 |"}, "b3 b3 1:3 0:3"},
		"a tail that has the chosen log": {[]string{"1 | 11 11 11", "1 1 1 |"}, "b3 a4 0:4 0:3"},
		"the higher ballot":              {[]string{"1 | 11 11 11", "1 | 22"}, "a1 b2 0:1 0:2"},
		"a value that was taken over":    {[]string{"1 | 11 11 11", "1 | 12"}, "a1 a4 0:4 0:2"},
		"a tail that contradicts":        {[]string{"1 | 39 39 39", "1 2 | 22"}, "b2 b3 1:2 0:3"},
		"the same without authors":       {[]string{"| 01x 01y 01z", "| 02x"}, "a0 a3 1:3 1:1"},
		"others without authors":         {[]string{"| 01x 01y 01z", "| 02w"}, "a0 b1 1:0 1:1"},
		"logs that cannot be compared":   {[]string{"0 |", "0 0 1 |"}, "b3 b3 2:3 0:3"},
		"a promotion with a majority":    {[]string{"1 | 11+", "1 |", "1 |"}, "a1 a2 0:2 0:1 0:1"},
		"a promotion without one":        {[]string{"1 | 11+", "1 |"}, "a majority needs some of [c d]"},
		"no majority":                    {[]string{"1 |"}, "a majority needs some of [b c]"},
		"chosen logs that differ":        {[]string{"1 2 |", "1 1 1 |"}, "a and b have chosen different logs"},
	} {
		plan, err := NewPlan(tailsOf(c.logs...))
		got := fmt.Sprint(err)
		if err == nil {
			got = fmt.Sprintf("%s%d %s%d", plan.Keeper, plan.Base, plan.Source, plan.Last)
			for _, f := range plan.Founders {
				got += fmt.Sprintf(" %d:%d", f.Lacks, f.Holds)
			}
		}
		if got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestPlanOneSide(t *testing.T) {
	tails := tailsOf("1 1 1 1 |", "1 |", "1 2 |")
	if _, err := PlanOneSide(tails); !errors.As(err, new(*DifferError)) {
		t.Errorf("with two sides that have a majority, got %v", err)
	}
	tails[2].Log.Lineage[1].Author = lineage.AuthorOf(firstBallot(wire.FirstNumberedEra + 7))
	plan, err := PlanOneSide(tails)
	if err != nil || plan.Keeper != "c" || len(plan.Founders) != 2 {
		t.Errorf("with a side that went on from the other, got %+v, %v", plan, err)
	}
}

func TestFoundersThatLeftAnEraUnstartedMayGoOnWithoutIt(t *testing.T) {
	const era = wire.FirstNumberedEra + 7
	tails := tailsOf("1 1 |", "1 1 |", "1 2 |")
	tails[2].Log.Era = era
	tails[2].Log.Lineage[1].Author = lineage.AuthorOf(firstBallot(era))
	if _, err := PlanOneSide(tails); !errors.As(err, new(*DifferError)) {
		t.Errorf("with a majority that never knew the era, got %v", err)
	}
	tails[1].Log.Era = era
	plan, err := PlanOneSide(tails)
	if err != nil || plan.Keeper != "a" || len(plan.Founders) != 2 {
		t.Errorf("with one of the era's founders, got %+v, %v", plan, err)
	}
}

func TestALateTrimmedAsksForNoSecondSnapshot(t *testing.T) {
	plan, _ := NewPlan(tailsOf("1 |", "1 1 1 1 |"))
	for _, snapshotCame := range []bool{false, true} {
		log, _ := logOf("1 |")
		st := &stage{plan: plan, Founder: plan.Founders[0], log: log}
		request := st.fetcher.request(0, 1, plan.Base)
		if snapshotCame {
			st.log, _ = logOf("1 1 1 |")
		}
		st.hearEnd(&wire.Page{Ends: request.Burst, Trimmed: true}, 0)
		if st.trimmed == snapshotCame {
			t.Errorf("a snapshot came: %t, and it wants one: %t", snapshotCame, st.trimmed)
		}
	}
}

// still is a host whose log never changes.
type still struct {
	Host
	chosen Chosen
}

func (s still) Chosen() Chosen { return s.chosen }
func (still) Freeze()          {}

// adopter is a host that notes the last ballot.
type adopter struct {
	still
	ballot *wire.Ballot
}

func (a adopter) Adopt(b wire.Ballot) { *a.ballot = b }

func TestAFounderLearnsNothingAgainstItsErasPlanWithinThatEra(t *testing.T) {
	const earlier, attempt = wire.FirstNumberedEra + 7, wire.FirstNumberedEra + 9
	for kept, want := range map[string]wire.Era{"1 1 |": earlier, "1 1 1 |": attempt, "1 2 |": attempt} {
		_, chosen := logOf("1 |")
		chosen.Log.Era = earlier
		ballot := firstBallot(earlier)
		log := paxos.NewLog(ballot, 1, 0, []wire.Entry{{Slot: 2, Author: 1, Ballot: ballot}, {Slot: 3, Author: lineage.AuthorOf(ballot), Ballot: ballot}})
		s := NewSeal(peer("b"), log, wire.Vote{}, adopter{still{chosen: chosen}, &ballot})
		_ = s.Obey(Order{Step: Sealed, Attempt: attempt, Founders: []wire.Peer{peer("a"), peer("b")}})
		s.Saved(wire.Vote{Attempt: attempt})
		plan, _ := NewPlan(append(tailsOf(kept), s.Status(false).Tail))
		_ = s.Obey(Order{Step: Staged, Attempt: attempt, Plan: plan})
		s.Installing(&wire.Checkpoint{Slot: plan.Base}, "a")
		if ballot.Era != want || ballot.Compare(firstBallot(attempt)) >= 0 {
			t.Errorf("beside %q it has ballot %v", kept, ballot)
		}
	}
}

func TestASealTakesOrdersOnlyInTurn(t *testing.T) {
	const attempt = wire.FirstNumberedEra + 5
	log, chosen := logOf("1 | 11")
	s := NewSeal(peer("a"), log, wire.Vote{Attempt: attempt - 1}, still{chosen: chosen})
	plan, _ := NewPlan(tailsOf("1 | 11", "1 |"))
	other, _ := NewPlan(tailsOf("1 | 11 11", "1 |"))
	expect := func(what string, o Order, want Step) {
		t.Helper()
		_ = s.Obey(o)
		if got := s.Status(false).Step; got != want {
			t.Fatalf("after %s it is %v, want %v", what, got, want)
		}
	}
	expect("a plan without a seal", Order{Step: Staged, Attempt: attempt - 1, Plan: plan}, None)
	expect("a number that it knows", Order{Step: Sealed, Attempt: attempt - 1, Founders: plan.Peers()}, None)
	expect("a seal for others", Order{Step: Sealed, Attempt: attempt, Founders: plan.Peers()[1:]}, None)
	expect("a seal", Order{Step: Sealed, Attempt: attempt, Founders: plan.Peers()}, Sealing)
	expect("a plan before the sync", Order{Step: Staged, Attempt: attempt, Plan: plan}, Sealing)
	s.Saved(wire.Vote{Attempt: attempt, Sealed: true})
	expect("a commit without a plan", Order{Step: Committed, Attempt: attempt}, Sealed)
	expect("no plan", Order{Step: Staged, Attempt: attempt}, Sealed)
	expect("a plan for another log", Order{Step: Staged, Attempt: attempt, Plan: other}, Sealed)
	expect("another attempt's plan", Order{Step: Staged, Attempt: attempt + 1, Plan: plan}, Sealed)
	expect("the plan", Order{Step: Staged, Attempt: attempt, Plan: plan}, Staged)
	expect("a start without a commit", Order{Step: Started, Attempt: attempt}, Staged)
	expect("a late seal", Order{Step: Sealed, Attempt: attempt, Founders: plan.Peers()}, Staged)
}

func TestAFrozenProcessTakesOnlyAFoundersSnapshot(t *testing.T) {
	const attempt = wire.FirstNumberedEra
	log, chosen := logOf("1 |")
	s := NewSeal(peer("a"), log, wire.Vote{}, still{chosen: chosen})
	plan, _ := NewPlan(tailsOf("1 |", "1 1 1 |", "1 1 |"))
	_ = s.Obey(Order{Step: Sealed, Attempt: attempt, Founders: plan.Peers()})
	s.Saved(wire.Vote{Attempt: attempt})
	if s.MayInstall(&wire.Checkpoint{Slot: 3}, "b") {
		t.Error("it takes one before it has a plan")
	}
	_ = s.Obey(Order{Step: Staged, Attempt: attempt, Plan: plan})
	for name, c := range map[string]struct {
		checkpoint wire.Checkpoint
		from       wire.NodeID
		want       bool
	}{
		"the keeper's":      {wire.Checkpoint{Slot: 3}, "b", true},
		"another founder's": {wire.Checkpoint{Slot: 2}, "c", true},
		"another node's":    {wire.Checkpoint{Slot: 3}, "d", false},
		"a longer log's":    {wire.Checkpoint{Slot: 4}, "b", false},
		"a later era's":     {wire.Checkpoint{Slot: 3, Ballot: wire.Ballot{Era: attempt + 1}}, "b", false},
	} {
		if s.MayInstall(&c.checkpoint, c.from) != c.want {
			t.Errorf("%s: MayInstall is not %t", name, c.want)
		}
	}
}

func TestATailEndsBeforeItsFirstVoidEntry(t *testing.T) {
	log, chosen := logOf("11 | 11 11 11")
	log.At(3).Ballot = wire.Ballot{Quorum: wire.Disks + 1}
	if !paxos.IsVoid(log.At(3)) {
		t.Fatal("the entry is not void")
	}
	if runs := describe(peer("a"), log, chosen, log.Highest(), nil).Runs; len(runs) != 1 || runs[0].Last != 2 {
		t.Errorf("the runs are %+v, and should end at slot 2", runs)
	}
}
