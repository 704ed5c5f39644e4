package node_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/errgroup"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/lab/harness"
	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/vault"
)

// startS3 runs SeaweedFS on loopback, and returns a location in it. For its first 15 s, it holds back most writes.
func (c *cluster) startS3() string {
	const id, secret = "tester", "not-a-secret"
	identities := fmt.Sprintf(`{"identities": [{"name": "t", "actions": ["Admin"], "credentials": [{"accessKey": %q, "secretKey": %q}]}]}`, id, secret)
	c.check(os.WriteFile(c.path("s3.json"), []byte(identities), 0o600))
	cmd := exec.Command(tool.Need(c, "weed"), "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.peers=none", // It then holds no election.
		"-master.volumeSizeLimitMB=256", "-volume.max=32", "-volume.minFreeSpace=0", "-filer.localSocket=filer.sock",
		"-s3", "-s3.config="+c.path("s3.json"), "-s3.port.iceberg=0", "-s3.localSocket=s3.sock")
	cmd.Dir = c.TempDir()
	cmd.Env = []string{"HOME=" + cmd.Dir, "WEED_MASTER_VOLUME_GROWTH_COPY_1=1"}
	var port string
	for _, part := range []string{"master", "volume", "filer", "s3"} {
		for _, flag := range []string{"port.grpc", "port"} {
			_, port, _ = net.SplitHostPort(freeAddress())
			cmd.Args = append(cmd.Args, fmt.Sprintf("-%s.%s=%s", part, flag, port))
			if flag == "port.grpc" {
				socket := fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%s.sock", part, port) // No flag moves it.
				c.Cleanup(func() { _ = os.Remove(socket) })
			}
		}
	}
	server, err := harness.Start(cmd, c.path("s3.log"))
	c.check(err)
	c.Cleanup(func() {
		if server.Kill(); c.Failed() {
			c.Logf("the log of SeaweedFS:\n%s", c.log("s3"))
		}
	})
	s3, err := minio.New("127.0.0.1:"+port, &minio.Options{Creds: credentials.NewStaticV4(id, secret, ""), Region: "us-east-1", MaxRetries: 1})
	c.check(err)
	c.eventually("SeaweedFS takes an object", func() bool {
		ctx, cancel := context.WithTimeout(c.Context(), patience/4)
		defer cancel()
		_ = s3.MakeBucket(ctx, "backups", minio.MakeBucketOptions{}) // It may exist by now.
		_, err := s3.PutObject(ctx, "backups", "perch/README", strings.NewReader("x"), 1, minio.PutObjectOptions{})
		return err == nil
	})
	c.env = append(c.env, "AWS_ACCESS_KEY_ID="+id, "AWS_SECRET_ACCESS_KEY="+secret, "AWS_SESSION_TOKEN=")
	return "s3://backups/perch?endpoint=http://127.0.0.1:" + port
}

func (c *cluster) mustOffline(args ...string) string {
	c.Helper()
	out, err := c.offline(args...)
	if err != nil {
		c.Fatalf("perch %v: %v\n%s", args, err, out)
	}
	return string(out)
}

func (c *cluster) scheduleBackups(to string) (keyPath string) {
	public := strings.Split(c.mustOffline("backup", "key", c.path("key")), `"`)[1]
	c.file.Backup = &config.Backup{To: to, PublicKeys: []string{public}, Every: 1e5 * time.Hour, LogEvery: 200 * time.Millisecond, Keep: time.Hour}
	c.writeFile()
	return c.path("key")
}

func (c *cluster) formWithBackups(to string) (keyPath string) {
	keyPath = c.scheduleBackups(to)
	c.form()
	c.awaitBackups()
	return keyPath
}

// awaitBackups returns the node on duty, once all writes so far can be restored.
func (c *cluster) awaitBackups() (keeper string) {
	c.Helper()
	now := time.Now().Add(time.Millisecond)
	c.eventually("the backups have caught up", func() bool {
		return slices.ContainsFunc(c.survey().Nodes, func(n admin.NodeStatus) bool {
			b := n.ScheduledBackups
			if b == nil {
				return false
			}
			keeper = b.Node
			return b.LogTime.After(now) && !b.FullTime.IsZero()
		})
	})
	return keeper
}

// dates returns those of the first so many writes, in milliseconds. A node that was frozen for seconds may date them late, or give 0.
func (c *cluster) dates(name string, count int64) (dates []int64) {
	client := c.redis(name)
	c.eventually("the stream is read", func() bool {
		for _, entry := range client.XRangeN(c.Context(), "perch:log", fmt.Sprint(len(dates)+1), fmt.Sprint(count), 10_000).Val() {
			date, err := strconv.ParseInt(fmt.Sprint(entry.Values["time"]), 10, 64)
			c.check(err)
			dates = append(dates, date)
		}
		return int64(len(dates)) == count
	})
	return dates
}

// successor returns a cluster of one empty node, which is named "new".
func (c *cluster) successor() *cluster {
	next := emptyCluster(c.T, "new")
	next.env = c.env
	next.start("new")
	return next
}

func TestScheduledBackupsRestoreToAnyPoint(t *testing.T) {
	t.Parallel()
	t.Run("folder", func(t *testing.T) { restoreToAnyPoint(newCluster(t, "a", "b", "c"), t.TempDir()) })
	t.Run("S3", func(t *testing.T) {
		if testing.Short() {
			t.Skip("it runs an S3 server too")
		}
		c := newCluster(t, "a", "b", "c")
		restoreToAnyPoint(c, c.startS3())
	})
}

// Every write but the last increments one counter, so its value is the position. Pipelines put many in each slot.
func restoreToAnyPoint(c *cluster, to string) {
	const pipeline = 100
	key := c.formWithBackups(to)
	var keeper, leader string
	c.eventually("a follower is on duty", func() bool {
		keeper, leader = c.awaitBackups(), c.survey().Leader
		return leader != "" && keeper != leader
	})
	var count atomic.Int64
	var isDone atomic.Bool
	var writer errgroup.Group
	client := c.redis(leader)
	writer.Go(func() error {
		for !isDone.Load() && c.Context().Err() == nil {
			p := client.Pipeline()
			for range pipeline {
				p.Incr(c.Context(), "n")
			}
			if _, err := p.Exec(c.Context()); err == nil {
				count.Add(pipeline)
			}
			time.Sleep(5 * time.Millisecond)
		}
		return nil
	})
	c.eventually("some writes are done", func() bool { return count.Load() >= 5*pipeline })
	c.kill(keeper)
	c.eventually("another node is on duty", func() bool { return c.awaitBackups() != keeper })
	isDone.Store(true)
	c.check(writer.Wait())
	var total int64
	var atOnce time.Time
	backups := c.openVault(to)
	c.eventually("the last increment is kept by a node that has seen no slow clock", func() bool {
		total = client.Incr(c.Context(), "n").Val()
		atOnce = time.Now()
		c.awaitBackups()
		return total > count.Load() && c.isNoClockSlow(backups, atOnce)
	})
	dates := c.dates(leader, total)
	isInDoubt := slices.Contains(dates, 0) || slices.Max(dates) > atOnce.UnixMilli()
	c.eventually("the dates of all writes have passed", func() bool { return time.Now().UnixMilli() > slices.Max(dates) })
	later := time.Now()
	c.awaitBackups()
	c.expect(leader, "OK", "FLUSHALL")
	c.awaitBackups()
	if list := c.mustOffline("backup", "list", to); strings.Contains(list, "gap") {
		c.Fatal(list)
	}

	for _, point := range []struct {
		want      int64
		mayRefuse bool
		flags     []string
	}{
		{0, false, nil},
		{total, isInDoubt, []string{"--time", atOnce.Format(time.RFC3339Nano)}},
		{total, false, []string{"--time", later.Format(time.RFC3339Nano)}},
		{total - pipeline/3, false, []string{"--position", fmt.Sprint(total - pipeline/3)}},
	} {
		next := c.successor()
		out, err := next.run(append([]string{"restore", to, "--unsigned", "--key", key, "--scratch", c.dir}, point.flags...)...)
		if point.mayRefuse && strings.Contains(out, "give a --position from") {
			c.contains(out, fmt.Sprint(" to ", total))
			continue
		}
		if err != nil {
			c.Fatalf("a restore with %v: %v\n%s", point.flags, err, out)
		}
		if point.want > 0 {
			next.expect("new", fmt.Sprint(point.want+1, "-0"), "XADD", "perch:log", "*", "a", "b")
		} else {
			c.contains(out, fmt.Sprintf("To stop before it, give --position %d.", total))
		}
		next.expect("new", fmt.Sprint(point.want+1), "INCR", "n")
		next.kill("new")
	}
}

// A node that has just started has measured no clock, so it cannot vouch for the dates in the log that it stores.
func TestARestoreToATimeWithUnmeasuredClocksIsRightOrNamesTheRightPosition(t *testing.T) {
	c, to := newCluster(t, "a", "b", "c"), t.TempDir()
	key := c.formWithBackups(to)
	client := c.redis("a")
	increment := func() (position int64) {
		c.eventually("a write is taken", func() bool {
			position = client.Incr(c.Context(), "n").Val()
			return position > 0
		})
		return position
	}
	var kept int64
	var limit time.Time
	c.eventually("a write is kept with no measure of all clocks", func() bool {
		kept, limit = increment(), time.Now()
		time.Sleep(2 * time.Millisecond) // Dates are in milliseconds.
		increment()
		c.kill(c.names()...)
		c.start(c.names()...)
		c.awaitBackups()
		return !c.isNoClockSlow(c.openVault(to), limit)
	})

	next := c.successor()
	restore := []string{"restore", to, "--unsigned", "--key", key, "--scratch", c.dir}
	if out, err := next.run(append(restore, "--time", limit.Format(time.RFC3339Nano))...); err != nil {
		_, advice, _ := strings.Cut(out, "give a --position ")
		var first, last int64
		if _, err := fmt.Sscanf(advice, "from %d to %d", &first, &last); err != nil || kept < first || kept > last {
			t.Fatalf("the right position is %d, and it says: %s", kept, out)
		}
		next.must(append(restore, "--position", fmt.Sprint(kept))...)
	}
	next.expect("new", fmt.Sprint(kept+1), "INCR", "n")
}

func (c *cluster) openVault(location string) vault.Vault {
	for _, setting := range c.env { // A parallel test cannot use c.Setenv.
		if name, value, _ := strings.Cut(setting, "="); strings.HasPrefix(name, "AWS_") {
			old := os.Getenv(name)
			c.Cleanup(func() { _ = os.Setenv(name, old) })
			c.check(os.Setenv(name, value))
		}
	}
	v, err := vault.Open(location)
	c.check(err)
	return v
}

// isNoClockSlow reports whether that was measured for all the kept log that may be from after a time. A starved node measures nothing.
func (c *cluster) isNoClockSlow(v vault.Vault, after time.Time) bool {
	catalogs, err := v.Catalogs(c.Context())
	c.check(err)
	var early, doubtful wire.Slot
	for _, o := range catalogs[0].Segments {
		if r := o.Receipt; !r.SentBy.IsZero() && !r.SentBy.After(after) {
			early = max(early, o.Last)
		} else if !r.IsSkewKnown || r.Skew.Behind > 0 {
			doubtful = max(doubtful, o.Last)
		}
	}
	return doubtful <= early
}

func TestBadScheduledBackupsRestoreNothing(t *testing.T) {
	c, to := newCluster(t, "a"), t.TempDir()
	key := c.formWithBackups(to)
	for range 3 {
		c.expect("a", "OK", "SET", "k", rand.Text())
		c.awaitBackups()
	}
	c.expect("a", "OK", "SET", "k", "last")
	c.check(os.Rename(to, to+"-away"))
	c.eventually("the status warns", func() bool {
		out, _ := c.run("status")
		return strings.Contains(out, "backups are failing at a")
	})
	_, metrics := c.get("a", "/metrics")
	c.contains(metrics, "perch_backup_failing 1")
	c.check(os.Rename(to+"-away", to))
	c.awaitBackups()
	c.kill("a")

	next, scratch := c.successor(), t.TempDir()
	restore := []string{"restore", to, "--unsigned", "--key", key, "--scratch", scratch}
	refuses := func(why string, flags ...string) { t.Helper(); next.refuses(why, slices.Concat(restore, flags)...) }
	c.mustOffline("backup", "key", c.path("other"))
	refuses("wrong key", "--key", c.path("other"))
	refuses("is no private key", "--key", c.path("cluster.toml"))
	refuses("ends at position 4", "--position", "5")
	refuses("ends at position 4", "--time", "2999-01-01T00:00:00Z")
	refuses("no full backup is early enough", "--time", "2001-01-01T00:00:00Z")

	fulls, _ := filepath.Glob(to + "/*-full-*")
	segments, _ := filepath.Glob(to + "/*-log-*")
	segment := segments[len(segments)-2]
	for _, path := range []string{fulls[0], segment} {
		good, err := os.ReadFile(path)
		c.check(err)
		flipped := slices.Clone(good)
		flipped[len(good)-20] ^= 1
		for _, bad := range [][]byte{flipped, good[:len(good)-1], nil} {
			c.check(os.WriteFile(path, bad, 0o600))
			refuses(filepath.Base(path) + " is damaged")
		}
		flipped = slices.Clone(good)
		copy(flipped[100:], "AAAAAAAAAAAA") // within the key that is wrapped for the reader
		c.check(os.WriteFile(path, flipped, 0o600))
		refuses("its start is damaged")
		c.check(os.WriteFile(path, good, 0o600))
	}
	lost := segments[len(segments)-2:]
	for _, path := range lost {
		c.check(os.Rename(path, path+".away"))
		refuses("has a gap after position")
	}
	for _, path := range lost {
		c.check(os.Rename(path+".away", path))
	}
	parts := strings.Split(segment, "-")
	parts[len(parts)-2] = "0123456789abcdef" // the digest
	forked := strings.Join(parts, "-")
	c.check(os.Link(segment, forked))
	refuses("has a fork")
	c.check(os.Remove(forked))

	// The restored cluster keeps its backups in the same place.
	next.kill("new")
	next.file.Backup = c.file.Backup
	next.writeFile()
	next.start("new")
	next.must(restore...)
	next.expect("new", "last", "GET", "k")
	next.awaitBackups()
	next.kill("new")
	refuses("choose one with --timeline")
	timeline, _, _ := strings.Cut(filepath.Base(segment), "-log-")
	c.contains(c.mustOffline("backup", "extract", to, c.path("file"), "--unsigned", "--key", key, "--timeline", timeline, "--position", "2"), "position  2\n")
	if left, _ := os.ReadDir(scratch); len(left) > 0 {
		t.Errorf("decrypted data is left in %v", left)
	}
}

func TestScheduledBackupsKeepBothSidesOfARecovery(t *testing.T) {
	if testing.Short() {
		t.Skip("it restarts the cluster twice")
	}
	c, to := newCluster(t, "a", "b", "c"), t.TempDir()
	key := c.formWithBackups(to)
	c.kill("a", "b", "c")
	for _, name := range []string{"b", "c"} {
		c.check(os.RemoveAll(filepath.Join(c.path(name), "RESERVE")))
		c.check(os.CopyFS(c.path(name+"-old"), os.DirFS(c.path(name))))
	}
	c.start("a", "b", "c")
	c.await(ready, "a", "b", "c")
	c.expect("a", "OK", "SET", "side", "1")
	c.awaitBackups()
	c.kill("a", "b", "c")
	for _, name := range []string{"b", "c"} {
		c.check(os.RemoveAll(c.path(name)))
		c.check(os.Rename(c.path(name+"-old"), c.path(name)))
	}
	c.start("b", "c")
	c.await(func(n admin.NodeStatus) bool { return n.Waiting != "" && n.BackedUp > 0 }, "b", "c")
	c.recoverDespite("the scheduled backups have writes that none of these voters has")
	c.expect("b", "OK", "SET", "side", "2")
	c.awaitBackups()
	cluster := c.survey().Nodes[1].ClusterID

	for _, side := range []string{"1", "2"} {
		next := c.successor()
		restore := []string{"restore", to, "--unsigned", "--key", key, "--scratch", c.dir}
		next.refuses("choose one with --timeline", restore...)
		next.must(append(restore, "--timeline", fmt.Sprintf("%016x-%s", cluster, side))...)
		next.expect("new", side, "GET", "side")
	}
}
