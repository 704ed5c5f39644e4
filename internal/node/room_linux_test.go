package node_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"testing"

	"github.com/redis/go-redis/v9"
)

// The node mounts a small file system of its own, in a namespace that ends with it.
func TestFullDiskRefusesWritesUntilKeysAreDeleted(t *testing.T) {
	c := newCluster(t, "a")
	c.file.LogMaxSize = 1 << 20
	c.writeFile()
	c.check(os.Mkdir(c.path("a"), 0o700))
	mount := fmt.Sprintf("mount -t tmpfs -o size=192m disk %q", c.path("a"))
	if out, err := exec.Command("unshare", "-rm", "sh", "-c", mount).CombinedOutput(); err != nil {
		t.Skipf("this user cannot mount a file system: %v: %s", err, out)
	}
	c.prelude = fmt.Sprintf(`exec unshare -rm sh -c '%s && exec "$@"' sh "$@"`, mount)
	c.flags["a"] = []string{"--log-retention", "4MiB"}
	c.form()

	client := redis.NewClient(&redis.Options{Addr: c.node("a").Client, ReadTimeout: patience, MaxRetries: -1})
	defer func() { _ = client.Close() }()
	random := rand.NewChaCha8([32]byte{})
	value := make([]byte, 512<<10)
	var keys []string
	// One write in each turn is slow enough that even a starved node sees its disk fill.
	c.eventually("a write gets OOM", func() bool {
		_, _ = random.Read(value) // It never fails.
		keys = append(keys, fmt.Sprint("k", len(keys)))
		return redis.HasErrorPrefix(client.Set(t.Context(), keys[len(keys)-1], value, 0).Err(), "OOM")
	})
	c.expect("a", "0", "EXISTS", "absent")
	c.eventually("the keys are deleted", func() bool { return client.Del(t.Context(), keys...).Err() == nil })
	c.eventually("writes resume", func() bool { return client.Set(t.Context(), "k", "v", 0).Err() == nil })
}
