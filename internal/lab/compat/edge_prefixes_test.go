package compat

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// drawPrefixes returns some prefixes, and parts of them, in any order.
func drawPrefixes(random *rand.Rand, token int) (words []string) {
	parts := []string{"TAGGED t", fmt.Sprint("ONCE token", token), "TICK 0", "SEQ 1", "FLOOR 1", "NOLOOP 1", "LEND"}
	for _, part := range parts[:5] {
		switch random.IntN(8) {
		case 0, 1, 2:
		case 3:
			words = append(words, strings.Fields(parts[random.IntN(len(parts))])...)
		default:
			words = append(words, strings.Fields(part)...)
		}
	}
	return words
}

func TestNoClientOfAnEdgeChangesAnothersConnection(t *testing.T) {
	skipIfShort(t)
	cluster := startSecureCluster(t)
	address := cluster.startEdge()
	logIn := func() session {
		s := cluster.connect(address)
		s.expectAll("AUTH viewer PASSWORD", "+OK")
		return s
	}
	victim := logIn()
	commands := commandsIn("AUTH root PASSWORD; HELLO 3; HELLO 2 AUTH root PASSWORD; RESET; QUIT; CLIENT SETNAME only-watched; SUBSCRIBE a; MULTI")
	random := rand.New(rand.NewPCG(*seedFlag, 0))
	for i := range 300 {
		command := append(drawPrefixes(random, i), commands[i%len(commands)]...)
		offender := logIn()
		offender.do(command...)
		_ = offender.Close() // The edge may have closed it.

		// The keys lead to all of the region's nodes, and tagged commands have connections of their own.
		for key := range 12 {
			for _, tag := range [][]string{nil, {"TAGGED", "t"}} {
				allowed := victim.do(append(tag, "GET", fmt.Sprint("a", key))...).String()
				forbidden := victim.do(append(tag, "GET", fmt.Sprint("b", key))...).String()
				if strings.Contains(allowed+forbidden, "-NOLEASE") {
					continue // The machine is busy.
				}
				if !strings.HasSuffix(allowed, "$-1\r\n") || !strings.Contains(forbidden, "-NOPERM User viewer") {
					t.Fatalf("after %q, another client got %q and %q", command, allowed, forbidden)
				}
			}
		}
	}
}

func TestAnEdgeReadsPrefixesAsANodeDoes(t *testing.T) {
	t.Parallel()
	_, alone := startCluster(t, 0, "use")
	_, behind := startCluster(t, 0, "use")
	node, relayed := connect(t, "tcp", alone[0]), connect(t, "tcp", startEdge(t, behind))
	commands := commandsIn("INCR n; GET n; PING; NONSENSE")
	random := rand.New(rand.NewPCG(*seedFlag, 0))
	for i := range 400 {
		command := append(drawPrefixes(random, i), commands[i%len(commands)]...)
		if text := strings.Join(command, " "); strings.Contains(text, "NOLOOP") || strings.Contains(text, "LEND") {
			continue // Those are for edges to send, and not to take.
		}
		if got, want := relayed.do(command...), node.do(command...); got.String() != want.String() {
			t.Fatalf("%q\nedge: %q\nnode: %q", command, got, want)
		}
	}
}

func TestAnEdgeHeedsOnlyWatchedAsANodeDoes(t *testing.T) {
	t.Parallel()
	_, alone := startCluster(t, 0, "use")
	_, behind := startCluster(t, 0, "use")
	node, relayed := connect(t, "tcp", alone[0]), connect(t, "tcp", startEdge(t, behind))
	node.do("HELLO", "2", "SETNAME", "only-watched")
	relayed.do("HELLO", "2", "SETNAME", "only-watched")
	for _, script := range []string{
		"INCR n; ONCE a INCR n; BLPOP list 1; INCR; NONSENSE; GET n",
		"TAGGED t INCR n",
		"MULTI; INCR n; EXEC; EXEC; MULTI; GET n; EXEC; GET n",
		"WATCH n; MULTI; INCR n; EXEC; MULTI; INCR n; EXEC; GET n",
		"WATCH n; INCR n; UNWATCH; MULTI; INCR n; EXEC; GET n",
		"WATCH n; MULTI; INCR n; ONCE w:b EXEC; MULTI; INCR n; ONCE w:b EXEC; GET n",
		"CLIENT SETNAME not-only-watched; INCR n",
		"CLIENT SETNAME region=use,only-watched; INCR n; RESET; INCR n",
	} {
		commands := commandsIn(script)
		if got, want := fmt.Sprint(relayed.all(commands...)), fmt.Sprint(node.all(commands...)); got != want {
			t.Errorf("%s\nedge: %q\nnode: %q", script, got, want)
		}
	}
}
