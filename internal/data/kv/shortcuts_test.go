package kv

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/zeebo/xxh3"
)

func TestCutTimeIsUvarint(t *testing.T) {
	for shift := range 64 {
		for range 100 {
			time := rand.Uint64() >> shift
			b := binary.LittleEndian.AppendUint64(binary.AppendUvarint(nil, time), rand.Uint64())
			for _, b := range [][]byte{b, b[:rand.N(len(b))]} {
				want, wantSize := binary.Uvarint(b)
				if got, size := cutTime(b); got != want || size != wantSize {
					t.Fatalf("%x gives %d in %d bytes, want %d in %d", b, got, size, want, wantSize)
				}
			}
		}
	}
}

func TestALongEntryIsHashedLikeAShortOne(t *testing.T) {
	var h runningHash
	for _, size := range []int{1, largeRecord - 1, largeRecord, largeRecord + 1009, MaxValueSize} {
		body := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(body)
		want := xxh3.Hash128(append(h.sum[:], body...)).Bytes()
		if h.add(body); h.sum != want {
			t.Errorf("a body of %d bytes has another hash", size)
		}
	}
}
