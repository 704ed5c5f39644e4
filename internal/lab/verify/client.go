package verify

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"

	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/config"
)

// maxInFlight bounds a client's unanswered requests. Further ones are not sent.
const maxInFlight = 256

// unrecorded is the window of background load.
const unrecorded = -1

type request struct {
	window int
	args   []string
	// then, if set, gets the reply. It is empty if none came or the request was
	// never sent. It must not block.
	then func(reply)
}

func (r request) answer(got reply) {
	if r.then != nil {
		r.then(got)
	}
}

// A client keeps one connection to one node, sends requests without waiting for
// earlier answers, and records each.
type client struct {
	id       int
	node     config.Node
	login    access.Login
	tagged   bool
	recorder *recorder
	queue    chan request
	// garbled is told of replies that break the protocol.
	garbled func(error)

	mu sync.Mutex
	// inFlight is keyed by the request's number on this connection, which is its
	// tag if it has one.
	inFlight map[int]flight
}

type flight struct {
	request
	line line
}

func (c *client) submit(r request) {
	select {
	case c.queue <- r:
	default:
		r.answer(reply{})
	}
}

func (c *client) idle() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.inFlight)+len(c.queue) == 0
}

func (c *client) run(ctx context.Context) {
	for {
		if conn, err := dial(ctx, c.node.Client, c.login); err == nil {
			c.serve(conn)
		}
		if !clock.Sleep(ctx, retryPause) {
			return
		}
		for range len(c.queue) {
			(<-c.queue).answer(reply{})
		}
	}
}

// serve uses a connection until it fails.
func (c *client) serve(conn *conn) {
	broken := make(chan struct{})
	var sender sync.WaitGroup
	sender.Go(func() { c.sendAll(conn, broken) })
	if err := c.receiveAll(conn); errors.Is(err, errGarbled) {
		c.garbled(fmt.Errorf("%s: %w", c.node.Name, err))
	}
	conn.close()
	close(broken)
	sender.Wait()

	c.mu.Lock()
	lost := c.inFlight
	c.inFlight = map[int]flight{}
	c.mu.Unlock()
	for _, f := range lost {
		c.land(f, reply{})
	}
}

func (c *client) sendAll(conn *conn, broken <-chan struct{}) {
	last := map[int]int64{} // by window, the serial last sent on this connection
	for number := 0; ; {
		var r request
		select {
		case <-broken:
			return
		case r = <-c.queue:
		}
		f, args := flight{r, c.recorder.begin(c.id, c.node.Name, r.args)}, r.args
		if c.tagged {
			args = append([]string{"TAGGED", strconv.Itoa(number)}, args...)
		} else {
			f.line.Behind = last[r.window]
		}
		if !c.admit(number, f) {
			r.answer(reply{})
			continue
		}
		last[r.window] = f.line.Serial
		number++
		if conn.send(args) != nil {
			conn.close()
			return
		}
	}
}

func (c *client) admit(number int, f flight) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.inFlight) >= maxInFlight {
		return false
	}
	c.inFlight[number] = f
	return true
}

func (c *client) receiveAll(conn *conn) error {
	for count := 0; ; count++ {
		whole, err := conn.receive()
		if err != nil {
			return err
		}
		number, got := count, whole
		if c.tagged {
			if len(whole.items) != 2 {
				return fmt.Errorf("%w: %q has no tag", errGarbled, whole.raw)
			}
			number, err = strconv.Atoi(whole.items[0].text)
			got = whole.items[1]
		}
		c.mu.Lock()
		f, ok := c.inFlight[number]
		ok = ok && err == nil
		if ok {
			delete(c.inFlight, number)
		}
		c.mu.Unlock()
		if !ok {
			return fmt.Errorf("%w: %q answers no request", errGarbled, whole.raw)
		}
		c.land(f, got)
	}
}

func (c *client) land(f flight, got reply) {
	if f.window != unrecorded {
		c.recorder.finish(f.window, f.line, got.raw)
	}
	f.answer(got)
}
