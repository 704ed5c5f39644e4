package server

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/sublease"
)

// lendableReads each name their key by a letter for its type.
var lendableReads = []string{
	"GET t", "MGET t", "EXISTS t", "STRLEN t", "GETRANGE t 0 1", "TYPE t", "EXPIRETIME t", "PEXPIRETIME t",
	"HGET h a", "HGET h none", "HMGET h a none", "HGETALL h", "HEXISTS h a", "HLEN h", "HSTRLEN h a", "HKEYS h", "HVALS h",
	"SISMEMBER s a", "SMISMEMBER s a none", "SMEMBERS s", "SCARD s", "SINTER s", "SUNION s", "SDIFF s",
	"ZSCORE z a", "ZMSCORE z a none", "ZCARD z", "ZCOUNT z 0 9", "ZLEXCOUNT z - +",
	"ZRANK z none", "ZRANK z none WITHSCORE", "ZRANK z a WITHSCORE", "ZREVRANK z none WITHSCORE",
	"ZRANGE z 0 -1", "ZRANGE z 0 -1 WITHSCORES", "ZRANGE z 5 9 WITHSCORES", "ZRANGE t 0 -1 WITHSCORES", "ZREVRANGE z 0 0 WITHSCORES",
	"ZRANGEBYSCORE z 0 9 WITHSCORES", "ZREVRANGEBYSCORE z 9 0 WITHSCORES", "ZRANGEBYLEX z - +", "ZREVRANGEBYLEX z + -",
	"LLEN l", "LINDEX l 9", "LRANGE l 0 -1", "LPOS l none", "LPOS l a COUNT 0",
}

func TestEveryLendableReadIsTriedOnEveryPath(t *testing.T) {
	for _, command := range kv.Commands {
		if command.IsLendable() && !slices.ContainsFunc(lendableReads, func(read string) bool { return strings.HasPrefix(read, command.Name+" ") }) {
			t.Errorf("add %s to lendableReads", command.Name)
		}
	}
}

// Only a read that is answered at once is written in its client's version. The others are translated from RESP3.
func TestAReadHasOneReplyOnEveryPath(t *testing.T) {
	for _, version := range []string{"2", "3"} {
		for _, path := range []string{"once", "held", "cold", "forwarded"} {
			t.Run(path+" in RESP"+version, func(t *testing.T) {
				plain, n := startNode(t, Options{}).dial(), startNode(t, Options{}).lends()
				c := n.dial()
				for _, c := range []*client{plain, c} {
					c.send("HELLO " + version).reply()
					c.send(strings.ReplaceAll("SET @t ab; HSET @h a 1; SADD @s a b; ZADD @z 1 a 2.5 b; RPUSH @l a b", "@", path)).
						expect("+OK", ":1", ":2", ":2", ":2")
				}
				loan := c.renew(sublease.Position{}).Next
				if path == "forwarded" {
					n.mono.Store(int64(time.Second))
				}
				for _, read := range lendableReads {
					read = strings.Replace(read, " ", " "+path, 1)
					want := plain.send(read).reply()
					lent := withLoan(loan, want)
					if path == "forwarded" {
						lent = want
					}
					for prefix, want := range map[string]string{"": want, "LEND ": lent, "TAGGED t LEND ": "[t " + lent + "]"} {
						if path == "held" {
							slot := n.mark(strings.Fields(read)[1])
							c.send(prefix + read).sync()
							n.gate.Finish(slot)
						} else {
							c.send(prefix + read)
						}
						if got := c.reply(); got != want {
							t.Errorf("%s%s: got %s, want %s", prefix, read, got, want)
						}
					}
				}
			})
		}
	}
}
