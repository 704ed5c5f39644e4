// These are the Go clients that docs/sentinel.md has no settings for. All keep their default retries.
package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	redis8 "github.com/go-redis/redis/v8"
	"github.com/redis/go-redis/v9"
)

func readOnce(read func() error) error { return read() }

func plainGoRedis(address string) operations {
	client := redis.NewClient(&redis.Options{Addr: address})
	return operationsOf(client, client, readOnce, address)
}

func goRedis8(string) operations {
	return operationsOf8(redis8.NewFailoverClient(&redis8.FailoverOptions{MasterName: region, SentinelAddrs: sentinels}))
}

func plainGoRedis8(address string) operations {
	return operationsOf8(redis8.NewClient(&redis8.Options{Addr: address}))
}

func operationsOf8(client *redis8.Client) operations {
	return operations{
		get: func(key string) (string, error) {
			value, err := client.Get(ctx, key).Result()
			if err == redis8.Nil {
				err = nil
			}
			return value, err
		},
		incr: func(key string) error { return client.Incr(ctx, key).Err() },
		pipe: func(key string) error {
			p := client.Pipeline()
			p.Incr(ctx, key)
			p.Set(ctx, tail, 1, 0)
			_, err := p.Exec(ctx)
			return err
		},
		multi: func(a, b string) error {
			p := client.TxPipeline()
			p.Incr(ctx, a)
			p.IncrBy(ctx, b, 2)
			_, err := p.Exec(ctx)
			return err
		},
		mget: func(a, b string) (string, error) {
			values, err := client.MGet(ctx, a, b).Result()
			return fmt.Sprint(values), err
		},
	}
}

// lossyGoRedis is on a network that loses packets, some of them again and again.
func lossyGoRedis(address string) operations {
	client := redis.NewFailoverClient(&redis.FailoverOptions{
		MasterName: region, SentinelAddrs: sentinels,
		Dialer: func(ctx context.Context, network, address string) (net.Conn, error) {
			socket, err := new(net.Dialer).DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			if slices.Contains(sentinels, address) {
				return lateAnswers{socket}, nil
			}
			return lateTails{socket}, nil
		},
	})
	return operationsOf(client, client, readOnce, address)
}

// lateAnswers delays one in five of a sentinel's answers and events.
type lateAnswers struct{ net.Conn }

func (c lateAnswers) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if rand.N(5) == 0 {
		time.Sleep(210 * time.Millisecond)
	}
	return n, err
}

// lateTails delays the last command of each pipeline.
type lateTails struct{ net.Conn }

func (c lateTails) Write(p []byte) (int, error) {
	cut := bytes.Index(p, []byte("*3\r\n$3\r\nset\r\n$4\r\n"+tail))
	if cut <= 0 {
		return c.Conn.Write(p)
	}
	if n, err := c.Conn.Write(p[:cut]); err != nil {
		return n, err
	}
	stalls := []time.Duration{620 * time.Millisecond, 1440 * time.Millisecond} // It is lost twice, or three times.
	time.Sleep(stalls[rand.N(len(stalls))])
	n, err := c.Conn.Write(p[cut:])
	return cut + n, err
}
