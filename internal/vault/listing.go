package vault

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/vault/bucket"
)

// minObjectSize is less than the encryption alone adds.
const minObjectSize = 100

// Catalogs lists the vault. It ignores files that are not Perch's.
func (v Vault) Catalogs(ctx context.Context) ([]Catalog, error) {
	first, err := v.list(ctx)
	lost := map[Flaw]bool{}
	for _, c := range first {
		for _, f := range c.Flaws {
			if f.Fault == Lost {
				lost[f] = true
			}
		}
	}
	if len(lost) == 0 {
		return first, err
	}
	// A listing takes a while. It may miss an object that is written or pruned meanwhile, and still have its receipt.
	second, err := v.list(ctx)
	for i := range second {
		second[i].Flaws = slices.DeleteFunc(second[i].Flaws, func(f Flaw) bool { return f.Fault == Lost && !lost[f] })
	}
	return second, err
}

// Catalog lists one timeline, which need not exist.
func (v Vault) Catalog(ctx context.Context, timeline Timeline) (Catalog, error) {
	all, err := v.Catalogs(ctx)
	for _, c := range all {
		if c.Timeline == timeline {
			return c, nil
		}
	}
	return Catalog{Timeline: timeline}, err
}

// A dossier is all that a listing says of one object.
type dossier struct {
	subject
	entry     bucket.Entry // zero if the object is not there
	object    Object
	receipt   note
	notes     []note
	condemned map[Fault]time.Time
}

func (v Vault) list(ctx context.Context) ([]Catalog, error) {
	entries, err := v.List(ctx)
	if err != nil {
		return nil, fmt.Errorf("cannot list the backups: %w", err)
	}
	var all []Catalog
	for _, d := range dossiersOf(entries) {
		if len(all) == 0 || all[len(all)-1].Timeline != d.timeline {
			all = append(all, Catalog{Timeline: d.timeline})
		}
		all[len(all)-1].add(d)
	}
	for i := range all {
		all[i].setSparesAside()
	}
	return all, nil
}

// dossiersOf returns them by timeline, and then by slot.
func dossiersOf(entries []bucket.Entry) []*dossier {
	all := map[subject]*dossier{}
	find := func(s subject) *dossier {
		if all[s] == nil {
			all[s] = &dossier{subject: s, condemned: map[Fault]time.Time{}}
		}
		return all[s]
	}
	for _, e := range entries {
		if n, ok := parseNote(e.Name); ok {
			d := find(n.subject)
			d.notes = append(d.notes, n)
			if n.kind == receiptKind {
				d.receipt = n
			} else {
				d.condemned[Fault(n.kind)] = e.Modified
			}
		} else if o, ok := parseName(e.Name); ok {
			d := find(o.subject())
			d.entry = e
			d.object = o
		}
	}
	return slices.SortedFunc(maps.Values(all), func(a, b *dossier) int {
		return cmp.Or(
			cmp.Compare(a.timeline.Cluster, b.timeline.Cluster),
			cmp.Compare(a.timeline.Number, b.timeline.Number),
			cmp.Compare(a.last, b.last),
			strings.Compare(a.entry.Name, b.entry.Name),
		)
	})
}

func (c *Catalog) add(d *dossier) {
	c.notes = append(c.notes, d.notes...)
	o := d.object
	o.Receipt = d.receipt.receipt
	o.Modified = d.entry.Modified
	_, isStray := d.condemned[Stray]
	switch {
	case d.entry.Name == "":
		if o.HasReceipt() && !isStray {
			c.Flaws = append(c.Flaws, Flaw{Lost, d.isFull, d.last, d.receipt.name()})
		}
	case isStray:
		c.Flaws = append(c.Flaws, Flaw{Stray, d.isFull, d.last, d.entry.Name})
	case d.isDamaged():
		c.Flaws = append(c.Flaws, Flaw{Damaged, d.isFull, d.last, d.entry.Name})
		if o.HasReceipt() && d.entry.Size == o.Receipt.Size {
			c.Suspects = append(c.Suspects, o)
		}
	case o.IsFull:
		c.Fulls = append(c.Fulls, o)
	default:
		c.Segments = append(c.Segments, o)
	}
}

func (d *dossier) isDamaged() bool {
	if at, isCondemned := d.condemned[Damaged]; isCondemned && !d.entry.Modified.After(at) {
		return true
	}
	if size := d.receipt.receipt.Size; size != 0 {
		return d.entry.Size != size
	}
	return d.entry.Size < minObjectSize
}

// setSparesAside keeps restores from segments that nobody can check, if others have their slots.
// An upload that seemed to fail may have been stored all the same, with no receipt.
func (c *Catalog) setSparesAside() {
	checkable := c.WithReceipts()
	gaps := append(checkable.Gaps(0), Gap{After: checkable.Head().Last, Last: math.MaxUint64})
	c.Segments = slices.DeleteFunc(c.Segments, func(s Object) bool {
		isNeeded := s.HasReceipt() || slices.ContainsFunc(gaps, func(g Gap) bool { return g.After < s.Last && s.After < g.Last })
		if !isNeeded {
			c.spares = append(c.spares, s)
		}
		return !isNeeded
	})
}
