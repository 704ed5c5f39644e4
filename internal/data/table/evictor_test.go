package table

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTheEvictorKeepsRoomForWriters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, full = 8 << 20, 100_000
		table, err := New(limit)
		must(t, err)
		defer func() { must(t, table.Close()) }()
		go table.RunEvictor(t.Context())
		for i := range 2 * full {
			put(t, table, i, valueOf(i, 64))
			if i%100 > 0 {
				continue
			}
			time.Sleep(2 * evictorRest)
			synctest.Wait()
			if i > full && table.excess() > -table.slack()/2 {
				t.Fatalf("after %d writes, the next have only %d bytes of room", i, -table.excess())
			}
		}
	})
}
