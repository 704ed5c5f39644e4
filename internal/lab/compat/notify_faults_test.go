package compat

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/lab/bubble"
)

// countAndPublish sends each count twice, so that a move in the middle of one command's messages would show.
const countAndPublish = "local n = redis.call('INCR', KEYS[1]) redis.call('PUBLISH', 'counts', n) redis.call('PUBLISH', 'counts', n)"

// A broadcast is a counter that clients increment by way of an edge, and whose every value is published.
type broadcast struct {
	t       *testing.T
	edge    string
	running sync.WaitGroup
	over    atomic.Bool
	reached []*atomic.Int64 // the highest count that each listener has
}

func (b *broadcast) failf(format string, args ...any) {
	if !b.over.Load() {
		b.t.Errorf(format, args...)
	}
}

func (b *broadcast) write(ctx context.Context) {
	for ctx.Err() == nil {
		c, err := dial(b.t, "tcp", b.edge)
		for err == nil && ctx.Err() == nil {
			_, err = c.pipeline(patience, []string{"EVAL", countAndPublish, "1", "count"})
		}
		if c != nil {
			_ = c.Close()
		}
	}
}

// listen passes a connection's pushes and replies to hear, which returns the count that the client then has.
func (b *broadcast) listen(s session, hear func(reply) int64) {
	reached := new(atomic.Int64)
	b.reached = append(b.reached, reached)
	check(b.t, s.SetDeadline(time.Time{}))
	b.running.Go(func() {
		for {
			r, err := readReply(s.in)
			if err != nil {
				b.failf("a listener was closed at the count %d: %v", reached.Load(), err)
				return
			}
			reached.Store(hear(r))
		}
	})
}

func (b *broadcast) subscribe(version, verb, name string) session {
	s := connect(b.t, "tcp", b.edge)
	s.all([]string{"HELLO", version}, []string{verb, name})
	var heard int64
	b.listen(s, func(r reply) int64 {
		if got := r.elements[len(r.elements)-1].text; got != fmt.Sprint(heard/2+1) && !b.t.Failed() {
			b.failf("after %d messages comes the count %s", heard, got)
		}
		heard++
		return heard / 2
	})
	return s
}

// cache reads the counter again only when it is told to, and has no read in flight. So a lost invalidation stops it for good.
func (b *broadcast) cache(options ...string) session {
	s := connect(b.t, "tcp", b.edge)
	s.all([]string{"HELLO", "3"}, append([]string{"CLIENT", "TRACKING", "ON"}, options...))
	s.send("GET count")
	reading := true
	var cached int64
	b.listen(s, func(r reply) int64 {
		isPush := r.head[0] == '>'
		switch {
		case r.failed(), isPush && !reading:
			reading = true
			_, _ = s.Write(resp.AppendCommand(nil, "GET", "count")) // If that fails, so does the next read.
		case !isPush:
			reading = false
			cached, _ = strconv.ParseInt(r.text, 10, 64)
		}
		return cached
	})
	return s
}

// awaitCount returns once all listeners have reached the counter's present value, and so much more.
func (b *broadcast) awaitCount(more int64, when string) {
	s := connect(b.t, "tcp", b.edge)
	r := s.do("GET", "count")
	for end := time.Now().Add(patience); r.failed() && time.Now().Before(end); {
		r = s.do("GET", "count")
	}
	goal, _ := strconv.ParseInt(r.text, 10, 64)
	for i, reached := range b.reached {
		for end := time.Now().Add(patience); reached.Load() < goal+more; time.Sleep(time.Millisecond) {
			if b.t.Failed() || time.Now().After(end) {
				b.t.Fatalf("%s, listener %d stays at %d, short of %d", when, i, reached.Load(), goal+more)
			}
		}
	}
}

func TestAnEdgeLosesAndRepeatsNoNotification(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes half a minute")
	}
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		cluster, _ := simulate(t, 0, 1, 4, "use", "usw", "euw")
		b := &broadcast{t: t, edge: cluster.startEdge("use")}
		var listeners []session
		for range 2 { // The edge spreads them over the nodes of its region.
			listeners = append(listeners,
				b.subscribe("2", "SUBSCRIBE", "counts"), b.subscribe("3", "PSUBSCRIBE", "count?"), b.subscribe("3", "SUBSCRIBE", "counts"),
				b.cache(), b.cache("BCAST"))
		}
		writing, stopWriting := context.WithCancel(t.Context())
		var writers sync.WaitGroup
		defer func() {
			b.over.Store(true)
			stopWriting()
			writers.Wait()
			for _, s := range listeners {
				_ = s.Close()
			}
			b.running.Wait()
		}()
		for range 16 {
			writers.Go(func() { b.write(writing) })
		}
		heal := func(string) error { return cluster.Heal() }
		for _, fault := range []struct {
			name     string
			do, undo func(node string) error
		}{
			{"killed", cluster.Kill, cluster.Restart},
			{"frozen", cluster.Pause, cluster.Resume},
			{"cut off", cluster.Cut, heal},
			{"stopped", cluster.Terminate, cluster.Restart},
		} {
			for _, node := range []string{"use-1", "use-2"} {
				check(t, fault.do(node))
				b.awaitCount(200, "with "+node+" "+fault.name)
				check(t, fault.undo(node))
				cluster.AwaitHealth()
			}
		}
		stopWriting()
		writers.Wait()
		b.awaitCount(0, "at the end")
		t.Logf("each subscriber got %d messages", 2*b.reached[0].Load())
	})
}

func TestANodeThatIsCutOffClosesItsSubscribers(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes ten seconds")
	}
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		cluster, nodes := simulate(t, 0, 0, 4, "use", "usw", "euw")
		var subscribers []session
		for _, node := range nodes {
			s := connect(t, "tcp", node)
			s.do("SUBSCRIBE", "bans")
			subscribers = append(subscribers, s)
		}
		tracker, asker := connect(t, "tcp", nodes[2]), connect(t, "tcp", nodes[0])
		tracker.all(commandsIn("HELLO 3; CLIENT TRACKING ON; GET ban:42")...)
		awaitSubscribers := func(count int) {
			want := fmt.Sprintf("*2\r\n$4\r\nbans\r\n:%d\r\n", count)
			for end := time.Now().Add(patience); asker.do("PUBSUB", "NUMSUB", "bans").String() != want; {
				if time.Now().After(end) {
					t.Fatalf("the cluster never counted %d subscribers", count)
				}
			}
		}
		awaitSubscribers(3)
		check(t, cluster.Cut(cluster.File.Nodes[2].Name))
		tracker.until("invalidate\r\n*1\r\n$6\r\nban:42")
		if r, err := readReply(subscribers[2].in); !errors.Is(err, io.EOF) {
			t.Fatalf("the subscriber got %q and %v", r, err)
		}
		awaitSubscribers(2)
	})
}
