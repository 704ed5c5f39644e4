// Flock runs many caching Go clients against one node, to show what their sub-leases cost it. See caches.sh.
//
// Each reads a key of its own, just often enough for its cache to pay. Every few seconds it prints their share of hits.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"time"

	"github.com/perchdb/perch/client"
)

const (
	// Each client reads so often at each step, or 200 times a second.
	readsPerStep = 20
	step         = 100 * time.Millisecond

	// Clients start within this time. Each begins with misses, which cost more than its sub-leases will.
	rampTime = 4 * time.Second

	reportInterval = 5 * time.Second
)

func main() {
	address := flag.String("node", "127.0.0.1:6401", "the node's client `address`")
	count := flag.Int("clients", 1000, "how many clients to run")
	flag.Parse()
	ctx := context.Background()
	memory := client.NewCache(4 << 20)
	var clients []*client.Client
	for i := range *count {
		c, err := client.New(ctx, client.Options{Addrs: []string{*address}, Cache: memory, DisableHedging: true, DisableDiscovery: true})
		if err != nil {
			log.Fatalf("client %d: %v", i, err)
		}
		clients = append(clients, c)
	}
	for i, c := range clients {
		time.AfterFunc(rand.N(rampTime), func() { read(ctx, c, fmt.Sprint("flock:", i)) })
	}
	var before client.CacheStats
	for range time.Tick(reportInterval) {
		var now client.CacheStats
		for _, c := range clients {
			s := c.CacheStats()
			now.Hits += s.Hits
			now.Misses += s.Misses
		}
		hits, misses := now.Hits-before.Hits, now.Misses-before.Misses
		fmt.Printf("flock_hits_percent=%.2f\n", 100*float64(hits)/float64(max(hits+misses, 1)))
		before = now
	}
}

func read(ctx context.Context, c *client.Client, key string) {
	for range time.Tick(step) {
		for range readsPerStep {
			if _, _, err := c.Get(ctx, key); err != nil {
				log.Print(err)
			}
		}
	}
}
