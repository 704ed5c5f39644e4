// Pool reads random keys through go-redis's pool, as fast as they are answered. See caches.sh.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
)

func main() {
	address := flag.String("server", "127.0.0.1:6379", "the `address` of a node or an edge")
	callers := flag.Int("callers", 100, "how many goroutines read")
	reads := flag.Int("reads", 1_000_000, "how many reads they make in all")
	keys := flag.Int("keys", 10_000, "how many keys they choose from")
	flag.Parse()
	c := redis.NewClient(&redis.Options{Addr: *address})
	began := time.Now()
	var running sync.WaitGroup
	for range *callers {
		running.Go(func() {
			for range *reads / *callers {
				key := fmt.Sprintf("key:%012d", rand.N(*keys)) // as redis-benchmark names them
				if err := c.Get(context.Background(), key).Err(); err != nil && !errors.Is(err, redis.Nil) {
					log.Fatal(err)
				}
			}
		})
	}
	running.Wait()
	fmt.Printf("reads_per_s=%.0f ", float64(*reads)/time.Since(began).Seconds())
}
