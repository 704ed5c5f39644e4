package kv

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/data/kv/kvtest"
	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/batch"
	"github.com/perchdb/perch/internal/protocol/version"
)

func newMendedNode(t testing.TB) *node {
	n := newNode(t)
	n.apply(n.LevelCommand(version.Mended))
	return n
}

func newRevisedNode(t testing.TB) *node {
	n := newNode(t)
	n.apply(n.LevelCommand(version.Revised))
	return n
}

// applySlot carries out a command or a batch as the applier does, and returns the last reply.
func (n *node) applySlot(command []byte) (reply string, changes []machine.Mutation) {
	op := n.Parse(command)
	n.slot++
	for range batch.Commands(command) {
		var result machine.Result
		result, changes = op.Apply(n.slot, true, changes)
		reply = oneLine(result.Reply)
	}
	n.state.Apply(changes)
	return reply, changes
}

// execOf spells a transaction.
func execOf(steps ...string) string {
	line := "EXEC"
	for _, step := range steps {
		line += fmt.Sprint(" ", len(words(step)), " ", step)
	}
	return line
}

func TestALimitUndoesTheTransactionOrScriptAroundIt(t *testing.T) {
	tool.SkipIfShort(t)
	n := newMendedNode(t)
	n.send("SET full " + strings.Repeat("v", MaxValueSize))
	for range 11 {
		n.send("RPUSH long" + strings.Repeat(" 1", 100_000))
	}
	check := func(name, line string) {
		t.Helper()
		n.send("SET coins 10")
		position := n.Position()
		if reply := n.send(line); reply[0] != '-' || n.send("GET coins") != "$2 10" || n.Position() != position {
			t.Errorf("%.40s: the %.4s had an effect, and replied %.80q", name, line, reply)
		}
	}
	checkScript := func(code string) {
		t.Helper()
		check(code, "EVAL "+lua("redis.call('DECR', 'coins') "+code)+" 3 coins full long")
	}
	for _, step := range []string{
		"LRANGE long 0 -1", "LPOP long 1100000", "COPY long full REPLACE", "APPEND full x", "SETRANGE full 2000000 x",
		"MGET" + strings.Repeat(" full", 17), "SSCAN absent 0 MATCH " + strings.Repeat("a", 300), "PUBLISH " + strings.Repeat("c", 5000) + " x",
	} {
		n.send("SADD absent 1")
		if _, err := Resolve(words(step)); err == nil {
			check(step, execOf("DECR coins", step, "SET item 1"))
		}
		check(step, "EVAL "+lua("redis.call('DECR', 'coins') redis.pcall(unpack(ARGV))")+" 4 coins full long absent "+step)
	}
	const nested = "local t = {} for i = 1, 300 do t = {t} end "
	checkScript("redis.pcall('SET', 'full', string.rep('v', 2^20 + 1))")
	checkScript("redis.pcall('GET', string.rep('k', 5000))")
	checkScript("local v = string.rep('v', 2^20) redis.pcall('RPUSH', 'long', v, v, v, v, v)")
	checkScript("local function f(n) return n > 0 and 1 + f(n - 1) or 0 end pcall(f, 15000)")
	checkScript(nested + "pcall(cjson.encode, t)")
	checkScript(nested + "return t")
	checkScript("pcall(cjson.decode, string.rep('[', 300) .. string.rep(']', 300))")
	checkScript("pcall(cmsgpack.unpack, string.rep(string.char(0x91), 300) .. '1')")
	checkScript("pcall(string.find, string.rep('a', 300), string.rep('a?', 300))")
}

func TestBelowTheMendedLevelALimitFailsOnlyItsStep(t *testing.T) {
	newNode(t).expect(
		execOf("SET a 1", "SETRANGE b 2000000 x"), "*2 +OK -ERR",
		"EVAL "+lua("redis.call('INCR', 'a') local function f() return 1 + f() end f()")+" 1 a", "-ERR user_script:1: stack overflow",
		"GET a", "$1 2")
}

func TestLexicalRangesAmongScoresThatDiffer(t *testing.T) {
	for _, size := range []int{10, 3000} {
		newMendedNode(t).expect(
			"ZADD z"+numbered(" # d#", 1000, 1000+size), fmt.Sprint(":", size),
			"ZRANGEBYLEX z [d1003 (d1005", "*2 $5 d1003 $5 d1004",
			"ZREVRANGEBYLEX z [d1005 (d1003", "*2 $5 d1005 $5 d1004",
			"ZRANGE z (d1002x + BYLEX LIMIT 0 1", "*1 $5 d1003",
			"ZLEXCOUNT z - [d1004", ":5",
			"ZRANGESTORE y z [d1001 [d1003 BYLEX", ":3",
			"ZREMRANGEBYLEX z [d1008 +", fmt.Sprint(":", size-8),
			"ZCARD z", ":8")
	}
	newMendedNode(t).expect("ZADD z 1 b 2 x 3 y 4 a", ":4", "ZREMRANGEBYLEX z [x +", "-ERR the members' names", "ZCARD z", ":4")
	newNode(t).expect("ZADD z 1 a 2 b 3 c", ":3", "ZREMRANGEBYLEX z [c +", ":2") // as it first ran
}

// Nodes hash their changes in order. These are the commands of 4277865 that change several keys, with its order.
func TestEntriesOfAnEarlierReleaseChangeKeysInItsOrder(t *testing.T) {
	for line, want := range map[string]string{
		"SMOVE a b 1": "ba", "SMOVE a b 2": "a", "SMOVE a c 1": "ca", "RENAME a b": "ba", "RENAMENX a c": "ca",
		"DEL a b": "ab", "MSET b 1 a 1": "ba", "MSETNX d 1 c 1": "dc", execOf("SMOVE a b 1"): "ab",
	} {
		n := newNode(t)
		n.expect("SADD a 1 2", ":2", "SADD b 2", ":1")
		command := Owner(0).Meter(encode(t, line))
		command[0] = formMeteredMute
		reply, changes := n.applySlot(command)
		got := ""
		for _, change := range changes {
			if change.Space == machine.Data {
				got += string(change.Key)
			}
		}
		if got != want || reply[0] == '-' {
			t.Errorf("%s changed %q and replied %q, want %q", line, got, reply, want)
		}
	}
}

func TestACommandThatIsStoppedNeitherLoadsNorFlushesScripts(t *testing.T) {
	const kept, other = "return\t1", "return\t2"
	steps := []string{"SCRIPT FLUSH", "SCRIPT LOAD " + other}
	exists := "SCRIPT EXISTS " + shaOf(kept) + " " + shaOf(other)
	n := newMendedNode(t)
	n.expect("ONCE token SCRIPT FLUSH", "+OK")
	for name, command := range map[string][]byte{
		"a repeat":       encode(t, "ONCE token SCRIPT FLUSH"),
		"a failed watch": NewWatchList(1).Guard(encode(t, execOf(steps...))),
		"a limit":        encode(t, execOf(append(steps, "EVAL "+lua("while true do end")+" 0")...)),
	} {
		n.send("SCRIPT LOAD " + kept)
		n.apply(Owner(0).Meter(command))
		for range 2 {
			if got := n.send(exists); got != "*2 :1 :0" {
				t.Errorf("after %s, the scripts are %q", name, got)
			}
			n.restart()
		}
	}
	n.expect(execOf(append(steps, exists, "EVALSHA "+shaOf(other)+" 0")...), "*4 +OK $40 "+shaOf(other)+" *2 :0 :1 :2", exists, "*2 :0 :1")
}

func TestAnXADDCannotSupplyPerchsFields(t *testing.T) {
	for _, owner := range []Owner{0, OwnerNamed("app")} {
		n := newNode(t)
		n.apply(owner.Meter(encode(t, "XADD perch:log * command x hash x time x token x user x effects x mine x")))
		q, err := n.query(words("XRANGE perch:log - +"), Barrier())
		if err != nil {
			t.Fatal(err)
		}
		q.UserName = func(machine.User) string { return "app" }
		_, fields, _ := strings.Cut(oneLine(n.pages(q, nil)), "mine $1 x") // after the command
		if strings.Count(fields, "$1 x") != 1 || !strings.Contains(fields, "mine $1 x") || strings.Contains(fields, "user $3 app") != (owner != 0) {
			t.Errorf("the fields are %q", fields)
		}
	}
}

// A busyState lets writes in between any two of its calls.
type busyState struct {
	*kvtest.State
	write func(key []byte)
}

func (s *busyState) Scan(space machine.Space, from, to []byte, visit func(key, value []byte) bool) {
	s.State.Scan(space, from, to, visit)
	s.write(nil)
}

func (s *busyState) Get(dst, key []byte, hash uint64, limit int) ([]byte, bool) {
	defer s.write(key)
	return s.State.Get(dst, key, hash, limit)
}

func TestAScanShowsBothSidesOfThePagesAtOneMoment(t *testing.T) {
	for line, want := range map[string]string{"KEYS *": "*1 $1 a", "SCAN 0": "*2 $1 0 *1 $1 a", "DBSIZE": ":1"} {
		n := newNode(t)
		n.send("SADD a" + numbered(" #", 0, 3000))
		scan, err := ParseScan(words(line))
		if err != nil {
			t.Fatal(err)
		}
		state := &busyState{n.state, func([]byte) { n.send("RENAME a \xff\xff") }}
		if got := oneLine(scan.Run(t.Context(), state, new(Cursors))); got != want {
			t.Errorf("%s gave %q, want %q", line, got, want)
		}
	}
}

func TestAPopIsAllowedEnoughAlthoughAnotherOvertakesItsRehearsal(t *testing.T) {
	for fill, pop := range map[string]string{
		"ZADD k" + numbered(" # m#", 0, 5000): "ZPOPMIN k 500", "RPUSH k" + numbered(" item#", 0, 20_000): "LPOP k 5000",
	} {
		n := newNode(t)
		n.send(fill)
		head := pageName{1, headPage}.appendKey(nil)
		origin := NewMachine(&busyState{n.state, func(key []byte) {
			if slices.Equal(key, head) {
				n.send(pop)
			}
		}})
		quote := origin.Quote(encode(t, pop))
		quote.Estimate(machine.Thorough)
		expectStart(t, oneLine(n.apply(quote.Commit(10_000))), "*500")
	}
}
