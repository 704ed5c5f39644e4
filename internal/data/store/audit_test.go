package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/machine"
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
