package monitor

import (
	"time"

	"github.com/perchdb/perch/internal/policy/health"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

// Trouble that most voters have shared excuses this node's own for this long.
const (
	sharedStrainMemory  = 5 * time.Second
	sharedBacklogMemory = 2 * time.Second // Disks do not fill in step.
)

// Symptoms are what a node can see of its own disk, applier and processor.
type Symptoms struct {
	DiskLags   bool // clients' writes wait for it
	DiskIsFull bool // there is no room for more saves
	DiskIsSick bool // it has been slow for too long to be merely busy

	ApplierLag   time.Duration // for how long the oldest slot that is not applied has been released
	IsBacklogged bool          // very many commands wait for the applier

	IsWarming  bool // the data is still being read into memory
	HoldsLease bool

	CPUTime func() time.Duration // that the process has used
}

// self is this node's judgement of itself.
//
// Invariant: isDraining implies a trouble.
type self struct {
	trouble    string
	isDraining bool

	strain   health.Strain
	sharedAt awake.Time // when the other voters last seemed strained too
	lag      health.Lag

	isDiskOutrun bool       // see watchDisk
	disksBusyAt  awake.Time // when most voters' disks were last behind

	isRebuilt bool // from a snapshot, and it has not held a lease since

	wokeAt time.Duration // from its last pause, on the monotonic clock
}

// Trouble says why this node should hand back its lease and its turn as leader. It is empty if the node is well.
func (m *Monitor) Trouble() string {
	if m.self.trouble == "" && m.isDrained() {
		return "it is drained"
	}
	return m.self.trouble
}

// Illness is Trouble, but for an operator's drain (R40).
func (m *Monitor) Illness() string { return m.self.trouble }

func (m *Monitor) isDrained() bool { return m.peers.Self().Member().Drained }

// IsDraining reports whether the trouble is one that lasts, so that the other nodes should not rely on this one: see wire.Survey.SittingOut.
func (m *Monitor) IsDraining() bool { return m.self.isDraining || m.isDrained() }

// IsStrained reports whether this node has lately been waking late.
func (m *Monitor) IsStrained() bool { return m.self.strain.Strained() }

// ApplierLags reports whether this node's applier has lately been behind.
func (m *Monitor) ApplierLags(now awake.Time) bool { return m.self.lag.Lags(now) }

// NoteWaking is told how much later than it should have the node has read its clock.
func (m *Monitor) NoteWaking(mono, overslept time.Duration) {
	m.self.strain.Overslept(overslept)
	if overslept > peers.Silence {
		m.self.wokeAt = mono
	}
}

// WokeAt returns when this node's last pause ended, on the monotonic clock.
func (m *Monitor) WokeAt() time.Duration { return m.self.wokeAt }

// NoteSnapshot is told that this node has installed one.
func (m *Monitor) NoteSnapshot() { m.self.isRebuilt = true }

// WatchSelf decides on Trouble. A node steps aside only if others are better off. On a busy
// machine that all of them share, it would only lose its local reads.
func (m *Monitor) WatchSelf(v View, symptoms Symptoms) {
	s := &m.self
	m.watchDisk(v, symptoms)
	m.watchStrain(v, symptoms.CPUTime)
	s.isRebuilt = s.isRebuilt && !symptoms.HoldsLease
	// Until its snapshot is in memory, a node is short of disk and processor. As a holder it would make every write wait.
	isWarming := s.isRebuilt && symptoms.IsWarming && m.hasStandIns(peers.Any)
	s.lag.Review(v.Now, symptoms.ApplierLag, symptoms.IsBacklogged, m.peers.HasMajority(peers.Saying(wire.ApplierLags)))
	s.isDraining = s.isDiskOutrun || s.lag.IsOutrun() || isWarming || m.freezesTooOften(v.Mono)

	var trouble string
	switch {
	case s.isDiskOutrun:
		trouble = "its disk has fallen too far behind the log"
	case s.lag.IsOutrun():
		trouble = "it runs commands far more slowly than the other nodes"
	case isWarming:
		trouble = "it is reading its snapshot into memory, while its neighbours stand in"
	case s.isDraining:
		trouble = "it has been freezing far more often than its neighbours"
	case v.Now < s.sharedAt.Add(sharedStrainMemory):
	case s.strain.Starved():
		trouble = "it is starved of processor time"
	case symptoms.DiskIsSick && m.isFarthest(v.Lead.Leader.Node):
		// Receipts need no disk, so stepping aside helps only writes that wait for this node anyway.
		trouble = "its disk is slow"
	}
	if trouble != s.trouble {
		s.trouble = trouble
		m.log.Warn("this node's own health changed", "trouble", trouble)
	}
}

// watchDisk decides whether the log has outrun this node's disk.
//
// Once the disk's backlog is full, the node takes no more of the log. Every write would then wait
// for it as a holder, as the leader, or as its readers' upstream. So it steps aside: at half of the
// limit if the disk is plainly sick, and otherwise at the limit. It comes back when it has caught up.
//
// If most disks are behind, the origins are refusing writes and the trouble passes. To step aside
// would then only cost local reads.
func (m *Monitor) watchDisk(v View, symptoms Symptoms) {
	s := &m.self
	if v.IsOverloaded || m.peers.HasMajority(peers.Saying(wire.DiskFilling)) {
		s.disksBusyAt = v.Now
	}
	switch {
	case !symptoms.DiskLags:
		s.isDiskOutrun = s.isDiskOutrun && m.IsBehind(v.Now)
	case m.DisksAreBusy(v.Now):
	case symptoms.DiskIsFull || symptoms.DiskIsSick:
		s.isDiskOutrun = true
	}
}

// DisksAreBusy reports whether most voters' disks have lately been behind, or the cluster overloaded.
func (m *Monitor) DisksAreBusy(now awake.Time) bool {
	return now < m.self.disksBusyAt.Add(sharedBacklogMemory)
}

// watchStrain notes whether this node is short of processor time, and whether the other voters are too.
func (m *Monitor) watchStrain(v View, cpuTime func() time.Duration) {
	s, own := &m.self, m.peers.Self()
	s.strain.Review(v.Mono, cpuTime)
	others := len(m.peers.View().Voters)
	if own.IsVoter() {
		others--
	}
	if 2*m.peers.CountVoters(func(p *peers.Peer) bool { return p != own && p.Is(wire.Strained) }) >= others {
		s.sharedAt = v.Now
	}
}

// isFarthest reports whether writes would be clearly quicker without this voter.
func (m *Monitor) isFarthest(leader wire.NodeID) bool {
	own := m.peers.Self()
	if m.peers.Get(leader) == nil || leader == own.Node || !own.IsVoter() {
		return false
	}
	others := m.peers.Voters(func(p *peers.Peer) bool { return p != own && !p.IsSilent() })
	distances := health.Distances(m.peers.Distance)
	without := distances.LeaderCost(leader, others)
	return distances.LeaderCost(leader, append(others, own.Node)) > without+peers.LateSlack
}
