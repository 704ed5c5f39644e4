package kv

import (
	"context"
	"errors"

	"github.com/perchdb/perch/internal/machine"
)

// A node with a share lacks most keys, so a peer that has them all collects them for its scans (R35).
// The cursors stay with the asker, and so any peer can take the next step.

// A ScanOrder asks for one step of SCAN, or all of KEYS.
type ScanOrder struct {
	Args  [][]byte
	From  []byte
	Now   int64
	Ended map[string]bool
}

// A ScanFinding is what a ScanOrder has found. Its fields are those of Scan and of collect.
type ScanFinding struct {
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
		found, err = ask(&ScanOrder{args, from, s.now, s.ended})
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

// Collect carries out the order that the scan was parsed from. The finding means nothing if ctx has ended.
func (s *Scan) Collect(ctx context.Context, state machine.State, o *ScanOrder) (found ScanFinding) {
	found.Keys, found.Count, found.Next = s.collect(ctx, state, o.From)
	found.Overdue, found.OverdueBy, found.IsRefused = s.overdue, s.overdueBy, s.isRefused
	return found
}
