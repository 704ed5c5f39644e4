package datagram

import (
	"bytes"
	"testing"
	"time"
)

// A link with outages pays about 3% of its payload for this margin, and no figure of latency shows it.
func TestLateParityRebuildsALostBlockWithoutOneOfItsOwnShards(t *testing.T) {
	for data := 1; data <= maxDataShards; data++ {
		late := lateRepairs{delay: minOutage}
		var want []byte
		for i := range data {
			chunk := bytes.Repeat([]byte{byte(i)}, 100+i)
			late.wrap(nil, piece{lane: log, sequence: uint64(i), data: chunk}.append(nil), 0)
			want = append(want, chunk...)
		}
		late.take(time.Second) // and that one is lost

		tap := newTap()
		for r, ok := late.take(time.Second); ok; r, ok = late.take(time.Second) {
			tap.takes(tap.seal(r.frame))
		}
		if got := tap.receiver.Take(log, nil); !bytes.Equal(got, want) {
			t.Errorf("a block of %d chunks: %d bytes were rebuilt, of %d", data, len(got), len(want))
		}
	}
}
