package operate

import (
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/lab/harness"
	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/sys/access"
)

func TestToolsForRedisSeeANode(t *testing.T) {
	t.Parallel()
	program := tool.Need(t, "prometheus-redis-exporter")
	c := startCluster(t, 1, access.User{Name: "prometheus", PasswordHash: hashOf(t, oldPassword), Monitor: true})
	node := c.file.Nodes[0].Client
	root := c.connect(node, "root", rootPassword)
	ask(t, root, "CONFIG", "SET", "slowlog-log-slower-than", 0)
	ask(t, root, "GET", "absent")
	for i := range 20 {
		ask(t, root, "SET", fmt.Sprint("plain:", i), "v")
		ask(t, root, "GET", fmt.Sprint("plain:", i))
		ask(t, root, "SET", fmt.Sprint("brief:", i), "v", "EX", 1000)
	}

	slow, err := root.SlowLogGet(t.Context(), 1).Result()
	check(t, err)
	mustContain(t, slow, "SET brief:19 v EX 1000")
	self, err := root.ClientInfo(t.Context()).Result()
	check(t, err)
	mustContain(t, self.User+" "+self.LibName, "root go-redis")

	eventually(t, "INFO counts the keys", func() bool { return strings.Contains(ask(t, root, "INFO", "keyspace"), "db0:keys=40,expires=20,") })

	address, logPath := harness.FreeAddress(), filepath.Join(c.dir, "exporter.log")
	exporter, err := harness.Start(exec.Command(program, "-web.listen-address", address, "-redis.addr", "rediss://"+node,
		"-redis.user", "prometheus", "-redis.password", oldPassword, "-tls-ca-cert-file", filepath.Join(c.file.Certs, "ca.crt"),
		"-export-client-list", "-connection-timeout", patience.String()), logPath)
	check(t, err)
	t.Cleanup(exporter.Kill)
	var scraped []byte
	eventually(t, "the exporter answers", func() bool {
		answer, err := (&http.Client{Timeout: patience}).Get("http://" + address + "/metrics")
		if err != nil {
			return false
		}
		defer func() { _ = answer.Body.Close() }()
		scraped, err = io.ReadAll(answer.Body)
		return err == nil
	})
	for _, line := range []string{
		`up 1`, `exporter_last_scrape_error{err=""} 0`, `instance_info{.*role="master"`, `uptime_in_seconds `, `connected_clients [1-9]`,
		`memory_used_bytes [1-9]`, `memory_max_bytes 5.36870912e\+08`, `config_maxclients [1-9]`, `cpu_user_seconds_total `,
		`commands_processed_total [1-9]`, `commands_total{cmd="set"} [1-9]`, `commands_duration_seconds_total{cmd="set"} [0.]*[1-9]`,
		`keyspace_hits_total [1-9]`, `keyspace_misses_total 1`, `net_input_bytes_total [1-9]`, `net_output_bytes_total [1-9]`,
		`db_keys{db="db0"} [1-9]`, `db_keys_expiring{db="db0"} [1-9]`, `evicted_keys_total 0`, `rejected_connections_total 0`,
		`slowlog_length [1-9]`, `slowlog_last_id [1-9]`, `connected_client\w+{.*name="redis_exporter"`,
	} {
		if !regexp.MustCompile(`(?m)^redis_` + line).Match(scraped) {
			t.Errorf("there is no line redis_%s", line)
		}
	}
	if log := textOf(logPath); strings.Contains(log, "level=error") {
		t.Errorf("the exporter complains: %s", log)
	}
}
