package sim

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"github.com/perchdb/perch/internal/lab/history"
)

// acknowledged says how far the replies to writes had shown the log to have come at each instant. A write of any
// kind counts, by its position, and its reply vouches for all writes before it (R32).
type acknowledged struct {
	past    *past
	replies []glimpse // by Return; their positions rise
}

func newAcknowledged(ops []history.Op, log []history.Entry, p *past) *acknowledged {
	name := func(token string, args []string) string { return token + " " + strings.Join(args, " ") }
	entries := map[string][]uint64{}
	for _, e := range log {
		entries[name(e.Token, e.Args)] = append(entries[name(e.Token, e.Args)], p.ofEntry[e.Position])
	}
	ops = where(ops, func(op history.Op) bool { return op.Outcome == history.Done && !strings.HasPrefix(op.Reply, "-") })
	slices.SortStableFunc(ops, func(a, b history.Op) int { return cmp.Compare(a.Return, b.Return) })
	a := &acknowledged{past: p, replies: []glimpse{{}}}
	for _, op := range ops {
		write := name("", op.Args)
		if op.Args[0] == "ONCE" {
			write = name(op.Args[1], op.Args[2:])
		}
		// After n replies to like writes, the log has come as far as the nth of them at least.
		if like := entries[write]; len(like) > 0 {
			if like[0] > a.replies[len(a.replies)-1].position {
				a.replies = append(a.replies, glimpse{Op: op, position: like[0]})
			}
			if op.Args[0] != "ONCE" {
				entries[write] = like[1:]
			}
		}
	}
	return a
}

// isMissedBy reports whether a read shows nothing that the data has been since the last write that was acknowledged before it began.
func (a *acknowledged) isMissedBy(read history.Op) bool {
	later := sort.Search(len(a.replies), func(i int) bool { return i > 0 && a.replies[i].Return >= read.Call })
	return !a.past.place(&glimpse{Op: read}, a.replies[later-1].position)
}

// noteLog takes the final log, and the requests that it must have. It must come before any excuse under timed grants.
func (c *clockRecord) noteLog(log []history.Entry, requests []*Request) {
	if c == nil || !c.hasTimedGrants {
		return
	}
	ops := make([]history.Op, len(requests))
	for i, r := range requests {
		ops[i] = r.Op
	}
	c.acknowledged = newAcknowledged(ops, log, c.replay(ops, log))
}
