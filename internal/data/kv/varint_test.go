package kv

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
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
