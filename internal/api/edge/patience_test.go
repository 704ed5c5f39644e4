package edge

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/blocking"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
	"github.com/perchdb/perch/internal/protocol/profile"
	"github.com/perchdb/perch/internal/protocol/relay"
)

// only calls a function with the edge's one connection, under its lock.
func (h *harness) only(do func(*conn)) {
	h.t.Helper()
	if count := h.count(func(c *conn) bool { do(c); return true }); count != 1 {
		h.t.Fatalf("there are %d connections", count)
	}
}

// dialAs takes a library's name, and perhaps its version and the connection's name.
func (h *harness) dialAs(library string) *application {
	a := h.dial()
	for i, word := range strings.Fields(library) {
		a.say([]string{"CLIENT SETINFO LIB-NAME ", "CLIENT SETINFO LIB-VER ", "CLIENT SETNAME "}[i] + word).expect("+OK")
	}
	return a
}

// A timedNode goes by the key of each command, which names a time since the node began.
//
//	BLPOP      "2s" has a job from then on. "2s!" does too, but no attempt to take it is answered.
//	XREAD      the position 2000 has news after 2 s, and 0 never has.
//	any other  "2s" takes that long, and "never" is not answered.
type timedNode struct {
	began time.Time

	mu  sync.Mutex
	ran []string // the names of the commands that have had an effect, or may have
}

func (n *timedNode) note(name string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !slices.Contains(n.ran, name) {
		n.ran = append(n.ran, name)
	}
}

func (n *timedNode) serve(args []string, run func() string) string {
	for len(args) > 1 && !Carries(args[0]) { // ONCE and its words
		args = args[1:]
	}
	name, key := strings.ToUpper(args[0]), args[min(1, len(args)-1)]
	if name == "XREAD" {
		key = args[len(args)-1] + "ms"
	}
	at, _ := time.ParseDuration(strings.TrimSuffix(key, "!"))
	left := at - time.Since(n.began)
	switch name {
	case "AWAITKEYS", "EXISTS":
		time.Sleep(time.Millisecond)
		return fmt.Sprintf(":%d\r\n", map[bool]int{true: 1}[left <= 0])
	case "BLPOP", "BLMOVE":
		if left > 0 {
			return fakeserver.Null
		}
		if n.note(name); strings.HasSuffix(key, "!") {
			return fakeserver.Withhold
		}
		return "+job\r\n"
	case "XREAD":
		if at == 0 {
			return fakeserver.Withhold
		}
		time.Sleep(left)
		return "+news\r\n"
	case "SET", "LPOP", "EVAL", "LMOVE":
		n.note(name)
		fallthrough
	case "KEYS":
		if time.Sleep(at); key == "never" {
			return fakeserver.Withhold
		}
	}
	return agreeToAll(args, run)
}

func startTimed(t *testing.T, library string) (*application, *timedNode) {
	h := start(t, Options{})
	a := h.dialAs(library)
	n := &timedNode{began: time.Now()}
	h.hook(n.serve)
	return a, n
}

func TestAPipelineThatHasWrittenIsAnsweredBeforeItsClientsTimeOut(t *testing.T) {
	t.Parallel()
	const old, recent, patient = "go-redis 9.7.0", "go-redis 9.24.0", "go-redis 9.24.0 timeout=30s"
	const xread = "XREAD BLOCK 60000 STREAMS " + kv.StreamKey
	for name, test := range map[string]struct {
		library string
		script  string  // "|" stands for a pause of 100 ms
		replies string  // "..." stands for none in 20 s
		seconds float64 // when the last comes
		ran     string
	}{
		"a pop that waits":                {recent, "SET a 1; BLPOP 9s 0", "+OK -TRYAGAIN", 4.5, "SET"},
		"a pop that ends at the time-out": {recent, "SET a 1; BLPOP 9s 5", "+OK -TRYAGAIN", 4.5, "SET"},
		"a pop that ends before it":       {recent, "SET a 1; BLPOP 9s 4", "+OK $-1", 4, "SET"},
		"a pop before a write":            {recent, "BLPOP 9s 5; SET a 1", "-TRYAGAIN -TRYAGAIN", 4.5, ""},
		"a pop behind a read":             {recent, "PING; BLPOP 9s 0", "+OK -TRYAGAIN", 4.5, ""},
		"a pop by itself":                 {recent, "BLPOP 9s 0", "+job", 9, "BLPOP"},
		"a pop with a late packet":        {recent, "BLPOP 9s 0|PING", "-TRYAGAIN -NOLEASE", 4.5, ""},
		"a pop in doubt":                  {recent, "SET a 1; BLPOP 0s! 0", "+OK -UNKNOWN", 4.5, "SET BLPOP"},
		"a pop in doubt that has waited":  {recent, "SET a 1; BLPOP 2.9s! 0", "+OK -UNKNOWN", 4.5, "SET BLPOP"},
		"a pop that is called too late":   {recent, "SET a 1; BLPOP 3.1s! 0", "+OK -TRYAGAIN", 3.1, "SET"},
		"a pop that starts too late":      {recent, "BLPOP 9s 3.1; BLPOP 0s! 0.01", "$-1 -TRYAGAIN", 3.1, ""},
		"a late pop of an empty list":     {recent, "BLPOP 9s 3.1; BLPOP 9s 0.1", "$-1 *-1", 3.2, ""},
		"a write behind a wait":           {recent, "BLPOP 9s 4; SET a 1", "$-1 +OK", 4, "SET"},
		"a write that starts too late":    {recent, "BLPOP 9s 4.2; SET a 1", "$-1 -TRYAGAIN", 4.2, ""},
		"a write in doubt behind a pop":   {recent, "BLPOP 9s 4; SET never 1", "$-1 -UNKNOWN", 4.5, "SET"},
		"a write in doubt behind a read":  {recent, xread + " 4000; SET never 1", "+news -UNKNOWN", 4.5, "SET"},
		"a plain pop behind a pop":        {recent, "BLPOP 9s 3.1; SET a 1; LPOP a", "$-1 +OK -TRYAGAIN", 3.1, "SET"},
		"a move behind a read":            {recent, xread + " 3100; SET a 1; LMOVE a b LEFT LEFT", "+news +OK -TRYAGAIN", 3.1, "SET"},
		"a read that waits":               {recent, "SET a 1; " + xread + " 0", "+OK -NOLEASE", 4.5, "SET"},
		"a read by itself":                {recent, "SET a 1|" + xread + " 0", "+OK ...", 20.1, "SET"},
		"reads that follow an answer":     {recent, "SET a 1|PING; " + xread + " 0", "+OK +OK -NOLEASE", 4.6, "SET"},
		"reads alone":                     {recent, "PING; " + xread + " 0", "+OK ...", 20, ""},
		"an older go-redis":               {old, "SET a 1; BLPOP 9s 3", "+OK -TRYAGAIN", 2.75, "SET"},
		"go-redis 8":                      {"", "set a 1; blpop 9s 3", "+OK -TRYAGAIN", 2.75, "SET"},
		"redis-py 8":                      {"redis-py 8.1.0", "BLPOP 2s 0; BLPOP 9s 0", "+job -TRYAGAIN", 4.5, "BLPOP"},
		"redis-py 7":                      {"redis-py 7.0.0", "BLPOP 2s 0; BLPOP 9s 0", "+job -TRYAGAIN", 6.5, "BLPOP"},
		"ioredis":                         {"ioredis 6.2.0", "SET a 1; BLPOP 9s 0; EVAL a 0", "+OK +job +OK", 9, "SET BLPOP EVAL"},
		"a stated time-out":               {patient, "BLPOP 9s 4; EVAL a 0; BLPOP 1m 0", "$-1 +OK -TRYAGAIN", 29.5, "EVAL"},
		"a stated time-out and scans":     {patient, strings.Repeat("SET a 1; KEYS 500ms; ", 12) + "PING", strings.Repeat("+OK ", 25), 6, "SET"},
		"a shorter one":                   {recent + " timeout=3s", "SET a 1; BLPOP 9s 3", "+OK -TRYAGAIN", 2.75, "SET"},
		"none":                            {recent + " timeout=0", "SET a 1; BLPOP 9s 0", "+OK +job", 9, "SET BLPOP"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				a, node := startTimed(t, test.library)
				for i, packet := range strings.Split(test.script, "|") {
					time.Sleep(time.Duration(min(i, 1)) * 100 * time.Millisecond)
					a.say(packet)
				}
				replies, waits := strings.CutSuffix(test.replies, "...")
				if a.expect(strings.Fields(replies)...); waits {
					check(t, a.SetReadDeadline(time.Now().Add(20*time.Second)))
					_, _ = a.in.ReadByte()
				}
				if took := time.Since(node.began).Seconds(); took < test.seconds || took > test.seconds+0.12 {
					t.Errorf("it took %.3f s, not %v", took, test.seconds)
				}
				if time.Sleep(time.Minute); strings.Join(node.ran, " ") != test.ran {
					t.Errorf("these have run: %v", node.ran)
				}
			})
		})
	}
}

func TestAPopThatIsCalledTooLateIsToldWhy(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a, _ := startTimed(t, "go-redis 9.24.0")
		a.say("SET a 1; BLPOP 3.1s! 9").expect("+OK", "-TRYAGAIN\tthe command had no effect: "+profile.TooLate)
	})
}

func TestEachPipelineOfAConnectionHasItsOwnTime(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a, _ := startTimed(t, "go-redis 9.24.0")
		for range 3 {
			a.say("SET a 1; BLPOP 1m 4; SET a 2").expect("+OK", "$-1", "+OK")
			a.say("SET a 1; BLPOP 1m 9; SET a 2").expect("+OK", "-TRYAGAIN", "-TRYAGAIN")
		}
		a.say("BLPOP 40s 0").expect("+job")
		a.say("CLIENT SETNAME timeout=5").expect("-ERR")
	})
}

func TestEveryCommandOfAnEndlessPipelineIsAnsweredInTime(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const commands = 300_000 // more than the sockets hold
		a, node := startTimed(t, "go-redis 9.24.0")
		a.say("SET a 1; BLPOP 9s 0")
		_, err := a.Write(bytes.Repeat(resp.AppendCommand(nil, "GET", "a"), commands))
		check(t, err)
		a.expect("+OK", "-TRYAGAIN")
		a.expect(slices.Repeat([]string{"-TRYAGAIN\t"}, commands)...)
		a.expect("-ERR this command and those behind it had no effect", "UNKNOWN")
		if _, err := a.in.ReadByte(); err != io.EOF || time.Since(node.began) > 4600*time.Millisecond {
			t.Errorf("it ends with %v after %v", err, time.Since(node.began))
		}
	})
}

// The edge has left the end of the pipeline in the client's socket, and it comes a moment after the rest has been answered.
func TestTheRestOfAPipelineThatWasHeldUpIsNoNewOne(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a, node := startTimed(t, "go-redis 9.24.0")
		const pings = 2 * allowance / len("*1\r\n$4\r\nPING\r\n")
		a.say("SET a 1; BLPOP 2s 0" + strings.Repeat("; PING", pings))
		time.Sleep(2100 * time.Millisecond)
		a.say("BLPOP 9s 0").expect("+OK", "+job")
		a.expect(make([]string, pings)...)
		if a.expect("-TRYAGAIN"); time.Since(node.began) > 4600*time.Millisecond {
			t.Errorf("it took %v", time.Since(node.began))
		}
	})
}

func TestLargeRepliesDoNotMakeAPipelineLate(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"GET page", "LPOP page"} {
		bubble.Test(t, func(t *testing.T) {
			const commands, perSecond = 600, 100
			h := start(t, Options{})
			page := "+" + strings.Repeat("v", 100<<10) + "\r\n"
			h.hook(func(args []string, run func() string) string {
				if args[len(args)-1] == "page" {
					return page
				}
				return agreeToAll(args, run)
			})
			a, began := h.dialAs("go-redis 9.24.0"), time.Now()
			a.say("SET a 1" + strings.Repeat("; "+command, commands) + "; SET a 2").expect("+OK")
			for range commands + 1 {
				reply, err := a.in.ReadString('\n')
				if check(t, err); reply == page {
					time.Sleep(time.Second / perSecond)
				}
			}
			if took := time.Since(began); took < 4*time.Second || took >= profile.MaxDefaultTimeOut {
				t.Errorf("with %s it took %v", command, took)
			}
		})
	}
}

// Its time for reading began when the kernel had taken all of its commands.
func TestAClientThatReadsLateGetsShortRepliesAtItsDeadline(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		h.servePages()
		a := h.dialAs("go-redis 9.24.0").say("SET a 1" + strings.Repeat("; GET page", 400) + "; SET a 2")
		time.Sleep(4600 * time.Millisecond)
		if bytes := a.readThrough(402, "+OK"); bytes > 10<<20 {
			t.Errorf("it had %d bytes to read in its last moments", bytes)
		}
	})
}

func (h *harness) servePages() {
	page := "+" + strings.Repeat("v", 100<<10) + "\r\n"
	h.hook(func(args []string, run func() string) string {
		if args[len(args)-1] == "page" {
			return page
		}
		return agreeToAll(args, run)
	})
}

// readThrough reads so many replies of one line each, checks the last, and returns their size.
func (a *application) readThrough(replies int, last string) (bytes int) {
	a.t.Helper()
	for i := range replies - 1 {
		reply, err := a.in.ReadString('\n')
		if err != nil {
			a.t.Fatalf("reply %d of %d: %v", i, replies, err)
		}
		bytes += len(reply)
	}
	a.expect(last)
	return bytes
}

func TestWritesThatPopsHaveHeldUpAreRefusedOnlyIfTheirClientTimesOut(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		const pops = 12
		h.hook(func(args []string, run func() string) string {
			if args[0] == "AWAITKEYS" { // The list is full.
				return ":1\r\n"
			}
			if !slices.Contains(args, "BLPOP") {
				return agreeToAll(args, run)
			}
			time.Sleep(relay.Timeout / (pops - 1))
			return "+element\r\n"
		})
		for library, last := range map[string]string{"go-redis": "-TRYAGAIN", "ioredis": "+element"} {
			a := h.dialAs(library).say(strings.Repeat("BLPOP jobs 0; ", pops-1) + "BLPOP jobs 0")
			a.expect("+element")
			a.expect(make([]string, pops-2)...)
			a.expect(last)
			a.say("BLPOP jobs 0").expect("+element")
		}
	})
}

// Its client has set less than its library's default, and has not said so.
func TestNoWriteRunsBehindAPopInDoubtWhoseClientHasTimedOut(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		var hasWritten atomic.Bool
		answerAt := time.Now().Add(3500 * time.Millisecond)
		h.hook(func(args []string, run func() string) string {
			if slices.Contains(args, "BLPOP") {
				time.Sleep(time.Until(answerAt))
				return "+element\r\n"
			}
			if slices.Contains(args, "SET") {
				hasWritten.Store(true)
			}
			return agreeToAll(args, run)
		})
		a := h.dialAs("go-redis 9.24.0").say("BLPOP jobs 1; SET a 1")
		time.Sleep(profile.MinTimeOut)
		check(t, a.Conn.(*bubble.Conn).CloseWrite())
		if _, _ = io.ReadAll(a.in); hasWritten.Load() {
			t.Error("the write has run")
		}
	})
}

// A node that is asked to wait gets the Go client's whole time-out.
func TestAFrozenNodeDoesNotMakeAPopOutlastItsTimeOut(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		h.hook(func(args []string, run func() string) string {
			if args[0] == "AWAITKEYS" {
				return fakeserver.Withhold
			}
			return agreeToAll(args, run)
		})
		// Two rounds in a row that are not cut short would use up popPatience.
		h.dial().say("BLPOP jobs 4.5").expect(strings.TrimSpace(fakeserver.Null))

		a, began := h.dialAs("go-redis 9.24.0"), time.Now()
		if a.say("SET a 1; BLPOP jobs 0").expect("+OK", "-TRYAGAIN"); time.Since(began) > 4600*time.Millisecond {
			t.Errorf("a pipeline took %v", time.Since(began))
		}
	})
}

func TestAPopInLineIsRefusedWithTheWriteBeforeIt(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		var isAwaited atomic.Bool
		h.hook(func(args []string, run func() string) string {
			if slices.Contains(args, "SET") {
				return "-TRYAGAIN no\r\n"
			}
			if round, err := blocking.ParseRound([]byte(args[len(args)-1])); args[0] == "AWAITKEYS" && err == nil && round.Name != "" {
				isAwaited.Store(true)
			}
			return agreeToAll(args, run)
		})
		h.dial().say("BLPOP jobs 0")
		h.eventually("the first pop waits", isAwaited.Load)
		a := h.dial().say("SET a 1")
		time.Sleep(3 * time.Millisecond) // Or the pop would look for its turn at the very instant of the refusal, when it seems alone.
		a.say("BLPOP jobs 0; CLIENT ID").expect("-TRYAGAIN", "-TRYAGAIN", ":")
	})
}

// The pop ends just as the edge gives up reading, and the commands that it skips leave nothing else to wait for.
func TestAPipelineThatIsLateIsAnsweredAlthoughAllThatRanHasBeen(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const pings = 4000
		a, node := startTimed(t, "go-redis 9.24.0")
		a.say("SET a 1; BLPOP 9s 4.2" + strings.Repeat("; PING", pings))
		if a.readThrough(2+pings, "-TRYAGAIN"); time.Since(node.began) > 4600*time.Millisecond {
			t.Errorf("it took %v", time.Since(node.began))
		}
	})
}

// The client reads nothing until it has sent its whole pipeline, and is slower than the edge.
func TestAClientThatHasUnreadRepliesBeginsNoNewPipeline(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		h.servePages()
		a, began := h.dialAs("go-redis 9.24.0"), time.Now()
		a.say("SET a 1; GET page; GET page; GET page")
		time.Sleep(500 * time.Millisecond)
		if a.say("BLPOP jobs 0").readThrough(5, "-TRYAGAIN"); time.Since(began) > 4600*time.Millisecond {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

// The edge does not read behind a pop, so the last command is still in the socket when all before it have been answered.
func TestInputThatCameBeforeTheLastReplyBeginsNoNewPipeline(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a, node := startTimed(t, "go-redis 9.24.0")
		a.say("SET a 1; BLPOP 2s 0; CLIENT ID")
		time.Sleep(100 * time.Millisecond)
		if a.say("BLPOP 9s 0").expect("+OK", "+job", ":", "-TRYAGAIN"); time.Since(node.began) > 4600*time.Millisecond {
			t.Errorf("it took %v", time.Since(node.began))
		}
	})
}

// The edge ends the connection in the middle of each, or must wait for the EXEC before it takes another command.
func TestAPipelineThatChangesItsConnectionIsNotLeftUnanswered(t *testing.T) {
	t.Parallel()
	for script, replies := range map[string]string{
		"SET a 1; BLPOP 9s 0; MULTI; CLIENT ID; EXEC; PING": "+OK -TRYAGAIN + + -NOLEASE -NOLEASE",
		"SET never 1; RESET; PING":                          "-UNKNOWN -TRYAGAIN -ERR UNKNOWN",
		"SET never 1; MULTI; CLIENT ID; EXEC; PING":         "-UNKNOWN + + -NOLEASE -NOLEASE",
		"MULTI; CLIENT ID; SET never 1; EXEC; PING":         "+ + + -UNKNOWN -ERR UNKNOWN",
		"SET a 1; QUIT; PING":                               "+OK +OK -ERR UNKNOWN",
	} {
		bubble.Test(t, func(t *testing.T) {
			a, node := startTimed(t, "go-redis 9.24.0")
			if a.say(script).expect(strings.Fields(replies)...); time.Since(node.began) > 4600*time.Millisecond {
				t.Errorf("%s took %v", script, time.Since(node.began))
			}
		})
	}
}

// redis-py 8 has the same time-out for a blocking command as for any other, and sends it again. A move cannot be put back.
func TestALoneMoveIsNotInDoubtAtItsClientsTimeOut(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		library, key, reply string
		seconds             float64
	}{
		"in an outage":         {"redis-py 8.1.0", "3s!", "-UNKNOWN", 4.5},
		"well before it":       {"redis-py 8.1.0", "4s", "+job", 4},
		"just before it":       {"redis-py 8.1.0", "4.9s", "+job", 5.1},
		"of a patient client":  {"redis-py 8.1.0", "9s", "+job", 9},
		"of one that has none": {"ioredis 6.2.0", "4.9s", "+job", 4.9},
		"of go-redis's Do":     {"go-redis 9.24.0", "4.9s", "+job", 5.1},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				a, node := startTimed(t, test.library)
				a.say("BLMOVE " + test.key + " taken LEFT LEFT 0").expect(test.reply)
				if took := time.Since(node.began).Seconds(); took < test.seconds || took > test.seconds+0.12 {
					t.Errorf("it took %.3f s, not %v", took, test.seconds)
				}
			})
		})
	}
}

// go-redis resends a move that was sent by Do. Any pop that is in doubt ends at its own time-out, since it can be put back.
func TestALonePopInDoubtEndsByItsOwnTimeOutAndItsClients(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		library, pop string
		seconds      float64
	}{
		{"go-redis 9.24.0", "BLMOVE 0s! taken LEFT LEFT 1", 2.75},
		{"go-redis 9.24.0", "BLMOVE 3.5s! taken LEFT LEFT 4", 4.5},
		{"go-redis 9.24.0", "BLMOVE 0s! taken LEFT LEFT 0", 4.5},
		{"ioredis 6.2.0", "BLPOP 0s! 1", 2.75},
		{"ioredis 6.2.0", "BLPOP 0s! 8", 8},
	} {
		t.Run(test.pop, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				a, node := startTimed(t, test.library)
				a.say(test.pop).expect("-UNKNOWN")
				if took := time.Since(node.began).Seconds(); took < test.seconds || took > test.seconds+0.12 {
					t.Errorf("it took %.3f s, not %v", took, test.seconds)
				}
			})
		})
	}
}

// A command that is given up stays in the relay as a PING, which a far node answers too late.
func TestALoginDoesNotWaitForACommandThatWasGivenUp(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		bubble.NetworkOf(t).SetRoundTrip("", "a", 300*time.Millisecond)
		a, _ := startTimed(t, "go-redis 9.24.0")
		began := time.Now()
		a.say("UNWATCH; SET a 1; BLPOP 99s 0; GET k; AUTH game secret").expect("", "+OK", "-TRYAGAIN", "-NOLEASE", "-TRYAGAIN")
		if took := time.Since(began); took > 4600*time.Millisecond {
			t.Errorf("it took %v", took)
		}
	})
}

// That is how a file for redis-cli --pipe may be written. No library sends such lines.
func TestCommandsInPlainWordsHaveNoDeadlineWhateverTheirCase(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a, _ := startTimed(t, "")
		_, err := a.Write([]byte("set a 1\r\nBLPOP 9s 4\r\nset a 2\r\n"))
		check(t, err)
		a.expect("+OK", "$-1", "+OK")
	})
}
