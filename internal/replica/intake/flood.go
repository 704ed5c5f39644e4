package intake

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/policy/admission"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/replica/pressure"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// A log that brings floodBytes a second may outrun a healthy disk. Writes below
	// largeWrite run out of processor time first, which is for package pressure to deal with.
	floodBytes = 8 << 20
	largeWrite = 4 << 10

	// While a light user writes, a heavy one is held back for a disk from sharedFloodBytes on, so that the light one
	// keeps that node. A disk that takes less, or has saved nothing for diskHang, is sick.
	sharedFloodBytes = 1 << 20
	diskHang         = 5 * time.Second
	sharingMemory    = time.Minute

	// When that disk has caught up, an origin may have this share of a second's log in flight.
	resumeShare = 8
)

// flood holds heavy writers back for the sake of the slowest holder's disk.
//
// A write needs only a majority's disks, so the slowest one slows nobody down. Under a flood
// it would fall behind until its node lost its lease. A disk that is sick cannot hold the log
// below the rate of a flood, so its node does lose its lease, and then no longer counts.
type flood struct {
	until awake.Time // writes have lately outrun a disk

	writers  map[admission.User]awake.Time // when each user's last command ran
	isShared bool                          // one of them is light, and wrote within sharingMemory

	disks peers.Each[progress]
}

// progress is how far a node had saved the log at the last beat, and when that last changed.
type progress struct {
	saved   wire.Slot
	savedAt awake.Time
}

// WatchDisks runs once a beat.
func (in *Intake) WatchDisks(now awake.Time) {
	in.reviewWriters(now)
	in.noteSaves(now, in.cfg.Peers.Self())
	for _, p := range in.cfg.Peers.Others() {
		in.noteSaves(now, p)
	}
	if in.outrunsADisk(now) {
		in.flood.until = now.Add(pressure.Memory)
	}
	in.watchKeepers(now)
}

// reviewWriters keeps isShared up to date. Among users of about the same load nobody is light. To
// hold them back would then spare nobody, and one sick disk would fail the writes at every node.
func (in *Intake) reviewWriters(now awake.Time) {
	f, heavy := &in.flood, in.accounts.Heavy()
	f.isShared = false
	for user, at := range f.writers {
		if now > at.Add(sharingMemory) {
			delete(f.writers, user)
		} else if heavy.Spares(user) {
			f.isShared = true
		}
	}
}

func (in *Intake) noteSaves(now awake.Time, p *peers.Peer) {
	if disk := in.flood.disks.Of(p); p.Report().Accepted != disk.saved {
		*disk = progress{saved: p.Report().Accepted, savedAt: now}
	}
}

// isSaving reports whether a node is heard, and its disk does not hang.
func (in *Intake) isSaving(now awake.Time, p *peers.Peer) bool {
	return !p.IsSilent() && now <= in.flood.disks.Of(p).savedAt.Add(diskHang)
}

// feedsFlood reports whether a write must wait for some holder's disk.
func (in *Intake) feedsFlood(now awake.Time, t *ticket) bool {
	if t.IsRead || now >= in.flood.until || in.IsLight(t.Quote.User()) {
		return false
	}
	if !in.flood.isShared && (t.Size < largeWrite || t.account.HasOneOpen()) {
		return false
	}
	// If all that had waited went at once, it would fill the disk again before any report came.
	window := float64(pressure.MinWindowBytes)
	if in.flood.isShared {
		window = min(window, in.cfg.Gauge.ByteRate()/resumeShare)
	}
	return in.outrunsADisk(now) || float64(in.cfg.Flight.Bytes) >= window
}

// outrunsADisk reports whether the log is a flood, and some holder's disk is not keeping up.
func (in *Intake) outrunsADisk(now awake.Time) bool {
	rate := in.cfg.Gauge.ByteRate()
	isFlood := rate >= floodBytes
	isSharedFlood := rate >= sharedFloodBytes && in.flood.isShared
	isFilling := func(p *peers.Peer) bool {
		switch {
		case p.IsSilent() || !p.Is(wire.DiskFilling):
			return false
		case isFlood && p.Is(wire.Leased):
			return true
		case !isSharedFlood || !in.isSaving(now, p):
			return false
		}
		// A node may have handed back its lease because of that disk, and still take its clients' writes.
		return p.Is(wire.Leased) || p.Is(wire.Current)
	}
	return isFilling(in.cfg.Peers.Self()) || slices.ContainsFunc(in.cfg.Peers.Others(), isFilling)
}
