package sim

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/notify"
	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/replica"
)

// These tests hold R28. Clients increment a counter and publish, and listeners at the real hubs are judged by the final log:
//
//   - A subscriber hears the log's messages after its start, in order, each once, and to the end unless it is cut.
//   - A read that begins after a message, at any node, shows every increment before that message.
//   - A cached value of the counter is the last one, unless it has been invalidated.

var (
	newsChannel = toBytes([]string{"news"})
	counterKey  = toBytes([]string{"tally"})
)

type listeners struct {
	*World
	memory int // of each hub
	hubs   map[*process]*notify.Hub

	subscribers []*subscriber
	caches      []*cache
	readsAfter  []readAfter
	stopped     bool
}

type readAfter struct {
	position uint64
	read     *Request
}

// listenEverywhere gives every process a subscriber and a cache, and keeps one subscriber moving between them, as an edge's does.
func (w *World) listenEverywhere(memory int) *listeners {
	ls := &listeners{World: w, memory: memory, hubs: map[*process]*notify.Hub{}}
	var roamer *subscriber
	var look func()
	look = func() {
		up := where(w.nodes, (*Node).Up)
		for _, n := range up {
			if ls.hubs[n.process] == nil {
				ls.attach(n.process)
			}
		}
		if len(up) > 0 && w.chance(0.2) {
			roamer = ls.move(roamer, pick(w, up...).process)
		}
		if !ls.stopped {
			w.After(20*ms, look)
		}
	}
	look()
	return ls
}

func (ls *listeners) attach(p *process) {
	ls.hubs[p] = notify.NewHub(p.machine, ls.memory, func(h *notify.Hub) {
		ls.After(pick(ls.World, 0, 0, ls.between(0, 30*ms)), h.Dispatch)
	})
	ls.subscribe(p)
	c := &cache{all: ls, at: p}
	c.listener = ls.hubs[p].Listen(c, nil, 1)
	ls.caches = append(ls.caches, c)
	c.fill()
}

func (ls *listeners) write() {
	if ls.stopped {
		return
	}
	message := "PUBLISH news " + ls.unique()
	args := pick(ls.World, []string{"INCR", "tally"}, strings.Fields(message), transaction(message, "INCR tally", message+"b"))
	pick(ls.World, ls.nodes...).send(append([]string{"ONCE", ls.unique()}, args...)...)
	ls.After(ls.scale(ms, 200*ms), ls.write)
}

type subscriber struct {
	all      *listeners
	at       *process
	listener *notify.Listener

	start, marked uint64
	heard         []string
	isCut         bool
}

func (ls *listeners) subscribe(p *process) *subscriber {
	s := &subscriber{all: ls, start: p.machine.Position()}
	ls.subscribers = append(ls.subscribers, s)
	s.open(p)
	s.listener.Start()
	s.listener.Acknowledge()
	return s
}

func (s *subscriber) open(p *process) {
	s.at = p
	s.isCut = false
	s.listener = s.all.hubs[p].Listen(s, nil, 1)
	s.listener.Pause()
	if err := s.listener.Add(notify.Channel, newsChannel); err != nil {
		s.all.Failf("the script could not subscribe: %v", err)
	}
}

// move returns a new subscriber if the old one cannot go on.
func (ls *listeners) move(s *subscriber, to *process) *subscriber {
	if s == nil {
		return ls.subscribe(to)
	}
	s.listener.Close()
	s.open(to)
	if s.listener.Resume(s.marked) != nil {
		s.isCut = true
		return ls.subscribe(to)
	}
	s.listener.Acknowledge()
	return s
}

func (s *subscriber) Push(p notify.Push) {
	switch ls := s.all; {
	case s.isCut:
	case p.Type == notify.Cut:
		s.isCut = true
	case p.Type == notify.Message:
		s.heard = append(s.heard, string(p.Payload))
		ls.After(time.Nanosecond, func() {
			ls.readsAfter = append(ls.readsAfter, readAfter{p.Position, pick(ls.World, ls.nodes...).Send("GET tally")})
		})
	default:
		s.marked = p.Position
	}
}

// A cache is tracked at one node, and reads at any, as an edge's client does.
type cache struct {
	all           *listeners
	at            *process
	listener      *notify.Listener
	value         *Request // nil if it has none
	invalidations int
	trackedAt     uint64
}

func (c *cache) fill() {
	if c.all.stopped {
		return
	}
	before := c.invalidations
	c.trackedAt = c.at.machine.Position()
	_ = c.listener.Add(notify.Key, counterKey) // Keys are never refused.
	pick(c.all.World, c.all.nodes...).Send("GET tally").Then(func(r *Request) {
		if r.OK() && c.invalidations == before {
			c.value = r
		}
	})
}

func (c *cache) Push(notify.Push) {
	c.value = nil
	c.invalidations++
	c.all.After(time.Nanosecond, c.fill)
}

// tallyShown returns the tally that the cache's value stands for. A read that the audit excuses, for a clock that nobody could
// notice, may lack increments from before the key was tracked. No invalidation is owed for those, but one is for any later.
func (c *cache) tallyShown(log []history.Entry) int {
	if _, backdated := c.all.clockRecord.excuse(c.value); backdated == nil {
		return tallyIn(c.value)
	}
	return max(tallyIn(c.value), len(operandsOf("INCR", 1, log[:min(int(c.trackedAt), len(log))])))
}

func tallyIn(r *Request) int {
	words := strings.Fields(r.Reply)
	tally, _ := strconv.Atoi(words[len(words)-1]) // An absent key is zero.
	return tally
}

// judge is for a cluster that has been healed.
func (ls *listeners) judge() {
	ls.stopped = true
	for tries := 0; !ls.AwaitLeader().Send("ONCE last PUBLISH news last").Wait().OK() && tries < 100; tries++ {
		ls.Run(200 * ms)
	}
	hasLast := func(n *Node) bool { return n.position("last") >= 0 }
	for tries := 0; !all(ls.Members(), hasLast); tries++ { // Await would read every log after every event.
		if tries == 100 {
			ls.Failf("no progress: not all nodes have saved the last message")
		}
		ls.Run(500 * ms)
	}
	ls.Run(100 * ms)
	log := ls.Members()[0].stream()
	ls.clockRecord.noteLog(log, ls.requests)
	log = log[:ls.Members()[0].position("last")+1]
	for _, r := range ls.readsAfter {
		position := min(int(ls.heardBefore(r)), len(log))
		if r.read.OK() && tallyIn(r.read) < len(operandsOf("INCR", 1, log[:position])) {
			ls.Failf("wrong answer: after the message at position %d, %v", r.position, r.read)
		}
	}
	for _, s := range ls.subscribers {
		s.judge(operandsOf("PUBLISH", 2, log[min(int(s.start), len(log)):]))
	}
	for _, c := range ls.caches {
		if ls.lasted(c.at) && c.value != nil && c.tallyShown(log) < len(operandsOf("INCR", 1, log)) {
			ls.Failf("wrong answer: %s never invalidated %v", c.at.node, c.value)
		}
	}
}

// heardBefore returns the position that a read must show. Random faults break the promise about clocks. As
// in the audit, a read then counts as begun earlier by as much as nobody could notice: see clockRecord.
func (ls *listeners) heardBefore(r readAfter) (position uint64) {
	_, backdated := ls.clockRecord.excuse(r.read)
	if backdated == nil {
		return r.position
	}
	for _, other := range ls.readsAfter {
		if other.read.Call <= backdated[0].Call {
			position = max(position, other.position)
		}
	}
	return position
}

func (ls *listeners) lasted(p *process) bool {
	return p.node.process == p && slices.Contains(ls.Members(), p.node)
}

func (s *subscriber) judge(published []string) {
	if s.isCut || !s.all.lasted(s.at) {
		published = published[:min(len(s.heard), len(published))]
	}
	if heard := s.heard[:min(len(s.heard), len(published))]; !slices.Equal(heard, published) {
		s.all.Failf("wrong answer: a subscriber at %s heard %v, but the log has %v", s.at.node, s.heard, published)
	}
}

// operandsOf returns the word at some distance after each use of a command.
func operandsOf(command string, distance int, log []history.Entry) (operands []string) {
	for _, e := range log {
		for i, word := range e.Args {
			if word == command {
				operands = append(operands, e.Args[i+distance])
			}
		}
	}
	return operands
}

func TestR28ListenersUnderRandomFaults(t *testing.T) {
	options := Options{Voters: 3, Readers: 1, MaxClockOffset: ms, Tuning: replica.Tuning{KeepEntries: 4}}
	raceScenario(t, options, func(w *World) {
		ls := w.listenEverywhere(pick(w, 24<<10, 1<<20))
		ls.write()
		n := &nemesis{World: w, traffic: w.startTraffic()}
		n.start()
		w.Run(6 * time.Second)
		n.stopped = true
		n.traffic.stopped = true
		w.Heal()
		w.demandProgress() // Some faults need an operator.
		ls.judge()
	})
}

// One node is kept from the log, and goes on answering reads under its lease.
func TestR28AMessageWaitsForTheWritesBeforeIt(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		ls := w.listenEverywhere(1 << 20)
		s := ls.subscribe(leader.process)
		w.Run(100 * ms)
		feed := starve(others[0])
		leader.Send("INCR tally")
		leader.Send("PUBLISH news counted")
		if w.Until(500*ms, func() bool { return len(s.heard) > 0 }) && tallyIn(others[0].get("tally")) == 0 {
			w.Failf("wrong answer: %s has sent the message, and %s does not show the write before it", leader, others[0])
		}
		feed()
		ls.judge()
	})
}

func TestR28ASnapshotCutsSubscribersAndEmptiesCaches(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		leader.Pin("tally", leader.String()).Must()
		ls := w.listenEverywhere(1 << 20)
		w.Run(500 * ms)
		ls.stopped = true
		roamer := ls.subscribe(others[0].process)
		feed := starve(others[0])
		leader.send(transaction("INCR tally", "PUBLISH news skipped")...).Wait()
		w.Await("the leader has saved that", 5*time.Second, func() bool { return leader.position("skipped") >= 0 })
		others[0].install(leader.CopyDisk())
		ls.move(roamer, others[0].process)
		feed()
		ls.judge()
	})
}

func TestR28ASubscriberMovesToANodeThatIsAheadOrBehind(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		ls := w.listenEverywhere(1 << 20)
		ls.stopped = true
		ahead, behind := ls.subscribe(leader.process), ls.subscribe(others[0].process)
		feed := starve(others[0])
		leader.Send("PUBLISH news first").Wait()
		w.Run(50 * ms)
		if ls.move(ahead, others[0].process) != ahead || ls.move(behind, leader.process) != behind {
			w.Failf("no progress: a subscriber could not go on")
		}
		ls.move(ahead, others[0].process) // by the position that the node which is behind has given it
		feed()
		ls.judge()
	})
}

func TestR28ASubscriberCannotGoOnFromWhatIsForgotten(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, _ := w.cast()
		ls := w.listenEverywhere(24 << 10)
		ls.stopped = true
		s := ls.subscribe(leader.process)
		s.listener.Close()
		for range 8 {
			leader.Send("PUBLISH news " + w.unique() + strings.Repeat("x", 1000)).Wait()
		}
		ls.move(s, leader.process)
		ls.judge()
	})
}
