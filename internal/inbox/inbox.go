// Package inbox holds clients' writes until their node's loop has room for them.
package inbox

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/sequence"
	"github.com/perchdb/perch/internal/sys/cpucache"
	"github.com/perchdb/perch/internal/sys/queue"
)

const (
	// MaxWait is how long a write waits here before it is refused. That outlasts a change of leader.
	MaxWait = time.Second

	// Writes that have waited for longWait are queueing, even if only for the loop's processor.
	longWait = 50 * time.Millisecond

	// In an overload, the lines hold only what the origin takes in shortWait. Its rate is measured over about rateMemory.
	shortWait  = 20 * time.Millisecond
	rateMemory = 200 * time.Millisecond

	// An overload is over when no write has been shed for this long.
	overloadMemory = 500 * time.Millisecond

	// Each write is charged this many bytes besides its own, which bounds their number too.
	overhead = 256
)

var (
	errNoRoom  = fmt.Errorf("%w: this node has too many writes waiting", machine.ErrTryAgain)
	errOverdue = fmt.Errorf("%w: the write waited a second for room; more are arriving than the cluster's processors, disks or links can carry", machine.ErrTryAgain)

	// ErrBehindRefusal is the failure of a write that follows a refused command in its pipeline.
	ErrBehindRefusal = fmt.Errorf("not started, because a command before it in its pipeline was refused: %w", machine.ErrTryAgain)
)

// A Write is a client's command that is to go through the log.
type Write struct {
	Quote   machine.Quote
	Place   *sequence.Place // on its connection; may be nil
	Arrived time.Duration
	Done    machine.Done

	// Offer copies these, so that the loop need not fetch them.
	user    machine.User
	size    int
	isRead  bool
	veto    sequence.Veto
	command []byte
	warmer  machine.Warmer // may be nil
}

// warm asks for what the connection has written, which lies in another core's cache.
func (w *Write) warm() {
	const enough = 256
	if w.warmer != nil {
		w.warmer.Warm()
		cpucache.FetchToWrite(w.command[:min(len(w.command), enough)])
	}
}

// line says with whose commands a write waits. A connection keeps one line whoever logs in on it, and so keeps its order.
func (w *Write) line() machine.User {
	if w.Place != nil && w.Place.Line != 0 {
		return machine.User(w.Place.Line)
	}
	return w.user
}

// ReadLine returns a second line of a user's, in which reads that take a slot do not wait behind its writes.
func ReadLine(user machine.User) uint32 { return ^uint32(user) | 1 }

// A refusable lets a write's connection refuse it for as long as the origin keeps it waiting too, and learn its outcome late.
type refusable struct {
	machine.Quote
	place *sequence.Place
}

func (r *refusable) Estimate(depth machine.Depth) machine.Estimate {
	estimate := r.Quote.Estimate(depth)
	if estimate.Refusal == nil {
		estimate.Refusal = r.place.Refusal()
	}
	estimate.Late = r.place.Late
	return estimate
}

// An Origin is a replica.Replica.
type Origin interface {
	// HoldsBack reports whether a user's next write should wait. isRead says that it only takes a slot for a read.
	HoldsBack(user machine.User, isRead, diskLags bool) bool
	Submit(quote machine.Quote, waited time.Duration, done machine.Done)
}

// Level says how connections should treat the writes of heavy users.
type Level uint8

const (
	// Clear means that writes go straight on.
	Clear Level = iota

	// Queueing means that some are waiting. A connection with a pipeline under way is not read meanwhile.
	Queueing

	// Crowded means that so many are waiting that more pipelines could fill the inbox. The loop may
	// be too busy to say so in time, so this level comes from IsCrowded.
	Crowded

	// Shedding means that the cluster is overloaded besides. Tagged writes are refused on arrival.
	// To leave them in their sockets would hold up the reads behind them.
	Shedding
)

// An Inbox lets writes wait out a shortage, where they would otherwise be refused.
//
// Most shortages are brief: a node pauses, a disk stalls, or one client sends a long pipeline. Few clients
// retry a refusal, and it takes the rest of its pipeline with it. So a write for which the origin has no room
// stays here, and goes on as soon as there is some. Each user has a line of its own, and the lines take turns.
// So a flood delays only its sender.
//
// Waiting does not mend an overload, and would only add a second to every write. So once a write has
// waited in vain, the inbox keeps its lines short by having new writes refused: see Level.
//
// Any goroutine may call Offer and IsCrowded. The rest is for the loop.
type Inbox struct {
	lines               *queue.Fair[machine.User, Write]
	crowd               int // bytes
	crowded, overflowed atomic.Bool

	_ cpu.CacheLinePad // Connections read the fields above for each write.

	// These are of the last Drain.
	held   []machine.User // whose writes it left waiting for room
	waited time.Duration  // the longest that any write it saw had waited

	drainedAt       time.Duration
	taken           float64 // the bytes that the origin has taken, over about rateMemory
	overloadedUntil time.Duration
}

// New returns an inbox in which one user may have so many bytes. It rings the bell when Drain has work.
func New(limit int, bell queue.Bell) *Inbox {
	in := &Inbox{lines: queue.NewFair[machine.User, Write](limit, bell), crowd: limit / 8}
	in.lines.Warm = (*Write).warm
	return in
}

// Offer takes some writes of one connection. If their line is full, it refuses the rest.
func (in *Inbox) Offer(writes ...Write) {
	for i := range writes {
		w := &writes[i]
		w.user = w.Quote.User()
		w.size = overhead + w.Quote.Size()
		w.veto = w.Place.Veto()
		w.isRead = w.Place != nil && w.Place.Kind == sequence.Read
		if w.warmer, _ = w.Quote.(machine.Warmer); w.warmer != nil {
			w.command = w.Quote.Bytes()
		}
		if w.Place != nil && w.Place.Refusal != nil {
			w.Quote = &refusable{w.Quote, w.Place}
		}
	}
	taken := in.lines.OfferAll(writes, func(w Write) (machine.User, int) { return w.line(), w.size })
	for _, w := range writes[taken:] {
		in.overflowed.Store(true)
		w.Done(nil, errNoRoom)
	}
	in.noteCrowd()
}

// noteCrowd seldom writes, since every connection reads the flag for each command. If two calls race, the next mends it.
func (in *Inbox) noteCrowd() {
	if crowded := in.lines.Size() > in.crowd; crowded != in.crowded.Load() {
		in.crowded.Store(crowded)
	}
}

// IsCrowded reports whether the level is at least Crowded.
func (in *Inbox) IsCrowded() bool { return in.crowded.Load() }

// Drain gives the origin about so many bytes of writes, as far as it has room. It returns the bytes that have left.
func (in *Inbox) Drain(origin Origin, now time.Duration, budget int, diskLags bool) (bytes int) {
	in.held = in.held[:0]
	in.waited = 0
	in.taken *= float64(rateMemory) / float64(rateMemory+now-in.drainedAt)
	in.drainedAt = now
	bytes = in.lines.Serve(budget, func(w *Write) bool {
		waited := now - w.Arrived
		in.waited = max(in.waited, waited)
		switch {
		case w.veto.Stands():
			w.Done(nil, ErrBehindRefusal)
		case waited > MaxWait:
			w.Done(nil, errOverdue)
		case origin.HoldsBack(w.user, w.isRead, diskLags):
			in.held = append(in.held, w.user)
			return false
		default:
			in.taken += float64(w.size)
			origin.Submit(w.Quote, waited, w.Done)
		}
		return true
	})
	in.noteCrowd()
	in.watchForOverload(now)
	return bytes
}

func (in *Inbox) watchForOverload(now time.Duration) {
	waitedInVain := in.overflowed.Swap(false) || in.waited > MaxWait
	if waitedInVain || in.sheds(now) {
		in.overloadedUntil = now + overloadMemory
	}
}

// sheds goes by the length of the lines too. The wait of the oldest write shows that only once it is too late.
func (in *Inbox) sheds(now time.Duration) bool {
	isLong := len(in.held) > 0 && float64(in.lines.Size()) > in.taken*float64(shortWait)/float64(rateMemory)
	return now < in.overloadedUntil && (isLong || in.waited > longWait)
}

func (in *Inbox) isQueueing() bool { return len(in.held) > 0 || in.waited > longWait }

// Level goes by the last Drain.
func (in *Inbox) Level(now time.Duration) Level {
	switch {
	case in.sheds(now):
		return Shedding
	case in.isQueueing():
		return Queueing
	}
	return Clear
}

// CanGoOn reports whether the origin has since made room for a write that the last Drain left.
func (in *Inbox) CanGoOn(origin Origin, diskLags bool) bool {
	return slices.ContainsFunc(in.held, func(user machine.User) bool { return !origin.HoldsBack(user, false, diskLags) })
}

// Close refuses further writes.
func (in *Inbox) Close() { in.lines.Close() }
