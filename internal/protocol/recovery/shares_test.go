package recovery

import (
	"slices"
	"testing"

	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// a has seen the most chosen, and has trimmed it. b holds the same slots without knowing that. c lacks them.
func TestAFounderIsSuppliedByTheLogThatReachesBackTheFarthest(t *testing.T) {
	tails := tailsOf("1 1 1 1 |", "1 1 | 11 11", "1 |")
	for i, tail := range tails {
		tail.Share, _ = share.New(i+1, 3)
	}
	tails[0].Trimmed, tails[1].Trimmed = 4, 1
	plan, err := NewPlan(tails)
	if err != nil || plan.Archive != "b" || plan.Stranded != nil {
		t.Fatalf("the plan is %+v: %v", plan, err)
	}

	tails[1].Trimmed = 2
	if plan, _ = NewPlan(tails); plan.Stranded != tails[2] || plan.CheckShares(tails, tails[0]) == nil {
		t.Errorf("c could never catch up, and the plan is %+v", plan)
	}
	tails[1].Share = tails[2].Share
	if plan, _ = NewPlan(tails); plan.Stranded != nil || !plan.Needs("b") {
		t.Errorf("b has the share of c, and the plan is %+v", plan)
	}

	for i, part := range []share.Share{{Part: 1, Of: 4}, {Part: 2, Of: 4}, {Part: 1, Of: 2}} {
		tails[i].Share, tails[i].Saved = part, wire.Slot(4-i)
	}
	if plan, _ = NewPlan(tails); plan.Stranded != tails[2] {
		t.Errorf("a and b have the share of c as of different slots, and the plan is %+v", plan)
	}
	tails[1].Saved = tails[0].Saved
	if plan, _ = NewPlan(tails); plan.Stranded != nil || !slices.Contains(plan.Lenders, "b") {
		t.Errorf("a and b have the share of c between them, and the plan is %+v", plan)
	}
}
