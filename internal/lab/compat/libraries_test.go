package compat

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/perchdb/perch/internal/lab/tool"
)

// These libraries rest on scripts. Each is used at once in two regions and by way of an edge in a third,
// so that a script which was not atomic, or ran twice, would spoil a count.
func TestLibrariesThatNeedScripts(t *testing.T) {
	t.Parallel()
	_, nodes := startCluster(t, 4, "use", "usw", "euw")
	addresses := []string{nodes[0], nodes[1], startEdge(t, nodes[2:])}
	var ports []string
	for _, address := range addresses {
		ports = append(ports, portOf(t, address))
	}
	t.Run("redsync, redis_rate and asynq", func(t *testing.T) {
		binary := filepath.Join(t.TempDir(), "scripted")
		run(t, "go", "-C", "testdata/scripted", "build", "-o", binary, ".")
		wantAll(t, run(t, binary, addresses...), "counted 18 allowed 10\nran 61 tasks 62 times\n")
	})
	t.Run("rate-limiter-flexible", func(t *testing.T) {
		tool.Need(t, "node")
		if _, err := os.Stat("testdata/node/node_modules/rate-limiter-flexible"); err != nil {
			tool.Missing(t, "rate-limiter-flexible")
		}
		wantAll(t, run(t, "node", append([]string{"testdata/node/limiter.mjs"}, ports...)...), "allowed 10 limited 20 consumed 30\n")
	})
	t.Run("django-redis", func(t *testing.T) {
		const python = "/usr/bin/python3"
		if exec.Command(python, "-c", "import django_redis").Run() != nil {
			tool.Missing(t, "django-redis")
		}
		wantAll(t, run(t, python, append([]string{"testdata/django_cache.py"}, ports...)...), "hits 100 turns 10\n")
	})
}
