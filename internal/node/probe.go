package node

import (
	"math"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/machine"
)

// A Probe lets a test reach with kilobytes what takes a node megabytes, slow its applier, and see what it takes from keepers. The zero Probe does nothing.
type Probe struct {
	TableSize  int64 // see store.Options
	WindowHalf int   // if this node switches shares on: see kv.Machine.SpreadCommand

	// StepTime is how long the applier waits before each step, as on a starved core.
	StepTime func() time.Duration

	// WriteTime is how long it then waits for each command that it has run, so that the node carries a certain rate. It needs a StepTime.
	WriteTime time.Duration

	// Filled is shown what memory has for a key just after a keeper's answer, which is nil if the key is absent.
	// R35 says that this is the key's record at one of these positions of the stream.
	Filled func(key, record []byte, first, last uint64)
}

func (p Probe) stepTime() time.Duration {
	if p.StepTime == nil {
		return 0
	}
	return p.StepTime()
}

func (p Probe) watch(table machine.Borrower, m *kv.Machine) machine.Borrower {
	if p.Filled == nil {
		return table
	}
	return probedTable{table, p, m}
}

type probedTable struct {
	machine.Borrower
	probe   Probe
	machine *kv.Machine
}

func (t probedTable) Shelf() machine.Shelf { return probedShelf{t.Borrower.Shelf(), t} }

type probedShelf struct {
	machine.Shelf
	table probedTable
}

func (s probedShelf) Fill(key []byte, hash uint64, value []byte) bool {
	t := s.table
	isDone := s.Shelf.Fill(key, hash, value)
	first := t.machine.Position()
	if record, _, isKnown := t.GetFromMemory(nil, key, hash, math.MaxInt); isKnown {
		t.probe.Filled(key, record, first, t.machine.Position()+1) // The running command has no position yet.
	}
	return isDone
}
