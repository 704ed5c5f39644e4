package compat

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/devcluster"
	"github.com/perchdb/perch/internal/lab/geo"
	"github.com/perchdb/perch/internal/lab/harness"
	"github.com/perchdb/perch/internal/lab/tool"
)

func startMove(t *testing.T) (source *oldRedis, target session, config string) {
	tool.SkipIfShort(t)
	source = startOldRedis(t, tool.Redis7)
	c, addresses := startCluster(t, 0, "use")
	return source, connect(t, "tcp", addresses[0]), c.ConfigPath()
}

func TestAnEarlierImportCannotUndoALaterOne(t *testing.T) {
	t.Parallel()
	source, target, config := startMove(t)
	file := filepath.Join(t.TempDir(), "keys.tsv")
	check(t, os.WriteFile(file, []byte("string\tfiled\n"), 0o600))
	for _, later := range []string{"--from unix://" + source.socket(), file} {
		source.all(commandsIn("FLUSHALL; SET string old; RPUSH list old; EXPIRE list 9000")...)
		var want map[string]storedKey
		first := source.watchImport(config, nil, atCommand("LRANGE", 1, func(*watchedImport) {
			source.all(commandsIn("SET string new; LSET list 0 new; PERSIST list")...)
			importer(t, config)(later, true, " keys in ")
			want = target.storedKeys()
		}))
		demandCopies(t, want, target.storedKeys())
		if first.succeeded || !strings.Contains(first.output, "another import") {
			t.Errorf("the first run says %q", first.output)
		}
	}
}

func TestAnImportThatFailsLeavesEachKeyWhole(t *testing.T) {
	t.Parallel()
	source, target, config := startMove(t)
	run, from := importer(t, config), "--from unix://"+source.socket()
	target.all(commandsIn("SADD owned old; RPUSH history old; EXPIRE history 9000")...)
	old := target.storedKeys()

	source.must("EVAL", `for i = 1, 7000 do redis.call('RPUSH', 'history', string.rep('x', 150) .. i) end redis.call('EXPIRE', 'history', 9000)`, "0")
	source.must("RPUSH", "history", strings.Repeat("x", 1<<20+1))
	source.must("SADD", "owned", "new", strings.Repeat("x", 1<<20+1))
	run(from, false, `"owned"`, `"history"`)
	demandCopies(t, old, target.storedKeys())
	source.all(commandsIn("DEL owned; RPOP history")...)

	midway := func(act func(w *watchedImport)) *watchedImport {
		var once sync.Once
		return source.watchImport(config, func(w *watchedImport, args []string) {
			if index, _ := strconv.Atoi(args[min(2, len(args)-1)]); args[0] != "LRANGE" || index < 4000 {
				return
			}
			once.Do(func() {
				for end := time.Now().Add(patience); target.do("DBSIZE").head == ":2" && time.Now().Before(end); {
					time.Sleep(10 * time.Millisecond)
				}
				act(w)
			})
		}, nil)
	}
	if w := midway(func(*watchedImport) { source.must("LPOP", "history") }); w.succeeded || !strings.Contains(w.output, "changed in the source") {
		t.Errorf("a list that shifted: %q", w.output)
	}
	demandCopies(t, old, target.storedKeys())
	midway(func(*watchedImport) { source.must("RENAME", "history", "away") })
	demandCopies(t, old, target.storedKeys())
	source.must("RENAME", "away", "history")

	midway(func(w *watchedImport) { check(t, w.process.Process.Kill()) })
	if got := target.storedKeys(); len(got) != 3 || !got["history"].copies(old["history"]) {
		t.Fatalf("after a kill, there are %d keys, and the list is %.60q", len(got), got["history"].content)
	}
	source.must("FLUSHALL")
	run(from+" --merge", true, "copied 0 keys")
	demandCopies(t, old, target.storedKeys())
}

func TestAnImportGivesNoCursorToAnotherProcess(t *testing.T) {
	t.Parallel()
	source, _, config := startMove(t)
	source.must("EVAL", `for i = 1, 6000 do redis.call('SADD', 'set', 'm' .. i) redis.call('SET', i % 600, i) end`, "0")
	demandFailure := func(what string, w *watchedImport) {
		if w.succeeded || !strings.Contains(w.output, "restarted or failed over") {
			t.Errorf("%s: the import says %.300q", what, w.output)
		}
	}
	behindAProxy := func(*watchedImport) { source.restart() }
	for _, command := range []string{"SCAN", "SSCAN"} {
		demandFailure(command, source.watchImport(config, nil, atCommand(command, 1, behindAProxy)))
	}
	hangUp := func(w *watchedImport) { check(t, w.caller.Close()) }
	if w := source.watchImport(config, nil, atCommand("SSCAN", 2, hangUp)); !w.succeeded {
		t.Errorf("a new connection to the same process: %q", w.output)
	}
	demandFailure("--compare", source.watchImport(config, nil, atCommand("SSCAN", 1, behindAProxy), "--compare"))
	source.must("ACL", "SETUSER", "default", "-info")
	demandFailure("without INFO", source.watchImport(config, nil, atCommand("SSCAN", 2, hangUp), "--partial"))
}

func TestAnImportThatMayHaveLeftDataOutIsNoSuccess(t *testing.T) {
	t.Parallel()
	source, target, config := startMove(t)
	run, from := importer(t, config), "--from unix://"+source.socket()
	source.all(commandsIn("SELECT 3; SET other v; SELECT 0; HSET k f v")...)
	for _, mode := range []string{"", " --compare"} {
		run(from+mode, false, "the 1 keys of database 3", "--partial")
		run(from+"?db=0"+mode, true, "the 1 keys of database 3")
	}
	source.all(commandsIn("ACL SETUSER default -info -memory; HSET k g w")...)
	for _, mode := range []string{"", " --compare"} {
		run(from+"?db=0"+mode, false, "could not check", "INFO")
		run(from+mode+" --partial", true, "could not check")
	}
	demandCopies(t, source.storedKeys(), target.storedKeys())
}

func TestAnImportAsksForFewBytesAtOnce(t *testing.T) {
	t.Parallel()
	source, _, config := startMove(t)
	for name, fill := range map[string]string{
		"strings":      `for i = 1, 60 do redis.call('SET', i, large) end`,
		"lists":        `for i = 1, 60 do redis.call('RPUSH', i % 20, large) end`,
		"a hash":       `for i = 1, 60 do redis.call('HSET', 'h', i, large) end`,
		"a mixed list": `for i = 1, 1500 do redis.call('RPUSH', 'l', (i > 700 and i <= 760) and large or i) end`,
	} {
		source.must("FLUSHALL")
		source.must("EVAL", "local large = string.rep('x', 100000) "+fill, "0")
		for _, flags := range [][]string{{"--mirror"}, {"--compare"}} {
			if w := source.watchImport(config, nil, nil, flags...); w.mostAtOnce > 3<<20 || !w.succeeded {
				t.Errorf("%s %v: it asked for %d bytes at once, and says %.200q", name, flags, w.mostAtOnce, w.output)
			}
		}
	}
}

func TestASourceThatStallsShortensNoLifetime(t *testing.T) {
	t.Parallel()
	source, target, config := startMove(t)
	source.all(commandsIn("SET lock v EX 9000; HSET login f v; EXPIRE login 9000")...)
	source.watchImport(config, atCommand("PTTL", 1, func(*watchedImport) { time.Sleep(time.Second) }), nil)
	demandCopies(t, source.storedKeys(), target.storedKeys())
}

// A second write might come after an application's.
func TestAnImportThatIsHeldUpWritesEachKeyOnce(t *testing.T) {
	t.Parallel()
	source := startOldRedis(t, tool.Redis7)
	c, addresses := startCluster(t, 0, "use")
	node := string(c.Config().Nodes[0].Name)
	source.all(commandsIn("RPUSH banned v; EXPIRE banned 9000")...)
	var resumed sync.WaitGroup
	w := source.watchImport(c.ConfigPath(), atCommand("LRANGE", 1, func(*watchedImport) {
		check(t, c.Pause(node))
		resumed.Go(func() {
			time.Sleep(2 * time.Second)
			if err := c.Resume(node); err != nil {
				t.Error(err)
			}
		})
	}), nil)
	resumed.Wait()
	target := connect(t, "tcp", addresses[0])
	writes := 0
	for _, entry := range target.do("XRANGE", "perch:log", "-", "+").elements {
		if strings.Contains(entry.String(), "banned") {
			writes++
		}
	}
	if !w.succeeded || writes != 1 {
		t.Errorf("the key was written %d times, and the import says %q", writes, w.output)
	}
	demandCopies(t, source.storedKeys(), target.storedKeys())
}

func TestAnImportNeedsNoRightClock(t *testing.T) {
	tool.SkipIfShort(t)
	t.Parallel()
	source := startOldRedis(t, tool.Redis7)
	file := filepath.Join(t.TempDir(), "geography.toml")
	check(t, os.WriteFile(file, []byte("regions = [\"use\"]\ndefault_round_trip_ms = 0\n"), 0o600))
	geography, err := geo.Load(file)
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	c, err := devcluster.Start(ctx, devcluster.Options{
		Binary: harness.Perch(), Dir: t.TempDir(), Geography: geography, NoSlowSync: true, ServeArgs: []string{"--memory", "1GiB", "--clock-offset", "2h"},
	})
	check(t, err)
	t.Cleanup(func() { check(t, c.Stop()) })

	source.all(commandsIn("SET lock v EX 3600; HSET login f v; EXPIRE login 3600")...)
	importer(t, c.ConfigPath())("--from unix://"+source.socket(), true, "copied 2 keys")
	target := connect(t, "tcp", c.Config().Nodes[0].Client)
	for _, key := range []string{"lock", "login"} {
		copied, _ := strconv.Atoi(target.do("TTL", key).head[1:])
		original, _ := strconv.Atoi(source.do("TTL", key).head[1:])
		if copied < original || copied > 3600+int(patience.Seconds()) {
			t.Errorf("%s has %d s left in Perch, and %d s in the source", key, copied, original)
		}
	}
}

// fillAtRandom gives the same 200 keys new types, sizes and lifetimes. Its argument is the seed.
const fillAtRandom = `
math.randomseed(tonumber(ARGV[1]))
for k = 1, 200 do
	local key, kind = 'k\0\255' .. k, (k + ARGV[1]) % 5
	redis.call('DEL', key)
	for i = 1, k <= 5 and 4000 + math.random(2000) or math.random(20) do
		local member = i .. '\r\n\200' .. math.random(1000)
		if kind == 0 then redis.call('APPEND', key, member)
		elseif kind == 1 then redis.call('RPUSH', key, math.random(10))
		elseif kind == 2 then redis.call('SADD', key, member)
		elseif kind == 3 then redis.call('HSET', key, member, math.random(1000))
		else redis.call('ZADD', key, math.random(1000) / 7, member) end
	end
	if math.random(2) == 1 then redis.call('EXPIRE', key, 9000 + math.random(9000)) end
end`

// After a run that succeeds, the two stores are equal. After any other, each key has its old value or its new one.
func TestMovingInUnderFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes half a minute")
	}
	for seed, reference := range []tool.Reference{tool.Redis7, tool.Valkey9} {
		t.Run(fmt.Sprint(reference, " seed ", seed), func(t *testing.T) { moveUnderFaults(t, reference, uint64(seed)) })
	}
}

func moveUnderFaults(t *testing.T, reference tool.Reference, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 1))
	source := startOldRedis(t, reference)
	regions := []string{"use", "usw", "euw"}
	c, addresses := startCluster(t, 2, regions...)
	var region string // that the import writes to
	var pauses sync.WaitGroup
	signal := func(s os.Signal) func(*watchedImport) {
		return func(w *watchedImport) { check(t, w.process.Process.Signal(s)) }
	}
	pause := func(*watchedImport) {
		paused := region
		check(t, c.Pause(paused))
		pauses.Go(func() {
			time.Sleep(3 * time.Second)
			if err := c.Resume(paused); err != nil {
				t.Error(err)
			}
		})
	}
	faults := []struct {
		name   string
		strike func(*watchedImport)
		isMild bool // the import must ride it out
	}{
		{"a restart", func(w *watchedImport) { source.restart(); _ = w.caller.Close() }, false},
		{"a stall", func(*watchedImport) { time.Sleep(2 * time.Second) }, true},
		{"an interrupt", signal(os.Interrupt), false},
		{"a kill", signal(syscall.SIGKILL), false},
		{"a pause", pause, true},
		{"a kill in a pause", func(w *watchedImport) {
			pause(w)
			time.AfterFunc(300*time.Millisecond, func() { _ = w.process.Process.Kill() })
		}, false},
	}
	for round, i := range random.Perm(len(faults)) {
		old := connect(t, "tcp", addresses[0]).storedKeys()
		source.must("EVAL", fillAtRandom, "0", strconv.Itoa(random.IntN(1e6)))
		near := random.IntN(len(regions))
		region = regions[near]
		fault, command := faults[i], []string{"PTTL", "GET", "LRANGE", "SSCAN", "HSCAN", "ZSCAN"}[random.IntN(6)]
		w := source.watchImport(c.ConfigPath(), nil, atCommand(command, 1+random.IntN(40), fault.strike), "--region", region)
		t.Logf("round %d, %s at %s: %s", round, fault.name, command, w.output)
		if fault.isMild && !w.succeeded {
			t.Fatal("the import failed")
		}
		far := (near + 1) % len(regions)
		if !w.succeeded {
			target := connect(t, "tcp", addresses[far])
			for target.do("FENCE", "0", target.do("FENCE", "0").head[1:]).failed() { // No key may change while it is read.
				time.Sleep(50 * time.Millisecond)
			}
			got := target.storedKeys()
			for key, original := range source.storedKeys() {
				if !got[key].copies(original) && !got[key].copies(old[key]) {
					t.Fatalf("%q is neither old nor new: %.60q until %d", key, got[key].content, got[key].endsAt)
				}
			}
			source.must("EVAL", fillAtRandom, "0", strconv.Itoa(random.IntN(1e6)))
			importer(t, c.ConfigPath())("--region "+regions[far]+" --from unix://"+source.socket(), true, "copied")
		}
		pauses.Wait()
		check(t, c.WaitReady(t.Context()))
		demandCopies(t, source.storedKeys(), connect(t, "tcp", addresses[near]).storedKeys())
	}
}
