// This drives go-redis or rueidis, with default settings. See edge_faults_test.go for what it does.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"
)

const workers = 8

var ctx = context.Background()

// Each of the writes adds 2 to a key, and returns its value.
type operations struct {
	get    func(key string) (int64, error)
	writes []func(key string) (int64, error)
}

func goRedis(address string) operations {
	db := redis.NewClient(&redis.Options{Addr: address})
	twice := func(p redis.Pipeliner, key string) (int64, error) {
		p.Incr(ctx, key)
		last := p.Incr(ctx, key)
		_, err := p.Exec(ctx)
		return last.Val(), err
	}
	return operations{
		get: func(key string) (int64, error) {
			n, err := db.Get(ctx, key).Int64()
			if err == redis.Nil {
				return 0, nil
			}
			return n, err
		},
		writes: []func(string) (int64, error){
			func(key string) (int64, error) { return db.IncrBy(ctx, key, 2).Result() },
			func(key string) (int64, error) { return twice(db.Pipeline(), key) },
			func(key string) (int64, error) { return twice(db.TxPipeline(), key) },
		},
	}
}

func ruei(address string) operations {
	db, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{address}, DisableCache: true})
	if err != nil {
		log.Fatal(err)
	}
	incr := func(key string) rueidis.Completed { return db.B().Incr().Key(key).Build() }
	return operations{
		get: func(key string) (int64, error) {
			n, err := db.Do(ctx, db.B().Get().Key(key).Build()).AsInt64()
			if rueidis.IsRedisNil(err) {
				return 0, nil
			}
			return n, err
		},
		writes: []func(string) (int64, error){
			func(key string) (int64, error) {
				return db.Do(ctx, db.B().Incrby().Key(key).Increment(2).Build()).AsInt64()
			},
			func(key string) (int64, error) { return db.DoMulti(ctx, incr(key), incr(key))[1].AsInt64() },
			func(key string) (int64, error) {
				values, err := db.DoMulti(ctx, db.B().Multi().Build(), incr(key), incr(key), db.B().Exec().Build())[3].AsIntSlice()
				if err != nil {
					return 0, err
				}
				return values[1], nil
			},
		},
	}
}

func report(kind string, do func() error) error {
	began, outcome := time.Now(), "ok"
	err := do()
	if err != nil {
		outcome = strconv.Quote(err.Error())
	}
	fmt.Println(kind, 0, began.UnixMicro(), time.Since(began).Microseconds(), outcome)
	return err
}

type counter struct {
	key          string
	acknowledged atomic.Int64
}

func main() {
	var job struct {
		Client, Prefix, Ping string
		Resting              int
	}
	if err := json.Unmarshal([]byte(os.Args[1]), &job); err != nil {
		log.Fatal(err)
	}
	open := map[string]func(string) operations{"go-redis": goRedis, "rueidis": ruei}[job.Client]
	shared, quiet, third := open(job.Ping), open(job.Ping), open(job.Ping)
	fmt.Println("ready")

	var stopped atomic.Bool
	var running sync.WaitGroup
	counters := make([]atomic.Pointer[counter], workers+job.Resting)
	renew := func(i int) { counters[i].Store(&counter{key: fmt.Sprint(job.Prefix, rand.Uint64())}) }
	read := func(client operations, i int) error {
		c := counters[i].Load()
		least := c.acknowledged.Load()
		n, err := client.get(c.key)
		if err == nil && n < least {
			return errors.New("wrong: stale")
		}
		return err
	}
	write := func(i int) error {
		c := counters[i].Load()
		n, err := shared.writes[i%3](c.key)
		if want := c.acknowledged.Load() + 2; err == nil && n != want {
			return fmt.Errorf("wrong: %d, not %d", n, want)
		}
		if err == nil {
			c.acknowledged.Store(n)
		}
		return err
	}
	for i := range counters {
		renew(i)
	}
	for i := range workers {
		running.Go(func() {
			for !stopped.Load() {
				if report("write", func() error { return write(i) }) != nil {
					renew(i)
				}
				_ = report("read", func() error { return read(shared, rand.N(workers)) })
			}
		})
	}
	running.Go(func() {
		for job.Resting > 0 && !stopped.Load() {
			i := workers + rand.N(job.Resting)
			if report("write", func() error { return write(i) }) != nil {
				renew(i)
			}
			_ = report("cached", func() error { return read(third, i) })
		}
	})
	for range min(job.Resting, 4) {
		running.Go(func() {
			for ; !stopped.Load(); time.Sleep(5 * time.Millisecond) {
				_ = report("cached", func() error { return read(third, workers+rand.N(job.Resting)) })
			}
		})
	}
	running.Go(func() {
		for ; !stopped.Load(); time.Sleep(2 * time.Millisecond) {
			_ = report("quiet", func() error { _, err := quiet.get("quiet"); return err })
		}
	})
	_, _ = io.Copy(io.Discard, os.Stdin)
	stopped.Store(true)
	running.Wait()
}
