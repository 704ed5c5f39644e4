package admin

import (
	"fmt"
	"slices"
	"strings"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/sys/config"
)

// neededCopies lets a region lose a node, and still fetch no key from another region. No write rests on that.
const neededCopies = 2

// A coverage says how the members of one region store the keys between them (R35).
type coverage struct {
	region        string
	members, down []Member
}

func coverageOf(region string, members []Member, isRunning func(Member) bool) coverage {
	c := coverage{region: region}
	for _, m := range members {
		if m.Region != region {
			continue
		}
		if c.members = append(c.members, m); !isRunning(m) {
			c.down = append(c.down, m)
		}
	}
	return c
}

// coverage is of the node's own region, whose members it hears directly.
func (v View) coverage() coverage {
	return coverageOf(v.Region, describeMembership(v.Replica), func(m Member) bool { return v.hasJoined(m.Name) })
}

func (v View) hasJoined(name string) bool {
	r := v.Replica
	if name == string(r.Node) {
		return r.Flags.Has(wire.HasJoined)
	}
	return slices.ContainsFunc(r.Peers, func(p replica.PeerStatus) bool {
		return string(p.Node) == name && !p.Silent && p.Report.Flags.Has(wire.HasJoined)
	})
}

// shortage is the worst that this node has to say of the copies of keys. A voter speaks for the replicas.
func (v View) shortage() string {
	if m := v.muster(); slices.Contains(roster.VotersOf(m.Members), v.Replica.Node) && m.shortages() != nil {
		return m.shortages()[0]
	}
	return v.coverage().shortage()
}

func (s *Survey) coverageOf(region string) coverage {
	return coverageOf(region, s.Members, func(m Member) bool { return s.hasJoined(m.Name) })
}

func (s *Survey) hasJoined(name string) bool { return s.node(name).Joined }

// coverages are of the regions that use shares.
func (s *Survey) coverages() (all []coverage) {
	for _, m := range s.Members {
		if !m.Share.IsWhole() && !slices.ContainsFunc(all, func(c coverage) bool { return c.region == m.Region }) {
			all = append(all, s.coverageOf(m.Region))
		}
	}
	return all
}

func (c coverage) usesShares() bool {
	return slices.ContainsFunc(c.members, func(m Member) bool { return !m.Share.IsWhole() })
}

func (c coverage) running() []share.Share {
	return sharesOf(slices.DeleteFunc(slices.Clone(c.members), func(m Member) bool { return slices.Contains(c.down, m) }))
}

func sharesOf(members []Member) (shares []share.Share) {
	for _, m := range members {
		shares = append(shares, m.Share)
	}
	return shares
}

// shortage says what to start or to add, or is empty if the region has its copies.
func (c coverage) shortage() string {
	if !c.usesShares() {
		return ""
	}
	running := c.running()
	fewest, _ := share.Copies(running, share.Whole)
	if fewest >= neededCopies {
		return ""
	}
	var remedies, names []string
	for _, m := range c.down {
		if n, _ := share.Copies(running, m.Share); n < neededCopies {
			names = append(names, m.Name)
		}
	}
	if names != nil {
		remedies = append(remedies, "have "+strings.Join(names, ", ")+" running and caught up")
	}
	if lacking := share.Lacking(sharesOf(c.members), sharesOf(c.members), neededCopies); lacking != nil {
		remedies = append(remedies, fmt.Sprintf("add a reader there for each of the shares %q", lacking))
	}
	state := "only one running copy of some keys, so a failure would send their reads to another region"
	if fewest == 0 {
		state = "no running copy of some keys, so their reads go to another region"
	}
	return fmt.Sprintf("region %s has %s: %s", c.region, state, strings.Join(remedies, ", and "))
}

func (s *Survey) shareWarnings(file *config.Cluster) (warnings []string) {
	warnings = s.muster().shortages()
	for _, c := range s.coverages() {
		if shortage := c.shortage(); shortage != "" {
			warnings = append(warnings, shortage)
		}
	}
	for _, listed := range file.Nodes {
		if err := s.checkShare(listed); err != nil && s.foremost != nil {
			warnings = append(warnings, err.Error())
		} else if n := s.node(listed.Name); n.Error == "" && n.Share != listed.Share {
			warnings = append(warnings, fmt.Sprintf("%s stores the share %q, and this file gives it %q: %s", n.Name, n.Share, listed.Share, s.howToRebuild(listed)))
		}
	}
	for _, n := range s.Nodes {
		if n.Contradicted != "" {
			warnings = append(warnings, fmt.Sprintf("writes have gone by other old values than %s had, so some node's data was altered: check the keys in %s there, and then remove that file",
				n.Name, n.Contradicted))
		}
	}
	return warnings
}

func (s scrape) shares(v View) {
	first, end := v.Replica.Share.Bounds()
	s.gauge("share_ratio", "The part of the spread keys that this node stores.", float64(end-first)/share.Bins)
	s.gauge("inputs_contradicted", "Whether this node lists writes that went by other old values than it had.", bit(v.Contradicted != ""))
	s.replicas(v)
	if c := v.coverage(); c.usesShares() {
		fewest, _ := share.Copies(c.running(), share.Whole)
		s.gauge("share_copies", "The fewest running copies that any key has in this node's region, if that uses shares.", float64(fewest), "region", c.region)
	}
}
