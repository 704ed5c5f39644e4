package main

import (
	"slices"
	"strconv"
	"sync"
	"time"
)

// onePacket is the size up to which a pipeline, sent in one write, is taken to reach its node all at once.
const onePacket = 16 << 10

// copyOf returns a new attempt at an op.
func copyOf(op *Op) *Op {
	return &Op{Kind: op.Kind, Args: op.Args, Token: op.Token, Tick: op.Tick, Keys: op.Keys, Values: op.Values, Unwatched: op.Unwatched}
}

// waitBriefly runs work in the background, and reports whether it ended within a second. A role that then goes on
// keeps sending to a frozen node, where one that waits would have nothing new in its sockets when it wakes.
func (c *client) waitBriefly(work func()) (done <-chan struct{}, ended bool) {
	finished := make(chan struct{})
	c.clients.Go(func() {
		defer close(finished)
		work()
	})
	select {
	case <-finished:
		return finished, true
	case <-time.After(time.Second):
		return finished, false
	}
}

// resendPipeline acts as go-redis does by default: if the first reply is TRYAGAIN or LOADING, it sends the whole
// pipeline again, up to three times. Most pipelines begin with a lifetime, which a node that has just woken refuses.
func (c *client) resendPipeline() {
	ops := []*Op{
		writeOf("SET", c.Prefix+"ttl:"+c.unique(), "alive", "PX", "2000"),
		writeOf("INCRBY", c.key("n", 4), c.unique()),
	}
	makers := []func() *Op{c.anyRead, c.anyWrite, c.anyTransaction}
	for range c.rng.IntN(4) {
		ops = slices.Insert(ops, c.rng.IntN(len(ops)+1), pick(c.rng, makers)())
	}
	sender := c.helper()
	c.waitBriefly(func() {
		defer sender.hangUp()
		for range 4 {
			var attempt []*Op
			for _, op := range ops {
				attempt = append(attempt, copyOf(op))
			}
			sender.do(c.home, attempt...)
			// The first reply to a transaction is the OK of its MULTI.
			if !attempt[0].refused() || attempt[0].Args[0] == "EXEC" {
				return
			}
			time.Sleep(20 * time.Millisecond)
		}
	})
}

// readPipeline sends nothing but reads, so that all of them are local. Hot keys alternate with those of one region.
func (c *client) readPipeline() {
	var ops []*Op
	for range 1 + c.rng.IntN(10) {
		ops = append(ops, c.readOf(c.key(c.home.Region, 20)), c.readOf(c.key("hot", 6)), c.anyRead())
	}
	c.do(c.home, ops...)
}

// longPipelines looks for reads that overtake each other within a pipeline that keeps its node busy for tens of
// milliseconds. One client sets a key called first, waits for the reply, and sets second. Another pipelines GET second,
// GET first again and again, with slow reads in between, and must never get the new second and then the old first.
//
// That is likeliest if first is a hot key that every node responds for, and second is quick to write: it has only the
// reader's region, and the reader has a majority nearby. The clocks there are nearly as slow as the bound allows, so
// that far nodes acknowledge first before the reader has released it.
func (c *cluster) longPipelines() {
	ballast := "b" // short, so that many reads of it fit in one packet
	fill := []string{"HSET", ballast}
	for field := range 20_000 {
		fill = append(fill, strconv.Itoa(field), "1")
	}
	c.must(persist(func() error {
		_, err := c.leader().ask(fill...)
		return err
	}))
	reader := slices.MinFunc(c.voters(), func(a, b *node) int { return c.majorityAway(a) - c.majorityAway(b) })
	if c.geo.promise != "" {
		c.restartWithLaggard(reader)
		defer c.restartWithLaggard(nil)
	}
	c.must(c.operate("roster", "pin", c.Prefix+"first:", "*"))
	c.must(c.operate("roster", "pin", c.Prefix+"second:", reader.Region))
	c.raceReads(reader, []string{"HEXISTS", ballast, "9999"})
	c.must(c.operate("roster", "unpin", c.Prefix+"first:"))
	c.must(c.operate("roster", "unpin", c.Prefix+"second:"))
}

// majorityAway returns the round trip, in ms, from a voter to the nearest majority.
func (c *cluster) majorityAway(n *node) int {
	var trips []int
	for _, other := range c.voters() {
		trips = append(trips, c.geo.oneWay[n.place][other.place]+c.geo.oneWay[other.place][n.place])
	}
	slices.Sort(trips)
	return trips[len(trips)/2]
}

func (c *cluster) restartWithLaggard(n *node) {
	c.laggard = n
	c.crash(c.members()...)
	c.must(c.await("/readyz", c.members()...))
}

// raceReads starts each pipeline shortly before the write to first is expected to be acknowledged. The slow reads
// between two pairs often outlast the write to second, so that no read meets that write and has to wait for it.
func (c *cluster) raceReads(at *node, slowRead []string) {
	first := c.Prefix + "first:0"
	second := c.Prefix + "second:0"
	writer := c.load.helper()
	defer writer.hangUp()
	reader := c.load.helper()
	defer reader.hangUp()
	took := map[*node]time.Duration{} // by the last write to first
	for end := c.now() + 20*time.Second; c.now() < end; {
		origin := pick(c.rng, c.members())
		wait := took[origin] - c.upTo(40)
		padding := slices.Repeat([][]string{slowRead}, 20+c.rng.IntN(100))
		var reading sync.WaitGroup
		reading.Go(func() {
			var ops []*Op
			for range 4 {
				op := reader.readOf(second)
				op.padding = padding
				ops = append(ops, op, reader.readOf(first))
			}
			time.Sleep(wait)
			reader.do(at.target, ops...)
		})
		op := writeOf("SET", first, writer.unique())
		writer.do(origin.target, op)
		took[origin] = op.Return - op.Call
		writer.do(at.target, writeOf("SET", second, writer.unique()))
		reading.Wait()
	}
}

// checkRefusals demands that no write takes effect behind a command of its pipeline that got TRYAGAIN or LOADING.
// Otherwise a client that sends the pipeline again would apply that write twice.
func (t *trial) checkRefusals() {
	refusals := map[int64]*Op{} // by pipeline: the first
	behind := map[*Op]*Op{}     // by write: the refusal ahead of it
	for _, op := range t.Ops {
		if !op.Together {
			continue
		}
		switch refusal := refusals[op.Pipeline]; {
		case refusal != nil:
			if op.Kind == write {
				behind[op] = refusal
			}
		case op.refused():
			refusals[op.Pipeline] = op
		}
	}
	couldRun := func(op *Op) bool { return behind[op] == nil && !op.void() }
	for op, refusal := range behind {
		w := t.writes[identity(op.Token, op.Args)]
		// Under ONCE, the reply may be that of another attempt.
		ran := op.Token == "" && op.answered() && !op.void()
		unexplained := w.position != 0 && !slices.ContainsFunc(w.attempts, couldRun)
		t.expect(behindRefusal, !ran && !unexplained, "%v took effect behind %v", op, refusal)
	}
}
