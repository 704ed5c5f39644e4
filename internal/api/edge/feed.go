package edge

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/api/notify"
	"github.com/perchdb/perch/internal/api/outbox"
	"github.com/perchdb/perch/internal/protocol/outcome"
	"github.com/perchdb/perch/internal/protocol/relay"
	"github.com/perchdb/perch/internal/sys/clock"
)

// A feed sends names to a node so many at a time, which keeps each request within a node's limits.
const namesPerRequest = 512

// A feed keeps room for so many messages.
const keptPushes = 32

// maxUnmarked bounds the messages of one command, each of which comes once for every pattern that it matches.
const maxUnmarked = notify.MaxQueued

const (
	// A read waits for its keys to be tracked until this long before its deadline. Then it goes untracked, and is invalidated.
	timeToRead = time.Second

	// A feed that has had no node for long looks for one this often.
	outageRest = 500 * time.Millisecond
)

var errTooManyMessages = errors.New("one command has more messages for it than may be queued")

var errNoFeed = errors.New("NOLEASE no node could go on with this connection's notifications")

// A feed brings one application's notifications from some node. It implements notify.Source.
//
// Messages have the same positions on every node. The feed passes on those of a command only once its node has marked
// their end. So when it loses that node, it knows a position through which the application has everything, and
// after which it has nothing. It asks another node for the rest. If none has that in time, the connection is closed.
//
// Tracked keys are not carried over. All are invalidated instead, when the node is lost and again when the next has taken over.
// So a connection without subscriptions outlasts any outage.
type feed struct {
	conn   *conn
	writer uint64
	sink   notify.Sink
	life   context.Context
	end    context.CancelFunc

	keys  feedKeys
	mover mover

	caughtUpAt int // how much input the connection had received at the last CatchUp

	answers chan error // one for each request

	mu        sync.Mutex
	login     login            // for the next node
	isStale   bool             // the line still has a request that was given up, so its answers do not count
	interests notify.Interests // as they will be if the present request succeeds
	request   []byte           // nil unless the connection is waiting
	out       *outbox.Outbox   // nil unless a node has all the interests

	// These belong to the feed's goroutine.
	logChanges  uint64 // the count for the log that the position belongs to
	position    uint64
	readable    []string // the prefixes that its user could read at the last line
	unmarked    []notify.Push
	held        int // the bytes of those
	unacked     int // the requests with which the present line began
	started     bool
	lostAt      time.Time // of the last line that worked
	hasTriedAll bool      // since then
	endTurn     func()    // of the present line

	// A node takes a subscription only if it is current. Until one has, the position may be that of a node far behind.
	subscribed bool
}

func newFeed(c *conn, sink notify.Sink, writer uint64) *feed {
	f := &feed{conn: c, login: c.upstream.login, writer: writer, sink: sink, answers: make(chan error, 1)}
	f.life, f.end = context.WithCancel(c.alive)
	f.mover.turns, f.mover.urged = c.edge.moving, make(chan struct{}, 1)
	f.keys.room = &c.edge.keyRoom
	context.AfterFunc(f.life, f.keys.close)
	go f.run()
	return f
}

// Interests implements notify.Source.
func (f *feed) Interests() *notify.Interests { return &f.interests }

// Close implements notify.Source.
func (f *feed) Close() { f.end() }

// Add implements notify.Source. It lets go of the connection's lock meanwhile, as does Remove.
func (f *feed) Add(kind notify.Kind, names [][]byte) error {
	if kind == notify.Key {
		return f.track(names)
	}
	var added [][]byte
	err := f.call(notify.RequestAdd, kind, names, func(name []byte) {
		if !f.interests.Has(kind, name) {
			f.interests.Add(kind, string(name))
			added = append(added, name)
		}
	})
	if err == errNoFeed && kind.IsSubscription() { // Several clients ignore an error in reply to SUBSCRIBE.
		f.sink.Push(notify.CutFor("no node took a subscription in time"))
	}
	if err != nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		for _, name := range added {
			delete(f.interests[kind], string(name))
		}
	}
	return err
}

// track asks once even if there are no keys, since that turns tracking on.
func (f *feed) track(keys [][]byte) error {
	f.keys.add(keys)
	for {
		some := keys[:min(len(keys), namesPerRequest)]
		keys = keys[len(some):]
		err := f.call(notify.RequestAdd, notify.Key, some, nil)
		if err == errNoFeed {
			f.invalidateCache()
			return nil
		}
		if err != nil || len(keys) == 0 {
			return err
		}
	}
}

// Remove implements notify.Source. If no node answers, the next is never told of the names.
func (f *feed) Remove(kind notify.Kind, names [][]byte) {
	if kind == notify.Key {
		f.keys.take()
	}
	_ = f.call(notify.RequestRemove, kind, names, func(name []byte) { delete(f.interests[kind], string(name)) })
}

// CatchUp implements notify.Source. One call serves all commands that had arrived by then, up to the next that goes to a node.
func (f *feed) CatchUp() error {
	if f.caughtUpAt == f.conn.received {
		return nil
	}
	f.caughtUpAt = f.conn.received
	err := f.call(notify.RequestCatchUp, notify.Channel, nil, nil)
	if err != nil {
		f.conn.ending = true
	}
	return err
}

// call changes the interests before it asks. The node may send messages for a new name, and be lost before its answer.
func (f *feed) call(request string, kind notify.Kind, names [][]byte, change func(name []byte)) error {
	deadline := f.conn.lane.relay.Deadline(f.conn.arrivedAt)
	if kind == notify.Key {
		deadline = deadline.Add(-timeToRead)
	}
	f.mu.Lock()
	if kind != notify.Key {
		for _, name := range names {
			change(name)
		}
	}
	f.request = notify.AppendRequest(nil, request, uint64(kind), names)
	out := f.out
	if out != nil {
		out.Add(f.request)
	}
	f.mu.Unlock()
	f.mover.urge()

	c := f.conn
	c.unlockAndFlush()
	err := f.awaitAnswer(out, deadline)
	c.mu.Lock()
	c.noteOldInput()
	if err != errNoFeed && c.backlog.NoteAnswer() {
		c.renewInput()
	}
	return err
}

// awaitAnswer takes the outbox that has the request, or nil if no node is ready for it.
func (f *feed) awaitAnswer(out *outbox.Outbox, deadline time.Time) error {
	wait := time.Until(deadline)
	if out != nil {
		out.FlushAtOnce()
		wait = max(wait, feedPatience) // The time may have gone on other commands.
	}
	select {
	case err := <-f.answers:
		return err
	case <-f.life.Done():
		return errNoFeed
	case <-time.After(wait):
		return f.giveUp()
	}
}

// giveUp ends a request, and the line that has it.
func (f *feed) giveUp() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.request == nil {
		return <-f.answers
	}
	f.request = nil
	if f.out != nil {
		f.isStale = true
		f.out.Fail()
	}
	return errNoFeed
}

// answer ends the connection's wait, if there is one.
func (f *feed) answer(err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.request != nil && !f.isStale && f.life.Err() == nil {
		f.request = nil
		f.answers <- err
	}
}

func (f *feed) isAwaited() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.request != nil
}

func (f *feed) hasSubscriptions() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.interests.Subscribed()
}

// logIn follows a change of the connection's password.
func (f *feed) logIn(l login) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.login = l
}

// run is the feed's goroutine. It goes from node to node, until a subscriber has had none for too long, and has tried all that are well.
func (f *feed) run() {
	defer f.end()
	var tried []string
	for f.lostAt = time.Now(); f.life.Err() == nil; {
		address, hasOthers, err := f.followAny(tried)
		switch {
		case f.lose():
			f.lostAt, f.hasTriedAll, tried = time.Now(), false, []string{address}
			continue
		case f.life.Err() != nil:
		case hasOthers:
			tried = append(tried, address)
			continue
		case time.Since(f.lostAt) <= relay.Timeout:
			clock.Sleep(f.life, connectRest)
		case f.subscribed && f.hasSubscriptions():
			f.sink.Push(notify.CutFor("no node could go on with them: " + err.Error()))
			return
		default: // Nobody is tracking the prefixes.
			f.invalidateCache()
			clock.Sleep(f.life, outageRest)
		}
		f.hasTriedAll, tried = true, []string{address}
	}
}

// followAny is followOne with the connection's present login. It also reports whether an untried node is well.
func (f *feed) followAny(tried []string) (address string, hasOthers bool, _ error) {
	f.mu.Lock()
	l := f.login
	f.mu.Unlock()
	upstreams := f.conn.edge.upstreams
	u, err := upstreams.acquire(l)
	if err != nil {
		return "", false, err
	}
	defer upstreams.release(u)
	address, err = f.followOne(u, tried)
	return address, !slices.Contains(tried, address) && u.HasNodeForLine(append(tried, address)), err
}

// lose forgets a line, and reports whether it had taken over.
func (f *feed) lose() (wasWorking bool) {
	f.dropUnmarked()
	f.mu.Lock()
	wasWorking = f.out != nil
	f.out = nil
	f.isStale = false
	f.mu.Unlock()
	if wasWorking && f.life.Err() == nil {
		f.conn.edge.counters.moves.Add(1)
		f.invalidateCache()
	}
	return wasWorking
}

// opening returns the requests with which a new line takes over.
func (f *feed) opening() (requests []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	requests = notify.AppendRequest(nil, notify.RequestWriter, f.writer, nil)
	f.unacked = 2   // that and the last
	if !f.started { // There is no position yet, and the first request has all the names.
		return notify.AppendRequest(requests, notify.RequestStart, 0, nil)
	}
	for kind, names := range f.interests {
		var all [][]byte
		for name := range names {
			all = append(all, []byte(name))
		}
		for some := range slices.Chunk(all, namesPerRequest) {
			requests = notify.AppendRequest(requests, notify.RequestAdd, uint64(kind), some)
			f.unacked++
		}
	}
	if f.subscribed && f.interests.Subscribed() {
		return notify.AppendRequest(requests, notify.RequestResume, f.position, nil)
	}
	return notify.AppendRequest(requests, notify.RequestStart, 0, nil)
}

// take handles a frame. An error ends the line.
func (f *feed) take(p notify.Push, out *outbox.Outbox) error {
	switch p.Type {
	case notify.Message:
		if !f.hold(p) {
			f.sink.Push(notify.CutFor(errTooManyMessages.Error()))
			return errTooManyMessages
		}
	case notify.Invalidation:
		f.keys.forget(p)
		f.sink.Push(p)
	case notify.Refusal:
		err := errors.New(string(p.Name))
		if f.unacked > 0 || outcome.OfText(p.Name) == outcome.NoLease {
			return err
		}
		f.answer(err)
	case notify.Ack:
		f.mark(p.Position)
		f.acknowledge(out)
	default:
		f.mark(p.Position)
	}
	return nil
}

// hold keeps a message until its mark. It fails if this feed holds too much, or if all do and this one is among the causes.
func (f *feed) hold(p notify.Push) bool {
	e := f.conn.edge
	f.unmarked = append(f.unmarked, p)
	f.held += p.Memory()
	isCrowded := e.unmarked.Add(int64(p.Memory())) > max(e.memory.limit, maxUnmarked)
	if isCrowded && len(f.unmarked) > 1 {
		return f.held <= allowance
	}
	return f.held <= maxUnmarked
}

func (f *feed) dropUnmarked() {
	f.conn.edge.unmarked.Add(-int64(f.held))
	f.held = 0
	clear(f.unmarked)
	if f.unmarked = f.unmarked[:0]; cap(f.unmarked) > keptPushes {
		f.unmarked = nil
	}
}

func (f *feed) mark(position uint64) {
	for _, p := range f.unmarked {
		f.subscribed = true
		f.sink.Push(p)
	}
	f.dropUnmarked()
	if position != 0 { // A listener that is paused has none.
		f.position = position
	}
}

func (f *feed) acknowledge(out *outbox.Outbox) {
	if f.unacked == 0 {
		f.mu.Lock()
		f.subscribed = f.interests.Subscribed()
		f.mu.Unlock()
		f.answer(nil)
		return
	}
	f.unacked--
	if f.unacked == 0 {
		f.takeOver(out)
	}
}

// takeOver is for a line whose opening has been acknowledged. A request that is waiting may have come
// after the opening was made, so it is sent again. To repeat one does no harm.
func (f *feed) takeOver(out *outbox.Outbox) {
	if f.started { // Nobody was tracking the prefixes meanwhile.
		f.invalidateCache()
	}
	f.started = true
	if f.endTurn != nil {
		f.endTurn()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.out = out
	out.Add(f.request)
	out.FlushAside()
}
