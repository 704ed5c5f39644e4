package vault

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A Timeline is one log without forks. A restore makes a new Cluster.
// A forced recovery that loses some of the kept log takes the next Number.
type Timeline struct {
	Cluster uint64 `json:"cluster,string"`
	Number  int    `json:"number"`
}

func (t Timeline) String() string { return fmt.Sprintf("%016x-%d", t.Cluster, t.Number) }

// An Object is a full backup as of slot Last, or a segment of the log with the slots in (After, Last].
// Objects never change. Segments may overlap, since two nodes may write at once during a takeover.
type Object struct {
	Timeline    Timeline
	IsFull      bool
	After, Last wire.Slot
	Position    uint64 // of a full backup's last write
	Digest      uint64 // names the whole log through Last: see package lineage

	// A full backup has no write from after its Time. The log through
	// a segment has every write that was acknowledged before its Time.
	Time time.Time
}

const (
	fullName    = "%016x-%d-full-%020d-position-%d-%016x-%d.age"
	segmentName = "%016x-%d-log-%020d-after-%d-%016x-%d.age"
)

// Name has all of the object's fields.
func (o Object) Name() string {
	format, detail := segmentName, uint64(o.After)
	if o.IsFull {
		format, detail = fullName, o.Position
	}
	return fmt.Sprintf(format, o.Timeline.Cluster, o.Timeline.Number, o.Last, detail, o.Digest, o.Time.UnixMilli())
}

func parseName(name string) (o Object, ok bool) {
	var millis int64
	scan := func(format string, detail any) bool {
		_, err := fmt.Sscanf(name, format, &o.Timeline.Cluster, &o.Timeline.Number, &o.Last, detail, &o.Digest, &millis)
		return err == nil
	}
	o.IsFull = scan(fullName, &o.Position)
	isSegment := !o.IsFull && scan(segmentName, &o.After) && o.After < o.Last
	o.Time = time.UnixMilli(millis).UTC()
	return o, (o.IsFull || isSegment) && o.Name() == name
}

// Contradicts reports whether the object is proven to be of another log than one which reaches its last slot.
func (o Object) Contradicts(log lineage.Lineage) bool {
	digest := log.Digest(o.Last)
	return digest != 0 && o.Digest != 0 && digest != o.Digest
}

// A Catalog is the objects of one timeline. Each list is in the order of Last.
type Catalog struct {
	Timeline        Timeline
	Fulls, Segments []Object
}

// Catalogs lists the vault. It ignores files that are not Perch's.
func (v Vault) Catalogs(ctx context.Context) ([]Catalog, error) {
	entries, err := v.List(ctx)
	if err != nil {
		return nil, fmt.Errorf("cannot list the backups: %w", err)
	}
	var names []string
	for _, e := range entries {
		names = append(names, e.Name)
	}
	slices.Sort(names)
	var all []Catalog
	for _, name := range names {
		o, ok := parseName(name)
		if !ok {
			continue
		}
		if len(all) == 0 || all[len(all)-1].Timeline != o.Timeline {
			all = append(all, Catalog{Timeline: o.Timeline})
		}
		if c := &all[len(all)-1]; o.IsFull {
			c.Fulls = append(c.Fulls, o)
		} else {
			c.Segments = append(c.Segments, o)
		}
	}
	return all, nil
}

// Objects returns both kinds, in the order of Last.
func (c Catalog) Objects() []Object {
	all := slices.Concat(c.Fulls, c.Segments)
	slices.SortStableFunc(all, func(a, b Object) int { return cmp.Compare(a.Last, b.Last) })
	return all
}

// Head returns the object that reaches furthest.
func (c Catalog) Head() Object {
	all := c.Objects()
	return all[len(all)-1]
}

// Chain returns an object, and then segments that follow it as far as there is no gap.
func (c Catalog) Chain(from Object) []Object {
	chain := []Object{from}
	for _, s := range c.Segments {
		if end := chain[len(chain)-1].Last; s.After <= end && end < s.Last {
			chain = append(chain, s)
		}
	}
	return chain
}

// End returns the last of an object's Chain.
func (c Catalog) End(from Object) Object {
	chain := c.Chain(from)
	return chain[len(chain)-1]
}

// Prune removes what no restore of a timeline to the cutoff or later needs. It also leaves the last
// minFulls full backups, at least one, with their log. So a clock that jumps ahead cannot empty the vault.
func (v Vault) Prune(ctx context.Context, timeline Timeline, cutoff time.Time, minFulls int) error {
	catalogs, err := v.Catalogs(ctx)
	for _, c := range catalogs {
		if c.Timeline == timeline {
			return v.Delete(ctx, c.expired(cutoff, minFulls))
		}
	}
	return err
}

// expired puts full backups first, so that a pruning which is interrupted leaves none without its log.
func (c Catalog) expired(cutoff time.Time, minFulls int) (names []string) {
	if len(c.Fulls) == 0 {
		return nil
	}
	isEarlyEnough := func(o Object) bool { return !o.Time.After(cutoff) }
	fulls := c.Fulls
	for len(fulls) > max(minFulls, 1) && slices.ContainsFunc(fulls[1:], isEarlyEnough) {
		names = append(names, fulls[0].Name())
		fulls = fulls[1:]
	}
	for _, s := range c.Segments {
		if s.Last < fulls[0].Last {
			names = append(names, s.Name())
		}
	}
	return names
}

// TimeFormat is RFC 3339 with the milliseconds that objects and writes are dated in.
const TimeFormat = "2006-01-02T15:04:05.000Z07:00"

// String tells an operator what can be restored.
func (c Catalog) String() string {
	text := fmt.Sprintln("timeline", c.Timeline)
	if len(c.Fulls) == 0 {
		return text + "  no full backup yet\n"
	}
	for i, full := range c.Fulls {
		text += fmt.Sprintf("  %s  full backup at position %d\n", full.Time.Format(TimeFormat), full.Position)
		end := c.End(full)
		if i+1 < len(c.Fulls) && end.Last >= c.Fulls[i+1].Last {
			continue
		}
		what := "end of the kept log"
		if end.Last < c.Head().Last {
			what = "gap in the kept log"
		}
		text += fmt.Sprintf("  %s  %s\n", end.Time.Format(TimeFormat), what)
	}
	return text
}
