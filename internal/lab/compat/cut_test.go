package compat

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/lab/tool"
)

// The end of a pipeline is lost for good, and its node then stops. The node sees a client that has had its reply, and is idle.
func TestNodeRedisResendsNoPipelineThatAStopCuts(t *testing.T) {
	skipIfShort(t)
	stopInsideAPipeline(t, "lost.mjs", "the pipeline failed")
}

func TestNodeRedisResendsNoPipelineWhoseEndIsLateAtAStop(t *testing.T) {
	skipIfShort(t)
	stopInsideAPipeline(t, "cut.mjs", "the pipeline has ended")
}

// If the connection closes before the pipeline's end, node-redis sends all of it to the next master.
func stopInsideAPipeline(t *testing.T, script, ending string) {
	command := scriptCommand(t, "node-redis", script)
	if command == nil {
		tool.Missing(t, "node-redis")
		return
	}
	allowResending(t, command[1])
	cluster, addresses := startCluster(t, 0, "use", "usw", "euw")
	s := newStage(t, cluster, cluster.Config(), lightJob())
	elsewhere := connect(t, "tcp", addresses[1])
	output := make(chan string, 1)
	go func() {
		text, err := exec.CommandContext(t.Context(), command[0], append(command[1:], s.job.Sentinels...)...).CombinedOutput()
		output <- fmt.Sprint(string(text), err)
	}()
	await(t, "the pipeline has begun", func() bool { return elsewhere.do("GET", "node-redis").text == "1" })
	check(t, cluster.Terminate("use-1"))
	if text := <-output; !strings.Contains(text, ending) {
		t.Errorf("it printed: %s", text)
	}
	var count reply
	await(t, "the count can be read", func() bool {
		count = elsewhere.do("GET", "node-redis")
		return !count.failed()
	})
	if count.text != "1" {
		t.Errorf("one increment gave %s", count.text)
	}
}
