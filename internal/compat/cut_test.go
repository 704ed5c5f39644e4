package compat

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/lab/tool"
)

// Each client sends a pipeline whose end is lost, and its node then stops. With resending on, it would
// send all of the pipeline to the next master, were it not for the farewell. Package server tries go-redis.
func TestNoStockClientResendsAPipelineThatAStopCuts(t *testing.T) {
	skipIfShort(t)
	cluster, addresses := startCluster(t, 0, "use", "usw", "euw")
	s := newStage(t, cluster, cluster.Config(), lightJob())
	elsewhere := connect(t, "tcp", addresses[1])
	outputs := map[string]chan string{}
	for client, script := range map[string]string{"node-redis": "cut.mjs", "redis-py": "cut.py"} {
		command := scriptCommand(t, client, script)
		if command == nil {
			t.Run(client, func(t *testing.T) { tool.Missing(t, client) })
			continue
		}
		output := make(chan string, 1)
		outputs[client] = output
		go func() {
			text, err := exec.CommandContext(t.Context(), command[0], append(command[1:], s.job.Sentinels...)...).CombinedOutput()
			output <- fmt.Sprint(string(text), err)
		}()
		await(t, client+" has begun its pipeline", func() bool { return elsewhere.do("GET", client).text == "1" })
	}
	check(t, cluster.Terminate("use-1"))
	for client, output := range outputs {
		if text := <-output; !strings.Contains(text, "the pipeline failed") {
			t.Errorf("%s printed: %s", client, text)
		}
		var count reply
		await(t, "the count can be read", func() bool {
			count = elsewhere.do("GET", client)
			return !count.failed()
		})
		if count.text != "1" {
			t.Errorf("%s: one increment gave %s", client, count.text)
		}
	}
}
