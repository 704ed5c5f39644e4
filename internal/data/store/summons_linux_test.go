package store

import (
	"errors"
	"math"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/perchdb/perch/internal/machine"
)

// everyReadWaits reports whether the temporary folder lacks RWF_NOWAIT, as tmpfs does.
func everyReadWaits(t *testing.T) bool {
	file, err := os.CreateTemp(t.TempDir(), "")
	must(t, err)
	_, err = unix.Preadv2(int(file.Fd()), [][]byte{{0}}, 0, unix.RWF_NOWAIT)
	must(t, file.Close())
	return errors.Is(err, errors.ErrUnsupported)
}

func TestASummonedKeyIsInMemory(t *testing.T) {
	d := startIn(t, t.TempDir(), testOptions(vfs.Default))
	d.fillBeyondMemory()
	summons := d.NewSummons()
	defer summons.Close()
	summoned := 0
	mustFetch := everyReadWaits(t)
	for i := range coldKeys {
		key := keyOf(i)
		if d.inMemory(key) {
			continue
		}
		summoned++
		d.misses.uncached.Store(int32(i % 16 / 15 * wholeShare)) // so that some bypass the cache
		where := summons.Ask([]byte(key), xxh3.HashString(key))
		for where == machine.Coming {
			summons.Start()
			summons.Wait()
			where = summons.Ask([]byte(key), xxh3.HashString(key))
		}
		if mustFetch && where == machine.Away {
			d.read(key) // as a loader then does
		}
		summons.Reset()
		if got, _, known := d.GetFromMemory(nil, []byte(key), xxh3.HashString(key), math.MaxInt); !known {
			summoned--
		} else if string(got) != d.data[key] {
			t.Fatalf("%s is %.8q", key, got)
		}
	}
	if summoned < coldKeys/3 {
		t.Errorf("only %d keys were summoned", summoned)
	}
}
