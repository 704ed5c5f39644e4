package kv

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/protocol/gate"
)

// An entry without an allowance must replay to the result that the first release gave it. That
// release stopped a command by a count of bytes, so the count must agree too. The digest was
// taken by running this file on b12bfda, where the count was call.work.
func TestEntriesOfTheFirstReleaseKeepTheirResults(t *testing.T) {
	const want = "0a89193ee00b1464"
	n, random, digest := newNode(t), rand.New(rand.NewPCG(1, 2)), sha256.New()
	forms := []string{
		"SET k v", "SET k V", "SET k V PX 5", "SET k v XX", "SET k v NX KEEPTTL", "SETNX k V", "MSET k V k v", "MSETNX k v k v",
		"DEL k k k", "EXISTS k k k k k k", "TYPE k", "TTL k", "PEXPIRE k 9", "PERSIST k", "RENAME k k", "RENAMENX k k",
		"APPEND k v", "GETEX k", "MGET k k", "INCRBYFLOAT k 1.5",
		"SADD k v v v v V", "SADD k v v v", "SREM k v v", "SMOVE k k v", "SMISMEMBER k v v", "SCARD k", "SMEMBERS k",
		"SUNION k k k", "SINTER k k k", "SDIFF k k k", "SSCAN k 0 MATCH *1*", "SSCAN k 0",
		"HSET k v v v V v v", "HSETNX k v v", "HDEL k v v", "HINCRBY k v 2", "HMGET k v v", "HGETALL k", "HKEYS k", "HVALS k", "HSCAN k 0 MATCH [1-4]",
	}
	draw := func() (args []string) {
		for _, word := range strings.Fields(forms[random.IntN(len(forms))]) {
			switch word {
			case "k":
				word = fmt.Sprint("key", random.IntN(6))
			case "v":
				word = fmt.Sprint(random.IntN(16))
			case "V":
				word = strings.Repeat("1", random.IntN(40_000))
			}
			args = append(args, word)
		}
		return args
	}
	n.do("SET big " + strings.Repeat("v", MaxValueSize))
	stopped := 0
	for i := range 3000 {
		if args := draw(); i%2 == 0 {
			digest.Write(n.apply(appendBody([]byte{formClient}, nil, 1, args[0], words(strings.Join(args[1:], " ")))))
			continue
		}
		steps := "3 SET x 1"
		if i%50 == 1 {
			steps += strings.Repeat(" 2 EXISTS big", 30+random.IntN(3))
		}
		for range 1 + random.IntN(4) {
			args := draw()
			steps += fmt.Sprint(" ", len(args), " ", strings.Join(args, " "))
		}
		reply := n.apply(appendBody([]byte{formClient}, nil, 1, "EXEC", words(steps)))
		if reply[0] == '-' {
			stopped++
		}
		fmt.Fprint(digest, string(reply), n.call.handled)
	}
	_, head := Head(n.state)
	fmt.Fprint(digest, head)
	if got := fmt.Sprintf("%x", digest.Sum(nil)[:8]); got != want || stopped == 0 {
		t.Errorf("the digest is %s, with %d transactions stopped", got, stopped)
	}
}

// The first release stored every value of a repeated key if a later key had the same hash.
// Here the second value takes the transaction past that release's limit.
func TestAnMSETOfTheFirstReleaseCountsEachValueOfACollidingKey(t *testing.T) {
	const key = "ban:42"
	const twin = "game:___________\xdf\xd4\x6d\xe9\x83\x90\x97\xdb\xc1\x43\x10\xfa\xa8\xeb\xed\x80"
	if gate.Hash([]byte(key)) != gate.Hash([]byte(twin)) {
		t.Fatal("the keys do not collide")
	}
	value := strings.Repeat("v", 1_000_000)
	for last, refused := range map[string]bool{twin: true, "other": false} {
		n := newNode(t)
		n.do("SET big " + value)
		steps := strings.Repeat("2 EXISTS big ", 32) + fmt.Sprintf("7 MSET %s %s %[1]s %[2]s %s 1", key, value, last)
		reply := n.apply(appendBody([]byte{formClient}, nil, 1, "EXEC", words(steps)))
		if got := reply[0] == '-'; got != refused {
			t.Errorf("with %q as the last key, the reply is %.60q", last, reply)
		}
	}
}
