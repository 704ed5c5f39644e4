// Scripted uses redsync, redis_rate and asynq as their own documentation does, at each of the given addresses.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-redis/redis_rate/v10"
	"github.com/go-redsync/redsync/v4"
	"github.com/go-redsync/redsync/v4/redis/goredis/v9"
	"github.com/redis/go-redis/v9"
)

const workers = 6

func main() {
	var clients []*redis.Client
	for _, address := range os.Args[1:] {
		clients = append(clients, redis.NewClient(&redis.Options{Addr: address}))
	}
	fmt.Println("counted", countUnderLock(clients), "allowed", exhaustLimit(clients))
	runTasks(os.Args[1:])
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func together(clients []*redis.Client, work func(*redis.Client)) {
	var group sync.WaitGroup
	for i := range workers {
		group.Go(func() { work(clients[i%len(clients)]) })
	}
	group.Wait()
}

// countUnderLock reads and then writes, which loses counts unless the lock holds.
func countUnderLock(clients []*redis.Client) string {
	ctx := context.Background()
	check(clients[0].Set(ctx, "count", 0, 0).Err())
	together(clients, func(client *redis.Client) {
		lock := redsync.New(goredis.NewPool(client)).NewMutex("lock",
			redsync.WithExpiry(5*time.Minute), redsync.WithTries(100_000), redsync.WithRetryDelay(5*time.Millisecond))
		for range 3 {
			check(lock.Lock())
			count, err := client.Get(ctx, "count").Int()
			check(err)
			check(client.Set(ctx, "count", count+1, 0).Err())
			for _, step := range []func() (bool, error){lock.Extend, lock.Unlock} {
				if held, err := step(); !held {
					log.Fatal("the lock was lost: ", err)
				}
			}
		}
	})
	return clients[0].Get(ctx, "count").Val()
}

func exhaustLimit(clients []*redis.Client) int64 {
	var allowed atomic.Int64
	together(clients, func(client *redis.Client) {
		limiter := redis_rate.NewLimiter(client)
		for range 5 {
			result, err := limiter.Allow(context.Background(), "player", redis_rate.Limit{Rate: 1, Period: time.Hour, Burst: 10})
			check(err)
			allowed.Add(int64(result.Allowed))
		}
	})
	return allowed.Load()
}
