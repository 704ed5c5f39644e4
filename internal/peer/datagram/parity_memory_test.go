package datagram

import (
	"bytes"
	"testing"
)

func TestADecoderBoundsItsBuffersAndGivesThemBack(t *testing.T) {
	var d decoder
	kept := func() (size int) {
		all := append([]*shards{}, d.unused...)
		for _, b := range d.blocks {
			if b.shards != nil {
				all = append(all, b.shards)
			}
		}
		for _, s := range all {
			for _, shard := range s {
				size += cap(shard)
			}
		}
		return size
	}

	// A heavy log comes in large datagrams, whose parity is never sent.
	large := make([]byte, 8<<10)
	var number uint64
	for ; number < 2*keptBlocks; number++ {
		for i := range maxDataShards {
			d.add(number, i, shape{}, large, nil)
		}
	}
	if kept() > 48<<20 {
		t.Errorf("under a heavy log it keeps %d MiB", kept()>>20)
	}

	// The peer no longer leads. Each of its small frames is lost, and rebuilt from parity.
	var rebuilt int
	for ; number < 3*keptBlocks; number++ {
		frame, parity := []byte("frame"), make([]byte, 5)
		must(0, shape{1, 1}.code().Encode([][]byte{frame, parity}))
		d.add(number, 1, shape{1, 1}, parity, func(got []byte) {
			if bytes.Equal(got, frame) {
				rebuilt++
			}
		})
	}
	if rebuilt != keptBlocks {
		t.Errorf("it rebuilt %d of %d frames", rebuilt, keptBlocks)
	}
	if kept() > 9<<20 {
		t.Errorf("afterwards it keeps %d MiB", kept()>>20)
	}
}
