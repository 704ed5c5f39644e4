package cluster

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/api/bulk"
	"github.com/perchdb/perch/internal/api/movein"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/node"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/config"
)

var exportSeeds = flag.Uint64("export-seeds", 2, "how many seeds the tests of exports play")

func startAlone(t *testing.T, name string) (*Cluster, *redis.Client) {
	c := Start(t, Options{Name: name, Voters: []string{"a"}})
	return c, c.Redis(c.Nodes[0].Client)
}

// export returns a file that has passed its check.
func (c *Cluster) export(prefix string, from ...config.Node) *movein.File {
	c.t.Helper()
	if from == nil {
		from = c.File.Nodes
	}
	var text bytes.Buffer
	_, err := c.Operator.Export(c.t.Context(), admin.ExportOrder{Prefix: prefix, Nodes: from, Out: &text})
	c.check(err)
	return c.checked(text.Bytes())
}

func (c *Cluster) checked(text []byte) *movein.File {
	c.t.Helper()
	file := &movein.File{Open: func() io.Reader { return bytes.NewReader(text) }}
	c.check(file.Check(func([]byte) error { return nil }))
	return file
}

func (c *Cluster) importer() (movein.Target, *movein.Report, *[]string) {
	troubles := new([]string)
	report := &movein.Report{Progress: func(int64) {}, Trouble: func(key string, _ error) { *troubles = append(*troubles, key) }}
	return movein.Target{Link: bulk.Over(c.Client(client.Options{Region: "a", Timeout: time.Minute}))}, report, troubles
}

func (c *Cluster) load(file *movein.File, mirrors bool) {
	c.t.Helper()
	target, report, troubles := c.importer()
	copied, err := (&movein.Load{File: file, Target: target, Report: report}).Run(c.t.Context())
	if c.check(err); len(*troubles) > 0 {
		c.t.Fatalf("it left out %q", *troubles)
	}
	if mirrors {
		at := &redis.Options{Addr: c.Nodes[0].Client, Dialer: c.Network.Local.DialContext}
		_, err := copied.DeleteExtras(c.t.Context(), file, movein.Nodes{Options: []*redis.Options{at}, Prefixes: []string{file.Prefix}})
		c.check(err)
	}
}

// contents reads all keys by ordinary commands.
func (c *Cluster) contents(app *redis.Client, prefix string) map[string]string {
	c.t.Helper()
	ctx, all := c.t.Context(), map[string]string{}
	keys, err := app.Keys(ctx, prefix+"*").Result()
	c.check(err)
	for _, key := range keys {
		kind := app.Type(ctx, key).Val()
		read := map[string][]any{
			"string": {"GET", key}, "list": {"LRANGE", key, 0, -1}, "set": {"SMEMBERS", key}, "hash": {"HGETALL", key}, "zset": {"ZRANGE", key, 0, -1, "WITHSCORES"},
		}[kind]
		value, err := app.Do(ctx, read...).Result()
		if c.check(err); kind == "set" {
			slices.SortFunc(value.([]any), func(a, b any) int { return strings.Compare(a.(string), b.(string)) })
		}
		all[key] = fmt.Sprintf("%s until %d: %q", kind, app.Do(ctx, "PEXPIRETIME", key).Val(), value)
	}
	return all
}

func (c *Cluster) expectSame(what string, got, want map[string]string) {
	c.t.Helper()
	for key := range maps.Keys(got) {
		if _, isWanted := want[key]; !isWanted {
			c.t.Fatalf("%s has %q too", what, key)
		}
	}
	for key, value := range want {
		if got[key] != value {
			c.t.Fatalf("%s has %q as\n%.300s\nand not\n%.300s", what, key, got[key], value)
		}
	}
}

var awkwardWords = []string{"", "a", "\x00", "\xff\xfe", "\"\\\n", "é\u2028", "\ufffd", "\ufeff", "\xed\xa0\x80", `{"base64":"AA=="}`, "1:"}

// randomWrite may fail for its key's type. It gives the same result whenever it is replayed.
func randomWrite(r *rand.Rand, prefixes ...string) []any {
	word := func() string { return awkwardWords[r.IntN(len(awkwardWords))] + strings.Repeat("x", r.IntN(2)) }
	key := prefixes[r.IntN(len(prefixes))] + word()
	score := []string{"0", "-inf", "inf", "0.1", "1e300", "-5e-324", "12345678901234567"}[r.IntN(7)]
	deadline := time.Date(2031, 1, 1, 0, 0, r.IntN(9), 1e6, time.UTC).UnixMilli()
	many := func(command string, member func(name string) []any) []any {
		words := []any{command, key}
		for range []int{1, 3, 900, 2500}[r.IntN(2+2*r.IntN(2))] {
			words = append(words, member(fmt.Sprint(word(), r.IntN(400)))...)
		}
		return words
	}
	switch r.IntN(12) {
	case 0:
		return []any{"SET", key, word()}
	case 1:
		return []any{"SET", key, word(), "PXAT", deadline}
	case 2, 3:
		return many("HSET", func(name string) []any { return []any{name, word()} })
	case 4:
		return many("SADD", func(name string) []any { return []any{name} })
	case 5:
		words := many("ZADD", func(name string) []any { return []any{score, name} })
		return words[:min(len(words), 2+2*1000)] // New scores for many more would be too much work for one command.
	case 6:
		return []any{"RPUSH", key, word(), word()}
	case 7:
		return many([]string{"HDEL", "SREM", "ZREM"}[r.IntN(3)], func(name string) []any { return []any{name} })
	case 8:
		return []any{"PEXPIREAT", key, deadline}
	case 9:
		return []any{"PERSIST", key}
	}
	return []any{"DEL", key}
}

func (c *Cluster) writeRandomly(app *redis.Client, r *rand.Rand, count int, prefixes ...string) {
	c.t.Helper()
	for range count {
		write := randomWrite(r, prefixes...)
		if err := app.Do(c.t.Context(), write...).Err(); err != nil && !redis.HasErrorPrefix(err, "WRONGTYPE") {
			c.t.Errorf("%s %q with %d words: %v", write[0], write[1], len(write), err)
		}
	}
}

// replay runs the commands of a log's first entries on another cluster.
func (c *Cluster) replay(from, to *redis.Client, through uint64) {
	c.t.Helper()
	for next := uint64(1); next <= through; {
		entries, err := from.XRangeN(c.t.Context(), "perch:log", fmt.Sprint(next), fmt.Sprint(through), 50).Result()
		c.check(err)
		for _, e := range entries {
			var command []any
			for rest := strings.SplitN(e.Values["command"].(string), "\r\n", 2)[1]; rest != ""; {
				head, tail, _ := strings.Cut(rest, "\r\n")
				size, _ := strconv.Atoi(head[1:])
				command, rest = append(command, tail[:size]), tail[size+2:]
			}
			if err := to.Do(c.t.Context(), command...).Err(); !redis.HasErrorPrefix(err, "WRONGTYPE") {
				c.check(err)
			}
			next++
		}
	}
}

func eachExportSeed(t *testing.T, play func(*testing.T, uint64)) {
	for seed := range *exportSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if seed > 0 {
				tool.SkipIfShort(t)
			}
			bubble.Test(t, func(t *testing.T) { play(t, seed) })
		})
	}
}

// Every other seed plays on a cluster in which no node has all keys.
func TestAnExportUnderWritesIsTheStateAtItsPosition(t *testing.T) {
	eachExportSeed(t, func(t *testing.T, seed uint64) {
		o := Options{}
		if seed%2 == 1 {
			o = inHalves()
		}
		o.Node = func(o *node.Options) { o.LogRetention = 64 << 20 }
		c := Start(t, o)
		for _, voter := range c.Nodes[:3*(seed%2)] {
			c.reshare(voter, "1/2")
		}
		app := c.Redis(c.Nodes[0].Client)
		long := make([]any, 4500)
		for i := range long {
			long[i] = fmt.Sprint(awkwardWords[i%len(awkwardWords)], i)
		}
		c.check(app.RPush(t.Context(), "p:long", long...).Err())
		var writers sync.WaitGroup
		var isExported atomic.Bool
		for i := range uint64(6) {
			writer := c.Redis(c.Nodes[i%3].Client)
			writers.Go(func() {
				r := rand.New(rand.NewPCG(seed, i))
				for isLast := false; !isLast; {
					isLast = isExported.Load()
					c.writeRandomly(writer, r, 5, "p:", "p:\xff", "p;", "p", "\xff\xfe")
				}
			})
		}
		time.Sleep(2 * time.Second)
		c.check(app.Set(t.Context(), "p:last", "acknowledged", 0).Err())
		prefix := []string{"p:", "", "", "p:"}[seed%4]
		file := c.export(prefix, c.File.Nodes[(seed+1)%3])
		isExported.Store(true)
		writers.Wait()
		if last := app.XLen(t.Context(), "perch:log").Val(); uint64(last) < file.Position+20 {
			t.Fatalf("the export has position %d, and the writes ended at %d", file.Position, last)
		}

		_, model := startAlone(t, "model")
		c.replay(app, model, file.Position)
		want := c.contents(model, prefix)
		if want["p:last"] == "" || len(want) != int(file.Keys) {
			t.Fatalf("the export has %d keys, and the log had %d, with %q", file.Keys, len(want), want["p:last"])
		}
		empty, copied := startAlone(t, "copy")
		empty.load(file, false)
		c.expectSame("a new cluster", c.contents(copied, ""), want)

		others := c.contents(app, "")
		maps.DeleteFunc(others, func(key, _ string) bool { return strings.HasPrefix(key, prefix) })
		c.load(file, true)
		maps.Copy(want, others)
		c.expectSame("the same cluster", c.contents(app, ""), want)
	})
}

func (c *Cluster) run(app *redis.Client, commands string) {
	c.t.Helper()
	for line := range strings.SplitSeq(commands, ";") {
		var command []any
		for word := range strings.FieldsSeq(line) {
			command = append(command, word)
		}
		if command != nil {
			c.check(app.Do(c.t.Context(), command...).Err())
		}
	}
}

// Keys with one deadline vanish together, but are cleared away a few at a time.
func TestAnExportSaysWhichKeysHadEnded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, app := startAlone(t, "export")
		c.run(app, "SET trial 1 PX 1000; SET pass 1 PX 9000")
		deadline := app.PExpireTime(t.Context(), "trial").Val().Milliseconds()
		time.Sleep(2 * time.Second)
		if closed := c.export("").Closed; closed < deadline || closed > time.Now().UnixMilli() {
			t.Errorf("a key has ended at %d, and the export is closed through %d", deadline, closed)
		}
	})
}

func TestAnImportKeepsTheKeysMadeSince(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, app := startAlone(t, "import")
		c.run(app, "SET session old PX 1000; HSET items a 1")
		file := c.export("")
		time.Sleep(2 * time.Second)
		c.run(app, "SET session new; SET bought 1")
		want := c.contents(app, "")
		c.run(app, "DEL items; SET items bad PX 90000")
		c.load(file, false)
		c.expectSame("the cluster", c.contents(app, ""), want)
	})
}

func TestAnExportWithTheLongestPrefixIsMirrored(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, app := startAlone(t, "import")
		for _, prefix := range []string{strings.Repeat("x", 300), strings.Repeat(`*[\?`, kv.MaxKeySize/4)[1:]} {
			c.run(app, "FLUSHALL; MSET "+prefix+"a 1 "+prefix[:len(prefix)-1]+" 1")
			file := c.export(prefix)
			c.run(app, "SET "+prefix+"b 1")
			if c.load(file, true); app.Exists(t.Context(), prefix+"b").Val() != 0 || app.DBSize(t.Context()).Val() != 2 {
				t.Errorf("with a prefix of %d bytes, it has deleted the wrong keys", len(prefix))
			}
			c.expectFailure(app.Keys(t.Context(), "*"+kv.PatternFor(prefix)).Err(), "too long")
		}
	})
}

// A strictLink stands for a cluster whose collections are so large that few members are too much work.
type strictLink struct{ bulk.Link }

func (l strictLink) Send(ctx context.Context, command *client.Command, handler client.Handler) {
	if command.Size() > 4<<10 {
		handler.Handle(client.Reply{}, client.ServerError("ERR the command is too much work, and had no effect"))
		return
	}
	l.Link.Send(ctx, command, handler)
}

func TestAnImportSplitsWhatIsTooMuchWork(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, app := startAlone(t, "import")
		for _, members := range []int{701, 2501} {
			pairs := make([]any, 2*members)
			for i := range pairs {
				pairs[i] = i
			}
			c.check(app.HSet(t.Context(), fmt.Sprint("hash", members), pairs...).Err())
			c.check(app.RPush(t.Context(), fmt.Sprint("list", members), pairs...).Err())
		}
		want, file := c.contents(app, ""), c.export("")
		c.run(app, "FLUSHALL")
		target, report, _ := c.importer()
		target.Link = strictLink{target.Link}
		_, err := (&movein.Load{File: file, Target: target, Report: report}).Run(t.Context())
		c.check(err)
		c.expectSame("the cluster", c.contents(app, ""), want)
	})
}

func TestAnExportNeedsTheRightToReadItsPrefix(t *testing.T) {
	password, hash, err := access.DrawPassword()
	if err != nil {
		t.Fatal(err)
	}
	bubble.Test(t, func(t *testing.T) {
		c := Start(t, Options{Voters: []string{"a"}, Login: access.Login{User: "root", Password: password}, File: func(file *config.Cluster) {
			file.Users = []access.User{{Name: "root", PasswordHash: hash, Admin: []string{""}}, {Name: "shop", PasswordHash: hash, Read: []string{"ent:"}}}
		}})
		c.run(c.RedisOn(c.Network.Local, &redis.Options{Addr: c.Nodes[0].Client, Username: "root", Password: password}), "MSET ent:1 a ent secret")
		shop := admin.NewClient(c.File, access.Login{User: "shop", Password: password}, io.Discard)
		shop.Dial = c.Network.Local.Dial
		for prefix, mayRead := range map[string]bool{"ent:": true, "ent:1": true, "ent": false, "": false} {
			var text bytes.Buffer
			s, err := shop.Export(t.Context(), admin.ExportOrder{Prefix: prefix, Nodes: c.File.Nodes, Out: &text})
			isRefused := err != nil && strings.Contains(err.Error(), "may not read") && text.Len() == 0
			if mayRead && (err != nil || s.Keys != 1) || !mayRead && !isRefused {
				t.Errorf("the prefix %q gave %v, and\n%s", prefix, err, &text)
			}
		}
	})
}

// A breakingFile is a file that calls a function at its first write.
type breakingFile struct {
	bytes.Buffer
	trip func()
}

func (w *breakingFile) Write(p []byte) (int, error) {
	w.trip()
	return w.Buffer.Write(p)
}

func TestAnExportThatBreaksBeginsAgainOrFails(t *testing.T) {
	tool.SkipIfShort(t)
	bubble.Test(t, func(t *testing.T) {
		c := Start(t, Options{})
		app, noise := c.Redis(c.Nodes[0].Client), rand.NewChaCha8([32]byte{})
		const keys = 24
		for i := range keys {
			value := make([]byte, 1<<20)
			_, _ = noise.Read(value) // It never fails.
			c.check(app.Set(t.Context(), fmt.Sprint(i), value, 0).Err())
		}
		for _, rewinds := range []bool{true, false} {
			leader := c.Leader() // It is not asked while another will answer.
			sender := c.Nodes[(slices.Index(c.Nodes, leader)+1)%3]
			out := &breakingFile{trip: sync.OnceFunc(sender.Crash)}
			order := admin.ExportOrder{Nodes: []config.Node{leader.Node, sender.Node}, Out: out}
			if rewinds {
				order.Rewind = func() error { out.Reset(); return nil }
			}
			_, err := c.Operator.Export(t.Context(), order)
			if rewinds && (err != nil || c.checked(out.Bytes()).Keys != keys) || !rewinds && (err == nil || errors.Is(err, context.Canceled)) {
				t.Fatalf("the export that may rewind (%v) gave %v", rewinds, err)
			}
			if !rewinds {
				c.expectFailure(err, "the connection ended early")
			}
			sender.Start()
			c.AwaitHealth()
		}
	})
}

func TestAnExportNamesTheShareThatItLacks(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := startSplit(t)
		c.moveLeader(c.Nodes[2])
		c.fillLarge()
		out := &breakingFile{trip: sync.OnceFunc(func() {
			for _, keeper := range c.Nodes[3:] {
				keeper.Crash()
			}
		})}
		_, err := c.Operator.Export(t.Context(), admin.ExportOrder{Nodes: c.File.Nodes[:1], Out: out})
		c.expectFailure(err, "no node that stores bins 32768 to 65535 answers")
	})
}

func TestAnExportEndsThoughAShareIsFrozen(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := startSplit(t)
		c.moveLeader(c.Nodes[2])
		c.fillLarge()
		out := &breakingFile{trip: sync.OnceFunc(func() {
			for _, keeper := range c.Nodes[3:] {
				keeper.Host.Freeze()
				t.Cleanup(keeper.Host.Thaw)
			}
		})}
		var breaks []time.Time
		began, rewind := time.Now(), func() error { breaks = append(breaks, time.Now()); return nil }
		_, err := c.Operator.Export(t.Context(), admin.ExportOrder{Nodes: c.File.Nodes, Out: out, Rewind: rewind})
		c.expectFailure(err, "no node that stores bins 32768 to 65535 answers")
		// A sender waits 25 s for a keeper. If it is frozen itself, the command waits a minute for it.
		if first, rest := breaks[0].Sub(began), time.Since(breaks[0]); first > 65*time.Second || rest > 5*time.Second {
			t.Errorf("the first try took %v, and the others %v", first, rest)
		}
	})
}

func TestANodeThatIsCutOffGivesNoExport(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := Start(t, Options{})
		c.Network.Cut(c.Nodes[2].Host, c.Nodes[0].Host)
		c.Network.Cut(c.Nodes[2].Host, c.Nodes[1].Host)
		var text bytes.Buffer
		if _, err := c.Operator.Export(t.Context(), admin.ExportOrder{Nodes: c.File.Nodes[2:], Out: &text}); err == nil || text.Len() > 0 {
			t.Errorf("it gave %v, and %q", err, &text)
		}
	})
}
