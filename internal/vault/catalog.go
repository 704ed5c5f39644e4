package vault

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// A Catalog is the objects of one timeline. Each list is in the order of Last.
type Catalog struct {
	Timeline        Timeline
	Fulls, Segments []Object // those with no known Fault
	Flaws           []Flaw

	// Suspects are the Damaged objects that have the size on their receipts. Only reading one shows whether
	// it is still damaged, since a good copy may keep its old date, and a read may have failed by chance.
	Suspects []Object

	notes  []note
	spares []Object // segments that no restore needs, though they may still show a fork
}

// A Flaw is an object that cannot be used.
type Flaw struct {
	Fault  Fault
	IsFull bool
	Last   wire.Slot
	Name   string // of its receipt, if it is Lost
}

func (f Flaw) String() string {
	switch {
	case f.Fault == Damaged:
		return f.Name + " is damaged"
	case f.Fault == Stray:
		return f.Name + " is of a log that a forced recovery lost"
	case f.IsFull:
		return "the full backup that is named in " + f.Name + " is missing"
	}
	return "the segment that is named in " + f.Name + " is missing"
}

// Objects returns all that have no known Fault, in the order of Last.
func (c Catalog) Objects() []Object {
	all := slices.Concat(c.Fulls, c.Segments, c.spares)
	slices.SortStableFunc(all, byLast)
	return all
}

// Readmit takes one of the Suspects for sound, in this catalog alone.
func (c *Catalog) Readmit(o Object) {
	name := o.Name()
	c.Flaws = slices.DeleteFunc(c.Flaws, func(f Flaw) bool { return f.Name == name })
	list := &c.Segments
	if o.IsFull {
		list = &c.Fulls
	}
	i, _ := slices.BinarySearchFunc(*list, o, byLast)
	*list = slices.Insert(*list, i, o)
}

func byLast(a, b Object) int { return cmp.Compare(a.Last, b.Last) }

// Head returns the object that reaches furthest, or else the zero Object.
func (c Catalog) Head() Object {
	all := c.Objects()
	if len(all) == 0 {
		return Object{}
	}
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

// Reach returns the last slot that the timeline is known to have had, even if only in an object that is damaged or lost.
func (c Catalog) Reach() wire.Slot {
	reach := c.Head().Last
	for _, f := range c.Flaws {
		if f.Fault != Stray {
			reach = max(reach, f.Last)
		}
	}
	return reach
}

// LastDated returns the last segment with a Time that ends at or before a slot, or else the zero Object.
func (c Catalog) LastDated(through wire.Slot) Object {
	for _, s := range slices.Backward(c.Segments) {
		if s.Last <= through && s.HasTime() {
			return s
		}
	}
	return Object{}
}

// WithReceipts returns a catalog of only the segments that have one.
func (c Catalog) WithReceipts() Catalog {
	return Catalog{Timeline: c.Timeline, Segments: slices.DeleteFunc(slices.Clone(c.Segments), func(s Object) bool { return !s.HasReceipt() })}
}

// A Gap is slots in (After, Last] that no segment has.
type Gap struct{ After, Last wire.Slot }

// Gaps returns those between a slot and the last segment.
func (c Catalog) Gaps(after wire.Slot) (gaps []Gap) {
	byStart := slices.Clone(c.Segments)
	slices.SortFunc(byStart, func(a, b Object) int { return cmp.Compare(a.After, b.After) })
	for _, s := range byStart {
		if s.After > after {
			gaps = append(gaps, Gap{after, s.After})
		}
		after = max(after, s.Last)
	}
	return gaps
}

// TimeFormat is RFC 3339 with the milliseconds that objects and writes are dated in.
const TimeFormat = "2006-01-02T15:04:05.000Z07:00"

// String tells an operator what can be restored.
func (c Catalog) String() string {
	var text strings.Builder
	fmt.Fprintln(&text, "timeline", c.Timeline)
	if len(c.Fulls) == 0 {
		fmt.Fprintln(&text, "  no full backup yet")
	}
	for i, full := range c.Fulls {
		fmt.Fprintf(&text, "  %s  full backup at position %d\n", full.Time.Format(TimeFormat), full.Position)
		end := c.End(full)
		if i+1 < len(c.Fulls) && end.Last >= c.Fulls[i+1].Last {
			continue
		}
		what := "end of the kept log"
		if end.Last < c.Reach() {
			what = "gap in the kept log"
		}
		if dated := c.LastDated(end.Last); dated.Last >= full.Last && dated.HasTime() {
			fmt.Fprintf(&text, "  %s  %s\n", dated.Time.Format(TimeFormat), what)
		} else {
			fmt.Fprintf(&text, "  then, at no known time: %s\n", what)
		}
	}
	const maxShown = 10
	for _, f := range c.Flaws[:min(len(c.Flaws), maxShown)] {
		fmt.Fprintln(&text, " ", f)
	}
	if more := len(c.Flaws) - maxShown; more > 0 {
		fmt.Fprintf(&text, "  and %d more objects cannot be used\n", more)
	}
	return text.String()
}
