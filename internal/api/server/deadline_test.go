package server

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/protocol/profile"
)

func TestWritesThatAPopHasHeldUpAreRefusedOnlyIfTheirClientTimesOut(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		greeting, second string
		seconds          time.Duration // that the first pop takes
		wait             string
	}{
		{"SETINFO LIB-NAME go-redis", "-TRYAGAIN...", 2, "2"},
		{"SETINFO LIB-NAME ioredis", "[jobs b]", 4, "6"},
		{"SETNAME timeout=30s", "[jobs b]", 4, "6"},
	} {
		bubble.Test(t, func(t *testing.T) {
			n := startNode(t, Options{})
			c := n.dial()
			c.send("CLIENT "+test.greeting+"; RPUSH jobs a b").expect("+OK", ":2")
			n.manual.Store(true)
			c.send("BLPOP jobs 0; BLPOP jobs 0")
			attempt := n.nextCall()
			n.manual.Store(false)
			time.Sleep(test.seconds * time.Second)
			n.carryOut(attempt)
			c.expect("[jobs a]", test.second)
			c.send("BLPOP none "+test.wait+"; SET a 1").expect("*-1", "+OK")
		})
	}
}

// A job comes after 3.1 s, which is too late to outlast a takeover.
func TestAPipelineWithAPopIsAnsweredBeforeItsClientsTimeOut(t *testing.T) {
	t.Parallel()
	const refused = "-TRYAGAIN..."
	for name, test := range map[string]struct {
		script  string
		replies []string
		seconds float64 // by when
	}{
		"a pop that waits":              {"INCR a; BLPOP none 5", []string{":1", "-TRYAGAIN\t" + errTooLate.Error()}, 4.52},
		"a pop that ends in time":       {"BLPOP none 4; INCR a", []string{"*-1", ":1"}, 4.01},
		"a pop before a write":          {"BLPOP none 5; INCR a", []string{refused, refused}, 4.52},
		"a write that starts too late":  {"BLPOP none 4.2; INCR a", []string{"*-1", refused}, 4.22},
		"a pop that starts too late":    {"BLPOP none 3.5; LPOP jobs", []string{"*-1", refused}, 3.52},
		"a pop that is called too late": {"INCR a; BLPOP jobs 0", []string{":1", refused}, 3.12},
		"a pop by itself":               {"BLPOP none 9", []string{"*-1"}, 9.01},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				n := startNode(t, Options{})
				c, pusher := n.dial(), n.dial()
				c.send("CLIENT SETINFO LIB-NAME go-redis; CLIENT SETINFO LIB-VER 9.24.0").expect("+OK", "+OK")
				began := time.Now()
				c.send(test.script)
				time.Sleep(3100 * time.Millisecond)
				pusher.send("RPUSH jobs a").expect(":1")
				if c.expect(test.replies...); time.Since(began).Seconds() > test.seconds {
					t.Errorf("it took %v", time.Since(began))
				}
				c.send("LLEN jobs; LPOP jobs").expect(":1", "a")
			})
		})
	}
}

func TestAWriteBehindAWaitIsGivenUpByItsClientsTimeOut(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		c := n.dial()
		c.send("CLIENT SETNAME timeout=5s").expect("+OK")
		began := time.Now()
		c.send("BLPOP none 3.977; INCR a")
		time.Sleep(3976 * time.Millisecond)
		n.manual.Store(true)
		if c.expect("*-1", "-UNKNOWN..."); time.Since(began) > 4600*time.Millisecond {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

func TestPopsBehindAWaitEndBeforeTheirClientsTimeOut(t *testing.T) {
	t.Parallel()
	const timeOut, ms = 5 * time.Second, time.Millisecond
	for _, attempt := range []time.Duration{50 * ms, 200 * ms, 400 * ms} {
		for wait := 70 * ms; wait < timeOut; wait += 70 * ms {
			bubble.Test(t, func(t *testing.T) {
				pops := int(timeOut / attempt)
				n := startNode(t, Options{})
				c := n.dial()
				c.send("CLIENT SETNAME timeout=5s; RPUSH jobs"+strings.Repeat(" a", pops)).expect("+OK", fmt.Sprint(":", pops))
				began := time.Now()
				c.send(fmt.Sprint("BLPOP none ", wait.Seconds(), strings.Repeat("; BLPOP jobs 0", pops)))
				time.Sleep(wait - ms)
				stop := n.delayCalls(attempt)
				c.reply()
				taken := 0
				for range pops {
					if reply := c.reply(); reply == "[jobs a]" {
						taken++
					} else if !strings.HasPrefix(reply, "-TRYAGAIN") {
						t.Fatalf("a pop got %q", reply)
					}
				}
				took := time.Since(began)
				isEarly := wait+time.Duration(taken)*attempt < timeOut-profile.Margin-profile.TakingTime
				if stop(); took >= timeOut || isEarly {
					t.Fatalf("after a wait of %v, %d pops of %v each ran, and the last reply came at %v", wait, taken, attempt, took)
				}
				c.send("LLEN jobs").expect(fmt.Sprint(":", pops-taken))
			})
		}
	}
}

// Each call of the backend takes 300 ms, so a write and a scan behind it take 600.
func TestAnyPipelineThatHasWrittenIsAnsweredBeforeItsClientsTimeOut(t *testing.T) {
	t.Parallel()
	const recent = "CLIENT SETINFO LIB-NAME go-redis; CLIENT SETINFO LIB-VER 9.24.0"
	slow := strings.Repeat("; KEYS none; XLEN perch:log", 20)
	for name, test := range map[string]struct {
		greeting, script string
		last             string
		seconds          float64 // when that comes
	}{
		"scans":              {recent, "INCR a" + slow, "-NOLEASE", 4.5},
		"writes among scans": {recent, "INCR a" + strings.Repeat("; KEYS none; INCR b", 20), "-TRYAGAIN", 4.5},
		"a read that waits":  {recent, "INCR a; XREAD BLOCK 0 STREAMS perch:log $", "-NOLEASE", 4.5},
		"a read by itself":   {recent, "XREAD BLOCK 9000 STREAMS perch:log $", "*-1", 9.3},
		"reads alone":        {recent, "PING" + slow, ":0", 6.3},
		"go-redis 8":         {"PING", "incr a" + slow, "-NOLEASE", 2.75},
		"redis-py 7":         {"CLIENT SETINFO LIB-NAME redis-py; CLIENT SETINFO LIB-VER 7.0.0", "INCR a" + slow, ":1", 6.6},
		"no time-out":        {recent + "; CLIENT SETNAME timeout=0", "INCR a" + slow, ":1", 6.6},
		"an edge's line":     {"CLIENT STRICT", "incr a" + slow, ":1", 6.6},
		"plain words":        {"", "incr a" + slow, ":1", 6.6},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				n := startNode(t, Options{})
				c, input := n.dial(), packet(test.script)
				if test.greeting == "" {
					input = []byte(strings.ReplaceAll(test.script, "; ", "\n") + "\n")
				} else {
					c.send(test.greeting).last(test.greeting)
				}
				defer n.delayCalls(300 * time.Millisecond)()
				began := time.Now()
				_, err := c.Write(input)
				check(t, err)
				if last, took := c.last(test.script), time.Since(began).Seconds(); !strings.HasPrefix(last, test.last) || took < test.seconds || took > test.seconds+0.02 {
					t.Errorf("the last reply is %q, after %.3f s", last, took)
				}
			})
		})
	}
}

// last reads the replies to a script, and returns the last.
func (c *client) last(script string) (reply string) {
	for range strings.SplitSeq(script, "; ") {
		reply = c.reply()
	}
	return reply
}

func (n *node) dialAsGoRedis() *client {
	c := n.dial()
	c.send("CLIENT SETINFO LIB-NAME go-redis; CLIENT SETINFO LIB-VER 9.24.0").expect("+OK", "+OK")
	return c
}

func TestEachPipelineOfAConnectionHasItsOwnTime(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := startNode(t, Options{}).dialAsGoRedis()
		for range 3 {
			c.send("SET a 1; BLPOP none 4; SET a 2").expect("+OK", "*-1", "+OK")
			c.send("SET a 1; BLPOP none 9; SET a 2").expect("+OK", "-TRYAGAIN...", "-TRYAGAIN...")
		}
	})
}

func TestAHeldReadBehindAWriteEndsAtTheDeadline(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		c, began := n.dialAsGoRedis(), time.Now()
		n.mark("held")
		if c.send("INCR a; GET held").expect(":1", "-NOLEASE..."); time.Since(began) > 4520*time.Millisecond {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

// The backend runs 500 of them a second.
func TestALongPipelineLeavesNoScriptInDoubtAtItsDeadline(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const scripts = 5000
		n := startNode(t, Options{})
		c := n.dialAsGoRedis()
		n.manual.Store(true)
		go func() {
			for {
				select {
				case call := <-n.calls:
					time.Sleep(2 * time.Millisecond)
					n.carryOut(call)
				case <-time.After(time.Minute):
					return
				}
			}
		}()
		go func() { _, _ = c.Write(bytes.Repeat(packet("EVAL return(redis.call('incr',KEYS[1])) 1 n"), scripts)) }()
		for i := range scripts {
			if reply := c.reply(); reply != fmt.Sprint(":", i+1) && (i < 1000 || !strings.HasPrefix(reply, "-TRYAGAIN")) {
				t.Errorf("script %d got %q", i, reply)
				break
			}
		}
		time.Sleep(2 * time.Minute)
	})
}

// Each write takes 280 ms, however many there are. The client has 3 s, so a pop must start within 1.25 s.
func TestDistanceAloneDoesNotMakeALongPipelineLate(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const pops = 16_000
		n := startNode(t, Options{})
		c := n.dial()
		c.send("CLIENT SETINFO LIB-NAME go-redis").expect("+OK")
		defer n.delayCalls(280 * time.Millisecond)()
		go func() { _, _ = c.Write(bytes.Repeat(packet("LPOP none"), pops)) }()
		for range pops {
			c.expect("$-1")
		}
	})
}

func TestLargeRepliesDoNotMakeAPipelineLate(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const reads = 900
		page := strings.Repeat("v", 100<<10)
		c := startNode(t, Options{}).dialAsGoRedis()
		c.send("SET page " + page).expect("+OK")
		began := time.Now()
		c.send("INCR a" + strings.Repeat("; GET page", reads)).expect(":1")
		for range reads {
			if c.reply() == page {
				time.Sleep(10 * time.Millisecond)
			}
		}
		if took := time.Since(began); took < 4*time.Second || took >= profile.MaxDefaultTimeOut {
			t.Errorf("it took %v", took)
		}
	})
}

// The node has left the end of the pipeline in the client's socket, and it comes a moment after the rest has been taken.
func TestTheRestOfAPipelineThatWasHeldUpIsNoNewOne(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c, began := startNode(t, Options{}).dialAsGoRedis(), time.Now()
		script := "SET a 1; BLPOP none 2" + strings.Repeat("; GET a", 2*inputSize/len(packet("GET a")))
		c.send(script)
		time.Sleep(2100 * time.Millisecond)
		c.send("BLPOP none 0").last(script)
		if c.expect("-TRYAGAIN..."); time.Since(began) > 4520*time.Millisecond {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

// Its client would take 4 s to read the replies to the rest.
func TestTheRestOfAnEndlessPipelineIsDiscardedInTime(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c, began := startNode(t, Options{}).dialAsGoRedis(), time.Now()
		c.send("SET a 1; BLPOP none 0")
		echo := strings.Repeat("x", 400)
		go func() { _, _ = c.Write(bytes.Repeat(packet("ECHO "+echo), 100_000)) }()
		c.expect("+OK", "-TRYAGAIN...")
		reply := c.reply()
		for ; reply == echo && time.Since(began) < profile.MaxDefaultTimeOut; reply = c.reply() {
			time.Sleep(40 * time.Microsecond)
		}
		if !strings.HasPrefix(reply, "-ERR this command and those behind it had no effect: the client's time-out") {
			t.Errorf("after %v it gets %.40q", time.Since(began), reply)
		}
	})
}

// redis-py 8 sends even a lone BLMOVE again after 5 s, and its element cannot be put back.
func TestALoneMoveIsNotInDoubtAtItsClientsTimeOut(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		pushAt, answeredAt time.Duration
		reply              string
	}{
		"in an outage":   {3100 * ms, 4500 * ms, "-UNKNOWN..."},
		"well before it": {3900 * ms, 3900 * ms, "job"},
		"just before it": {4900 * ms, 5100 * ms, "job"},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				n := startNode(t, Options{})
				c := n.dial()
				c.send("CLIENT SETINFO LIB-NAME redis-py; CLIENT SETINFO LIB-VER 8.1.0").expect("+OK", "+OK")
				began := time.Now()
				c.send("BLMOVE jobs taken LEFT LEFT 0")
				time.Sleep(test.pushAt)
				n.manual.Store(true)
				n.dial().send("RPUSH jobs job")
				push := n.nextCall()
				n.manual.Store(test.reply != "job")
				n.carryOut(push)
				if c.expect(test.reply); (time.Since(began) - test.answeredAt).Abs() > 20*ms {
					t.Errorf("it took %v", time.Since(began))
				}
			})
		})
	}
}

func TestALoneMoveIsNotGivenUpWhereWritesAreMerelySlow(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for _, way := range []string{"node", "edge"} {
		for _, write := range []time.Duration{460 * ms, 900 * ms} {
			for jobAt := 2900 * ms; jobAt < 4500*ms; jobAt += 50 * ms {
				bubble.Test(t, func(t *testing.T) {
					n, dials := startWithJobs(t)
					c, producer := dials[way](), n.dial()
					c.send("CLIENT SETINFO LIB-NAME go-redis; CLIENT SETINFO LIB-VER 9.24.0").expect("+OK", "+OK")
					defer n.delayCalls(write)()
					c.send("BLMOVE later taken LEFT LEFT 0")
					time.Sleep(jobAt - write)
					producer.send("RPUSH later job").expect(":1")
					if reply := c.reply(); reply != "job" {
						t.Fatalf("at the %s, with writes of %v, a job at %v gives %q", way, write, jobAt, reply)
					}
				})
			}
		}
	}
}

// delayCalls has each call of the backend take so long.
func (n *node) delayCalls(d time.Duration) (stop func()) {
	stopped := make(chan struct{})
	n.manual.Store(true)
	go func() {
		for {
			select {
			case c := <-n.calls:
				time.AfterFunc(d, func() { n.carryOut(c) })
			case <-stopped:
				return
			}
		}
	}()
	return func() {
		n.manual.Store(false)
		time.Sleep(2 * d)
		close(stopped)
	}
}
