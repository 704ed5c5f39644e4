package compat

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"

	"github.com/perchdb/perch/internal/lab/tool"
)

// Each client is used with its default settings, for the same tour: a string with a
// deadline, a hash, a set, a watched transaction, a scan and the log.

func wantAll(t *testing.T, output string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(output, part) {
			t.Errorf("%q is missing from:\n%s", part, output)
		}
	}
}

type failingLog struct{ t *testing.T }

func (l failingLog) Printf(_ context.Context, format string, args ...any) {
	l.t.Errorf("go-redis warns: "+format, args...)
}

func TestGoRedis(t *testing.T) {
	db, ctx := redis.NewClient(&redis.Options{Addr: startPerch(t)}), t.Context()
	defer db.Close()
	redis.SetLogger(failingLog{t})
	defer logging.Disable() // The logger is the whole process's.
	check(t, db.Set(ctx, "ban", "x", time.Hour).Err())
	check(t, db.HSet(ctx, "player", "level", 3).Err())
	buy := func(meddle bool) error {
		return db.Watch(ctx, func(tx *redis.Tx) error {
			if meddle { // the key is as absent afterwards as before
				db.Set(ctx, "coins", 1, 0)
				db.Del(ctx, "coins")
			}
			_, err := tx.TxPipelined(ctx, func(p redis.Pipeliner) error {
				p.DecrBy(ctx, "coins", 5)
				p.SAdd(ctx, "items", "sword")
				return nil
			})
			return err
		}, "coins")
	}
	if err := buy(true); err != redis.TxFailedErr {
		t.Errorf("WATCH missed a key that came and went: %v", err)
	}
	check(t, buy(false))
	keys, _, err := db.Scan(ctx, 0, "*s", 0).Result()
	check(t, err)
	id := db.XAdd(ctx, &redis.XAddArgs{Stream: "perch:log", Values: []string{"event", "won"}}).Val()
	streams, err := db.XRead(ctx, &redis.XReadArgs{Streams: []string{"perch:log", "5"}}).Result()
	check(t, err)
	got := fmt.Sprintln(db.TTL(ctx, "ban").Val() > time.Minute, db.HGetAll(ctx, "player").Val(), db.SMembers(ctx, "items").Val(),
		db.Get(ctx, "coins").Val(), keys, id, streams[0].Messages[0].Values["event"])
	wantAll(t, got, "true map[level:3] [sword] -5 [coins items] 6-0 won")
}

func portOf(t *testing.T, address string) string {
	_, port, err := net.SplitHostPort(address)
	check(t, err)
	return port
}

func TestNodeClients(t *testing.T) {
	t.Parallel()
	for client, module := range map[string]string{"ioredis": "ioredis", "node-redis": "redis"} {
		t.Run(client, func(t *testing.T) {
			tool.Need(t, "node")
			if _, err := os.Stat(filepath.Join("testdata/node/node_modules", module)); err != nil {
				tool.Missing(t, client)
			}
			if out := run(t, "node", "testdata/node/"+client+".mjs", portOf(t, startPerch(t))); out != "ok\n" {
				t.Error(out)
			}
		})
	}
}

func TestPythonRedis(t *testing.T) {
	const python = "/usr/bin/python3" // Debian's, whatever else is on the path
	if exec.Command(python, "-c", "import redis").Run() != nil {
		tool.Missing(t, "redis-py")
	}
	wantAll(t, run(t, python, "testdata/tour.py", portOf(t, startPerch(t))), "ok")
}

func TestRedisCLI(t *testing.T) {
	tool.Need(t, "redis-cli")
	port := portOf(t, startPerch(t))
	session := exec.Command("redis-cli", "-p", port)
	session.Stdin = strings.NewReader("SET ban x EX 3600\nWATCH coins\nMULTI\nDECRBY coins 5\nSADD items sword\nEXEC\nHSET player level 3\nHGETALL player\nXLEN perch:log\n")
	out, err := session.CombinedOutput()
	check(t, err)
	wantAll(t, string(out), "OK\nOK\nOK\nQUEUED\nQUEUED\n-5\n1\n1\nlevel\n3\n3\n")
	wantAll(t, run(t, "redis-cli", "-p", port, "--scan", "--pattern", "*s"), "coins\nitems\n")
	wantAll(t, run(t, "redis-cli", "-p", port, "--bigkeys"), "Sampled 4 keys", "Biggest   hash found")
}

func TestYCSB(t *testing.T) {
	tool.Need(t, "go-ycsb")
	common := []string{"redis", "-p", "redis.addr=" + startPerch(t), "-p", "recordcount=200", "-p", "operationcount=400", "-p", "threadcount=4",
		"-p", "readproportion=0.5", "-p", "updateproportion=0.5"}
	out := run(t, "go-ycsb", append([]string{"load"}, common...)...) + run(t, "go-ycsb", append([]string{"run"}, common...)...)
	if wantAll(t, out, "INSERT", "Count: 200", "READ", "UPDATE"); strings.Contains(out, "_ERROR") {
		t.Error(out)
	}
}

func TestExamples(t *testing.T) {
	tool.KeepInShort(t)
	t.Parallel()
	_, nodes := startCluster(t, 0, "use", "usw", "euw")
	out := run(t, filepath.Join(programs, "kestrel"), "-here", nodes[0], "-there", nodes[2])
	wantAll(t, out, "no shield", "40 coins and the items [sword]", "a ban of 2s ended", "true and false, and the match has moved to server-3")
	out = run(t, filepath.Join(programs, "logconsumer"), "-nodes", "127.0.0.1:1,"+nodes[1], "-after", "1-0", "-count", "6")
	wantAll(t, out, "going on after 1-0", `2-0 ["EXEC" "3" "DECRBY"`, `-0 ["EXPIRED" "ban:`) // That may follow the three later writes.
}

// The second cluster stands for the first after a restore or a forced recovery: it has other writes under the same ids.
func TestTheLogConsumerStopsAtAnotherLog(t *testing.T) {
	t.Parallel()
	before, first := startCluster(t, 0, "use")
	_, second := startCluster(t, 0, "use")
	fill := func(address string, writes int) (logID string) {
		db := redis.NewClient(&redis.Options{Addr: address, ReadTimeout: patience})
		defer db.Close()
		for range writes {
			check(t, db.Set(t.Context(), "node", address, 0).Err())
		}
		await(t, "the node names its log", func() bool {
			logID, _ = db.Do(t.Context(), "LOGID").Text() // It is empty without a lease.
			return logID != ""
		})
		return logID
	}
	logID := fill(first[0], 1)
	fill(second[0], 2)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	consumer := exec.CommandContext(ctx, filepath.Join(programs, "logconsumer"), "-nodes", first[0]+","+second[0], "-log", logID, "-count", "2")
	var complaints strings.Builder
	consumer.Stderr = &complaints
	output, err := consumer.StdoutPipe()
	check(t, err)
	check(t, consumer.Start())
	entries := bufio.NewScanner(output)
	entries.Scan()
	check(t, before.Kill("all"))
	if entries.Scan() {
		t.Errorf("it went on with %s", entries.Text())
	}
	if consumer.Wait() == nil {
		t.Error("it reported success")
	}
	wantAll(t, complaints.String(), "restored or recovered")
}
