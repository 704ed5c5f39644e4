package compat

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// TestRepliesAreRedis draws the commands that touch data. This draws those whose rules the edge has a copy of.
func TestAnEdgeAnswersPipelinesAsANodeDoes(t *testing.T) {
	skipIfShort(t)
	_, alone := startCluster(t, 0, "use")
	_, behind := startCluster(t, 0, "use")
	node, relayed := connect(t, "tcp", alone[0]), connect(t, "tcp", startEdge(t, behind))
	menu := strings.Split(`MULTI; MULTI; EXEC; EXEC; DISCARD; WATCH n; UNWATCH; RESET; INCR n; INCR n; GET n; PING; ECHO x;
		RPUSH list x; BLPOP list 0.001; LLEN list; XREAD BLOCK 1 STREAMS perch:log $; CLIENT SETNAME me; CLIENT GETNAME;
		ONCE TOKEN INCR n; ONCE TOKEN GET n; ONCE TOKEN MULTI; ONCE TOKEN EXEC; ONCE w:TOKEN EXEC; INCR; INCR list; NONSENSE; WATCH; ONCE`, ";")
	// Of a transaction with a wrong token and a bad step, the edge names the one fault and a node the other.
	const badStep = "EXECABORT Transaction discarded because of previous errors."
	alike := strings.NewReplacer("ERR a transaction has one token: put ONCE before its EXEC", badStep,
		"EXECABORT Transaction discarded because of: the token of a watched transaction must begin with w:, so that no copy of it runs without its WATCH", badStep)
	replies := func(s session, commands [][]string) string { return alike.Replace(fmt.Sprint(s.all(commands...))) }
	random := rand.New(rand.NewPCG(*seedFlag, 0))
	for round := range 300 {
		var script []string
		for i := range 1 + random.IntN(10) {
			script = append(script, strings.ReplaceAll(menu[random.IntN(len(menu))], "TOKEN", fmt.Sprint(round, "-", i)))
		}
		commands := commandsIn(strings.Join(script, ";"))
		if got, want := replies(relayed, commands), replies(node, commands); got != want {
			t.Fatalf("%q\nedge: %q\nnode: %q", commands, got, want)
		}
	}
}
