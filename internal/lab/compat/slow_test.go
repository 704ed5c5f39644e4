package compat

import (
	"testing"

	"github.com/perchdb/perch/internal/lab/tool"
)

// The readers of ioredis and redis-py give a node 0.5 s to answer. An XREAD on a quiet log takes longer.
func TestAReadMayOutlastTheReadersTimeOut(t *testing.T) {
	skipIfShort(t)
	for _, c := range []struct{ client, script, want string }{
		{"ioredis", "slow.mjs", "entries null; coins 60 60 60; keys 1 coins\n"},
		{"redis-py", "slow.py", "entries []\n"},
	} {
		t.Run(c.client, func(t *testing.T) {
			command := scriptCommand(t, c.client, c.script)
			if command == nil {
				tool.Missing(t, c.client)
				return
			}
			expectScriptToPrint(t, command, c.want)
		})
	}
}

// ioredis matches replies to commands by their order alone, so a command must wait on the connection that sent it.
func TestARefusedTransactionShiftsNoReplyOfIoredis(t *testing.T) {
	skipIfShort(t)
	command := scriptCommand(t, "ioredis", "shifted.mjs")
	if command == nil {
		tool.Missing(t, "ioredis")
		return
	}
	expectScriptToPrint(t, command, "read ann,bob,cy\n")
}

// Only a sentinel's event or its own time-out takes it from a frozen master.
func TestTheWaiterOfIoredisDoesNotWaitForEver(t *testing.T) {
	skipIfShort(t)
	command := scriptCommand(t, "ioredis", "stuck.mjs")
	if command == nil {
		tool.Missing(t, "ioredis")
		return
	}
	expectScriptToPrint(t, command, "subscribed again; lost true; keys 0\n")
}

// A frozen node's kernel accepts a connection to its sentinel port, and nothing answers.
func TestGoRedisLeavesAFrozenSentinel(t *testing.T) {
	skipIfShort(t)
	cluster, _ := startCluster(t, 0, "use", "usw", "euw")
	s := newStage(t, cluster, cluster.Config(), crashJob())
	s.job.Sentinels = s.job.Sentinels[:1] // So it must begin with that of use-1, which tells it of the others.
	s.drivers = startDrivers(t, s.job, "go-redis")
	s.awaitClientsAt("use-1")
	check(t, cluster.Pause("use-1"))
	s.down = "use-1"
	s.awaitClientsAt("usw-1", "euw-1")
	s.finish()
}

// Each client loses the end of a transaction of reads once, as it may in a freeze or a handover.
func TestATransactionOfReadsIsSentAgain(t *testing.T) {
	skipIfShort(t)
	const want = "lost once, then read 60\n"
	t.Run("go-redis", func(t *testing.T) { expectScriptToPrint(t, goRedisCommand(t, "reread.go"), want) })
	for client, script := range map[string]string{"ioredis": "reread.mjs", "redis-py": "reread.py"} {
		t.Run(client, func(t *testing.T) {
			command := scriptCommand(t, client, script)
			if command == nil {
				tool.Missing(t, client)
				return
			}
			expectScriptToPrint(t, command, want)
		})
	}
}
