package edge_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/bubble/cluster"
	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/node"
	"github.com/perchdb/perch/internal/protocol/relay"
)

// A scene is a cluster with slow appliers, and an edge. Each write adds one to a counter, so the counters show what has run.
type scene struct {
	*cluster.Cluster
	t     *testing.T
	edge  string
	began time.Time

	mu      sync.Mutex
	writes  []write
	pending sync.WaitGroup
}

// A write is one that has been answered.
type write struct {
	at, took time.Duration
	failure  string
}

const (
	appliersRate = 2200 // writes a second
	peak         = 2000 // to which the nodes pace themselves
	tick         = 4 * time.Millisecond
	goodTime     = time.Second
)

func startScene(t *testing.T) *scene {
	c := cluster.Start(t, cluster.Options{RoundTrip: 100 * time.Millisecond, Node: func(o *node.Options) {
		o.Probe.StepTime = func() time.Duration { return time.Nanosecond }
		o.Probe.WriteTime = time.Second / appliersRate
	}})
	s := &scene{Cluster: c, t: t, edge: c.StartEdge("a", edge.Options{}).Address}
	time.Sleep(time.Second)
	s.began = time.Now()
	return s
}

// A sender starts so many writes, and waits for none.
type sender func(count int)

// begin returns what to call with a write's failure, which is empty if it has none.
func (s *scene) begin() func(failure string) {
	s.pending.Add(1)
	at := time.Since(s.began)
	return func(failure string) {
		defer s.pending.Done()
		s.mu.Lock()
		defer s.mu.Unlock()
		s.writes = append(s.writes, write{at, time.Since(s.began) - at, failure})
	}
}

func (s *scene) dial() net.Conn {
	socket, err := bubble.Dialer(s.t)(s.t.Context(), s.edge)
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { _ = socket.Close() })
	return socket
}

func greet(socket net.Conn, command string) {
	_, _ = socket.Write(resp.AppendCommand(nil, strings.Fields(command)...))
	_, _ = bufio.NewReader(socket).ReadString('\n')
}

// shared is a connection whose callers go on whether or not it is read. It checks that its writes run once each, in order.
func (s *scene) shared(key string, inMulti bool) sender {
	socket, packets, owed := s.dial(), make(chan []byte, 1<<14), make(chan func(string), 1<<20)
	s.t.Cleanup(func() { close(packets); close(owed) })
	greet(socket, "PING")
	go func() {
		for packet := range packets {
			_, _ = socket.Write(packet)
		}
	}()
	command := resp.AppendCommand(nil, "INCR", key)
	if inMulti {
		command = slices.Concat(resp.AppendCommand(nil, "MULTI"), command, resp.AppendCommand(nil, "EXEC"))
	}
	go func() {
		in, count, unknown := bufio.NewReader(socket), 0, 0
		for done := range owed {
			reply, _ := in.ReadString('\n')
			for inMulti && reply != "" && (reply[0] == '+' || reply[0] == '*') {
				reply, _ = in.ReadString('\n')
			}
			got, err := strconv.Atoi(strings.Trim(reply, ":\r\n"))
			switch {
			case strings.HasPrefix(reply, "-UNKNOWN"):
				unknown++
				fallthrough
			case err != nil:
				done(strconv.Quote(reply))
			case got <= count || got > count+1+unknown:
				done(wrongCount)
			default:
				count, unknown = got, 0
				done("")
			}
		}
	}()
	return func(count int) {
		for range count {
			owed <- s.begin()
		}
		packets <- bytes.Repeat(command, count)
	}
}

// pool has so many connections, for which its callers wait in line.
func (s *scene) pool(size int) sender {
	calls := make(chan func(string), 1<<20)
	s.t.Cleanup(func() { close(calls) })
	for i := range size {
		socket := s.dial()
		go func() {
			in := bufio.NewReader(socket)
			for done := range calls {
				_, _ = socket.Write(resp.AppendCommand(nil, "INCR", fmt.Sprint("n", i%counters)))
				reply, _ := in.ReadString('\n')
				if strings.HasPrefix(reply, ":") {
					done("")
				} else {
					done(strconv.Quote(reply))
				}
			}
		}()
	}
	return func(count int) {
		for range count {
			calls <- s.begin()
		}
	}
}

type handler func(failure string)

func (h handler) Handle(_ client.Reply, err error) {
	if err == nil {
		h("")
	} else if refusal, is := errors.AsType[client.ServerError](err); is && !errors.Is(err, client.ErrUnknown) {
		h("-" + string(refusal))
	} else {
		h(err.Error())
	}
}

func (s *scene) goClient(o client.Options) sender {
	o.Region = "a"
	c, next := s.Client(o), 0
	return func(count int) {
		for range count {
			next++
			c.Queue(context.Background(), new(client.Command).Reset("INCR").AddString(fmt.Sprint("n", next%counters)), handler(s.begin()))
		}
		c.Flush()
	}
}

const (
	counters   = 4
	wrongCount = "a wrong count"
)

var kinds = map[string]func(*scene) []sender{
	"in-order": func(s *scene) (all []sender) {
		for i := range counters {
			all = append(all, s.shared(fmt.Sprint("n", i), false))
		}
		return all
	},
	"transactions": func(s *scene) []sender { return []sender{s.shared("n0", true)} },
	"pool":         func(s *scene) []sender { return []sender{s.pool(2 * peak)} },
	"tagged": func(s *scene) []sender {
		return []sender{s.goClient(client.Options{Addrs: []string{s.edge}, DisableDiscovery: true})}
	},
	"the Go client": func(s *scene) []sender { return []sender{s.goClient(client.Options{})} },
}

// offer sends writes at a rate. The senders take turns.
func offer(senders []sender, perSecond int, lasting time.Duration) {
	for i := range int(lasting / tick) {
		senders[i%len(senders)](perSecond / int(time.Second/tick))
		time.Sleep(tick)
	}
}

// A tally is of the writes that were sent in some time.
type tally struct {
	good, late, refused int
	others              map[string]int
	slowest             time.Duration
}

func (s *scene) tally(from, to time.Duration) tally {
	s.pending.Wait()
	sum := tally{others: map[string]int{}}
	for _, w := range s.writes {
		if w.at < from || w.at >= to {
			continue
		}
		sum.slowest = max(sum.slowest, w.took)
		switch {
		case strings.Contains(w.failure, "-TRYAGAIN"):
			sum.refused++
		case w.failure != "":
			sum.others[w.failure]++
		case w.took > goodTime:
			sum.late++
		default:
			sum.good++
		}
	}
	return sum
}

// checkCounters shows that no refused write has run, and no other twice.
func (s *scene) checkCounters() {
	all, ran := s.tally(0, time.Hour), 0
	for i := range counters {
		count, _ := s.Redis(s.edge).Get(s.t.Context(), fmt.Sprint("n", i)).Int()
		ran += count
	}
	unknown := 0
	for failure, count := range all.others {
		if strings.Contains(failure, "UNKNOWN") {
			unknown += count
		}
	}
	if answered := all.good + all.late; ran < answered || ran > answered+unknown || all.others[wrongCount] > 0 {
		s.t.Errorf("%d writes have run, of %+v", ran, all)
	}
}

func forEachKind(t *testing.T, play func(*testing.T, *scene, []sender)) {
	tool.SkipIfShort(t) // Package outrun and the Go client have quick tests of the rules.
	t.Parallel()
	for name, kind := range kinds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				s := startScene(t)
				play(t, s, kind(s))
				s.checkCounters()
			})
		})
	}
}

// It judges the lasting state. A pool takes up to 9 s to reach that: see journal/edge-overload.md.
func TestAnOverloadIsRefusedPromptly(t *testing.T) {
	forEachKind(t, func(t *testing.T, s *scene, senders []sender) {
		const second = time.Second
		offer(senders, peak/4, second)
		offer(senders, 3*peak, 16*second)
		offer(senders, peak/4, 5*second)
		during, after := s.tally(12*second, 17*second), s.tally(20*second, 22*second)
		if during.good+during.late < 5*peak*9/10 || during.late > during.good/3 || during.slowest > relay.Timeout || len(during.others) > 0 {
			t.Errorf("in 5 s of the overload: %+v", during)
		}
		if after.refused > 0 || len(after.others) > 0 || after.slowest > 200*time.Millisecond {
			t.Errorf("from 3 s after it: %+v", after)
		}
	})
}

func TestNoWriteFailsInABriefShortage(t *testing.T) {
	t.Parallel()
	freeze := func(n *cluster.Node) { n.Host.Freeze(); time.AfterFunc(3*time.Second, n.Host.Thaw) }
	for name, begin := range map[string]func(*scene, []sender){
		"a burst":         func(_ *scene, senders []sender) { offer(senders, 4*peak, 400*time.Millisecond) },
		"a frozen leader": func(s *scene, _ []sender) { freeze(s.Leader()) },
		"a frozen node":   func(s *scene, _ []sender) { freeze(s.Nodes[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			forEachKind(t, func(t *testing.T, s *scene, senders []sender) {
				offer(senders, peak/2, 2*time.Second)
				begin(s, senders)
				offer(senders, peak/2, 5*time.Second)
				if all := s.tally(0, time.Hour); all.refused > 0 || len(all.others) > 0 {
					t.Errorf("%+v", all)
				}
			})
		})
	}
}

// Each load is ten seconds of work, and comes far faster than the cluster carries it.
func TestABulkLoadIsNoOverload(t *testing.T) {
	tool.SkipIfShort(t)
	t.Parallel()
	const writes = 10 * peak
	command := resp.AppendCommand(nil, "INCR", "n0")
	all := bytes.Repeat(command, writes)
	inPieces := func(socket net.Conn, input []byte, size int) {
		for piece := range slices.Chunk(input, size) {
			_, _ = socket.Write(piece)
			time.Sleep(3 * time.Second * time.Duration(size) / time.Duration(len(input)))
		}
	}
	for name, load := range map[string]struct {
		greeting string
		send     func(net.Conn)
	}{
		"at once":                {"PING", func(c net.Conn) { _, _ = c.Write(all) }},
		"a stream that is cut":   {"PING", func(c net.Conn) { inPieces(c, all, 1000) }},
		"printed into a pipe":    {"", func(c net.Conn) { inPieces(c, all, 8<<10/len(command)*len(command)) }},
		"printed one by one":     {"", func(c net.Conn) { inPieces(c, all, len(command)) }},
		"lines of words":         {"PING", func(c net.Conn) { inPieces(c, bytes.Repeat([]byte("INCR n0\n"), writes), 80) }},
		"with a stated time-out": {"CLIENT SETNAME timeout=0", func(c net.Conn) { inPieces(c, all, 10*len(command)) }},
		"on a connection of callers": {"PING", func(c net.Conn) {
			for range 100 {
				_, _ = c.Write(command)
				time.Sleep(tick)
			}
			_, _ = c.Write(all[:len(all)-400*len(command)])
			inPieces(c, all[:300*len(command)], len(command))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				s := startScene(t)
				offer([]sender{s.shared("n1", false)}, peak/2, 2*time.Second) // The nodes learn what they carry.
				socket := s.dial()
				in := bufio.NewReader(socket)
				if load.greeting != "" {
					greet(socket, load.greeting)
				}
				go load.send(socket)
				for i := range writes {
					if reply, err := in.ReadString('\n'); reply != fmt.Sprintf(":%d\r\n", i+1) {
						t.Fatalf("write %d got %q, %v", i+1, reply, err)
					}
				}
			})
		})
	}
}
