package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/horizon"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/sys/config"
)

// Node is a machine: a clock, a disk, links to the others, and at most one
// process. Its methods are the faults that a script can bring on it. One that
// makes no sense, such as pausing a node that is down, does nothing.
type Node struct {
	Name   wire.NodeID
	Region string

	// Build is the feature levels of the binary on the machine. Each start reads it anew.
	Build Build

	// TooOld is why its last process stopped or could not start, if that was for its build (R29).
	TooOld error

	// MaxClockOffset is what the node's own cluster file says. Each start reads it anew.
	MaxClockOffset time.Duration

	// Daemon is the machine's time daemon. If there is one, a file without max_clock_offset
	// has clock_source = "daemon".
	Daemon *Daemon

	// File is the cluster file, from which an empty node learns whom it may copy. Nil
	// stands for one that names every node, and is up to date about the voters.
	File *config.Cluster

	// Horizons is the node's plan for R32, if the run's Tuning has one. A change takes effect at once.
	Horizons horizon.Plan

	// SyncTime is how long the disk takes to sync.
	SyncTime time.Duration

	Hardware

	// Borrows has the bins whose keys the node must get from a keeper, once spreading is on: see inputs.go.
	Borrows share.Share

	// Share is what the cluster file gives the node. An empty disk takes it at a start.
	Share share.Share

	// AsksNobody keeps the node from using the link, so that the reads which it cannot answer go through the log.
	AsksNobody bool

	// DuringInstall, if set, is called when a snapshot has just replaced the data. Other goroutines run then, in a real node.
	DuringInstall func()

	// Backups, if set, stands for the node's scheduled backups from its next start.
	Backups replica.Backups

	// DiskLags has the node believe that its disk has a long backlog.
	DiskLags bool

	// DiskRoom is how full the node believes its disk to be.
	DiskRoom machine.Room

	// DiskTight says that the disk is too small for rewrites at full speed.
	DiskTight bool

	// StreamRoom, unless zero, is the longest stream that the disk could hold.
	StreamRoom uint64

	// Warming has the node believe that its data is not yet in memory.
	Warming bool

	// SnapshotRate, unless zero, is how many bytes a second it sends of a snapshot, which
	// is then taken to have SnapshotSize bytes, or else slowSnapshot.
	SnapshotRate int
	SnapshotSize int64

	world         *World
	index, region int
	links         []*Link // by the receiver's index
	drift         float64 // how much too fast Mono runs
	wallError     time.Duration
	disk          *Disk
	process       *process // nil while the node is down
	stutters      int      // counts changes of stuttering, to end the old rhythm

	ordered map[wire.Slot]bool // the slots whose commands this process carries out, until they are saved

	unlisted    bool          // its processes take their numbers as an earlier release did: see wire.Incarnation.IsListed
	joinedUntil time.Duration // when its last process that had joined ended

	nominated bool // somebody has asked for its promotion
	dismissed bool // somebody has asked for its removal
	forked    bool // the script has made its data differ from that of a majority
	halted    bool // it has learned of its removal
}

const (
	epoch       = 1_800_000_000 * time.Second // the true wall time when a run begins
	maxDrift    = 200e-6
	healthySync = time.Millisecond
	leaveWithin = 5 * time.Second
)

// NewNode starts a new machine with an empty disk. It is not yet a member.
func (w *World) NewNode(region string) *Node {
	neighbours := where(w.nodes, func(n *Node) bool { return n.Region == region })
	n := &Node{
		Name: wire.NodeID(fmt.Sprintf("%s-%d", region, len(neighbours)+1)), Region: region, SyncTime: healthySync, Hardware: usualHardware,
		world: w, index: len(w.nodes), region: slices.Index(w.regions, region),
		drift: maxDrift * pick(w, -1, 1, 2*w.rand.Float64()-1), disk: &Disk{},
	}
	n.Build = w.firstBuild()
	n.MaxClockOffset = w.drawBound()
	n.wallError = w.drawWallErrorWithin(n.MaxClockOffset)
	n.Daemon = w.drawDaemon()
	if plan := w.options.Tuning.Horizons; plan != nil {
		n.Horizons = *plan
	}
	w.nodes, w.byName[n.Name] = append(w.nodes, n), n
	for _, other := range w.nodes {
		n.links = append(n.links, &Link{from: n, to: other})
		if other != n {
			other.links = append(other.links, &Link{from: other, to: n})
		}
	}
	n.Start()
	return n
}

func (n *Node) String() string { return string(n.Name) }

func (n *Node) tuning() replica.Tuning {
	tuning := n.world.options.Tuning
	if tuning.Horizons != nil {
		tuning.Horizons = &n.Horizons
	}
	return tuning
}

func (n *Node) member() wire.Member {
	return wire.Member{Node: n.Name, Region: n.Region, Address: string(n.Name) + ":7401", Share: n.Share}
}

// Up reports whether the node has a process, paused or not.
func (n *Node) Up() bool { return n.process != nil }

// Status returns the replica's status, which is empty while the node is down.
func (n *Node) Status() replica.Status {
	if !n.Up() {
		return replica.Status{}
	}
	return n.process.status()
}

// Leased reports whether the node holds a lease.
func (n *Node) Leased() bool { return n.Up() && n.process.gate.Leased(n.process.clock()) }

// Serving reports whether the node would tell a load balancer that it is ready.
func (n *Node) Serving() bool { return n.Leased() && n.Status().Ready }

// Start starts a new incarnation on what the disk holds.
func (n *Node) Start() {
	if !n.Up() && n.readsItsDisk() {
		if n.disk.checkpoint() == nil {
			n.disk.share = n.Share
		}
		if !n.disk.share.IsWhole() {
			n.Borrows = share.None
		}
		n.ordered = map[wire.Slot]bool{}
		n.process = newProcess(n)
		n.process.flushSoon()
	}
}

// Crash cuts the node's power.
func (n *Node) Crash() {
	if n.Up() {
		n.logf("crash")
		n.process.end()
	}
}

// Leave tells the process to stop, as SIGTERM does. It exits in its own time.
func (n *Node) Leave() {
	n.onLoop(fromOperator, func(p *process) {
		n.logf("told to leave")
		p.leaving = true
		p.replica.Leave()
		p.after(leaveWithin, n.Crash)
	})
}

// Pause freezes the whole process. Its clocks run on, and its work queues up.
func (n *Node) Pause() { n.freeze(paused, "pause") }

// Stall freezes only the protocol's loop. Clients still reach the gate.
func (n *Node) Stall() { n.freeze(stalled, "stall the loop") }

func (n *Node) freeze(state runState, what string) {
	if n.Up() {
		n.logf("%s", what)
		n.process.freeze(state)
	}
}

// Wake ends a pause or a stall.
func (n *Node) Wake() {
	if n.Up() && n.process.state != running {
		n.logf("wake")
		n.process.wake()
	}
}

// Stutter pauses the node for the first part of every period, until Steady.
func (n *Node) Stutter(frozen, period time.Duration) {
	n.stutters++
	rhythm := n.stutters
	var beat func()
	beat = func() {
		if n.stutters == rhythm {
			n.Pause()
			n.world.After(frozen, n.Wake)
			n.world.After(period, beat)
		}
	}
	beat()
}

// Steady ends stuttering.
func (n *Node) Steady() {
	n.stutters++
	n.Wake()
}

// SetWallError steps the wall clock to so much ahead of true time.
func (n *Node) SetWallError(ahead time.Duration) {
	n.logf("wall clock is %v ahead", ahead)
	n.setWallError(ahead)
}

func (n *Node) setWallError(ahead time.Duration) {
	n.wallError = ahead
	n.world.clockRecord.stepped(n)
}

// SetDrift makes the monotonic clock run so much too fast from now on.
func (n *Node) SetDrift(drift float64) {
	n.logf("clock runs %v too fast", drift)
	before := n.elapsed()
	n.drift = drift
	if n.Up() {
		n.process.origin += before - n.elapsed()
	}
}

// CopyDisk returns a copy of the node's disk, as a backup would take it.
func (n *Node) CopyDisk() *Disk {
	d := n.disk.clone()
	d.copiedAt = n.world.now
	if n.world.earlierRelease {
		d.beforeUpgrade()
	}
	return d
}

// SwapDisk crashes the node and gives it another disk. The zero Disk is empty.
func (n *Node) SwapDisk(d *Disk) {
	n.Crash()
	n.logf("disk swapped for one with slots through %d, vote %+v", d.last(), d.vote)
	if n.world.boundsLosses {
		n.world.noteRollback(n, d)
	}
	n.disk = d.clone()
	n.world.unmended = append(n.world.unmended, n)
}

// Heal ends every fault, and starts every node that has not been removed.
func (w *World) Heal() {
	w.Logf("heal everything")
	if w.options.SplitsVoters && !w.wasHealed {
		w.tendReplicas()
	}
	w.wasHealed = true
	w.filters = nil
	Links(where(w.Links(), func(l *Link) bool { return l.Faults != Faults{} })).Mend()
	for _, n := range w.nodes {
		n.SyncTime, n.SnapshotRate = healthySync, 0
		n.Hardware = usualHardware
		n.DiskRoom = machine.Ample
		n.Steady()
		if !n.halted {
			n.Start()
		}
	}
}
