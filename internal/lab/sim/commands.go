package sim

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
)

// Each of these is in a range of its own. The accounts start absent, so their total is zero.
var (
	accounts = []string{"a:coins", "b:coins", "c:coins"}
	sets     = []string{"a:items", "c:items"}
	hashKey  = "b:player"
)

// addCommands adds the traffic of an application: transfers, collections, keys that
// expire, entries of its own, and now and then a FLUSHALL.
func (t *traffic) addCommands() {
	w := t.World
	writes := append(some(w, []func() []string{t.setExpiring, t.changeDeadline, t.editString, t.editHash, t.editSet, t.purchase, t.xadd}), t.transfer, t.touchAccount)
	t.every(w.scale(30*time.Millisecond, 300*time.Millisecond), func() { t.sendWithToken(pick(w, writes...)()...) })
	t.every(w.scale(100*time.Millisecond, time.Second), func() { t.watchedTransfer(pick(w, w.nodes...)) })
	t.every(w.scale(10*time.Millisecond, 50*time.Millisecond), func() { t.inspect(pick(w, w.nodes...)) })
	if w.chance(0.3) {
		t.every(3*time.Second, func() { t.sendWithToken("FLUSHALL") })
	}
}

// sendWithToken also tells the write from others with the same words.
func (t *traffic) sendWithToken(args ...string) {
	args = append([]string{"ONCE", t.unique()}, args...)
	t.sendOnce(pick(t.World, t.nodes...), args, 2)
}

// transaction spells its steps as the one command that a server makes of them.
func transaction(steps ...string) []string {
	args := []string{"EXEC"}
	for _, step := range steps {
		words := strings.Fields(step)
		args = append(append(args, strconv.Itoa(len(words))), words...)
	}
	return args
}

func (t *traffic) lifetime() string {
	return fmt.Sprint(t.scale(time.Millisecond, 2*time.Second).Milliseconds())
}

func (t *traffic) member() string { return pick(t.World, "sword", "shield", "cape") }

func (t *traffic) setExpiring() []string { return append(t.set(), "PX", t.lifetime()) }
func (t *traffic) xadd() []string        { return []string{"XADD", kv.StreamKey, "*", "event", t.unique()} }

func (t *traffic) changeDeadline() []string {
	key := pick(t.World, t.key(), t.key(), hashKey, sets[0])
	return pick(t.World, []string{"PEXPIRE", key, t.lifetime()}, []string{"GETEX", t.key(), "PERSIST"})
}

func (t *traffic) editString() []string {
	return pick(t.World, []string{"APPEND", t.key(), t.unique()}, append([]string{"RENAME"}, t.twoKeys()...))
}

func (t *traffic) editHash() []string {
	return pick(t.World,
		[]string{"HSET", hashKey, t.member(), t.unique()}, []string{"HDEL", hashKey, t.member(), "level"},
		[]string{"HINCRBY", hashKey, "level", "1"})
}

func (t *traffic) editSet() []string {
	keys := shuffled(t.World, sets)
	return pick(t.World,
		[]string{"SADD", keys[0], t.member()}, []string{"SREM", keys[0], t.member()},
		[]string{"SMOVE", keys[0], keys[1], t.member()})
}

func (t *traffic) payment() []string {
	keys, amount := shuffled(t.World, accounts), 1+t.rand.IntN(100)
	return []string{fmt.Sprint("INCRBY ", keys[0], " ", -amount), fmt.Sprint("INCRBY ", keys[1], " ", amount)}
}

func (t *traffic) transfer() []string { return transaction(t.payment()...) }

// touchAccount breaks a watch, and shares no key with a transaction on the other two.
func (t *traffic) touchAccount() []string { return []string{"INCRBY", pick(t.World, accounts...), "0"} }

func (t *traffic) purchase() []string {
	return transaction(append(t.payment(), "SADD "+sets[0]+" "+t.member(), "HGETALL "+hashKey)...)
}

// watchedTransfer reads two balances and then overwrites them. Only WATCH keeps that
// from losing another transfer. It may watch a third, which it does not touch.
func (t *traffic) watchedTransfer(n *Node) {
	keys := shuffled(t.World, accounts)
	n.Watch(keys[:2+t.rand.IntN(2)], func(watched *kv.WatchList) {
		n.send("MGET", keys[0], keys[1]).Then(func(r *Request) {
			if !r.OK() || t.stopped {
				n.Unwatch(watched)
				return
			}
			old := balances(r.Reply)
			args := transaction(fmt.Sprint("SET ", keys[0], " ", old[0]-7), fmt.Sprint("SET ", keys[1], " ", old[1]+7))
			n.SendIfUnchanged(watched, append([]string{"ONCE", t.unique()}, args...))
		})
	})
}

// balances reads an array of numbers, in which an absent one is zero.
func balances(reply string) (numbers []int) {
	for _, line := range strings.Fields(reply)[1:] {
		if n, err := strconv.Atoi(line); err == nil || line == "$-1" {
			numbers = append(numbers, n)
		}
	}
	return numbers
}

func (t *traffic) inspect(n *Node) {
	switch t.rand.IntN(5) {
	case 0:
		n.send(append([]string{"MGET"}, accounts...)...).Then(t.checkTotal)
	case 1:
		n.send(transaction("GET "+accounts[0], "GET "+accounts[1], "GET "+accounts[2])...).Then(t.checkTotal)
	case 2:
		n.send(transaction("SMEMBERS "+sets[0], "SISMEMBER "+sets[1]+" "+t.member())...)
	case 3:
		n.send("SMEMBERS", pick(t.World, sets...))
	default:
		n.send(pick(t.World, []string{"HGETALL", hashKey}, []string{"HGET", hashKey, t.member()})...)
	}
}

func (t *traffic) checkTotal(r *Request) {
	if !r.OK() {
		return
	}
	if b := balances(r.Reply); b[0]+b[1]+b[2] != 0 {
		t.Failf("transfers have not kept their total: %v", r)
	}
}
