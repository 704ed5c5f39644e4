package server

import "testing"

// That is how an edge sends a command that it does not know, on a connection that many clients share.
func TestATaggedCommandUnderOnceChangesNoConnection(t *testing.T) {
	c := startNode(t, Options{}).dial()
	for _, command := range []string{"HELLO 3", "AUTH secret", "QUIT", "RESET", "CLIENT SETNAME only-watched"} {
		c.send("TAGGED t ONCE s TICK 0 SEQ 1 FLOOR 1 " + command).expect("[t -ERR this command is about the connection...")
	}
	c.send("SET a 1").expect("+OK")
}
