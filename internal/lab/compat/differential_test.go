package compat

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/tool"
)

var (
	seedFlag     = flag.Uint64("seed", 1, "the differential test's seed")
	commandsFlag = flag.Int("commands", 10_000, "how many commands it sends in each version of the protocol")
)

// shapes are the commands that are compared. A word in lower case is drawn from words.
var shapes = []string{
	"GET key", "MGET key key key", "STRLEN key", "GETRANGE key int int", "SET key text", "SET key text", "SET key text setopt",
	"SET key text setopt setopt", "SET key text setopt setopt setopt", "SETNX key text", "SETEX key seconds text", "PSETEX key millis text",
	"GETSET key text", "GETDEL key", "GETEX key", "GETEX key getopt", "GETEX key getopt getopt", "MSET key text key text",
	"MSETNX key text key text", "APPEND key text", "SETRANGE key small text",
	"INCR key", "DECR key", "INCRBY key int", "DECRBY key int", "INCRBYFLOAT key float",

	"HSET key name text", "HSET key name text name text", "HMSET key name text name text", "HSETNX key name text", "HGET key name",
	"HMGET key name name", "HGETALL key", "HEXISTS key name", "HLEN key", "HSTRLEN key name", "HKEYS key", "HVALS key",
	"HDEL key name name", "HINCRBY key name int", "HINCRBYFLOAT key name float", "HSCAN key 0", "HSCAN key 0 scanopt scanopt",

	"SADD key name", "SADD key name name name", "SREM key name name", "SISMEMBER key name", "SMISMEMBER key name name", "SMEMBERS key",
	"SCARD key", "SMOVE key key name", "SINTER key key", "SUNION key key key", "SDIFF key key", "SSCAN key 0 scanopt COUNT 100",

	"EXISTS key key", "TYPE key", "DEL key", "DEL key key", "UNLINK key key", "RENAME key key", "RENAMENX key key",
	"TTL key", "PTTL key", "EXPIRETIME key", "PEXPIRETIME key", "PERSIST key", "EXPIRE key seconds", "EXPIRE key seconds when",
	"PEXPIRE key millis when when", "EXPIREAT key atseconds when", "PEXPIREAT key atmillis",

	"PUBLISH key text", "SPUBLISH key text",
}

// loneShapes are those that Perch does not take inside MULTI.
var loneShapes = []string{
	"SCAN 0 COUNT 100", "SCAN 0 scanopt TYPE type COUNT 100", "SCAN x", "KEYS pattern", "DBSIZE",
	"WATCH key", "WATCH key key", "UNWATCH", "PING", "PING text", "ECHO text", "SELECT 0", "CLIENT SETNAME me", "CLIENT GETNAME",
	"EXEC", "DISCARD", "CONFIG GET databases",
}

var flushShapes = []string{"FLUSHALL", "FLUSHALL flushopt", "FLUSHDB flushopt"}

var words = map[string][]string{
	"key":      {"a", "b", "c", "ab", "b-1", "*"},
	"name":     {"x", "y", "z", "xy", "", "1"},
	"text":     {"", "0", "7", "-3", "007", "1.5", "word", "two words", "\r\n\x00\xff", "9223372036854775807", "-9223372036854775808"},
	"int":      {"0", "1", "-1", "2", "-3", "5", "100", "-100", "x", "1.0", "", "9223372036854775807", "-9223372036854775808"},
	"small":    {"0", "1", "3", "12", "-1", "x"},
	"float":    {"0", "1", "0.1", "-0.1", "2.5e3", "1e-20", "-7", "10.60", ".5", "x", "", "inf", "nan"},
	"setopt":   {"NX", "XX", "GET", "Get", "KEEPTTL", "EX seconds", "PX millis", "EXAT atseconds", "PXAT atmillis", "PERSIST", "EX"},
	"getopt":   {"PERSIST", "EX seconds", "PX millis", "EXAT atseconds", "PXAT atmillis", "KEEPTTL"},
	"when":     {"NX", "XX", "GT", "LT", "Gt", "SOON"},
	"scanopt":  {"MATCH pattern", "MATCH pattern", "COUNT 50", "COUNT 0", "COUNT x", "NOPE 1"},
	"pattern":  {"*", "a*", "*b", "?", "??", "[abx]", "[^ax]*", "[a-c]", "[z-x]?", `\*`, "*-[0-9]", "a", "x*y", "[", "*?*"},
	"type":     {"string", "HASH", "Set", "list"},
	"flushopt": {"SYNC", "ASYNC", "NOW"},
}

// A generator draws commands. Deadlines are far from now and from each other, so that no
// reply depends on which server got a command first.
type generator struct {
	*rand.Rand
	deadlines int64
}

func (g *generator) pick(from []string) string { return from[g.IntN(len(from))] }

func (g *generator) deadline(unit int64, absolute bool) string {
	if g.IntN(8) == 0 {
		return g.pick([]string{"0", "-5", "x", "9223372036854775807000", "-9223372036854775808"})
	}
	const prime, year2100, gap = 1_000_003, 4_102_444_800, 1000
	g.deadlines++
	seconds := (1 + g.deadlines*7919%prime) * gap
	if absolute {
		seconds += year2100
	}
	return fmt.Sprint(seconds * unit)
}

func (g *generator) expand(shape string) (args []string) {
	for word := range strings.FieldsSeq(shape) {
		switch choices := words[word]; {
		case strings.HasSuffix(word, "seconds"):
			args = append(args, g.deadline(1, word != "seconds"))
		case strings.HasSuffix(word, "millis"):
			args = append(args, g.deadline(1000, word != "millis"))
		case strings.HasSuffix(word, "opt"):
			args = append(args, g.expand(g.pick(choices))...)
		case choices != nil:
			args = append(args, g.pick(choices))
		default:
			args = append(args, word)
		}
	}
	return args
}

// command sometimes has an argument too few or too many, or an unknown name.
func (g *generator) command(queued bool) []string {
	args := g.expand(g.pick(shapes))
	switch fate := g.IntN(100); {
	case queued && strings.HasPrefix(args[0], "MSET"): // listed: Perch refuses a key without a value sooner
	case fate == 0:
		args = args[:len(args)-1]
	case fate == 1:
		args = append(args, "extra")
	case fate == 2:
		args[0] += "S"
	}
	return args
}

// burst returns commands to send together. It leaves no transaction open.
func (g *generator) burst() (commands [][]string) {
	for range 1 + g.IntN(6) {
		switch g.IntN(12) {
		case 0, 1:
			commands = append(commands, g.expand(g.pick(loneShapes)))
		case 2:
			commands = append(commands, g.expand("WATCH key"))
		case 3, 4:
			commands = append(commands, []string{"MULTI"})
			for range g.IntN(4) {
				commands = append(commands, g.command(true))
			}
			if g.IntN(20) == 0 {
				commands = append(commands, g.expand(g.pick([]string{"MULTI", "WATCH key"})))
			}
			end := g.pick([]string{"EXEC", "EXEC", "EXEC", "EXEC", "DISCARD"})
			if last := commands[len(commands)-1]; len(last) > 0 && last[0] == "WATCH" {
				end = "DISCARD" // listed: in Perch, a WATCH that is refused stops its transaction
			}
			commands = append(commands, []string{end})
		default:
			commands = append(commands, g.command(false))
		}
	}
	return commands
}

// normalize sorts the collections whose order Redis leaves open.
func normalize(name string, r *reply) {
	sortBy := func(width int, elements []reply) {
		groups := slices.Collect(slices.Chunk(slices.Clone(elements), width))
		slices.SortFunc(groups, func(a, b []reply) int { return strings.Compare(a[0].text, b[0].text) })
		copy(elements, slices.Concat(groups...))
	}
	switch {
	case r.failed():
	case slices.Contains([]string{"HKEYS", "HVALS", "SMEMBERS", "SINTER", "SUNION", "SDIFF", "SPOP", "KEYS"}, name):
		sortBy(1, r.elements)
	case name == "HGETALL":
		sortBy(2, r.elements)
	case name == "HSCAN" && len(r.elements) == 2:
		sortBy(2, r.elements[1].elements)
	case (name == "SSCAN" || name == "SCAN") && len(r.elements) == 2:
		sortBy(1, r.elements[1].elements)
	}
}

// same compares the replies to one command. steps is those queued, if it is an EXEC.
func same(args []string, steps [][]string, got, want reply) bool {
	if args[0] == "EXEC" && got.head == want.head && len(got.elements) == len(steps) {
		for i, step := range steps {
			if !same(step, nil, got.elements[i], want.elements[i]) {
				return false
			}
		}
		return true
	}
	if slack, timed := map[string]int64{"TTL": 60, "EXPIRETIME": 60, "PTTL": 60_000, "PEXPIRETIME": 60_000}[args[0]]; timed {
		a, _ := strconv.ParseInt(got.head[1:], 10, 64)
		b, _ := strconv.ParseInt(want.head[1:], 10, 64)
		if a > 0 && b > 0 {
			return max(a, b)-min(a, b) <= slack
		}
	}
	if slices.ContainsFunc(args, func(word string) bool { return strings.HasPrefix(strings.TrimPrefix(word, "B"), "Z") }) {
		respellScores(&got)
		respellScores(&want)
	}
	normalize(args[0], &got)
	normalize(args[0], &want)
	return got.String() == want.String()
}

// A pair is one client, connected to both.
type pair struct{ perch, redis session }

func newPair(t *testing.T, perch, redis, version string) pair {
	p := pair{connect(t, "tcp", perch), connect(t, "unix", redis)}
	p.perch.do("HELLO", version)
	p.redis.do("HELLO", version)
	return p
}

// compare returns Perch's replies.
func (p pair) compare(commands ...[]string) []reply {
	t := p.perch.t
	t.Helper()
	got, want := p.perch.all(commands...), p.redis.all(commands...)
	var steps [][]string
	for i, args := range commands {
		if !same(args, steps, got[i], want[i]) {
			t.Fatalf("seed %d: after %q\n%q\nPerch: %q\nRedis: %q", *seedFlag, commands[:i], args, got[i], want[i])
		}
		if want[i].head == "+QUEUED" {
			steps = append(steps, args)
		} else if !want[i].failed() || args[0] == "EXEC" {
			steps = nil
		}
	}
	return got
}

func inBothVersions(t *testing.T, test func(t *testing.T, client func() pair, g *generator)) {
	inBothVersionsOf(t, tool.Redis7, test)
}

func inBothVersionsOf(t *testing.T, reference tool.Reference, test func(t *testing.T, client func() pair, g *generator)) {
	t.Parallel()
	for way, start := range map[string]func(*testing.T) string{"": startPerch, "-edge": startPerchWithEdge} {
		for version := range uint64(2) {
			t.Run(fmt.Sprint("RESP", 2+version, way), func(t *testing.T) {
				redis, perch := reference.Start(t), start(t)
				test(t, func() pair { return newPair(t, perch, redis, fmt.Sprint(2+version)) }, &generator{Rand: rand.New(rand.NewPCG(*seedFlag, version))})
			})
		}
	}
}

func TestRepliesAreRedis(t *testing.T) {
	inBothVersions(t, func(t *testing.T, client func() pair, g *generator) {
		clients := []pair{client(), client()}
		sent, aborted := 0, 0
		for sent < *commandsFlag {
			commands := g.burst()
			if g.IntN(40) == 0 { // listed: in Perch, a flush breaks the watch on an absent key too
				clients[0].compare(g.expand(g.pick(flushShapes)), []string{"UNWATCH"})
				clients[1].compare([]string{"UNWATCH"})
			}
			for i, r := range clients[g.IntN(2)].compare(commands...) {
				if sent++; commands[i][0] == "EXEC" && (r.head == "*-1" || r.head == "_") {
					aborted++
				}
			}
		}
		clients[0].compare(g.expand("WATCH a"), g.expand("MULTI"), g.expand("RESET"), g.expand("GET none"), g.expand("EXEC"), g.expand("QUIT"))
		t.Logf("%d replies were equal, of which %d were of transactions that WATCH stopped", sent, aborted)
	})
}

// TestStreamRepliesAreRedis copies the log into a real stream, and reads both.
func TestStreamRepliesAreRedis(t *testing.T) {
	inBothVersions(t, func(t *testing.T, client func() pair, g *generator) {
		p := client()
		p.compare(g.expand("XREAD BLOCK 1 STREAMS perch:log 0"), g.expand("XLEN perch:log"))
		p.perch.all(g.expand("SET a 1"), g.expand("XADD perch:log * x y"), g.expand("ONCE t INCR a"), g.expand("DEL a"))
		for _, entry := range p.perch.do("XRANGE", kv.StreamKey, "-", "+").elements {
			p.redis.do(append([]string{"XADD", kv.StreamKey, entry.elements[0].text}, entry.elements[1].texts()...)...)
		}
		id := func() string { return g.pick([]string{"0", "1", "2-0", "2-1", "3", "4-0", "9", "x", "1-x"}) }
		for range 100 {
			count := g.pick([]string{"", "COUNT 0", "COUNT 1", "COUNT 2", "COUNT -1", "COUNT y"})
			start, end := g.pick([]string{"-", "+", id(), id(), "(" + id()}), g.pick([]string{"+", "+", id(), "(3-0", "(3"})
			block := g.pick([]string{"", "", "BLOCK 1", "BLOCK -1", "BLOCK y", "NOPE 1"})
			p.compare(g.expand(g.pick([]string{
				"XLEN perch:log", "XRANGE perch:log " + start + " " + end + " " + count,
				"XREAD " + count + " " + block + " STREAMS perch:log " + g.pick([]string{id(), id(), "$", "0 0"}),
			})))
		}
	})
}

// TestGroupRepliesAreRedis leaves out "entries-read" and "lag", which Redis can only sometimes tell.
func TestGroupRepliesAreRedis(t *testing.T) {
	inBothVersions(t, func(t *testing.T, client func() pair, g *generator) {
		p := client()
		for i := range 3 {
			p.perch.do("XADD", kv.StreamKey, "*", "x", "y")
			p.redis.do("XADD", kv.StreamKey, fmt.Sprint(i+1), "x", "y")
		}
		for range 100 {
			group, id := " perch:log "+g.pick([]string{"a", "b"})+" ", g.pick([]string{"0", "1", "2-0", "$", "x"})
			p.compare(g.expand("XGROUP " + g.pick([]string{
				"CREATE" + group + id, "create" + group + id + " MKSTREAM", "SETID" + group + id, "DESTROY" + group, "CREATE" + group, "setid" + group,
			})))
			got, want := p.perch.do("XINFO", "GROUPS", kv.StreamKey), p.redis.do("XINFO", "GROUPS", kv.StreamKey)
			for _, group := range slices.Concat(got.elements, want.elements) {
				clear(group.elements[9:10])
				clear(group.elements[11:12])
			}
			if !reflect.DeepEqual(got, want) {
				t.Fatalf("the groups are %v, and in Redis %v", got, want)
			}
		}
	})
}

func TestEveryCommandIsCompared(t *testing.T) {
	// Redis 7.0 has no DELIFEQ, and XADD's ids are times there. Fences and AWAITKEYS are Perch's own. TestMessagesArriveAsInValkey has PUBSUB,
	// and TestScansAndDrawsAreValkeys has ZSCAN. Only Redis 8 has DELEX. The two tests above have the stream's commands.
	others := []string{"DELIFEQ", "DELEX", "ZSCAN", "AWAITKEYS", "PUBSUB", "FENCE", "FENCEBY", "FENCEWATCH", "MSETFENCED", "EXECFENCED", "XADD", "XLEN", "XRANGE", "XREAD", "XGROUP", "XINFO"}
	others = append(others, "MEMORY") // Each server has its own sizes.
	for _, command := range kv.Commands {
		if !slices.ContainsFunc(slices.Concat(shapes, loneShapes, flushShapes, scriptShapes, collectionShapes, others), func(shape string) bool { return strings.Fields(shape)[0] == command.Name }) {
			t.Errorf("add %s to the differential test", command.Name)
		}
	}
}
