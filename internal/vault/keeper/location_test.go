package keeper

import (
	"context"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/vault/bucket"
)

type unreadableBucket struct {
	bucket.Bucket
	fails func(name string) bool
}

func (b unreadableBucket) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	if b.fails(name) {
		return nil, syscall.EIO
	}
	return b.Bucket.Get(ctx, name)
}

func (w *world) failReads(fails func(name string) bool, at ...wire.NodeID) {
	for _, name := range at {
		v := &w.nodes[name].keeper.vault
		v.Bucket = unreadableBucket{v.Bucket, fails}
	}
}

func TestAVoterThatCannotReachARenewedLocationStopsNoOther(t *testing.T) {
	w := newWorld(t)
	w.failReads(func(string) bool { return true }, "c")
	w.check(os.RemoveAll(w.dir))
	w.check(os.Mkdir(w.dir, 0o700))
	if w.rounds(emptyRounds, everyone...); !w.nodes["c"].keeper.MayHaveLocation() {
		t.Error("a short outage made it withdraw its report")
	}
	w.expectEmpty(w.dir)
	w.rounds(10, everyone...)
	if w.expectNoGap(); !strings.Contains(w.status("a").Flaw, "found empty") {
		t.Errorf("no warning: %+v", w.status("a"))
	}
}
