package admin

import (
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/peer/transport"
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

// A rule over a metric that has been renamed would be silent for ever.
func TestAlertsUseRealMetricsAndAreExplained(t *testing.T) {
	node := fakeNode{view: View{Replica: &replica.Status{Peers: []replica.PeerStatus{{Node: "b"}}}, Expires: time.Now()}}
	node.view.Traffic = map[wire.NodeID]transport.Traffic{"b": {UDP: true}}
	node.view.Files.Digests = map[string]string{"users": "0"}
	scraped := httptest.NewRecorder()
	metricsHandler(node).ServeHTTP(scraped, httptest.NewRequest("GET", "/metrics", nil))
	rules, guide := readFile(t, "../../../deploy/alerts.yml"), readFile(t, "../../../docs/operations.md")
	for _, metric := range regexp.MustCompile(`perch_\w+`).FindAllString(rules, -1) {
		if !regexp.MustCompile(`(?m)^` + metric + `[ {]`).Match(scraped.Body.Bytes()) {
			t.Errorf("there is no metric %s", metric)
		}
	}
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
