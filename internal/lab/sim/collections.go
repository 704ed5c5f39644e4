package sim

import (
	"fmt"
	"strings"
	"time"
)

// In these, h, s, z, x and l stand for keys of one type each, and a word's second use for another key. The members of x
// all have one score. M is a member, I an index or a score, and N a count. What follows + is repeated.
var (
	collectionFills = []string{"HSET h + M I", "SADD s + M", "ZADD z + I M", "ZADD x + 0 M", "LPUSH l + M", "RPUSH l + M"}

	collectionWrites = []string{
		"HDEL h + M", "HINCRBY h M 1", "SREM s + M", "SMOVE s s M", "SINTERSTORE s s s", "SUNIONSTORE s s s", "SDIFFSTORE s s s",
		"ZINCRBY z I M", "ZREM z + M", "ZREMRANGEBYRANK z I I", "ZREMRANGEBYSCORE z I I", "ZREMRANGEBYLEX x [1 [3", "ZPOPMIN z N", "ZPOPMAX z N",
		"ZMPOP 2 z z MIN COUNT N", "BZMPOP 0 2 z z MAX COUNT N", "BZPOPMIN z z 0", "BZPOPMAX z z 0",
		"ZRANGESTORE z z I I", "ZINTERSTORE z 2 z s", "ZUNIONSTORE z 2 z s", "ZDIFFSTORE z 2 z s",
		"LPUSHX l M", "RPUSHX l M", "LPOP l", "RPOP l N", "LMPOP 2 l l LEFT COUNT N", "BLMPOP 0 2 l l RIGHT COUNT N", "BLPOP l l 0", "BRPOP l l 0",
		"LMOVE l l LEFT RIGHT", "BLMOVE l l RIGHT RIGHT 0", "RPOPLPUSH l l", "BRPOPLPUSH l l 0", "LINSERT l BEFORE M M", "LREM l I M", "LTRIM l I I",
		"COPY z z REPLACE", "COPY l l REPLACE", "DEL h z", "DEL s l", "SET a:plain N IFNE N", "DELEX a:plain IFNE N",
	}

	// These may fail, and the model knows no errors inside a transaction.
	collectionLoners = []string{"LSET l I M", "RENAME l l", "RENAME s s", "PEXPIRE h 300", "EXEC 3 SET a:z v 2 DEL a:z"}

	collectionReads = []string{
		"HGET h M", "HLEN h", "HMGET h + M", "SISMEMBER s M", "SCARD s", "SINTERCARD 2 s s",
		"ZSCORE z M", "ZMSCORE z + M", "ZCARD z", "ZRANK z M", "ZREVRANK z M", "ZCOUNT z I I", "ZLEXCOUNT x [2 [7",
		"ZRANGE z 0 -1 WITHSCORES", "ZREVRANGE z I I WITHSCORES", "ZRANGEBYSCORE z I I", "ZREVRANGEBYSCORE z I I",
		"ZRANGEBYLEX x [1 [4", "ZREVRANGEBYLEX x [8 [2", "ZINTER 2 z z WITHSCORES", "ZUNION 2 z s WITHSCORES", "ZDIFF 2 s z WITHSCORES", "ZINTERCARD 2 z s",
		"LLEN l", "LINDEX l I", "LRANGE l 0 -1", "LPOS l M",
	}
)

// addCollections adds the traffic of collections (R31). About twenty members fill a record, so they keep changing between small and large.
func (t *traffic) addCollections() {
	w := t.World
	t.every(w.scale(60*time.Millisecond, 200*time.Millisecond), func() { t.sendWithToken(strings.Fields(t.spell(collectionFills))...) })
	t.every(w.scale(30*time.Millisecond, 100*time.Millisecond), func() {
		t.sendWithToken(pick(w,
			strings.Fields(t.spell(collectionWrites)), strings.Fields(t.spell(collectionWrites)), strings.Fields(t.spell(collectionLoners)),
			transaction(t.spell(collectionFills), t.spell(collectionWrites), t.spell(collectionReads)))...)
	})
	t.every(w.scale(10*time.Millisecond, 40*time.Millisecond), func() {
		pick(w, w.nodes...).Send(t.spell(collectionReads)).Then(func(r *Request) {
			if r.OK() && len(r.Reply) > 4<<10 {
				t.probes["large collection read: "+r.Path.String()]++
			}
		})
	})

	// The model cannot foretell a draw, so these stay off the record. All nodes must still draw alike, and as the log says.
	t.every(300*time.Millisecond, func() {
		pick(w, w.nodes...).submit(strings.Fields(t.spell([]string{"SADD b:lots + M", "SPOP b:lots N", "EXEC 3 SADD b:lots M 2 SPOP b:lots"})), func([]byte, error) {})
	})
}

func wideMember(n int) string { return fmt.Sprint(n, strings.Repeat(".", 200)) }

// spell draws one of some commands, and its words.
func (t *traffic) spell(commands []string) string {
	start, repeated, _ := strings.Cut(pick(t.World, commands...), "+")
	words := strings.Fields(start + strings.Repeat(repeated, 1+t.rand.IntN(25)))
	turn := t.rand.IntN(2)
	for i, word := range words {
		switch word {
		case "h", "s", "z", "x", "l":
			words[i] = []string{"a:", "c:"}[turn%2] + word
			turn++
		case "M":
			words[i] = wideMember(t.rand.IntN(50))
		case "I":
			words[i] = fmt.Sprint(t.rand.IntN(30) - 8)
		case "N":
			words[i] = fmt.Sprint(1 + t.rand.IntN(8))
		}
	}
	return strings.Join(words, " ")
}
