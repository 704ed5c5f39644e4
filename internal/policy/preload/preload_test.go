package preload

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// disk has every key only on disk. It is its own one Loading.
type disk struct{ started, left int }

func (*disk) TimePerKey() time.Duration { return time.Microsecond }
func (d *disk) Left() int               { return d.left }

func (d *disk) Start(load machine.Load) (machine.Loading, int) {
	d.started += len(load.Keys)
	d.left += len(load.Keys)
	return d, len(load.Keys)
}

// reads is a command that reads so many keys.
type reads int

func (r reads) AppendLoads(loads []machine.Load) []machine.Load {
	return append(loads, machine.Load{Keys: make([][]byte, r), Hashes: make([]uint64, r)})
}

func TestLoadsStayJustAheadOfTheApplier(t *testing.T) {
	const each, inWindow, slots = 1 << 10, maxAhead >> 10, 200
	var d disk
	p := New(&d)
	for slot := range wire.Slot(slots) {
		p.Receive(0, slot+1, reads(each), false)
	}
	for applied := range slots {
		p.Poll(0, wire.Slot(applied))
		if want := min(applied+inWindow, slots) * each; d.started != want {
			t.Fatalf("with slot %d applied, %d keys are loaded and not %d", applied, d.started, want)
		}
	}
}

func TestSlotsThatWereReplacedHoldUpNoLoad(t *testing.T) {
	var d disk
	p := New(&d)
	p.Receive(0, 1000, reads(maxAhead), false)
	p.Receive(0, 1001, reads(5), false)
	if p.Receive(0, 7, reads(1), false); d.started != maxAhead+1 {
		t.Errorf("%d more keys were loaded", d.started-maxAhead)
	}
}
