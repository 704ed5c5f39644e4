// Kestrel shows a game backend's three uses of Perch, through an ordinary Redis client:
// entitlements, bans and match routing. It writes in one region and reads in another.
//
//	perch dev
//	go run ./examples/kestrel
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log"
	"time"

	"github.com/redis/go-redis/v9"
)

var errTooPoor = errors.New("not enough coins")

func main() {
	hereAddress := flag.String("here", "127.0.0.1:6401", "a node in the region that writes")
	thereAddress := flag.String("there", "127.0.0.1:6403", "a node in the region that reads")
	flag.Parse()
	// By default go-redis resends a write whose connection broke, which could count twice.
	here := redis.NewClient(&redis.Options{Addr: *hereAddress, MaxRetries: -1})
	there := redis.NewClient(&redis.Options{Addr: *thereAddress, MaxRetries: -1})

	player := rand.Text()[:8]
	for _, use := range []func(ctx context.Context, here, there *redis.Client, player string) error{entitlements, bans, matchRouting} {
		if err := use(context.Background(), here, there, player); err != nil {
			log.Fatal(err)
		}
	}
}

// A purchase is seen in every region the moment that it is acknowledged.
func entitlements(ctx context.Context, here, there *redis.Client, player string) error {
	// Under ONCE, a payment that is reported twice is credited once.
	for range 2 {
		if err := here.Do(ctx, "ONCE", "receipt-"+player, "INCRBY", "coins:"+player, 100).Err(); err != nil {
			return err
		}
	}
	for _, item := range []string{"sword", "shield"} {
		if err := buy(ctx, here, player, item, 60); errors.Is(err, errTooPoor) {
			fmt.Printf("no %s: %v\n", item, err)
		} else if err != nil {
			return err
		}
	}
	// A transaction of reads sees one instant, and does not leave its region.
	read := there.TxPipeline()
	coins, items := read.Get(ctx, "coins:"+player), read.SMembers(ctx, "items:"+player)
	if _, err := read.Exec(ctx); err != nil {
		return err
	}
	fmt.Printf("the other region sees %s coins and the items %v\n", coins.Val(), items.Val())
	return nil
}

// buy pays and grants in one step, unless the balance has changed since it was checked.
func buy(ctx context.Context, db *redis.Client, player, item string, price int64) error {
	for {
		err := watching(ctx, db, func(tx *redis.Tx) error {
			coins, err := tx.Get(ctx, "coins:"+player).Int64()
			if err != nil && !errors.Is(err, redis.Nil) {
				return err
			}
			if coins < price {
				return errTooPoor
			}
			_, err = tx.TxPipelined(ctx, func(p redis.Pipeliner) error {
				p.DecrBy(ctx, "coins:"+player, price)
				p.SAdd(ctx, "items:"+player, item)
				return nil
			})
			return err
		}, "coins:"+player)
		if !errors.Is(err, redis.TxFailedErr) {
			return err
		}
	}
}

// watching is db.Watch, but it also ends a WATCH that was refused. go-redis would return that connection
// to its pool as it is, and the next transaction on it would fail as if it had met a conflict.
func watching(ctx context.Context, db *redis.Client, fn func(*redis.Tx) error, keys ...string) error {
	return db.Watch(ctx, func(tx *redis.Tx) error {
		if err := tx.Watch(ctx, keys...).Err(); err != nil {
			if _, refused := errors.AsType[redis.Error](err); refused { // Any other error ends the connection, or sent nothing.
				tx.Unwatch(context.WithoutCancel(ctx))
			}
			return err
		}
		return fn(tx)
	})
}

// A ban starts and ends everywhere at once, whatever a reader's clock says.
func bans(ctx context.Context, here, there *redis.Client, player string) error {
	const length = 2 * time.Second
	start := time.Now()
	if err := here.Set(ctx, "ban:"+player, "cheating", length).Err(); err != nil {
		return err
	}
	for ; ; time.Sleep(10 * time.Millisecond) {
		banned, err := there.Exists(ctx, "ban:"+player).Result()
		if err != nil {
			return err
		}
		if banned == 0 {
			fmt.Printf("a ban of %v ended in the other region after %v\n", length, time.Since(start).Round(time.Millisecond))
			return nil
		}
	}
}

// A match has one server, however many claim it.
func matchRouting(ctx context.Context, here, there *redis.Client, player string) error {
	match := "match:" + player
	first, err1 := here.SetNX(ctx, match, "server-1", time.Hour).Result()
	second, err2 := there.SetNX(ctx, match, "server-2", time.Hour).Result()
	// IFEQ moves the match only if it is still where the mover thinks it is.
	err3 := there.Do(ctx, "SET", match, "server-3", "IFEQ", "server-1", "KEEPTTL").Err()
	server, err4 := here.Get(ctx, match).Result()
	if err := errors.Join(err1, err2, err3, err4); err != nil {
		return err
	}
	fmt.Printf("the claims gave %v and %v, and the match has moved to %s\n", first, second, server)
	return nil
}
