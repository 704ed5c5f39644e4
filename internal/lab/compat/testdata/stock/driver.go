// This drives go-redis or rueidis. See stock_driver_test.go for what a driver does.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"
)

var (
	ctx = context.Background()

	region, user, password string
	sentinels              []string
	tlsConfig              *tls.Config
)

// tail is the key of a pipeline's last write.
const tail = "tail"

type operations struct {
	get   func(key string) (string, error)
	incr  func(key string) error
	pipe  func(key string) error // an increment, and then another write
	multi func(a, b string) error
	mget  func(a, b string) (string, error)
	ping  func() error
}

func goRedis(pingAddress string) operations {
	// PAGE go-redis
	return operationsOf(writer, reader, reading, pingAddress)
}

func operationsOf(writer, reader *redis.Client, reading func(func() error) error, pingAddress string) operations {
	own := redis.NewClient(&redis.Options{Addr: pingAddress, Username: user, Password: password, TLSConfig: tlsConfig})
	return operations{
		get: func(key string) (string, error) {
			var value string
			var last error
			err := reading(func() error {
				if last == io.EOF {
					fmt.Println("resent 0", time.Now().UnixMicro(), "0 ok")
				}
				value, last = reader.Get(ctx, key).Result()
				return last
			})
			if err == redis.Nil {
				err = nil
			}
			return value, err
		},
		incr: func(key string) error { return writer.Incr(ctx, key).Err() },
		pipe: func(key string) error {
			p := writer.Pipeline()
			p.Incr(ctx, key)
			p.Set(ctx, tail, 1, 0)
			_, err := p.Exec(ctx)
			return err
		},
		multi: func(a, b string) error {
			p := writer.TxPipeline()
			p.Incr(ctx, a)
			p.IncrBy(ctx, b, 2)
			_, err := p.Exec(ctx)
			return err
		},
		mget: func(a, b string) (string, error) {
			values, err := reader.MGet(ctx, a, b).Result()
			return fmt.Sprint(values), err
		},
		ping: func() error { return own.Ping(ctx).Err() },
	}
}

func ruei(pingAddress string) operations {
	// PAGE rueidis
	must(err)
	own, err := rueidis.NewClient(rueidis.ClientOption{
		InitAddress: []string{pingAddress}, Username: user, Password: password, TLSConfig: tlsConfig,
		DisableCache: true, AlwaysPipelining: true,
	})
	must(err)
	return operations{
		get: func(key string) (string, error) {
			value, err := client.Do(ctx, client.B().Get().Key(key).Build()).ToString()
			if rueidis.IsRedisNil(err) {
				err = nil
			}
			return value, err
		},
		incr: func(key string) error { return client.Do(ctx, client.B().Incr().Key(key).Build()).Error() },
		pipe: func(key string) error {
			results := client.DoMulti(ctx, client.B().Incr().Key(key).Build(), client.B().Set().Key(tail).Value("1").Build())
			return errors.Join(results[0].Error(), results[1].Error())
		},
		multi: func(a, b string) (err error) {
			for _, result := range client.DoMulti(ctx, client.B().Multi().Build(), client.B().Incr().Key(a).Build(),
				client.B().Incrby().Key(b).Increment(2).Build(), client.B().Exec().Build()) {
				err = errors.Join(err, result.Error())
			}
			return err
		},
		mget: func(a, b string) (string, error) {
			values, err := client.Do(ctx, client.B().Mget().Key(a, b).Build()).AsStrSlice()
			return fmt.Sprint(values), err
		},
		ping: func() error { return own.Do(ctx, own.B().Ping().Build()).Error() },
	}
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	var job struct {
		Client, Prefix, Region, User, Password, CA, Ping string
		Sentinels                                        []string
		Rate, Recent                                     int
		Pings, Defaults                                  bool
	}
	must(json.Unmarshal([]byte(os.Args[1]), &job))
	region, user, password, sentinels = job.Region, job.User, job.Password, job.Sentinels
	if job.CA != "" {
		text, err := os.ReadFile(job.CA)
		must(err)
		tlsConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		tlsConfig.RootCAs.AppendCertsFromPEM(text)
	}
	ops := map[string]func(string) operations{
		"go-redis": goRedis, "rueidis": ruei, "go-redis-8": goRedis8, "go-redis-lossy": lossyGoRedis,
		"go-redis-plain": plainGoRedis, "go-redis-8-plain": plainGoRedis8,
	}[job.Client](job.Ping)
	must(ops.multi(job.Prefix+"a", job.Prefix+"b"))
	both, err := ops.mget(job.Prefix+"a", job.Prefix+"b")
	must(err)
	fmt.Println("ready", both)

	stop := make(chan struct{})
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		close(stop)
	}()
	var running sync.WaitGroup
	var acknowledged sync.Map
	issue := func(kind string, n int, do func(key string) error) {
		began := time.Now()
		running.Go(func() {
			outcome := "ok"
			if err := do(job.Prefix + strconv.Itoa(n)); err != nil {
				outcome = strconv.Quote(err.Error())
			}
			fmt.Println(kind, n, began.UnixMicro(), time.Since(began).Microseconds(), outcome)
		})
	}
	var writes atomic.Int64
	write := func(key string) error {
		send := ops.incr
		if job.Defaults && writes.Add(1)%2 == 0 {
			send = ops.pipe
		}
		err := send(key)
		if err == nil {
			acknowledged.Store(key, true)
		}
		return err
	}
	read := func(key string) error {
		_, written := acknowledged.Load(key)
		value, err := ops.get(key)
		if err == nil && written && value == "" {
			return errors.New("stale")
		}
		return err
	}
	for i, zero := 0, time.Now(); ; i++ {
		select {
		case <-stop:
			running.Wait()
			return
		case <-time.After(time.Until(zero.Add(time.Duration(i) * time.Second / time.Duration(job.Rate)))):
		}
		if i%11 == 0 {
			issue("write", i/11, write)
			continue
		}
		if job.Pings && i%2 == 0 {
			issue("ping", 0, func(string) error { return ops.ping() })
		}
		issue("read", i/11-rand.N(job.Recent), read)
	}
}
