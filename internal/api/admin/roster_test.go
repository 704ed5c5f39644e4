package admin

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/policy/planner"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/replica/monitor"
)

func TestTheLeaderExplainsTheRoster(t *testing.T) {
	ranges := []wire.Range{{Responders: []string{"*"}}, {Start: "m", Responders: []string{"a"}, Budget: time.Second}, {Start: "p", Responders: []string{"*"}}}
	status := replica.Status{
		Node: "a-1", Cluster: 1, Leader: "a-1", Flags: wire.HasJoined, Members: []wire.Member{{Node: "a-1", Region: "a", Voter: true}},
		Roster:    ranges,
		Placement: monitor.Placement{Costs: map[wire.NodeID]time.Duration{"a-1": 400 * time.Millisecond, "b-1": 390 * time.Millisecond}, Margin: 20 * time.Millisecond},
		Accounts: []planner.Account{
			{Span: roster.Span{End: "m"}, Of: ranges[0], Traffic: []planner.Rate{{Region: "a", Reads: 1234.5, Writes: 0.25}}, Reason: "it is read", OverBudget: "b is far"},
			{Span: roster.Span{Start: "m", End: "n"}, Of: ranges[1], Reason: "out of date"},
			{Span: roster.Span{Start: "p"}, Of: wire.Range{Start: "p", Responders: []string{"*"}, Pinned: true}, Reason: "out of date"},
		},
	}
	leader := describe(View{Replica: &status})
	status.Node, status.Chosen, status.Accounts = "a-2", 9, nil
	survey := summarize("c", []NodeStatus{describe(View{Replica: &status}), leader})

	var shown, listed strings.Builder
	if survey.PrintRoster(&shown) != nil || survey.Print(&listed) != nil {
		t.Fatal("cannot print")
	}
	for _, want := range []string{"it is read", "a 1234", "a 0.25", "b is far", "strict budget of 1000 ms", "b-1 390, a-1 400", "lower by 20 ms"} {
		if !strings.Contains(shown.String(), want) || strings.Contains(shown.String(), "out of date") {
			t.Errorf("looking for %q in:\n%s", want, &shown)
		}
	}
	if !strings.Contains(listed.String(), `Over budget, from the start up to "m": b is far.`) {
		t.Errorf("the status hides a range that is over budget:\n%s", &listed)
	}
}
