package edge

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/putback"
	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/outcome"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/clock"
)

// This file returns the elements of a pop whose client was told UNKNOWN, or has gone: see package putback.
// What concerns a request or a connection runs under the connection's lock.

// stopPatience is how long after its signal an edge waits for its put-backs. The packaged supervisors kill it after a minute.
// One that has a successor waits until they are done.
const stopPatience = 50 * time.Second

// maxUndelivered bounds the pops whose replies wait for one client. The log holds them all, and its smallest account must have room beside them.
const maxUndelivered = 350_000

var replyHungUp = resp.AppendError(nil, putback.ErrHungUp.Error())

// noteUndo is for a new write. Whoever has given a pop a token can still fetch its reply, and so answers for it.
func (w *words) noteUndo(pop putback.Pop, isPop bool) {
	if isPop && len(w.once) == 0 {
		w.undo = new(pop)
	}
}

// beginTaking is for a write that is about to leave. Its connection has the claim until the reply is in the outbox.
func (r *request) beginTaking() {
	if r.undo == nil {
		return
	}
	c, number := r.conn, r.relayed.Number
	r.upstream.all.levelTest.renew(r.upstream)
	r.claim = r.upstream.putBacks().Open(*r.undo, putback.IDOf(number))
	if c.claims == nil {
		c.claims = map[*putback.Claim]once.Number{}
	}
	c.claims[r.claim] = number
}

// endAttempt takes what the client is to be told of a write.
func (r *request) endAttempt(reply []byte) {
	switch o := outcome.Of(reply); {
	case r.claim == nil:
		return
	case r.undo.Took(reply):
		r.claim.Learn(bytes.Clone(reply))
		return
	case o == outcome.Unknown, o == outcome.ReplyLost, o.IsTooOld():
		r.conn.doubt(r.claim)
		r.claim.Abandon()
	default:
		r.claim.Learn(nil)
	}
	delete(r.conn.claims, r.claim)
	r.claim = nil
}

// doubt must come before the release of an unanswered attempt's number, since nodes would then forget its reply.
func (c *conn) doubt(claim *putback.Claim) {
	if !claim.HasTaken() {
		c.claims[claim].Abandon()
		claim.Doubt()
	}
}

// abandonClaims is for a connection that has ended. The replies in its outbox are the oldest.
func (c *conn) abandonClaims() {
	for claim := range c.claims {
		c.doubt(claim)
		c.strays.Add(claim)
	}
	c.strays.Abandon()
	c.out.AbandonParcels()
}

// sendElements is for a pop that has taken some. They are its client's once the socket has taken the whole reply.
func (c *conn) sendElements(r *request) {
	delete(c.claims, r.claim)
	c.lookForEnd()
	hasGone := c.isGone || c.hasHungUp.Load() || c.departure.HasHappened(c.lender)
	if hasGone && !r.upstream.all.levelTest.hasFailed.Load() {
		c.strays.Add(r.claim)
		c.out.Add(r.header, replyHungUp)
	} else {
		c.out.AddParcel(r.claim, r.header, r.reply)
	}
}

// checkRoomToPop is for a write that is about to be taken.
func (c *conn) checkRoomToPop(w *words) error {
	if w.undo != nil && c.upstream.putBacks().IsFull() {
		return outcome.Refusal(putback.FullReason)
	}
	return nil
}

// A levelTest finds out whether the cluster's feature level is too low for put-backs.
// A client that has hung up then gets its elements, in case it still reads.
type levelTest struct {
	hasFailed, hasPassed atomic.Bool
	askedAt              atomic.Int64 // in Unix seconds
}

var levelQuestion = resp.AppendCommand(nil, "ONCE", "level", "TICK", "0", putback.Word, "PING")

// renew is for each pop.
func (t *levelTest) renew(u *upstream) {
	if t.hasPassed.Load() {
		return
	}
	if now := time.Now().Unix(); t.askedAt.Swap(now) != now {
		go u.Send(u.all.life, new(client.Spelled(levelQuestion, true)), t)
	}
}

// Handle implements client.Handler.
func (t *levelTest) Handle(_ client.Reply, err error) {
	if refusal, isReply := err.(client.ServerError); err == nil || isReply {
		isTooLow := putback.IsUnknownCommand(string(refusal))
		t.hasFailed.Store(isTooLow)
		t.hasPassed.Store(!isTooLow)
	}
}

// putBacks returns the queue of the login's user, which outlasts any one password.
func (u *upstream) putBacks() *putback.Queue { return u.all.putBacks.Of(u.login.userName()) }

func (l login) userName() string {
	if l.user == "" && l.password != "" {
		return access.DefaultUser
	}
	return l.user
}

func (all *upstreams) newPutBacks(user string) *putback.Queue {
	return putback.NewQueue(usersLog{all, user}, all.options.Log.With("user", user))
}

// A usersLog is a putback.Log by way of any client that is logged in as one user.
type usersLog struct {
	all  *upstreams
	user string
}

// now returns nil while there is none.
func (l usersLog) now() putback.Log {
	l.all.mu.Lock()
	defer l.all.mu.Unlock()
	for u := range l.all.open {
		if u.login.userName() == l.user && u.Connected() {
			return u.PutBackLog()
		}
	}
	return nil
}

func (l usersLog) Tick() once.Tick {
	if log := l.now(); log != nil {
		return log.Tick()
	}
	return 0
}

func (l usersLog) Pipeline(ctx context.Context, commands [][][]byte, heed func(reply []byte) bool) {
	if log := l.now(); log != nil {
		log.Pipeline(ctx, commands, heed)
	}
}

func (l usersLog) Send(ctx context.Context, command [][]byte) []byte {
	if log := l.now(); log != nil {
		return log.Send(ctx, command)
	}
	return nil
}

// MayWrite leaves that to the nodes.
func (usersLog) MayWrite([]byte) bool { return true }

// putBacksUntil returns what ends the put-backs, once the connections have ended. It waits until stopPatience after ctx has ended.
func (all *upstreams) putBacksUntil(ctx context.Context) (finish func()) {
	patient, giveUp := context.WithCancel(context.Background())
	go func() {
		select {
		case <-ctx.Done():
			clock.Sleep(patient, stopPatience)
			giveUp()
		case <-patient.Done():
		}
	}()
	return func() {
		defer giveUp()
		all.putBacks.Close(patient)
	}
}
