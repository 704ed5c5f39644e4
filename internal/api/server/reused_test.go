package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// transact sends a transaction under a token, and returns the reply to its EXEC.
func (c *client) transact(token, steps string) string {
	c.t.Helper()
	c.send("MULTI; " + steps + "; ONCE " + token + " EXEC").expect("+OK")
	for range strings.SplitSeq(steps, "; ") {
		c.expect("+QUEUED")
	}
	return c.reply()
}

func TestAReusedTokenGetsAWholeReply(t *testing.T) {
	c := startNode(t, Options{}).dial()
	for i, value := range []string{"{{1,2},false}", "{{1,2},7}", "{{1,2},{3}}", "{{1,2},'abcdef'}", "{{1,2},{3,4,5}}", "{}", "5"} {
		first := c.send(fmt.Sprintf("ONCE %d EVAL redis.call('SET','a',1)return(%s) 1 a", i, value)).reply()
		c.send(fmt.Sprintf("ONCE %d ZPOPMIN z 2; TAGGED t ONCE %d ZPOPMAX z; PING", i, i))
		got := []string{c.reply(), c.reply(), c.reply()}
		for _, want := range []string{first, "[t " + first + "]", "+PONG"} {
			if !slices.Contains(got, want) {
				t.Errorf("after %s: got %q, without %q", value, got, want)
			}
		}
	}
}

func TestATransactionNeverGetsTheWrongNumberOfReplies(t *testing.T) {
	for _, version := range []string{"2", "3"} {
		c := startNode(t, Options{}).dial()
		c.send("HELLO " + version).reply()
		c.send("ONCE plain INCR plain").expect(":1")
		first := c.transact("two", "INCR a; PING; INCR b")
		for _, steps := range []string{"INCR a", "ZPOPMIN z", "INCR a; PING", "INCR a; INCR b; INCR c", "INCR a; INCR b; INCR c; PING"} {
			for _, token := range []string{"plain", "two"} {
				if got := c.transact(token, steps); got != "-"+errTokenOfAnother.Error() {
					t.Fatalf("%s under the token %s got %s", steps, token, got)
				}
			}
		}
		if got := c.transact("two", "INCR a; PING; INCR b"); got != first {
			t.Errorf("a true repeat got %s, and the first %s", got, first)
		}
		c.send("GET a").expect("1")
	}
}

func TestATransactionWhoseTokenIsSettledGetsTheProbesReply(t *testing.T) {
	c := startNode(t, Options{}).dial()
	c.send("ONCE token DEL no-such-key").expect(":0")
	if got := c.transact("token", "INCR a; PING"); got != ":0" {
		t.Errorf("got %s", got)
	}
	c.send("EXISTS a").expect(":0")
}
