package kv

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/putback"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A queueNode runs commands as the applier does, at a time in seconds.
type queueNode struct {
	*node
	now int
}

func newQueueNode(t *testing.T) *queueNode {
	n := &queueNode{node: newNode(t), now: 1000}
	n.apply(n.LevelCommand(version.PutBack))
	return n
}

func (n *queueNode) time() wire.Time { return wire.Time{Wall: time.Duration(n.now) * time.Second} }

func (n *queueNode) runWords(args [][]byte) string {
	command, err := Encode(args, 0, n.time())
	if err != nil {
		n.t.Fatal(err)
	}
	if n.Level() < version.HeldPops {
		command = n.NamePop(command, putback.ID{}, putback.NewNonce())
	}
	reply, _ := n.applySlot(Owner(0).Meter(command))
	return reply
}

// run takes commands that are separated by "; ", and returns the last reply.
func (n *queueNode) run(lines string) (reply string) {
	for line := range strings.SplitSeq(lines, "; ") {
		reply = n.runWords(words(line))
	}
	return reply
}

// lose runs a pop, and returns what sends its pushes.
func (n *queueNode) lose(line string, v resp.Version) (putBack func()) {
	token, args, _ := CutOnce(words(line))
	resolved, _ := Resolve(args)
	pop, _ := resolved.AsPop(args)
	command, _ := Encode(words(line), 0, n.time())
	if token == nil {
		token = putback.NewNonce()
		command = n.NamePop(command, putback.ID{}, token)
	}
	n.slot++
	result, changes := n.Parse(Owner(0).Meter(command)).Apply(n.slot, true, nil)
	n.state.Apply(changes)
	reply := result.Reply
	if v == resp.V2 {
		reply = AppendRESP2(nil, args, reply)
	}
	if !pop.Took(reply) {
		n.t.Fatalf("%s got %q", line, reply)
	}
	pushes := pop.Pushes(putback.ID{}, token, reply)
	return func() {
		for _, push := range pushes {
			n.runWords(slices.Concat(words(fmt.Sprint("ONCE ", string(push.Token()), " TICK ", n.Tick())), push.Args))
		}
	}
}

func TestEveryKindOfPopIsPutBackOnce(t *testing.T) {
	const look = "EXEC 4 LRANGE LEFT 0 -1 5 ZRANGE z 0 -1 WITHSCORES 2 SMEMBERS s"
	for _, pop := range []string{
		"LPOP LEFT", "RPOP LEFT", "LPOP LEFT 2", "RPOP LEFT 9", "BLPOP none LEFT 0", "BRPOP none LEFT 0",
		"LMPOP 2 none LEFT RIGHT", "LMPOP 1 LEFT LEFT COUNT 2", "BLMPOP 0 1 LEFT right count 2",
		"SPOP s", "SPOP s 9", "ZPOPMIN z", "ZPOPMAX z 9", "BZPOPMIN none z 0", "BZPOPMAX z 0", "ZMPOP 1 z MAX COUNT 2", "BZMPOP 0 1 z MIN",
		"ONCE t LPOP LEFT",
		"EXEC 2 LPOP LEFT 4 LRANGE LEFT 0 -1 2 LPOP LEFT 2 RPOP LEFT 2 LPOP none 2 LPOP z 2 SPOP s 3 BZPOPMIN z 0 3 ZPOPMAX z 2",
	} {
		for _, v := range []resp.Version{resp.V2, resp.V3} {
			n := newQueueNode(t)
			before := n.run("RPUSH LEFT a b  c; SADD s a b c; ZADD z -inf a 0.1 b 1e300 c; " + look)
			putBack := n.lose(pop, v)
			n.restart()
			putBack()
			putBack()
			if after := n.run(look); after != before {
				t.Errorf("%s in RESP%v left %q, want %q", pop, v, after, before)
			}
		}
	}
}

func TestAReplyThatIsLargerThanACommandIsPutBackInOrder(t *testing.T) {
	n := newQueueNode(t)
	for i := range 9 {
		n.runWords(append(words("RPUSH q"), bytes.Repeat([]byte{byte('a' + i)}, MaxValueSize/2+i)))
	}
	before := n.run("LRANGE q 0 -1")
	n.lose("LPOP q 9", resp.V2)()
	if n.run("LRANGE q 0 -1") != before {
		t.Error("the list has changed")
	}
}

func TestAPopIsPutBackUnlessItsKeyHasBeenClearedSince(t *testing.T) {
	for _, c := range []struct{ before, between, want string }{
		{"RPUSH q a", "DEL q", ""},
		{"RPUSH q a b", "UNLINK other q; RPUSH q c", "c"},
		{"RPUSH q a b", "EXEC 2 DEL q 3 RPUSH q c", "c"},
		{"RPUSH q a", "FLUSHALL", ""},
		{"RPUSH q a b", "EXPIRE q 0", ""},
		{"RPUSH q a", "RPUSH new c; RENAME new q", "c"},
		{"RPUSH q a", "RPUSH new c; COPY new q", "c"},
		{"RPUSH q a", "SUNIONSTORE q none", ""},
		{"RPUSH q a", "DEL q; RPUSH q c; LPOP q", ""},
		{"RPUSH q a", "DEL q; RPUSH q a; LPOP q", ""},
		{"RPUSH q a", "EXPIRE q -1", ""},
		{"RPUSH q a b", "SET q text; GETDEL q", ""},
		{"RPUSH q a", "EXEC 4 HSET q f v 3 HDEL q f", ""},
		{"RPUSH q a b", "LTRIM q 1 0", ""},
		{"RPUSH q a", "LTRIM q -1 0", ""},
		{"RPUSH q a", "LTRIM q -1 -2", ""},
		{"RPUSH q a", "ZREMRANGEBYRANK q 0 -1", ""},
		{"RPUSH q a", "ZREMRANGEBYSCORE q -INF +inf", ""},
		{"RPUSH q a", "ZREMRANGEBYLEX q - +", ""},
		{"RPUSH q a b", "LTRIM q 100 -1; ZREMRANGEBYSCORE q -inf 5; EXPIRE q 100", "a"},
		{"RPUSH q a; LPOP q; DEL q; RPUSH q a", "PERSIST q", "a"},
		{"RPUSH q x; LPOP q; DEL q; RPUSH q a", "DEL other", "a"},
		{"RPUSH q a b", "LPOP q; RPUSH q c", "a c"},
		{"RPUSH q a b", "LREM q 0 b", "a"},
	} {
		for _, restarts := range []bool{false, true} {
			n := newQueueNode(t)
			n.run(c.before)
			putBack := n.lose("LPOP q", resp.V2)
			n.run(c.between)
			if restarts {
				n.restart()
			}
			putBack()
			if got := n.elements("q"); got != c.want {
				t.Errorf("%+v: got %q", c, got)
			}
		}
	}
}

func (n *queueNode) elements(key string) string {
	fields := strings.Fields(n.run("LRANGE " + key + " 0 -1"))
	return strings.Join(slices.DeleteFunc(fields, func(f string) bool { return f[0] == '*' || f[0] == '$' }), " ")
}

func TestAnElementThatIsPutBackKeepsItsKeysDeadline(t *testing.T) {
	for _, elements := range []string{"a", "a b"} {
		n := newQueueNode(t)
		n.run("RPUSH q " + elements + "; EXPIRE q 10")
		putBack := n.lose("LPOP q", resp.V2)
		putBack()
		if got := n.run("EXPIRETIME q"); !strings.HasPrefix(got, ":1010") {
			t.Errorf("with %s, the deadline is %q", elements, got)
		}
		putBack = n.lose("LPOP q", resp.V2)
		n.now += 10
		before := n.Position()
		putBack()
		if entries := Entries(n.state)[before:]; slices.ContainsFunc(entries, func(e Entry) bool { return e.Args[0] == "LPUSH" }) {
			t.Errorf("with %s, an element came back after its deadline: %v", elements, entries)
		}
	}
}

// The element is still in the other log, where another worker takes it.
func TestAPushHasNoEffectInALogThatLacksItsPop(t *testing.T) {
	n := newQueueNode(t)
	n.run("RPUSH q a")
	putBack := n.lose("ONCE mine LPOP q", resp.V2)
	*n = *newQueueNode(t)
	n.run("RPUSH q a; ONCE theirs LPOP q")
	putBack()
	if got := n.elements("q"); got != "" {
		t.Errorf("%q has come twice", got)
	}
}

func TestPopsAreForgottenWithTheTokens(t *testing.T) {
	n := newQueueNode(t)
	n.run("RPUSH q a b")
	early, late := n.lose("LPOP q", resp.V2), n.lose("LPOP q", resp.V2)
	n.tick(int(n.Once.Lifetime) - 1)
	early()
	n.tick(1)
	late()
	if got := n.elements("q"); got != "a" {
		t.Errorf("got %q", got)
	}
	scanRecords(n.state, recordPops, 0, func(number uint64, _ []byte) bool {
		t.Errorf("record %d is left", number)
		return false
	})
}

func TestNoPopIsRecordedBelowItsFeatureLevel(t *testing.T) {
	n := &queueNode{node: newNode(t), now: 1000}
	n.apply(n.LevelCommand(version.PutBack - 1))
	n.run("RPUSH q a; ONCE t LPOP q; ONCE putback:0000000000000000:x LPUSH q b")
	if n.pops.Follows(gate.Hash([]byte("q"))) || n.elements("q") != "b" {
		t.Error("an earlier release would have another state")
	}
}

// BenchmarkPop shows what the history and the escrow cost. Each round is a push and a pop, in a slot each. One in a thousand also settles the pops.
func BenchmarkPop(b *testing.B) {
	for _, level := range []wire.Level{version.PutBack - 1, version.PutBack, version.HeldPops} {
		b.Run(fmt.Sprint("level ", level), func(b *testing.B) {
			const perSettlement = 1000
			n := newNode(b)
			n.apply(n.LevelCommand(level))
			var commands [][]byte
			for i := range uint64(perSettlement) {
				pop := n.NamePop(encode(b, "LPOP jobs"), putback.ID{Holder: "ABCDEFGHIJKLMNOPQR", Number: i + 1}, putback.NewNonce())
				commands = append(commands, encode(b, "RPUSH jobs "+strings.Repeat("j", 64)), pop)
			}
			settlement := encode(b, putback.SettleCommand+" ABCDEFGHIJKLMNOPQR "+strings.Repeat("\x01", perSettlement))
			var changes []machine.Mutation
			run := func(command []byte) {
				op := n.order(command)
				op.Run(false)
				changes = n.endBatch(op.Settle(changes[:0]))
			}
			b.ReportAllocs()
			for i := 0; b.Loop(); i = (i + 1) % perSettlement {
				run(commands[2*i])
				if run(commands[2*i+1]); i == perSettlement-1 && level >= version.HeldPops {
					run(settlement)
				}
			}
		})
	}
}
