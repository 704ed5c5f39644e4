package putback

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/sys/clock"
)

// A Log is a holder's way to the log, as one user.
type Log interface {
	// Tick returns the latest that the holder knows.
	Tick() once.Tick

	// Pipeline sends writes, so that they take effect in order. It passes their replies to heed in that order, until heed
	// returns false, or ctx ends, or a write gets no reply within a few seconds. Each reply is valid only until heed returns.
	Pipeline(ctx context.Context, commands [][][]byte, heed func(reply []byte) (goOn bool))

	// Send is for one write that needs no order. It returns nil if no reply has come.
	Send(ctx context.Context, command [][]byte) (reply []byte)

	// MayWrite is false if the holder knows that the user has no right to a key.
	MayWrite(key []byte) bool
}

// Counts are of the pops whose clients have not got their replies.
type Counts struct {
	Owed    uint64 // now: they are in doubt, or their elements are on their way back
	PutBack uint64
	GivenUp uint64 // they have lost elements, or may have
}

// A Queue has the claims of one user at one holder, and puts back the elements of those that are abandoned.
// Any goroutine may use it. It has a goroutine only while it owes something: see round.
type Queue struct {
	log    Log
	logger *slog.Logger
	name   string // see OpenOwn

	life    context.Context
	end     context.CancelFunc
	running sync.WaitGroup

	mu        sync.Mutex
	opened    uint64
	open      int      // claims
	abandoned []*Claim // that no round has yet
	bytes     int      // see Claim.reweigh
	isFull    atomic.Bool
	isRunning bool
	counts    Counts

	settlement settlement
}

// NewQueue returns one that tells the logger of whatever it gives up. Close must follow.
func NewQueue(log Log, logger *slog.Logger) *Queue {
	q := &Queue{log: log, logger: logger, name: once.RandomName()}
	q.life, q.end = context.WithCancel(context.Background())
	return q
}

// Open is for a pop that is about to be sent under the ID's session. Its claim must end in Deliver, Abandon or an empty outcome.
func (q *Queue) Open(pop Pop, id ID) *Claim {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.opened++
	q.open++
	return &Claim{queue: q, id: id, place: q.opened, pop: pop}
}

// OpenOwn is Open for a pop at a node, which goes without ONCE. It gets its ID from the queue.
func (q *Queue) OpenOwn(pop Pop) *Claim {
	c := q.Open(pop, ID{Holder: q.name})
	c.id.Number, c.nonce = c.place, NewNonce()
	return c
}

// owe takes a claim that has just been abandoned. The caller holds the lock.
func (q *Queue) owe(c *Claim) {
	q.counts.Owed++
	q.abandoned = append(q.abandoned, c)
	if !q.isRunning && q.life.Err() == nil {
		q.isRunning = true
		q.running.Go((&round{queue: q}).run)
	}
}

// noteEnd comes before a claim's last change of state. The caller holds the lock.
func (q *Queue) noteEnd(c *Claim, state knowledge) {
	q.open--
	if state == passed {
		q.settleLater(c.id, len(c.reply))
	}
	if c.isAbandoned() {
		q.counts.Owed--
	}
}

const (
	// A queue is full with so many bytes of abandoned claims, which is 170,000 small ones.
	fullBytes = 64 << 20
	claimSize = 384
)

// weigh needs the lock.
func (q *Queue) weigh(bytes int) {
	q.bytes += bytes
	if isFull := q.bytes >= fullBytes; isFull != q.isFull.Load() {
		q.isFull.Store(isFull)
	}
}

// FullReason is why a pop is refused while its queue IsFull.
const FullReason = "the command had no effect: too many of this user's popped elements are yet to be put back"

// IsFull reports whether no more pops may start. It takes no lock.
func (q *Queue) IsFull() bool { return q.isFull.Load() }

// IsIdle reports whether every claim has ended, and has been settled.
func (q *Queue) IsIdle() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.open == 0 && q.settlement.timer == nil && q.settlement.away == 0
}

// await returns once a condition holds under the lock, or ctx or the queue has ended.
func (q *Queue) await(ctx context.Context, holds func() bool) (hasHeld bool) {
	for {
		q.mu.Lock()
		hasHeld = holds()
		q.mu.Unlock()
		if hasHeld || q.life.Err() != nil || !clock.Sleep(ctx, lookInterval) {
			return hasHeld
		}
	}
}

// Counts returns the queue's.
func (q *Queue) Counts() Counts {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.counts
}

// Close waits until every claim has ended, or else ctx has. It gives up what it then still owes.
func (q *Queue) Close(ctx context.Context) {
	notice := time.AfterFunc(time.Second, func() {
		q.logger.Info("waiting to put back the elements of pops that no client has got", "pops", q.Counts().Owed)
	})
	q.await(ctx, func() bool { return q.open == 0 })
	notice.Stop()
	ctx, cancel := context.WithTimeout(ctx, settlePatience)
	defer cancel()
	q.await(ctx, func() bool {
		q.settle()
		return q.settlement.away == 0
	})

	q.mu.Lock()
	isFirst := q.life.Err() == nil
	if isFirst && q.settlement.away > 0 {
		q.logger.Info("cannot tell the log of the last pops that were delivered, so it will hold them until they expire", "unsettled", q.settlement.away)
	}
	q.end()
	q.settle() // only to stop its timer
	q.mu.Unlock()
	q.running.Wait()

	q.mu.Lock()
	defer q.mu.Unlock()
	if isFirst && q.open > 0 {
		q.counts.GivenUp += uint64(q.open)
		q.logger.Error(lossMessage, "pops", q.open, "reason", "the log took no write in the time that a stop has")
	}
}

const lossMessage = "cannot put back the elements of pops that no client has got: any that they took are lost"

// Queues are those of one process, by user. New must be set before the first use.
type Queues[User comparable] struct {
	New func(User) *Queue

	mu     sync.RWMutex
	byUser map[User]*Queue
	queues []*Queue // only grows
}

// Of returns a user's queue.
func (all *Queues[User]) Of(user User) *Queue {
	all.mu.RLock()
	q := all.byUser[user]
	all.mu.RUnlock()
	if q != nil {
		return q
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byUser == nil {
		all.byUser = map[User]*Queue{}
	}
	if all.byUser[user] == nil {
		all.byUser[user] = all.New(user)
		all.queues = append(all.queues, all.byUser[user])
	}
	return all.byUser[user]
}

func (all *Queues[User]) list() []*Queue {
	all.mu.RLock()
	defer all.mu.RUnlock()
	return all.queues
}

// Counts adds up those of all queues.
func (all *Queues[User]) Counts() (sum Counts) {
	for _, q := range all.list() {
		c := q.Counts()
		sum = Counts{sum.Owed + c.Owed, sum.PutBack + c.PutBack, sum.GivenUp + c.GivenUp}
	}
	return sum
}

// Close closes all queues.
func (all *Queues[User]) Close(ctx context.Context) {
	var closing sync.WaitGroup
	for _, q := range all.list() {
		closing.Go(func() { q.Close(ctx) })
	}
	closing.Wait()
}
