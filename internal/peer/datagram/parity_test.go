package datagram

import (
	"bytes"
	"math"
	"math/big"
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

// The sum here is binomial, where parityFor's is not.
func TestTheFullLogLosesABlockLessThanOnceInTenMinutes(t *testing.T) {
	const blocks = 10 * 60 * fullLog / (maxDataShards * maxChunk)
	for _, loss := range []float64{0.001, 0.003, 0.006, 0.008, 0.01, 0.02} {
		parity := parityFor(maxDataShards, max(loss, minLoss)) // The least of these losses makes blockLoss minLoss.
		packets := maxDataShards + parity
		var failure float64
		for lost := parity + 1; lost <= packets; lost++ {
			ways, _ := new(big.Int).Binomial(int64(packets), int64(lost)).Float64()
			failure += ways * math.Pow(loss, float64(lost)) * math.Pow(1-loss, float64(packets-lost))
		}
		if failure*blocks > 1 {
			t.Errorf("at a loss of %v, %d shards of parity let %.1f blocks fail", loss, parity, failure*blocks)
		}
	}
}
