package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/lending"
	"github.com/perchdb/perch/internal/protocol/sublease"
)

// Child is a cache on a machine of its own, with the real rules of both ends of R25. Its reads are on the record
// like any others. The exported fields are its faults, and a script may set them at any time.
type Child struct {
	Parents []*Node

	Cut   bool          // from all parents
	Delay time.Duration // of each message

	// The chances that a message is lost, that it is overtaken, and that a read pauses between two of its steps.
	Loss, Reordering, Pauses float64

	Hits, Misses int

	world   *World
	rules   *sublease.Child
	entries map[sublease.Tag][]cached
	untold  map[int]int64 // hits, by parent
	stopped bool

	drift  float64
	origin time.Duration

	frozen  bool
	backlog []func()
}

// cached is the reply to a read of one key.
type cached struct {
	args   []string
	reply  string
	epoch  sublease.Epoch
	parent *Node
}

const childTrip = 100 * time.Microsecond

// NewChild starts a child, which asks its parents for sub-leases until it is stopped.
func (w *World) NewChild(parents ...*Node) *Child {
	c := &Child{Parents: parents, world: w, rules: sublease.NewChild(), entries: map[sublease.Tag][]cached{}, untold: map[int]int64{}}
	c.origin = w.scale(time.Millisecond, 1000*time.Hour)
	w.children = append(w.children, c)
	for i := range parents {
		interval := sublease.Length / 3
		w.After(w.between(0, interval), func() { c.renew(i, &interval) })
	}
	return c
}

func (c *Child) clock() time.Duration {
	return c.origin + c.world.now + time.Duration(float64(c.world.now)*c.drift)
}

// SetDrift makes the child's clock run so much too fast from now on.
func (c *Child) SetDrift(drift float64) {
	before := c.clock()
	c.drift = drift
	c.origin += before - c.clock()
}

// Pause freezes the child. Its clock runs on, and its work queues up.
func (c *Child) Pause() { c.frozen = true }

// Wake does that work in any order.
func (c *Child) Wake() {
	backlog := shuffled(c.world, c.backlog)
	c.frozen, c.backlog = false, nil
	for _, do := range backlog {
		do()
	}
}

func (c *Child) run(do func()) {
	if c.frozen {
		c.backlog = append(c.backlog, do)
	} else {
		do()
	}
}

// carry takes a message either way.
func (c *Child) carry(arrive func()) {
	w, trip := c.world, childTrip+c.Delay
	if c.Cut || w.chance(c.Loss) {
		return
	}
	if w.chance(c.Reordering) {
		trip += w.scale(time.Millisecond, time.Second)
	}
	w.After(trip, arrive)
}

func (c *Child) toParent(parent *Node, do func(*process, *lending.Account)) {
	c.carry(func() {
		parent.onLoop(fromReads, func(p *process) { do(p, p.lender.Account("", []string{""})) })
	})
}

func (c *Child) fromParent(do func()) { c.carry(func() { c.run(do) }) }

// renew does not wait for answers, so that they can pass each other.
func (c *Child) renew(parent int, interval *time.Duration) {
	if c.stopped {
		return
	}
	c.world.After(*interval, func() { c.run(func() { c.renew(parent, interval) }) })
	asked, hits := c.rules.Ask(parent, c.clock()), c.untold[parent]
	c.untold[parent] = 0
	c.toParent(c.Parents[parent], func(p *process, a *lending.Account) {
		grant := a.Grant(p.clock().Mono, asked.Cursor)
		p.reads.NoteHits(&p.dice, hits, a.Example)
		c.fromParent(func() {
			*interval = max(grant.Interval(), time.Millisecond)
			afresh := c.rules.Granted(asked, &grant, c.drop)
			c.world.probeIf(afresh && asked.Cursor.Ring != 0, "a cache started afresh")
		})
	})
}

func (c *Child) drop(tag sublease.Tag, epoch sublease.Epoch) {
	c.entries[tag] = where(c.entries[tag], func(e cached) bool { return e.epoch != epoch })
}

// Send is like a node's. The command must be a read of one key, or an MGET.
func (c *Child) Send(command string) *Request { return c.send(strings.Fields(command)...) }

func (c *Child) send(args ...string) *Request {
	w := c.world
	r := &Request{node: c.Parents[0], Path: Cached}
	r.Op = history.Op{Node: fmt.Sprint("cache-", slices.Index(w.children, c)), Args: args, Call: int64(w.now), Outcome: history.Refused}
	w.requests = append(w.requests, r)
	c.step(c.readSteps(args, func(found []cached) {
		if found == nil {
			c.miss(r)
		} else {
			r.answer(c.hit(r, found), nil)
		}
	}))
	return r
}

// readSteps returns the steps of a read. The last calls done, with nil for a miss.
func (c *Child) readSteps(args []string, done func([]cached)) []func() {
	var read sublease.Read
	var found []cached
	steps := []func(){func() { read = c.rules.Begin() }}
	for _, part := range partsOf(args) {
		steps = append(steps, func() {
			entry := c.find(part)
			read.Uses(entry.epoch)
			found = append(found, entry)
		})
	}
	return append(steps, func() {
		if !read.IsCurrent(c.clock()) {
			found = nil
		}
		done(found)
	})
}

func (c *Child) step(steps []func()) {
	c.run(func() {
		steps[0]()
		switch w := c.world; {
		case len(steps) == 1:
		case w.chance(c.Pauses):
			w.After(w.scale(time.Millisecond, time.Second), func() { c.step(steps[1:]) })
		default:
			c.step(steps[1:])
		}
	})
}

// partsOf returns a read of each of a read's keys.
func partsOf(args []string) (parts [][]string) {
	if args[0] != "MGET" {
		return [][]string{args}
	}
	for _, key := range args[1:] {
		parts = append(parts, []string{"MGET", key})
	}
	return parts
}

func tagOf(part []string) sublease.Tag { return sublease.TagOf([]byte(part[1])) }

func (c *Child) find(part []string) cached {
	for _, entry := range c.entries[tagOf(part)] {
		if slices.Equal(entry.args, part) {
			return entry
		}
	}
	return cached{}
}

func (c *Child) hit(r *Request, found []cached) (reply []byte) {
	c.Hits++
	r.Path = Cached
	if r.Args[0] == "MGET" {
		reply = fmt.Appendf(nil, "*%d\r\n", len(found))
	}
	for _, entry := range found {
		reply = append(reply, entry.reply...)
		r.parents = append(r.parents, entry.parent)
		c.untold[entry.epoch.Parent()]++
		c.world.probeIf(entry.parent != found[0].parent, "a hit had entries of two parents")
	}
	r.node = found[0].parent
	return reply
}

// miss does what the server does for LEND.
func (c *Child) miss(r *Request) {
	c.Misses++
	parent := c.world.rand.IntN(len(c.Parents))
	r.node = c.Parents[parent]
	command := kv.Lookup([]byte(r.Args[0]))
	c.toParent(r.node, func(p *process, a *lending.Account) {
		var loan sublease.Position
		var lent bool
		fill := &Request{node: p.node, Path: Forwarded, Op: history.Op{Args: r.Args}}
		if command.IsLendable() {
			fill.beforeLook = func(keys [][]byte) { loan, lent = a.Lend(keys) }
			fill.afterLook = func(keys [][]byte) {
				if deadline, at := p.reader.Expiry(); lent && deadline != 0 {
					lent = a.EndLoan(keys, deadline, at)
				}
			}
		}
		p.read(fill, command)
		fill.Then(func(*Request) {
			c.fromParent(func() {
				r.Path = fill.Path
				if !fill.OK() {
					r.answer(nil, machine.ErrNoLease)
					return
				}
				if lent && fill.Path != Forwarded {
					kept := c.rules.Keep(parent, loan, func(epoch sublease.Epoch) { c.put(fill, epoch) })
					c.world.probeIf(!kept, "a fill was not kept")
				}
				r.answer([]byte(fill.Reply), nil)
			})
		})
	})
}

func (c *Child) put(fill *Request, epoch sublease.Epoch) {
	replies := fill.Reply
	if fill.Args[0] == "MGET" {
		_, replies, _ = strings.Cut(replies, "\r\n")
	}
	for _, part := range partsOf(fill.Args) {
		entry := cached{args: part, epoch: epoch, parent: fill.node}
		entry.reply, replies = history.CutReply(replies)
		others := where(c.entries[tagOf(part)], func(e cached) bool { return !slices.Equal(e.args, part) })
		c.entries[tagOf(part)] = append(others, entry)
	}
}

// stopChildren spares the end of a run their renewals.
func (w *World) stopChildren() {
	for _, c := range w.children {
		c.stopped = true
	}
}
