package kv

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestABufferLastsUntilItsSlotIsSaved(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var saved wire.Slot
	var m Machine
	m.ReuseSaved(func() wire.Slot { return saved }, MaxSpare)
	unsaved := map[wire.Slot][][]byte{}
	blocks, taken := map[*byte]bool{}, 0
	for slot := wire.Slot(1); slot <= 300; slot++ {
		m.beginBatch(slot)
		for range random.IntN(200) {
			size := 1 + random.IntN(8<<10)
			unsaved[slot] = append(unsaved[slot], append(m.spare.take(size), bytes.Repeat([]byte{byte(slot)}, size)...))
			blocks[&m.spare.block[0]] = true
			taken += size
		}
		for lag := slot / 100; saved+lag < slot; delete(unsaved, saved) {
			saved++
			for _, buffer := range unsaved[saved] {
				if bytes.Count(buffer, []byte{byte(saved)}) != len(buffer) {
					t.Fatalf("a buffer of slot %d was written over by slot %d", saved, slot)
				}
			}
		}
	}
	if made := len(blocks) * spareBlock; made > taken/10 {
		t.Errorf("%d bytes of blocks were made for %d of buffers", made, taken)
	}
}
