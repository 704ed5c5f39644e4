package main

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strconv"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/lab/wan"
	"github.com/perchdb/perch/internal/sys/config"
)

// A redisServer is the command line of a server that speaks Redis's protocol, less its address.
type redisServer []string

var (
	// valkey saves nothing.
	valkey = redisServer{"valkey-server", "--save", ""}

	// durableValkey syncs before it answers a write, as Perch and etcd do.
	durableValkey = append(valkey, "--appendonly", "yes", "--appendfsync", "always", "--auto-aof-rewrite-percentage", "0")

	// kvrocks does not sync, which is its default. With a sync for each write it took 3,000 a second.
	// It refuses SET IFEQ, so without a gateway a tenth of the workload's writes fail.
	kvrocks = redisServer{"kvrocks", "--dir", "data", "--workers", "4"}
)

func (r redisServer) spawn(ctx context.Context, h *host) (sys *system, address string, err error) {
	if address, err = freeAddress(); err != nil {
		return nil, "", err
	}
	_, port, _ := net.SplitHostPort(address)
	sys = &system{cluster: &config.Cluster{Name: "redis"}, readers: redisReaders(address), writer: redisWriter(address)}
	sys.pid, err = h.spawn(ctx, "server", nil, slices.Concat(r, []string{"--bind", "127.0.0.1", "--port", port})...)
	return sys, address, err
}

// startCentral runs one primary in the central region, which is the only way in which such a
// server gives no stale answers. It has no replica, so it does less for a write than the
// others, and survives no failure.
func (r redisServer) startCentral(ctx context.Context, s *setting, h *host) (*system, error) {
	sys, address, err := r.spawn(ctx, h)
	if err != nil {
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

// redisReaders use Valkey's own benchmark, on all servers alike.
func redisReaders(address string) []driver {
	const key = peakPrefix + "__rand_int__"
	return []driver{
		redisDriver("1 a packet", address, 200, 1, "GET", key),
		redisDriver("16 a packet", address, 200, 16, "GET", key),
	}
}

func redisWriter(address string) driver {
	return redisDriver("writes", address, 16, 250, "SET", writtenPrefix+"__rand_int__", peakValue)
}

func redisDriver(name, address string, connections, perPacket int, command ...string) driver {
	host, port, _ := net.SplitHostPort(address)
	flags := []string{"-h", host, "-p", port, "-q", "--threads", "8", "-c", strconv.Itoa(connections), "-P", strconv.Itoa(perPacket)}
	return driver{name, func(ctx context.Context, keys uint64, d time.Duration) (done int64, err error) {
		// It is given a number of requests, so that their count is exact. A short run finds the rate.
		start, count := time.Now(), int64(20*connections*perPacket)
		for time.Since(start) < d*3/4 {
			size := []string{"-n", fmt.Sprint(count), "-r", fmt.Sprint(keys)}
			if out, err := exec.CommandContext(ctx, "valkey-benchmark", slices.Concat(flags, size, command)...).CombinedOutput(); err != nil {
				return 0, fmt.Errorf("valkey-benchmark: %w: %s", err, out)
			}
			done += count
			count = int64(float64(done) / time.Since(start).Seconds() * (d - time.Since(start)).Seconds())
		}
		return done, nil
	}}
}
