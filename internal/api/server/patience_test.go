package server

import (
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
		"a pop that waits":              {"INCR a; BLPOP none 5", []string{":1", refused}, 4.8},
		"a pop that ends in time":       {"BLPOP none 4; INCR a", []string{"*-1", ":1"}, 4.01},
		"a pop before a write":          {"BLPOP none 5; INCR a", []string{refused, refused}, 4.8},
		"a write that starts too late":  {"BLPOP none 4.2; INCR a", []string{"*-1", refused}, 4.5},
		"a pop that starts too late":    {"BLPOP none 3.5; LPOP jobs", []string{"*-1", refused}, 3.8},
		"a pop that is called too late": {"INCR a; BLPOP jobs 0", []string{":1", refused}, 3.5},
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
