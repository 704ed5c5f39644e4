package compat

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/tool"
	"golang.org/x/sync/errgroup"
)

// collectionShapes are compared with Valkey 9. The words after "..." are drawn up to 300 times.
// The members of the sorted set "lex" all have one score, as ranges by name demand.
var collectionShapes = []string{
	"HSET hash ... member text", "HDEL hash ... member", "HDEL hash ... member", "HSET hash member member", "HMSET hash member text",
	"HSETNX hash member text", "HGET hash member", "HMGET hash member member", "HGETALL hash", "HEXISTS hash member", "HLEN hash",
	"HSTRLEN hash member", "HKEYS hash", "HVALS hash", "HINCRBY hash member int", "HINCRBYFLOAT hash member 0.5",

	"SADD set ... member", "SREM set ... member", "SADD set member", "SISMEMBER set member", "SMISMEMBER set member member", "SMEMBERS set",
	"SCARD set", "SMOVE set set member", "SINTER set set", "SUNION set set set", "SDIFF set set set", "SINTERCARD two set set cardopt",
	"SINTERSTORE set set set", "SUNIONSTORE set set set", "SDIFFSTORE set set set", "SPOP set none", "SPOP set 100000", "SRANDMEMBER set none",
	"HRANDFIELD hash none randomopt", "ZRANDMEMBER zset none randomopt", "SPOP absent", "ZRANDMEMBER absent",

	"ZADD zset ... index member", "ZADD zset ... index member", "ZREM zset ... member", "ZADD zset score member", "ZINCRBY zset score member",
	"ZADD zset zaddopt score member", "ZADD zset zaddopt zaddopt score member", "ZADD zset zaddopt zaddopt score member score member",
	"ZREM zset member", "ZCARD zset", "ZSCORE zset member", "ZMSCORE zset member member", "ZRANK zset member", "ZREVRANK zset member",
	"ZRANK zset member WITHSCORE", "ZREVRANK zset member WITHSCORE", "ZCOUNT zset limit limit",
	"ZRANGE zset index index rangeopt rangeopt", "ZRANGE zset limit limit BYSCORE rangeopt rangeopt", "ZREVRANGE zset index index rangeopt",
	"ZRANGEBYSCORE zset limit limit rangeopt rangeopt", "ZREVRANGEBYSCORE zset limit limit rangeopt rangeopt", "ZRANGE zset 0 -1 WITHSCORES",
	"ZRANGESTORE zset zset index index rangeopt", "ZRANGESTORE zset zset limit limit BYSCORE rangeopt",
	"ZREMRANGEBYRANK zset index index", "ZREMRANGEBYSCORE zset limit limit", "ZPOPMIN zset", "ZPOPMAX zset", "ZPOPMIN zset index", "ZPOPMAX zset index",
	"ZMPOP two zset zset extreme countopt", "BZMPOP timeout two zset zset extreme countopt", "BZPOPMIN zset zset timeout", "BZPOPMAX zset timeout",
	"ZUNION two zset set mergeopt mergeopt", "ZINTER two zset zset mergeopt mergeopt", "ZDIFF two zset set mergeopt", "ZINTERCARD two zset set cardopt",
	"ZUNIONSTORE zset two zset zset mergeopt", "ZINTERSTORE zset two zset set mergeopt", "ZDIFFSTORE zset two zset zset",
	"ZADD lex ... 7 member", "ZLEXCOUNT lex bound bound", "ZRANGEBYLEX lex bound bound rangeopt", "ZREVRANGEBYLEX lex bound bound rangeopt",
	"ZRANGE lex bound bound BYLEX rangeopt rangeopt", "ZREMRANGEBYLEX lex bound bound",

	"LPUSH list ... member", "RPUSH list ... member", "LPUSHX list member", "RPUSHX list member member", "LPOP list", "RPOP list",
	"LPOP list index", "RPOP list index", "LLEN list", "LINDEX list index", "LSET list index member", "LRANGE list index index", "LRANGE list 0 -1",
	"LTRIM list index index", "LREM list int member", "LINSERT list where member member", "LPOS list member posopt posopt",
	"LMOVE list list side side", "RPOPLPUSH list list", "LMPOP two list list side countopt", "BLMPOP timeout two list list side countopt",
	"BLPOP list list timeout", "BRPOP list timeout", "BLMOVE list list side side timeout", "BRPOPLPUSH list list timeout",

	"LRANGE list int int", "ZRANGE zset int int", "LINDEX list int", "LPOP list int", "ZPOPMIN zset int",
	"TYPE any", "DEL any", "EXISTS any any", "SET any text", "RENAME any any", "RENAME zset zset", "COPY any any copyopt", "COPY list list REPLACE",
	"COPY zset zset REPLACE", "COPY hash hash REPLACE", "EXPIRE any seconds", "PERSIST any", "TTL any", "GET any", "STRLEN any",
}

func init() {
	mostly := func(keys ...string) []string { return append(slices.Repeat(keys, 12), "h1", "s1", "z1", "l1") }
	maps.Copy(words, map[string][]string{
		"hash": mostly("h1", "h2"), "set": mostly("s1", "s2", "s3"), "zset": mostly("z1", "z2", "z3"), "list": mostly("l1", "l2"),
		"any":       {"h1", "h2", "s1", "s2", "z1", "z2", "l1", "l2"},
		"index":     {"0", "0", "1", "2", "3", "7", "20", "60", "150", "400", "-1", "-1", "-2", "-5", "-40", "-200"},
		"score":     {"0", "1", "7", "-2", "0.1", "2.5", "-1e-7", "1e21", "123456789.125", "9007199254740993", "inf", "-inf", "+inf", "nan", "x", "", "1e999", " 1"},
		"limit":     {"-inf", "-inf", "+inf", "+inf", "(-inf", "(+inf", "0", "(0", "1", "(1", "2.5", "7", "(7", "-5", "(60", "150", "x", "[1", "nan"},
		"bound":     {"-", "-", "+", "+", "[", "(", "[m1", "(m1", "[m25", "(m3", "[m7", "(m99", "m", "+m"},
		"offset":    {"0", "0", "1", "3", "50", "x"}, // Valkey answers a negative one by its encoding.
		"none":      {"0", "0", "x", "-9223372036854775808"},
		"two":       {"2", "2", "2", "2", "2", "2", "2", "2", "1", "3", "9", "0", "-1", "x"},
		"side":      {"LEFT", "RIGHT", "left", "RIGHT", "LEFT", "MIN"},
		"extreme":   {"MIN", "MAX", "min", "MAX", "MIN", "LEFT"},
		"where":     {"BEFORE", "AFTER", "before", "AFTER", "UNDER"},
		"timeout":   {"0.001", "0.002", "0.0001", "1e-3", "0.001", "-1", "x", "1e30"},
		"zaddopt":   {"NX", "XX", "GT", "LT", "CH", "CH", "INCR"},
		"rangeopt":  {"", "", "WITHSCORES", "WITHSCORES", "REV", "LIMIT offset index", "LIMIT offset int", "BYSCORE"},
		"countopt":  {"", "COUNT index", "COUNT int", "COUNT", "COUNT 1 COUNT 2"},
		"cardopt":   {"", "LIMIT index", "LIMIT int", "WITHSCORES"},
		"mergeopt":  {"", "WITHSCORES", "WITHSCORES", "WEIGHTS score score", "WEIGHTS index index", "AGGREGATE MIN", "AGGREGATE MAX", "AGGREGATE SUM", "AGGREGATE X"},
		"posopt":    {"", "RANK int", "COUNT int", "COUNT 0", "MAXLEN index", "RANK"},
		"randomopt": {"", "WITHVALUES", "WITHSCORES"},
		"copyopt":   {"", "REPLACE", "DB 0 REPLACE", "NOW"},
	})
	for i := range 400 { // About 130 of these fill one record.
		padding := []int{0, 0, 10, 60}[i%4]
		if i%100 == 99 {
			padding = 10 * i
		}
		words["member"] = append(words["member"], fmt.Sprint("m", i, strings.Repeat(".", padding)))
	}
}

func (g *generator) collectionCommand() []string {
	start, repeated, _ := strings.Cut(g.pick(collectionShapes), "...")
	args := g.expand(start + strings.Repeat(repeated, 1+g.IntN(1+g.IntN(300))))
	switch fate := g.IntN(100); {
	case args[0][0] == 'B': // Another word might be a long timeout.
	case args[0] == "SPOP", strings.Contains(args[0], "RAND"): // Without its count, it would draw.
	case fate == 0:
		args = args[:len(args)-1]
	case fate == 1:
		args = append(args, "extra")
	}
	return args
}

// collectionBurst returns a command by itself, in a script, or in a transaction with others.
func (g *generator) collectionBurst() [][]string {
	args := g.collectionCommand()
	unordered := args[0][0] == 'H' || args[0][0] == 'S'
	switch fate := g.IntN(100); {
	case fate < 15:
		return [][]string{{"MULTI"}, args, g.collectionCommand(), g.collectionCommand(), g.collectionCommand(), {"EXEC"}}
	case fate < 25 && !unordered:
		const script = "redis.setresp(%d) local r = redis.pcall(unpack(ARGV)) if type(r) == 'table' and r.err then return 'failed' end return r"
		keys := slices.Concat(words["any"], []string{"s3", "z3", "lex", "absent"}, args[1:min(len(args), 12)])
		return [][]string{slices.Concat([]string{"EVAL", fmt.Sprintf(script, 2+g.IntN(2)), fmt.Sprint(len(keys))}, keys, args)}
	case fate == 25:
		return [][]string{{"KEYS", "*"}, {"DBSIZE"}, g.expand("SCAN 0 COUNT 1000 TYPE " + g.pick([]string{"HASH", "SET", "ZSET", "LIST"}))}
	}
	return [][]string{args}
}

// respellScores hides two listed differences. Perch keeps minus zero as zero, as Valkey does in a small sorted
// set. And a score of 16 digits or more may have another last digit, where both read back as the same number.
func respellScores(r *reply) {
	text, isDouble := strings.CutPrefix(r.head, ",")
	if !isDouble {
		text = r.text
	}
	if score, err := strconv.ParseFloat(text, 64); err == nil && (score == 0 || len(text) > 16) {
		r.head, r.text = r.head[:1]+fmt.Sprint(score+0), ""
	}
	for i := range r.elements {
		respellScores(&r.elements[i])
	}
}

func TestCollectionsAreValkeys(t *testing.T) {
	inBothVersionsOf(t, tool.Valkey9, func(t *testing.T, client func() pair, g *generator) {
		p, subscriber := client(), client()
		p.redis.do("CONFIG", "SET", "hz", "500") // It looks at timeouts only so often.
		p.converse("CONFIG SET notify-keyspace-events KAn")
		subscriber.converse("PSUBSCRIBE *")
		heard := 0
		for i := 0; i < *commandsFlag/10 && !t.Failed(); i++ {
			if i%40 == 0 { // By now most keys have the wrong type.
				p.converse("DEL h1 h2 s1 s2 s3 z1 z2 z3 l1 l2")
			}
			var commands [][]string
			for range 5 {
				burst := g.collectionBurst()
				if commands = append(commands, burst...); burst[0][0][0] == 'B' {
					break // Valkey 9.1 has been seen never to answer a long pipeline with a pop that times out.
				}
			}
			p.compare(append(commands, []string{"PUBLISH", "marker", "heard"})...)
			heard += subscriber.hear(fmt.Sprintf("%.20q", commands), "heard", spell)
		}
		t.Logf("%d events were equal", heard)
	})
}

// scanAll returns every element of a scan, with its pairs joined, in order.
func (s session) scanAll(command, key string, width int, options ...string) (elements []string) {
	for cursor := "0"; ; {
		r := s.do(append([]string{command, key, cursor}, options...)...)
		if r.failed() {
			return []string{r.String()}
		}
		for group := range slices.Chunk(r.elements[1].texts(), width) {
			elements = append(elements, strings.Join(group, "="))
		}
		if cursor = r.elements[0].text; cursor == "0" {
			slices.Sort(elements)
			return elements
		}
	}
}

// outline is a reply with nothing but the types and the lengths of its arrays.
func outline(r reply) string {
	if r.elements == nil {
		return r.head[:1]
	}
	text := r.head
	for _, element := range r.elements {
		text += outline(element)
	}
	return text
}

func TestScansAndDrawsAreValkeys(t *testing.T) {
	inBothVersionsOf(t, tool.Valkey9, func(t *testing.T, client func() pair, g *generator) {
		p := client()
		for _, size := range []int{10, 1000} {
			for _, fill := range [][2]string{{"HSET h", " member text"}, {"SADD s", " member"}, {"ZADD z", " index member"}} {
				p.compare(g.expand(fill[0] + strings.Repeat(fill[1], size)))
			}
			for command, width := range map[string]int{"HSCAN h": 2, "SSCAN s": 1, "ZSCAN z": 2} {
				name, key, _ := strings.Cut(command, " ")
				for _, option := range []string{"", "COUNT 33", "MATCH m1*", "NOVALUES", "NOSCORES MATCH *3", "COUNT 0", "TYPE set"} {
					width := width
					if strings.HasPrefix(option, "NO") {
						width = 1
					}
					got, want := p.perch.scanAll(name, key, width, strings.Fields(option)...), p.redis.scanAll(name, key, width, strings.Fields(option)...)
					if !slices.Equal(got, want) {
						t.Errorf("%s %s of %d:\nPerch:  %.20q\nValkey: %.20q", command, option, size, got, want)
					}
				}
			}
			for _, draw := range []string{"SRANDMEMBER s %s", "HRANDFIELD h %s", "HRANDFIELD h %s WITHVALUES", "ZRANDMEMBER z %s WITHSCORES", "SPOP s %s"} {
				for _, count := range []string{"", "1", "5", "-1", "-30", "5000"} {
					args := strings.Fields(fmt.Sprintf(draw, count))
					if got, want := outline(p.perch.do(args...)), outline(p.redis.do(args...)); got != want {
						t.Errorf("%q: Perch has %.80s, and Valkey %.80s", args, got, want)
					}
				}
			}
		}
	})
}

// Each write gives all fields one new value, and a read beside it takes dozens of pages.
func TestAReadOfManyPagesSeesNoWriteByHalves(t *testing.T) {
	address := startPerch(t)
	writer, reader := connect(t, "tcp", address), connect(t, "tcp", address)
	write := func(version int) error {
		args := []string{"HSET", "h"}
		for field := range 3000 {
			args = append(args, fmt.Sprint("field:", field), fmt.Sprint(version))
		}
		commands := [][]string{{"MULTI"}, {"DEL", []string{"h", "none", "none"}[version%3]}, args, {"EXEC"}}
		_, err := writer.pipeline(time.Minute, commands...)
		return err
	}
	check(t, write(0))
	var writing errgroup.Group
	var done atomic.Bool
	writing.Go(func() (err error) {
		defer done.Store(true)
		for version := 1; version < 150 && err == nil; version++ {
			err = write(version)
		}
		return err
	})
	for !done.Load() {
		r := reader.do("HVALS", "h")
		if values := r.texts(); !strings.HasPrefix(r.head, "-NOLEASE") && (len(values) != 3000 || len(slices.Compact(values)) != 1) {
			t.Errorf("the read saw %.200q", r.String())
			break
		}
	}
	check(t, writing.Wait())
}
