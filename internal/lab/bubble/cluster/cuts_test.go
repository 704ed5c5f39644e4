package cluster

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/data/store"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/sys/config"
)

// inHalves has the voters a-1, b-1 and c-1, which are whole, and a reader with the share 2/2 beside each.
func inHalves() Options {
	options := withShares()
	options.Readers = []string{"a", "b", "c"}
	options.File = func(file *config.Cluster) {
		for i := range 3 {
			file.Nodes[3+i].Share, _ = share.New(2, 2)
		}
	}
	return options
}

// reshare rebuilds a node with another share, and leaves its role as it is.
func (c *Cluster) reshare(n *Node, part string) {
	n.Stop()
	n.Wipe()
	c.File.Nodes[slices.Index(c.Nodes, n)].Share, _ = share.Parse(part)
	n.Start()
	c.AwaitHealth()
}

func (c *Cluster) empty(n *Node) {
	n.Stop()
	n.Wipe()
	n.Start()
}

// startSplit returns a cluster in which no node has every key: the voters have 1/2, and the readers 2/2.
func startSplit(t *testing.T) *Cluster {
	c := Start(t, inHalves())
	for _, voter := range c.Nodes[:3] {
		c.reshare(voter, "1/2")
	}
	return c
}

func (c *Cluster) scanAll(app *redis.Client, between func()) (keys []string) {
	c.t.Helper()
	for cursor := uint64(0); ; between() {
		more, next, err := app.Scan(c.t.Context(), cursor, "*", 10).Result()
		c.check(err)
		if keys, cursor = append(keys, more...), next; cursor == 0 {
			return keys
		}
	}
}

// expectData compares every key and value at a node.
func (c *Cluster) expectData(n *Node, want map[string]string) {
	c.t.Helper()
	app := c.Redis(n.Client)
	keys := c.scanAll(app, func() {})
	c.expectKeys(n.Name, keys, want)
	for batch := range slices.Chunk(keys, 100) {
		values, err := app.MGet(c.t.Context(), batch...).Result()
		c.check(err)
		for i, key := range batch {
			if values[i] != want[key] {
				c.t.Fatalf("%s has %s = %.20v, not %.20s", n.Name, key, values[i], want[key])
			}
		}
	}
}

// keepRenaming moves one key from name to name, and so from share to share, until the function that it returns is called.
func (c *Cluster) keepRenaming(at *Node) (stop func()) {
	app, ctx := c.Redis(at.Client), c.t.Context()
	c.check(app.Set(ctx, "token:0", "it", 0).Err())
	stopped := make(chan struct{})
	var renaming sync.WaitGroup
	renaming.Go(func() {
		for n := 0; ; {
			select {
			case <-stopped:
				return
			case <-time.After(time.Millisecond):
			}
			if err := app.Rename(ctx, fmt.Sprint("token:", n), fmt.Sprint("token:", n+1)).Err(); err != nil {
				c.t.Error(err)
				return
			}
			n++
		}
	})
	return func() {
		close(stopped)
		renaming.Wait()
	}
}

func TestScansShowOneMomentOfAllShares(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := startSplit(t), t.Context()
		c.moveLeader(c.Nodes[1])
		data := c.fill(5000)
		c.Nodes[3].Host.SetSyncTime(40 * time.Millisecond) // It saves later than the voter beside it.
		stop := c.keepRenaming(c.Nodes[1])
		for _, n := range []*Node{c.Nodes[0], c.Nodes[3]} {
			app := c.Redis(n.Client)
			for range 10 {
				listed, err := app.Keys(ctx, "token:*").Result()
				step, _ := app.Scan(ctx, 0, "token:*", 10).Val()
				if size := app.DBSize(ctx).Val(); err != nil || len(listed) != 1 || len(step) != 1 || size != int64(len(data)+1) {
					t.Fatalf("%s lists %q and %q, and counts %d of %d keys: %v", n.Name, listed, step, size, len(data)+1, err)
				}
			}
		}

		// The keeper stutters, and so gets a cut together with the slots behind it.
		writer := c.Redis(c.Nodes[1].Client)
		for pause := 10 * time.Millisecond; pause < 100*time.Millisecond; pause += 10 * time.Millisecond {
			began := time.Now()
			for i := range 20 {
				time.AfterFunc(time.Duration(i)*7*time.Millisecond, func() { writer.Set(ctx, "key:0", data["key:0"], 0) })
			}
			time.AfterFunc(pause, c.Nodes[3].Host.Freeze)
			time.AfterFunc(pause+100*time.Millisecond, c.Nodes[3].Host.Thaw)
			if err := c.Redis(c.Nodes[0].Client).DBSize(ctx).Err(); err != nil || time.Since(began) > time.Second {
				t.Errorf("a count took %v: %v", time.Since(began), err)
			}
			time.Sleep(200 * time.Millisecond)
		}
		stop()
		app := c.RedisOn(c.Network.Local, &redis.Options{Addr: c.Nodes[0].Client, MaxRetries: -1})
		data[app.Keys(ctx, "token:*").Val()[0]] = "it"
		if info := app.Info(ctx, "keyspace").Val(); !strings.Contains(info, fmt.Sprint("keys=", len(data), ",")) {
			t.Errorf("of %d keys it says %q", len(data), info)
		}
		for i := range 20 {
			c.check(app.Set(ctx, fmt.Sprint("brief:", i), 1, 50*time.Millisecond).Err())
		}
		time.Sleep(50 * time.Millisecond)
		c.expectKeys("KEYS", app.Keys(ctx, "*").Val(), data)

		// After each step, the keeper that has just answered freezes.
		frozen := c.Nodes[3:5]
		keys := c.scanAll(app, func() {
			if len(frozen) > 0 {
				frozen[0].Host.Freeze()
				frozen = frozen[1:]
			}
		})
		if !slices.IsSorted(keys) || len(frozen) > 0 {
			t.Errorf("the keys are out of order, or came in too few steps for %d more freezes", len(frozen))
		}
		c.expectKeys("SCAN", keys, data)
		c.Nodes[5].Crash()
		c.expectFailure(app.DBSize(ctx).Err(), "no node that stores bins 32768 to 65535 answers")
		c.Nodes[3].Host.Thaw()
		c.Nodes[4].Host.Thaw()
	})
}

func TestANodeIsWidenedFromSeveralKeepers(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := startSplit(t)
		data := c.fill(500)
		stop := c.keepRenaming(c.Nodes[1])
		c.reshare(c.Nodes[0], "all")
		c.reshare(c.Nodes[3], "2/3")
		stop()
		data[c.Redis(c.Nodes[1].Client).Keys(t.Context(), "token:*").Val()[0]] = "it"
		c.expectData(c.Nodes[0], data)
		c.expectData(c.Nodes[3], data)
	})
}

// fillLarge writes some batches' worth of keys for each share.
func (c *Cluster) fillLarge() map[string]string {
	data, app := c.fill(100), c.Redis(c.Nodes[0].Client)
	for i := range 300 {
		key := fmt.Sprint("large:", i)
		value := make([]byte, 30_000)
		_, _ = rand.Read(value) // It never fails.
		data[key] = string(value)
		c.check(app.Set(c.t.Context(), key, data[key], 0).Err())
	}
	return data
}

// restored returns a new cluster with the data of a backup.
func restored(t *testing.T, options Options, path string) *Cluster {
	options.Name = "restored"
	c := New(t, options)
	for _, n := range c.Nodes {
		n.Start()
	}
	time.Sleep(time.Second)
	_, err := c.Operator.Restore(t.Context(), path)
	c.check(err)
	c.check(c.Operator.AddShares(t.Context()))
	c.AwaitHealth()
	return c
}

// restoredDespiteBreaks restores into other shares. One run of the command is interrupted once it has founded
// some of the nodes, and in the next a connection breaks halfway.
func restoredDespiteBreaks(t *testing.T, path string) *Cluster {
	options := withShares("", "")
	options.Voters, options.Name = []string{"a"}, "restored"
	options.File = func(file *config.Cluster) {
		for i := range file.Nodes {
			file.Nodes[i].Share, _ = share.New(i+1, 3)
		}
	}
	c := New(t, options)
	for _, n := range c.Nodes {
		n.Start()
	}
	time.Sleep(time.Second)
	var notes strings.Builder
	restoreBreaking := func(breaks int) error {
		operator := admin.NewClient(c.File, options.Login, &lockedWriter{out: &notes})
		operator.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := c.Network.Local.Dial(ctx, address)
			if err != nil || address != c.Nodes[2].Admin {
				return conn, err
			}
			return &fragile{Conn: conn, breaks: &breaks}, nil
		}
		_, err := operator.Restore(t.Context(), path)
		return err
	}
	c.expectFailure(restoreBreaking(-1), "share 3/3")
	if voter := c.statusOf(c.Nodes[0]); voter.ClusterID == 0 || voter.Started {
		t.Fatalf("without one share, the voter is founded: %v, and has started: %v", voter.ClusterID != 0, voter.Started)
	}
	c.check(restoreBreaking(1))
	if !strings.Contains(notes.String(), "goes on where it stopped") {
		t.Errorf("the command has said %q", &notes)
	}
	c.AwaitHealth()
	return c
}

type lockedWriter struct {
	mu  sync.Mutex
	out io.Writer
}

func (w *lockedWriter) Write(b []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.out.Write(b)
}

// A fragile connection breaks after 1 MB, until it has used up its breaks. With fewer than none, it breaks after 2 kB, each time.
type fragile struct {
	net.Conn
	breaks  *int
	written int
}

func (f *fragile) Write(b []byte) (int, error) {
	if f.written += len(b); f.written > 2<<10 && *f.breaks < 0 || f.written > 1<<20 && *f.breaks > 0 {
		*f.breaks--
		return 0, errors.Join(net.ErrClosed, f.Close())
	}
	return f.Conn.Write(b)
}

// onBackupStart calls a function as the operator's next backup begins to arrive.
func (c *Cluster) onBackupStart(trip func()) {
	c.Operator = admin.NewClient(c.File, c.options.Login, io.Discard)
	trip = sync.OnceFunc(trip)
	c.Operator.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := c.Network.Local.Dial(ctx, address)
		return tripwire{conn, trip}, err
	}
}

type tripwire struct {
	net.Conn
	trip func()
}

func (w tripwire) Read(b []byte) (int, error) {
	n, err := w.Conn.Read(b)
	if bytes.Contains(b[:n], []byte("perch backup\n")) {
		w.trip()
	}
	return n, err
}

func TestABackupOfSharesOutlivesAKeeperAndFailsWithoutAny(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx, path := startSplit(t), t.Context(), filepath.Join(t.TempDir(), "backup")
		c.moveLeader(c.Nodes[2])
		data := c.fillLarge()
		stop := c.keepRenaming(c.Nodes[2])
		c.onBackupStart(c.Nodes[3].Crash)
		_, err := c.Operator.Backup(ctx, path, admin.BackupOptions{Node: "a-1"})
		c.check(err)
		stop()
		if c.Nodes[3].IsRunning() || strings.Contains(c.LogText(), "could not send a backup") {
			t.Error("no second keeper has taken over")
		}

		c.Nodes[4].Crash()
		c.onBackupStart(c.Nodes[5].Crash)
		_, err = c.Operator.Backup(ctx, path+"2", admin.BackupOptions{Node: "a-1"})
		c.expectFailure(err, "no node that stores bins 32768 to 65535 answers")
		if files, _ := os.ReadDir(filepath.Dir(path)); len(files) != 1 {
			t.Errorf("the folder has %v", files)
		}

		next := restoredDespiteBreaks(t, path)
		tokens := next.Redis(next.Nodes[0].Client).Keys(ctx, "token:*").Val()
		if len(tokens) != 1 {
			t.Fatalf("the backup has %q", tokens)
		}
		data[tokens[0]] = "it"
		next.expectData(next.Nodes[2], data)
	})
}

func TestSharesAreGatheredWithoutAMajority(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, path := startSplit(t), filepath.Join(t.TempDir(), "backup")
		behind := c.Nodes[3].disk.afterCrash(100)
		data := c.fill(200)
		time.Sleep(time.Second)
		for _, n := range c.Nodes {
			n.CutPower()
		}
		c.Nodes[3].disk = behind
		for _, i := range []int{0, 1, 3, 4} { // A restart needs the third voter too.
			c.Nodes[i].Start()
		}
		time.Sleep(5 * time.Second)
		_, err := c.Operator.Backup(t.Context(), path, admin.BackupOptions{Salvage: true})
		c.check(err)
		next := restored(t, withShares(), path)
		next.expectData(next.Nodes[0], data)
	})
}

func TestOneReplicaOfThreeIsSalvaged(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, path := startSplit(t), filepath.Join(t.TempDir(), "backup")
		data := c.fill(200)
		time.Sleep(time.Second)
		for _, n := range c.Nodes {
			if n.Region != "a" {
				n.Crash()
			}
		}
		time.Sleep(10 * time.Second)
		_, err := c.Operator.Backup(t.Context(), path, admin.BackupOptions{Salvage: true})
		c.check(err)
		next := restored(t, withShares(), path)
		next.expectData(next.Nodes[0], data)
	})
}

func TestEachSideOfADisputeIsSalvaged(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := startSplit(t)
		data := c.fill(50)
		c.alterOne(c.Nodes[3])
		c.Network.SetRoundTrip("b", "c", 80*time.Millisecond)
		c.empty(c.Nodes[4]) // It copies the wrong value, so no majority can tell.
		c.Await("the healthy keeper disputes", func() bool { return strings.Contains(c.statusOf(c.Nodes[5]).Waiting, "its data differs") })
		time.Sleep(5 * time.Second)
		for voter, wantAltered := range map[*Node]int{c.Nodes[0]: 1, c.Nodes[2]: 0} {
			path := filepath.Join(t.TempDir(), "backup")
			_, err := c.Operator.Backup(t.Context(), path, admin.BackupOptions{Salvage: true, Node: voter.Name})
			c.check(err)
			next, altered := restored(t, withShares(), path), 0
			app := next.Redis(next.Nodes[0].Client)
			for key, value := range data {
				if app.Get(t.Context(), key).Val() != value {
					altered++
				}
			}
			if altered != wantAltered {
				t.Errorf("the side of %s has %d altered values, want %d", voter.Name, altered, wantAltered)
			}
		}
	})
}

// alterOne changes a value on the disk of a node, which no write will read.
func (c *Cluster) alterOne(n *Node) {
	n.Stop()
	c.alter(n, func(s *store.Store) (altered []machine.Mutation) {
		s.Scan(machine.Data, []byte("key:"), []byte("key;"), func(key, record []byte) bool {
			altered = []machine.Mutation{{Key: slices.Clone(key), Value: append(slices.Clone(record), '0')}}
			return false
		})
		return altered
	})
	n.Start()
	c.AwaitHealth()
}

func TestAuditsOutvoteAKeeperAndItsCopyCountsForNothing(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := startSplit(t)
		data := c.fill(50)
		wrong, healthy := c.Nodes[3], c.Nodes[5]
		c.alterOne(wrong)
		c.empty(c.Nodes[0]) // A copy asks for an audit.
		c.Await("the audit outvotes the keeper", func() bool { return !wrong.IsRunning() })
		if err := wrong.Wait(); !errors.Is(err, replica.ErrForked) {
			t.Errorf("the keeper has stopped with %v", err)
		}
		c.reshare(wrong, "2/2")
		time.Sleep(3 * time.Second) // for the audit that confirms it
		c.expectData(wrong, data)

		// Now the wrong value is copied, and two replicas of three have it.
		c.alterOne(wrong)
		c.Network.SetRoundTrip("b", "c", 80*time.Millisecond)
		c.empty(c.Nodes[4])
		c.Await("the healthy keeper disputes", func() bool { return strings.Contains(c.statusOf(healthy).Waiting, "its data differs") })
		time.Sleep(5 * time.Second)
		for _, n := range c.Nodes[3:] {
			if !n.IsRunning() || c.statusOf(n).Ready {
				t.Errorf("%s has stopped, or answers clients", n.Name)
			}
		}
	})
}
