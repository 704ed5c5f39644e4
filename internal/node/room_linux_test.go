package node_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"testing"

	"github.com/redis/go-redis/v9"
)

// formOnSmallDisk has the only node mount a file system of its own, in a namespace that ends with it.
func (c *cluster) formOnSmallDisk() *redis.Client {
	c.check(os.Mkdir(c.path("a"), 0o700))
	mount := fmt.Sprintf("mount -t tmpfs -o size=192m disk %q", c.path("a"))
	if out, err := exec.Command("unshare", "-rm", "sh", "-c", mount).CombinedOutput(); err != nil {
		c.Skipf("this user cannot mount a file system: %v: %s", err, out)
	}
	c.prelude = fmt.Sprintf(`exec unshare -rm sh -c '%s && exec "$@"' sh "$@"`, mount)
	c.form()
	client := redis.NewClient(&redis.Options{Addr: c.node("a").Client, ReadTimeout: patience, MaxRetries: -1})
	c.Cleanup(func() { _ = client.Close() })
	return client
}

// fillDisk writes one value in each turn, which is slow enough that even a starved node sees its disk fill.
func (c *cluster) fillDisk(client *redis.Client, nextKey func() string) {
	random := rand.NewChaCha8([32]byte{})
	value := make([]byte, 512<<10)
	c.eventually("a write gets OOM", func() bool {
		_, _ = random.Read(value) // It never fails.
		return redis.HasErrorPrefix(client.Set(c.Context(), nextKey(), value, 0).Err(), "OOM")
	})
}

func TestFullDiskRefusesWritesUntilKeysAreDeleted(t *testing.T) {
	c := newCluster(t, "a")
	c.file.LogMaxSize = 1 << 20
	c.writeFile()
	c.flags["a"] = []string{"--log-retention", "4MiB"}
	client := c.formOnSmallDisk()
	var keys []string
	c.fillDisk(client, func() string {
		keys = append(keys, fmt.Sprint("k", len(keys)))
		return keys[len(keys)-1]
	})
	c.expect("a", "0", "EXISTS", "absent")
	c.eventually("the keys are deleted", func() bool { return client.Del(t.Context(), keys...).Err() == nil })
	c.eventually("writes resume", func() bool { return client.Set(t.Context(), "k", "v", 0).Err() == nil })
}

// The stream and the log may each take more than this disk, and keep every value that was overwritten.
func TestOverwritesLeaveNoDiskFullForGood(t *testing.T) {
	c := newCluster(t, "a")
	client := c.formOnSmallDisk()
	c.fillDisk(client, func() string { return "k" })
	c.eventually("all is deleted", func() bool { return client.FlushAll(t.Context()).Err() == nil })
	c.eventually("writes resume", func() bool { return client.Set(t.Context(), "k", "v", 0).Err() == nil })
}

// Nothing has to be deleted for that, and the disk then takes its own size in overwrites.
func TestWritesResumeByThemselvesAfterOverwrites(t *testing.T) {
	c := newCluster(t, "a")
	client := c.formOnSmallDisk()
	c.expect("a", "OK", "SET", "kept", "v")
	c.fillDisk(client, func() string { return "k" })
	random := rand.NewChaCha8([32]byte{1})
	value := make([]byte, 512<<10)
	for range 384 {
		_, _ = random.Read(value) // It never fails.
		c.eventually("an overwrite is taken", func() bool { return client.Set(t.Context(), "k", value, 0).Err() == nil })
	}
	c.expect("a", "v", "GET", "kept")
}
