package forward

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/policy/admission"
	"github.com/perchdb/perch/internal/protocol/sequence"
	"github.com/perchdb/perch/internal/wire"
)

const (
	// Timeout is how long responders have for a read, all together.
	Timeout = 1200 * time.Millisecond

	// A read goes through the log once so many responders have refused it.
	maxRefusals = 2

	// A user's reads in flight may bring windowBytes of replies, of which each counts as
	// at least minReplyBytes. That is 200,000 small reads a second over 150 ms.
	windowBytes   = 8 << 20
	minReplyBytes = 256

	// A user may have so many large reads in flight. Others go through the log, which
	// admits them by their estimated work.
	maxLargeReads = 4
)

// A Read is one that the gate has refused. The host sets the exported fields.
type Read struct {
	Command []byte
	Keys    [][]byte
	User    admission.User

	// Connection is zero if the read is tagged. Otherwise it is unique in this process.
	Connection uint64

	// Done is called once, on any goroutine, and must not block. A read that is
	// not answered must go through the log, unless it was sent by Follow.
	Done func(reply []byte, answered bool)

	// These are set before Done is called.
	Serial sequence.Serial // of the answer
	Waited time.Duration

	id        uint64 // of the present attempt, once it is sent
	to        wire.NodeID
	refusedBy []wire.NodeID
	account   *account
	since     time.Duration
	follower  bool
	large     bool
}

// The asker sends reads in batches, and matches answers to them.
//
// It refuses none for their number. A node that wakes finds seconds' worth in its sockets,
// and those beyond a user's window wait here for their turn. The server bounds how many
// that can be: it stops reading a connection that has too many unanswered.
type asker struct {
	mu       sync.Mutex
	accounts []*account       // one for each user that has ever forwarded a read
	open     map[uint64]*Read // sent and not answered
	lapsed   []*Read          // waiting for this node's own lease: see lapse.go
	lastID   uint64           // counts the attempts
	flushes  uint64           // by which tagged reads take turns among responders
	flushDue bool
	awake    time.Duration // as of the last Review
}

// An account is one user's reads, so that a user with large values delays no other.
type account struct {
	user    admission.User
	waiting []*Read // not yet sent, oldest first
	open    int
	large   int // waiting or open

	// A read's cost is in its reply, which is known too late. So the window goes by the
	// mean size of recent ones.
	replyBytes int
}

func (a *account) hasRoom() bool { return a.open*max(a.replyBytes, minReplyBytes) < windowBytes }

// Ask sends a read to the nearest responder, and returns its name. If there is none it
// returns "", and Done is not called.
func (f *Forwarder) Ask(r *Read) wire.NodeID {
	if len(r.Keys) > 1 && f.cfg.Gate.Allows(f.cfg.Clock(), r.Keys) {
		return "" // its keys were never all still here, and would not be there
	}
	a := &f.asker
	a.mu.Lock()
	defer a.mu.Unlock()
	if r.to = f.choose(r); r.to != "" {
		f.begin(r)
	}
	return r.to
}

// Responds reports whether a node should be able to answer a read.
func (f *Forwarder) Responds(node wire.NodeID, keys [][]byte) bool {
	routes := f.routes.Load()
	return routes.holds(node) && routes.responds(node, keys)
}

// Follow sends a read behind an earlier one of its connection, to the same responder. It
// gets that one attempt.
func (f *Forwarder) Follow(r *Read, responder wire.NodeID) {
	a := &f.asker
	a.mu.Lock()
	defer a.mu.Unlock()
	r.to = responder
	r.follower = true
	f.begin(r)
}

// Asked counts the reads that have been sent to a responder.
func (f *Forwarder) Asked() uint64 {
	f.asker.mu.Lock()
	defer f.asker.mu.Unlock()
	return f.asker.lastID
}

func (f *Forwarder) choose(r *Read) wire.NodeID {
	return f.routes.Load().choose(r.Keys, f.asker.flushes, r.refusedBy)
}

func (f *Forwarder) begin(r *Read) {
	r.since = f.asker.awake
	r.account = f.asker.accountOf(r.User)
	f.enqueue(r)
}

func (a *asker) accountOf(user admission.User) *account {
	for _, known := range a.accounts {
		if known.user == user {
			return known
		}
	}
	added := &account{user: user}
	a.accounts = append(a.accounts, added)
	return added
}

func (f *Forwarder) enqueue(r *Read) {
	r.account.waiting = append(r.account.waiting, r)
	f.flushSoon(r.account)
}

func (f *Forwarder) flushSoon(of *account) {
	if !f.asker.flushDue && len(of.waiting) > 0 && of.hasRoom() {
		f.asker.flushDue = true
		f.cfg.Later(f.flush)
	}
}

// A batch is a query that is being filled.
type batch struct {
	to    wire.NodeID
	reads []wire.Read
	bytes int
}

// flush sends the waiting reads that there is room for. It keeps the lock meanwhile, so
// that a connection's reads leave in order.
func (f *Forwarder) flush() {
	a := &f.asker
	a.mu.Lock()
	defer a.mu.Unlock()
	a.flushDue = false
	a.flushes++
	var batches []batch
	for _, user := range a.accounts {
		for len(user.waiting) > 0 && user.hasRoom() {
			r := user.waiting[0]
			user.waiting[0] = nil
			user.waiting = user.waiting[1:]
			batches = f.addToBatch(batches, r)
		}
	}
	for _, b := range batches {
		f.send(b.to, &wire.Query{Reads: b.reads})
	}
}

func (f *Forwarder) addToBatch(batches []batch, r *Read) []batch {
	a := &f.asker
	a.lastID++
	r.id = a.lastID
	a.open[r.id] = r
	r.account.open++

	i := slices.IndexFunc(batches, func(b batch) bool { return b.to == r.to })
	if i < 0 {
		i = len(batches)
		batches = append(batches, batch{to: r.to})
	}
	b := &batches[i]
	b.reads = append(b.reads, wire.Read{ID: r.id, Connection: r.Connection, Command: r.Command, Large: r.large})
	b.bytes += len(r.Command)
	if b.bytes < batchBytes {
		return batches
	}
	f.send(b.to, &wire.Query{Reads: b.reads})
	return slices.Delete(batches, i, i+1)
}

// An ending is a call of Done, which is made without the lock.
type ending struct {
	read     *Read
	reply    []byte
	answered bool
}

func end(endings []ending) {
	for _, e := range endings {
		e.read.Done(e.reply, e.answered)
	}
}

func (f *Forwarder) onAnswer(from wire.Peer, answer *wire.Answer) {
	if answer.Asker != f.cfg.Self.Incarnation {
		return
	}
	a := &f.asker
	endings := make([]ending, 0, len(answer.Replies))
	a.mu.Lock()
	for _, reply := range answer.Replies {
		r := a.open[reply.ID]
		if r == nil {
			continue
		}
		f.close(r)
		switch {
		case reply.Verdict == wire.ReadAnswered:
			const recent = 128
			r.account.replyBytes += (len(reply.Bytes) - r.account.replyBytes) / recent
			r.Serial = sequence.Serial{Responder: from.Incarnation, Number: reply.Serial}
			endings = append(endings, ending{r, reply.Bytes, true})
		case !f.retry(r, reply.Verdict):
			endings = append(endings, ending{read: r})
		}
	}
	a.mu.Unlock()
	end(endings)
}

// close ends an attempt, whether or not it was sent.
func (f *Forwarder) close(r *Read) {
	a := &f.asker
	r.Waited = a.awake - r.since
	if r.large {
		r.account.large--
	}
	if r.id != 0 {
		delete(a.open, r.id)
		r.id = 0
		r.account.open--
		f.flushSoon(r.account)
	}
}

// retry reports whether a read gets another attempt.
func (f *Forwarder) retry(r *Read, verdict wire.ReadVerdict) bool {
	if r.follower || r.Waited >= Timeout {
		return false
	}
	if verdict == wire.ReadTooLarge && !r.large {
		r.large = true
	} else {
		r.refusedBy = append(r.refusedBy, r.to)
		r.to = f.choose(r)
	}
	if r.to == "" || len(r.refusedBy) >= maxRefusals {
		return f.awaitRenewal(r)
	}
	if r.large {
		if r.account.large == maxLargeReads {
			return false
		}
		r.account.large++
	}
	f.enqueue(r)
	return true
}

// expire ends the attempts that have taken too long, and those at nodes that are no longer
// worth asking.
func (f *Forwarder) expire(awake time.Duration) {
	a, routes := &f.asker, f.routes.Load()
	a.mu.Lock()
	a.awake = awake
	hopeless := func(r *Read) bool {
		return awake-r.since >= Timeout || r.to != f.cfg.Self.Node && !routes.holds(r.to)
	}
	var expired []*Read
	for _, r := range a.open {
		if hopeless(r) {
			expired = append(expired, r)
		}
	}
	// The order of a map must not show, or a simulation would not replay.
	slices.SortFunc(expired, func(x, y *Read) int { return cmp.Compare(x.id, y.id) })
	for _, user := range a.accounts {
		user.waiting = slices.DeleteFunc(user.waiting, func(r *Read) bool {
			if !hopeless(r) {
				return false
			}
			expired = append(expired, r)
			return true
		})
	}
	endings := a.giveUpOnRenewal()
	for _, r := range expired {
		f.close(r)
		if !f.retry(r, wire.ReadRefused) {
			endings = append(endings, ending{read: r})
		}
	}
	a.mu.Unlock()
	end(endings)
}
