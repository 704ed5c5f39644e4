package keeper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/vault"
)

const (
	// Each scrub reads again this much of what has gone unread for longest.
	rereadObjects = 32
	rereadBytes   = 8 << 20

	// Larger objects take turns, and get as many bytes again. If it is more, they get so many times the largest
	// of them from one full backup to the next. That bounds what the location may charge for it.
	largeRereads = 2

	// An object counts as damaged once so many scrubs in a row have failed to read it. A store with checksums reports damage that way.
	maxReadFailures = 3

	// minScrubRate is in bytes a second, as for the upload of a full backup.
	minScrubRate = 16 << 20
)

// A scrub reads objects back, to find damage that has left their size as it was. It reads what a restore to
// the end would need and has not been read yet, what has been changed since it was read, and a little of the rest.
type scrub struct {
	number   int
	seen     map[string]sighting // by name
	hasFound bool                // some damage
	err      error               // with an object that it then passed over

	began  time.Time
	credit int64 // the bytes that have been saved up for rereading a large object
	turn   int   // how many large objects have been reread
}

type sighting struct {
	modified time.Time
	readIn   int // the number of a scrub, or zero
	failures int // reads in a row
}

func (k *Keeper) scrubIfIdle(ctx context.Context, c vault.Catalog) {
	s, last := k.shift, k.lastScrub
	if s.scrubbing.isRunning() {
		return
	}
	next := &scrub{number: last.number + 1, seen: map[string]sighting{}, began: k.now()}
	s.scrub = next
	s.scrubbing.start(ctx, func(ctx context.Context) error {
		return k.readBack(ctx, next, c, next.choose(c, last, k.schedule.Every))
	})
}

func (k *Keeper) readBack(ctx context.Context, s *scrub, c vault.Catalog, chosen []vault.Object) error {
	var damaged []vault.Object
	hasRead := false
	for _, o := range chosen {
		rate := max(minScrubRate, float64(o.Receipt.Size)/(k.schedule.Every/uploadShare).Seconds())
		isIntact, err := k.vault.IsIntact(ctx, o, &pacer{ctx: ctx, rate: rate})
		hasRead = hasRead || err == nil
		seen := sighting{modified: o.Modified, readIn: s.number}
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case slices.Contains(c.Suspects, o):
			if err == nil && isIntact {
				s.err = cmp.Or(s.err, k.vault.Acquit(ctx, o))
			}
		case errors.Is(err, fs.ErrNotExist): // The next listing tells whether it was pruned or lost.
		case err != nil:
			s.err = fmt.Errorf("cannot check %s: %w", o.Name(), err)
			seen.failures = s.seen[o.Name()].failures + 1
			if seen.failures >= maxReadFailures {
				damaged = append(damaged, o)
			}
		case !isIntact:
			damaged = append(damaged, o)
		}
		s.seen[o.Name()] = seen
	}
	if !hasRead {
		return nil // The fault is the location's, or this node's.
	}
	for _, o := range damaged {
		s.hasFound = true
		if err := k.vault.Condemn(ctx, o, vault.Damaged); err != nil {
			return fmt.Errorf("cannot note that %s is damaged: %w", o.Name(), err)
		}
	}
	return nil
}

// A candidate is an object that may be reread.
type candidate struct {
	vault.Object
	readIn   int
	isNeeded bool // by a restore to the end
}

func unreadForLonger(a, b candidate) int { return cmp.Compare(a.readIn, b.readIn) }

func (s *scrub) choose(c vault.Catalog, last scrub, every time.Duration) (chosen []vault.Object) {
	var rest, large []candidate
	for _, o := range append(c.Objects(), c.Suspects...) {
		if !o.HasReceipt() {
			continue
		}
		name := o.Name()
		before, wasSeen := last.seen[name]
		s.seen[name] = sighting{o.Modified, before.readIn, before.failures}
		isNeeded := len(c.Fulls) > 0 && o.Last >= c.Fulls[len(c.Fulls)-1].Last
		hasChanged := wasSeen && !before.modified.Equal(o.Modified)
		if hasChanged || before.failures > 0 || isNeeded && before.readIn == 0 {
			chosen = append(chosen, o)
		} else if o.Receipt.Size <= rereadBytes {
			rest = append(rest, candidate{o, before.readIn, isNeeded})
		} else {
			large = append(large, candidate{o, before.readIn, isNeeded})
		}
	}
	slices.SortStableFunc(rest, unreadForLonger)
	var bytes int64
	for _, o := range rest[:min(len(rest), rereadObjects)] {
		if bytes += o.Receipt.Size; bytes <= rereadBytes {
			chosen = append(chosen, o.Object)
		}
	}
	return append(chosen, s.chooseLarge(large, last, every)...)
}

// chooseLarge returns the object whose turn it is, once there is credit for it. Every other turn goes to what a restore to the end needs.
func (s *scrub) chooseLarge(large []candidate, last scrub, every time.Duration) []vault.Object {
	s.credit, s.turn = last.credit, last.turn
	if len(large) == 0 {
		return nil
	}
	largest := slices.MaxFunc(large, func(a, b candidate) int { return cmp.Compare(a.Receipt.Size, b.Receipt.Size) }).Receipt.Size
	passed := min(s.began.Sub(last.began), every).Seconds() / every.Seconds()
	s.credit = min(s.credit+max(rereadBytes, int64(largeRereads*passed*float64(largest))), largest)

	needed := slices.DeleteFunc(slices.Clone(large), func(c candidate) bool { return !c.isNeeded })
	if s.turn%2 == 1 && len(needed) > 0 {
		large = needed
	}
	next := slices.MinFunc(large, unreadForLonger)
	if next.Receipt.Size > s.credit {
		return nil
	}
	s.credit -= next.Receipt.Size
	s.turn++
	return []vault.Object{next.Object}
}

// A pacer takes so many bytes a second.
type pacer struct {
	ctx  context.Context
	rate float64
	owed time.Duration
}

func (p *pacer) Write(b []byte) (int, error) {
	const worthSleeping = 10 * time.Millisecond
	p.owed += time.Duration(float64(len(b)) / p.rate * float64(time.Second))
	if p.owed >= worthSleeping {
		clock.Sleep(p.ctx, p.owed)
		p.owed = 0
	}
	return len(b), nil
}
