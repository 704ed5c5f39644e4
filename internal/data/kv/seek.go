package kv

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/perchdb/perch/internal/machine"
)

// This file enters the stream at a time. The id "@T" starts at the first entry with a time of T or later, and
// ends before the first with a later time than T. Times need not rise, so the search goes by savedEntry.latest, which does.

var (
	errIDIsNoTime   = errors.New("ERR the ids of " + StreamKey + " are positions, and this one looks like a time: put @ before the milliseconds")
	errTimeTooEarly = errors.New("ERR a time can be found only after the first write at feature level 4: give a position or a later time")
)

// looksLikeTime reports whether a position is a date of this century, as Redis's ids are, and so far off that nobody could mean it.
func looksLikeTime(position uint64, bounds Bounds) bool {
	const year2001, year2100, far = 1_000_000_000_001, 4_102_444_800_000, 100_000_000_000
	return position > year2001 && position < year2100 && position > bounds.Last+far
}

// HasTimes reports whether Seek must follow Bound, or SeekOn must follow Follow.
func (q *Query) HasTimes() bool {
	return slices.ContainsFunc(q.cursors, func(c *cursor) bool { return c.since != 0 || c.until != 0 })
}

// Seek turns the query's times into positions.
func (q *Query) Seek(state machine.Scanner) (err error) {
	for _, c := range q.cursors {
		if c.since != 0 {
			since := c.since
			c.next = q.bounds.First
			if err := c.seekOn(state, q.bounds.Last); err != nil {
				return err
			}
			if c.next == q.bounds.First && mayHaveLost(state, q.bounds, since) {
				return fmt.Errorf("ERR position @%d has been trimmed from %s: start at a later time, or at - for the oldest entry kept", since, c.name())
			}
			c.beginSifting(q.bounds)
		}
		if c.until != 0 {
			if c.last, err = firstAt(state, q.bounds, c.until+1); err != nil {
				return err
			}
			c.last--
		}
	}
	return nil
}

// SeekOn passes over the entries that Follow has added, as far as they are before the query's time. They must be saved.
func (q *Query) SeekOn(state machine.Scanner) error {
	return q.cursors[0].seekOn(state, q.cursors[0].last)
}

// seekOn moves the cursor to its time, or beyond the last position. A time that has not come stays, for the next entries.
func (c *cursor) seekOn(state machine.Scanner, last uint64) (err error) {
	if c.since == 0 || c.next > last {
		return nil
	}
	if c.next, err = firstAt(state, Bounds{First: c.next, Last: last}, c.since); c.next <= last {
		c.since = 0
	}
	c.from = c.next
	return err
}

// firstAt returns the first position whose time is at or after a given one, or else the one beyond the stream's end.
// It fails if that may be an entry from before version.Effects, since those have nothing that rises.
func firstAt(state machine.Scanner, bounds Bounds, time int64) (uint64, error) {
	position := bounds.First + uint64(sort.Search(int(bounds.Last+1-bounds.First), func(i int) bool {
		e, _ := entryAt(state, bounds.First+uint64(i))
		return e.hasEffects && e.latest >= time
	}))
	if before, _ := entryAt(state, position-1); position > bounds.First && !before.hasEffects {
		return 0, errTimeTooEarly
	}
	return position, nil
}

// mayHaveLost reports whether an entry that has been trimmed may have been at or after a time.
func mayHaveLost(state machine.Scanner, bounds Bounds, time int64) bool {
	e, _ := entryAt(state, bounds.First)
	return bounds.First > 1 && (!e.hasEffects || e.earlier == 0 || e.earlier >= time)
}

// A stamp is what is kept of an entry once its record has been let go.
type stamp struct {
	time, earlier, latest int64
	offset                uint64
	hasEffects            bool
}

// entryAt finds the first saved entry from a position on.
func entryAt(state machine.Scanner, position uint64) (s stamp, found bool) {
	scanEntries(state, position, func(e *savedEntry) bool {
		s, found = stamp{timeOf(e.body), e.earlier, e.latest, e.offset, e.hasEffects}, true
		return false
	})
	return s, found
}
