package kv

import (
	"encoding/binary"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/batch"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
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

func TestABatchChecksItsCommandsAgainIfOneIsUnsound(t *testing.T) {
	n := newNode(t)
	var builder batch.Builder
	for _, operands := range []string{"a 1", "b"} {
		builder.Add(appendBody([]byte{formClient}, nil, 0, "SET", words(operands)))
	}
	op := n.Parse(builder.Seal())
	for _, want := range []string{"+OK", "-ERR wrong number"} {
		result, _ := op.Apply(n.slot+1, true, nil)
		expectStart(t, string(result.Reply), want)
	}
}

func TestAFieldsNewValueLeavesItsHashsHeadUnwritten(t *testing.T) {
	for level, want := range map[wire.Level]int{version.SteadyHeads - 1: 2, version.SteadyHeads: 1} {
		n := newNodeAt(t, level)
		n.underestimated("HSET h large " + strings.Repeat("x", 5000) + " small 1")
		_, changes := n.Parse(Owner(0).Meter(n.dated(1000, 0, "HSET h small 2"))).Apply(n.slot+1, false, nil)
		pages := 0
		for _, change := range changes {
			if change.Space == machine.Data && IsPageKey(change.Key) {
				pages++
			}
		}
		if pages != want {
			t.Errorf("at level %d it wrote %d pages, want %d", level, pages, want)
		}
	}
}
