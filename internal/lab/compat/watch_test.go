package compat

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/lab/tool"
)

// A client watches a count of 0, and its node freezes and dies. Meanwhile the count becomes 100.
// The client then adds one until that succeeds, which gives 2 if its first try has run unwatched.
func TestNoCrashMakesATransactionRunWithoutItsWatch(t *testing.T) {
	skipIfShort(t)
	for _, client := range []string{"ioredis", "node-redis"} {
		t.Run(client, func(t *testing.T) {
			command := scriptCommand(t, client, "watch.mjs")
			if command == nil {
				tool.Missing(t, client)
				return
			}
			script := command[1]
			fillIn(t, filepath.Dir(script), "watch.mjs", "// PAGE", settingsOf(t, client), "// WATCHING", settingsOf(t, "Watching with "+client))
			if client == "node-redis" {
				allowResending(t, script) // so that the node must refuse the copy
			}
			cluster, addresses := startCluster(t, 0, "use", "usw", "euw")
			s := newStage(t, cluster, cluster.Config(), lightJob())
			elsewhere := connect(t, "tcp", addresses[1])

			ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
			defer cancel()
			cmd := exec.CommandContext(ctx, command[0], append([]string{script, client}, s.job.Sentinels...)...)
			input, err := cmd.StdinPipe()
			check(t, err)
			output, err := cmd.StdoutPipe()
			check(t, err)
			check(t, cmd.Start())
			lines := bufio.NewReader(output)
			_, err = lines.ReadString('\n')
			check(t, err)

			check(t, cluster.Pause("use-1"))
			await(t, "the count has changed", func() bool { return !elsewhere.do("SET", client, "100").failed() })
			if client == "ioredis" { // It loses a watch before its MULTI, and node-redis behind its EXEC.
				check(t, cluster.Kill("use-1"))
				s.awaitNewMaster("use-1")
			}
			_, err = fmt.Fprintln(input)
			check(t, err)
			_, err = lines.ReadString('\n')
			check(t, err)
			if client == "node-redis" {
				check(t, cluster.Kill("use-1"))
			}

			rest, err := io.ReadAll(lines)
			check(t, err)
			check(t, cmd.Wait())
			t.Logf("%s", rest)
			var count reply
			await(t, "the count can be read", func() bool {
				count = elsewhere.do("GET", client)
				return !count.failed()
			})
			if n, err := strconv.Atoi(count.text); err != nil || n <= 100 { // A try that got an error may have counted too.
				t.Errorf("the count is %s: the transaction ran without its watch", count.text)
			}
		})
	}
}

// The first EXEC takes effect, but its reply is lost. redis-py reports that as a WatchError.
func TestRedisPyRepeatsNoWatchedTransactionWhoseReplyIsLost(t *testing.T) {
	skipIfShort(t)
	command := scriptCommand(t, "redis-py", "watch.py")
	if command == nil {
		tool.Missing(t, "redis-py")
		return
	}
	script := command[1]
	fillIn(t, filepath.Dir(script), "watch.py", "# PAGE", settingsOf(t, "redis-py"), "# WATCHING", settingsOf(t, "Watching with redis-py"))
	cluster, _ := startCluster(t, 0, "use", "usw", "euw")
	s := newStage(t, cluster, cluster.Config(), lightJob())
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	output, err := exec.CommandContext(ctx, command[0], append([]string{script}, s.job.Sentinels...)...).CombinedOutput()
	if want := "lost reply: unknown, paid 60\nconflict: [61]\n"; err != nil || string(output) != want {
		t.Errorf("got %q and the error %v, want %q", output, err, want)
	}
}

// node-redis never lends a connection again if its own RESET fails, so the page's wrapper must leave it none to send.
func TestNodeRedisKeepsAConnectionWhoseResetFails(t *testing.T) {
	skipIfShort(t)
	command := scriptCommand(t, "node-redis", "reset.mjs")
	if command == nil {
		tool.Missing(t, "node-redis")
		return
	}
	expectScriptToPrint(t, command, "it writes again, with 0 faults left\n")
}

// A node refuses WATCH perch:log. That must not fail the transaction of the connection's next borrower.
func TestAFailedWatchDoesNotOutlastItsBorrower(t *testing.T) {
	skipIfShort(t)
	for client, script := range map[string]string{"node-redis": "refused.mjs", "redis-py": "refused.py"} {
		t.Run(client, func(t *testing.T) {
			command := scriptCommand(t, client, script)
			if command == nil {
				tool.Missing(t, client)
				return
			}
			if client == "redis-py" {
				rewrite(t, command[1], "# WATCHING", settingsOf(t, "Watching with redis-py"))
			}
			expectScriptToPrint(t, command, "it ran\n")
		})
	}
}

func TestAFailedWatchOfGoRedisDoesNotOutlastItsBorrower(t *testing.T) {
	skipIfShort(t)
	expectScriptToPrint(t, goRedisCommand(t, "refused.go"), "it ran\n")
}

func TestAnUnansweredWatchDoesNotOutlastItsBorrower(t *testing.T) {
	skipIfShort(t)
	command := scriptCommand(t, "node-redis", "unanswered.mjs")
	if command == nil {
		tool.Missing(t, "node-redis")
		return
	}
	expectScriptToPrint(t, command, "it ran\n")
}

// Two calls that wait for the search for a master can resume in either order.
func TestNodeRedisResetsAConnectionOnlyBehindItsWatch(t *testing.T) {
	skipIfShort(t)
	command := scriptCommand(t, "node-redis", "overtaken.mjs")
	if command == nil {
		tool.Missing(t, "node-redis")
		return
	}
	expectScriptToPrint(t, command, "it ran\n")
}

// expectScriptToPrint starts a cluster, and gives the script the addresses of its sentinels.
func expectScriptToPrint(t *testing.T, command []string, want string) {
	t.Helper()
	cluster, _ := startCluster(t, 0, "use", "usw", "euw")
	s := newStage(t, cluster, cluster.Config(), lightJob())
	if output := run(t, command[0], append(command[1:], s.job.Sentinels...)...); !strings.Contains(output, want) {
		t.Errorf("it printed %q, want %q", output, want)
	}
}

func (s *stage) awaitNewMaster(old string) {
	await(s.T, "another node is the master", func() bool { return s.master() != old })
}
