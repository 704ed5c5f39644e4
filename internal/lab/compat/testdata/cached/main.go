// Cached has rueidis and valkey-go, with default settings, cache keys at each address while another client changes them.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/redis/rueidis"
	"github.com/redis/rueidis/rueidislock"
	"github.com/valkey-io/valkey-go"
)

var ctx = context.Background()

// A getter returns a key's value, and whether that came from the client's cache.
type getter func(key string) (value string, hit bool)

func must[T any](value T, err error) T {
	if err != nil && !rueidis.IsRedisNil(err) && !valkey.IsValkeyNil(err) {
		log.Fatal(err)
	}
	return value
}

func gettersAt(address string) []getter {
	r := must(rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{address}}))
	v := must(valkey.NewClient(valkey.ClientOption{InitAddress: []string{address}}))
	return []getter{
		func(key string) (string, bool) {
			result := r.DoCache(ctx, r.B().Get().Key(key).Cache(), time.Hour)
			return must(result.ToString()), result.IsCacheHit()
		},
		func(key string) (string, bool) {
			message := must(valkey.MGetCache(v, ctx, time.Hour, []string{key, "other"}))[key]
			return must(message.ToString()), message.IsCacheHit()
		},
	}
}

// awaitCached never returns if an invalidation is lost.
func awaitCached(getters []getter, key, want string) {
	for _, get := range getters {
		for value, hit := get(key); value != want || !hit; value, hit = get(key) {
			time.Sleep(time.Millisecond)
		}
	}
}

// passLock has each address wait for a lock. Only an invalidation tells a waiter that it is free.
func passLock(addresses []string) (turns int) {
	done := make(chan bool)
	for _, address := range addresses {
		locker := must(rueidislock.NewLocker(rueidislock.LockerOption{
			ClientOption: rueidis.ClientOption{InitAddress: []string{address}},

			// By default it gives a write 20 ms, and then waits for a holder that there may never be.
			TryNextAfter: 4 * time.Second,
		}))
		go func() {
			_, unlock, err := locker.WithContext(ctx, "turn")
			time.Sleep(20 * time.Millisecond)
			must(unlock, err)()
			done <- true
		}()
	}
	for range addresses {
		<-done
		turns++
	}
	return turns
}

func main() {
	addresses := os.Args[1:]
	writer := must(rueidis.NewClient(rueidis.ClientOption{InitAddress: addresses[:1]}))
	var getters []getter
	for _, address := range addresses {
		getters = append(getters, gettersAt(address)...)
	}
	const rounds = 20
	for round := range rounds {
		go func() { // The readers race with all but the last of these.
			for range 5 {
				must(writer.Do(ctx, writer.B().Incr().Key("level").Build()).ToInt64())
			}
		}()
		awaitCached(getters, "level", fmt.Sprint(5*(round+1)))
		getters = append(getters[1:], getters[0])
	}
	must(writer.Do(ctx, writer.B().Flushall().Build()).ToString())
	awaitCached(getters, "level", "")
	fmt.Println("clients", len(getters), "rounds", rounds, "turns", passLock(addresses))
}
