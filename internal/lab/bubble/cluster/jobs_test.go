package cluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/protocol/outcome"
)

var (
	jobName = regexp.MustCompile(`job-\d+`)
	jobPops = []string{"LPOP list", "RPOP list 2", "BLPOP list 1", "LMPOP 1 list LEFT COUNT 2", "SPOP set", "ZPOPMIN sorted", "BZPOPMAX sorted 1"}
)

// A ledger counts how often each job has reached a worker.
type ledger struct {
	mu       sync.Mutex
	received map[string]int
	doubts   int // pops that got UNKNOWN, or whose workers left
}

func (l *ledger) note(reply string, isInDoubt bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, job := range jobName.FindAllString(reply, -1) {
		l.received[job]++
	}
	if isInDoubt {
		l.doubts++
	}
}

// popAt sends a few pops on a new connection, and hangs up if they take too long. It
// does so only in an outage, since a reply that is on its way is lost with its client.
func (l *ledger) popAt(c *Cluster, address string, random *rand.Rand, isOutage func() bool) {
	socket, err := c.Network.Local.Dial(context.Background(), address)
	if err != nil {
		return
	}
	defer socket.Close()
	_ = socket.SetDeadline(time.Now().Add(Patience))
	var pipeline []byte
	count := 1 + random.IntN(3)
	for range count {
		pipeline = resp.AppendCommand(pipeline, strings.Fields(jobPops[random.IntN(len(jobPops))])...)
	}
	if random.IntN(4) == 0 {
		pipeline = resp.AppendCommand(append(resp.AppendCommand(nil, "MULTI"), pipeline...), "EXEC")
		count += 2
	}
	_, _ = socket.Write(pipeline)
	patience := time.Duration(random.IntN(6000)) * time.Millisecond
	leaving := time.AfterFunc(patience, func() {
		if isOutage() {
			_ = socket.Close()
		}
	})
	defer leaving.Stop()
	var input []byte
	for buffer := make([]byte, 4096); count > 0; {
		n, err := socket.Read(buffer)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			c.t.Errorf("%s never answered %q", address, pipeline)
		}
		if err != nil {
			break
		}
		input = append(input, buffer[:n]...)
		for length, err := new(resp.Scanner).Scan(input); err == nil; length, err = new(resp.Scanner).Scan(input) {
			l.note(string(input[:length]), outcome.Of(input) == outcome.Unknown)
			input = input[length:]
			count--
		}
	}
	l.note(string(input), count > 0)
}

// Workers pop at nodes, at edges and through the Go client, while the log stands still for longer than any of them waits.
func TestEachJobComesExactlyOnceThroughOutages(t *testing.T) {
	tool.SkipIfShort(t)
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) { popThroughOutages(t, seed) })
		})
	}
}

func popThroughOutages(t *testing.T, seed uint64) {
	const jobs, workers = 3000, 12
	c := Start(t, Options{})
	app := c.Client(client.Options{Region: "a"})
	fill := [][]string{{"RPUSH", "list"}, {"SADD", "set"}, {"ZADD", "sorted"}}
	for i := range jobs {
		if i%3 == 2 {
			fill[2] = append(fill[2], fmt.Sprint(i))
		}
		fill[i%3] = append(fill[i%3], fmt.Sprint("job-", i))
	}
	for _, args := range fill {
		_, err := app.Do(t.Context(), args[0], args[1:]...)
		c.check(err)
	}

	addresses := []string{c.StartEdge("a", edge.Options{}).Address, c.StartEdge("b", edge.Options{}).Address}
	for _, n := range c.Nodes {
		addresses = append(addresses, n.Client)
	}
	const calm, outage, rounds = 1500 * time.Millisecond, 5 * time.Second, 3
	began := time.Now()
	isOutage := func() bool { return time.Since(began)%(calm+outage) > calm+200*time.Millisecond }
	l := &ledger{received: map[string]int{}}
	var working sync.WaitGroup
	for worker := range workers {
		random := rand.New(rand.NewPCG(seed, uint64(worker)))
		working.Go(func() {
			for ; time.Since(began) < rounds*(calm+outage); time.Sleep(20 * time.Millisecond) {
				if worker < 2*len(addresses) {
					l.popAt(c, addresses[worker/2], random, isOutage)
					continue
				}
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(random.IntN(2000))*time.Millisecond)
				args := strings.Fields(jobPops[random.IntN(len(jobPops))])
				reply, err := app.Do(ctx, args[0], args[1:]...)
				cancel()
				l.note(textOf(reply), err != nil)
			}
		})
	}
	for range rounds {
		time.Sleep(calm)
		c.Network.Cut(c.Nodes[0].Host, c.Nodes[1].Host)
		c.Network.Cut(c.Nodes[0].Host, c.Nodes[2].Host)
		c.Network.Cut(c.Nodes[1].Host, c.Nodes[2].Host)
		time.Sleep(outage)
		c.Network.Heal()
	}
	working.Wait()
	time.Sleep(10 * time.Second)

	for _, read := range [][]string{{"LRANGE", "list", "0", "-1"}, {"SMEMBERS", "set"}, {"ZRANGE", "sorted", "0", "-1"}} {
		left, err := app.Do(t.Context(), read[0], read[1:]...)
		c.check(err)
		l.note(textOf(left), false)
	}
	log, err := app.Do(t.Context(), "XRANGE", "perch:log", "4", "+")
	c.check(err)
	for i := range jobs {
		job := fmt.Sprint("job-", i)
		if count := l.received[job]; count != 1 {
			t.Errorf("%s came %d times", job, count)
			for _, entry := range log.Elems {
				if text := textOf(entry); slices.Contains(jobName.FindAllString(text, -1), job) {
					t.Logf("%q", text)
				}
			}
		}
	}
	if l.doubts < workers {
		t.Errorf("only %d pops were in doubt", l.doubts)
	}
}

func textOf(reply client.Reply) string {
	text := string(reply.Bytes)
	for _, element := range reply.Elems {
		text += " " + textOf(element)
	}
	return text
}
