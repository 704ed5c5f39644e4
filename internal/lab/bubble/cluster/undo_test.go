package cluster

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/bulk"
	"github.com/perchdb/perch/internal/api/movein"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/sys/config"
)

func (c *Cluster) undo(before, after *movein.File) (done movein.Undone, troubles []string) {
	c.t.Helper()
	done, troubles, err := c.tryUndo(c.t.Context(), movein.Undo{Before: before, After: after}, nil)
	c.check(err)
	return done, troubles
}

// tryUndo may wrap the link.
func (c *Cluster) tryUndo(ctx context.Context, u movein.Undo, wrap func(bulk.Link) bulk.Link) (done movein.Undone, troubles []string, err error) {
	var named *[]string
	if u.Target, u.Report, named = c.importer(); wrap != nil {
		u.Target.Link = wrap(u.Target.Link)
	}
	done, err = u.Run(ctx)
	return done, slices.Compact(slices.Sorted(slices.Values(*named))), err
}

func TestAnUndoTakesBackAnyChanges(t *testing.T) {
	eachExportSeed(t, func(t *testing.T, seed uint64) {
		c, app := startAlone(t, "undo")
		r := rand.New(rand.NewPCG(seed, 0))
		c.writeRandomly(app, r, 200, "p:", "p:1", "p:2")
		want, before := c.contents(app, ""), c.export("p:")
		c.writeRandomly(app, r, 200, "p:", "p:1", "p:2")
		after := c.export("p:")
		if done, troubles := c.undo(before, after); done.Undone == 0 || len(troubles) > 0 {
			t.Fatalf("it did %+v, and left %q", done, troubles)
		}
		c.expectSame("the cluster", c.contents(app, ""), want)
		if done, troubles := c.undo(before, after); done != (movein.Undone{}) {
			t.Errorf("a second run did %+v, and left %q", done, troubles)
		}
	})
}

type undoCase struct {
	start, deploy, since, want string // K stands for the key
	isLeft                     bool
}

func TestAnUndoKeepsWhatWasWrittenSince(t *testing.T) {
	const later = " 2000000000000"
	cases := map[string]undoCase{
		"another field":      {"HSET K a 1 b 1", "HSET K a bad junk 1; HDEL K b", "HSET K bought 1", "HSET K a 1 b 1 bought 1", false},
		"the same field":     {"HSET K a 1 b 1", "HSET K a bad b bad", "HSET K a 3", "HSET K a 3 b 1", true},
		"not touched":        {"SET K 1", "", "SET K 2", "SET K 2", false},
		"made since":         {"", "", "SET K 2", "SET K 2", false},
		"a counter":          {"SET K 5", "SET K 0", "INCR K", "SET K 1", true},
		"deleted since":      {"SADD K a b", "SREM K a", "DEL K", "", true},
		"made anew":          {"SADD K a; PEXPIREAT K" + later, "DEL K", "SADD K bought", "SADD K a bought", true},
		"bought for good":    {"SET K 1 PXAT" + later, "DEL K", "SET K 1", "SET K 1", true},
		"member for good":    {"SADD K a; PEXPIREAT K" + later, "DEL K", "SADD K a", "SADD K a", true},
		"added for good":     {"SADD K a; PEXPIREAT K" + later, "PERSIST K", "SADD K bought", "SADD K a bought", true},
		"made with a life":   {"", "HSET K junk 1; PEXPIREAT K" + later, "HSET K bought 1", "HSET K bought 1", false},
		"value with a life":  {"", "SET K 1 PXAT" + later, "INCR K", "SET K 2 PXAT" + later, true},
		"deleted with life":  {"RPUSH K a; PEXPIREAT K" + later, "SET K 1 PXAT 2000000000001", "", "RPUSH K a; PEXPIREAT K" + later, false},
		"set anew":           {"SET K 1 PXAT" + later, "PERSIST K", "SET K 2", "SET K 2", true},
		"all members":        {"SADD K a; PEXPIREAT K" + later, "SADD K b; SREM K a", "", "SADD K a; PEXPIREAT K" + later, false},
		"fewer members":      {"SADD K a b; PEXPIREAT K" + later, "SADD K c; SREM K a b", "", "SADD K a b; PEXPIREAT K" + later, false},
		"more members":       {"SADD K z; PEXPIREAT K" + later, "SADD K a b; SREM K z", "", "SADD K z; PEXPIREAT K" + later, false},
		"another type":       {"SET K 1", "DEL K; HSET K a 1", "HSET K bought 1", "HSET K bought 1", true},
		"a list":             {"RPUSH K a b", "LPOP K", "RPUSH K c", "RPUSH K b c", true},
		"ended by itself":    {"SET K 1 PX 5000", "DEL K", "SET K 2", "SET K 2", false},
		"outlived":           {"HSET K a 1; PEXPIRE K 5000", "PEXPIREAT K" + later, "PERSIST K", "HSET K a 1", true},
		"sliding":            {"HSET K a 1; PEXPIRE K 5000", "HSET K a bad", "PEXPIREAT K" + later, "HSET K a 1; PEXPIREAT K" + later, false},
		"saved from its end": {"SET K 1 PX 5000", "PERSIST K", "", "", false},
		"renewed since":      {"SET K 1", "PEXPIREAT K" + later, "PEXPIREAT K 2000000000001", "SET K 1 PXAT 2000000000001", true},
		"given a short life": {"HSET K a 1", "PEXPIRE K 5000", "", "HSET K a 1", false},
	}
	t.Run("without the log", func(t *testing.T) { playUndo(t, cases, false) })
	maps.Copy(cases, map[string]undoCase{
		"the same value":   {"", "SET K 1", "SET K 1", "SET K 1", true},
		"the same item":    {"HSET K a 1", "HSET K a bad sword 1", "HSET K sword 1", "HSET K a 1 sword 1", true},
		"used and bought":  {"SADD K a", "SADD K sword", "SREM K sword; SADD K sword", "SADD K a sword", true},
		"the same score":   {"ZADD K 1 a", "ZADD K 2 a", "ZINCRBY K 1 a; ZADD K 2 a", "ZADD K 2 a", true},
		"the same list":    {"RPUSH K a", "RPUSH K b", "RPOP K; RPUSH K b", "RPUSH K a b", true},
		"deleted again":    {"SET K 1", "DEL K", "SET K 2; DEL K", "", true},
		"kept for good":    {"SET K 1 PXAT" + later, "PERSIST K", "SET K 1", "SET K 1", true},
		"only renewed":     {"SET K 1", "SET K 2", "PEXPIREAT K" + later, "SET K 1 PXAT" + later, false},
		"bought again":     {"SADD K a", "SADD K sword junk", "SADD K sword", "SADD K a sword", true},
		"scored again":     {"ZADD K 1 a", "ZADD K 1 1 1 b", "ZADD K NX 1 b", "ZADD K 1 a 1 b", true},
		"claimed again":    {"", "SET K 1", "SETNX K 2", "SET K 1", true},
		"removed again":    {"SADD K a b c", "SREM K a b", "SREM K a", "SADD K b c", true},
		"moved in again":   {"SADD K a", "SADD K b", "SADD other b; SMOVE other K b", "SADD K a b", true},
		"by a script":      {"SADD K a", "SADD K b", "EVAL return(redis.call('SADD',KEYS[1],'b')) 1 K", "SADD K a b", true},
		"bull:undeclared":  {"SADD K a", "SADD K b", "EVAL return(redis.call('SADD',ARGV[1],'b')) 1 bull:id K", "SADD K a b", true},
		"renamed over":     {"SADD K a", "SADD K b", "SADD other a b; RENAME other K", "SADD K a b", true},
		"reset":            {"HSET K a 1 b 1", "HDEL K a", "DEL K; HSET K c 1", "HSET K c 1", true},
		"reset by its TTL": {"HSET K a 1 b 1", "HDEL K a", "PEXPIREAT K 5; HSET K c 1", "HSET K c 1", true},
		"ended and remade": {"HSET K a 1 b 1", "HDEL K a", "PEXPIRE K 1; wait; HSET K c 1", "HSET K c 1", true},
		"erased":           {"HSET K a 1", "DEL K", "HSET K seen 1; DEL K", "", true},
		"trial replaced":   {"SADD K a; PEXPIREAT K" + later, "PERSIST K", "DEL K; SADD K b", "SADD K b", true},
		"trial bought":     {"SADD K a; PEXPIREAT K" + later, "PERSIST K", "SADD K a", "SADD K a", true},
		"trial kept":       {"SET K 1 PXAT" + later, "PERSIST K", "EXPIRE K 99; PERSIST K", "SET K 1", true},
		"gift kept":        {"", "SADD K a; PEXPIREAT K" + later, "PERSIST K", "SADD K a", true},
		"gift renewed":     {"", "SET K 1 PX 5000", "PEXPIREAT K" + later, "SET K 1 PXAT" + later, true},
		"mended by hand":   {"SET K 1", "SET K 2", "SET K 1", "SET K 1", false},
	})
	t.Run("with the log", func(t *testing.T) { playUndo(t, cases, true) })
}

func playUndo(t *testing.T, cases map[string]undoCase, hasLog bool) {
	bubble.Test(t, func(t *testing.T) {
		c := Start(t, Options{Name: "undo", Voters: []string{"a"}, File: func(file *config.Cluster) {
			if !hasLog {
				file.LogMaxAge = time.Minute
			}
		}})
		app := c.Redis(c.Nodes[0].Client)
		_, model := startAlone(t, "model")
		var files []*movein.File
		var left []string
		for step := range 3 {
			for key, k := range cases {
				key = strings.ReplaceAll(key, " ", "-")
				for commands := range strings.SplitSeq([]string{k.start, k.deploy, k.since}[step], "wait") {
					c.run(app, strings.ReplaceAll(commands, " K", " "+key))
					time.Sleep(2 * time.Millisecond)
				}
				if step == 0 {
					c.run(model, strings.ReplaceAll(k.want, " K", " "+key))
				} else if step == 1 && k.isLeft {
					left = append(left, key)
				}
			}
			files = append(files, c.export(""))
		}
		if time.Sleep(6 * time.Second); !hasLog {
			c.outliveLog(app)
		}
		u := movein.Undo{Before: files[0], After: files[1], AcceptsGap: !hasLog}
		for range 2 {
			done, troubles, err := c.tryUndo(t.Context(), u, nil)
			if c.check(err); !slices.Equal(troubles, slices.Sorted(slices.Values(left))) || (done.Gap == nil) != hasLog {
				t.Errorf("it did %+v, and named\n%q, and not\n%q", done, troubles, slices.Sorted(slices.Values(left)))
			}
			c.expectSame("the cluster", c.contents(app, ""), c.contents(model, ""))
		}
	})
}

// outliveLog is for a cluster whose log_max_age is a minute.
func (c *Cluster) outliveLog(app *redis.Client) {
	for range 4 {
		time.Sleep(time.Minute)
		c.run(app, "DEL other")
	}
}

// A hookedLink calls a function before each command.
type hookedLink struct {
	bulk.Link
	before func(command []byte)
}

func (l hookedLink) Send(ctx context.Context, command *client.Command, handler client.Handler) {
	l.before(command.AppendTo(nil))
	l.Link.Send(ctx, command, handler)
}

// beforeFirstScript does something after an undo's first reading of the log for a script.
func beforeFirstScript(act func()) func(bulk.Link) bulk.Link {
	act = sync.OnceFunc(act)
	return func(link bulk.Link) bulk.Link {
		return hookedLink{link, func(command []byte) {
			if bytes.Contains(command, []byte("EVAL")) {
				act()
			}
		}}
	}
}

func TestAnUndoKeepsWhatIsWrittenJustBeforeItsScript(t *testing.T) {
	for write, want := range map[string][]string{
		"SADD m a": {"m"}, "SET s 1": {"s"}, "HSET h gone 2; HDEL h gone": {"h"}, "RPOP l; RPUSH l b": {"l"}, "PERSIST z": {"z"}, "HSET h other 1; SADD m b": nil,
	} {
		bubble.Test(t, func(t *testing.T) {
			c, app := startAlone(t, "undo")
			c.run(app, "HSET h kept 1 gone 1; RPUSH l a; SADD m b")
			before, old := c.export(""), c.contents(app, "")
			c.run(app, "SET s 1; HDEL h gone; SADD m a; RPUSH l b; ZADD z 1e300 a")
			after, damaged := c.export(""), c.contents(app, "")
			_, named, err := c.tryUndo(t.Context(), movein.Undo{Before: before, After: after}, beforeFirstScript(func() {
				c.Nodes[0].Crash() // A watch outlasts that.
				c.Nodes[0].Start()
				c.AwaitHealth()
				c.run(app, write)
			}))
			if c.check(err); !slices.Equal(named, want) {
				t.Errorf("after %s it named %q", write, named)
			}
			for _, key := range want {
				old[key] = damaged[key]
			}
			c.run(app, "HDEL h other")
			c.expectSame("after "+write+", the cluster", c.contents(app, ""), old)
		})
	}
}

func TestASupersededUndoWritesNothingMore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, app := startAlone(t, "undo")
		c.run(app, "HSET a plan old")
		before, unrelated := c.export("a"), c.export("b")
		c.run(app, "HSET a plan new")
		after, want := c.export("a"), c.contents(app, "")
		_, _, err := c.tryUndo(t.Context(), movein.Undo{Before: before, After: after}, beforeFirstScript(func() { c.load(unrelated, false) }))
		if !errors.Is(err, bulk.ErrSuperseded) {
			t.Errorf("it ended with %v", err)
		}
		c.expectSame("the cluster", c.contents(app, ""), want)
	})
}

func TestAnUndoWithoutProofWritesNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := Start(t, Options{Name: "undo", Voters: []string{"a"}, File: func(file *config.Cluster) { file.LogMaxAge = time.Minute }})
		app, before := c.Redis(c.Nodes[0].Client), c.export("")
		c.run(app, "MSET unseen 1 seen 1")
		after := c.export("")
		refuses := func(c *Cluster, u movein.Undo, reason string) {
			t.Helper()
			app := c.Redis(c.Nodes[0].Client)
			want := c.contents(app, "")
			_, _, err := c.tryUndo(t.Context(), u, nil)
			c.expectFailure(err, reason)
			if c.expectSame("the cluster", c.contents(app, ""), want); app.Do(t.Context(), "FENCE", 0).Val() != int64(0) {
				t.Errorf("it has stopped other runs, although %s", reason)
			}
		}

		restored, there := startAlone(t, "restored") // It stands for a backup from before the deploy.
		for range 2 {
			refuses(restored, movein.Undo{Before: before, After: after, AcceptsGap: true}, "is not the later export's")
			restored.run(there, "SET seen 1")
		}
		ofLastRelease := *after
		ofLastRelease.History = ""
		refuses(restored, movein.Undo{Before: before, After: &ofLastRelease}, "has been restored")
		ofLastRelease.LogID = ""
		refuses(c, movein.Undo{Before: before, After: &ofLastRelease}, "does not say of which log")

		c.run(app, "SET unseen 1")
		c.outliveLog(app)
		c.run(app, "SET seen 1")
		refuses(c, movein.Undo{Before: before, After: after}, "has been trimmed")
		done, named, err := c.tryUndo(t.Context(), movein.Undo{Before: before, After: after, AcceptsGap: true}, nil)
		if c.check(err); !errors.Is(done.Gap, movein.ErrNoProof) || done.Undone != 1 || !slices.Equal(named, []string{"seen"}) {
			t.Errorf("it did %+v, and named %q", done, named)
		}
	})
}

// An older command would refuse an export with a history.
func TestAnUndoWaitsForTheUpgrade(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := Start(t, Options{Voters: []string{"a"}, SkipUpgrade: true})
		app, before := c.Redis(c.Nodes[0].Client), c.export("")
		c.run(app, "SET junk 1")
		u := movein.Undo{Before: before, After: c.export("")}
		_, _, err := c.tryUndo(t.Context(), u, nil)
		c.expectFailure(err, "perch upgrade")
		if u.After.History != "" || app.Exists(t.Context(), "junk").Val() != 1 {
			t.Errorf("the export has the history %q, or the key is gone", u.After.History)
		}
	})
}
