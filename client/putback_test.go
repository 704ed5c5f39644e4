package client

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPutBacksAreAwaitedForAsLongAsTheyKeepEnding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := new(Client)
		c.putBacks.unfinished.Store(11) // The last never ends.
		go func() {
			for range 10 {
				time.Sleep(700 * time.Millisecond)
				c.putBacks.unfinished.Add(-1)
			}
		}()
		began := time.Now()
		c.FinishPutBacks(time.Second)
		if took := time.Since(began); took < 7*time.Second || took > 9*time.Second {
			t.Errorf("they kept ending for 7 s, and were awaited for %v", took)
		}
		time.Sleep(time.Minute)
	})
}
