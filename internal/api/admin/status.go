package admin

import (
	"errors"
	"fmt"
	"time"

	"github.com/perchdb/perch/internal/data/store"
	"github.com/perchdb/perch/internal/protocol/recovery"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/sys/config"
)

// NodeStatus is a node's account of itself. Scripts depend on its JSON names.
type NodeStatus struct {
	Name   string `json:"name"`
	Region string `json:"region"`

	// Error, set by the client, says why the node gave no account. Only the
	// fields above it are then meaningful.
	Error string `json:"error,omitempty"`

	Cluster   string `json:"cluster"`
	ClusterID uint64 `json:"cluster_id,string"` // zero while the node is empty
	Version   string `json:"version"`

	// Build is the feature levels that the node has, and Level is the cluster's. LevelInUse follows that a moment later (R29).
	Build      version.Range `json:"build_levels"`
	Level      wire.Level    `json:"level"`
	LevelInUse wire.Level    `json:"level_in_use"`

	// Share is what it stores. Shortage says which keys have too few running copies, in its region (R35) or among the replicas (R37).
	Share      share.Share `json:"share"`
	UsesShares bool        `json:"uses_shares,omitempty"` // the cluster, as far as it has applied
	Shortage   string      `json:"shortage,omitempty"`

	Files Files `json:"files,omitzero"`

	ClockStep *ClockStep `json:"clock_step,omitempty"`

	ScheduledBackups *ScheduledBackups `json:"scheduled_backups,omitempty"`

	// MasterOf has the regions whose Sentinel clients write to the node.
	MasterOf []string `json:"master_of,omitempty"`

	CertificateExpires time.Time `json:"certificate_expires,omitzero"`

	// Moment is when the node gave this account. An order to recover quotes it.
	Moment replica.Moment `json:"moment"`

	// Recovery is its part in `perch recover`. Lineage is of its chosen log.
	Recovery recovery.Status `json:"recovery,omitzero"`
	Lineage  []wire.Run      `json:"lineage,omitempty"`

	// Processes are those that its disk remembers, each written as in Moment. ProcessesSince is as in machine.History.
	Processes      []string  `json:"processes,omitempty"`
	ProcessesSince wire.Slot `json:"processes_since,omitempty"`

	// BackedUp is a slot that the scheduled backups show to have been chosen, as far as the node has read them.
	BackedUp wire.Slot `json:"backed_up,omitempty"`

	// LogIsCut says that its log has lost writes that were synced, and that it has not joined since.
	LogIsCut bool `json:"log_is_cut,omitempty"`

	// Started says that its cluster has had a ballot. Until then it is only half formed.
	Started bool `json:"started"`

	// MembersVersion counts the changes that led to Members.
	MembersVersion uint64 `json:"members_version"`

	// MembersUnsaved says that a majority of the voters is not yet known to have the last change on disk.
	MembersUnsaved bool `json:"members_unsaved,omitempty"`

	Leader  string        `json:"leader"` // empty if none is ordering writes
	Ballot  string        `json:"ballot"`
	Backups []wire.NodeID `json:"backups"`

	// Era and Kept are those of its ballot. They tell the sides of a forced recovery apart.
	Era  wire.Era  `json:"era,string"`
	Kept wire.Slot `json:"kept"`

	// Timed says that its lease rests on horizons alone (R32). HorizonWaitMS is how long its reads have waited for those.
	Timed         bool    `json:"timed,omitempty"`
	HorizonWaitMS float64 `json:"horizon_wait_ms,omitempty"`

	Lease    bool   `json:"lease"`
	Ready    bool   `json:"ready"`
	Waiting  string `json:"waiting,omitempty"` // why it is not ready
	BadClock bool   `json:"bad_clock"`
	Clock    Clock  `json:"clock"`

	// Drained says that it knows of its drain (R40). It is then Ready without a lease.
	Drained bool `json:"drained,omitempty"`

	// Stopping says that it has been told to stop, and may still be seeing its clients off.
	Stopping bool `json:"stopping,omitempty"`

	// Retired has the names that were removed, and can never return.
	Retired []wire.NodeID `json:"retired,omitempty"`

	// Joined says that its start is in the log, so that its vote counts (R13).
	Joined bool `json:"joined"`

	// WholeDisk says that its disk would count in a restart (R14).
	WholeDisk bool `json:"whole_disk"`

	// Caution says why it must not be stopped now, if the cluster would not come back with it.
	Caution string `json:"caution,omitempty"`

	// StrayVoters are voters in its cluster file and not in its log. A restart of the majority may wait for them (R14).
	StrayVoters []string `json:"stray_voters,omitempty"`

	// Stopped says that its log has forked and does not serve. Waiting says why.
	Stopped bool `json:"stopped,omitempty"`

	// Side names its side of a fork that an operator must settle, or has settled.
	Side uint64 `json:"side,omitempty,string"`

	// Disputed says that its data differs from a voter's, so that it refuses clients until an operator chooses a side.
	Disputed bool `json:"disputed,omitempty"`

	// DiskFull says that its disk has no room for writes that add data.
	DiskFull bool `json:"disk_full,omitempty"`

	// Displaced counts the writes that recoveries have pushed out of its log, and that its folder lists.
	Displaced int `json:"displaced,omitempty"`

	// Contradicted names its file of the writes that went by other old values than it had (R34).
	Contradicted string `json:"contradicted,omitempty"`

	// SetAside is the data that it no longer uses, and keeps for an operator.
	SetAside []store.SetAside `json:"set_aside,omitempty"`

	Received wire.Slot `json:"received"`
	Accepted wire.Slot `json:"accepted"`
	Chosen   wire.Slot `json:"chosen"`
	Highest  wire.Slot `json:"highest"`
	Released wire.Slot `json:"released"`
	Saved    wire.Slot `json:"saved"`

	Members []Member `json:"members"`
	Roster  []Range  `json:"roster"`
	Peers   []Peer   `json:"peers"`

	Placement *Placement `json:"placement,omitempty"` // only at the leader
}

// Member is a node as the log knows it.
type Member struct {
	Name    string `json:"name"`
	Region  string `json:"region"`
	Address string `json:"address"`
	Voter   bool   `json:"voter"`

	Share     share.Share `json:"share,omitzero"`
	Completes string      `json:"completes,omitempty"` // the voter whose keeper it is (R37)

	Drained bool `json:"drained,omitempty"`
}

// Range gives the responders for the keys from Start up to End, or without end
// if End is empty.
type Range struct {
	Start      string   `json:"start"`
	End        string   `json:"end"`
	Responders []string `json:"responders"`
	Pinned     bool     `json:"pinned"`

	StrictBudgetMS float64 `json:"strict_budget_ms,omitempty"`

	// Plan comes from the leader alone, and is missing just after a change.
	Plan *Plan `json:"plan,omitempty"`
}

// Peer is what one node knows of another.
type Peer struct {
	Name        string  `json:"name"`
	Address     string  `json:"address,omitempty"` // where the node dials it
	Connected   bool    `json:"connected"`
	Silent      bool    `json:"silent"`
	Via         string  `json:"via,omitempty"`
	Then        string  `json:"then,omitempty"` // the second relay
	RoundTripMS float64 `json:"round_trip_ms"`
	LagMS       float64 `json:"lag_ms"`
	Owed        bool    `json:"owed"`
	Probation   bool    `json:"probation"`

	// Way is "udp" or "tcp". UDPBlocked says that it should be the first, but only TCP gets through.
	Way        string `json:"way,omitempty"`
	UDPBlocked bool   `json:"udp_blocked,omitempty"`

	// OnTrial says that the large packets which an operator's command last had sent to the peer have not come back.
	OnTrial bool `json:"on_trial,omitempty"`

	// Loss is the share of datagrams to the peer that were lately lost, before repair.
	Loss float64 `json:"loss,omitempty"`

	// Differs says that the two have chosen different logs, or have different results from one (R21).
	Differs bool `json:"differs,omitempty"`
}

// waiting says why the node is not ready, or is empty if it is.
func (v View) waiting() string {
	switch {
	case v.Stopping && v.Replica.Ready:
		return "it is shutting down"
	case !v.Replica.Ready && v.Receiving != nil:
		return fmt.Sprintf("it is receiving its data, and has %s", v.Receiving)
	case !v.Replica.Ready && v.Declined != "":
		return v.Replica.Waiting + "; " + v.Declined
	case !v.Replica.Ready && v.NoRoom != "":
		return v.Replica.Waiting + "; its disk has no room for the data: " + v.NoRoom
	case !v.Replica.Ready:
		return v.Replica.Waiting
	case !v.Leased && !v.Replica.TooFar && !v.Replica.Drained:
		return "it holds no lease"
	}
	return ""
}

func describe(v View) NodeStatus {
	r := v.Replica
	s := NodeStatus{
		Name: string(r.Node), Region: v.Region, Cluster: v.Cluster, ClusterID: r.Cluster, Version: version.Name(),
		Leader: string(r.Leader), Ballot: r.Lead.Ballot.String(), Backups: r.Backups,
		Lease: v.Leased, Ready: v.waiting() == "", Waiting: v.waiting(),
		BadClock: r.Flags.Has(wire.BadClock), Joined: r.Flags.Has(wire.HasJoined), WholeDisk: r.Flags.Has(wire.WholeDisk),
		Received: r.Received, Accepted: r.Accepted, Chosen: r.Chosen, Highest: r.Highest, Released: r.Released, Saved: r.Saved,
	}
	s.Timed, s.HorizonWaitMS = v.Leased && r.Horizons.IsTimed, milliseconds(r.Counters.Doubts.Waited)
	s.Moment = r.Moment
	s.Drained = r.Drained
	s.Stopping = v.Stopping || r.Flags.Has(wire.Leaving)
	s.Retired = r.Retired
	s.Files = v.Files
	s.ScheduledBackups = v.ScheduledBackups
	s.MasterOf = v.MasterOf
	s.CertificateExpires = v.Expires
	s.Build = r.Build
	s.Level = r.Level
	s.LevelInUse = v.LevelInUse
	s.Recovery = r.Recovery
	s.Lineage = r.Lineage
	s.Processes = processNames(r.History.Processes)
	s.ProcessesSince = r.History.Since
	s.BackedUp = r.BackedUp
	s.LogIsCut = r.History.LogIsCut
	s.Started = r.Started
	s.Caution = r.Caution
	s.Stopped = r.Stopped
	s.Side = r.Side
	s.Disputed = r.Flags.Has(wire.Disputed)
	s.StrayVoters = v.StrayVoters
	s.DiskFull = r.Flags.Has(wire.DiskScarce)
	s.Era = r.Lead.Ballot.Era
	s.Kept = r.Lead.Ballot.Kept
	s.Clock, s.ClockStep = describeClock(r.Clock), describeStep(r.Hold)
	s.MembersVersion = r.MembersVersion
	s.MembersUnsaved = r.MembersUnsaved
	s.Members = describeMembership(r)
	s.Share, s.UsesShares, s.Shortage = r.Share, v.UsesShares, v.shortage()
	s.Roster = describeRoster(r)
	s.Placement = describePlacement(r.Placement)
	s.Displaced = r.Displaced
	s.SetAside, s.Contradicted = v.SetAside, v.Contradicted
	for _, p := range r.Peers {
		traffic := v.Traffic[p.Node]
		s.Peers = append(s.Peers, Peer{
			Name: string(p.Node), Connected: traffic.Connected, Silent: p.Silent, Via: string(p.Via), Then: string(p.Then),
			RoundTripMS: milliseconds(p.RoundTrip), LagMS: milliseconds(p.Lag), Owed: p.Owed, Probation: p.Probation,
			Address: traffic.Address, Way: describeWay(traffic), UDPBlocked: traffic.Fallback, Loss: traffic.Loss,
			Differs: p.Differs, OnTrial: p.OnTrial,
		})
	}
	return s
}

func describeMembership(r *replica.Status) (members []Member) {
	for _, m := range r.Members {
		members = append(members, Member{string(m.Node), m.Region, m.Address, m.Voter, m.Share, string(m.Completes), m.Drained})
	}
	return members
}

// printable escapes a key as Go would, since JSON cannot carry arbitrary bytes.
func printable(key string) string {
	quoted := fmt.Sprintf("%q", key)
	return quoted[1 : len(quoted)-1]
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func memberOf(n config.Node) Member {
	return Member{Name: n.Name, Region: n.Region, Address: n.Peer, Voter: n.Voter, Share: n.Share}
}

// maxAddress allows for the longest host name and a port.
const maxAddress = 300

func (m Member) check() error {
	if len(m.Address) > maxAddress {
		return fmt.Errorf("an address may have at most %d bytes", maxAddress)
	}
	return errors.Join(config.CheckName("name", m.Name), config.CheckName("region", m.Region))
}

func (m Member) wire() wire.Member {
	return wire.Member{Node: wire.NodeID(m.Name), Region: m.Region, Address: m.Address, Voter: m.Voter, Share: m.Share, Completes: wire.NodeID(m.Completes)}
}
