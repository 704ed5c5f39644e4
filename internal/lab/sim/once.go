package sim

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/protocol/once"
)

// shortTicks reports whether a seed shrinks R16, so that ordinary faults outlast a token.
func shortTicks(seed uint64) bool { return seed%8 < 2 }

// shortenTicks gives tokens and watches a life of a few seconds, and sometimes too little memory.
func shortenTicks(options Options) Options {
	w := newWorld(Options{Seed: options.Seed ^ 0x7ec5}) // only for its generator
	const toReachTheLog = 4
	backdate := pick[once.Tick](w, 2, 4, 6)
	options.Once = once.Rule{Interval: w.scale(50*time.Millisecond, 300*time.Millisecond), Lifetime: backdate + toReachTheLog, Backdate: backdate}
	options.Tuning.ChoreInterval = time.Millisecond // at every beat
	options.TokenMemory = pick[int64](w, 0, 0, 0, 750, 3000)
	return options
}

// tokenLife is the least time for which a token is remembered.
func (w *World) tokenLife() time.Duration {
	return w.options.Once.Interval * time.Duration(w.options.Once.Lifetime)
}

// tokenMemory differs among nodes, as --memory may.
func (n *Node) tokenMemory() int64 {
	if n.world.options.TokenMemory == 0 {
		return 1 << 30
	}
	return n.world.options.TokenMemory + int64(n.index)<<9
}

// tokenRoom gives every other node room for only a few tokens, so that it looks the rest up on its disk.
func (n *Node) tokenRoom() kv.TokenRoom {
	if n.index%2 == 1 {
		return kv.TokenRoom{Memory: 192}
	}
	return kv.TokenRoom{}
}

// Tick returns what LASTTICK would, or zero while the node is down.
func (n *Node) Tick() once.Tick {
	if !n.Up() {
		return 0
	}
	return n.process.machine.Tick()
}

// A onceWrite is a write that its client sends several times.
type onceWrite struct {
	args    []string // with ONCE and the token
	prefix  []string // if set, is sent in place of those two
	first   time.Duration
	stated  bool // or else the client is a stock one
	tick    once.Tick
	applied bool // a copy has been acknowledged
}

// sendCopy has a copy reach a node's machine now. The node reads it when it is running,
// and no sooner than unreadFor.
func (n *Node) sendCopy(write *onceWrite, unreadFor time.Duration) *Request {
	r := n.newRequest(write.args)
	if !n.Up() {
		return r
	}
	words := write.args
	if write.prefix != nil {
		words = slices.Concat(write.prefix, words[2:])
	} else if write.stated {
		words = slices.Concat(words[:2], []string{"TICK", strconv.FormatUint(uint64(write.tick), 10)}, words[2:])
	}
	isRepeat := write.applied
	answer := func(reply []byte, err error) {
		r.answer(reply, err)
		n.world.judgeCopy(r, isRepeat)
		write.applied = write.applied || r.OK()
	}
	p := n.process
	read := task{fromWrites, p.arrive(fromWrites, func(p *process) {
		if !p.refusesDeadline(r) {
			p.offer(p.encode(words, 0), 0, p.once(r, answer))
		}
	})}
	if unreadFor == 0 {
		p.run(read)
	} else {
		p.after(unreadFor, func() {
			if !r.withdrawn {
				p.run(read)
			}
		})
	}
	return r
}

// judgeCopy looks at a reply that the log gave in place of running a write. An origin's
// refusal speaks only of its own copy, but the log's speaks of the token.
func (w *World) judgeCopy(r *Request, isRepeat bool) {
	switch {
	case r.Reply == "" || r.OK():
	case r.Outcome == history.Refused && isRepeat:
		w.Failf("wrong answer: the log said %q of a write that had been acknowledged: %v", r.Reply, r)
	case r.Outcome == history.Refused:
		w.probes["no memory for a token"]++
	case r.Reply[1] == 'U':
		w.probes["ONCE write too old"]++
	default:
		w.probes["long reply not kept"]++
	}
}

// sendOnce repeats a write at other nodes, sometimes though it has succeeded or is still
// in flight. Half of the clients state a tick, and a few of those state a wrong one.
func (t *traffic) sendOnce(n *Node, args []string, repeats int) {
	write := &onceWrite{args: args, first: t.now, stated: t.chance(0.5), tick: pick(t.World, t.nodes...).Tick()}
	if t.chance(0.05) {
		write.tick += once.Tick(t.rand.IntN(int(t.options.Once.Lifetime)))
	}
	t.repeatOnce(n, write, repeats)
}

// swapLongValue has a reply that is too long for its token's own charge.
func (t *traffic) swapLongValue() {
	t.sendWithToken("SET", "a:long", t.unique()+strings.Repeat(".", 100), "GET")
}

func (t *traffic) repeatOnce(n *Node, write *onceWrite, repeats int) {
	var unreadFor time.Duration
	if t.chance(0.1) { // behind other commands on its connection, say
		unreadFor = t.between(0, 3*t.tokenLife())
	}
	r := n.sendCopy(write, unreadFor).Then(t.readBack)
	t.After(t.repeatAfter(write), func() {
		if repeats > 0 && !t.stopped && (!r.OK() || t.chance(0.2)) {
			t.repeatOnce(pick(t.World, t.nodes...), write, repeats-1)
		}
	})
}

// repeatAfter keeps a stock client within its window, often only just.
func (t *traffic) repeatAfter(write *onceWrite) time.Duration {
	soon := t.scale(time.Millisecond, 2*time.Second)
	if write.stated {
		return pick(t.World, soon, soon, t.between(0, 3*t.tokenLife()))
	}
	left := write.first + t.options.Once.Window() - t.now
	return min(left, pick(t.World, soon, soon, left))
}

// outlastTokens keeps a node away until the tokens of its writes may have been forgotten.
// That is within a run only if its ticks are short.
func (n *nemesis) outlastTokens(node *Node) {
	length := n.between(n.tokenLife(), 4*n.tokenLife())
	if n.chance(0.5) {
		node.Pause()
		n.later(length, node.Wake)
		return
	}
	links := pick(n.World, node.Links(), node.Inbound(), From([]*Node{node}, n.nodes))
	links.Cut(pick(n.World, Drop, Hold))
	n.later(length, links.Mend)
}

// slowTicks lets the log come to rest between ticks. A longer interval is always safe.
func (w *World) slowTicks() {
	w.options.Once.Interval = once.Standard.Interval
	for _, n := range where(w.nodes, (*Node).Up) {
		n.process.machine.Once.Interval = once.Standard.Interval
	}
}
