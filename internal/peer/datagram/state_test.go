package datagram

import (
	"bytes"
	"slices"
	"testing"
	"time"
)

// Each state is 100 bytes of its number. The second's own packet is lost, and so is the last's.
func TestAStateIsRepeatedOnlyUntilTheNext(t *testing.T) {
	w := newWorld(t, 1, 150*ms)
	w.a.out.streams[control].Blank = []byte{0}
	start := w.a.clock()
	for step := range 12 {
		if step < 4 {
			w.a.WriteState(control, bytes.Repeat([]byte{byte(1 + step)}, 100))
		}
		var batch Batch
		w.a.Flush(start+time.Duration(step)*2*ms, &batch)
		if len(batch.Data) >= 200 {
			t.Errorf("step %d sent %d bytes", step, len(batch.Data))
		}
		if step != 1 && step != 3 {
			w.b.Receive(batch.Data, w.b.clock())
		}
	}
	if got := slices.Compact(w.b.Take(control, nil)); !bytes.Equal(got, []byte{1, 0, 3, 4}) {
		t.Errorf("the peer got %v", got)
	}
}
