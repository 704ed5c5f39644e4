package server

import "testing"

func TestANameGuardsTheRestOfItsPipeline(t *testing.T) {
	for naming, replies := range map[string][]string{
		"CLIENT SETNAME only-watched":                     {"+OK"},
		"HELLO 2 SETNAME only-watched":                    {"[server ..."},
		"MULTI; CLIENT SETNAME only-watched; EXEC":        {"+OK", "+QUEUED", "[+OK]"},
		"MULTI; DEL a; CLIENT SETNAME only-watched; EXEC": {"+OK", "+QUEUED", "+QUEUED", "[:0 +OK]"},
	} {
		t.Run(naming, func(t *testing.T) {
			c := startNode(t, Options{}).dial()
			c.send("DEL a; " + naming + "; INCR n; MULTI; INCR n; EXEC; MULTI; GET n; EXEC; MULTI; EXEC; BLPOP l 1; GET n").expect(":0")
			c.expect(replies...)
			const refused = "-UNKNOWN this connection is named..."
			c.expect(refused, "+OK", "+QUEUED", refused, "+OK", "+QUEUED", refused, "+OK", refused, refused, "$-1")
			c.send("DBSIZE; CLIENT SETNAME other; INCR n").expect(":0", "+OK", ":1")
		})
	}
}

func TestWritesDoNotWaitForACommandThatChangesNothing(t *testing.T) {
	for between, reply := range map[string]string{
		"PING": "+PONG", "SELECT 0": "+OK", "ECHO x": "x", "CLIENT SETINFO LIB-VER 1": "+OK", "NONSENSE": "-ERR unknown...",
	} {
		n := startNode(t, Options{})
		n.manual.Store(true)
		c := n.dial()
		c.send("INCR n; " + between + "; INCR n").sync()
		if len(n.calls) != 2 {
			t.Fatalf("around %s, %d writes have started", between, len(n.calls))
		}
		n.carryOut(n.nextCall())
		n.carryOut(n.nextCall())
		c.expect(":1", reply, ":2")
	}
}
