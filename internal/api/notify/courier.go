package notify

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/data/notice"
)

const tooSlow = "it reads its messages too slowly"

// When the memory is full, the clients get this long to take half of what is queued.
const catchUpTime = 250 * time.Millisecond

// A client that has taken nothing for stuckTime gets only stuckCatchUpTime, which is for a process that has just woken.
const (
	stuckTime        = time.Second
	stuckCatchUpTime = 10 * time.Millisecond
)

// A Courier gets the pushes of all sessions of one process sent, and bounds their memory.
//
// One message may be for thousands of clients. To wake a goroutine for each would put them all ahead of
// the reads and of the protocol's loop, since Go's scheduler knows no priorities. A fixed few would be stopped by
// clients that do not read. So each delivery, as it begins, starts the goroutine for the next. Only a few
// are ever waiting for a processor, and one that blocks holds up nobody.
type Courier struct {
	limit    int64
	queued   atomic.Int64 // bytes; a body counts once, however many queues have it
	shedding sync.Mutex
	notices  *notice.Queue // fills while a pusher waits; nil at an edge

	directory sync.RWMutex
	sessions  map[int64]*Session

	mu       sync.Mutex
	summoned []Client
	starting int // goroutines that have yet to take one of those
	width    int // bounds that. Go looks at its sockets only when a processor is idle, so half are left alone.
}

// NewCourier returns a courier whose sessions may queue so many bytes in all.
func NewCourier(memory int) *Courier {
	return &Courier{limit: int64(memory), sessions: map[int64]*Session{}, width: (runtime.GOMAXPROCS(0) + 1) / 2}
}

// NewCourier returns a courier for the sessions that listen to this hub.
func (h *Hub) NewCourier(memory int) *Courier {
	c := NewCourier(memory)
	c.notices = h.log.Notices()
	return c
}

// DrawIDBase returns the number after which a process counts its CLIENT IDs. An application may name an id at another
// process than the one that gave it: at an edge's successor, or behind a load balancer. It must find no stranger there.
// The ids stay exact in JavaScript and Lua.
func DrawIDBase() int64 { return rand.Int64N(1 << 52) }

// Open starts the session of the connection with a CLIENT ID.
func (c *Courier) Open(client Client, id int64, user string) *Session {
	s := &Session{courier: c, client: client, id: id, user: user}
	c.directory.Lock()
	defer c.directory.Unlock()
	c.sessions[id] = s
	return s
}

func (c *Courier) forget(s *Session) {
	c.directory.Lock()
	defer c.directory.Unlock()
	delete(c.sessions, s.id)
}

// find returns nil unless the user has a session with that id.
func (c *Courier) find(id int64, user string) *Session {
	c.directory.RLock()
	s := c.sessions[id]
	c.directory.RUnlock()
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.user != user || s.ended {
		return nil
	}
	return s
}

func (c *Courier) summon(client Client) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.summoned = append(c.summoned, client)
	c.startNext()
}

func (c *Courier) startNext() {
	if c.starting < min(len(c.summoned), c.width) {
		c.starting++
		go c.deliverNext()
	}
}

func (c *Courier) deliverNext() {
	runtime.Gosched() // A new goroutine would otherwise go ahead of those that are waiting.
	c.mu.Lock()
	client := c.summoned[0]
	c.summoned[0] = nil
	c.summoned = c.summoned[1:]
	c.starting--
	c.startNext()
	c.mu.Unlock()
	client.Deliver()
}

// charge counts a push that joins a queue, or with -1 one that leaves it.
func (c *Courier) charge(body *Body, change int32) {
	bytes := pushOverhead
	if body != nil && body.holders.Add(change) == max(change, 0) { // the first to join, or the last to leave
		bytes += body.size()
	}
	c.queued.Add(int64(change) * int64(bytes))
}

// keepWithinLimit follows a push that has passed the limit.
//
// A burst for thousands of clients is queued far quicker than it can be sent, which is no fault of theirs. So the
// pusher first waits for them. The rest of the burst stays in the notice.Queue, which has each message only once.
// The wait ends before that overflows, since a gap would cut every subscriber.
func (c *Courier) keepWithinLimit() {
	c.shedding.Lock()
	defer c.shedding.Unlock()
	if c.queued.Load() <= c.limit {
		return
	}
	for naps := range catchUpTime / time.Millisecond { // Counting naps gives a busy machine longer.
		if naps == stuckCatchUpTime/time.Millisecond {
			c.shed(stuckTime)
		}
		if c.isHalfFree() {
			return
		}
		if c.notices != nil && c.notices.IsHalfFull() {
			break
		}
		time.Sleep(time.Millisecond)
	}
	c.shed(0)
}

func (c *Courier) isHalfFree() bool { return c.queued.Load() <= c.limit/2 }

// shed drops the clients that are furthest behind, of those that have taken nothing for so long.
func (c *Courier) shed(idle time.Duration) {
	c.directory.RLock()
	sessions := slices.Collect(maps.Values(c.sessions))
	c.directory.RUnlock()
	backlogs := map[*Session]int{}
	for _, s := range sessions {
		backlogs[s] = s.backlogIfIdle(idle)
	}
	slices.SortFunc(sessions, func(a, b *Session) int { return cmp.Compare(backlogs[b], backlogs[a]) })
	for _, s := range sessions {
		if c.isHalfFree() || backlogs[s] == 0 {
			return
		}
		s.enqueue(CutFor(tooSlow))
	}
}
