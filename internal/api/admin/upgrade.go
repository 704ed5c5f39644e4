package admin

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"strings"

	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Upgrade switches on the features that every member's build has, and returns their level once all
// members use them (R29). It refuses while builds differ, since the upgrade is then half done.
func (c *Client) Upgrade(ctx context.Context) (level wire.Level, err error) {
	err = c.change(ctx, patience, func(s *Survey) error {
		for _, m := range s.Members {
			if n := s.node(m.Name); n.Error != "" {
				return pending("the build of %s is not known, since it is %s; start it, or run perch member remove", m.Name, n.trouble())
			}
		}
		builds := s.builds()
		level = min(builds.newest, cmp.Or(c.MaxLevel, builds.newest))
		if len(builds.older) > 0 {
			return fmt.Errorf("feature level %d is missing at %s: start the new perch there first", level, strings.Join(builds.older, ", "))
		}
		if builds.inUse >= level {
			return nil
		}
		if s.foremost.Level < level {
			if err := c.send(ctx, s.Leader, verbUpgrade, order{Level: level, Seen: s.node(s.Leader).Moment}); err != nil {
				return err
			}
		}
		return pending("the cluster is at feature level %d, and not every member uses it yet", level)
	})
	return level, err
}

// builds sums up the members that answer.
type builds struct {
	newest wire.Level // that any has
	older  []string   // those that lack it
	inUse  wire.Level // by all
}

func (s *Survey) builds() builds {
	b := builds{inUse: math.MaxUint16}
	for _, m := range s.Members {
		b.newest = max(b.newest, s.node(m.Name).Build.Newest)
	}
	for _, m := range s.Members {
		n := s.node(m.Name)
		if n.Error != "" {
			continue
		}
		b.inUse = min(b.inUse, n.LevelInUse)
		if n.Build.Newest < b.newest {
			b.older = append(b.older, n.Name)
		}
	}
	return b
}

// upgradeNote says how far an upgrade has come, if one is under way.
func (s *Survey) upgradeNote() string {
	b := s.builds()
	if b.newest <= s.Level {
		return ""
	}
	if len(b.older) > 0 {
		return fmt.Sprintf("an upgrade from feature level %d to %d is under way, and the old build still runs at %s", s.Level, b.newest, strings.Join(b.older, ", "))
	}
	note := fmt.Sprintf("the cluster is at feature level %d, so it lacks the fixes of level %d, and any node can still go back to the old build. "+
		"perch upgrade switches them on, for good", s.Level, b.newest)
	if s.Level < version.HeldTime && b.newest >= version.HeldTime {
		note += ". Until then, wrong clocks at most voters delete keys that have a TTL"
	}
	return note
}
