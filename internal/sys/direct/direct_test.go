package direct

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
)

func TestABatchReadsAnyPartsOfAFile(t *testing.T) {
	const count, maxSize = 8, 10_000
	content := make([]byte, 50_001)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	f, err := Open(path)
	if err != nil {
		t.Skip("no direct reads here:", err)
	}
	defer f.Close()
	b, err := NewBatch(count, maxSize)
	if err != nil {
		t.Skip("no batches of reads here:", err)
	}
	defer b.Close()
	random := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		var want [count][]byte
		for i := range want {
			from, size := random.IntN(len(content)), 1+random.IntN(maxSize)
			if i == 0 {
				from = len(content) - size
			}
			if b.Add(f, int64(from), size); from+size <= len(content) {
				want[i] = content[from:][:size]
			}
			if i == 2 || i == count-1 {
				b.Start()
				b.Wait()
			}
		}
		for i := range want {
			if got := b.Result(i); !bytes.Equal(got, want[i]) {
				t.Fatalf("read %d gave %d bytes that are not the %d wanted", i, len(got), len(want[i]))
			}
		}
		b.Reset()
	}
}
