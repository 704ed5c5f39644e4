package kv

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/putback"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// An escrowNode is a queueNode with a real putback.Queue, whose writes wait for putBack.
type escrowNode struct {
	*queueNode
	queue *putback.Queue
	owner Owner

	mu        sync.Mutex
	isOpen    bool
	repeats   bool     // it runs each of the queue's writes twice, and drops the first reply
	forbidden string   // a key
	sent      []string // the names of those writes
}

func playWithEscrow(t *testing.T, play func(n *escrowNode)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		n := &escrowNode{queueNode: newQueueNode(t)}
		n.apply(n.LevelCommand(version.HeldPops))
		n.queue = putback.NewQueue(n, slog.New(slog.DiscardHandler))
		defer n.queue.Close(t.Context())
		defer n.open(true)
		play(n)
	})
}

func (n *escrowNode) open(isOpen bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.isOpen = isOpen
}

func (n *escrowNode) Tick() once.Tick { return n.queueNode.Tick() }

func (n *escrowNode) MayWrite(key []byte) bool { return string(key) != n.forbidden }

func (n *escrowNode) Pipeline(ctx context.Context, commands [][][]byte, heed func([]byte) bool) {
	for _, command := range commands {
		if reply := n.Send(ctx, command); reply == nil || !heed(reply) {
			return
		}
	}
}

// Send takes the words off as a node does.
func (n *escrowNode) Send(_ context.Context, all [][]byte) []byte {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.isOpen {
		return nil
	}
	_, args, _ := CutOnce(all)
	prefix := all[:len(all)-len(args)]
	n.sent = append(n.sent, string(args[0]))
	var list []byte
	switch string(args[0]) {
	case putback.ReturnWord:
		if err := n.CheckReturn(); err != nil {
			return resp.AppendError(nil, err.Error())
		}
		list, args = args[1], args[2:]
	case putback.Word:
		args = args[1:]
	case putback.SettleCommand:
		if err := n.CheckLevel(&SettlePops, args); err != nil {
			return resp.AppendError(nil, err.Error())
		}
	}
	if n.repeats && list != nil {
		n.runAs(n.owner, slices.Concat(words("ONCE "+once.RandomName()), prefix[2:], args), func(c []byte) []byte { return AsReturn(c, list) })
	}
	return n.runAs(n.owner, slices.Concat(prefix, args), func(command []byte) []byte {
		if list == nil {
			return command
		}
		return AsReturn(command, list)
	})
}

func (n *escrowNode) runAs(owner Owner, args [][]byte, wrap func([]byte) []byte) []byte {
	command, err := Encode(args, 0, n.time())
	if err != nil {
		n.t.Fatal(err)
	}
	if resp.Is(args[0], "ONCE") {
		command = owner.Claim(command)
	}
	n.slot++
	result, changes := n.Parse(owner.Meter(wrap(command))).Apply(n.slot, true, nil)
	n.state.Apply(changes)
	return result.Reply
}

// pop runs one whose outcome its holder does not know.
func (n *escrowNode) pop(line string) (_ *putback.Claim, reply []byte) {
	args := words(line)
	command, _ := Resolve(args)
	pop, _ := command.AsPop(args)
	claim := n.queue.OpenOwn(pop)
	id, nonce := claim.Names()
	return claim, n.runAs(n.owner, args, func(command []byte) []byte { return n.NamePop(command, id, nonce) })
}

// loseAll runs pops whose replies are lost.
func (n *escrowNode) loseAll(lines string) {
	for line := range strings.SplitSeq(lines, "; ") {
		claim, reply := n.pop(line)
		if claim.Doubt(); n.Level() < version.HeldPops {
			claim.Learn(reply)
		}
		claim.Abandon()
	}
}

// putBack lets the queue do its work. Nothing may be held afterwards, in memory or on the disk.
func (n *escrowNode) putBack() {
	n.t.Helper()
	n.open(true)
	time.Sleep(5 * time.Second)
	n.open(false)
	if held, _ := n.HeldPops(); held != 0 || !n.queue.IsIdle() {
		n.t.Errorf("%d pops are still held, and the queue has %+v", held, n.queue.Counts())
	}
	n.state.Scan(machine.Records, []byte{putback.Record}, []byte{putback.Record + 1}, func(key, _ []byte) bool {
		n.t.Errorf("the record %q is left", key)
		return false
	})
}

func TestEveryKindOfHeldPopIsReturnedOnce(t *testing.T) {
	const look = "EXEC 4 LRANGE LEFT 0 -1 5 ZRANGE z 0 -1 WITHSCORES 2 SMEMBERS s"
	for _, pops := range []string{
		"LPOP LEFT; RPOP LEFT; LPOP LEFT 2", "RPOP LEFT 9; LPOP LEFT", "BLPOP none LEFT 0; BRPOP none LEFT 0", "LMPOP 1 LEFT LEFT COUNT 2; LPOP LEFT",
		"SPOP s; SPOP s 9", "ZPOPMIN z; ZPOPMAX z 9", "BZPOPMIN none z 0; ZMPOP 1 z MAX COUNT 2",
		"LPOP LEFT; EXEC 2 LPOP LEFT 4 LRANGE LEFT 0 -1 2 SPOP s 2 LPOP LEFT 2 RPOP LEFT 2 LPOP none 2 LPOP z 3 BZPOPMIN z 0 3 ZPOPMAX z 2 1 TIME",
	} {
		for _, repeats := range []bool{false, true} {
			playWithEscrow(t, func(n *escrowNode) {
				before := n.run("RPUSH LEFT a b  c; SADD s a b c; ZADD z -inf a 0.1 b 1e300 c; " + look)
				n.repeats = repeats
				n.loseAll(pops)
				n.tick(3 * int(n.Once.Lifetime))
				n.restart()
				n.putBack()
				if after := n.run(look); after != before || n.queue.Counts().GivenUp > 0 {
					t.Errorf("%s left %q, want %q; the counts are %+v", pops, after, before, n.queue.Counts())
				}
			})
		}
	}
}

// Each case has what comes before the pop, what comes between it and its return, and then the lists q and r, with q's deadline.
func TestHeldElementsFollowTheirKey(t *testing.T) {
	for _, c := range [][3]string{
		{"RPUSH q a", "DEL q", "||-2"},
		{"RPUSH q a b", "UNLINK other q; RPUSH q c", "c||-1"},
		{"RPUSH q a", "FLUSHALL", "||-2"},
		{"RPUSH q a b", "EXPIRE q 0", "||-2"},
		{"RPUSH q a", "EXPIRE q -1", "||-2"},
		{"RPUSH q a", "EXPIRE q -1 XX", "a||-1"},
		{"RPUSH q a", "RPUSH r c; RENAME r q", "c||-1"},
		{"RPUSH q a", "RPUSH r c; COPY r q REPLACE", "c|c|-1"},
		{"RPUSH q a b", "SET q text; GETDEL q", "||-2"},
		{"RPUSH q a b", "LTRIM q 1 0", "||-2"},
		{"RPUSH q a", "DEL q; RPUSH q a; LPOP q", "||-2"},
		{"RPUSH q a b", "LPOP q; RPUSH q c", "a c||-1"},

		{"RPUSH q a b", "RENAME q r", "|a b|-2"},
		{"RPUSH q a b", "RENAME q r; RPUSH q c", "c|a b|-1"},
		{"RPUSH q a b", "RENAME q r; DEL q", "|a b|-2"},
		{"RPUSH q a b", "RENAME q r; DEL r", "||-2"},
		{"RPUSH q a b", "EXEC 3 RENAME q r 2 DEL r", "||-2"},
		{"RPUSH q a b", "EXEC 3 RENAME q r 3 RENAME r q", "a b||-1"},
		{"RPUSH q a b", "RENAME q forbidden; RENAME forbidden r", "|a b|-2"},
		{"RPUSH q a b", "RENAME q forbidden; +1; COPY forbidden r", "|b|-2"},

		{"RPUSH q a; EXPIRE q 10", "+9", "a||1010"},
		{"RPUSH q a; EXPIRE q 10", "+10", "||-2"},
		{"RPUSH q a b; EXPIRE q 10", "+10", "||-2"},
		{"RPUSH q a; EXPIRE q 10", "+10; RPUSH q b", "b||-1"},
		{"RPUSH q a; EXPIRE q 10", "+10; EXPIRE q 10", "||-2"},
		{"RPUSH q a; EXPIRE q 10", "+9; RPUSH q b; EXPIRE q 10; +9", "a b||1019"},
		{"RPUSH q a; EXPIRE q 10", "+9; RPUSH q b; EXPIRE q 10; LPOP q; +9", "a||1019"},
		{"RPUSH q a; EXPIRE q 10", "+9; EXPIRE q 10; +9", "a||1019"},
		{"RPUSH q a; EXPIRE q 10", "PERSIST q; +20", "a||-1"},
		{"RPUSH q a b; EXPIRE q 10", "PERSIST q; LPOP q; +20", "a||-1"},
		{"RPUSH q a b", "EXPIRE q 10; +10; RPUSH q c", "c||-1"},
		{"RPUSH q a b", "EXEC 3 EXPIRE q 10 2 LPOP q", "a||1010"},
	} {
		for _, restarts := range []bool{false, true} {
			playWithEscrow(t, func(n *escrowNode) {
				n.forbidden = "forbidden"
				n.run(c[0])
				n.loseAll("LPOP q")
				for line := range strings.SplitSeq(c[1], "; ") {
					if seconds, isWait := resp.ParseInt([]byte(line[1:])); isWait {
						n.now += int(seconds)
					} else {
						n.runAs(0, words(line), func(command []byte) []byte { return command })
					}
					if restarts {
						n.restart()
					}
				}
				n.putBack()
				n.run("LPOP q 0") // A write ends the key if it is overdue.
				if got := n.elements("q") + "|" + n.elements("r") + "|" + n.run("EXPIRETIME q")[1:]; got != c[2] {
					t.Errorf("%q: got %q", c, got)
				}
				isReturn := func(e Entry) bool { return e.Args[0] == "LPUSH" }
				if !strings.Contains(c[2], "a") && slices.ContainsFunc(Entries(n.state), isReturn) {
					t.Errorf("%q: the element has gone somewhere", c)
				}
			})
		}
	}
}

// In each case the pops that begin with "?" are lost. Then comes what the key q has once they are back.
func TestHeldElementsEndOnlyWithWhatWouldHaveDeletedThem(t *testing.T) {
	const list, set, sorted = "RPUSH q a; ?LPOP q; ", "SADD q a; ?SPOP q; SADD r b; ", "ZADD q 1 a; ?ZPOPMIN q; ZADD r 2 b; "
	const joined = list + "RPUSH r b c; ?LPOP r; RENAMENX r q; "
	for _, c := range [][2]string{
		{list + "ZREMRANGEBYRANK q 0 -1", "a"},
		{list + "ZREMRANGEBYSCORE q -inf +inf", "a"},
		{list + "ZADD q 1 b; ZREMRANGEBYLEX q - +", "a"},
		{list + "LTRIM q 1 0", ""},
		{set + "LTRIM q 1 0; ZREMRANGEBYRANK q 0 -1", "a"},
		{sorted + "LTRIM q 1 0", "a"},
		{sorted + "ZREMRANGEBYRANK q 0 -1", ""},

		{set + "SUNIONSTORE q r q", "a b"},
		{set + "SDIFFSTORE q q r", "a"},
		{set + "SDIFFSTORE q r q", "b"},
		{set + "SUNIONSTORE q r", "b"},
		{sorted + "ZUNIONSTORE q 2 q r", "a b"},
		{sorted + "ZRANGESTORE q q 0 99", "a"},
		{sorted + "ZRANGESTORE q r 0 99", "b"},

		{list + "RPUSH r b; COPY r q", "a b"},
		{list + "RPUSH r b; RENAMENX r q", "a b"},
		{list + "RPUSH r b c; ?LPOP r; RENAME r q", "b c"},
		{list + "EXPIRE q 5; +5; RPUSH r b c; ?LPOP r; RENAMENX r q", "b c"},
		{joined + "EXPIRE q 500", "a b c"},
		{joined + "DEL q", ""},
		{joined + "EXPIRE q 5; +5", ""},
		{joined + "RENAME q r; RPUSH q d; ?LPOP q; RENAMENX r q", "d a b c"},
		{joined + "?LPOP q; RPUSH r d e; ?LPOP r; RENAMENX r q; LTRIM q 1 0", ""},
		{joined + "?LPOP q; RPUSH r d e; ?LPOP r; RENAMENX r q", "a b c d e"},
	} {
		for _, restarts := range []bool{false, true} {
			playWithEscrow(t, func(n *escrowNode) {
				for line := range strings.SplitSeq(c[0], "; ") {
					switch seconds, _ := resp.ParseInt([]byte(line[1:])); line[0] {
					case '+':
						n.now += int(seconds)
					case '?':
						n.loseAll(line[1:])
					default:
						n.run(line)
					}
					if restarts {
						n.restart()
					}
				}
				n.putBack()
				n.run("PERSIST q") // A write ends the key if it is overdue.
				look := map[byte]string{'R': "LRANGE q 0 -1", 'S': "SMEMBERS q", 'Z': "ZRANGE q 0 -1"}[c[0][0]]
				got := slices.DeleteFunc(strings.Fields(n.run(look)), func(word string) bool { return word[0] < 'a' || word[0] > 'z' })
				if want := strings.Fields(c[1]); !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
					t.Errorf("%s: got %q, want %q", c[0], got, want)
				}
			})
		}
	}
}

func TestManyPopsAreReturnedTogetherAndInOrder(t *testing.T) {
	playWithEscrow(t, func(n *escrowNode) {
		const count = 25_000
		push := words("RPUSH q")
		for i := range count {
			push = append(push, fmt.Append(nil, i))
		}
		n.runWords(push)
		before := n.run("LRANGE q 0 -1")
		n.loseAll(strings.Repeat("LPOP q; ", count-1) + "LPOP q")
		n.putBack()
		returns := slices.DeleteFunc(n.sent, func(name string) bool { return name != putback.ReturnWord })
		if n.run("LRANGE q 0 -1") != before || len(returns) != 3 {
			t.Errorf("the list has changed, or took %d returns", len(returns))
		}
	})
}

// The first return has the pop of another list of that name, and so has no effect. The second must not pass it.
func TestAReturnDoesNotPassTheOneBeforeIt(t *testing.T) {
	playWithEscrow(t, func(n *escrowNode) {
		large := strings.Repeat("x", MaxValueSize)
		n.run("RPUSH q a " + large + " b")
		n.loseAll("LPOP q; LPOP q")
		n.run("RENAME q r; RPUSH q c")
		n.loseAll("LPOP q")
		n.run("DEL q; RENAME r q")
		n.putBack()
		if got := n.elements("q"); got != "a "+large+" b" {
			t.Errorf("got %.20q", got)
		}
	})
}

func TestALargeHeldReplyIsReadBackFromTheDisk(t *testing.T) {
	playWithEscrow(t, func(n *escrowNode) {
		n.ReuseSaved(func() wire.Slot { return n.slot - 1 }, 0)
		for i := range 9 {
			n.runWords(append(words("RPUSH q"), bytes.Repeat([]byte{byte('a' + i)}, MaxValueSize/2+i)))
		}
		before := n.run("LRANGE q 0 -1")
		n.repeats = true
		n.loseAll("LPOP q 9")
		if n.run("SET other 1"); n.escrow.HasUnsaved() {
			t.Error("the reply is still in memory")
		}
		if n.putBack(); n.run("LRANGE q 0 -1") != before {
			t.Error("the list has changed")
		}
	})
}

func TestAPopFromBeforeTheUpgradeIsPutBackAfterIt(t *testing.T) {
	playWithEscrow(t, func(n *escrowNode) {
		n.queueNode = newQueueNode(n.t.(*testing.T))
		n.run("RPUSH q a b c")
		n.loseAll("LPOP q")
		n.putBack()
		n.loseAll("LPOP q")
		n.apply(n.LevelCommand(version.HeldPops))
		n.loseAll("LPOP q")
		if n.putBack(); n.elements("q") != "a b c" || n.queue.Counts() != (putback.Counts{PutBack: 3}) {
			t.Errorf("got %q and %+v", n.elements("q"), n.queue.Counts())
		}
	})
}

// holdOne pops under a holder's session, as an edge does, and returns the reply with the pushes.
func (n *escrowNode) holdOne(owner Owner, number uint64) (reply []byte, _ []putback.Push) {
	id := putback.ID{Holder: "edge", Number: number}
	args := words(fmt.Sprint("ONCE ", id.Session(), " TICK ", n.Tick(), " SEQ ", number, " FLOOR ", number, " LPOP q"))
	reply = n.runAs(owner, args, func(command []byte) []byte { return command })
	pop, _ := putback.Parse(args[once.PrefixWords:])
	return reply, pop.Pushes(id, nil, reply)
}

func (n *escrowNode) sendReturn(owner Owner, list []byte, push string) string {
	args := words(fmt.Sprint("ONCE ", once.RandomName(), " TICK ", n.Tick(), " ", push))
	return oneLine(n.runAs(owner, args, func(command []byte) []byte { return AsReturn(command, list) }))
}

func TestAReturnRestoresNoMoreThanItsUsersPopsHaveTaken(t *testing.T) {
	playWithEscrow(t, func(n *escrowNode) {
		const mine, theirs = Owner(1), Owner(2)
		n.run("RPUSH q a")
		_, pushes := n.holdOne(mine, 1)
		honest := putback.List(nil, &pushes[0])
		greedy := pushes[0]
		greedy.Args = words("LPUSH q " + strings.Repeat("x", 100))
		n.restart() // The disk must know whose pop it is too.
		n.runAs(theirs, words(putback.SettleCommand+" edge \x01"), func(command []byte) []byte { return command })
		for _, reply := range []string{
			n.sendReturn(theirs, honest, "LPUSH q a"),
			n.sendReturn(mine, honest, "LPUSH other a"),
			n.sendReturn(mine, honest, "LPUSH q a a"),
			n.sendReturn(mine, honest, "SETRANGE q 9 a"),
			n.sendReturn(mine, putback.List(nil, &greedy), "LPUSH q "+strings.Repeat("x", 100)),
			n.sendReturn(mine, bytes.Repeat(honest, 100), "LPUSH q"+strings.Repeat(" a", 100)),
			n.sendReturn(mine, honest[:len(honest)-1], "LPUSH q a"),
		} {
			if reply[0] == ':' {
				t.Errorf("a return has run: %s", reply)
			}
		}
		if n.sendReturn(mine, honest, "LPUSH q a"); n.elements("q") != "a" {
			t.Errorf("the list is %q", n.elements("q"))
		}
	})
}

func TestAFullEscrowRefusesItsUsersPopsAndForgetsOnlyOldOnes(t *testing.T) {
	playWithEscrow(t, func(n *escrowNode) {
		const modest, greedy = Owner(1), Owner(2) // A tick takes them in this order.
		n.Retention.TokenMemory = func() int64 { return 1 << 20 }
		n.Retention.Users.Store(2)
		n.tick(1)
		n.run("RPUSH q" + strings.Repeat(" a", 20_000))
		var count uint64
		for reply, _ := n.holdOne(greedy, 1); reply[0] == '$'; reply, _ = n.holdOne(greedy, count+1) {
			count++
		}
		n.restart()
		refusal, _ := n.holdOne(greedy, count+2)
		if left := n.run("LLEN q"); !bytes.Equal(refusal, replyEscrowFull) || left != fmt.Sprint(":", 20_000-count) {
			t.Fatalf("after %d pops came %q, and %s are left", count, refusal, left)
		}
		for number := range uint64(2) {
			if reply, _ := n.holdOne(modest, number+1); reply[0] != '$' {
				t.Errorf("another user got %q", reply)
			}
		}
		const tenMinutes, anHour = 120, 720
		if n.tick(tenMinutes); n.heldPops() != fmt.Sprint(count+2, 0) {
			t.Errorf("held and expired after ten minutes: %s", n.heldPops())
		}
		if n.tick(anHour); n.heldPops() != fmt.Sprint(2, count) || n.run("LLEN q") != fmt.Sprint(":", 20_000-count-2) {
			t.Errorf("held and expired after an hour: %s", n.heldPops())
		}
		n.holdOne(greedy, count+3)
		if n.tick(22 * anHour); n.heldPops() != fmt.Sprint(3, count) {
			t.Errorf("held and expired where there is room: %s", n.heldPops())
		}
		n.tick(2 * anHour)
		n.putBack()
	})
}

func (n *escrowNode) heldPops() string { return fmt.Sprint(n.HeldPops()) }

func TestAKeyWithTheSameHashChangesNoHeldPop(t *testing.T) {
	const queue, twin = "ban:42", "game:___________\xdf\xd4\x6d\xe9\x83\x90\x97\xdb\xc1\x43\x10\xfa\xa8\xeb\xed\x80"
	for _, meanwhile := range []string{"DEL " + twin, "RPUSH " + twin + " x; EXPIRE " + twin + " 5; LPOP " + twin} {
		playWithEscrow(t, func(n *escrowNode) {
			n.run("RPUSH " + queue + " a")
			n.loseAll("LPOP " + queue)
			n.run(meanwhile)
			if n.putBack(); n.elements(queue) != "a" || n.run("TTL "+queue) != ":-1" {
				t.Errorf("after %q, the queue has %q and the TTL %s", meanwhile, n.elements(queue), n.run("TTL "+queue))
			}
		})
	}
}

func TestHoldersThatHaveDiedStopNoOthersPops(t *testing.T) {
	playWithEscrow(t, func(n *escrowNode) {
		const memory = 1 << 20
		n.Retention.TokenMemory = func() int64 { return memory }
		n.tick(1)
		n.run("RPUSH q" + strings.Repeat(" a", 30_000))
		fill := func(holder string) (count uint64) {
			name := func(command []byte) []byte { return heldPop(command, putback.ID{Holder: holder, Number: count}) }
			for n.runAs(n.owner, words("LPOP q"), name)[0] == '$' {
				count++
			}
			return count
		}
		total := fill(once.RandomName())
		for range 8 {
			total += fill(once.RandomName())
		}
		n.restart()
		n.open(true)
		for i := range 1000 {
			claim, reply := n.pop("LPOP q")
			if claim.Pass(reply); reply[0] != '$' {
				t.Fatalf("pop %d of a living holder got %q", i, reply)
			}
			time.Sleep(20 * time.Millisecond)
			synctest.Wait()
		}
		n.open(false)
		for range 100 {
			total += fill(once.RandomName())
		}
		if size := 48 * total; size > memory*5/8 {
			t.Errorf("%d pops are held", total)
		}
		for number := range uint64(2) {
			if reply, _ := n.holdOne(n.owner+1, number+1); reply[0] != '$' {
				t.Errorf("another user got %q", reply)
			}
		}
	})
}

// A client of an edge may leave 64 MiB of replies unread, and that edge may then be killed.
func TestTheSmallestEscrowHasRoomBesideASlowReadersPops(t *testing.T) {
	const tokenMemory, replySize = 55 << 20, 192
	var e putback.Escrow
	pop, _ := putback.Parse(words("LPOP q"))
	taking := putback.Taking{ID: putback.ID{Holder: once.RandomName()}, Pop: pop, Reply: resp.AppendBulk(nil, make([]byte, replySize-8))}
	for taking.ID.Number = range 64 << 20 / replySize {
		e.Hold(&taking, func([]byte) int64 { return 0 }, func(_, _ []byte) {})
		e.NoteSaved(0)
	}
	if !e.HasRoom(0, putback.Limits{Bytes: tokenMemory / tokenMemoryPerEscrow}) {
		t.Error("it is full")
	}
}

// Saves come late and at random, and some pops are asked about before theirs.
func TestAHeldReplyIsFoundWhetherOrNotItIsSaved(t *testing.T) {
	var e putback.Escrow
	random := rand.New(rand.NewPCG(1, 2))
	pop, _ := putback.Parse(words("LPOP q"))
	var changes [][][2][]byte // by slot
	disk, replies, saved := map[string][]byte{}, map[uint64][]byte{}, 0
	for slot := range 50_000 {
		changes = append(changes, nil)
		save := func(key, value []byte) { changes[slot] = append(changes[slot], [2][]byte{key, value}) }
		id := putback.ID{Holder: "edge", Number: random.Uint64N(127)}
		switch n := random.IntN(100); {
		case n < 50:
			replies[id.Number] = resp.AppendBulk(nil, strings.Repeat(fmt.Sprint(slot), 1+slot/40_000*4000))
			e.Hold(&putback.Taking{ID: id, Pop: pop, Reply: replies[id.Number], Slot: wire.Slot(slot)}, func([]byte) int64 { return 0 }, save)
		case n < 70:
			e.Settle(0, []byte(id.Holder), []byte{byte(id.Number)}, save)
			delete(replies, id.Number)
		case n < 73 && slot < 40_000:
			for through := slot - random.IntN(50); saved < through; saved++ {
				for _, change := range changes[saved] {
					disk[string(change[0])] = change[1]
				}
				e.NoteSaved(wire.Slot(saved))
			}
		case replies[id.Number] != nil:
			if got := e.Reply(0, id, func(key []byte) []byte { return disk[string(key)] }); !bytes.Equal(got, replies[id.Number]) {
				t.Fatalf("slot %d: got %.20q, want %.20q", slot, got, replies[id.Number])
			}
		}
	}
}
