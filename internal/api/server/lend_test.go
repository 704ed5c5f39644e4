package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/sublease"
)

var firstRenewal = "SUBLEASE " + strings.Repeat("0", 32) + " 0"

func (n *node) lends() *node {
	n.options.Lender.Permit(time.Second, roster.Keys{{}})
	return n
}

func (c *client) grant() (g sublease.Grant) {
	c.t.Helper()
	check(c.t, g.Parse([]byte(c.reply())))
	return g
}

func (c *client) renew(cursor sublease.Position) sublease.Grant {
	c.t.Helper()
	return c.send("SUBLEASE " + string(cursor.Append(nil)) + " 0").grant()
}

func withLoan(loan sublease.Position, reply string) string {
	return "[+LENT " + string(loan.Append(nil)) + " " + reply + "]"
}

func TestALentKeyIsTakenBackByItsWrite(t *testing.T) {
	n := startNode(t, Options{}).lends()
	c := n.dial()
	c.send("SET a 1; SET cold 2; HSET h f 3; LEND GET a").expect("+OK", "+OK", ":1", "1")
	start := c.renew(sublease.Position{}).Next
	c.send("LEND GET a; lend MGET a absent; TAGGED t LEND HGET h f; LEND GET cold").
		expect(withLoan(start, "1"), withLoan(start, "[1 $-1]"), "[t "+withLoan(start, "3")+"]", withLoan(start, "2"))
	c.send("TAGGED t LEND GET cold").expect("[t " + withLoan(start, "2") + "]")
	large := strings.Repeat("x", 4*ownRoom)
	c.send("SET large "+large+"; LEND GET large").expect("+OK", withLoan(start, large))

	n.options.Lender.Receive(1, 1, [][]byte{[]byte("absent"), []byte("other")}, gate.Stamp{})
	g := c.renew(start)
	if !slices.Equal(g.Tags, []sublease.Tag{sublease.TagOf([]byte("absent"))}) || g.Length == 0 {
		t.Errorf("got %+v", g)
	}
}

func TestOnlyWhatTheGateAnswersFromValuesIsLent(t *testing.T) {
	n := startNode(t, Options{}).lends()
	c := n.dial()
	start := c.renew(sublease.Position{}).Next
	c.send("LEND TTL a; LEND EVAL_RO return 0; LEND GET bull:q:1").expect(":-2", "$-1", "$-1")

	held := n.receiveWrite("a", gate.Stamp{})
	c.send("LEND MGET a b").sync()
	held.carryOut("new")
	c.expect(withLoan(start, "[new $-1]"))

	n.mono.Store(int64(time.Second))
	c.send("LEND GET a").expect("new") // forwarded
	if g := c.renew(start); g.Length != 0 || g.Refusal == "" {
		t.Errorf("without a lease, got %+v", g)
	}
}

func TestBadRequestsToBorrow(t *testing.T) {
	c := startNode(t, Options{}).lends().dial()
	for _, command := range []string{
		"LEND", "LEND GET", "LEND SET a 1", "LEND PING", "LEND LEND GET a", "LEND ONCE t GET a", "ONCE t LEND GET a", "LEND SCAN 0",
		"SUBLEASE", "SUBLEASE 0 0", "SUBLEASE " + strings.Repeat("z", 32) + " 0", firstRenewal + "x", firstRenewal + " key more",
	} {
		c.send(command).expect("-ERR ...")
	}
	c.send("MULTI; LEND GET a; "+firstRenewal+"; EXEC; GET a").expect("+OK", "-ERR LEND ...", "-ERR LEND ...", "-EXECABORT ...", "$-1")
}

func TestEachUserBorrowsOnItsOwnAccount(t *testing.T) {
	n := startGuarded(t).lends()
	n.dial().send(firstRenewal+"; LEND GET a").expect("-NOAUTH ...", "-NOAUTH ...")
	game := n.as("game")
	own := game.renew(sublease.Position{}).Next
	game.send("LEND GET ban:1; LEND MGET ent:1 secret").expect(withLoan(own, "$-1"), "-NOPERM ...")

	// These wait behind a write while the user changes.
	n.manual.Store(true)
	game.send("SET ent:1 x; LEND GET ent:1; " + firstRenewal + "; AUTH auditor " + password + "; " + firstRenewal).sync()
	n.carryOut(n.nextCall())
	game.expect("+OK", withLoan(own, "x"))
	before := game.grant()
	game.expect("+OK")
	if after := game.grant(); before.Next != own || after.Next.Ring == own.Ring {
		t.Errorf("the first user has %v, and the grants were %+v and %+v", own, before, after)
	}
}

func TestHitsCountForTheKeyThatTheCacheNames(t *testing.T) {
	n := startGuarded(t).lends()
	c := n.as("game")
	start := c.renew(sublease.Position{}).Next
	c.send("LEND GET ent:1").expect(withLoan(start, "$-1"))
	c.send("SUBLEASE " + string(start.Append(nil)) + " 2 ban:1").grant()
	c.send("SUBLEASE " + string(start.Append(nil)) + " 1 secret").grant()
	if got := strings.Join(n.options.Reads.Local.Take(500).Keys, " "); got != "ent:1 ban:1 ban:1 ent:1" {
		t.Errorf("the planner hears of %s", got)
	}
	if got := fmt.Sprintf("%s", n.options.Lender.Examples(0)); got != "[ent:1 ban:1]" {
		t.Errorf("stop times are wanted for %s", got)
	}
}

func TestHitsCountAsReadsForThePlanner(t *testing.T) {
	n := startNode(t, Options{}).lends()
	c := n.dial()
	start := c.renew(sublease.Position{}).Next
	c.send("LEND GET a").expect(withLoan(start, "$-1"))
	c.send("SUBLEASE " + string(start.Append(nil)) + " 99").grant()
	if sample := n.options.Reads.Local.Take(500); sample.Of != 100 || sample.Keys[99] != "a" {
		t.Errorf("got %+v", sample)
	}
}
