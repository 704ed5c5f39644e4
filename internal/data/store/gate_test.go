package store

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestASourceSendsNoShareToAVoter(t *testing.T) {
	roster.ShutGate(t)
	source, d := startWhole(t, 10), start(t, spreadOptions(t, vfs.NewMem(), "1/2"))
	source.put("one", []byte("more"))
	source.queued.Checkpoint.Members = []wire.Member{{Node: "use-1", Voter: true}}
	source.save()
	if _, err := d.fetch(source.Store, &link{}); err == nil || !strings.Contains(d.Declined(), "a voter must store every key") {
		t.Errorf("the error is %v, and the reason %q", err, d.Declined())
	}
}
