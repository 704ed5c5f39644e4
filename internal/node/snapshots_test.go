package node

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/store"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestASnapshotsProgressIsCountedBeforeCompression(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	open := func() *store.Store {
		s, err := store.Open("/data", store.Options{Cluster: "c", Node: "n", Memory: 64 << 20, FS: vfs.NewMem()})
		check(err)
		t.Cleanup(func() { check(s.Close()) })
		return s
	}
	const keys, size = 100, 32 << 10
	from, to := open(), open()
	save := &machine.Save{Checkpoint: &wire.Checkpoint{Slot: 1}}
	for i := range keys {
		save.Mutations = append(save.Mutations, machine.Mutation{Space: machine.Data, Key: fmt.Append(nil, i), Value: make([]byte, size)})
	}
	check(from.SaveState([]*machine.Save{save}))
	var sent bytes.Buffer
	check(from.WriteBackup(t.Context(), &sent, backup.Place{}, kv.Head))
	s := newSnapshots(to, nil, nil)
	s.fetched.Store(int64(sent.Len()))
	_, err := to.FetchSnapshot(t.Context(), struct {
		io.Reader
		io.Writer
	}{&sent, io.Discard})
	check(err)
	if _, got := s.progress(); got < keys*size || got > 2*keys*size {
		t.Errorf("%d bytes of values count as %d", keys*size, got)
	}
}
