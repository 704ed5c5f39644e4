package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// batchSize is the COUNT of a long read of the log.
const batchSize = 2000

// A load is all the clients of a run. An XADD before them and one after mark the run's part of the log.
type load struct {
	*recorder
	targets          []target
	mix              mix
	first            int
	serial, deposits atomic.Int64
	consumed         atomic.Int64 // a position that a consumer has reached lately
	stop             context.CancelFunc
	clients          sync.WaitGroup
}

func startLoad(rec *recorder, targets []target) (*load, error) {
	mix, ok := mixes[*mixName]
	if !ok {
		return nil, fmt.Errorf("no mix is called %q", *mixName)
	}
	first, err := mark(targets...)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	l := &load{recorder: rec, targets: targets, mix: mix, first: first, stop: stop}
	l.consumed.Store(int64(first))
	l.clients.Go(func() { l.watchStalls(ctx) })
	for i, home := range targets {
		for j, role := range mix.roles {
			c := &client{load: l, ctx: ctx, home: home, conns: map[string]*conn{}, position: l.first,
				resp3: mix.varied && (i+j)%2 == 0, rng: rand.New(rand.NewPCG(*seed, uint64(i*len(mix.roles)+j)))}
			l.clients.Go(func() { c.run(role) })
		}
	}
	return l, nil
}

// mark adds an entry to the log at any of the nodes, and returns its position.
func mark(targets ...target) (at int, err error) {
	err = persist(func() (err error) {
		for _, t := range targets {
			var id reply
			if id, err = t.ask("XADD", "perch:log", "*", "blackbox", "mark"); err == nil {
				at = position(id.text)
				break
			}
		}
		return err
	})
	return at, err
}

// finish stops the clients, and asks each member for every key that was written and then for its log. The log comes
// last, so that it has whatever those reads saw.
func (l *load) finish(members []target) error {
	l.stop()
	l.clients.Wait()
	end, err := mark(members...)
	if err != nil {
		return fmt.Errorf("the cluster takes no writes after the run: %w", err)
	}
	keys := l.keysWritten()
	err = l.atEach(members, func(t target) error {
		c := l.helper()
		defer c.hangUp()
		// Once a node has shown that entry, its reads must reflect all before it, acknowledged or not.
		if err := persist(func() error {
			if !c.do(t, xread(end-1, 1)) {
				return fmt.Errorf("%s does not serve after the run", t.Name)
			}
			return nil
		}); err != nil {
			return err
		}
		return c.readAll(t, keys)
	})
	last, markErr := mark(members...)
	if markErr != nil {
		return errors.Join(err, markErr)
	}
	return errors.Join(err, l.atEach(members, func(t target) error {
		entries, err := l.readLog(t, last)
		l.mu.Lock()
		defer l.mu.Unlock()
		l.Logs[t.Name] = entries
		return err
	}))
}

func (l *load) atEach(members []target, do func(target) error) error {
	errs := make([]error, len(members))
	for i, t := range members {
		l.clients.Go(func() { errs[i] = do(t) })
	}
	l.clients.Wait()
	return errors.Join(errs...)
}

// helper returns a client with connections of its own, and no role.
func (l *load) helper() *client { return &client{load: l, conns: map[string]*conn{}} }

func (l *load) readLog(t target, last int) (entries []Entry, err error) {
	for next := l.first; next <= last && err == nil; {
		err = persist(func() error {
			r, err := t.ask("XRANGE", "perch:log", fmt.Sprint(next, "-0"), fmt.Sprint(last, "-0"), "COUNT", strconv.Itoa(batchSize))
			if err != nil {
				return err
			}
			got := parseEntries(r)
			if len(got) == 0 {
				l.upset("%s has no entry %d, though %d was acknowledged", t.Name, next, last)
				next = last + 1
				return nil
			}
			entries, next = append(entries, got...), got[len(got)-1].Position+1
			return nil
		})
	}
	return entries, err
}

// readAll records a read of each key, which shows a replica whose state has strayed from its log.
func (c *client) readAll(t target, keys []string) error {
	for some := range slices.Chunk(keys, 500) {
		if err := persist(func() error {
			var ops []*Op
			for _, key := range some {
				ops = append(ops, c.readOf(key))
			}
			if !c.do(t, ops...) {
				return fmt.Errorf("%s refuses reads after the run", t.Name)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// A client plays one role, mostly at its home node.
type client struct {
	*load
	ctx      context.Context
	home     target
	rng      *rand.Rand
	conns    map[string]*conn
	position int // of the last entry that it has consumed
	resp3    bool
	tokens   []*Op // acknowledged writes that it will repeat
}

func (c *client) run(r role) {
	defer c.hangUp()
	for sleep(c.ctx, time.Duration(c.rng.Int64N(int64(2*r.rest)))) {
		r.play(c)
	}
}

func (c *client) hangUp() {
	for name, conn := range c.conns {
		conn.Close()
		delete(c.conns, name)
	}
}

// connect returns nil if the node is down.
func (c *client) connect(t target) *conn {
	if c.conns[t.Name] == nil {
		conn, err := t.dial()
		if err != nil {
			time.Sleep(20 * time.Millisecond)
			return nil
		}
		if c.resp3 && conn.ask("HELLO", "3").failed {
			conn.Close()
			return nil
		}
		c.conns[t.Name] = conn
	}
	return c.conns[t.Name]
}

// do sends the ops as one untagged pipeline, and reports whether all were answered without an error.
func (c *client) do(t target, ops ...*Op) bool {
	conn := c.connect(t)
	if conn == nil {
		return false
	}
	var commands [][]string
	pipeline := c.serial.Add(1)
	for _, op := range ops {
		commands = append(commands, op.commands()...)
		op.Pipeline, op.Idle = pipeline, time.Since(conn.heard)
	}
	c.begin(t.Name, ops...)
	conn.send(commands...)
	all := true
	for _, op := range ops {
		var last reply
		for range op.commands() {
			last = conn.receive()
		}
		c.end(op, last)
		all = all && op.answered()
	}
	if ops[len(ops)-1].failedWith(broken) {
		delete(c.conns, t.Name)
	}
	return all
}

// commands returns what is sent for the op. The reply to the last is the op's.
func (o *Op) commands() (commands [][]string) {
	last := o.Args
	if o.Args[0] == "EXEC" {
		commands, last = append([][]string{{"MULTI"}}, steps(o.Args)...), o.Args[:1]
	}
	if o.Token != "" {
		last = append([]string{"ONCE", o.Token}, last...)
	}
	return append(commands, last)
}
