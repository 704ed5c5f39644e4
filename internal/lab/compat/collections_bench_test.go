package compat

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/tool"
)

var (
	timedFlag   = flag.String("timed", "", "a pattern for the commands that TestTimeCollections times; without one it is skipped")
	membersFlag = flag.Int("members", 1_000_000, "the size of its large collections")
)

// timedCommands each leave the collections at their size, by a second command if need be. # is a random member's number.
var timedCommands = []string{
	"HGET h m#", "HSET h m# v", "HINCRBY h n 1", "HDEL h m#; HSET h m# v", "HLEN h", "HSCAN h 0 NOVALUES", "HRANDFIELD h",
	"SISMEMBER s m#", "SREM s m#; SADD s m#", "SRANDMEMBER s", "SPOP s; SADD s u@", "SINTERCARD 2 s few", "SINTERSTORE d s few", "SDIFFSTORE d few s",
	"SUNIONSTORE d few few",
	"ZSCORE z m#", "ZMSCORE z m# m1", "ZCARD z", "ZRANK z m#", "ZREVRANK z m#", "ZCOUNT z 3 #", "ZLEXCOUNT z - +", "ZRANGE z 0 9 WITHSCORES",
	"ZREVRANGE z 0 9", "ZRANGEBYSCORE z # inf LIMIT 0 10", "ZREVRANGEBYSCORE z # 0 LIMIT 0 10", "ZRANGEBYLEX z - + LIMIT 0 10",
	"ZREVRANGEBYLEX z + - LIMIT 0 10", "ZRANDMEMBER z", "ZSCAN z 0", "ZINTER 2 z few", "ZUNION 2 few few", "ZDIFF 2 few z", "ZINTERCARD 2 z few",
	"ZRANGESTORE d z 0 9", "ZINTERSTORE d 2 z few", "ZUNIONSTORE d 2 few few", "ZDIFFSTORE d 2 few z",
	"ZADD z @ m#", "ZINCRBY z # m#", "ZREM z m#; ZADD z # m#", "ZADD z -1 x; ZPOPMIN z", "ZADD z inf x; ZPOPMAX z", "ZADD z -1 x; ZMPOP 1 z MIN",
	"ZADD z -1 x; ZREMRANGEBYRANK z 0 0", "ZADD z -1 x; ZREMRANGEBYSCORE z -1 -1",
	"LLEN l", "LINDEX l #", "LRANGE l 0 9", "LPOS l m9", "LSET l # m#", "LPUSH l x; LPOP l", "RPUSHX l x; RPOP l", "LPUSHX l x; LMPOP 1 l LEFT",
	"LINSERT l BEFORE m9 x; LREM l 1 x", "LPUSH l x; LTRIM l 1 -1", "LMOVE l l LEFT RIGHT", "RPOPLPUSH l l", "RPUSH l x; BLPOP l 0",
	"COPY few d REPLACE", "SET t v", "GET t",
}

func (s session) cpuSeconds() (seconds float64) {
	for _, found := range regexp.MustCompile(`used_cpu_(?:sys|user):([0-9.]+)`).FindAllStringSubmatch(s.do("INFO").text, -1) {
		part, err := strconv.ParseFloat(found[1], 64)
		check(s.t, err)
		seconds += part
	}
	return seconds
}

// microsFor returns the server's processor time for each command, in long pipelines.
func (s session) microsFor(line string, members int) float64 {
	before, sent := s.cpuSeconds(), 0
	for began := time.Now(); time.Since(began) < 400*time.Millisecond; {
		var commands [][]string
		for range 1000 {
			spelled := strings.ReplaceAll(line, "#", strconv.Itoa(rand.IntN(members)))
			commands = append(commands, commandsIn(strings.ReplaceAll(spelled, "@", strconv.Itoa(rand.IntN(1<<40))))...)
		}
		for _, r := range s.all(commands...) {
			if r.failed() {
				s.t.Fatalf("%s: %v", line, r)
			}
		}
		sent += len(commands)
	}
	return (s.cpuSeconds() - before) * 1e6 / float64(sent)
}

// TestTimeCollections prints a table, and asserts no speed. Perch's time includes its log and its disk, and Valkey has neither.
func TestTimeCollections(t *testing.T) {
	if *timedFlag == "" {
		t.Skip("it runs only with -timed")
	}
	p := newPair(t, startPerch(t), tool.Valkey9.Start(t), "2")
	p.converse("SADD few m1 m2 m3 m4 m5 m6 m7 m8 m9 other")
	for _, members := range []int{50, *membersFlag} {
		p.converse("DEL h s z l")
		for filled := 0; filled < members; filled += 2000 {
			commands := [][]string{{"HSET", "h"}, {"SADD", "s"}, {"ZADD", "z"}, {"RPUSH", "l"}}
			for i := filled; i < min(filled+2000, members); i++ {
				number := strconv.Itoa(i)
				for j, words := range [][]string{{"m" + number, "v"}, {"m" + number}, {number, "m" + number}, {"m" + number}} {
					commands[j] = append(commands[j], words...)
				}
			}
			p.compare(commands...)
		}
		for _, line := range timedCommands {
			if regexp.MustCompile(*timedFlag).MatchString(line) {
				ours, theirs := p.perch.microsFor(line, members), p.redis.microsFor(line, members)
				fmt.Printf("%8d  %-40s Perch %6.2f µs  Valkey %6.2f µs  %5.1f times\n", members, line, ours, theirs, ours/theirs)
			}
		}
	}
}
