package rebuild_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"

	"github.com/perchdb/perch/internal/data/export"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/bubble/cluster"
	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/node"
	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/vault"
	"github.com/perchdb/perch/internal/vault/rebuild"
)

var (
	restoreEvery = flag.Duration("restore-every", 1013*time.Millisecond, "how far apart the times are to which the tests restore")
	skipUpgrade  = flag.Bool("skip-upgrade", false, "leave the cluster at level 0, to count the refusals there")
)

// A history is the backups of a cluster to which every node took writes, and when each write was sent and acknowledged.
type history struct {
	location  string
	key       *age.HybridIdentity
	roundTrip time.Duration
	from, to  time.Time // the fault began, and its effects are over
	mu        sync.Mutex
	writes    map[string]*write
}

type write struct{ sent, acknowledged time.Time }

func record(t *testing.T, o cluster.Options, fault func(*cluster.Cluster)) *history {
	key, err := age.GenerateHybridIdentity()
	if err != nil {
		t.Fatal(err)
	}
	logging.Disable()
	h := &history{location: t.TempDir(), key: key, roundTrip: o.RoundTrip, writes: map[string]*write{}}
	o.Readers, o.SkipUpgrade = []string{"a"}, *skipUpgrade
	o.File = func(file *config.Cluster) {
		file.Backup = &config.Backup{To: h.location, PublicKeys: []string{key.Recipient().String()}, Every: 1e5 * time.Hour, LogEvery: time.Second, Keep: time.Hour}
	}
	bubble.Test(t, func(t *testing.T) {
		c := cluster.Start(t, o)
		ctx, stop := context.WithCancel(t.Context())
		var writers sync.WaitGroup
		for _, n := range c.Nodes {
			app := c.RedisOn(c.Network.NewHost(n.Region), &redis.Options{Addr: n.Client, MaxRetries: -1, DialerRetries: 1})
			for range 2 {
				writers.Go(func() { h.keepWriting(ctx, app) })
				time.Sleep(7 * time.Millisecond)
			}
		}
		time.Sleep(6 * time.Second) // for the first full backup
		h.from = time.Now()
		fault(c)
		time.Sleep(4 * time.Second)
		h.to = time.Now()
		stop()
		writers.Wait()
		time.Sleep(8 * time.Second) // for another voter to take over the backups
	})
	return h
}

func (h *history) keepWriting(ctx context.Context, app *redis.Client) {
	for ; ctx.Err() == nil; time.Sleep(43 * time.Millisecond) {
		w := &write{sent: time.Now()}
		h.mu.Lock()
		key := fmt.Sprint(len(h.writes))
		h.writes[key] = w
		h.mu.Unlock()
		if app.Set(ctx, key, "", 0).Err() == nil {
			w.acknowledged = time.Now()
		}
	}
}

// restoreThroughout fails the test for a wrong state, and returns the times that were refused.
func (h *history) restoreThroughout(t *testing.T) (refused []time.Duration) {
	v, err := vault.Open(h.location)
	if err != nil {
		t.Fatal(err)
	}
	tries := 0
	for at := h.from.Add(-300 * time.Millisecond); at.Before(h.to); at = at.Add(*restoreEvery) {
		tries++
		var file bytes.Buffer
		r := rebuild.Request{Vault: v, Keys: []age.Identity{h.key}, Limit: kv.Limit{Time: at}, Scratch: t.TempDir(), Note: func(string, ...any) {}}
		if _, err := r.Export(t.Context(), "", &file); err == nil {
			h.judge(t, at, &file)
		} else if strings.Contains(err.Error(), "give a --position from") {
			refused = append(refused, at.Sub(h.from))
		} else {
			t.Fatal(err)
		}
	}
	t.Logf("%d of %d times were refused", len(refused), tries)
	return refused
}

func (h *history) judge(t *testing.T, at time.Time, file io.Reader) {
	has := map[string]bool{}
	r, err := export.NewReader(file)
	for err == nil {
		var p *kv.Part
		if p, err = r.Next(); err == nil {
			has[string(p.Key)] = true
		}
	}
	if err != io.EOF || len(has) == 0 {
		t.Fatalf("the export has %d keys, and ends with %v", len(has), err)
	}
	for key, w := range h.writes {
		if late := w.sent.Sub(at); has[key] && late > h.roundTrip {
			t.Errorf("the state at %v has a write that was sent %v later", at.Sub(h.from), late)
		}
		if early := at.Sub(w.acknowledged); !has[key] && !w.acknowledged.IsZero() && early > h.roundTrip {
			t.Errorf("the state at %v lacks a write that was acknowledged %v earlier", at.Sub(h.from), early)
		}
	}
}

func onDuty(c *cluster.Cluster) (name string) {
	for _, n := range c.Operator.Survey(context.Background()).Nodes {
		if n.ScheduledBackups != nil && n.ScheduledBackups.Node != "" {
			name = n.ScheduledBackups.Node
		}
	}
	return name
}

func TestNoTimeNearAStopIsRefused(t *testing.T) {
	for name, fault := range map[string]func(*cluster.Cluster){
		"a reader stops":     func(c *cluster.Cluster) { c.Nodes[3].Stop() },
		"the leader crashes": func(c *cluster.Cluster) { c.Leader().CutPower() },
		"the voter on duty restarts": func(c *cluster.Cluster) {
			n := c.Node(onDuty(c))
			n.Stop()
			time.Sleep(2 * time.Second)
			n.Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			if name != "the leader crashes" {
				tool.SkipIfShort(t)
			}
			if refused := record(t, cluster.Options{RoundTrip: 60 * time.Millisecond}, fault).restoreThroughout(t); len(refused) > 0 {
				t.Errorf("all clocks were right, but these times after the stop were refused: %v", refused)
			}
		})
	}
}

// A node that is cut off from the voters has old readings of their clocks, and so dates its writes late.
func TestNoMisdatedWriteSpoilsARestore(t *testing.T) {
	tool.SkipIfShort(t)
	withClock := func(offset time.Duration) func(*node.Options) {
		return func(o *node.Options) {
			if o.Name == "a-4" {
				o.Skew.Offset = offset
			}
		}
	}
	cutOff := func(c *cluster.Cluster) {
		for _, voter := range c.Nodes[:3] {
			c.Network.Cut(voter.Host, c.Nodes[3].Host)
		}
		time.Sleep(3 * time.Second)
		c.Network.Heal()
	}
	for _, offset := range []time.Duration{-150 * time.Millisecond, 0, 150 * time.Millisecond} {
		t.Run(offset.String(), func(t *testing.T) {
			record(t, cluster.Options{RoundTrip: 4 * time.Millisecond, Node: withClock(offset)}, cutOff).restoreThroughout(t)
		})
	}
}
