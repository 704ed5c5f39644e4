package node_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/sys/config"
)

func (c *cluster) redis(name string) *redis.Client {
	client := redis.NewClient(&redis.Options{Addr: c.node(name).Client, ReadTimeout: patience})
	c.Cleanup(func() { _ = client.Close() })
	return client
}

const accounts = 64

// churn writes keys, two at a time, until stop is called.
func (c *cluster) churn(acknowledged *atomic.Int64) (stop func()) {
	ctx, cancel := context.WithCancel(c.Context())
	var writers sync.WaitGroup
	for w := range 12 {
		client := c.redis(c.names()[w%len(c.names())])
		writers.Go(func() {
			for i := w; ctx.Err() == nil; i += 7 {
				value := fmt.Sprint(w, "-", i, strings.Repeat(".", i%500))
				if client.MSet(ctx, fmt.Sprint("k", i%accounts), value, fmt.Sprint("k", (i+w+1)%accounts), value).Err() == nil {
					acknowledged.Add(1)
				}
			}
		})
	}
	return func() { cancel(); writers.Wait() }
}

// replay returns the state that the log makes through a position, and its hash there.
func (c *cluster) replay(name string, position int64) (state map[string]string, hash string) {
	entries, err := c.redis(name).XRange(c.Context(), "perch:log", "-", fmt.Sprint(position)).Result()
	c.check(err)
	if int64(len(entries)) != position {
		c.Fatalf("%s has %d entries through position %d", name, len(entries), position)
	}
	state = map[string]string{}
	for _, entry := range entries {
		lines := strings.Split(entry.Values["command"].(string), "\r\n")
		for i := 4; lines[2] == "MSET" && i < len(lines); i += 4 {
			state[lines[i]] = lines[i+2]
		}
		hash = entry.Values["hash"].(string)
	}
	return state, hash
}

func TestBackupUnderLoadRestoresTheLogAtItsPosition(t *testing.T) {
	old := formed(t, "a", "b", "c")
	old.expect("a", "5", "ONCE", "gift", "INCRBY", "coins", "5")
	script := redis.NewScript("return redis.call('GET', KEYS[1])")
	old.expect("b", script.Hash(), "SCRIPT", "LOAD", "return redis.call('GET', KEYS[1])")
	var acknowledged atomic.Int64
	stop := old.churn(&acknowledged)
	for acknowledged.Load() < 500 {
		time.Sleep(10 * time.Millisecond)
	}
	file, before := old.path("backup"), acknowledged.Load()
	report := old.must("backup", file)
	stop()
	old.refuses("exists", "backup", file)
	position, err := strconv.ParseInt(regexp.MustCompile(`position +(\d+)`).FindStringSubmatch(report)[1], 10, 64)
	old.check(err)
	if position <= before {
		t.Fatalf("the backup ends at %d, and %d writes were acknowledged before it", position, before+1)
	}
	want, hash := old.replay("c", position)
	old.contains(report, hash)
	old.refuses("already exists", "restore", file)

	c := emptyCluster(t, "v", "w", "x", "y", "z", "reader")
	c.file.Nodes[5].Voter = false
	c.writeFile()
	c.start(c.names()...)
	c.await(running, c.names()...)
	c.refuseDamaged(file)
	c.must("restore", file)
	c.await(ready, c.names()...)
	if s := c.survey(); s.Nodes[0].ClusterID == old.survey().Nodes[0].ClusterID || len(s.Members) != 6 {
		t.Fatalf("the restored cluster is not one of its own: %+v", s.Nodes[0])
	}
	// The restored disks are as good as any founder's.
	c.kill(c.names()...)
	c.start(c.names()...)
	c.await(ready, c.names()...)
	for _, name := range c.names() {
		for key, value := range want {
			c.expect(name, value, "GET", key)
		}
	}
	if _, got := c.replay("w", position); got != hash {
		t.Fatalf("the restored log has hash %s, not %s", got, hash)
	}
	c.expect("x", "5", "ONCE", "gift", "INCRBY", "coins", "5")
	c.expect("z", "5", "EVALSHA_RO", script.Hash(), "1", "coins")
	c.agree("after", c.names()...)
	c.expect("y", fmt.Sprint(position+1), "XLEN", "perch:log")
}

// refuseDamaged offers a damaged copy of a backup to the command, and straight to a node.
func (c *cluster) refuseDamaged(file string) {
	content, err := os.ReadFile(file)
	c.check(err)
	content[len(content)/2] ^= 4
	c.check(os.WriteFile(c.path("damaged"), content, 0o600))
	c.refuses("damaged", "restore", c.path("damaged"))

	body := append([]byte(c.stagingOrder(file)+"\n"), content...)
	request, err := http.NewRequest(http.MethodPut, "http://"+c.file.Nodes[0].Admin+"/restore", bytes.NewReader(body))
	c.check(err)
	response, err := http.DefaultClient.Do(request)
	c.check(err)
	why, err := io.ReadAll(response.Body)
	c.check(errors.Join(err, response.Body.Close()))
	if response.StatusCode != http.StatusConflict {
		c.Fatal("a node's answer to a damaged backup is", response.Status)
	}
	c.contains(string(why), "damaged")
	c.await(func(n admin.NodeStatus) bool { return n.ClusterID == 0 }, c.names()...)
}

// stagingOrder returns the order that perch restore would send with a backup.
func (c *cluster) stagingOrder(file string) string {
	link := &orderCatcher{}
	_, err := admin.NewLinkedClient(&c.file, link, io.Discard).Restore(c.Context(), file)
	if link.order == nil {
		c.Fatal(err)
	}
	return string(link.order)
}

// orderCatcher is a link to empty nodes, which ends a restore when it comes to staging.
type orderCatcher struct {
	admin.Link
	order []byte
}

func (*orderCatcher) Now() time.Time          { return time.Time{} }
func (*orderCatcher) Random() uint64          { return 0 }
func (*orderCatcher) Together(int, func(int)) {}

func (*orderCatcher) CheckBackup(ctx context.Context, path string) (*backup.Reader, error) {
	return admin.CheckBackup(ctx, path, io.Discard)
}

func (l *orderCatcher) Stage(_ context.Context, _ string, _ []config.Node, order []byte) error {
	l.order = order
	return errors.New("caught")
}

func TestSalvageFromAMinority(t *testing.T) {
	old := formed(t, "a", "b", "c")
	old.agree("ban", "a", "b", "c")
	old.must("backup", "--node", "c", old.path("first")) // so c has saved the write
	old.kill("a", "b")
	old.must("backup", "--salvage", old.path("last"))

	c := emptyCluster(t, "solo")
	c.start("solo")
	c.must("restore", old.path("last"))
	c.recall("ban", "solo")
}
