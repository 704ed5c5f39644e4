package compat

import (
	"strings"
	"testing"
)

// play sends commands one at a time, or all at once, and compares the start of each reply.
func (s session) play(pipelined bool, script string, replies ...string) {
	s.t.Helper()
	if pipelined {
		s.send(script)
	}
	for i, command := range strings.Split(script, "; ") {
		if !pipelined {
			s.send(command)
		}
		if got := s.receive().String(); !strings.HasPrefix(got, replies[i]) {
			s.t.Fatalf("%.200s: command %d got %q, want %q", script, i+1, got, replies[i])
		}
	}
}

func TestARefusalLeavesNothingForTheConnectionsNextCaller(t *testing.T) {
	skipIfShort(t)
	cluster := startSecureCluster(t)
	for _, address := range []string{cluster.file.Nodes[0].Client, cluster.startEdge()} {
		for _, pipelined := range []bool{false, true} {
			s := cluster.connect(address)
			s.play(pipelined, "WATCH a", "-NOAUTH")
			s.expectAll("AUTH viewer PASSWORD", "+OK")
			const next, null, ran = "; GET a; MULTI; PING; EXEC", "$-1", "*1"
			for _, prefix := range []string{"ONCE " + strings.Repeat("t", 65), "ONCE", "ONCE t TICK x", "ONCE t TICK", "ONCE t SEQ 1", "ONCE t TICK 1 SEQ 1 FLOOR 2"} {
				s.play(pipelined, "MULTI; PING; "+prefix+" EXEC"+next, "+OK", "+QUEUED", "-EXECABORT", null, "+OK", "+QUEUED", ran)
				s.play(pipelined, prefix+" MULTI; GET a; EXEC"+next, "-ERR", "-ERR the command had no effect", "-EXECABORT", null, "+OK", "+QUEUED", ran)
			}
			s.play(pipelined, "ONCE t WATCH a; MULTI; EXEC now"+next, "-ERR", "+OK", "-EXECABORT Transaction discarded because of: wrong number", null, "+OK", "+QUEUED", ran)
			s.play(pipelined, "WATCH b"+next, "-NOPERM", null, "+OK", "+QUEUED", ran)
			s.play(pipelined, "WATCH"+next, "-ERR wrong number", null, "+OK", "+QUEUED", ran)

			// Redis has no such refusal, so a program may not look for it.
			s.play(pipelined, "WATCH "+strings.Repeat("a", 5000)+next, "-ERR", null, "+OK", "+QUEUED", "-EXECABORT")
			s.play(pipelined, "CLIENT SETNAME only-watched; WATCH b"+next, "+OK", "-NOPERM", null, "+OK", "+QUEUED", "-UNKNOWN")
		}
	}
}
