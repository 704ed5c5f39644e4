package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// audit saves what is queued with an audit, and one more write in the same call. It returns the audit's hash.
func (d *driver) audit() uint64 {
	audited := d.queued
	audited.Audit = true
	d.queued = machine.Save{}
	d.put("later", randomValue(16))
	later := d.queued
	d.queued = machine.Save{}
	must(d.t, d.Save([]*machine.Save{&audited, &later}))
	eventually(d.t, "the audit ends", func() bool {
		slot, _ := d.Audited(d.Share())
		return slot == audited.Checkpoint.Slot
	})
	d.expectSaved(d.data)
	_, hash := d.Audited(d.Share())
	return hash
}

func TestAnAuditHashesTheDataAsOfItsCheckpoint(t *testing.T) {
	large := randomValue(chunkSize) // so that the last key is in another chunk
	hashOf := func(last string, earlier ...string) uint64 {
		d := start(t, testOptions(vfs.NewMem()))
		for _, key := range earlier {
			d.put(key, []byte("gone"))
			d.save()
			d.put(key, nil)
		}
		d.put("a", large)
		d.put("z", []byte(last))
		return d.audit()
	}
	if hashOf("same") != hashOf("same", "b", "z") {
		t.Error("equal data has two hashes")
	}
	if hashOf("same") == hashOf("sane") {
		t.Error("an altered value has the same hash")
	}
}

func TestANodeThatChangesItsReplicaDuringAnAuditCountsOnce(t *testing.T) {
	const self, keeper = "use-1", "use-2"
	own, other := shareOf(t, "1/2"), shareOf(t, "2/2")
	for name, c := range map[string]struct {
		members  []wire.Member // at the audit's slot
		isSource bool
	}{
		"its own keeper":    {[]wire.Member{{Node: self, Voter: true}, {Node: keeper, Completes: self}}, true},
		"another's keeper":  {[]wire.Member{{Node: self, Voter: true}, {Node: keeper, Completes: "use-3"}}, false},
		"a spare":           {[]wire.Member{{Node: self, Voter: true}, {Node: keeper}}, false},
		"a keeper promoted": {[]wire.Member{{Node: self, Completes: "use-3"}}, false},
	} {
		d := startPartial(t, "1/2", startWhole(t, 10))
		d.put("k", []byte("v"))
		d.queued.Audit, d.queued.Checkpoint.Members = true, c.members
		d.save()
		eventually(t, "the audit ends", func() bool { return d.WantsSums(other.Span()) })
		d.AddSums(keeper, Sums{Slot: d.slot, Bins: other.Span(), Each: make([]uint64, other.Span().Len())})
		if slot, _ := d.Audited(share.Whole); slot != d.slot || d.AuditRestsOnCopy(other) == c.isSource {
			t.Errorf("with %s, the audit is of slot %d, and rests on a copy: %v", name, slot, d.AuditRestsOnCopy(other))
		}
		if d.AuditRestsOnCopy(own) == c.members[0].Voter {
			t.Errorf("with %s, the node's own bins rest on a copy: %v", name, d.AuditRestsOnCopy(own))
		}
	}
}
