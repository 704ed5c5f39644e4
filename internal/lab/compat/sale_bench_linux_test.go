package compat

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"
)

var buyersFlag = flag.Int("buyers", 2500, "how many come each second in BenchmarkSale, in all regions together")

// sellOne returns the number of the item that it sold, or 0 if none is left.
var sellOne = redis.NewScript(`
	if redis.call('GET', KEYS[1]) == '0' then return 0 end
	return redis.call('DECR', KEYS[1]) + 1`)

// BenchmarkSale sells one limited item in all regions at once. Buyers come for ten seconds, and the stock lasts
// for nine. Each item must be sold exactly once. Run it with -benchtime 1x.
func BenchmarkSale(b *testing.B) {
	var shops []*redis.Client
	for _, address := range benchmarkAddresses(b) {
		shop := redis.NewClient(&redis.Options{Addr: address, PoolSize: *buyersFlag})
		b.Cleanup(func() { check(b, shop.Close()) })
		shops = append(shops, shop)
	}
	perSecond := *buyersFlag
	buyers, stock := 10*perSecond, 9*perSecond
	for b.Loop() {
		check(b, shops[0].Set(b.Context(), "stock", stock, 0).Err())
		items, waits := make([]int64, buyers), make([]time.Duration, buyers)
		var buying errgroup.Group
		began := time.Now()
		for i := range buyers {
			due := began.Add(time.Duration(i) * time.Second / time.Duration(perSecond))
			time.Sleep(time.Until(due))
			buying.Go(func() (err error) {
				items[i], err = sellOne.Eval(b.Context(), shops[i%len(shops)], []string{"stock"}).Int64()
				waits[i] = time.Since(due)
				return err
			})
		}
		check(b, buying.Wait())
		b.ReportMetric(float64(stock)/time.Since(began).Seconds(), "sales/s")
		b.ReportMetric(millisAt(waits, 0.99), "ms-p99")

		slices.Sort(items)
		for i, item := range items {
			if want := max(0, i+1-(buyers-stock)); item != int64(want) {
				b.Fatalf("found item %d where %d should have been sold", item, want)
			}
		}
	}
}
