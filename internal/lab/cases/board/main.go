// Board loads a leaderboard, and then updates scores and reads ranks in every region, open loop. See leaderboard.sh.
//
// Each update adds to a player's score. A read must show at least the updates that were acknowledged before it, and at most
// those that were sent. At the end every score is checked, and some ranks.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/sys/config"
)

const (
	key    = "board"
	points = 99_991 // for each update
)

// A board has each player's updates. Its first score is its number.
type board struct {
	sent, acknowledged []atomic.Int64
	open               sync.WaitGroup
}

func name(player int) string { return "player:" + strconv.Itoa(player) }

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	file := flag.String("config", "", "the cluster `file`")
	players := flag.Int("keys", 1_000_000, "how many players there are")
	reads := flag.Float64("reads", 25_000, "ranks to read each second, in all regions together")
	writes := flag.Float64("writes", 25_000, "scores to update each second")
	warmUp := flag.Duration("warm-up", 5*time.Second, "how long to run before measuring")
	duration := flag.Duration("duration", 15*time.Second, "how long to measure")
	flag.Parse()
	nodes := must(config.Load(*file)).Nodes
	var clients []*client.Client
	for _, node := range nodes {
		clients = append(clients, must(client.New(context.Background(), client.Options{Addrs: []string{node.Client}, Timeout: time.Minute, DisableDiscovery: true})))
	}
	b := &board{sent: make([]atomic.Int64, *players), acknowledged: make([]atomic.Int64, *players)}
	began := time.Now()
	b.load(clients[0])
	log.SetFlags(0)
	log.Print("loaded in ", time.Since(began))
	fmt.Println("loaded", *players, "players in", time.Since(began).Round(time.Second))

	var flows []*flow
	for i, c := range clients {
		share := 1 / float64(len(clients))
		flows = append(flows,
			&flow{name: nodes[i].Name + " update", client: c, rate: *writes * share, next: b.update},
			&flow{name: nodes[i].Name + " rank", client: c, rate: *reads * share, next: b.rank},
			&flow{name: nodes[i].Name + " ping", client: c, rate: 1000, next: ping})
	}
	start := time.Now()
	for _, f := range flows {
		b.open.Go(func() { f.run(&b.open, start, *warmUp, *duration) })
	}
	b.open.Wait()
	for _, f := range flows {
		f.report(*duration)
	}
	for i, c := range clients {
		info := must(c.Info(context.Background()))
		fmt.Println(nodes[i].Name, "reads: local", info["perch_reads_local"], "held", info["perch_reads_held"], "forwarded", info["perch_reads_forwarded"])
	}
	b.check(clients[len(clients)-1])
}

func (b *board) load(c *client.Client) {
	const batch = 1000
	var loaders errgroup.Group
	loaders.SetLimit(16)
	for first := 0; first < len(b.sent); first += batch {
		loaders.Go(func() error {
			cmd := new(client.Command).Reset("ZADD").AddString(key)
			for player := first; player < min(first+batch, len(b.sent)); player++ {
				cmd.AddString(strconv.Itoa(player)).AddString(name(player))
			}
			_, err := c.Run(context.Background(), cmd)
			return err
		})
	}
	must(0, loaders.Wait())
}

// A judge reports whether a reply is right.
type judge func(client.Reply) bool

func (b *board) judgeScore(player int, least int64, text []byte) bool {
	gain, _ := strconv.ParseInt(string(text), 10, 64)
	gain -= int64(player)
	return gain%points == 0 && gain/points >= least && gain/points <= b.sent[player].Load()
}

func (b *board) update(cmd *client.Command) judge {
	player := rand.IntN(len(b.sent))
	least := b.acknowledged[player].Load() + 1
	b.sent[player].Add(1)
	cmd.Reset("ZINCRBY").AddString(key).AddString(strconv.Itoa(points)).AddString(name(player))
	return func(r client.Reply) bool {
		b.acknowledged[player].Add(1)
		return b.judgeScore(player, least, r.Bytes)
	}
}

func (b *board) rank(cmd *client.Command) judge {
	player := rand.IntN(len(b.sent))
	least := b.acknowledged[player].Load()
	cmd.Reset("ZREVRANK").AddString(key).AddString(name(player)).AddString("WITHSCORE")
	return func(r client.Reply) bool { return len(r.Elems) == 2 && b.judgeScore(player, least, r.Elems[1].Bytes) }
}

func ping(cmd *client.Command) judge {
	cmd.Reset("PING")
	return func(r client.Reply) bool { return string(r.Bytes) == "PONG" }
}

// check reads the whole board back, in order.
func (b *board) check(c *client.Client) {
	const page = 10_000
	score := func(player int) int { return player + points*int(b.acknowledged[player].Load()) }
	ranked := rand.Perm(len(b.sent))
	slices.SortFunc(ranked, func(x, y int) int {
		if score(x) != score(y) {
			return score(x) - score(y)
		}
		return cmp.Compare(name(x), name(y))
	})
	for first := 0; first < len(ranked); first += page {
		got := must(c.Do(context.Background(), "ZRANGE", key, strconv.Itoa(first), strconv.Itoa(first+page-1), "WITHSCORES")).Elems
		rank := must(c.Do(context.Background(), "ZRANK", key, name(ranked[first]))).Int
		for i, player := range ranked[first:min(first+page, len(ranked))] {
			if int(rank) != first || string(got[2*i].Bytes) != name(player) || string(got[2*i+1].Bytes) != strconv.Itoa(score(player)) {
				log.Fatalf("wrong answer: rank %d has %s with %s, and not %s with %d", first+i, got[2*i].Bytes, got[2*i+1].Bytes, name(player), score(player))
			}
		}
	}
	fmt.Println("every score and its place are right")
}

// A flow sends one kind of command to one node at a steady rate.
type flow struct {
	name   string
	client *client.Client
	rate   float64
	next   func(*client.Command) judge

	mu        sync.Mutex
	latencies *hdrhistogram.Histogram // in microseconds, from when a command was due
}

type handler func(client.Reply, error)

func (h handler) Handle(r client.Reply, err error) { h(r, err) }

func (f *flow) run(open *sync.WaitGroup, start time.Time, warmUp, duration time.Duration) {
	f.latencies = hdrhistogram.New(1, time.Hour.Microseconds(), 3)
	var cmd client.Command
	for sent := 0.0; sent < f.rate*(warmUp+duration).Seconds(); sent++ {
		due := time.Duration(sent / f.rate * float64(time.Second))
		if early := due - time.Since(start); early > 0 {
			f.client.Flush()
			time.Sleep(early)
		}
		isRight := f.next(&cmd)
		open.Add(1)
		f.client.Queue(context.Background(), &cmd, handler(func(r client.Reply, err error) {
			defer open.Done()
			if !isRight(must(r, err)) {
				log.Fatalf("wrong answer: %s got %q", f.name, r.Raw)
			}
			f.mu.Lock()
			defer f.mu.Unlock()
			if due >= warmUp {
				must(0, f.latencies.RecordValue((time.Since(start) - due).Microseconds()))
			}
		}))
	}
	f.client.Flush()
}

func (f *flow) report(duration time.Duration) {
	at := func(percent float64) float64 { return float64(f.latencies.ValueAtPercentile(percent)) / 1000 }
	fmt.Printf("%-13s %6.0f/s  p50 %.1f  p99 %.1f  p99.9 %.1f ms\n", f.name, float64(f.latencies.TotalCount())/duration.Seconds(), at(50), at(99), at(99.9))
}
