package movein

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/perchdb/perch/internal/api/bulk"
	"github.com/perchdb/perch/internal/data/export"
	"github.com/perchdb/perch/internal/data/kv"
)

// ErrNoProof begins the failure of an undo that cannot tell what has been written since the later export.
var ErrNoProof = errors.New("an undo could take away later writes")

// laterWrites has what the writes since the later export have named. See kv.Name.
//
// Positions alone would not do, since a restore or a recovery gives them out again. So each reading
// begins with the history at which the last one ended, and the first with that of the export.
type laterWrites struct {
	link       bulk.Link
	prefix     string
	acceptsGap bool

	// mark ends the scripts of every run with these two exports. Those are no later writes, or no run could finish another's job.
	mark string

	readings atomic.Int64  // that have begun
	turn     chan struct{} // full during one; it guards the next three
	ended    int64         // the last that has succeeded
	position uint64
	history  string

	mu    sync.Mutex
	names map[kv.Name]struct{}
	gap   error // that it has accepted
}

func newLaterWrites(o Undo) *laterWrites {
	mark := sha256.Sum256(fmt.Appendf(nil, "%q %d %d %s", o.After.Prefix, o.Before.Position, o.After.Position, o.After.History))
	return &laterWrites{
		link: o.Target.Link, prefix: o.After.Prefix, acceptsGap: o.AcceptsGap, mark: fmt.Sprintf("undo-%x", mark[:16]),
		turn: make(chan struct{}, 1), names: map[kv.Name]struct{}{},
	}
}

// begin is the first catchUp. An export of an earlier release has no history, and perhaps the name of its log.
func (l *laterWrites) begin(ctx context.Context, from export.Header) error {
	l.position, l.history = from.Position, from.History
	if err := l.catchUp(ctx); err != nil || from.History != "" {
		return err
	}
	switch logID, err := l.link.LogID(ctx); {
	case err != nil:
		return err
	case from.LogID == "":
		return l.miss("the later export is from before `perch upgrade`, and does not say of which log it is")
	case from.LogID != logID:
		return l.miss("the cluster has been restored or recovered since the later export, or is another")
	}
	return nil
}

// catchUp learns the names of all writes that were in the log before the call. Callers that wait together share a reading.
func (l *laterWrites) catchUp(ctx context.Context) error {
	begunBefore := l.readings.Load()
	l.turn <- struct{}{}
	defer func() { <-l.turn }()
	if l.ended > begunBefore {
		return nil
	}
	reading := l.readings.Add(1)
	end, err := l.readOn(ctx)
	for err == nil && l.position < end {
		_, err = l.readOn(ctx)
	}
	if err == nil {
		l.ended = reading
	}
	return err
}

// readOn returns the log's last position.
func (l *laterWrites) readOn(ctx context.Context) (last uint64, err error) {
	read, err := bulk.ReadNames(ctx, l.link, kv.StreamKey+":"+l.prefix, l.position, l.mark)
	switch {
	case err != nil:
		return 0, fmt.Errorf("read the log: %v", err) //nolint:errorlint // No refusal of this concerns only some keys.
	case read.Last < l.position, read.FromHistory != l.history && read.FromHistory != "" && l.history != "":
		return 0, fmt.Errorf("the cluster's log is not the later export's up to position %d, as after a restore or a recovery that lost writes: "+
			"export the prefix from this log, as of the deploy's end or else of that loss", l.position)
	case read.FromHistory == "":
		if err := l.miss(fmt.Sprintf("position %d has been trimmed from the log", l.position)); err != nil {
			return 0, err
		}
	}
	l.position, l.history = read.Through, read.History
	l.mu.Lock()
	defer l.mu.Unlock()
	kv.EachName(read.List, func(name kv.Name) { l.names[name] = struct{}{} })
	return read.Last, nil
}

// miss returns nil if a gap in the proof is accepted.
func (l *laterWrites) miss(reason string) error {
	err := fmt.Errorf("%w, since %s", ErrNoProof, reason)
	if !l.acceptsGap {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.gap = err
	return nil
}

// hasAny reports whether a write that it has read has one of the names.
func (l *laterWrites) hasAny(names []kv.Name) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(names, func(name kv.Name) bool {
		_, found := l.names[name]
		return found
	})
}

// provesNone is for a choice that no comparison would catch afterwards.
func (l *laterWrites) provesNone(names []kv.Name) bool {
	if l.hasAny(names) {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.gap == nil
}
