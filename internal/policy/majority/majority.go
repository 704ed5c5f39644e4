// Package majority says whether writes would go on after an operator stops, removes or promotes a node.
//
// The operator's command asks with the evidence of all nodes. The node that takes an order to change the members
// asks again with its own, since the order may have been long on its way.
package majority

import (
	"fmt"
	"slices"
	"strings"
)

// Evidence is what the asker knows of the voters that would remain. An empty answer is no objection.
type Evidence struct {
	// WhyNot says why no write should rest on a voter.
	WhyNot func(voter string) string

	// WhyApart says why the log might not pass from one voter to another. It is nil if the asker cannot tell.
	WhyApart func(from, to string) string
}

// Check returns nil if a majority of the voters count, and one of them could lead that many.
func Check(voters []string, e Evidence) error {
	var left, reasons []string
	for _, voter := range voters {
		if why := e.WhyNot(voter); why != "" {
			reasons = append(reasons, fmt.Sprintf("; %s does not count: %s", voter, why))
		} else {
			left = append(left, voter)
		}
	}
	needed := len(voters)/2 + 1
	if len(left) < needed {
		return fmt.Errorf("that would leave %d of %d voters, and %d are needed%s", len(left), len(voters), needed, strings.Join(reasons, ""))
	}
	var gaps []string
	for _, leader := range left {
		followers := 0
		for _, other := range left {
			gap := e.gapsBetween(leader, other)
			if gap == nil {
				followers++
			}
			gaps = append(gaps, gap...)
		}
		if followers >= needed {
			return nil
		}
	}
	slices.Sort(gaps)
	return fmt.Errorf("too few of %s would reach each other: %s", strings.Join(left, ", "), strings.Join(slices.Compact(gaps), "; "))
}

func (e Evidence) gapsBetween(a, b string) (gaps []string) {
	if a == b || e.WhyApart == nil {
		return nil
	}
	for _, why := range []string{e.WhyApart(a, b), e.WhyApart(b, a)} {
		if why != "" {
			gaps = append(gaps, why)
		}
	}
	return gaps
}
