// Package preload keeps commands that would wait for the disk out of the log, where they
// would hold up every user's writes. It only withholds, so no answer depends on it.
package preload

import (
	"maps"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// A command that reads more than maxKeys asks for them to be loaded first.
	maxKeys = 64

	// MaxWait is how long it waits for that at most. A node with a sick disk is not waited for.
	// It is less than the second after which a waiting command is refused.
	MaxWait = 900 * time.Millisecond

	// A user's keys may be this far ahead of what the loaders can have read.
	maxLead = 150 * time.Millisecond

	// No one command counts as more than maxCharge.
	maxCharge = 2 * time.Second

	// maxReported bounds the requests that one report names. Any others count as done.
	maxReported = 64
)

// A Preloader is one node's part in having keys in memory by the time that their commands run.
//
// Every node starts to load a command's keys when it receives the slot. That is enough for a
// few keys. Two more things are needed while some node's data exceeds its memory:
//
//   - A round trip is too short for thousands of keys. So the origin of such a command first logs a
//     request to load them. It sends the command once the leased nodes report that done.
//   - A pipeline of small commands can outrun the loaders just as well. So each origin counts the
//     keys on disk that each user's commands name, and lets them go at the rate of the loaders.
//
// With shares on, only a command's origin loads its spread keys, since the log brings them to the others (R34).
type Preloader struct {
	// Holder is set at a node with a share.
	Holder machine.Holder

	loaders machine.Loaders // nil if all data is always in memory
	loads   []machine.Load  // scratch

	// The time for each key at this node, and at a typical one. Each is zero if no disk is read.
	own, typical time.Duration

	// due has the time by which each user's keys so far should be loaded.
	due map[machine.User]time.Duration

	window window

	serving  []served
	reported []wire.Slot // the slots of those; replaced and never changed, as reports share it
}

// served is a request whose keys this node is loading.
type served struct {
	slot    wire.Slot
	loading machine.Loading
}

// New returns a Preloader. loaders may be nil.
func New(loaders machine.Loaders) *Preloader {
	p := &Preloader{loaders: loaders, due: map[machine.User]time.Duration{}}
	p.Review(0, nil)
	return p
}

// Review is given the reports of the leased peers, a few times a second.
func (p *Preloader) Review(now time.Duration, leased []*wire.Report) {
	maps.DeleteFunc(p.due, func(_ machine.User, due time.Duration) bool { return due < now })
	if p.loaders != nil {
		p.own = p.loaders.TimePerKey()
	}
	times := []time.Duration{p.own}
	for _, report := range leased {
		times = append(times, report.LoadTime)
	}
	times = slices.DeleteFunc(times, func(t time.Duration) bool { return t == 0 })
	slices.Sort(times)
	p.typical = 0
	if len(times) > 0 {
		p.typical = times[(len(times)-1)/2] // The median, so that one sick disk slows nobody.
	}
}

// IsNeeded reports whether this node or a leased one has keys that are only on disk.
func (p *Preloader) IsNeeded() bool { return p.typical > 0 }

// LoadTime is for this node's report, and so is Loading.
func (p *Preloader) LoadTime() time.Duration { return p.own }

// Loading returns the slots of the requests that this node has yet to finish.
func (p *Preloader) Loading() []wire.Slot { return p.reported }

// A Command is anything that reads keys.
type Command interface {
	AppendLoads([]machine.Load) []machine.Load
}

func (p *Preloader) loadsOf(command Command) []machine.Load {
	clear(p.loads)
	p.loads = command.AppendLoads(p.loads[:0])
	return p.loads
}

// Receive starts to load the keys of a slot that has just arrived. isOwn says that this node is its origin.
func (p *Preloader) Receive(now time.Duration, slot wire.Slot, command Command, isOwn bool) {
	p.window.forgetFrom(slot)
	if p.own == 0 {
		return
	}
	for _, load := range p.loadsOf(command) {
		if load.ForReply && !isOwn {
			continue
		}
		loading, onDisk := p.window.start(p.loaders, slot, load)
		if loading == nil {
			continue
		}
		// A user's other origins count too. They must not shut this one out, as they would while it catches up.
		if !isOwn && !p.IsAhead(now, load.User) {
			p.charge(now, load.User, onDisk)
		}
		if load.Requested && len(p.serving) < maxReported {
			p.serving = append(p.serving, served{slot, loading})
			p.reported = append(slices.Clip(p.reported), slot)
		}
	}
}

// Poll starts the loads whose turn has come, and notices those that have finished.
func (p *Preloader) Poll(now time.Duration, applied wire.Slot) {
	p.window.advance(p.loaders, applied)
	p.serving = slices.DeleteFunc(p.serving, func(s served) bool { return s.loading.Left() == 0 })
	if len(p.serving) == len(p.reported) {
		return
	}
	p.reported = nil
	for _, s := range p.serving {
		p.reported = append(p.reported, s.slot)
	}
}

// MustWait reports whether a command reads keys, and its user is too far ahead of the loaders.
func (p *Preloader) MustWait(now time.Duration, user machine.User, command Command) bool {
	return p.IsAhead(now, user) && len(p.loadsOf(command)) > 0
}

// IsAhead reports whether a user's next keys must wait before they are loaded.
func (p *Preloader) IsAhead(now time.Duration, user machine.User) bool {
	return p.due[user] > now+maxLead
}

// Prepare is for a command's origin. It starts to load the keys here, and counts them, since the other nodes
// will have about as many on disk. It returns that loading and the load to request first. Either may be nil.
func (p *Preloader) Prepare(now time.Duration, user machine.User, command Command) (local machine.Loading, wide *machine.Load) {
	if !p.IsNeeded() {
		return nil, nil
	}
	for _, load := range p.loadsOf(command) {
		var onDisk int
		if p.own > 0 {
			local, onDisk = p.loaders.Start(load)
			p.charge(now, user, onDisk)
		}
		if max(len(load.Keys), onDisk)-load.Supplied > maxKeys && !load.ForReply {
			wide = new(load)
		}
	}
	return local, wide
}

// Hold keeps the keys of a waiting write in memory, if they may have to come from keepers and there is room. It may return nil.
func (p *Preloader) Hold(command Command) machine.Hold {
	if p.Holder == nil {
		return nil
	}
	for _, load := range p.loadsOf(command) {
		if load.Supplied == 0 {
			continue
		}
		if _, isWelcome := p.Holder.HoldingCost(len(load.Keys)); isWelcome {
			return p.Holder.HoldKeys(load.Keys, load.Hashes, false)
		}
	}
	return nil
}

// Load starts to load keys that only this node needs, and counts them. It returns nil if there is nothing to wait for.
func (p *Preloader) Load(now time.Duration, load machine.Load) machine.Loading {
	if p.loaders == nil {
		return nil
	}
	loading, onDisk := p.loaders.Start(load)
	p.charge(now, load.User, onDisk)
	return loading
}

func (p *Preloader) charge(now time.Duration, user machine.User, onDisk int) {
	if onDisk > 0 {
		p.due[user] = max(p.due[user], now) + min(time.Duration(onDisk)*p.typical, maxCharge)
	}
}

// IsServed reports whether this node and its leased peers have loaded the keys of the request in a slot.
func (p *Preloader) IsServed(slot wire.Slot, leased []*wire.Report) bool {
	isBusy := func(report *wire.Report) bool {
		return report.Received < slot || slices.Contains(report.Loading, slot)
	}
	return !slices.Contains(p.reported, slot) && !slices.ContainsFunc(leased, isBusy)
}
