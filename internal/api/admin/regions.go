package admin

import (
	"fmt"
	"slices"
)

// A spread says how the voters lie across the regions.
type spread struct {
	region string // with the most voters
	held   int    // by that region
	voters int
}

func spreadOf(members []Member) (s spread) {
	held := map[string]int{}
	for _, m := range members {
		if !m.Voter {
			continue
		}
		s.voters++
		held[m.Region]++
		if held[m.Region] > s.held {
			s.region = m.Region
			s.held = held[m.Region]
		}
	}
	return s
}

// hasMajority reports whether one region can acknowledge a write that no other region has.
func (s spread) hasMajority() bool { return 2*s.held > s.voters }

// risk says what the loss of one region would do, or is empty if the cluster would go on.
func (s spread) risk() string {
	holds := fmt.Sprintf("region %s holds %d of %d voters, so losing it would stop the cluster", s.region, s.held, s.voters)
	switch {
	case s.hasMajority():
		return holds + ", and can lose acknowledged writes"
	case 2*s.held == s.voters:
		return holds
	}
	return ""
}

func spanRegions(members []Member) bool {
	return slices.ContainsFunc(members, func(m Member) bool { return m.Region != members[0].Region })
}

// placementWarning is empty for a cluster that survives the loss of any region, and for one that has only one.
func placementWarning(members []Member) string {
	if !spanRegions(members) {
		return ""
	}
	return spreadOf(members).risk()
}

// checkSpread refuses a change of voters that leaves most of them in one of several regions, unless
// the operator allows it. A change that lessens such a region's share needs no consent. Nor does one
// that leaves a region exactly half, as replacing one of three voters must on its way.
//
// An order holds only for the membership that was surveyed, so two commands cannot both slip past this.
func (c *Client) checkSpread(before, after []Member) error {
	was := spreadOf(before)
	will := spreadOf(after)
	if c.AllowRegionMajority || !will.hasMajority() || !spanRegions(slices.Concat(before, after)) {
		return nil
	}
	if will.region == was.region && will.held*was.voters <= was.held*will.voters {
		return nil
	}
	return fmt.Errorf("after this change %s: first give a vote to a node in another region, or pass --allow-region-majority to accept that", will.risk())
}

// without returns the members but for the named one.
func (s *Survey) without(name string) []Member {
	return slices.DeleteFunc(slices.Clone(s.Members), func(m Member) bool { return m.Name == name })
}

// withVoter returns the members as they will be once m votes.
func (s *Survey) withVoter(m Member) []Member {
	m.Voter = true
	return append(s.without(m.Name), m)
}
