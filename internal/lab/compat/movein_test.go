package compat

import (
	"context"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/lab/harness"
	"github.com/perchdb/perch/internal/lab/tool"
)

const fillSource = `
for i = 1, 4500 do
	redis.call('SET', 'string:' .. i, '\0\255' .. i)
	redis.call('HSET', 'hash', 'field' .. i, i)
	redis.call('SADD', 'set', 'member' .. i)
	redis.call('ZADD', 'board', i / 7, 'player' .. i)
end
for i = 1, 4000 do redis.call('RPUSH', 'list', i % 10) end
redis.call('ZADD', 'edges', '-inf', 'low', 'inf', 'high', '1e-300', 'small')
redis.call('SET', 'empty', '')
redis.call('SET', 'lock', 'x', 'EX', 9000)
redis.call('EXPIRE', 'hash', 9000)`

// importer returns a function that runs perch import, and checks its exit code and what it says.
func importer(t *testing.T, config string) func(args string, succeeds bool, wants ...string) {
	return func(args string, succeeds bool, wants ...string) {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), 5*patience)
		defer cancel()
		out, err := exec.CommandContext(ctx, harness.Perch(), append([]string{"import", "--config", config}, strings.Fields(args)...)...).CombinedOutput()
		for _, want := range wants {
			if (err == nil) != succeeds || !strings.Contains(string(out), want) || strings.Contains(string(out), "hunter2") {
				t.Fatalf("import %s: %v, and no %q in:\n%s", args, err, want, out)
			}
		}
	}
}

func TestMovingInFromRedis(t *testing.T) {
	for _, reference := range []tool.Reference{tool.Redis7, tool.Valkey9} {
		t.Run(reference.String(), func(t *testing.T) {
			t.Parallel()
			socket := reference.Start(t)
			c, addresses := startCluster(t, 0, "use")
			source, target := connect(t, "unix", socket), connect(t, "tcp", addresses[0])
			ask := func(s session, commands ...[]string) []reply {
				replies, err := s.pipeline(patience, commands...)
				if check(t, err); replies[0].failed() {
					t.Fatal(replies[0])
				}
				return replies
			}
			ask(source, []string{"EVAL", fillSource, "0"})
			ask(target, commandsIn("SET list of-another-type; HSET hash stale x")...)
			run, from := importer(t, c.ConfigPath()), "--from unix://"+socket

			run(from+" --compare", false, `"board": only the source has it`, `"list": it is a list in the source, and a string in Perch`)
			for range 2 {
				run(from, true, "copied 4507 keys")
			}
			run(from+" --compare", true, "all 4507 keys are the same")
			reads := commandsIn("GET string:77; GET empty; HLEN hash; HGET hash field9; SCARD set; ZRANGE board 0 -1; ZRANGE edges 0 -1; LRANGE list 0 -1; TTL list")
			got := ask(target, reads...)
			for i, want := range ask(source, reads...) {
				if got[i].String() != want.String() {
					t.Errorf("%v: got %.100q, want %.100q", reads[i], got[i], want)
				}
			}
			for _, lifetime := range ask(target, commandsIn("TTL lock; TTL hash")...) {
				if seconds, _ := strconv.Atoi(lifetime.head[1:]); seconds < 8000 || seconds > 9000 {
					t.Errorf("a lifetime is %s", lifetime)
				}
			}

			ask(source, commandsIn("LSET list 3000 x; ZINCRBY board 0.001 player3; PERSIST lock; DEL empty; XADD events * a b; SETRANGE huge 2000000 x")...)
			run(from+" --compare", false, `"list": its contents differ`, `"board": its contents differ`, `"lock": its lifetimes differ`, `"empty": only Perch has it`, "6 of 4509 keys differ")
			run(from, false, `"events": its type is stream`, `"huge": its value has 2000001 bytes`, "copied 4506 keys, but not the 2 above")

			ask(source, commandsIn("CONFIG SET requirepass other")...)
			run(from, false, "NOAUTH")
			run("--from redis://:hunter2@127.0.0.1:port", false, "invalid port")
			run("--from redis://"+harness.FreeAddress(), false, "connection refused")
			run("dump.rdb", false, "start a redis-server on it")
		})
	}
}

func TestMovingInAwkwardKeys(t *testing.T) {
	t.Parallel()
	const fill = `
for i = 1, 2100 do redis.call('RPUSH', 'jobs', string.rep('j', 9000) .. i) end
for i = 1, 40 do redis.call('HSET', 'pictures', i, string.rep('p', 1000000)) end
for i = 1, 40 do redis.call('RPUSH', 'frames', string.rep('f', 1000000)) end
for i = 1, 200 do redis.call('ZADD', 'board', '-0', i) end
return redis.call('SET', 'perch:log', 'x')`
	socket := tool.Valkey9.Start(t)
	c, addresses := startCluster(t, 0, "use")
	_, err := connect(t, "unix", socket).pipeline(patience, []string{"EVAL", fill, "0"})
	check(t, err)
	run, from := importer(t, c.ConfigPath()), "--from unix://"+socket

	run(from, false, `"perch:log": that name is reserved`, "copied 4 keys, but not the 1 above")
	run("--from redis://"+addresses[0], false, "is a node or an edge of Perch")
	run("--compare --from redis://"+addresses[0], false, "is a node or an edge of Perch")
	run(from+" --compare", false, "1 of 5 keys differ")
}
