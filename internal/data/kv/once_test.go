package kv

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/once"
)

// as sends a ONCE write for a user, through an origin that knows the latest tick.
func (n *node) as(user Owner, line string) string {
	command := encode(n.t, line)
	SetKnownTick(command, n.Tick())
	return strings.TrimSpace(string(n.apply(user.Claim(command))))
}

func (n *node) limitTokens(memory int64) {
	n.Retention.TokenMemory = func() int64 { return memory }
	n.tick(1)
}

func TestOnce(t *testing.T) {
	n := newNode(t)
	n.script("ONCE t INCR n => :1\nONCE t SET n 9 => :1\nONCE r GET n => $1 1\nONCE r INCR n => :2")
	n.tick(1)
	n.restart()
	n.script("ONCE u TICK 1 INCR n => :3")
	n.tick(28)
	n.restart()
	n.script("ONCE t INCR n => :1\nXLEN perch:log => :3")
	n.tick(1)
	n.script("ONCE t INCR n => -UNKNOWN too old...\nONCE t TICK 0 INCR n => -UNKNOWN too old...")
	n.restart()
	n.script("ONCE t TICK 31 INCR n => -UNKNOWN too old...\nONCE t TICK 1 INCR n => :4\nONCE u TICK 1 INCR n => :3")
	n.tick(1)
	n.script("ONCE u TICK 1 INCR n => -UNKNOWN too old...\nONCE t TICK 1 INCR n => :4\nXLEN perch:log => :4")
	n.tick(29)
	n.chores(1)
	if n.TokenBytes() != 0 || n.retries.Charged() != 0 || n.records(recordRetries) != 0 || n.records(recordTick) != 30 {
		t.Errorf("left: %d bytes, a charge of %d, %d tokens and %d ticks", n.TokenBytes(), n.retries.Charged(), n.records(recordRetries), n.records(recordTick))
	}
}

func TestAWriteWithNoStatedTickHasFiveToReachTheLog(t *testing.T) {
	n := newNode(t)
	n.tick(100)
	for known, want := range map[once.Tick]string{95: "-UNKNOWN", 96: "+OK", 100: "+OK"} {
		command := encode(t, fmt.Sprintf("ONCE t%d SET a 1", known))
		SetKnownTick(command, known)
		if got := string(n.apply(command)); !strings.HasPrefix(got, want) {
			t.Errorf("the origin knew tick %d: got %q, want %s", known, got, want)
		}
	}
}

func TestTicksAreAnIntervalApart(t *testing.T) {
	n := newNode(t)
	expect := func(now time.Duration, want once.Tick) {
		t.Helper()
		n.chores(now)
		if n.Tick() != want {
			t.Fatalf("at %v the tick is %d, want %d", now, n.Tick(), want)
		}
	}
	first := n.nextTick()
	expect(time.Second, 1)
	expect(9*time.Second, 1) // it is seen chosen only now
	n.apply(first)
	expect(13*time.Second, 1)
	n.restart()
	expect(14*time.Second, 1)
	expect(19*time.Second, 2)
}

func TestOnceOfTheFirstReleaseReplays(t *testing.T) {
	n := newNode(t)
	old := encode(t, "ONCE t INCR n")[numberSize:]
	for i, step := range []struct {
		command []byte
		want    string
	}{{old, ":1"}, {old, ":1"}, {appendNumber(nil, formForget, 2), "+OK"}, {old, ":2"}, {old, ":2"}} {
		if got := strings.TrimSpace(string(n.apply(step.command))); got != step.want {
			t.Errorf("step %d: got %s, want %s", i, got, step.want)
		}
		n.restart()
	}
}

func TestSavedRepliesOfTheFirstReleaseAreBounded(t *testing.T) {
	n := newNode(t)
	reply := "+" + strings.Repeat("x", 1<<20) + "\r\n"
	for i := range 64 {
		n.slot++
		record := append(appendField(nil, fmt.Sprint("t", i)), reply...)
		n.state.Apply([]machine.Mutation{n.record(recordToken, uint64(n.slot), record)})
	}
	n.restart()
	n.script("ONCE t0 INCR n => +xxx...\nONCE t63 INCR n => -REPLYLOST...\nGET n => _")
	if n.TokenBytes() > 2*firstTokenMemory {
		t.Errorf("the tokens take %d bytes", n.TokenBytes())
	}
}

// REPLYLOST would tell the client that its transaction had taken effect.
func TestARepeatOfAWriteThatFailedGetsItsErrorEvenIfNoLongReplyFits(t *testing.T) {
	n := newNode(t)
	n.limitTokens(1 << 20)
	user := OwnerNamed("user")
	n.do("SADD set member")
	whole := n.as(user, "ONCE early INCR set")
	for i, size := 0, 64<<10; size > shortReply; i++ {
		n.do("SET blob " + strings.Repeat("b", size))
		line := fmt.Sprintf("ONCE t%d GETEX blob", i)
		if n.as(user, line); strings.HasPrefix(n.as(user, line), "-REPLYLOST") {
			size /= 2
		}
	}
	n.as(user, "ONCE late INCR set")
	for range 2 {
		if reply := n.as(user, "ONCE late INCR set"); !strings.HasPrefix(reply, "-WRONGTYPE") || reply == whole {
			t.Errorf("with no room, the repeat got %q", reply)
		}
		if reply := n.as(user, "ONCE early INCR set"); reply != whole {
			t.Errorf("with room, the repeat got %q", reply)
		}
		n.restart()
	}
}

func TestLongRepliesAreBounded(t *testing.T) {
	const memory = 32 << 20
	n := newNode(t)
	n.limitTokens(memory)
	greedy, other := OwnerNamed("greedy"), OwnerNamed("other")
	n.do("MSET small " + strings.Repeat("s", 1000) + " blob " + strings.Repeat("b", 600<<10))
	for i := range 100 {
		if reply := n.as(greedy, fmt.Sprintf("ONCE t%d GETEX blob", i)); len(reply) < 600<<10 {
			t.Fatalf("the first copy got %.80q", reply)
		}
	}
	n.as(other, "ONCE t GETDEL small")
	for range 2 {
		n.chores(1)
		if n.TokenBytes() > memory/8+1<<20 {
			t.Errorf("the tokens take %d bytes", n.TokenBytes())
		}
		position := n.Position()
		for reply, want := range map[string]string{
			n.as(greedy, "ONCE t0 GETEX blob"):  "$614400",
			n.as(greedy, "ONCE t99 GETEX blob"): "-REPLYLOST",
			n.as(other, "ONCE t GETDEL small"):  "$1000",
		} {
			if !strings.HasPrefix(reply, want) || n.Position() != position {
				t.Errorf("a repeat got %.80q, want %s; or it ran", reply, want)
			}
		}
		n.restart()
	}
}

func TestOneUserCannotFillTheMemoryForTokens(t *testing.T) {
	const memory = 1 << 20
	n := newNode(t)
	n.limitTokens(memory)
	greedy, other := OwnerNamed("greedy"), OwnerNamed("other")
	for round := range 70 {
		for i := 0; !strings.HasPrefix(n.as(greedy, fmt.Sprintf("ONCE g%d.%d SET g 1", round, i)), "-OOM"); i++ {
			if i > memory {
				t.Fatal("the greedy user is never refused")
			}
		}
		for i := range 30 { // over a token's life, a tenth of the memory
			if reply := n.as(other, fmt.Sprintf("ONCE o%d.%d SET o 1", round, i)); reply != "+OK" {
				t.Fatalf("round %d: the other user got %s", round, reply)
			}
		}
		if round%7 == 0 {
			n.restart()
		}
		if reply := n.as(greedy, "ONCE g0.0 SET g 1"); round < 30 && reply != "+OK" {
			t.Fatalf("round %d: a repeat got %s", round, reply)
		}
		if n.chores(1); n.retries.Charged() > memory || n.TokenBytes() > 2*memory {
			t.Fatalf("round %d: %d bytes are charged and %d taken", round, n.retries.Charged(), n.TokenBytes())
		}
		n.tick(1)
	}
}

func TestQuotasAreTheSameAfterARestart(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		steady, restarted := newNode(t), newNode(t)
		steady.Once.Lifetime = 3
		restarted.Once.Lifetime = 3
		steady.Retention.TokenMemory = func() int64 { return 700 + random.Int64N(3000) }
		steady.Retention.Users.Store(uint32(int(seed % 4)))
		for range 20 {
			var log [][]byte
			var want []string
			for range 20 {
				command := randomRetry(random, steady)
				want = append(want, string(steady.apply(command)))
				log = append(log, command)
			}
			for i, got := range restarted.repliesTo(log) {
				code, _, _ := strings.Cut(want[i], " ")
				seen[code] = true
				if got != want[i] {
					t.Fatalf("seed %d: got %q, want %q", seed, got, want[i])
				}
			}
			if random.IntN(3) == 0 {
				restarted.restart()
			}
		}
		if !reflect.DeepEqual(steady.state.Clone(), restarted.state.Clone()) {
			t.Fatalf("seed %d: the saved states differ", seed)
		}
	}
	if !seen["-OOM"] || !seen["-REPLYLOST"] || !seen["-UNKNOWN"] {
		t.Error("one of the refusals never happened")
	}
}

func randomRetry(random *rand.Rand, n *node) []byte {
	if random.IntN(20) == 0 {
		return n.nextTick()
	}
	tick := max(int(n.Tick())-random.IntN(4), 0)
	line := fmt.Sprintf("ONCE %d TICK %d GETSET %d %s", random.IntN(20), tick, random.IntN(8), strings.Repeat("v", 1+random.IntN(60)))
	return Owner(1 + random.IntN(2)).Claim(encode(n.t, line))
}

// A time daemon may slew the leader's clock fast for as long as its correction takes. Chores
// are asked for all the time here, so that ticks come as fast as the rule lets them.
func TestOnceKeepsItsTwoMinutesUnderALeaderThatIsSlewedFast(t *testing.T) {
	const command = "ONCE t INCR n"
	n := newNode(t)
	n.tick(40)
	n.as(0, command)
	ran := n.Tick()
	n.tick(1)
	for passed := time.Duration(0); passed <= 2*time.Minute; passed += time.Millisecond {
		n.chores(time.Second + passed*12/11)
	}

	// The repeat arrives now, and is held up until its token has been forgotten.
	repeat := encode(t, command)
	SetKnownTick(repeat, n.Once.Understate(n.Tick()))
	n.tick(int(ran + n.Once.Lifetime - n.Tick()))
	n.apply(Owner(0).Claim(repeat))
	n.script("GET n => $1 1")
}
