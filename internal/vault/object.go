package vault

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A Timeline is one log without forks. A restore makes a new Cluster.
// A forced recovery that loses some of the kept log takes the next Number.
type Timeline struct {
	Cluster uint64 `json:"cluster,string"`
	Number  int    `json:"number"`
}

func (t Timeline) String() string { return fmt.Sprintf("%016x-%d", t.Cluster, t.Number) }

// An Object is a full backup as of slot Last, or a segment of the log with the slots in (After, Last].
// Objects never change. Segments may overlap, since two nodes may write at once during a takeover.
type Object struct {
	Timeline    Timeline
	IsFull      bool
	After, Last wire.Slot
	Position    uint64 // of a full backup's last write
	Digest      uint64 // names the whole log through Last: see package lineage

	// A full backup has no write from after its Time. The log through
	// a segment has every write that was acknowledged before its Time.
	Time time.Time

	// These are not in its name.
	Receipt  Receipt
	Modified time.Time // as it was listed
}

// HasReceipt is false for an object of an earlier release, and if its writer failed just after storing it.
func (o Object) HasReceipt() bool { return o.Receipt.Size != 0 }

// Times in the first year of the Unix epoch stand for none.
const noTimes = 365 * 24 * time.Hour

// NoTime returns a Time for a segment that has none. It is random, so that two uploads never have the same name.
func NoTime() time.Time { return time.UnixMilli(rand.N(noTimes).Milliseconds()) }

// HasTime is false for a segment that was stored while the clocks were in doubt, or did not end its round.
func (o Object) HasTime() bool { return o.Time.UnixMilli() >= noTimes.Milliseconds() }

const (
	fullName    = "%016x-%d-full-%020d-position-%d-%016x-%d.age"
	segmentName = "%016x-%d-log-%020d-after-%d-%016x-%d.age"
)

// Name has all that nodes need in order to go on, or to prune.
func (o Object) Name() string {
	format, detail := segmentName, uint64(o.After)
	if o.IsFull {
		format, detail = fullName, o.Position
	}
	return fmt.Sprintf(format, o.Timeline.Cluster, o.Timeline.Number, o.Last, detail, o.Digest, o.Time.UnixMilli())
}

func parseName(name string) (o Object, ok bool) {
	var millis int64
	scan := func(format string, detail any) bool {
		_, err := fmt.Sscanf(name, format, &o.Timeline.Cluster, &o.Timeline.Number, &o.Last, detail, &o.Digest, &millis)
		return err == nil
	}
	o.IsFull = scan(fullName, &o.Position)
	isSegment := !o.IsFull && scan(segmentName, &o.After) && o.After < o.Last
	o.Time = time.UnixMilli(millis).UTC()
	return o, (o.IsFull || isSegment) && o.Name() == name
}

// Contradicts reports whether the object is proven to be of another log than one which reaches its last slot.
func (o Object) Contradicts(log lineage.Lineage) bool {
	digest := log.Digest(o.Last)
	return digest != 0 && o.Digest != 0 && digest != o.Digest
}
