package server

import (
	"strings"
	"testing"
)

func TestASeriesStopsAtAKeyThatIsBeingWritten(t *testing.T) {
	n := startNode(t, Options{})
	c := n.dial()
	c.send("MSET a 1 b 2 c 3").expect("+OK")
	c.send("GET a; GET b; GET c").expect("1", "2", "3") // Nothing of this series may count for the next.
	n.manual.Store(true)
	slot := n.mark("c")
	c.send("TAGGED 1 GET a; TAGGED 2 GET b; TAGGED 3 GET c; TAGGED 4 GET a").expect("[1 1]", "[2 2]", "[4 1]")
	c.send("TAGGED 5 MGET a b; TAGGED 6 MGET b c; TAGGED 7 MGET b a").expect("[5 [1 2]]", "[7 [2 1]]")
	n.gate.Finish(slot)
	for n.gate.Resume() {
	}
	if got := c.reply() + c.reply(); !strings.Contains(got, "[3 3]") || !strings.Contains(got, "[6 [2 3]]") {
		t.Fatal(got)
	}
}

func TestASeriesStopsAtAKeyThatItsUserMayNotRead(t *testing.T) {
	c := startGuarded(t).as("game")
	c.send("GET ban:1; GET ban:2; GET secret; GET ban:3").expect("$-1", "$-1", "-NOPERM ...", "$-1")
}

func TestASeriesLeavesUnusualReadsTheirOwnWay(t *testing.T) {
	n := startNode(t, Options{})
	c := n.dial()
	large := strings.Repeat("v", 2*ownRoom)
	c.send("MSET a 1 cold 2 large "+large+"; HSET h f v").expect("+OK", ":1")
	c.send("GET a; GET a; GET large; GET a").expect("1", "1", large, "1")
	n.dial().send("GET a; GET a; GET cold; GET a").expect("1", "1", "2", "1")
	n.dial().send("GET a; GET h; GET; GET a; STRLEN a; SET a 3; GET a; GET a").
		expect("1", "-WRONGTYPE ...", "-ERR wrong number ...", "1", ":1", "+OK", "3", "3")
}

func TestASeriesIsCounted(t *testing.T) {
	n := startNode(t, Options{})
	c := n.dial()
	c.send("SET a 1").expect("+OK")
	c.send("GET a; GET b; GET a; TAGGED t GET b; MGET a a; MGET a a a").expect("1", "$-1", "1", "[t $-1]", "[1 1]", "[1 1 1]")
	if s := n.Stats(); s.ReadsLocal != 9 || s.Misses != 2 {
		t.Fatalf("%d keys were read, with %d misses", s.ReadsLocal, s.Misses)
	}
}
