package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// timeSecondSet writes two sets of a second's work, sealed some time apart. It returns how long the second took.
func timeSecondSet(t *testing.T, apart time.Duration, meanwhile func(*Store)) (took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		s := &Store{}
		write := func() {
			file, err := restingFS{vfs.NewMem(), s}.Create(incomingPrefix+".sst", vfs.WriteCategoryUnspecified)
			for i := 0; i < 1000 && err == nil; i++ {
				time.Sleep(time.Millisecond)
				_, err = file.Write([]byte{1})
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		s.leisure.spread(write)
		time.Sleep(apart - time.Second)
		meanwhile(s)
		start := time.Now()
		s.leisure.spread(write)
		took = time.Since(start)
	})
	return took.Round(100 * time.Millisecond)
}

func TestASetIsWrittenAtLeisureOnlyIfThereIsTime(t *testing.T) {
	for name, c := range map[string]struct {
		apart, want time.Duration
		meanwhile   func(*Store)
	}{
		"sets fill slowly":    {4 * time.Second, 3200 * time.Millisecond, func(*Store) {}},
		"sets fill quickly":   {time.Second, time.Second, func(*Store) {}},
		"somebody waits":      {4 * time.Second, time.Second, func(s *Store) { s.leisure.hurry() }},
		"the store is behind": {4 * time.Second, time.Second, func(s *Store) { s.behind.Store(true) }},
	} {
		if took := timeSecondSet(t, c.apart, c.meanwhile); took != c.want {
			t.Errorf("%s: it took %v, and not %v", name, took, c.want)
		}
	}
}
