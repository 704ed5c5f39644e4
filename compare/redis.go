package main

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"strconv"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/lab/wan"
	"github.com/perchdb/perch/internal/sys/config"
)

// startRedis runs one primary in the central region, which is the only way in which
// Redis gives no stale answers. It saves nothing and has no replica, so it does less
// for a write than the others, and survives no failure.
func startRedis(ctx context.Context, s *setting, h *host) (*system, error) {
	address, err := freeAddress()
	if err != nil {
		return nil, err
	}
	_, port, _ := net.SplitHostPort(address)
	sys := &system{cluster: &config.Cluster{Name: "redis"}, readers: redisReaders(address)}
	if sys.pid, err = h.spawn(ctx, "redis", nil, "redis-server", "--bind", "127.0.0.1", "--port", port, "--save", ""); err != nil {
		return nil, err
	}
	for _, region := range s.geography.Regions {
		distant, err := wan.Distant(ctx, s.geography, region, central(s.geography), address)
		if err != nil {
			return nil, err
		}
		// A connection carries one request at a time, and none should have to be dialled.
		conns := 64 + int(s.load.Reads*s.geography.RoundTrip(region, central(s.geography)).Seconds())/len(s.geography.Regions)
		if err := addRedisGateway(ctx, sys.cluster, region, distant, conns); err != nil {
			return nil, err
		}
	}
	return sys, nil
}

func addRedisGateway(ctx context.Context, cluster *config.Cluster, region, address string, conns int) error {
	c := redis.NewClient(&redis.Options{Addr: address, PoolSize: conns, PoolFIFO: true, MaxRetries: -1, DisableIdentity: true, ReadTimeout: time.Minute})
	context.AfterFunc(ctx, func() { _ = c.Close() })
	if err := await(ctx, func(ctx context.Context) error { return fillPool(ctx, c, conns) }); err != nil {
		return err
	}
	return addGateway(ctx, cluster, region, redisStore{c})
}

// fillPool has all connections in use at once, by blocking on a list that stays empty.
func fillPool(ctx context.Context, c *redis.Client, conns int) (err error) {
	errs := make(chan error)
	for range conns {
		go func() { errs <- c.Do(ctx, "BLPOP", "nothing", "0.2").Err() }()
	}
	for range conns {
		if failure := <-errs; failure != redis.Nil {
			err = failure
		}
	}
	return err
}

type redisStore struct{ *redis.Client }

func (s redisStore) get(ctx context.Context, keys []string) ([][]byte, error) {
	found, err := s.MGet(ctx, keys...).Result()
	values := make([][]byte, len(found))
	for i, value := range found {
		if text, ok := value.(string); ok {
			values[i] = []byte(text)
		}
	}
	return values, err
}

func (s redisStore) set(ctx context.Context, pairs []string) error { return s.MSet(ctx, pairs).Err() }

func (s redisStore) swap(ctx context.Context, key, value, expected string) (bool, error) {
	const script = `if redis.call("GET", KEYS[1]) ~= ARGV[2] then return 0 end redis.call("SET", KEYS[1], ARGV[1]) return 1`
	return s.Eval(ctx, script, []string{key}, value, expected).Bool()
}

func (s redisStore) remove(ctx context.Context, keys []string) error {
	return s.Del(ctx, keys...).Err()
}

// redisReaders use Redis's own benchmark, on Redis and Perch alike.
func redisReaders(address string) (readers []reader) {
	for _, perPacket := range []int{1, 16} {
		readers = append(readers, reader{fmt.Sprint(perPacket, " a packet"), func(ctx context.Context, keys uint64, d time.Duration) (reads int64, err error) {
			// It takes a number of requests and not a time, so a short run gives the rate.
			start, count := time.Now(), int64(20_000*perPacket)
			for err == nil && time.Since(start) < d*3/4 {
				err = redisBenchmark(ctx, address, keys, perPacket, count)
				reads += count
				count = int64(float64(reads) / time.Since(start).Seconds() * (d - time.Since(start)).Seconds())
			}
			return reads, err
		}})
	}
	return readers
}

func redisBenchmark(ctx context.Context, address string, keys uint64, perPacket int, count int64) error {
	host, port, _ := net.SplitHostPort(address)
	out, err := exec.CommandContext(ctx, "redis-benchmark", "-h", host, "-p", port, "-q", "-c", "200", "--threads", "8",
		"-P", strconv.Itoa(perPacket), "-n", fmt.Sprint(count), "-r", fmt.Sprint(keys), "GET", peakPrefix+"__rand_int__").CombinedOutput()
	if err != nil {
		return fmt.Errorf("redis-benchmark: %w: %s", err, out)
	}
	return nil
}
