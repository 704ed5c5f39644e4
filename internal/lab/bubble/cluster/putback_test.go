package cluster

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/node"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/config"
)

// The pops' replies wait behind one that is too large for the kernel. Each push then takes a round trip between regions.
func TestAnEdgeThatStopsPutsBackALongPipelineOfPops(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const jobs = 4000
		c := Start(t, Options{RoundTrip: 200 * time.Millisecond})
		e, app := c.StartEdge("a", edge.Options{}), c.Redis(c.Nodes[0].Client)
		c.check(app.Set(t.Context(), "large", strings.Repeat("x", 1<<20), 0).Err())
		c.check(app.RPush(t.Context(), "jobs", slices.Repeat([]any{"job"}, jobs)...).Err())
		worker, err := c.Network.Local.Dial(t.Context(), e.Address)
		c.check(err)
		defer worker.Close()
		_, err = io.WriteString(worker, "MGET"+strings.Repeat(" large", 6)+"\r\n"+strings.Repeat("LPOP jobs\r\n", jobs))
		c.check(err)
		c.Await("all jobs are popped", func() bool { return app.Exists(t.Context(), "jobs").Val() == 0 })

		began := time.Now()
		e.Stop()
		if took := time.Since(began); took > 15*time.Second {
			t.Errorf("the stop took %v", took)
		}
		replies, _ := io.ReadAll(worker)
		got, left := strings.Count(string(replies), "\r\njob\r\n"), app.LLen(t.Context(), "jobs").Val()
		if got+int(left) != jobs {
			t.Errorf("of %d jobs, the worker has %d and the list %d", jobs, got, left)
		}
	})
}

// A jobList is the key "jobs", with numbers from 0 on. Its workers are at the first node, which leads, or at an edge that has only that.
type jobList struct {
	*Cluster
	jobs  []string
	edge  *Edge
	doors map[string]string
}

func startJobList(t *testing.T, o Options, count int) *jobList {
	l := &jobList{Cluster: Start(t, o)}
	l.moveLeader(l.Nodes[0])
	l.edge = l.StartEdge("a", edge.Options{Nodes: []string{l.Nodes[0].Client}, DisableDiscovery: true})
	l.doors = map[string]string{"node": l.Nodes[0].Client, "edge": l.edge.Address}
	for i := range count {
		l.jobs = append(l.jobs, fmt.Sprint(i))
	}
	for some := range slices.Chunk(l.jobs, 10_000) {
		l.check(l.Redis(l.Nodes[0].Client).RPush(t.Context(), "jobs", some).Err())
	}
	return l
}

// deafen lets what the first node sends take effect, and keeps it from learning that.
func (l *jobList) deafen() {
	l.Network.CutOneWay(l.Nodes[1].Host, l.Nodes[0].Host)
	l.Network.CutOneWay(l.Nodes[2].Host, l.Nodes[0].Host)
}

func (l *jobList) dial(door string) net.Conn {
	worker, err := l.Network.Local.Dial(l.t.Context(), l.doors[door])
	l.check(err)
	l.t.Cleanup(func() { _ = worker.Close() })
	_, err = io.WriteString(worker, "LPOP none\r\nLPOP none\r\n") // so that an edge has a line for it
	l.check(err)
	_, err = io.ReadFull(worker, make([]byte, 2*len("$-1\r\n")))
	l.check(err)
	return worker
}

// popInVain sends a pipeline of pops, which must all get UNKNOWN.
func (l *jobList) popInVain(worker net.Conn, count int) {
	_, err := io.WriteString(worker, strings.Repeat("LPOP jobs\r\n", count))
	l.check(err)
	for replies := client.NewReplyReader(worker); count > 0; count-- {
		reply, err := replies.Next()
		if l.check(err); !strings.HasPrefix(string(reply.Bytes), "UNKNOWN") {
			l.t.Fatalf("a pop got %q", reply.Bytes)
		}
	}
}

// left reads the list at the last node.
func (l *jobList) left() []string {
	return l.Redis(l.Nodes[2].Client).LRange(l.t.Context(), "jobs", 0, -1).Val()
}

func (l *jobList) awaitPops() {
	l.t.Helper()
	l.Await("the pops have run", func() bool { left := l.left(); return len(left) > 0 && len(left) < len(l.jobs) })
}

func (l *jobList) expectAll() {
	l.t.Helper()
	if left := l.left(); !slices.Equal(left, l.jobs) {
		l.t.Errorf("of %d jobs, %d are in the list: %v", len(l.jobs), len(left), left[:min(len(left), 30)])
	}
}

func atEachDoor(t *testing.T, play func(t *testing.T, door string)) {
	for _, door := range []string{"node", "edge"} {
		t.Run(door, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) { play(t, door) })
		})
	}
}

func TestPopsThatArePutBackRegainTheirOrder(t *testing.T) {
	atEachDoor(t, func(t *testing.T, door string) {
		l := startJobList(t, Options{}, 60)
		worker := l.dial(door)
		l.deafen()
		l.popInVain(worker, 50)
		l.awaitPops()
		l.Network.Heal()
		time.Sleep(10 * time.Second)
		l.expectAll()
	})
}

func TestAStopOutwaitsAnOutageForItsPutBacks(t *testing.T) {
	atEachDoor(t, func(t *testing.T, door string) {
		l := startJobList(t, Options{}, 20)
		worker := l.dial(door)
		l.deafen()
		l.popInVain(worker, 10)
		l.awaitPops()
		time.AfterFunc(25*time.Second, l.Network.Heal)
		map[string]func(){"node": l.Nodes[0].Stop, "edge": l.edge.Stop}[door]()
		time.Sleep(5 * time.Second)
		l.expectAll()
	})
}

func TestAStopThatMustGiveUpPopsSaysSoInTime(t *testing.T) {
	atEachDoor(t, func(t *testing.T, door string) {
		l := startJobList(t, Options{}, 20)
		worker := l.dial(door)
		l.deafen()
		l.popInVain(worker, 10)
		began := time.Now()
		map[string]func(){"node": l.Nodes[0].Stop, "edge": l.edge.Stop}[door]()
		if took := time.Since(began); took > 55*time.Second || !strings.Contains(l.LogText(), "pops=10 reason=") {
			t.Errorf("the stop took %v", took)
		}
	})
}

func TestAnEdgeWithASuccessorStaysUntilItsPopsAreBack(t *testing.T) {
	tool.SkipIfShort(t)
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		l := startJobList(t, Options{}, 20)
		worker := l.dial("edge")
		l.deafen()
		l.popInVain(worker, 10)
		l.awaitPops()
		l.edge.server.Load().Retire()
		time.Sleep(80 * time.Second)
		l.Network.Heal()
		l.check(l.edge.Wait())
		l.expectAll()
	})
}

func TestTheGoClientsClosePutsBackThePopsInFlight(t *testing.T) {
	atEachDoor(t, func(t *testing.T, door string) {
		l := startJobList(t, Options{RoundTrip: 200 * time.Millisecond}, 20)
		app := l.Client(client.Options{Region: "a", Addrs: []string{l.doors[door]}})
		var working sync.WaitGroup
		for _, pop := range [][]string{{"LPOP", "jobs"}, {"BRPOP", "jobs", "0"}} {
			working.Go(func() {
				if _, err := app.Do(t.Context(), pop[0], pop[1:]...); !errors.Is(err, client.ErrUnknown) || !errors.Is(err, client.ErrClosed) {
					t.Errorf("%s got %v", pop[0], err)
				}
			})
		}
		time.Sleep(20 * time.Millisecond)
		app.Close()
		working.Wait()
		if l.expectAll(); app.PopStats() != (client.PopStats{PutBack: 2}) {
			t.Errorf("the counts are %+v", app.PopStats())
		}
	})
}

func TestPopsArePutBackOnFullDisks(t *testing.T) {
	atEachDoor(t, func(t *testing.T, door string) {
		l := startJobList(t, Options{}, 20)
		app := l.Redis(l.Nodes[0].Client)
		for free := uint64(8 << 30); app.Set(t.Context(), "probe", 1, 0).Err() == nil; free -= free / 8 {
			for _, n := range l.Nodes {
				n.disk.free.Store(free)
			}
			time.Sleep(time.Second)
		}
		worker := l.dial(door)
		_, err := io.WriteString(worker, "LPOP jobs\r\n")
		l.check(err)
		time.Sleep(10 * time.Millisecond)
		l.check(worker.Close())
		l.awaitPops()
		time.Sleep(5 * time.Second)
		l.expectAll()
	})
}

// A deafConn drops all that it reads once it has written a pop.
type deafConn struct {
	net.Conn
	isDeaf atomic.Bool
}

func (c *deafConn) Write(p []byte) (int, error) {
	if bytes.Contains(p, []byte("LPOP")) {
		c.isDeaf.Store(true)
	}
	return c.Conn.Write(p)
}

func (c *deafConn) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); err != nil || !c.isDeaf.Load() {
			return n, err
		}
	}
}

type unknownCount struct{ atomic.Int64 }

func (n *unknownCount) Handle(_ client.Reply, err error) {
	if errors.Is(err, client.ErrUnknown) {
		n.Add(1)
	}
}

// The pops all run, and their replies are lost. An edge has the same queue, but keeps fewer pops in doubt.
func TestAHundredThousandPopsInDoubtAreBackWithinTenSeconds(t *testing.T) {
	tool.SkipIfShort(t)
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const pops = 100_000
		l := startJobList(t, Options{RoundTrip: 250 * time.Millisecond, Node: func(o *node.Options) { o.Memory = 2 << 30 }}, pops+1)
		var unknown unknownCount
		app := l.Client(client.Options{
			Addrs: []string{l.Nodes[0].Client}, DisableDiscovery: true, DisableRetries: true, DisableHedging: true, Timeout: time.Minute, ConnsPerNode: 8,
			Dial: func(ctx context.Context, address string) (net.Conn, error) {
				socket, err := l.Network.Local.Dial(ctx, address)
				return &deafConn{Conn: socket}, err
			},
		})
		reader := l.Redis(l.Nodes[2].Client)
		length := func() int { return int(reader.LLen(t.Context(), "jobs").Val()) }
		ctx, giveUp := context.WithCancel(t.Context())
		for sent := 0; sent < pops; {
			for range 2000 {
				app.Send(ctx, new(client.Command).Reset("LPOP").AddString("jobs"), &unknown)
			}
			sent += 2000
			l.Await("the pops have run", func() bool { return length() == pops+1-sent })
		}
		giveUp()
		l.Await("all are in doubt", func() bool { return unknown.Load() == pops })
		healed := time.Now()
		l.Await("all are back", func() bool { return length() == pops+1 })
		if took := time.Since(healed); took > 10*time.Second {
			t.Errorf("that took %v", took)
		} else {
			t.Log("they were back after", took)
		}
	})
}

func TestPopsOutlastALongCutAndASnapshot(t *testing.T) {
	tool.SkipIfShort(t)
	atEachDoor(t, func(t *testing.T, door string) {
		l := startJobList(t, Options{RoundTrip: 10 * time.Millisecond}, 20)
		worker := l.dial(door)
		l.deafen()
		l.popInVain(worker, 10)
		l.awaitPops()
		l.Network.Isolate(l.Nodes[0].Host, l.edge.Host)
		l.outrunTheLog(l.Nodes[2])
		time.Sleep(4 * time.Minute)
		l.Network.Heal()
		l.AwaitHealth()
		time.Sleep(10 * time.Second)
		if l.expectAll(); !strings.Contains(l.LogText(), "installed a snapshot") {
			t.Error("no node took a snapshot")
		}
		l.expectHeld(0)
	})
}

// outrunTheLog writes so much that a node which is away will need a snapshot.
func (c *Cluster) outrunTheLog(at *Node) {
	app, value := c.Redis(at.Client), make([]byte, 512<<10)
	for range 80 {
		_, _ = rand.Read(value) // It never fails.
		c.Await("a write is taken", func() bool { return app.Set(c.t.Context(), "filler", value, 0).Err() == nil })
	}
}

func (c *Cluster) expectHeld(atMost int) {
	c.t.Helper()
	for _, n := range c.Nodes {
		held, err := strconv.Atoi(c.Redis(n.Client).InfoMap(c.t.Context()).Item("Perch", "perch_pops_held"))
		if c.check(err); held > atMost {
			c.t.Errorf("%s holds %d pops", n.Name, held)
		}
	}
}

func TestAStopGivesNoPopAnEarlyNull(t *testing.T) {
	atEachDoor(t, func(t *testing.T, door string) {
		l := startJobList(t, Options{}, 0)
		for _, pop := range []string{"BLPOP jobs 0", "BLMOVE jobs taken LEFT LEFT 0", "BLPOP jobs 60", "BLPOP other 60"} {
			worker := l.dial(door)
			_, err := io.WriteString(worker, pop+"\r\n")
			l.check(err)
			defer func() {
				if reply, _ := io.ReadAll(worker); !bytes.HasPrefix(reply, []byte("-TRYAGAIN")) {
					t.Errorf("%s got %q", pop, reply)
				}
			}()
		}
		time.Sleep(2 * time.Second)
		map[string]func(){"node": l.Nodes[0].Stop, "edge": l.edge.Stop}[door]()
	})
}

func TestAStopGivesNoEndlessReadANull(t *testing.T) {
	atEachDoor(t, func(t *testing.T, door string) {
		l := startJobList(t, Options{}, 0)
		for _, stream := range []string{"perch:log:quiet", "perch:log"} {
			reader := l.dial(door)
			time.Sleep(3 * time.Second) // for the writes that dial has caused
			_, err := io.WriteString(reader, "XREAD BLOCK 0 STREAMS "+stream+" $\r\n")
			l.check(err)
			defer func() {
				if reply, _ := io.ReadAll(reader); !bytes.HasPrefix(reply, []byte("-NOLEASE")) {
					t.Errorf("a read of %s got %q", stream, reply)
				}
			}()
		}
		time.Sleep(2 * time.Second)
		map[string]func(){"node": l.Nodes[0].Stop, "edge": l.edge.Stop}[door]()
	})
}

func TestTheGoClientReadsFromTheEndOfTheLog(t *testing.T) {
	atEachDoor(t, func(t *testing.T, door string) {
		l := startJobList(t, Options{}, 3)
		app := l.Client(client.Options{Region: "a", Addrs: []string{l.doors[door]}, DisableDiscovery: true})
		end, err := app.Do(t.Context(), "XINFO", "END", "perch:log:jobs")
		l.check(err)
		time.AfterFunc(time.Second, func() { l.Redis(l.Nodes[1].Client).RPush(t.Context(), "jobs", "new") })
		reply, err := app.Do(t.Context(), "XREAD", "BLOCK", "0", "STREAMS", "perch:log", "$")
		l.check(err)
		stream := reply.Elems[0]
		if reply.Kind != client.Array {
			stream = reply
		}
		if entries := stream.Elems[1].Elems; len(entries) != 1 || string(entries[0].Elems[0].Bytes) != fmt.Sprint(end.Int+1, "-0") {
			t.Errorf("the log ended at %d, and the read got %v", end.Int, reply)
		}
	})
}

// The job comes so late that go-redis times out, and sends the command again, before a move could be answered.
func TestOneCallOfBLMOVEMovesOneJobNearItsClientsTimeOut(t *testing.T) {
	atEachDoor(t, func(t *testing.T, door string) {
		l := startJobList(t, Options{}, 0)
		app := l.RedisOn(l.Network.Local, &redis.Options{Addr: l.doors[door], ReadTimeout: 3 * time.Second, ClientName: "timeout=3s"})
		pusher := l.Redis(l.Nodes[0].Client)
		for at := 2 * time.Second; at < 3*time.Second; at += 50 * time.Millisecond {
			l.check(app.Del(t.Context(), "jobs", "taken").Err())
			time.Sleep(time.Second)
			time.AfterFunc(at, func() { pusher.RPush(t.Context(), "jobs", 1, 2, 3) })
			job, err := app.Do(t.Context(), "blmove", "jobs", "taken", "left", "right", 0).Text()
			time.Sleep(2 * time.Second)
			if left := l.left(); job != "1" || len(left) != 2 {
				t.Errorf("with a push after %v, the call got %q and %v, and left %v", at, job, err, left)
			}
		}
	})
}

// go-redis gives Do its usual time-out, and then sends the command again.
func TestOneCallOfBLMOVEMovesOneJobInAnOutage(t *testing.T) {
	atEachDoor(t, func(t *testing.T, door string) {
		l := startJobList(t, Options{}, 0)
		app := l.RedisOn(l.Network.Local, &redis.Options{Addr: l.doors[door], ReadTimeout: 3 * time.Second, ClientName: "timeout=3s"})
		l.check(app.Ping(t.Context()).Err())
		time.AfterFunc(700*time.Millisecond, func() {
			l.Redis(l.Nodes[0].Client).RPush(t.Context(), "jobs", 1, 2, 3, 4, 5)
			l.deafen()
		})
		time.AfterFunc(3100*time.Millisecond, l.Network.Heal)
		err := app.Do(t.Context(), "blmove", "jobs", "taken", "left", "right", 1).Err()
		time.Sleep(10 * time.Second)
		if left := l.left(); len(left) != 4 || err == nil || !strings.HasPrefix(err.Error(), "UNKNOWN") {
			t.Errorf("the call got %v, and left %v", err, left)
		}
	})
}

func TestAnEdgePutsBackUnderItsUsersNewPassword(t *testing.T) {
	var passwords, hashes [2]string
	for i := range passwords {
		var err error
		if passwords[i], hashes[i], err = access.DrawPassword(); err != nil {
			t.Fatal(err)
		}
	}
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		usersWith := func(hash string) []access.User {
			return []access.User{{Name: "default", PasswordHash: hashes[0], Admin: []string{""}}, {Name: "game", PasswordHash: hash, Write: []string{"jobs"}}}
		}
		c := Start(t, Options{Login: access.Login{User: "default", Password: passwords[0]}, File: func(file *config.Cluster) { file.Users = usersWith(hashes[0]) }})
		e := c.StartEdge("a", edge.Options{})
		logIn := func(password string) *redis.Client {
			return c.RedisOn(e.Host, &redis.Options{Addr: e.Address, Username: "game", Password: password})
		}
		app := logIn(passwords[0])
		c.check(app.RPush(t.Context(), "jobs", "job").Err())
		for _, n := range c.Nodes {
			c.Network.CutOneWay(n.Host, e.Host)
		}
		if err := app.LPop(t.Context(), "jobs").Err(); err == nil || !strings.HasPrefix(err.Error(), "UNKNOWN") {
			t.Fatal(err)
		}
		c.Network.Isolate(e.Host)
		c.File.Users = usersWith(hashes[1])
		for _, n := range c.Nodes {
			n.Stop()
			n.Start()
			c.AwaitHealth()
		}
		c.Network.Heal()
		time.Sleep(20 * time.Second)
		app = logIn(passwords[1])
		c.Await("the job is back", func() bool { return app.LLen(t.Context(), "jobs").Val() == 1 })
		if back := app.InfoMap(t.Context()).Item("Edge", "perch_edge_pops_put_back"); back != "1" {
			t.Errorf("%q pops were put back", back)
		}
	})
}
