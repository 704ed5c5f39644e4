package compat

import (
	"crypto/sha1"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/lab/tool"
)

// scriptShapes are compared with Valkey, and take the words that shapes do.
var scriptShapes = []string{
	"EVAL source count key key text", "EVAL_RO source count key key text",
	"EVALSHA sha count key key text", "EVALSHA_RO sha count key key text", "EVALSHA sha 2 key key text",
	"SCRIPT LOAD source", "SCRIPT EXISTS sha sha", "SCRIPT SHOW sha", "SCRIPT FLUSH flushopt", "SCRIPT KILL",
	"SCRIPT", "SCRIPT LOAD", "SCRIPT EXISTS", "SCRIPT NOPE", "EVAL source",
	"PING", "ECHO text", "SELECT 0", "UNWATCH",
}

var comparedSources = []string{
	"return {KEYS, ARGV}",
	"return #KEYS == 2 and redis.call('INCR', KEYS[2])",
	"if #KEYS > 0 then redis.call('SET', KEYS[1], 0.1) return redis.call('HLEN', KEYS[1]) end",
	"#!lua flags=no-writes\nreturn KEYS[1] and redis.pcall('GET', KEYS[1])",
	"#!lua flags=no-writes\nreturn KEYS[1] and redis.call('DEL', KEYS[1])",
	"#!lua\nredis.setresp(3) return {true, false, {double = 0.5}, {map = {a = 1}}, {big_number = '12'}}",
	"return {redis.pcall('NOPE'), redis.pcall('GET'), redis.pcall('PING'), redis.pcall('ECHO', 1e21), redis.pcall('SELECT', 1)}",
	"#!lua flags=nope\nreturn 1",
}

func init() {
	words["source"] = comparedSources
	words["count"] = []string{"0", "1", "2", "2", "2", "4", "-1", "x"}
	words["sha"] = []string{"abc", strings.Repeat("0", 40)}
	for i, source := range comparedSources {
		words["sha"] = append(words["sha"], fmt.Sprintf([]string{"%x", "%X"}[i%2], sha1.Sum([]byte(source))))
	}
}

// called returns a command as a script would call it. Valkey 9 words a few replies unlike the Redis 7.0 that Perch follows.
func (g *generator) called() []string {
	differs := []string{"GETRANGE", "GETEX", "INCRBYFLOAT", "HINCRBYFLOAT"}
	unordered := []string{"HGETALL", "HKEYS", "HVALS", "HSCAN", "SMEMBERS", "SINTER", "SUNION", "SDIFF", "SSCAN"}
	timed := []string{"TTL", "PTTL", "EXPIRETIME", "PEXPIRETIME"}
	command := g.command(false)
	if len(command) == 0 || slices.Contains(differs, command[0]) {
		return g.called()
	}
	source := "redis.setresp(" + g.pick([]string{"2", "3"}) + ") local r = redis." + g.pick([]string{"call", "pcall"}) + "(unpack(ARGV)) "
	switch {
	case slices.Contains(unordered, command[0]):
		source += "if r.err then return r end local n = 0 for _ in pairs(r.map or r.set or r) do n = n + 1 end return {n, r.map ~= nil, r.set ~= nil}"
	case slices.Contains(timed, command[0]):
		source += "return type(r) == 'number' and math.min(r, 1)"
	default:
		source += "return {type(r), r}"
	}
	keys := slices.Concat(words["key"], []string{"extra"})
	return slices.Concat([]string{g.pick([]string{"EVAL", "EVAL", "EVAL_RO"}), source, fmt.Sprint(len(keys))}, keys, command)
}

func TestScriptsReplyAsInValkey(t *testing.T) {
	inBothVersionsOf(t, tool.Valkey9, func(t *testing.T, client func() pair, g *generator) {
		p := client()
		p.compare([]string{"EVAL", "local t = {} for i = 1, 100 do t = {t} end return t", "0"})
		for sent := 0; sent < *commandsFlag/4; {
			var commands [][]string
			for range 1 + g.IntN(8) {
				if g.IntN(2) == 0 {
					commands = append(commands, g.called())
				} else {
					commands = append(commands, g.expand(g.pick(scriptShapes)))
				}
			}
			if g.IntN(4) == 0 {
				commands = slices.Concat([][]string{{"MULTI"}}, commands, [][]string{{"EXEC"}})
			}
			sent += len(p.compare(commands...))
		}
	})
}
