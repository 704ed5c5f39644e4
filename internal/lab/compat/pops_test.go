package compat

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/lab/bubble"
)

// post sends commands, and does not wait for their replies.
func (s session) post(script string) {
	var packet []byte
	for _, args := range commandsIn(script) {
		packet = resp.AppendCommand(packet, args...)
	}
	check(s.t, s.SetDeadline(time.Now().Add(time.Minute)))
	_, err := s.Write(packet)
	check(s.t, err)
}

// expectNext reads replies, and compares each as one line.
func (s session) expectNext(replies ...string) {
	s.t.Helper()
	for _, want := range replies {
		r, err := readReply(s.in)
		check(s.t, err)
		if got := strings.Join(strings.Fields(r.String()), " "); got != want {
			s.t.Fatalf("got %q, want %q", got, want)
		}
	}
}

func (s session) awaitBlocked(count int) {
	s.t.Helper()
	await(s.t, fmt.Sprint(count, " clients wait"), func() bool {
		return strings.Contains(s.do("INFO").text, fmt.Sprint("blocked_clients:", count, "\r\n"))
	})
}

func TestPopsWaitForElements(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		cluster, nodes := simulate(t, 0, 0, 0, "use")
		node := connect(t, "tcp", nodes[0])
		for _, address := range []string{nodes[0], cluster.startEdge("use")} {
			waiter := connect(t, "tcp", address)
			for _, test := range []struct{ pop, push, reply string }{
				{"BLPOP a b 0", "RPUSH b x", "*2 $1 b $1 x"},
				{"BRPOP a 50", "EVAL redis.call('RPUSH',KEYS[1],'x') 1 a", "*2 $1 a $1 x"},
				{"BLMOVE a b LEFT LEFT 0", "RPUSH a x", "$1 x"},
				{"BRPOPLPUSH a c 0", "RENAME b a", "$1 x"},
				{"BLMPOP 0 2 a b LEFT COUNT 5", "RPUSH b x y", "*2 $1 b *2 $1 x $1 y"},
				{"BZPOPMIN z 0", "ZADD z 1 x", "*3 $1 z $1 x $1 1"},
				{"BZPOPMAX z 0", "ZINCRBY z 2 x", "*3 $1 z $1 x $1 2"},
				{"TAGGED t BZMPOP 0 1 z MAX", "ZADD z 1 x", "*2 $1 t *2 $1 z *1 *2 $1 x $1 1"},
			} {
				waiter.post(test.pop)
				node.awaitBlocked(1)
				node.do(strings.Fields(test.push)...)
				waiter.expectNext(test.reply)
				node.awaitBlocked(0)
			}

			// Tagged commands pass a tagged pop. The commands behind an untagged one wait, for longer than a write may.
			waiter.post("TAGGED 1 BLPOP a 0; TAGGED 2 PING")
			waiter.expectNext("*2 $1 2 +PONG")
			began := time.Now()
			waiter.post("BLPOP b 3.5; RPUSH b x; LPOP b")
			if waiter.expectNext("*-1", ":1", "$1 x"); time.Since(began) < 3500*time.Millisecond {
				t.Error("a pop ended before its timeout")
			}

			// A client that has gone takes nothing, even if its connection is not being read.
			waiter.post("BLPOP a 0; PING")
			node.awaitBlocked(2)
			check(t, waiter.Close())
			node.awaitBlocked(0)
			node.post("RPUSH a x; ONCE " + address + " BLPOP none 0; LPOP a")
			node.expectNext(":1", "*-1", "$1 x")
		}
	})
}

func TestTheGoClientsPopOutlastsItsTimeoutAndEndsWithItsContext(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		_, nodes := simulate(t, 0, 0, 0, "use")
		address := nodes[0]
		node := connect(t, "tcp", address)
		c, err := client.New(t.Context(), client.Options{Dial: bubble.Dialer(t), Addrs: []string{address}, Timeout: 10 * time.Second})
		check(t, err)
		defer c.Close()
		began := time.Now()
		if r, err := c.Do(t.Context(), "BLPOP", "a", "10.5"); err != nil || r.Kind != client.Null || time.Since(began) < 10500*time.Millisecond {
			t.Errorf("after %v: %v, %v", time.Since(began), r, err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() {
			_, err := c.Do(ctx, "BLPOP", "a", "60")
			ended <- err
		}()
		node.awaitBlocked(1)
		cancel()
		if err := <-ended; !errors.Is(err, context.Canceled) || errors.Is(err, client.ErrUnknown) {
			t.Errorf("a pop that was waiting ended with %v", err)
		}
	})
}

// A queueRecord is what the clients of one queue have seen.
type queueRecord struct {
	mu      sync.Mutex
	pushed  []string // and acknowledged
	popped  map[string]int
	inDoubt int // pops whose outcome is unknown, each of which may have taken an element
}

func (q *queueRecord) note(change func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	change()
}

// A popper makes one blocking pop, and returns its element or "".
type popper func() (element string, inDoubt bool)

func goPopper(c *client.Client) popper {
	return func() (string, bool) {
		r, err := c.Do(context.Background(), "BLPOP", "jobs", "0.2")
		if len(r.Elems) != 2 {
			return "", errors.Is(err, client.ErrUnknown)
		}
		return string(r.Elems[1].Bytes), false
	}
}

func plainPopper(t *testing.T, address string, prefix ...string) popper {
	s := connect(t, "tcp", address)
	return func() (string, bool) {
		replies, err := s.pipeline(time.Minute, append(prefix, "BLPOP", "jobs", "0.2"))
		if err != nil {
			t.Errorf("%s: %v", address, err)
			return "", true
		}
		r := replies[0]
		if prefix != nil {
			r = r.elements[1]
		}
		if len(r.elements) != 2 {
			return "", strings.HasPrefix(r.head, "-UNKNOWN")
		}
		return r.elements[1].text, false
	}
}

// The queue is mostly empty, so most pops wait, and many time out while a frozen node has a copy of an attempt.
func TestNoElementIsLostOrPoppedTwiceWhileNodesFail(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes twenty seconds")
	}
	bubble.Test(t, func(t *testing.T) {
		cluster, nodes := simulate(t, 0, 1, 20, "use", "usw", "euw")
		edge := cluster.startEdge("use")
		c, err := client.New(t.Context(), client.Options{Dial: bubble.Dialer(t), Addrs: nodes, Region: "use"})
		check(t, err)
		defer c.Close()

		q := queueRecord{popped: map[string]int{}}
		poppers := []popper{goPopper(c), plainPopper(t, edge), plainPopper(t, edge, "TAGGED", "t"), plainPopper(t, nodes[len(nodes)-1])}
		counts := make([]atomic.Int64, len(poppers))
		ctx, stop := context.WithCancel(t.Context())
		var workers sync.WaitGroup
		defer workers.Wait()
		defer stop()
		for i, pop := range poppers {
			workers.Go(func() {
				for ctx.Err() == nil && !t.Failed() {
					if element, inDoubt := pop(); inDoubt {
						q.note(func() { q.inDoubt++ })
					} else if element != "" {
						q.note(func() { q.popped[element]++ })
						counts[i].Add(1)
					}
				}
			})
		}
		workers.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				elements := []string{fmt.Sprint(i), fmt.Sprint(i, strings.Repeat(".", 5000))}
				if _, err := c.Do(t.Context(), "RPUSH", "jobs", elements[0], elements[1]); err == nil {
					q.note(func() { q.pushed = append(q.pushed, elements...) })
				}
				time.Sleep(time.Duration(i%4) * 70 * time.Millisecond)
			}
		})
		awaitPops := func() {
			for i := range counts {
				from := counts[i].Load()
				await(t, fmt.Sprint("popper ", i, " goes on"), func() bool { return counts[i].Load() > from })
			}
		}
		for _, fault := range []struct {
			target     string
			begin, end func(target string) error
		}{
			{"use-2", cluster.Pause, cluster.Resume},
			{"use-1", cluster.Pause, cluster.Resume},
			{"use-1", cluster.Kill, cluster.Restart},
			{"use-2", cluster.Cut, func(string) error { return cluster.Heal() }},
		} {
			awaitPops()
			check(t, fault.begin(fault.target))
			awaitPops()
			check(t, fault.end(fault.target))
			cluster.AwaitHealth()
		}
		awaitPops()
		stop()
		workers.Wait()

		left, err := c.Do(t.Context(), "LRANGE", "jobs", "0", "-1")
		check(t, err)
		for _, element := range left.Elems {
			q.popped[string(element.Bytes)]++
		}
		lost := 0
		for _, element := range q.pushed {
			if q.popped[element] > 1 {
				t.Errorf("%.10s was popped %d times", element, q.popped[element])
			} else if q.popped[element] == 0 {
				lost++
			}
		}
		t.Logf("%d elements were pushed, and %d pops were in doubt", len(q.pushed), q.inDoubt)
		if lost > q.inDoubt {
			t.Errorf("%d elements are lost", lost)
		}
	})
}
