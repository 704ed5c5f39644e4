// Package keeper fills a vault from a running cluster.
//
//	keeper.go   which node does it
//	location.go whether it is the right location
//	timeline.go whether the log continues the one there
//	shift.go    keeping the log
//	full.go     full backups, and pruning
//	inspect.go  finding what the location has lost, and mending that
//	scrub.go    finding what it has damaged
//	clock.go    dating
//	chore.go    running those beside the log
//	witness.go  what a restart can learn from it
//	status.go   what operators see
package keeper

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"filippo.io/age"

	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/vault"
)

const (
	// missedBeats is how many rounds the first in line waits for a heartbeat. Each further node waits roundsPerRank more.
	missedBeats   = 3
	roundsPerRank = 2

	settleTimeout = 2 * time.Minute
)

// A Node is what a Keeper needs of the node that it runs on.
type Node interface {
	Role() Role
	Clock() Clock

	// Settle returns a slot that covers every write acknowledged before the call, and the lineage through it.
	// The log is released and saved that far. It fails without a majority.
	Settle(context.Context) (wire.Slot, lineage.Lineage, error)

	// ReadLog returns about limit bytes of entries, or none if the first has been trimmed.
	ReadLog(ctx context.Context, from wire.Slot, limit int) ([]wire.Entry, error)

	// KeepLogAfter stops later entries from being trimmed, while the disk has room.
	KeepLogAfter(wire.Slot)

	// IsShortOfRoom reports whether the disk will soon have none for that.
	IsShortOfRoom() bool

	// WriteBackup may take about the given time, so as to leave the node's clients alone. It does not close out.
	WriteBackup(ctx context.Context, out io.Writer, within time.Duration) error
}

// A Role is a node's place in its cluster.
type Role struct {
	Cluster      uint64 // zero while the node is empty
	Self, Leader wire.NodeID
	Voters       []wire.NodeID // in the same order at every node
	IsReady      bool

	// PeerHasLocation says that another voter keeps backups, and has not found their location empty.
	PeerHasLocation bool
}

func (r Role) isVoter() bool { return slices.Contains(r.Voters, r.Self) }

// rank is the node's place in the line of successors. The leader comes last.
func (r Role) rank() int {
	if r.Self == r.Leader {
		return len(r.Voters) - 1
	}
	followers := slices.DeleteFunc(slices.Clone(r.Voters), func(v wire.NodeID) bool { return v == r.Leader })
	return slices.Index(followers, r.Self)
}

// A Keeper runs on every node, and is on duty on one.
//
// The nodes agree through the vault. The one on duty overwrites a heartbeat whenever it has stored
// some log. The others read that once a round, and take over one after another if it stands still.
// So a node that is alive but cannot reach the vault is replaced like one that has died.
// A node that reads a new heartbeat of another goes off duty.
//
// This is no lock, and nothing rests on it but cost. Two nodes that are on duty at once
// store the same released entries under different names, and a restore skips the repeats.
type Keeper struct {
	node     Node
	vault    vault.Vault
	keys     []age.Recipient
	schedule config.Backup
	log      *slog.Logger

	beat     vault.Heartbeat // the last that was read or written
	silent   int             // rounds since that changed
	yielding int             // rounds for which it has asked for a successor
	lacking  int             // those of the silent rounds in which the vault took writes, but this node lacked the log
	shift    *shift          // nil while off duty
	began    time.Time       // when this process first saw its cluster formed

	furthest  vault.Heartbeat // of those since this node last began a shift
	flaw      flaw
	location  location
	skews     skews
	lastScrub scrub

	report atomic.Pointer[report]
	kept   atomic.Pointer[keptLog] // nil until the first look at the location
}

// A Plan is a schedule whose keys and location have been read.
type Plan struct {
	schedule config.Backup
	keys     []age.Recipient
	vault    vault.Vault
}

// NewPlan does not touch the location. It returns nil for no schedule.
func NewPlan(schedule *config.Backup) (_ *Plan, err error) {
	if schedule == nil {
		return nil, nil
	}
	p := &Plan{schedule: *schedule}
	if p.keys, err = schedule.Recipients(); err != nil {
		return nil, err
	}
	p.vault, err = vault.Open(schedule.To)
	return p, err
}

// New touches neither the vault nor the node. The keeper has one small file in the node's folder.
func New(node Node, plan Plan, dir string, log *slog.Logger) *Keeper {
	k := &Keeper{node: node, vault: plan.vault, keys: plan.keys, schedule: plan.schedule, log: log}
	k.location.record = filepath.Join(dir, "BACKUPS")
	k.report.Store(&report{})
	return k
}

// SignWith has each object signed. Call it before Run.
func (k *Keeper) SignWith(signer vault.Signer) { k.vault.Signer = signer }

// Run returns when ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	ticker := time.NewTicker(k.schedule.LogEvery)
	defer ticker.Stop()
	defer k.endShift()
	for {
		err := k.round(ctx)
		if ctx.Err() != nil {
			return
		}
		k.publish(err)
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

func (k *Keeper) round(ctx context.Context) error {
	role := k.node.Role()
	if role.Cluster == 0 {
		return nil
	}
	if k.began.IsZero() {
		k.began = k.now()
		k.publish(nil)
	}
	if !role.isVoter() {
		k.endShift()
	}
	k.retain(role)
	if err := k.listen(ctx, role); err != nil {
		return fmt.Errorf("cannot read from the backups' location: %w", err)
	}
	if isUsable, err := k.location.isUsable(role); !isUsable {
		return err
	}
	if !role.isVoter() || !role.IsReady || !k.hasTurn(ctx, role) {
		return nil
	}
	return k.work(ctx, role)
}

func (k *Keeper) listen(ctx context.Context, role Role) error {
	beat, err := k.vault.ReadHeartbeat(ctx, role.Cluster)
	if err != nil {
		k.location.noteFailure()
		k.kept.CompareAndSwap(nil, new(keptLog))
		return err
	}
	if k.isReplacedBy(beat, role) {
		k.endShift()
	}
	k.silent++
	k.yielding++
	k.note(beat, role)
	return nil
}

// isReplacedBy also holds if the heartbeat has vanished, has gone back or is of another location.
// So may the backups have, and the next shift lists them.
func (k *Keeper) isReplacedBy(beat vault.Heartbeat, role Role) bool {
	if beat.Node != role.Self {
		return beat.Node != k.beat.Node || beat.Slot != k.beat.Slot
	}
	return beat.Slot < k.beat.Slot || beat.Location != k.beat.Location
}

func (k *Keeper) note(beat vault.Heartbeat, role Role) {
	if beat.Slot != k.beat.Slot {
		k.silent = 0
		k.lacking = 0
	}
	if !beat.Yields || beat.Node != k.beat.Node {
		k.yielding = 0
	}
	k.beat = beat
	k.kept.Store(&keptLog{beat.Slot, beat.Era})
	k.noteLocation(beat, role)
	k.skews.forget(beat.LogTime)
	if cmp.Or(cmp.Compare(beat.Timeline.Number, k.furthest.Timeline.Number), cmp.Compare(beat.Slot, k.furthest.Slot)) > 0 {
		k.furthest = beat
	}
	if k.shift == nil && beat.Flaw != "" {
		k.flaw = flaw{beat.Flaw, beat.FlawUntil}
	}
	if k.now().After(k.flaw.until) {
		k.flaw = flaw{}
	}
	k.retain(role)
}

// retain has every voter keep the log that the vault lacks, since any may be the next on duty.
func (k *Keeper) retain(role Role) {
	if role.isVoter() {
		k.node.KeepLogAfter(k.beat.Slot)
	} else {
		k.node.KeepLogAfter(math.MaxUint64)
	}
}

func (k *Keeper) hasTurn(ctx context.Context, role Role) bool {
	wait := role.rank() * roundsPerRank
	switch {
	case k.beat.Node == role.Self:
		return true
	case k.beat.Node == "":
		return k.silent > wait
	case k.mayRelieve(role), k.canFillGap(ctx):
		return true
	}
	return k.silent >= missedBeats+wait
}

// mayRelieve gives every voter its try at a full backup that fails, before any has a second.
func (k *Keeper) mayRelieve(role Role) bool {
	if role.Self == role.Leader && len(k.beat.FailedAt) == 0 {
		return false
	}
	rank := role.rank()
	if i := slices.Index(k.beat.FailedAt, role.Self); i >= 0 {
		rank = len(role.Voters) + i
	}
	return k.yielding > rank*roundsPerRank
}

// canFillGap holds if this node missed its turn before the gap was left, as by a stalled request.
func (k *Keeper) canFillGap(ctx context.Context) bool {
	if k.beat.Lacked == 0 {
		return false
	}
	entries, _ := k.node.ReadLog(ctx, k.beat.Lacked, 1) // It fails only if the node is stopping.
	return len(entries) > 0
}

func (k *Keeper) endShift() {
	if k.shift != nil {
		k.shift.full.stop()
		k.shift.listing.stop()
		k.shift.scrubbing.stop()
		k.shift.pruning.stop()
	}
	k.shift = nil
}
