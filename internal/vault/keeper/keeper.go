// Package keeper fills a vault from a running cluster.
//
//	keeper.go   which node does it
//	shift.go    keeping the log
//	full.go     full backups, and pruning
//	status.go   what operators see
package keeper

import (
	"context"
	"fmt"
	"io"
	"log/slog"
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

	// requestTimeout bounds one small request to the vault or the cluster.
	requestTimeout = 2 * time.Minute
)

// A Node is what a Keeper needs of the node that it runs on.
type Node interface {
	Role() Role

	// Settle returns a slot that covers every write acknowledged before the call, and the lineage through it.
	// The log is released and saved that far. It fails without a majority.
	Settle(context.Context) (wire.Slot, lineage.Lineage, error)

	// ReadLog returns about limit bytes of entries, or none if the first has been trimmed.
	ReadLog(ctx context.Context, from wire.Slot, limit int) ([]wire.Entry, error)

	// KeepLogAfter stops later entries from being trimmed, while the disk has room.
	KeepLogAfter(wire.Slot)

	WriteBackup(context.Context, io.Writer) error
}

// A Role is a node's place in its cluster.
type Role struct {
	Cluster      uint64 // zero while the node is empty
	Self, Leader wire.NodeID
	Voters       []wire.NodeID // in the same order at every node
	IsReady      bool
}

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
// A node that reads another's heartbeat goes off duty.
//
// This is no lock, and nothing rests on it but cost. Two nodes that are on duty at once
// store the same released entries under different names, and a restore skips the repeats.
type Keeper struct {
	node     Node
	vault    vault.Vault
	keys     []age.Recipient
	schedule config.Backup
	log      *slog.Logger
	now      func() time.Time

	beat     vault.Heartbeat // the last that was read or written
	silent   int             // rounds since that changed
	yielding int             // rounds for which it has asked for a successor
	shift    *shift          // nil while off duty
	began    time.Time       // when this process first saw its cluster formed

	report atomic.Pointer[report]
}

// New checks the settings, and touches neither the vault nor the node.
func New(node Node, schedule config.Backup, log *slog.Logger) (*Keeper, error) {
	keys, err := schedule.Recipients()
	if err != nil {
		return nil, err
	}
	v, err := vault.Open(schedule.To)
	if err != nil {
		return nil, err
	}
	k := &Keeper{node: node, vault: v, keys: keys, schedule: schedule, log: log, now: time.Now}
	k.report.Store(&report{})
	return k, nil
}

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
	if err := k.listen(ctx, role); err != nil {
		return fmt.Errorf("cannot read from the backups' location: %w", err)
	}
	isVoter := slices.Contains(role.Voters, role.Self)
	isReplaced := k.beat.Node != role.Self && k.beat.Node != ""
	if isReplaced || !isVoter {
		k.endShift()
	}
	if !isVoter || !role.IsReady || !k.hasTurn(role) {
		return nil
	}
	return k.work(ctx, role)
}

func (k *Keeper) listen(ctx context.Context, role Role) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	beat, err := k.vault.ReadHeartbeat(ctx, role.Cluster)
	if err != nil {
		return err
	}
	k.silent++
	k.yielding++
	k.note(beat)
	return nil
}

// note has every node keep the log that the vault lacks, since any may be the next on duty.
func (k *Keeper) note(beat vault.Heartbeat) {
	if beat.Slot != k.beat.Slot {
		k.silent = 0
	}
	if !beat.Yields || beat.Node != k.beat.Node {
		k.yielding = 0
	}
	k.beat = beat
	k.node.KeepLogAfter(beat.Slot)
}

func (k *Keeper) hasTurn(role Role) bool {
	wait := role.rank() * roundsPerRank
	switch {
	case k.beat.Node == role.Self:
		return true
	case k.beat.Node == "":
		return k.silent > wait
	case k.yielding > wait && role.Self != role.Leader:
		return true
	}
	return k.silent >= missedBeats+wait
}

// haveAllTried reports whether every voter has had its turn since the last heartbeat.
func (k *Keeper) haveAllTried(role Role) bool {
	return k.silent >= 2*missedBeats+len(role.Voters)*roundsPerRank
}

func (k *Keeper) endShift() {
	if k.shift != nil && k.shift.upload != nil {
		k.shift.upload.cancel()
	}
	k.shift = nil
}
