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
