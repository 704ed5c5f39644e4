package codec

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/s2"

	"github.com/perchdb/perch/internal/peer/codec/pb"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// batchOf returns commands as a stock client sends them: each has a token, a key, and a random value of 64 bytes.
func batchOf(rng *rand.ChaCha8, count int) (batch []byte) {
	for range count {
		value := make([]byte, 64)
		_, _ = rng.Read(value)
		batch = fmt.Appendf(batch, "1799562200003\x04ONCE\x20%016x%016x\x03SET\x14ent:%016d\x40%s", rng.Uint64(), rng.Uint64(), rng.Uint64()%1e7, value)
	}
	return batch
}

func appendOf(writes ...wire.Write) *wire.Message {
	a := &wire.Append{}
	for _, w := range writes {
		a.Entries = append(a.Entries, wire.Entry{Write: w})
	}
	return &wire.Message{Body: a}
}

// isSame compares messages but for their writes' Packings.
func isSame(a, b *wire.Message) bool {
	return bytes.Equal(AppendMessage(nil, a), AppendMessage(nil, b))
}

func TestABatchIsCompressedAndArrivesWhole(t *testing.T) {
	rng := rand.NewChaCha8([32]byte{})
	random := make([]byte, 1000)
	_, _ = rng.Read(random)
	writes := []wire.Write{
		{Seq: 1, Command: batchOf(rng, 50)}, {Seq: 2, Command: batchOf(rng, 1)}, {Seq: 3, Command: random},
		{Seq: 4, Command: bytes.Repeat([]byte("v"), maxCompressed)}, {Seq: 5, Command: batchOf(rng, 300)}, {Seq: 6},
	}
	origin, leader := Stream{Compresses: true}, Stream{Compresses: true}
	submit := &wire.Message{Body: &wire.Submit{Writes: writes}}
	data := origin.Append(nil, submit)
	if saved := len(AppendMessage(nil, submit)) - len(data); saved < maxCompressed*9/10+len(writes[0].Command)/6 {
		t.Errorf("only %d bytes were saved", saved)
	}
	got, err := leader.Parse(data)
	if err != nil || !isSame(got, submit) {
		t.Fatalf("the writes came as %+v, %v", got, err)
	}

	data = leader.Append(nil, appendOf(got.Body.(*wire.Submit).Writes...))
	if got, err := ParseMessage(data); err != nil || !isSame(got, appendOf(writes...)) {
		t.Fatalf("the log came as %+v, %v", got, err)
	}
}

// The origin here uses another encoder, so a batch that was compressed again would have other bytes.
func TestALateLinkGetsABatchAsItCame(t *testing.T) {
	rng := rand.NewChaCha8([32]byte{})
	leader := Stream{Compresses: true}
	var log []wire.Write
	var came [][]byte
	for seq := range uint64(5000) {
		data := s2.EncodeSnappy(nil, batchOf(rng, 10))
		submit := &pb.Submit{Writes: []*pb.Write{{Seq: seq + 1, Compressed: data}}}
		got, err := leader.Parse(marshal(nil, &pb.Message{Body: &pb.Message_Submit{Submit: submit}}))
		if err != nil {
			t.Fatal(err)
		}
		log, came = append(log, got.Body.(*wire.Submit).Writes...), append(came, data)
	}
	for i, w := range log {
		if !bytes.Contains(leader.Append(nil, appendOf(w)), came[i]) {
			t.Fatalf("batch %d was compressed again", i)
		}
	}
}

// An earlier build can read only the entries of the levels that it has.
func TestABatchIsSavedAsItCameIfItsLevelAllows(t *testing.T) {
	for _, level := range []wire.Level{version.CompressedLog - 1, version.CompressedLog} {
		want := appendOf(wire.Write{Seq: 1, Level: level, Command: batchOf(rand.NewChaCha8([32]byte{}), 50)}, wire.Write{Seq: 2, Level: level})
		came, err := ParseMessage((&Stream{Compresses: true}).Append(nil, want))
		if err != nil {
			t.Fatal(err)
		}
		var saved []byte
		PutEntries(came.Entries(), func(size int) []byte { saved = make([]byte, size); return saved })
		if isPlain := bytes.Contains(saved, want.Entries()[0].Command); isPlain != (level < version.CompressedLog) {
			t.Errorf("at level %d, whether it was saved plain is %v", level, isPlain)
		}
		entries, err := ParseEntries(saved)
		if got := (&wire.Message{Body: &wire.Append{Entries: entries}}); err != nil || !isSame(got, want) {
			t.Errorf("at level %d it was read as %+v, %v", level, entries, err)
		}
	}
}

func TestCommandsAroundTheSizeOfAPieceArriveWhole(t *testing.T) {
	batch := batchOf(rand.NewChaCha8([32]byte{}), 300)
	for _, size := range []int{maxPiece, maxPiece + 1, 2 * maxPiece, 2*maxPiece + 1, maxCompressed, minCompressed * 2} {
		if got, err := s2.Decode(nil, shrink(batch[:size])); err != nil || !bytes.Equal(got, batch[:size]) {
			t.Errorf("a command of %d bytes came as another: %v", size, err)
		}
	}
}

// A parcel leaves out a command's end.
func TestACommandIsNeverSentAsAnother(t *testing.T) {
	rng := rand.NewChaCha8([32]byte{})
	first, other := batchOf(rng, 50), batchOf(rng, 50)
	s, shared := Stream{Compresses: true}, new(wire.Packing)
	for _, command := range [][]byte{first, other, other[:1000]} {
		want := appendOf(wire.Write{Seq: 1, Command: command, Packing: shared})
		if got, err := ParseMessage(s.Append(nil, want)); err != nil || !isSame(got, want) {
			t.Errorf("a command of %d bytes came as another: %v", len(command), err)
		}
	}
}

func TestBadCompressedCommandsAreRefused(t *testing.T) {
	largest := s2.Encode(nil, make([]byte, maxCompressed))
	for name, c := range map[string]struct {
		data  []byte
		count int
	}{
		"cut short": {largest[:len(largest)-1], 1},
		"too large": {s2.Encode(nil, make([]byte, maxCompressed+1)), 1},
		"empty":     {s2.Encode(nil, nil), 1},
		"too many":  {largest, maxExpanded/maxCompressed + 1},
	} {
		submit := &pb.Submit{}
		for range c.count {
			submit.Writes = append(submit.Writes, &pb.Write{Compressed: c.data})
		}
		if _, err := ParseMessage(marshal(nil, &pb.Message{Body: &pb.Message_Submit{Submit: submit}})); err == nil {
			t.Errorf("%s: it was parsed", name)
		}
	}
}
