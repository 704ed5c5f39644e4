package intake

import (
	"cmp"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/custody"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/replica/pressure"
	"github.com/perchdb/perch/internal/sys/awake"
)

// A write waits for the disks of a majority of voters, and for no keeper's (R37). So keepers with slower disks would
// fall behind for as long as a full load lasted. They would hold no lease, and the voters could trim nothing.
//
// So each origin paces its heavy users while the log outruns a keeper that a majority of replicas needs. One slow keeper
// is not needed while two other replicas keep up. One that is silent or saves nothing holds back nobody: waiting would not help.
const (
	// A keeper whose disk is filling is outrun unless the log brings at most this share of what it saves.
	// So one that is far behind catches up, and writes go on meanwhile.
	catchUpShare = 0.5

	// An origin's pace is a gain times its own recent rate. The gain falls by brakePerBeat for as long as a keeper
	// is outrun, and is easyGain otherwise. Without that bound, all that had waited would fill the disk again at once.
	brakePerBeat = 0.8
	easyGain     = 2

	// minPace is the bytes a second that an origin may always write.
	minPace = 128 << 10

	// An origin may be this far ahead of its pace, or behind it.
	paceSlack = 250 * time.Millisecond

	// maxMilestones covers a minute beat by beat, and what is older ever more coarsely.
	maxMilestones = 2400
)

// A keeperPace slows one origin's writes. The zero keeperPace holds nothing back.
type keeperPace struct {
	milestones milestones
	log        speedometer
	disks      peers.Each[speedometer] // how much of the log each node has saved
	own        speedometer
	taken      float64 // all bytes of this node's writes

	reviewedAt awake.Time
	until      awake.Time // the pace applies
	gain       float64
	credit     float64 // the bytes that may still be taken
}

// A speedometer has the growth of a count over about the last second.
type speedometer struct{ count, rate float64 }

func (s *speedometer) note(count float64, elapsed time.Duration) {
	s.rate = (s.rate + max(count-s.count, 0)) / (1 + elapsed.Seconds())
	s.count = count
}

func (k *keeperPace) spend(bytes int) {
	k.taken += float64(bytes)
	k.credit -= float64(bytes)
}

func (k *keeperPace) holdsBack(now awake.Time) bool { return now < k.until && k.credit <= 0 }

// watchKeepers runs once a beat.
func (in *Intake) watchKeepers(now awake.Time) {
	k, table := &in.keepers, in.cfg.Peers
	if !table.View().IsSplit() {
		return
	}
	elapsed, volume := now.Sub(k.reviewedAt), in.cfg.Gauge.LogVolume()
	k.reviewedAt = now
	k.milestones.add(milestone{table.Self().Report().Received, volume})
	k.log.note(volume, elapsed)
	k.own.note(k.taken, elapsed)

	var outrun []*peers.Peer
	for _, m := range table.View().Members {
		p := table.Get(m.Node)
		saved, isKnown := k.milestones.volumeAt(p.Report().Accepted)
		disk := k.disks.Of(p)
		disk.note(saved, elapsed)
		if m.Completes != "" && p.Is(wire.DiskFilling) && in.isSaving(now, p) && isKnown && k.log.rate > catchUpShare*disk.rate {
			outrun = append(outrun, p)
		}
	}
	k.adjust(now, elapsed, in.neededOf(now, outrun))
}

// adjust sets the pace until the next beat.
func (k *keeperPace) adjust(now awake.Time, elapsed time.Duration, outrun []*peers.Peer) {
	if len(outrun) > 0 || k.holdsBack(now) {
		k.until = now.Add(pressure.Memory)
	}
	switch {
	case len(outrun) == 0:
		k.gain = easyGain
	case slices.ContainsFunc(outrun, peers.Saying(wire.Burdened|wire.Leased)): // It is about to lose its lease.
		k.gain = 0
	default:
		k.gain = min(k.gain, 1) * brakePerBeat
	}
	pace := minPace + k.gain*k.own.rate
	slack := pace * paceSlack.Seconds()
	k.credit = min(max(k.credit+pace*elapsed.Seconds(), -slack), slack)
}

// neededOf returns those of some keepers without which a bin would be on too few replicas that keep up.
func (in *Intake) neededOf(now awake.Time, keepers []*peers.Peer) []*peers.Peer {
	if len(keepers) == 0 {
		return nil
	}
	const keepsUp = 1 // stands for a slot that only such nodes have
	table := in.cfg.Peers
	awaited := custody.Awaited(table.View(), keepsUp, func(m wire.Member) wire.Slot {
		if p := table.Get(m.Node); p.Is(wire.HasJoined) && !p.Is(wire.DiskFilling) && in.isSaving(now, p) {
			return keepsUp
		}
		return 0
	})
	return slices.DeleteFunc(keepers, func(p *peers.Peer) bool { return !slices.Contains(awaited, p.Node) })
}

// A milestone is how many bytes of the log this node had received when it reached a slot.
type milestone struct {
	slot   wire.Slot
	volume float64
}

// milestones turn a node's progress in slots into bytes, since a slot may hold one write or thousands. Their slots ascend.
type milestones []milestone

func (all *milestones) add(next milestone) {
	list := *all
	if len(list) > 0 && next.slot <= list[len(list)-1].slot {
		return
	}
	if len(list) == maxMilestones {
		for i := range maxMilestones / 4 {
			list[i] = list[2*i]
		}
		list = slices.Delete(list, maxMilestones/4, maxMilestones/2)
	}
	*all = append(list, next)
}

// volumeAt does not know the slots from before this process began to watch.
func (all milestones) volumeAt(slot wire.Slot) (volume float64, isKnown bool) {
	i, isExact := slices.BinarySearchFunc(all, slot, func(m milestone, slot wire.Slot) int { return cmp.Compare(m.slot, slot) })
	switch {
	case isExact:
		return all[i].volume, true
	case i == 0:
		return 0, false
	case i == len(all):
		return all[i-1].volume, true
	}
	from, to := all[i-1], all[i]
	return from.volume + (to.volume-from.volume)*float64(slot-from.slot)/float64(to.slot-from.slot), true
}
