package compat

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/perchdb/perch/internal/lab/tool"
)

// Each library is used at once in two regions, and by way of an edge in a third.
func TestLibrariesThatNeedNotifications(t *testing.T) {
	t.Parallel()
	_, nodes := startCluster(t, 4, "use", "usw", "euw")
	addresses := []string{nodes[0], nodes[1], startEdge(t, nodes[2:])}
	t.Run("rueidis and valkey-go", func(t *testing.T) {
		binary := filepath.Join(t.TempDir(), "cached")
		run(t, "go", "-C", "testdata/cached", "build", "-o", binary, ".")
		wantAll(t, run(t, binary, addresses...), "clients 6 rounds 20 turns 3\n")
	})
	t.Run("socket.io", func(t *testing.T) {
		tool.Need(t, "node")
		if _, err := os.Stat("testdata/node/node_modules/@socket.io/redis-adapter"); err != nil {
			tool.Missing(t, "socket.io")
		}
		args := []string{"testdata/node/sockets.mjs"}
		for _, address := range addresses {
			args = append(args, portOf(t, address))
		}
		const result = " heard 9 found 3 kicked 3\n"
		wantAll(t, run(t, "node", args...), "ioredis"+result, "node-redis"+result, "sharded"+result)
	})
}
