package notify

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"
)

func TestRefusedKeysAreInvalidatedOnceAfterAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, c := newSession()
		s.run("SUBSCRIBE __redis__:invalidate; CLIENT TRACKING ON REDIRECT 1")
		key := []byte("lock")
		for range 3 {
			s.LandRefused(s.Depart([][]byte{key}))
		}
		for _, want := range []int{0, 1, 1, 1} {
			time.Sleep(retryPause * 3 / 4)
			s.Drain()
			if got := bytes.Count(c.out, key); got != want {
				t.Fatalf("%d invalidations, want %d", got, want)
			}
		}
	})
}
