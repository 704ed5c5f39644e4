package compat

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/bubble/cluster"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/config"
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

// Real applications may use only a few prefixes. No command that the edge adds to theirs may need any other right.
func TestAnEdgeAnswersAUserOfAFewPrefixesAsANodeDoes(t *testing.T) {
	t.Parallel()
	password, hash, err := access.DrawPassword()
	check(t, err)
	bubble.Test(t, func(t *testing.T) {
		start := func(name string) *cluster.Cluster {
			return cluster.Start(t, cluster.Options{Name: name, Voters: []string{"a"}, Login: access.Login{User: "root", Password: password}, File: func(file *config.Cluster) {
				file.Users = []access.User{
					{Name: "root", PasswordHash: hash, Admin: []string{""}},
					{Name: "game", PasswordHash: hash, Write: []string{"n", "list"}, Read: []string{"price"}},
				}
			}})
		}
		node, relayed := connect(t, "tcp", start("alone").Nodes[0].Client), connect(t, "tcp", start("behind").StartEdge("a", edge.Options{}).Address)
		menu := strings.Split(`MULTI; MULTI; MULTI; EXEC; EXEC; ONCE w:TOKEN EXEC; ONCE w:again EXEC; DISCARD; WATCH n; WATCH price; TAGGED t WATCH n; UNWATCH;
			INCR n; INCR n; ONCE TOKEN INCR n; INCR price; GET n; GET price; GET secret; RPUSH list x; BLPOP list 0.001; BLMOVE list list2 LEFT LEFT 0.001;
			KEYS n*; KEYS *; XREAD BLOCK 1 STREAMS perch:log:price $; PUBLISH news x; CLIENT GETNAME; PING`, ";")
		replies := func(s session, commands [][]string) (all []string) {
			for _, r := range s.all(commands...) {
				all = append(all, r.String())
			}
			if slices.ContainsFunc(commands, func(words []string) bool { return words[0] == "TAGGED" }) {
				all = slices.DeleteFunc(all, func(reply string) bool { return strings.HasPrefix(reply, "*2\r\n$1\r\nt\r\n-ERR") })
			}
			return all
		}
		compare := func(script string) {
			commands := commandsIn(script)
			if got, want := replies(relayed, commands), replies(node, commands); !slices.Equal(got, want) {
				t.Fatalf("%s\nedge: %q\nnode: %q", script, got, want)
			}
		}
		compare("AUTH game " + password + "; WATCH n; MULTI; INCR n; ONCE w:again EXEC")
		compare("MULTI; INCR n; ONCE w:again EXEC")
		random := rand.New(rand.NewPCG(*seedFlag, 0))
		for round := range 500 {
			var script []string
			for i := range 1 + random.IntN(10) {
				script = append(script, strings.ReplaceAll(menu[random.IntN(len(menu))], "TOKEN", fmt.Sprint(round, "-", i)))
			}
			compare(strings.Join(script, ";"))
		}
	})
}
