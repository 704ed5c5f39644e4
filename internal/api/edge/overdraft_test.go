package edge

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
	"github.com/perchdb/perch/internal/protocol/relay"
)

func TestRepliesToWritesAreNotDroppedForWantOfMemory(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{MaxBuffered: 2 * allowance})
		element := "+" + strings.Repeat("x", 3*allowance) + "\r\n"
		h.hook(func(args []string, run func() string) string {
			if slices.Contains(args, "LPOP") {
				return element
			}
			return agreeToAll(args, run)
		})
		for _, others := range []int{0, 2 * allowance} { // Once others have the memory, a read would get no turn.
			h.memory.add(others)
			t.Cleanup(func() { h.memory.add(-others) })
			for range 2 * maxOverdrafts {
				h.dial().say("SET a 1; LPOP jobs").expect("+OK", element)
			}
		}
	})
}

// Parts of replies fill the memory, and the turns to exceed it are taken for longer than a probe may go unanswered.
func TestFollowersWhoseRepliesFillTheMemoryTakeTurns(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const limit, followers = 1 << 20, 8
		h := start(t, Options{MaxBuffered: limit})
		entries := "+" + strings.Repeat("x", limit+limit/2) + "\r\n"
		var reads atomic.Int32
		h.hook(func(args []string, run func() string) string {
			if slices.Contains(args, "XREAD") {
				reads.Add(1)
				return entries
			}
			return agreeToAll(args, run)
		})
		h.memory.overdrafts.Add(maxOverdrafts)
		var all sync.WaitGroup
		for range followers {
			a := h.dial().say("XREAD STREAMS perch:log:a 0")
			all.Go(func() {
				if reply, err := a.in.ReadString('\n'); reply != entries {
					t.Errorf("got %.100q, %v", reply, err)
				}
			})
		}
		time.Sleep(3 * memoryWait)
		h.memory.overdrafts.Add(-maxOverdrafts)
		if all.Wait(); reads.Load() != followers {
			t.Errorf("the nodes got %d reads", reads.Load())
		}
	})
}

// startCramped returns an edge whose memory, and every turn to exceed it, other clients have for good.
func startCramped(t *testing.T, reserve int64) (_ *harness, element string) {
	const limit = 1 << 20
	h := start(t, Options{MaxBuffered: limit, reserve: reserve})
	h.memory.add(limit)
	h.memory.overdrafts.Add(maxOverdrafts)
	t.Cleanup(func() {
		h.memory.add(-limit)
		h.memory.overdrafts.Add(-maxOverdrafts)
	})
	element = "+" + strings.Repeat("x", 8*allowance) + "\r\n"
	h.hook(func(args []string, run func() string) string {
		if slices.Contains(args, "jobs") {
			return element
		}
		return agreeToAll(args, run)
	})
	return h, element
}

func TestAClientThatWouldRepeatItsWritesDoesNotWaitForMemory(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h, element := startCramped(t, 0)
		h.dialAs("go-redis").say("SET a 1; LPOP jobs").expect("+OK", element)
	})
}

func TestAShortPipelineThatWouldBeRepeatedIsTakenAtOnce(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const writes = relay.LongPipeline - 1
		h, _ := startCramped(t, 0)
		a := h.dialAs("go-redis")
		h.hook(func(args []string, run func() string) string {
			if slices.Contains(args, "SET") {
				return fakeserver.Withhold
			}
			return agreeToAll(args, run)
		})
		a.say(strings.Repeat("SET a 1; ", writes-1) + "SET a 1")
		h.eventually("all of it is under way", func() bool { return h.count(func(c *conn) bool { return c.pending == writes }) == 1 })
	})
}

func TestAPipelineThatMustWaitForMemoryIsAnsweredBeforeItsClientRepeatsIt(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h, _ := startCramped(t, 1)
		h.dialAs("go-redis").say("SET a 1; LPOP jobs").expect("+OK", "-UNKNOWN")
	})
}

func TestAnInboxGivesItsTurnBackHoweverItsReplyEnds(t *testing.T) {
	for name, end := range map[string]func(*inbox){"used": func(in *inbox) { in.use(1) }, "dropped": (*inbox).release} {
		memory := new(budget)
		in := newInbox(memory)
		_, err := in.fill(strings.NewReader(strings.Repeat("x", allowance)))
		check(t, err)
		if !in.overdraw(maxReply) {
			t.Fatal("it got no turn")
		}
		if end(in); memory.overdrafts.Load() != 0 {
			t.Errorf("a reply that was %s has kept its turn", name)
		}
	}
}
