package datagram

import (
	"bytes"
	"testing"
)

// A link with outages pays about 6% of its payload for this margin, and no figure of latency shows it.
func TestLateParityRebuildsALostBlockWithoutOneOfItsOwnShards(t *testing.T) {
	for data := 1; data <= maxDataShards; data++ {
		var e encoder
		var want, got []byte
		for i := range data {
			chunk := bytes.Repeat([]byte{byte(i)}, 100+i)
			e.add(nil, piece{sequence: uint64(i), data: chunk}, 0)
			want = append(want, chunk...)
		}
		_, late := e.close(0, true)

		var d decoder
		for _, frame := range late[1:] {
			p := parser{rest: frame}
			p.number() // the kind of frame
			block := p.number()
			index := int(p.number())
			s := shape{data: int(p.number()), parity: int(p.number())}
			d.add(block, index, s, p.bytes(maxShard), func(shard []byte) {
				got = append(got, (&parser{rest: shard}).piece(1).data...)
			})
		}
		if !bytes.Equal(got, want) {
			t.Errorf("a block of %d chunks: %d bytes were rebuilt, of %d", data, len(got), len(want))
		}
	}
}
