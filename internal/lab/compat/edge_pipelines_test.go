package compat

import (
	"bufio"
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/lab/pipelines"
	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/protocol/profile"
)

var (
	firstPipeline = flag.Uint64("first-pipeline", 0, "the first seed of the search of pipelines")
	pipelineCount = flag.Uint64("pipelines", 4, "how many seeds it plays for each client")
)

// This is the search of edge.TestGoRedisRepeatsNoPipeline, for the clients that cannot run on simulated time.
func TestPythonAndNodeRepeatNoPipeline(t *testing.T) {
	skipIfShort(t)
	_, nodes := startCluster(t, 20, "use", "usw", "euw")
	searchPipelines(t, nodes, []string{startEdge(t, nodes), startEdge(t, nodes)}, pipelines.New, []pipelineClient{
		{"ioredis", "pipeline.mjs", "installed"},
		{"redis-py", "pipeline.py", "installed"},
		{"redis-py", "pipeline.py", "7.0.0"},
		{"redis-py", "pipeline.py", "8.1.0"},
		{"redis-py", "pipeline.py", "7"},
		{"redis-py", "pipeline.py", "7-timed"},
	})
}

func TestRedisPyRepeatsNoPipelineOfAnyKind(t *testing.T) {
	skipIfShort(t)
	clients := []pipelineClient{{"redis-py", "pipeline.py", "8.1.0"}, {"redis-py", "pipeline.py", "7-timed"}}
	t.Run("nodes", func(t *testing.T) {
		_, nodes := startCluster(t, 20, "use", "usw", "euw")
		searchPipelines(t, nodes, nodes, pipelines.NewOfAllKinds, clients)
	})
	t.Run("edges", func(t *testing.T) {
		_, nodes := startCluster(t, 20, "use", "usw", "euw")
		searchPipelines(t, nodes, []string{startEdge(t, nodes), startEdge(t, nodes)}, pipelines.NewOfAllKinds, clients[:1])
	})
}

type pipelineClient struct{ client, script, version string }

// searchPipelines sends them to the first two of some servers.
func searchPipelines(t *testing.T, nodes, servers []string, newPlan func(uint64, time.Duration, int) *pipelines.Plan, clients []pipelineClient) {
	judge, err := client.New(t.Context(), client.Options{Addrs: nodes, Timeout: time.Minute})
	check(t, err)
	t.Cleanup(judge.Close)
	seed := *firstPipeline
	for _, c := range clients {
		for range *pipelineCount {
			plan := newPlan(seed, profile.MaxDefaultTimeOut, 4000)
			t.Run(fmt.Sprint(c.client, "/", c.version, "/", seed), func(t *testing.T) {
				t.Parallel()
				command := scriptCommand(t, c.client, c.script)
				if command == nil {
					tool.Missing(t, c.client)
					return
				}
				if c.version == "7" || c.version == "7-timed" {
					command[0] = tool.Need(t, "python-with-redis7")
				}
				playPipeline(t, plan, judge, servers, command, c.version)
			})
			seed++
		}
	}
}

func playPipeline(t *testing.T, plan *pipelines.Plan, judge *client.Client, servers, command []string, version string) {
	t.Log(plan)
	check(t, plan.Prepare(t.Context(), judge))
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer proxy.Close()
	var dials atomic.Int32
	go plan.Proxy(proxy, func() (net.Conn, error) { return net.Dial("tcp", servers[dials.Add(1)%2]) })

	input, err := json.Marshal(plan.Commands)
	check(t, err)
	cmd := exec.CommandContext(t.Context(), command[0], append(command[1:], strconv.Itoa(proxy.Addr().(*net.TCPAddr).Port), version)...)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(input), os.Stderr
	pipe, err := cmd.StdoutPipe()
	check(t, err)
	check(t, cmd.Start())
	output := bufio.NewReader(pipe)
	_, err = output.ReadString('\n')
	check(t, err)
	pushed := make(chan error, 1)
	go func() { pushed <- plan.PushLateJob(t.Context(), judge) }()
	var results []string
	check(t, json.NewDecoder(output).Decode(&results))
	check(t, cmd.Wait())
	check(t, <-pushed)

	inDoubt, err := plan.Judge(t.Context(), judge, results)
	check(t, err)
	t.Logf("%d writes are in doubt; the last command got %.60q", len(inDoubt), results[len(results)-1])
	if dials.Load() > 1 {
		t.Errorf("it connected %d times", dials.Load())
	}
}
