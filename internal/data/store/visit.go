package store

import (
	"context"
	"errors"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/share"
)

// A Visitor is shown a state as of one slot.
type Visitor interface {
	// Begin comes first. The scanner has the records and the pages of large collections, and lasts until the visit ends.
	Begin(common machine.Scanner) error

	// Visit gets the keys in order, without the pages. Its slices are valid only during the call.
	Visit(key, record []byte) error
}

// VisitSaved shows the keys with a prefix, as of the last save. It reads no others. Reads and saves go on meanwhile.
func (s *Store) VisitSaved(ctx context.Context, prefix string, v Visitor) error {
	if !s.open.TryRLock() {
		return errClosed
	}
	defer s.open.RUnlock()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()

	state := s.acquireView().state
	defer state.release()
	if state.saved.Load() == nil {
		return errors.New("this node is empty: ask another")
	}
	if err := s.checkSupplies(state, share.Whole); err != nil {
		return err
	}
	s.must(state.gatherer.flush())
	snapshot := state.db.NewSnapshot()
	defer func() { s.must(snapshot.Close()) }()
	if err := v.Begin(frozen{s, snapshot}); err != nil {
		return err
	}

	room := s.Room()
	visitChunk := func(chunk []byte) error {
		if room != machine.Exhausted && s.Room() == machine.Exhausted { // as in offers.giveWay
			return errWithdrawn
		}
		for key, record := range pairsOf(chunk) {
			if err := v.Visit(key[1:], record); err != nil {
				return err
			}
		}
		return nil
	}
	start, end := dataBounds(prefix)
	pagesStart, pagesEnd := dataBounds(share.PagePrefix)
	for _, r := range [][2]string{{start, min(end, pagesStart)}, {max(start, pagesEnd), end}} {
		if r[0] >= r[1] {
			continue
		}
		if err := s.eachChunk(ctx, snapshot, []byte(r[0]), []byte(r[1]), visitChunk); err != nil {
			return err
		}
	}
	return nil
}

// dataBounds returns where the database has the keys with a prefix.
func dataBounds(prefix string) (start, end string) {
	var to []byte
	if _, end := roster.Interval(prefix); end != "" {
		to = []byte(end)
	}
	lower, upper := bounds(machine.Data, []byte(prefix), to)
	return string(lower), string(upper)
}
