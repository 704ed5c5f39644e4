package batch

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
)

// pack seals a batch whenever the next command does not fit.
func pack(commands [][]byte) (batches [][]byte) {
	var b Builder
	for _, command := range commands {
		if !b.Fits(command) {
			batches = append(batches, b.Seal())
		}
		b.Add(command)
	}
	return append(batches, b.Seal())
}

func TestBatchesKeepEveryCommandInOrderWithinTheirBounds(t *testing.T) {
	for _, largest := range []int{1, 200, 2 * maxShared} {
		var commands, unpacked [][]byte
		for i := range 3000 {
			commands = append(commands, fmt.Appendf(nil, "%0*d", i*7919%largest, i))
		}
		batches := pack(commands)
		for _, encoded := range batches {
			held := slices.Collect(Commands(encoded))
			unpacked = append(unpacked, held...)
			if Count(encoded) != len(held) || len(held) > MaxCommands || len(encoded) > MaxBytes {
				t.Fatalf("a batch of %d bytes has %d commands, and counts %d", len(encoded), len(held), Count(encoded))
			}
			if len(held) > 1 && slices.ContainsFunc(held, func(command []byte) bool { return !MayShare(command) }) {
				t.Fatal("a large command shares its slot")
			}
		}
		if !slices.EqualFunc(commands, unpacked, bytes.Equal) {
			t.Errorf("commands of up to %d bytes came back changed", largest)
		}
		if largest <= 200 && len(batches) > 12 {
			t.Errorf("commands of up to %d bytes took %d batches", largest, len(batches))
		}
	}
}

func TestABatchOfOneIsItsCommand(t *testing.T) {
	if batches := pack([][]byte{[]byte("alone")}); string(batches[0]) != "alone" {
		t.Errorf("got %q", batches)
	}
}

func TestADamagedBatchIsOneCommand(t *testing.T) {
	whole := pack([][]byte{[]byte("first"), []byte("second"), []byte("third")})[0]
	damaged := [][]byte{append(bytes.Clone(whole), 0)}
	for size := range len(whole) {
		damaged = append(damaged, whole[:size])
	}
	for _, encoded := range damaged {
		if held := slices.Collect(Commands(encoded)); len(held) != 1 || !bytes.Equal(held[0], encoded) {
			t.Errorf("%q holds %q", encoded, held)
		}
	}
}
