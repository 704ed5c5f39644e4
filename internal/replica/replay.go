package replica

import (
	"errors"
	"math"

	"github.com/perchdb/perch/internal/apply"
	"github.com/perchdb/perch/internal/data/migrate"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/paxos"
	"github.com/perchdb/perch/internal/protocol/recovery"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// replayBytes is about how much Replay carries out between two saves.
const replayBytes = 4 << 20

// Merge puts together what several stopped nodes of one cluster hold, as a forced recovery would. It
// returns which node has the latest saved state, and that state with the log that follows it.
//
// No one node need have the best log. The longest may be that of a leader which was cut off, and
// went on taking writes that nobody acknowledged. So each slot goes to the highest ballot,
// unless a disk knows it to be chosen. A recovery that never started outranks nothing with its own entries.
// Writes that only an earlier release's no-ops have pushed out follow at the end.
//
// The nodes may be of different eras, as long as their chosen logs are prefixes of one. They always
// are if every recovery had good disks. Otherwise the error is a [SidesError].
func Merge(boots []machine.Boot) (latest int, merged machine.Boot, err error) {
	var sides []Side
	for i := range boots {
		boots[i] = migrate.Boot(boots[i])
		if boots[i].Checkpoint.Cluster != boots[0].Checkpoint.Cluster {
			return 0, machine.Boot{}, errors.New("the folders are of different clusters")
		}
		if boots[i].Checkpoint.Slot > boots[latest].Checkpoint.Slot {
			latest = i
		}
		sides = append(sides, sideOf(boots[i]))
	}
	if err := checkSides(sides); err != nil {
		return 0, machine.Boot{}, err
	}
	merged.Checkpoint = boots[latest].Checkpoint
	// Under an era of its own, all entries are leftovers. They count only until their log parts from the merged one.
	ballot := wire.Ballot{Era: math.MaxUint64}
	var promises []*wire.Promise
	for _, boot := range boots {
		chosen := max(boot.Vote.Released, boot.Vote.Chosen)
		boot.Entries = recovery.WithoutOpenings(boot.Entries, boot.Checkpoint.Lineage, chosen)
		paxos.Vouch(boot.Entries, chosen)
		promises = append(promises, &wire.Promise{Ballot: ballot, After: boot.Checkpoint.Slot, Entries: boot.Entries})
	}
	saved := merged.Checkpoint
	merged.Entries = paxos.Merge(promises, saved.Lineage, saved.Slot)
	for _, w := range migrate.Rescued(promises, saved.Lineage, saved.Slot, merged.Entries) {
		slot := saved.Slot + wire.Slot(len(merged.Entries)) + 1
		merged.Entries = append(merged.Entries, wire.Entry{Slot: slot, Author: lineage.AuthorOf(ballot), Write: w})
	}
	return latest, merged, nil
}

// Replay carries out the whole log of a stopped node, and passes the results to save.
//
// A disk does not record which of its last entries were chosen. Replay takes them all, as a
// new leader would that heard from this node alone. So it finds every chosen write that the
// node held, and perhaps some whose clients never got an answer.
func Replay(boot machine.Boot, m machine.Machine, save func(*machine.Save) error) error {
	return replay(boot, m, func(i int) machine.Op { return m.Parse(boot.Entries[i].Command) }, save)
}

// replay asks opOf for the op of each entry that is to run.
func replay(boot machine.Boot, m machine.Machine, opOf func(entry int) machine.Op, save func(*machine.Save) error) error {
	state := newLedger(boot.Checkpoint)
	var mutations []machine.Mutation
	unsaved := 0
	unread := gate.New(func() wire.Time { return wire.Time{} }, 1)
	applier := apply.New(apply.Config{Host: apply.Alone, Machine: m, Gate: unread})
	applier.StartFrom(boot.Checkpoint)
	for i := range boot.Entries {
		e := &boot.Entries[i]
		s := slot{number: e.Slot}
		if state.apply(e) && e.Command != nil {
			s.op = opOf(i)
		}
		applier.Add(s.forApplier(e))
		for applier.Backlog() > 0 {
			applier.Step()
		}
		applied := applier.Take()
		for _, change := range applied.Changes {
			mutations = append(mutations, change)
			unsaved += len(change.Key) + len(change.Value)
		}
		state.changes = applied.ChangeHash
		if unsaved < replayBytes && i < len(boot.Entries)-1 {
			continue
		}
		if err := save(&machine.Save{Checkpoint: state.checkpoint(boot.Checkpoint.Cluster, wire.Ballot{}), Mutations: mutations}); err != nil {
			return err
		}
		mutations = nil
		unsaved = 0
	}
	return nil
}
