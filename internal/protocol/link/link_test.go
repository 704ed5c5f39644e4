package link

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const ms = time.Millisecond

// A rig is a caller, and a session at each of its peers. Frames and time move only when a test says so.
type rig struct {
	t       *testing.T
	now     time.Duration
	timer   func()
	caller  *Caller
	views   Views
	applied wire.Slot
	peers   map[wire.NodeID]*rigPeer
	ended   []string
}

type rigPeer struct {
	rig     *rig
	views   Views
	applied wire.Slot
	line    *Line
	session *Session
	asked   []Request
}

var (
	oneLog   = lineage.Lineage{}.Extend(1, 1)
	forkAt50 = oneLog.Extend(50, 2)
)

func newRig(t *testing.T, peers ...Peer) *rig {
	r := &rig{t: t, applied: 100, peers: map[wire.NodeID]*rigPeer{}}
	r.views.Store(&View{Cluster: 1, Lineage: oneLog, Peers: peers})
	r.caller = NewCaller(Host{
		Views: &r.views, Applied: func() wire.Slot { return r.applied },
		Clock: func() wire.Time { return wire.Time{Mono: r.now} }, After: func(_ time.Duration, do func()) { r.timer = do },
	})
	for _, listed := range peers {
		p := &rigPeer{rig: r, applied: 100, line: r.caller.Connect(listed.Node, func() {})}
		p.views.Store(&View{Cluster: 1, Lineage: oneLog})
		p.session = NewSession(Host{Views: &p.views, Clock: r.caller.host.Clock, Applied: func() wire.Slot { return p.applied }}, "caller", func() {})
		p.session.Handlers[Read] = func(request Request) { p.asked = append(p.asked, request) }
		r.peers[listed.Node] = p
	}
	return r
}

func at(name wire.NodeID, roundTrip time.Duration) Peer {
	return Peer{Member: wire.Member{Node: name}, RoundTrip: roundTrip}
}

type rigTask struct {
	rig  *rig
	name string
}

func (rigTask) Suits(*View, *Peer) bool { return true }

func (t rigTask) End(status Status, reply []byte) {
	outcome := map[Status]string{Answered: string(reply), Failed: "failed", Returned: "returned"}[status]
	t.rig.ended = append(t.rig.ended, t.name+":"+outcome)
}

func (r *rig) start(name string, call Call) {
	call.Task, call.Body = rigTask{r, name}, []byte(name)
	r.caller.Start(&call)
}

func (r *rig) pass(d time.Duration) {
	for end := r.now + d; r.now < end; {
		r.now += tick
		if do := r.timer; do != nil {
			r.timer = nil
			do()
		}
	}
}

func (r *rig) mustHaveEnded(want ...string) {
	r.t.Helper()
	if !slices.Equal(r.ended, want) {
		r.t.Fatalf("the calls ended as %v, not %v", r.ended, want)
	}
}

func (r *rig) carry(take func([]byte) ([]byte, bool), receive func([]byte) error) {
	for frame, found := take(nil); found; frame, found = take(nil) {
		if err := receive(frame); err != nil {
			r.t.Fatal(err)
		}
	}
}

// exchange carries all frames both ways, and returns how many requests the peer has had.
func (p *rigPeer) exchange() int {
	p.rig.carry(p.line.Take, p.session.Receive)
	p.rig.carry(p.session.Take, p.line.Receive)
	return len(p.asked)
}

func (p *rigPeer) reply(i int, status Status, body string) {
	p.session.Reply(p.asked[i].ID, status, []byte(body))
	p.exchange()
}

func TestOnlyAPeerOfTheSameLogIsHeard(t *testing.T) {
	for name, other := range map[string]*View{
		"empty":           {},
		"another cluster": {Cluster: 2, Lineage: oneLog},
		"another era":     {Cluster: 1, Era: 1, Lineage: oneLog},
		"a fork":          {Cluster: 1, Lineage: forkAt50},
	} {
		for _, applied := range []wire.Slot{60, 100, 140} {
			t.Run(fmt.Sprint(name, " at ", applied), func(t *testing.T) {
				r := newRig(t, at("a", ms))
				a := r.peers["a"]
				r.start("x", Call{})
				a.exchange()
				a.applied = applied
				a.views.Store(other)
				a.reply(0, Answered, "of another log")
				r.mustHaveEnded("x:failed")
			})
		}
	}
}

func TestASessionServesOnlyItsOwnCluster(t *testing.T) {
	for name, view := range map[string]*View{
		"another cluster": {Cluster: 2, Lineage: oneLog},
		"a removed name":  {Cluster: 1, Lineage: oneLog, ShutOut: []wire.NodeID{"caller"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, at("a", ms))
			r.peers["a"].views.Store(view)
			if r.start("x", Call{}); r.peers["a"].exchange() > 0 {
				t.Error("the request was served")
			}
			r.mustHaveEnded("x:failed")
		})
	}
}

func TestAPeerThatIsAheadUnderALaterLeaderIsHeard(t *testing.T) {
	r := newRig(t, at("a", ms))
	a := r.peers["a"]
	a.applied = 200
	a.views.Store(&View{Cluster: 1, Lineage: oneLog.Extend(150, 2)})
	r.start("x", Call{})
	a.exchange()
	a.reply(0, Answered, "v")
	r.mustHaveEnded("x:v")
}

func TestCallsAreSpreadOverTheNearestButNotTheLeader(t *testing.T) {
	leader := at("leader", ms/4)
	leader.IsLeader = true
	r := newRig(t, leader, at("a", ms), at("b", 2*ms), at("far", 30*ms))
	for range 100 {
		r.start("x", Call{})
	}
	for name, want := range map[wire.NodeID]int{"leader": 0, "a": 50, "b": 50, "far": 0} {
		if got := r.peers[name].exchange(); got != want {
			t.Errorf("%s got %d calls, not %d", name, got, want)
		}
	}
	r = newRig(t, leader, at("far", 30*ms))
	if r.start("x", Call{}); r.peers["leader"].exchange() != 1 {
		t.Error("a far node was preferred to the leader")
	}
}

func TestACallIsHedgedOnceThatPromisesAnEarlierAnswer(t *testing.T) {
	r := newRig(t, at("a", ms), at("far", 40*ms))
	r.start("x", Call{})
	r.carry(r.peers["a"].line.Take, r.peers["a"].session.Receive)
	r.peers["a"].session.Take(nil) // It has the request, and nothing of it is heard.
	if r.pass(40 * ms); r.peers["far"].exchange() > 0 {
		t.Fatal("a short silence sent the call abroad")
	}
	if r.pass(20 * ms); r.peers["far"].exchange() != 1 {
		t.Fatal("the call has stayed with a silent peer")
	}
	r.peers["a"].reply(0, Answered, "late")
	r.peers["far"].reply(0, Answered, "later")
	r.mustHaveEnded("x:late")
}

func TestACallWithAHedgeLeavesAPeerThatOnlyAcknowledges(t *testing.T) {
	for hedge, want := range map[time.Duration]int{0: 0, 4 * ms: 1} {
		r := newRig(t, at("a", ms), at("b", 5*ms))
		r.start("x", Call{Hedge: hedge})
		for range 10 {
			r.peers["a"].exchange()
			r.pass(tick)
		}
		if got := r.peers["b"].exchange(); got != want {
			t.Errorf("with a hedge of %v, the second peer got %d requests", hedge, got)
		}
	}
}

func TestAPauseOfTheCallerMakesNoPeerLate(t *testing.T) {
	r := newRig(t, at("a", ms), at("b", 5*ms))
	r.start("x", Call{})
	r.now += 500 * ms
	if r.pass(tick); r.peers["b"].exchange() > 0 {
		t.Error("the call has moved")
	}
}

func TestACallerThatHearsAllPeersLateSoonStopsMovingItsCalls(t *testing.T) {
	r := newRig(t, at("a", ms), at("b", ms), at("c", ms))
	round := func() {
		r.start("x", Call{})
		r.pass(20 * ms)
		for _, p := range r.peers {
			for i := range p.exchange() {
				p.reply(i, Answered, "v")
			}
		}
	}
	for range 15 {
		round()
	}
	learning := r.caller.Counts().Moved
	for range 100 {
		round()
	}
	if moved := r.caller.Counts().Moved - learning; moved > 0 {
		t.Errorf("100 calls moved %d times", moved)
	}
}

// A starved caller moves its calls often. Only the log would be left for them, and there it is far behind.
func TestACallThatHasMovedOftenOutlastsARefusal(t *testing.T) {
	r := newRig(t, at("a", ms), at("b", ms), at("c", ms), at("d", ms), at("e", ms))
	call := &Call{Task: rigTask{r, "x"}}
	r.caller.Start(call)
	r.pass(200 * ms)
	if call.attempts != maxAttempts {
		t.Fatalf("it went to %d peers", call.attempts)
	}
	for _, status := range []Status{Declined, Answered} {
		p := r.peers[call.peer.Node]
		p.reply(p.exchange()-1, status, "value")
	}
	r.mustHaveEnded("x:value")
}

func TestACallEndsAtItsTimeout(t *testing.T) {
	r := newRig(t, at("a", ms))
	r.start("x", Call{})
	r.pass(Timeout - tick)
	r.mustHaveEnded()
	r.pass(tick)
	r.mustHaveEnded("x:failed")
	if r.timer != nil || r.caller.Counts().Open > 0 {
		t.Error("the caller is not at rest")
	}
}

func TestAllBehindAFailedCallAreReturned(t *testing.T) {
	r := newRig(t, at("a", ms))
	a, order := r.peers["a"], new(Order)
	r.start("x", Call{Order: order})
	r.start("y", Call{Order: order, IsAhead: true})
	a.exchange()
	a.reply(0, Failed, "")
	a.reply(1, Answered, "too early")
	r.start("z", Call{Order: order, IsAhead: true})
	r.mustHaveEnded("x:failed", "y:returned", "z:returned")
}

func TestAReplyOutOfOrderIsNotTaken(t *testing.T) {
	r := newRig(t, at("a", ms))
	a, order := r.peers["a"], new(Order)
	r.start("x", Call{Order: order})
	r.start("y", Call{Order: order, IsAhead: true})
	a.exchange()
	a.reply(1, Answered, "too early")
	r.mustHaveEnded("x:failed", "y:returned")
}

func TestAStreamKeepsToOneConnection(t *testing.T) {
	r := newRig(t, at("a", ms))
	order := new(Order)
	r.start("x", Call{Order: order})
	r.caller.Connect("a", func() {})
	r.start("y", Call{Order: order, IsAhead: true})
	r.mustHaveEnded("x:failed", "y:returned")
}

func TestABusyOrderComesBackFromAfar(t *testing.T) {
	r := newRig(t, at("a", ms), at("far", 40*ms))
	a, far, order := r.peers["a"], r.peers["far"], new(Order)
	r.start("x", Call{Order: order})
	a.exchange()
	a.reply(0, Unfit, "")
	for i := range int(unfitTime/tick) + 1 {
		r.start("y", Call{Order: order, IsAhead: true})
		if far.exchange(); i == 0 {
			far.reply(0, Answered, "v")
		}
		r.pass(tick)
	}
	if got, want := a.exchange()-1, len(order.calls); got != want {
		t.Errorf("the near peer has %d of %d calls", got, want)
	}
}

func FuzzFrames(f *testing.F) {
	stamp := Stamp{Cluster: 1}
	f.Add(appendRequest(appendHeader(nil, header{1, stamp}), Request{ID: 1, Kind: 9, Body: []byte("x")}))
	f.Add(appendReply(appendHeader(nil, header{1, stamp}), reply{2, 9, nil}))
	f.Add([]byte{1, 1, 0, 0, 0, 2, 0, 200})
	f.Fuzz(func(t *testing.T, frame []byte) {
		r := newRig(t, at("a", ms))
		r.start("x", Call{Order: new(Order)})
		_, _ = r.peers["a"].session.Receive(frame), r.peers["a"].line.Receive(frame)
		if r.pass(Timeout); len(r.ended) != 1 {
			t.Errorf("the call ended as %v", r.ended)
		}
	})
}

// Each reply fills a frame, and the link carries one in 100 ms.
func TestASessionMakesNoRepliesThatWouldComeTooLate(t *testing.T) {
	r := newRig(t, at("a", ms))
	a, made := r.peers["a"], 0
	a.session.Handlers[Read] = func(request Request) {
		made++
		a.session.Reply(request.ID, Answered, make([]byte, maxFrame))
	}
	for range 100 {
		r.start("x", Call{})
	}
	r.carry(a.line.Take, a.session.Receive)
	for frame, found := a.session.Take(nil); found; frame, found = a.session.Take(nil) {
		r.pass(100 * ms)
		if err := a.line.Receive(frame); err != nil {
			t.Fatal(err)
		}
	}
	if r.now > Timeout || made < 5 || len(r.ended) != 100 {
		t.Errorf("the link was busy for %v with %d replies, and %d calls have ended", r.now, made, len(r.ended))
	}
}

func TestAPeerWithoutALeaseIsAskedOnlyIfNoOtherIsAsNear(t *testing.T) {
	leader, far := at("leader", ms), at("far", 40*ms)
	leader.IsLeased, leader.IsLeader, far.IsLeased = true, true, true
	for wanted, peers := range map[wire.NodeID][]Peer{"leader": {at("late", ms), leader}, "late": {at("late", ms), far}} {
		r := newRig(t, peers...)
		for range 4 {
			r.start("x", Call{SparesVoters: true})
		}
		if asked := r.peers[wanted].exchange(); asked != 4 {
			t.Errorf("%s got %d of 4 calls", wanted, asked)
		}
	}
}
