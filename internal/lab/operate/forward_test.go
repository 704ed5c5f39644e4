package operate

import (
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/certs"
)

func TestForwardedReadsUseTLSAndKeepTheirUsersRights(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, access.User{Name: "game", PasswordHash: hashOf(t, oldPassword), Write: []string{"bull:mine:"}})
	root, game := c.connect(c.file.Nodes[0].Client, "root", rootPassword), c.connect(c.file.Nodes[0].Client, "game", oldPassword)
	ask(t, root, "MSET", "bull:mine:k", "open", "bull:mine-not:k", "secret")
	c.must("roster", "pin", "", "n1")

	eventually(t, "a read goes over the link", func() bool {
		if got := ask(t, game, "GET", "bull:mine:k"); got != "open" {
			t.Fatalf("GET gave %s", got)
		}
		return c.hasForwarded(0)
	})
	for _, command := range [][]any{{"GET", "bull:mine-not:k"}, {"EVAL_RO", "return redis.call('GET', 'bull:mine-not:k')", 1, "bull:mine:k"}} {
		if got := ask(t, game, command...); strings.Contains(got, "secret") {
			t.Errorf("%v gave %s", command, got)
		}
	}
}

// hasForwarded reports whether a node has sent a read over the link.
func (c *cluster) hasForwarded(i int) bool {
	trust, err := certs.ForClient(c.file)
	check(c.t, err)
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, "https://"+c.file.Nodes[i].Admin+"/metrics", nil)
	check(c.t, err)
	request.SetBasicAuth("root", rootPassword)
	answer, err := (&http.Transport{TLSClientConfig: trust, DisableKeepAlives: true}).RoundTrip(request)
	check(c.t, err)
	defer answer.Body.Close()
	metrics, err := io.ReadAll(answer.Body)
	check(c.t, err)
	return regexp.MustCompile(`(?m)^perch_queries_forwarded_total [1-9]`).Match(metrics)
}
