package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/diagnosis"
	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/peer/transport"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

func readFile(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// A query over a metric that has been renamed would be silent for ever.
func checkMetricsExist(t *testing.T, queries string) {
	node := fakeNode{view: View{Replica: &replica.Status{Peers: []replica.PeerStatus{{Node: "b"}}}, Expires: time.Now()}}
	node.view.Replica.Members = []wire.Member{{Node: "b", Voter: true, Share: share.None}}
	node.view.Traffic = map[wire.NodeID]transport.Traffic{"b": {UDP: true}}
	node.view.Files.Digests = map[string]string{"users": "0"}
	node.usage.Commands = func() diagnosis.Usage { return diagnosis.Usage{{User: "game", Command: "GET"}: {}} }
	node.usage.Stream = func() (kv.StreamReport, bool) { return kv.StreamReport{Groups: []kv.GroupReport{{Name: "\xff"}}}, true }
	scraped := httptest.NewRecorder()
	metricsHandler(node).ServeHTTP(scraped, httptest.NewRequest("GET", "/metrics", nil))
	ofEdge := NewEdgeServer(func(context.Context) edge.Status { return edge.Status{} })
	ofEdge.Handler.ServeHTTP(scraped, httptest.NewRequest("GET", "/metrics", nil))
	for _, metric := range regexp.MustCompile(`(perch|process)_\w+`).FindAllString(queries, -1) {
		if !regexp.MustCompile(`(?m)^` + metric + `[ {]`).Match(scraped.Body.Bytes()) {
			t.Errorf("there is no metric %s", metric)
		}
	}
}

func TestAlertsUseRealMetricsAndAreExplained(t *testing.T) {
	rules, guide := readFile(t, "../../../deploy/alerts.yml"), readFile(t, "../../../docs/operations.md")
	checkMetricsExist(t, rules)
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(rules, -1) {
		if !strings.Contains(guide, "`"+alert[1]+"`") {
			t.Errorf("the operator's guide does not explain %s", alert[1])
		}
	}
}

func TestAlertsFire(t *testing.T) {
	tool.Need(t, "promtool")
	if out, err := exec.Command("promtool", "test", "rules", "../../../deploy/alerts_test.yml").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

func TestTheDashboardsQueriesAreValid(t *testing.T) {
	text := readFile(t, "../../../deploy/dashboard.json")
	checkMetricsExist(t, text)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	if err := json.Unmarshal([]byte(text), &dashboard); err != nil || len(dashboard.Panels) == 0 {
		t.Fatal("it has no panels:", err)
	}
	rules := "groups:\n- name: panels\n  rules:\n"
	for i, panel := range dashboard.Panels {
		for j, target := range panel.Targets {
			rules += fmt.Sprintf("  - {record: panel_%d_%d, expr: %q}\n", i, j, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	path := filepath.Join(t.TempDir(), "rules.yml")
	if err := os.WriteFile(path, []byte(rules), 0o600); err != nil {
		t.Fatal(err)
	}
	if out, err := exec.Command(tool.Need(t, "promtool"), "check", "rules", path).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}
