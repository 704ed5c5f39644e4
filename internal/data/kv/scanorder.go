package kv

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/share"
)

// A node with a share lacks most keys, so peers collect them for its scans (R35, R38).
// The cursors stay with the asker, and so any peer can take the next step.

// A ScanOrder asks for one step of SCAN, or all of KEYS.
type ScanOrder struct {
	Args  [][]byte
	From  []byte
	Now   int64
	Ended map[string]bool
	Room  int // for the keys that KEYS finds in all bins, in bytes
}

// A ScanFinding is what a ScanOrder has found. Its fields are those of Scan and of collect.
type ScanFinding struct {
	Of        share.Selection
	Keys      []byte
	Count     int
	Next      []byte
	Overdue   [][]byte
	OverdueBy int64
	IsRefused bool
}

// RunElsewhere is Run for KEYS or SCAN with the given arguments, whose keys another node collects.
func (s *Scan) RunElsewhere(args [][]byte, cursors *Cursors, ask func(*ScanOrder) (ScanFinding, error)) (reply []byte, err error) {
	reply = s.list(cursors, func(from []byte) ([]byte, int, []byte) {
		var found ScanFinding
		found, err = ask(&ScanOrder{args, from, s.now, s.ended, MaxReplySize})
		s.overdue, s.overdueBy, s.isRefused = found.Overdue, found.OverdueBy, found.IsRefused
		return found.Keys, found.Count, found.Next
	})
	return reply, err
}

// Parse returns the scan that an order asks for.
func (o *ScanOrder) Parse() (*Scan, error) {
	if len(o.Args) < 2 {
		return nil, errors.New("the order to scan is malformed")
	}
	s, err := ParseScan(o.Args)
	s.now, s.ended = o.Now, o.Ended
	return s, err
}

// Collect carries out the order that the scan was parsed from, for some of the keys. The finding means nothing if ctx has ended.
func (s *Scan) Collect(ctx context.Context, state machine.State, o *ScanOrder, keys share.Selection, seed share.Seed) (found ScanFinding) {
	s.selects = func(key []byte) bool { return keys.Has(seed, key) }
	s.room = max(o.Room*keys.Bins.Len()/share.Bins, scanBytes)
	found.Keys, found.Count, found.Next = s.collect(ctx, state, o.From)
	found.Overdue, found.OverdueBy, found.IsRefused = s.overdue, s.overdueBy, s.isRefused
	return found
}

// Gather carries out an order by parts. ask returns findings that add up to a selection, all as of one slot.
//
// Each part of KEYS has room for its bins' share of the reply, so that they fit in memory together. One that needs more is asked again.
func (s *Scan) Gather(o *ScanOrder, ask func(*ScanOrder, share.Selection) ([]ScanFinding, error)) (ScanFinding, error) {
	parts, err := ask(o, share.Whole.Selection())
	for i := 0; err == nil && !s.stepwise && i < len(parts); i++ {
		rest, used := *o, 0
		for _, p := range parts {
			used += len(p.Keys)
		}
		if parts[i].Next == nil || parts[i].IsRefused || used > MaxReplySize {
			continue
		}
		rest.From, parts[i].Next = parts[i].Next, nil
		var more []ScanFinding
		more, err = ask(&rest, parts[i].Of)
		parts = append(parts, more...)
	}
	if err != nil {
		return ScanFinding{}, err
	}
	return s.combine(parts), nil
}

// combine returns what one node with all the keys could have found. It ends where the first of the parts has stopped.
func (s *Scan) combine(parts []ScanFinding) (all ScanFinding) {
	if len(parts) == 1 {
		return parts[0]
	}
	stopAt := func(key []byte) {
		if key != nil && (all.Next == nil || bytes.Compare(key, all.Next) < 0) {
			all.Next = key
		}
	}
	var keys [][]byte
	for _, p := range parts {
		stopAt(p.Next)
		keys = slices.AppendSeq(keys, bulksIn(p.Keys))
		all.Overdue = append(all.Overdue, p.Overdue...)
		all.OverdueBy, all.IsRefused = max(all.OverdueBy, p.OverdueBy), all.IsRefused || p.IsRefused
	}
	slices.SortFunc(all.Overdue, bytes.Compare)
	size := 0
	for i, key := range all.Overdue {
		if i == MaxWrittenKeys || size >= scanBytes {
			stopAt(key)
			all.Overdue, all.IsRefused = all.Overdue[:i], all.IsRefused || !s.stepwise
			break
		}
		size += len(key)
	}
	slices.SortFunc(keys, bytes.Compare)
	for _, key := range keys {
		if len(all.Keys) > s.limit() {
			stopAt(key)
		}
		if all.Next != nil && bytes.Compare(key, all.Next) >= 0 {
			break
		}
		all.Keys, all.Count = resp.AppendBulk(all.Keys, key), all.Count+1
	}
	return all
}

// bulksIn returns the keys of a finding.
func bulksIn(list []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for len(list) > 0 {
			header, rest, _ := bytes.Cut(list[1:], []byte("\r\n"))
			size, ok := resp.ParseInt(header)
			if !ok || size < 0 || size+2 > int64(len(rest)) || !yield(rest[:size]) {
				return
			}
			list = rest[size+2:]
		}
	}
}
