package node

import (
	"context"
	"time"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/api/server"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/inbox"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/sequence"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// Now implements server.Backend.
func (l *loop) Now() wire.Time { return l.now() }

// Submit implements server.Backend.
func (n *node) Submit(command []byte, place *sequence.Place, done machine.Done) {
	n.writes.Offer(inbox.Write{Quote: n.quote(command), Place: place, Arrived: n.now().Mono, Done: done})
}

// submitAll is a server.Options' SubmitAll.
func (n *node) submitAll(all []server.Submission) {
	const usual = 32
	writes := make([]inbox.Write, 0, usual)
	now := n.now().Mono
	for _, s := range all {
		writes = append(writes, inbox.Write{Quote: n.quote(s.Command), Place: s.Place, Arrived: now, Done: s.Done})
	}
	n.writes.Offer(writes...)
}

// Read implements server.Backend.
func (n *node) Read(command []byte, done machine.Done) { n.readThroughLog(command, 0, done) }

func (n *node) readThroughLog(command []byte, waited time.Duration, done machine.Done) {
	if n.seemsOverloaded() && !n.allowance.take(command, n.now().Mono) {
		done(nil, errOverloaded)
		return
	}
	// Charging each read a kilobyte bounds their number as well as their bytes.
	const overhead = 1 << 10
	if !n.readInbox.Offer(kv.UserOf(command), read{command, done, n.now().Mono, waited}, overhead+len(command)) {
		done(nil, errOverloaded)
	}
}

// seemsOverloaded reports whether the node should be sparing with the reads that it puts through the log.
//
// Each of those costs every node's loop some work. To send that way all that an
// overloaded node has would keep it from getting its lease back, and take theirs too.
// One that sits out wants no lease, and is back at once if a neighbour loses its own.
func (n *node) seemsOverloaded() bool {
	return n.turnstile.thronged.Load() && !n.gate.Leased(n.now()) && !n.Status().SittingOut
}

// WaitSaved implements server.Backend.
func (l *loop) WaitSaved(ctx context.Context, slot wire.Slot) error {
	return l.disk.awaitCheckpoint(ctx, slot)
}

// Status implements server.Backend.
func (l *loop) Status() *replica.Status { return l.status.Load() }

// Operate implements admin.Node.
func (l *loop) Operate(ctx context.Context, operation admin.Operation) error {
	result := make(chan error, 1)
	// The answer waits for the next status, so that an operator who looks at once
	// sees what was done. That of a command comes on the applier's goroutine.
	done := func(_ []byte, err error) {
		answer := func() { result <- err }
		l.applier.Tell(func() { l.afterPublish = append(l.afterPublish, answer) })
	}
	if !l.tasks.Offer(func() { operation(l.replica, done) }, 1) {
		return errOverloaded
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return machine.ErrUnknown
	}
}

// View implements admin.Node.
func (n *node) View() admin.View {
	return admin.View{
		Cluster: n.opts.Cluster.Name, Region: n.self.Region, Replica: n.Status(), Receiving: n.store.Receiving(),
		Leased: n.gate.Leased(n.now()), Traffic: n.peers.Traffic(), Expires: n.certificateExpires(),
		SetAside: n.store.SetAside(), StrayVoters: n.strayVoters(), LevelInUse: n.levelInUse(), Files: *n.settings.status.Load(),
		ScheduledBackups: n.scheduledBackups(),
		Contradicted:     n.store.Contradicted(),
		UsesShares:       n.machine.Spreading().IsOn(),
		Declined:         n.store.Declined(),
		NoRoom:           n.store.Refusal(),
		Stopping:         n.isStopping.Load(),
		MasterOf:         n.sentinel.Regions(),
	}
}

// Masters implements admin.Node.
func (n *node) Masters() admin.Masters { return n.sentinel }

// Usage implements admin.Node.
func (n *node) Usage() admin.Usage {
	return admin.Usage{
		Server: n.server.Stats(), Facts: n.fetcher.Counts(), Link: n.caller.Counts(), Store: n.store.Stats(), Rounds: n.rounds.Load(),
		Saves: n.disk.batches.Load(), SaveTime: time.Duration(n.disk.busy.Load()), SaveBacklog: n.disk.backlog.Load(),
		DroppedLogLines: n.opts.DroppedLogLines(), Commands: n.server.Usage, Stream: n.server.ReportStream,
	}
}
