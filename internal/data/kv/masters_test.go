package kv_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/kv/kvtest"
	"github.com/perchdb/perch/internal/protocol/master"
)

func TestTheRecordOfTheMastersIsReadAndWrittenLikeAKey(t *testing.T) {
	state := kvtest.NewState()
	m := kv.NewMachine(state)
	change := m.Parse(kv.Owner(0).Meter(kv.ChangeMasters(1, []master.Seat{{Region: "use", Node: "use-1", State: master.Seated}})))
	writes, reads := change.Footprint(), m.Parse(kv.ReadMasters()).Footprint()
	if !writes.Writes || reads.Writes || len(reads.Keys) == 0 || !slices.EqualFunc(writes.Keys, reads.Keys, bytes.Equal) {
		t.Fatalf("the footprints are %+v and %+v", writes, reads)
	}
	_, changes := change.Apply(1, false, nil)
	state.Apply(changes)

	restarted := kv.NewMachine(state)
	read, _ := restarted.ParseForwarded(kv.ReadMasters()).Look(nil, 0)
	record, err := kv.ParseMasters(read.Reply)
	if err != nil || record.Seat("use").Node != "use-1" || restarted.Position() != 0 {
		t.Errorf("after a restart, the record is %+v, %v, and the stream has %d entries", record, err, restarted.Position())
	}
}
