package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/data/store"
	"github.com/perchdb/perch/internal/inbox"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/peer/transport"
	"github.com/perchdb/perch/internal/policy/admission"
	"github.com/perchdb/perch/internal/protocol/link"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/sys/poll"
	"github.com/perchdb/perch/internal/sys/queue"
)

// A share says how many bytes may wait in an inbox, and how many of them one
// round takes. The second bounds a round to a few milliseconds.
type share struct{ limit, perRound int }

var (
	laneShares = [wire.Lanes]share{
		wire.ControlLane: {4 << 20, math.MaxInt},
		wire.LogLane:     {16 << 20, 256 << 10},
		wire.ReadLane:    {4 << 20, 256 << 10},
	}
	clientShare = share{64 << 20, 2 << 20}
)

const (
	maxTasks = 1024

	// maxWait is how long a read may wait for the loop.
	maxWait = 400 * time.Millisecond

	// removedPause follows each message on a connection from a node that was removed.
	removedPause = 2 * time.Millisecond

	// roundCost is about what a round takes however little it has to do. More writes would make no more rounds, so it is not counted as work.
	roundCost = 200 * time.Microsecond

	// statusInterval is how often the replica's status is copied out.
	statusInterval = 10 * time.Millisecond
)

var errOverloaded = fmt.Errorf("%w: this node has too much work waiting", machine.ErrTryAgain)

// loop is the one goroutine that touches the replica.
//
// It works in rounds. A round takes every control message and a bounded share of
// each other inbox, and ends with one Flush. So however much clients and peers
// send, a report or a renewal waits for one short round at most. When an inbox is
// full, clients are told to try again and peers' connections are held back. Each user
// has a line of its own in the clients' inboxes, so a flood delays and refuses only its sender.
type loop struct {
	replica   *replica.Replica
	now       func() wire.Time
	log       *slog.Logger
	peers     *transport.Transport
	peerPort  poll.Listener
	disk      *disk
	snapshots *snapshots
	applier   *applier
	caller    *link.Caller

	bell      queue.Bell // rung by every inbox, and by the disk
	lanes     [wire.Lanes]*queue.Queue[*wire.Message]
	writes    *inbox.Inbox
	readInbox *queue.Fair[admission.User, read]
	tasks     *queue.Queue[func()] // from operators

	shortage atomic.Pointer[shortage] // nil unless the last round left writes waiting, or no room for any
	leaving  atomic.Bool
	left     chan struct{} // closed once the replica has left

	allowance allowance

	status atomic.Pointer[replica.Status]
	rounds atomic.Uint64

	// The rest belongs to the loop's goroutine.
	beginLeaving, noteLeft func() // each acts once
	onRemoval              func() // sees to it that the loop is ended
	reported               uint64 // the last save that the replica has been told is done
	backlogged             bool
	worked                 time.Duration
	pace                   pacer
	published              time.Duration
	afterPublish           []func()
	members                []wire.Member // as the transport knows them
	messages               []*wire.Message
}

// A read is one that the gate has refused, on its way to the loop.
type read struct {
	command []byte
	done    machine.Done
	arrived time.Duration
	waited  time.Duration // before that
}

// A shortage is what connections are told of a lack of room for writes.
type shortage struct {
	heavy admission.Heavy // It concerns only these users.
	full  bool            // see replica.Output
	level inbox.Level
}

func newLoop(s *store.Store, now func() wire.Time, opts Options, maxBacklog int64, a *applier, r *replica.Replica) *loop {
	l := &loop{replica: r, applier: a, now: now, log: opts.Log, bell: queue.NewBell(), left: make(chan struct{})}
	for lane := range l.lanes {
		l.lanes[lane] = queue.New[*wire.Message](laneShares[lane].limit, l.bell)
	}
	l.writes = inbox.New(clientShare.limit, l.bell)
	l.readInbox = queue.NewFair[admission.User, read](clientShare.limit, l.bell)
	l.tasks = queue.New[func()](maxTasks, l.bell)
	l.disk = startDisk(saverOn(opts.Host, s), r.Status().Saved, maxBacklog, l.bell, opts.Fatal)
	l.snapshots = newSnapshots(s, l.bell, opts.Log)
	l.beginLeaving, l.noteLeft = sync.OnceFunc(r.Leave), sync.OnceFunc(func() { close(l.left) })
	return l
}

// run returns why it ended: the cause of ctx's end, or the replica's halt.
func (l *loop) run(ctx context.Context) error {
	defer l.shut()
	stopApplier := l.applier.start()
	defer stopApplier()
	timer := time.NewTimer(0)
	defer timer.Stop()
	defer l.peerPort.Relieve(false)
	for ctx.Err() == nil {
		began := time.Now()
		wake, err := l.round(ctx)
		l.worked += max(time.Since(began)-roundCost, 0)
		if err != nil {
			return err
		}
		s := l.status.Load()
		inFlight, busy := s.Highest-s.Released, l.pace.isBusy(l.now().Mono)
		l.disk.spacing.Store(int64(l.pace.syncSpacing(s.Announcing)))
		if wake > 0 && inFlight >= worthBatching {
			if wake -= l.nap(wake, busy); wake <= 0 || len(l.bell) > 0 {
				continue
			}
		}
		l.peerPort.Relieve(false)
		if wake == 0 {
			runtime.Gosched() // What this round sent has yet to be written.
			continue
		}
		timer.Reset(wake)
		select {
		case <-l.bell:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

// nap lets a batch gather, and returns for how long. Unless the loop is busy, peers'
// messages stay in their sockets meanwhile, and it reads them itself. To wake a thread
// for each would cost more than all else that the node does.
func (l *loop) nap(longest time.Duration, busy bool) time.Duration {
	delay := min(l.pace.delay(l.now().Mono), longest)
	if busy { // even with no delay: its rounds may be too long ever to have one
		l.peerPort.Relieve(false)
	} else if delay > 0 {
		l.peerPort.Relieve(true)
	}
	time.Sleep(delay)
	if !busy {
		l.peerPort.Sweep()
	}
	return delay
}

// round returns how long the loop may sleep if nothing arrives.
func (l *loop) round(ctx context.Context) (wake time.Duration, err error) {
	l.rounds.Add(1)
	l.takeInput()
	out := l.replica.Flush()
	l.noteShortage(&out)
	l.backlogged = out.Backlogged
	for _, m := range out.Messages {
		l.peers.Send(m)
	}
	for _, way := range out.Standby {
		l.peers.KeepOpen(way.To, way.Rate, way.FirstRate)
	}
	if out.Save != nil {
		l.disk.enqueue(out.Save)
	}
	if errors.Is(out.Halt, replica.ErrRemoved) {
		l.onRemoval()
	} else if out.Halt != nil {
		return 0, out.Halt
	}
	if staged := l.snapshots.staged.Load(); staged != nil && !replica.PutsOff(l.replica, staged.Checkpoint) {
		return 0, l.restore(l.snapshots.take())
	}
	if out.HangUp {
		l.snapshots.hangUp()
	}
	if out.Snapshot != "" {
		l.snapshots.fetch(ctx, l.peers, out.Snapshot)
	}
	if l.leaving.Load() && l.replica.Left() {
		l.noteLeft()
	}
	if l.now().Mono-l.published >= statusInterval {
		l.publish()
	}
	return out.Wake, nil
}

func (l *loop) noteShortage(out *replica.Output) {
	if l.writes.CanGoOn(l.replica, l.disk.lagging()) {
		l.bell.Ring()
	}
	if level := l.writes.Level(l.now().Mono); out.Full || level != inbox.Clear {
		l.shortage.Store(&shortage{heavy: out.Heavy, full: out.Full, level: level})
	} else if l.shortage.Load() != nil {
		l.shortage.Store(nil)
	}
}

// isFull may be called from any goroutine, and so may inboxLevel.
func (l *loop) isFull(user admission.User) bool {
	s := l.shortage.Load()
	return s != nil && s.full && !s.heavy.Spares(user)
}

func (l *loop) inboxLevel(user admission.User) inbox.Level {
	level := inbox.Clear
	if s := l.shortage.Load(); s != nil {
		if s.heavy.Spares(user) {
			return inbox.Clear
		}
		level = s.level
	}
	if l.writes.IsCrowded() {
		return max(level, inbox.Crowded)
	}
	return level
}

func (l *loop) takeInput() {
	select {
	case <-l.bell: // this round answers it
	default:
	}
	l.reportSaves()
	l.replica.Settle()
	// The loop may not wait for the disk, so it bounds the disk's queue by taking
	// in nothing that would add to it.
	behind := l.disk.behind() || l.backlogged
	for lane := range wire.Lanes {
		if lane != wire.LogLane || !behind {
			l.step(lane)
		}
	}
	l.takeRequests()
	for _, task := range l.tasks.Take(nil, maxTasks) {
		task()
	}
	if l.leaving.Load() {
		l.beginLeaving()
	}
}

func (l *loop) reportSaves() {
	if id := l.disk.done.Load(); id != l.reported {
		l.reported = id
		l.replica.Saved(id)
	}
}

func (l *loop) step(lane wire.Lane) {
	l.messages = l.lanes[lane].Take(l.messages[:0], laneShares[lane].perRound)
	for _, m := range l.messages {
		if lane != wire.ControlLane {
			l.pace.count(m.Weight())
		}
		l.replica.Step(m)
	}
	clear(l.messages)
}

// takeRequests is timed, since a command of many keys takes milliseconds to parse and estimate.
func (l *loop) takeRequests() {
	const parts, longest = 16, 5 * time.Millisecond
	part := clientShare.perRound / parts
	now := l.now().Mono
	end := now + longest
	moreWrites, moreReads := true, true
	for range parts {
		moreWrites = moreWrites && l.takeWrites(now, part) >= part
		moreReads = moreReads && l.takeReads(now, part) >= part
		if now = l.now().Mono; now > end || !moreWrites && !moreReads {
			return
		}
	}
}

func (l *loop) takeWrites(now time.Duration, budget int) (bytes int) {
	return l.writes.Drain(pacedOrigin{l.replica, &l.pace}, now, budget, l.disk.lagging())
}

// A pacedOrigin tells the pacer of each write that it takes.
type pacedOrigin struct {
	*replica.Replica
	pace *pacer
}

func (o pacedOrigin) Submit(quote machine.Quote, waited time.Duration, done machine.Done) {
	o.pace.count(wire.CommandSize(quote.Size()))
	o.Replica.Submit(quote, waited, done)
}

func (l *loop) takeReads(now time.Duration, budget int) (bytes int) {
	return l.readInbox.Serve(budget, func(r *read) bool {
		l.pace.count(wire.CommandSize(len(r.command)))
		if l.shedsAsLate(r, now) {
			r.done(nil, errOverloaded)
		} else {
			l.replica.Read(r.command, r.waited, r.done)
		}
		return true
	})
}

// shedsAsLate reports whether a read has waited too long. A late read does no harm, so the allowance may cover it.
func (l *loop) shedsAsLate(r *read, now time.Duration) bool {
	return now-r.arrived > maxWait && !l.allowance.take(r.command, now)
}

// restore is the one place where the loop waits for the disk and the applier. A node that needs
// a snapshot is answering no reads, and nobody is waiting for it.
func (l *loop) restore(staged *store.Staged) error {
	if save := l.replica.PrepareRestore(staged.Checkpoint); save != nil {
		l.disk.enqueue(save)
	}
	l.disk.drain()
	l.reportSaves()
	installed, err := l.replica.Restore(staged.Checkpoint, staged.Install)
	if err != nil {
		return fmt.Errorf("cannot take on a snapshot: %w", err)
	}
	if !installed {
		l.log.Info("the snapshot is no longer needed")
		return staged.Discard()
	}
	l.disk.noteCheckpoint(staged.Checkpoint.Slot)
	return nil
}

func (l *loop) publish() {
	status := l.replica.Status()
	status.Counters.Forwarded = l.caller.Counts().Sent[link.Read]
	l.status.Store(&status)
	l.published, l.pace.distance = l.now().Mono, toMajority(&status)
	if !slices.Equal(status.Members, l.members) {
		l.pace.isReader = slices.ContainsFunc(status.Members, func(m wire.Member) bool { return m.Node == status.Node && !m.Voter })
		l.members = slices.Clone(status.Members)
		l.peers.SetMembers(l.members)
	}
	for _, answer := range l.afterPublish {
		answer()
	}
	l.afterPublish = nil
}

// isUnstarted is a transport.Options' Unstarted. Peers may be dialled before the first status.
func (l *loop) isUnstarted() bool {
	s := l.status.Load()
	return s == nil || !s.Started
}

// noteRefused is a transport.Options' Refused. If the loop has no room, the caller will dial again.
func (l *loop) noteRefused(from wire.NodeID) {
	if l.isUnstarted() {
		l.tasks.Offer(func() { l.replica.NoteRefused(from) }, 1)
	}
}

// shut releases whoever is waiting to give the loop something.
func (l *loop) shut() {
	for _, inbox := range l.lanes {
		inbox.Close()
	}
	l.writes.Close()
	l.readInbox.Close()
	l.tasks.Close()
}

// deliver blocks while the message's inbox is full.
func (l *loop) deliver(m *wire.Message) {
	if l.isFromRemoved(m) {
		// The replica ignores it, but a flood would still crowd real peers out of the inbox.
		time.Sleep(removedPause)
		switch m.Body.(type) {
		case *wire.Report, *wire.Proof: // The one gets an answer, and the other counts whoever sends it.
		default:
			return
		}
	}
	l.lanes[m.Body.Lane()].Put(m, m.Weight())
}

func (l *loop) tryDeliver(m *wire.Message) bool {
	return !l.isFromRemoved(m) && l.lanes[m.Body.Lane()].Offer(m, m.Weight())
}

func (l *loop) isFromRemoved(m *wire.Message) bool {
	return l.shutsOut(m.From.Node) || l.shutsOut(m.Via) || l.shutsOut(m.Then)
}

// shutsOut goes by the latest status. Any goroutine may call it.
func (l *loop) shutsOut(name wire.NodeID) bool {
	status := l.Status()
	if status == nil {
		return false
	}
	_, found := slices.BinarySearch(status.ShutOut, name)
	return found
}

// leave starts the handover, and returns a channel that is closed at its end.
func (l *loop) leave() <-chan struct{} {
	l.leaving.Store(true)
	l.bell.Ring()
	return l.left
}
