package compat

import (
	"strings"
	"sync"
	"testing"

	"github.com/perchdb/perch/internal/lab/harness"
	"github.com/perchdb/perch/internal/lab/tool"
)

func TestASecondImportIsNoSuccessWhileItKeepsADeletedKey(t *testing.T) {
	t.Parallel()
	source, target, config := startMove(t)
	run, from := importer(t, config), "--from unix://"+source.socket()
	demandBan := func(want string) {
		t.Helper()
		if got := target.do("EXISTS", "ban").head; got != want {
			t.Fatalf("EXISTS ban gives %s", got)
		}
	}
	source.all(commandsIn("SET kept 1; SET ban cheating")...)
	run(from, true, "copied 2 keys")
	source.must("DEL", "ban")
	run(from, false, `"ban": only Perch has it`, "--mirror", "--merge")
	run(from+" --merge", true, "copied 1 keys")
	run(from+" --merge --compare", true, "all 1 keys are the same")
	demandBan(":1")
	run(from+" --mirror --compare", false, "none of the others can be")
	run(from+" --mirror", true, "copied 1 keys", "deleted 1")
	demandBan(":0")
	run(from, true, "copied 1 keys")
}

func TestAMirrorDeletesManyKeysAndLargeOnes(t *testing.T) {
	t.Parallel()
	source, target, config := startMove(t)
	run, from := importer(t, config), "--from unix://"+source.socket()
	source.must("EVAL", fillSource, "0")
	source.must("EVAL", `for i = 1, 70 do redis.call('SET', 'picture' .. i, string.rep('p', 1000000)) end`, "0")
	run(from, true, "copied 4577 keys")
	source.all(commandsIn("FLUSHALL; SET lock y")...)
	run(from, false, "Perch also has 4576")
	run(from+" --mirror", true, "deleted 4576")
	demandCopies(t, source.storedKeys(), target.storedKeys())
}

func TestAMirrorDeletesNothingOnDoubtfulWord(t *testing.T) {
	t.Parallel()
	source, target, config := startMove(t)
	run, from := importer(t, config), "--mirror --from unix://"+source.socket()
	target.all(commandsIn("SET own 1")...)
	run(from, false, "the source is empty")
	source.all(commandsIn("SET copied 1; SELECT 3; SET own 1; SELECT 0")...)
	run(from, false, "--partial")
	source.all(commandsIn("SELECT 3; FLUSHDB; SELECT 0; ACL SETUSER default resetkeys ~copied")...)
	run(from, true, "deleted 0")
	source.all(commandsIn("ACL SETUSER default allkeys -info")...)
	run(from+" --partial", false, "--mirror has deleted nothing")
	source.must("ACL", "SETUSER", "default", "+info")
	source.must("REPLICAOF", "127.0.0.1", strings.Split(harness.FreeAddress(), ":")[1]) // Nothing listens there.
	run(from+" --partial", false, "replica", "--mirror has deleted nothing")
	if target.do("EXISTS", "own").head != ":1" {
		t.Error("a key was deleted that the source may have")
	}
}

func TestAMirrorDeletesNothingIfItsSourceLosesKeysDuringTheSearch(t *testing.T) {
	for loss, named := range map[string]string{
		"CONFIG SET maxmemory-policy allkeys-random maxmemory 1; CONFIG SET maxmemory 0": "evicted", "FLUSHDB; SET other 1": "FLUSHDB", "SWAPDB 0 1; SELECT 1; DEL copied; SELECT 0": "SWAPDB",
	} {
		t.Run(named, func(t *testing.T) {
			t.Parallel()
			source, target, config := startMove(t)
			source.must("SET", "copied", "1")
			target.all(commandsIn("SET an-extra 1")...)
			run := source.watchImport(config, func(_ *watchedImport, args []string) {
				if args[0] == "TYPE" && args[1] == "an-extra" {
					source.all(commandsIn(loss)...)
				}
			}, nil, "--mirror")
			if kept := target.do("EXISTS", "copied", "an-extra").head; kept != ":2" || run.succeeded || !strings.Contains(run.output, named) {
				t.Errorf("Perch has %s of its keys, and the run says %q", kept, run.output)
			}
		})
	}
}

func TestAnEarlierMirrorCannotUndoALaterImport(t *testing.T) {
	t.Parallel()
	source, target, config := startMove(t)
	source.must("SET", "kept", "1")
	target.all(commandsIn("SET back old")...)
	first := source.watchImport(config, nil, func(_ *watchedImport, args []string) {
		if args[0] == "TYPE" && args[1] == "back" {
			source.must("SET", "back", "new")
			importer(t, config)("--from unix://"+source.socket(), true, "copied 2 keys")
		}
	}, "--mirror")
	if got := target.do("GET", "back").text; got != "new" || first.succeeded || !strings.Contains(first.output, "another import") {
		t.Errorf("the key has %q, and the first run says %q", got, first.output)
	}
}

// A copy ends a little after its original.
func TestAKeyThatIsAboutToExpireIsNoExtra(t *testing.T) {
	t.Parallel()
	source, target, config := startMove(t)
	source.must("SET", "kept", "1")
	target.all(commandsIn("SET session 1 PX 3000")...)
	importer(t, config)("--from unix://"+source.socket(), true, "copied 1 keys")
	if target.do("EXISTS", "session").head != ":0" {
		t.Error("the import succeeded while Perch had a key that the source lacks")
	}
}

func TestTheSearchForExtraKeysOutlivesItsNode(t *testing.T) {
	t.Parallel()
	source := startOldRedis(t, tool.Redis7)
	c, addresses := startCluster(t, 2, "use", "usw", "euw")
	source.must("SET", "kept", "1")
	connect(t, "tcp", addresses[1]).all(commandsIn("SET ban 1")...)
	var once sync.Once
	w := source.watchImport(c.ConfigPath(), nil, func(_ *watchedImport, args []string) {
		if args[0] == "TYPE" && args[1] == "ban" {
			once.Do(func() { check(t, c.Kill("use")) })
		}
	}, "--region", "use")
	if w.succeeded || !strings.Contains(w.output, "Perch also has 1 ") {
		t.Errorf("the import says %q", w.output)
	}
}
