// Package version lets a cluster change builds one node at a time (R29).
//
// Every node must get the same result from the same log. So a release that adds a command, a form
// of entry, a message or a record on disk gives it the next feature level, and keeps it switched off.
// Until the cluster's level is raised, the new build sends and saves only what the old one would,
// and any node can go back.
//
//  1. A process whose build has more than the cluster's level says so in the log: an offer.
//  2. The operator runs `perch upgrade`, which puts a raise in the log. Nothing else ever does,
//     so the way back stays open for as long as the operator likes.
//  3. The raise takes effect only if, at its slot, each member's present incarnation has offered
//     that level. A restart voids an offer, since the new process may be of the old build.
//  4. Every write, message and checkpoint names the level that its maker had seen chosen. A build
//     that lacks that level stops, before it saves, passes on or runs any of it.
//
// Step 3 only keeps nodes running. Right answers rest on step 4, because a node can go back while a raise is in flight.
//
// To add a feature:
//
//   - Raise Build.Newest.
//   - Let results depend on kv.Machine.Level, or on an entry's own Level, and never on the build.
//   - Below that level, save and send nothing that the last release could misread. So leave
//     store.Format and transport.Version as they are.
//   - Once it is released, pin its results: see kv.TestReleasedLevelsKeepTheirResults.
//
// See journal/rolling-upgrades.md.
package version

import (
	"errors"
	"fmt"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// Range is the feature levels at which a build can run.
type Range struct {
	Oldest wire.Level `json:"oldest"`
	Newest wire.Level `json:"newest"`
}

// Each of these levels corrects results and charges of logged commands. CHANGELOG.md lists them.
// A level never changes once it is released.
const (
	Mended  wire.Level = 1
	Revised wire.Level = 2
	Timed   wire.Level = 3
)

// Grown is the level of release 0.11. Each of its features has a name.
const Grown wire.Level = 4

// ClosedTime ends a key with a TTL at one instant everywhere, with no entry of its own (R33).
const ClosedTime = Grown

// ProvedPasswords has every node take a proof of a password, so a status page passes none on to the others.
const ProvedPasswords = Grown

// PutBack remembers recent pops, so that the elements which no client got can be returned: see package putback.
const PutBack = Grown

// LostWatches keeps a watch whose connection has ended, and holds it against its client's next connections.
const LostWatches = Grown

// MarkedTime tells the time that a transaction keeps under its token from the reply to one of its own steps.
const MarkedTime = Grown

// StatedSkew has each write say how far its date may be off, so that a restore to a time needs nobody else's measurements.
const StatedSkew = Grown

// Shares lets a logged command switch spreading on, after which writes carry their inputs (R34).
const Shares = Grown

// Horizons lets voters give timed grants, whose debts an earlier build would overlook (R32).
const Horizons = Grown

// Drains lets the log say which members are out of service (R40).
const Drains = Grown

// Effects saves what each entry of the stream did to its keys, and keeps consumers' positions (R39).
const Effects = Grown

// SteadyHeads leaves a large collection's head unwritten if a command has not changed it.
const SteadyHeads = Grown

// SlotPages stores each page of a large collection once for a slot, however many of its commands change it.
const SlotPages = Grown

// Addresses has every node tell the others its client address. An earlier build would take that for a Sentinel's listing.
const Addresses = Grown

// LogCopies lets a copy stand in for the count of a sole voter's last batch. An earlier build would overlook that batch's loss.
const LogCopies = Grown

// Repaired is the level of release 0.12. Each of its corrections has a name.
const Repaired wire.Level = 5

// OwnedWatches holds a lost watch against its own user alone, and strictly against a library that reconnects in silence.
const OwnedWatches = Repaired

// BriefOverdrafts defers a user's underestimated commands after one costly command's worth, and not after 25.
const BriefOverdrafts = Repaired

// ScriptOutcomes keeps a script's own error from passing for any outcome that a node reports.
const ScriptOutcomes = Repaired

// BoundedListings counts small collections too toward what one command's RENAMEs and COPYs may list in the stream (R39).
const BoundedListings = Repaired

// FenceWatches lets an undo write only while no other write has named what it changes, and has exports say of which history they are.
const FenceWatches = Repaired

// HeldPops keeps the reply of each pop in the log's state, until its holder has delivered it or put it back: see putback.Escrow.
const HeldPops = Repaired

// HeldTime has the log hold its time after most clocks have stepped, and judge which writes may use the time (R41).
const HeldTime = Repaired

// CompressedLog saves a batch in the compressed form in which it came. An earlier build would find no command there.
const CompressedLog = Repaired

// Build is this build's range.
var Build = Range{Oldest: 0, Newest: Repaired}

// ErrOldBuild stops a node that has met a feature level which it lacks. Its data is whole.
var ErrOldBuild = errors.New("this build of perch is too old")

func (r Range) String() string {
	if r.Oldest == r.Newest {
		return fmt.Sprint("feature level ", r.Newest)
	}
	return fmt.Sprintf("feature levels %d to %d", r.Oldest, r.Newest)
}

// Overlaps reports whether there is a level at which two builds can be in one cluster.
func (r Range) Overlaps(other Range) bool {
	return max(r.Oldest, other.Oldest) <= min(r.Newest, other.Newest)
}

// Check returns an ErrOldBuild if the build lacks the level of something, which it names.
func (r Range) Check(what string, level wire.Level) error {
	if level <= r.Newest {
		return nil
	}
	return fmt.Errorf("%w: %s is at feature level %d, and this build has only %v; run a newer perch, since there is no way back after `perch upgrade`",
		ErrOldBuild, what, level, r)
}

// CheckSaved is Check for a checkpoint, which may be nil, and the log beyond it.
func (r Range) CheckSaved(what string, c *wire.Checkpoint, entries []wire.Entry) error {
	return r.Check(what, Saved(c, entries))
}

// Saved returns the level that a checkpoint, which may be nil, and the log beyond it have reached.
func Saved(c *wire.Checkpoint, entries []wire.Entry) wire.Level {
	level := levelOf(entries)
	if c != nil {
		level = max(level, c.Levels.Active)
	}
	return level
}

// CheckMessage is Check for a peer's message. A node can carry a write of a level that it
// has not yet seen chosen, so the sender's own level is not enough.
func (r Range) CheckMessage(m *wire.Message) error {
	level := max(m.Log.Level, levelOf(m.Entries()))
	if submit, ok := m.Body.(*wire.Submit); ok {
		for i := range submit.Writes {
			level = max(level, submit.Writes[i].Level)
		}
	}
	if level <= r.Newest {
		return nil
	}
	return r.Check("the cluster, as "+string(m.From.Node)+" has it,", level)
}

func levelOf(entries []wire.Entry) (level wire.Level) {
	for i := range entries {
		level = max(level, entries[i].Level)
	}
	return level
}
