package sim

import (
	"fmt"

	"github.com/perchdb/perch/internal/protocol/batch"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Probes count the rare situations that a run reaches, so that a test can tell seeds
// that pass from seeds that have stopped trying. They watch from outside: the
// protocol has no hooks for them.

func (w *World) probeIf(reached bool, name string) {
	if reached {
		w.probes[name]++
	}
}

func (w *World) probeEntry(e wire.Entry) {
	w.probeIf(e.Join != nil && e.Join.Replaces != 0, "rejoin chosen")
	w.probeIf(e.Members != nil, "member change chosen")
	w.probeIf(e.Roster != nil, "roster change chosen")
	w.probeIf(e.Roster != nil && e.Roster.Planned, "planned roster change chosen")
	w.probeIf(e.StopTime != 0, "stamped write chosen")
	w.probeIf(batch.Count(e.Command) > 1, "batch chosen")
	w.probeIf(batch.Count(e.Command) > 1 && e.StopTime != 0, "stamped batch chosen")
	w.probeIf(e.Notice != nil && e.Notice.Author == e.Author, "announced write chosen")
	w.probeIf(e.Notice != nil && e.Notice.Author != e.Author, "announced write ordered by a later ballot")
	w.probeIf(e.Drain != nil, "drain chosen")
	w.probeIf(e.Sweep, "sweep chosen")
	w.probeIf(e.TrueTime, "write stamped in true time chosen")
	w.probeIf(e.Origin == 0 && e.Join == nil && !e.IsClosing(), "no-op chosen")
	w.probeIf(e.IsClosing() && e.Notice != nil, "announced closing chosen")
	w.probeIf(e.IsClosing(), "closing chosen")
	w.probeIf(e.IsClosing() && e.StopTime != 0, "stamped closing chosen")
}

func (w *World) probeVoters(before, after *wire.Checkpoint) {
	if before == nil || before.Version == after.Version {
		return
	}
	from, to := len(roster.VotersOf(before.Members)), len(roster.VotersOf(after.Members))
	w.probeIf(from != to && min(from, to) < 3, fmt.Sprintf("voters went from %d to %d", from, to))
}

func (w *World) probeMessage(m *wire.Message) {
	switch b := m.Body.(type) {
	case *wire.Append:
		w.probeIf(omitsTail(m, b.Entries), "the log left out a tail")
		w.probeIf(b.Trimmed, "log trimmed under a peer")
		w.probeIf(m.Via != "" && len(b.Entries) > 0, "log sent through a peer")
	case *wire.Promise:
		w.probeIf(omitsTail(m, b.Entries), "a promise left out a tail")
		w.probePromise(b, w.Node(m.From.Node))
	case *wire.Submit:
		w.probeIf(len(m.Omitted) > 0, "writes left out their parcel")
		w.probeIf(b.Passed, "writes passed on after a handover")
	case *wire.Report:
		w.probeIf(b.Withheld != 0, "a receipt was withheld")
		w.probeIf(b.GatheredThrough > 0 && len(b.Gathered) > 1, "receipts gathered")
		w.probeIf(b.Flags.Has(wire.GoingRound), "went round a trickle")
	case *wire.Rewind:
		w.probes["feed rewound"]++
	}
}

func (w *World) probePromise(p *wire.Promise, from *Node) {
	w.probeIf(p.More, "promise in pages")
	w.probeIf(p.Ballot.Quorum == wire.Disks && p.Flags.Has(wire.WholeDisk) && from.disk.last() > 0, "restart from disks")
	for _, e := range p.Entries {
		w.probeIf(batch.Count(e.Command) > 1, "batch in a promised tail")
		w.probeIf(e.Members != nil, "member change in a promised tail")
		w.probeIf(e.Roster != nil, "roster change in a promised tail")
	}
}

func omitsTail(m *wire.Message, entries []wire.Entry) bool {
	return len(m.Omitted) > 0 && int(m.Omitted[0].Index) < len(entries) && len(entries[m.Omitted[0].Index].Command) == 0
}
