package relay

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/outcome"
)

const ms = time.Millisecond

// A world is one client, its relay, and a cluster in outline, on simulated time.
//
// The cluster has one log. Each line is served in order, at its own pace, and goes on being
// served after the relay has closed it, as by a node that wakes. The client numbers its
// commands. A write puts its number in the log, and a read replies with the last number there.
type world struct {
	*rand.Rand
	t      *testing.T
	seed   uint64
	now    time.Time
	events []event
	relay  *Relay
	faulty bool
	hungUp bool
	stuck  bool // no node answers
	outage bool // no node learns the outcome of any write

	line     *fakeLine // the relay's
	isAstray bool      // every line is

	pace         time.Duration // that a node takes for each command
	replyDelay   time.Duration
	slowClient   bool
	excusedUntil time.Time // no command's time starts before this

	refusal       string // of every write
	lacksForfeit  bool
	keepsNoReads  bool
	noRoomForStep bool // the next node that gets a step of a transaction refuses it

	log     []int
	replies map[string]string // by token
	copied  map[string]bool   // a node has been sent the command

	commands []*sent
	multi    []int // the client's open transaction, or nil
	watch    int   // the number of its WATCH, or zero
}

type event struct {
	at time.Time
	do func()
}

// sent is a command as the client knows it.
type sent struct {
	Command
	kind   Kind // as it was sent
	name   string
	number int
	writes []int // what it puts in the log
	watch  int
	reply  string

	world         *world
	followsAWrite bool // which the relay still had
}

func (s *sent) Done(reply []byte, refused bool) {
	if s.reply != "" || refused != isError(reply, "TRYAGAIN") {
		s.world.failf("%s got %q and then %q, refused: %t", s.name, s.reply, reply, refused)
	}
	s.reply = string(reply)
}

func (s *sent) Forfeit() []byte { return []byte("FORFEIT " + s.name) }

// A fakeLine is the node's end of a line.
type fakeLine struct {
	busyUntil time.Time
	refusing  bool
	forbids   bool  // its node has another file of users
	steps     []int // nil outside MULTI
	spoiled   bool
	watching  bool
	watchedAt int // the log's length then, or -1 if the WATCH failed
}

func (w *world) failf(format string, args ...any) {
	w.t.Fatalf("seed %d: %s", w.seed, fmt.Sprintf(format, args...))
}

func (w *world) chance(p float64) bool { return w.faulty && w.Float64() < p }

func (w *world) delay() time.Duration {
	if w.chance(0.03) {
		return time.Duration(w.IntN(6000)) * ms
	}
	return time.Duration(w.IntN(5)) * ms
}

func (w *world) run(d time.Duration) {
	end := w.now.Add(d)
	for len(w.events) > 0 && !w.events[0].at.After(end) {
		e := w.events[0]
		w.events = w.events[1:]
		w.now = e.at
		e.do()
	}
	w.now = end
}

func (w *world) Now() time.Time  { return w.now }
func (w *world) Misplaced() bool { return w.chance(0.05) }
func (w *world) Astray() bool    { return w.isAstray || w.chance(0.01) }
func (w *world) Close()          { w.line = nil }

// HangUp lets the test go on. A stock client would send its unanswered writes again.
func (w *world) HangUp() {
	w.hungUp = true
	for _, s := range w.commands {
		if s.kind.Writes() && s.reply == "" && w.copied[s.name] {
			w.failf("the connection was closed while a node had %s", s.name)
		}
	}
}

func (w *world) After(d time.Duration, do func()) {
	at := w.now.Add(d)
	i := len(w.events)
	for i > 0 && w.events[i-1].at.After(at) {
		i--
	}
	w.events = slices.Insert(w.events, i, event{at, do})
}

// tell gives the relay news of a line, unless it has closed that.
func (w *world) tell(l *fakeLine, news func()) {
	if w.line == l {
		news()
	}
}

func (w *world) Open(_, _ string) string {
	if w.chance(0.2) {
		return ""
	}
	l := &fakeLine{forbids: w.chance(0.1)}
	w.line = l
	w.After(w.delay(), func() { w.tell(l, w.relay.Opened) })
	return "node"
}

func (w *world) Write(wire []byte) {
	w.copied[string(wire)] = true
	if w.stuck {
		return
	}
	l := w.line
	l.busyUntil = slices.MaxFunc([]time.Time{l.busyUntil, w.now}, time.Time.Compare).Add(w.delay() + w.pace)
	blocked, _ := time.ParseDuration(strings.TrimPrefix(string(wire), "BLOCK "))
	w.After(l.busyUntil.Sub(w.now), func() {
		reply := w.serve(l, string(wire))
		w.After(2*ms+w.replyDelay+blocked, func() { w.tell(l, func() { w.relay.Reply([]byte(reply)) }) })
	})
}

func (w *world) ClientIsSlow() bool { return w.slowClient }

// Probe gets no answer from a line that is held up.
func (w *world) Probe() {
	l := w.line
	w.After(max(l.busyUntil.Sub(w.now), ms), func() { w.tell(l, w.relay.ProbeAnswered) })
}

func (w *world) Keep(c *Command) bool {
	if !w.keepsNoReads {
		c.Wire = append([]byte("KEPT "), c.Wire...)
	}
	return !w.keepsNoReads
}

func (w *world) SendAlone(c *Command) {
	serve := func() string { return w.serve(&fakeLine{}, string(c.Wire)) }
	if w.chance(0.2) {
		w.After(time.Duration(w.IntN(8000))*ms, func() { serve() })
		w.After(Timeout, func() { w.relay.AloneFailed(true, nil) })
		return
	}
	w.After(ms, func() {
		if reply := []byte(serve()); isError(reply, "") {
			w.relay.AloneFailed(isError(reply, "UNKNOWN"), nil)
		} else {
			w.relay.AloneAnswered(reply)
		}
	})
}

// serve is a node.
func (w *world) serve(l *fakeLine, wire string) string {
	name, argument, _ := strings.Cut(wire, " ")
	number, _ := strconv.Atoi(argument)
	inMulti := l.steps != nil
	switch {
	case wire == string(wirePing):
	case wire == string(wireBadStep):
		l.spoiled = inMulti
	case wire == string(wireFailedWatch):
		l.watching = true
		l.watchedAt = -1
	case wire == string(wireDiscard):
		l.endTransaction()
	case name == "FORFEIT" && w.lacksForfeit:
		return "-ERR unknown command 'FORFEIT'"
	case name == "FORFEIT":
		return w.write(l, wire, nil, false)
	case name == "SET" && w.refusal != "" && (!inMulti || outcome.Of([]byte(w.refusal)) != outcome.DisksFull):
		l.spoiled = inMulti
		l.refusing = true
		return w.refusal
	case strings.Contains(wire, "FORBIDDEN"):
		l.refusing = true
		return "-NOPERM User"
	case name == "WATCH":
		l.watching = true
		l.watchedAt = len(w.log)
	case name == "MULTI":
		l.steps = []int{}
	case name == "SET" && inMulti && w.noRoomForStep:
		w.noRoomForStep = false
		l.spoiled = true
		l.refusing = true
		return "-TRYAGAIN"
	case name == "SET" && l.forbids && number%2 == 0:
		l.spoiled = inMulti
		l.refusing = true
		return "-NOPERM User"
	case name == "SET" && inMulti:
		l.steps = append(l.steps, number)
		return "+QUEUED"
	case name == "SET":
		return w.write(l, wire, []int{number}, true)
	case name == "EXEC":
		defer l.endTransaction()
		if !inMulti || l.spoiled {
			return "-EXECABORT"
		}
		return w.write(l, wire, l.steps, !l.watching || l.watchedAt == len(w.log))
	case name == "KEPT":
		return w.write(l, wire, nil, true)
	case w.chance(0.05):
		return "-NOLEASE"
	default:
		return fmt.Sprint(":", w.log[len(w.log)-1])
	}
	return "+OK"
}

func (l *fakeLine) endTransaction() {
	*l = fakeLine{busyUntil: l.busyUntil, refusing: l.refusing, forbids: l.forbids}
}

func (w *world) write(l *fakeLine, token string, numbers []int, mayRun bool) string {
	if l.refusing = l.refusing || w.chance(0.05); l.refusing {
		return "-TRYAGAIN"
	}
	token, forfeits := strings.CutPrefix(token, "FORFEIT ")
	switch {
	case w.replies[token] != "":
	case forfeits:
		w.replies[token] = "-" + once.Forfeited
	case strings.HasPrefix(token, "KEPT"):
		w.replies[token] = fmt.Sprint(":", w.log[len(w.log)-1])
	case mayRun:
		w.log = append(w.log, numbers...)
		w.replies[token] = "+OK"
	default:
		w.replies[token] = "_"
	}
	if w.outage || w.chance(0.05) {
		return "-UNKNOWN"
	}
	return w.replies[token]
}

func (w *world) send(kind Kind, name string) *sent {
	s := &sent{kind: kind, number: len(w.commands) + 1, world: w}
	s.followsAWrite = slices.ContainsFunc(w.relay.queue, func(c *Command) bool { return c.Kind.Writes() })
	s.name = fmt.Sprint(name, " ", s.number)
	w.commands = append(w.commands, s)
	s.Command = Command{Kind: kind, Wire: []byte(s.name), Caller: s, Taggable: kind == Read || kind == Write}
	if kind.Writes() {
		s.Token = s
	}
	w.relay.Add(&s.Command)
	w.expectInTime(s)
	return s
}

// act sends the client's next command.
func (w *world) act() {
	switch choice := w.IntN(10); {
	case w.multi != nil && (choice < 5 || len(w.multi) == 0):
		w.multi = append(w.multi, w.send(Step, "SET").number)
	case w.multi != nil:
		exec := w.send(ExecWrite, "EXEC")
		exec.writes = w.multi
		exec.watch = w.watch
		w.multi = nil
		w.watch = 0
	case choice == 0:
		w.send(Multi, "MULTI")
		w.multi = []int{}
	case choice == 1 && w.watch == 0:
		w.watch = w.send(Watch, "WATCH").number
	case choice < 5:
		s := w.send(Write, "SET")
		s.writes = []int{s.number}
	default:
		w.send(Read, "GET")
	}
}

func (w *world) harm() {
	switch {
	case w.line == nil:
	case w.chance(0.05):
		w.relay.Lost()
	case w.chance(0.1):
		w.relay.Suspect(w.chance(0.8))
	}
}

func (w *world) judge() {
	for i := 1; i < len(w.log); i++ {
		if w.log[i] <= w.log[i-1] {
			w.failf("write %d took effect after %d", w.log[i], w.log[i-1])
		}
	}
	acknowledged := 0
	for _, s := range w.commands {
		shown, err := strconv.Atoi(strings.TrimPrefix(s.reply, ":"))
		switch {
		case s.reply == "":
			w.failf("%s got no reply", s.name)
		case err == nil && (shown > s.number || shown < acknowledged):
			w.failf("%s showed write %d, after write %d was acknowledged", s.name, shown, acknowledged)
		case s.reply == string(replyTrapped) && !s.followsAWrite:
			w.failf("%s was trapped, with no write ahead of it", s.name)
		case s.reply == string(replyTrapped) && !w.keepsNoReads:
			w.failf("%s was trapped, although it could be kept", s.name)
		case s.kind.Writes():
			w.judgeWrite(s)
			if s.reply == "+OK" {
				acknowledged = s.writes[len(s.writes)-1]
			}
		}
	}
}

func (w *world) judgeWrite(s *sent) {
	for _, number := range s.writes {
		ran := slices.Contains(w.log, number)
		if ran != (s.reply == "+OK") && !strings.HasPrefix(s.reply, "-UNKNOWN") {
			w.failf("%s got %q, and its write %d ran: %t", s.name, s.reply, number, ran)
		}
	}
	if s.watch != 0 && s.reply == "+OK" && w.commands[s.watch-1].reply != "+OK" {
		w.failf("%s ran, although its WATCH had failed", s.name)
	}
	if at := slices.Index(w.log, s.writes[0]); at > 0 && s.watch != 0 && w.log[at-1] > s.watch {
		w.failf("%s ran, although write %d came after its WATCH", s.name, w.log[at-1])
	}
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, seed: seed, now: time.Unix(1e9, 0), log: []int{0}}
	w.replies = map[string]string{}
	w.copied = map[string]bool{}
	w.relay = New(w)
	return w
}

func TestCommandsTakeEffectOnceAndInOrder(t *testing.T) {
	replies := map[string]int{}
	for seed := range uint64(6000) {
		w := newWorld(t, seed)
		w.keepsNoReads = seed < 3000
		w.faulty = true
		longestPause := []int{2, 50, 3000}[seed%3]
		for range 60 {
			w.act()
			w.run(time.Duration(w.IntN(longestPause)) * ms)
			w.harm()
		}
		w.faulty = false
		w.run(10 * time.Minute)
		w.judge()
		if !w.relay.Idle() {
			w.failf("commands are left after the faults have ended")
		}
		for _, s := range w.commands {
			replies[s.reply]++
		}
	}
	for _, rare := range [][]byte{replyUnknown, replyRefused, replyNoNode, replyTrapped, []byte("_"), []byte("-NOPERM User")} {
		if replies[string(rare)] == 0 {
			t.Errorf("no command got %q", rare)
		}
	}
}

func TestALineLeavesASilentNodeAtOnceUnlessReadsAreTrapped(t *testing.T) {
	for name, test := range map[string]struct {
		kinds []Kind
		waits time.Duration
	}{
		"reads":                {[]Kind{Read, Read, Read}, 0},
		"writes, then a read":  {[]Kind{Write, Write, Read}, 0},
		"a read, then writes":  {[]Kind{Read, Write, Write}, 0},
		"a read between":       {[]Kind{Write, Read, Write}, 0},
		"one that is not kept": {[]Kind{Write, Read, Write}, patience},
	} {
		w := newWorld(t, 1)
		w.keepsNoReads = test.waits > 0
		w.send(Unwatch, "UNWATCH")
		w.send(Unwatch, "UNWATCH")
		w.run(100 * ms)
		frozen, began := w.line, w.now
		frozen.busyUntil = began.Add(time.Hour)
		for _, kind := range test.kinds {
			w.send(kind, map[Kind]string{Read: "GET", Write: "SET"}[kind])
		}
		for w.relay.Suspect(true); w.line == frozen; w.relay.Suspect(true) {
			w.run(10 * ms)
		}
		if waited := w.now.Sub(began); waited != test.waits {
			t.Errorf("%s: it waited %v", name, waited)
		}
		w.run(100 * ms)
		for _, s := range w.commands {
			if failed := !strings.ContainsAny(s.reply[:1], "+:"); failed != (test.waits > 0 && s.kind == Read) {
				t.Errorf("%s: %s got %q", name, s.name, s.reply)
			}
		}
	}
}

func TestEveryCommandIsAnsweredInTimeWhileAllNodesAreSilent(t *testing.T) {
	w := newWorld(t, 1)
	w.send(Unwatch, "UNWATCH")
	w.send(Unwatch, "UNWATCH")
	w.run(100 * ms)
	w.line.busyUntil = w.now.Add(time.Hour)
	write, read := w.send(Write, "SET"), w.send(Read, "GET")
	for end := w.now.Add(4 * time.Second); w.now.Before(end); w.run(10 * ms) {
		w.relay.Suspect(false)
	}
	if read.reply != string(replyNoNode) || write.reply != string(replyUnknown) {
		t.Errorf("the read got %q, and the write %q", read.reply, write.reply)
	}
}

// The EXECABORT that follows says nothing of the copy that the old node has.
func TestAnExecStaysInDoubtIfItsStepsAreRefusedOnTheNewLine(t *testing.T) {
	w := newWorld(t, 1)
	w.send(Multi, "MULTI")
	step := w.send(Step, "SET")
	w.run(100 * ms)
	w.line.busyUntil = w.now.Add(time.Second)
	w.send(ExecWrite, "EXEC").writes = []int{step.number}
	w.noRoomForStep = true
	w.relay.Lost()
	w.run(500 * ms)
	later := w.send(Write, "SET")
	later.writes = []int{later.number}
	w.run(time.Minute)
	w.judge()
}

func TestABlockingReadOutlivesOneNodeAfterAnother(t *testing.T) {
	w := newWorld(t, 1)
	w.stuck = true
	read := &sent{world: w}
	read.Command = Command{Kind: Read, Slow: true, Blocks: true, Caller: read}
	w.relay.Add(&read.Command)
	for range 3 {
		w.run(time.Minute)
		w.relay.Lost()
		w.run(10 * ms)
		w.relay.Suspect(false)
		w.run(time.Second)
	}
	if read.reply != "" {
		t.Errorf("it got %q", read.reply)
	}
}

// go-redis 8 gives up after 3 s, and sends the write again. That copy would get a token of its own.
func TestAWriteIsAnsweredBeforeAStockClientSendsItAgain(t *testing.T) {
	w := newWorld(t, 1)
	w.send(Unwatch, "UNWATCH")
	w.send(Unwatch, "UNWATCH")
	w.run(100 * ms)
	w.stuck = true
	write := w.send(Write, "SET")
	for end := w.now.Add(2900 * ms); w.now.Before(end); w.run(10 * ms) {
		w.relay.Suspect(false)
	}
	if write.reply != string(replyUnknown) {
		t.Errorf("it got %q", write.reply)
	}
}

// Nodes that are short of processors seem silent. Each move gives them the whole line's work again.
func TestALongLineSettlesAmongNodesThatAreAllSlow(t *testing.T) {
	w := newWorld(t, 1)
	w.send(Unwatch, "UNWATCH")
	for range 1000 {
		w.send(Write, "SET")
	}
	w.replyDelay = 400 * ms
	for end := w.now.Add(Timeout); w.commands[1].reply == ""; w.run(ms) {
		if w.now.After(end) {
			t.Fatal("the line keeps moving, and no write is answered")
		}
		if w.relay.line.state == open {
			w.relay.Suspect(true)
		}
	}
	if reply := w.commands[1].reply; reply != "+OK" {
		t.Errorf("the first write got %q", reply)
	}
}

// A busy node seems silent for a moment, and no other knows its cursors.
func TestAScanWaitsForTheNodeOfItsCursor(t *testing.T) {
	w := newWorld(t, 1)
	w.stuck = true
	scan := &sent{kind: Read, world: w}
	scan.Command = Command{Kind: Read, Wire: []byte("GET 1"), Caller: scan, Node: "node"}
	w.relay.Add(&scan.Command)
	w.run(100 * ms)
	silent, began := w.line, w.now
	for w.relay.Suspect(true); w.line == silent; w.relay.Suspect(true) {
		w.run(10 * ms)
	}
	if waited := w.now.Sub(began); waited != patience || scan.Node != "" {
		t.Errorf("it waited %v, and now wants the node %q", waited, scan.Node)
	}
}
