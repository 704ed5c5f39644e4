package node_test

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/sys/certs"
	"github.com/perchdb/perch/internal/sys/config"
)

// secured is a cluster with certificates and users, made by the real commands.
type secured struct {
	*cluster
	passwords map[string]string
	tls       *tls.Config
}

func newSecured(t *testing.T) *secured {
	c := &secured{cluster: newCluster(t, "a", "b", "c"), passwords: map[string]string{}}
	c.file.Certs = "certs"
	text := c.file.Marshal()
	for _, user := range [][]string{{"root", "--admin", ""}, {"game", "--write", "ent:", "--read", "ban:"}, {"matchmaker", "--admin", "match:"}, {"watcher", "--monitor"}} {
		var notes strings.Builder
		cmd := c.command(t.Context())
		cmd.Args, cmd.Stderr = append([]string{binary, "user"}, user...), &notes
		table, err := cmd.Output()
		c.check(err)
		text, c.passwords[user[0]] = append(text, table...), regexp.MustCompile(`is (\w+)`).FindStringSubmatch(notes.String())[1]
	}
	c.check(os.WriteFile(c.path("cluster.toml"), text, 0o644))
	c.refuses("perch certs", c.serveArgs("a")...)
	c.must("certs")
	file, err := config.Load(c.path("cluster.toml"))
	c.check(err)
	c.tls, err = certs.ForClient(file)
	c.check(err)
	c.start(c.names()...)
	c.refuses("needs a password", "init")
	c.as("root").must("init")
	return c
}

// as sets the user of the commands that follow.
func (c *secured) as(user string) *secured {
	c.env = []string{"PERCH_USER=" + user, "PERCH_PASSWORD=" + c.passwords[user]}
	return c
}

func (c *secured) do(user, node, want string, args ...any) {
	c.Helper()
	client := redis.NewClient(&redis.Options{Addr: c.node(node).Client, TLSConfig: c.tls, Username: user, Password: c.passwords[user], ReadTimeout: patience, MaxRetries: 20})
	defer func() { _ = client.Close() }()
	got := "NOLEASE"
	for end := time.Now().Add(patience); strings.Contains(got, "NOLEASE") && time.Now().Before(end); {
		got = fmt.Sprint(client.Do(c.Context(), args...).Result())
	}
	c.contains(got, want)
}

func (c *secured) fetch(user, request string) int {
	method, path, _ := strings.Cut(request, " ")
	r, err := http.NewRequest(method, "https://"+c.node("a").Admin+path, nil)
	c.check(err)
	if user != "" {
		r.SetBasicAuth(user, c.passwords[user])
	}
	response, err := (&http.Transport{TLSClientConfig: c.tls, DisableKeepAlives: true}).RoundTrip(r)
	c.check(err)
	c.check(response.Body.Close())
	return response.StatusCode
}

func TestSecureCluster(t *testing.T) {
	c := newSecured(t)
	c.checkClients()
	c.checkOperators()
	c.checkTools()
	c.checkStranger()

	backup := c.path("backup")
	c.as("root").must("backup", backup)
	public, err := os.ReadFile(backup) // which holds the stream
	c.check(err)
	for _, name := range c.names() {
		public = append(public, c.log(name)...)
	}
	for user, password := range c.passwords {
		if strings.Contains(string(public), password) || strings.Contains(string(public), "pbkdf2") {
			t.Errorf("the password of %s, or a hash, is in a log or the backup", user)
		}
	}
}

func (c *secured) checkClients() {
	c.as("root").must("roster", "pin", "ban:", "a") // so c forwards reads of these
	c.do("root", "a", "OK", "MSET", "ban:1", "cheating", "secret", "41")
	c.do("game", "c", "cheating", "GET", "ban:1")
	c.do("", "c", "NOAUTH", "GET", "ban:1")
	c.do("watcher", "c", "NOPERM", "GET", "ban:1")
	c.do("game", "c", "NOPERM", "XRANGE", "perch:log", "-", "+")
	c.do("root", "a", "42", "ONCE", "guessed", "INCR", "secret")
	c.do("game", "b", "OK", "ONCE", "guessed", "SET", "ent:1", "sword")
	c.do("root", "c", "42", "ONCE", "guessed", "INCR", "secret")

	plain := redis.NewClient(&redis.Options{Addr: c.node("a").Client, Username: "root", Password: c.passwords["root"], MaxRetries: -1, ReadTimeout: patience})
	defer func() { _ = plain.Close() }()
	if plain.Ping(c.Context()).Err() == nil {
		c.Error("a client without TLS was served")
	}
}

func (c *secured) checkOperators() {
	for _, request := range []string{"GET /", "GET /page/events", "GET /pulse", "GET /status", "GET /metrics", "GET /debug/pprof/heap", "GET /debug/pprof/trace", "GET /backup", "PUT /restore", "POST /do/recover"} {
		if stranger, game := c.fetch("", request), c.fetch("game", request); stranger != http.StatusUnauthorized || game != http.StatusForbidden {
			c.Errorf("%s: %d without a password, and %d for a user without the right", request, stranger, game)
		}
	}
	if got := fmt.Sprint(c.fetch("", "GET /healthz"), c.fetch("watcher", "GET /metrics"), c.fetch("watcher", "GET /backup")); got != "200 200 403" {
		c.Error(got)
	}
	if code := c.fetch("", "GET /readyz"); code != http.StatusOK && code != http.StatusServiceUnavailable {
		c.Error("/readyz:", code)
	}
	c.as("matchmaker").must("roster", "pin", "match:eu:", "b")
	c.refuses("may not administer", "roster", "pin", "m", "b")
	c.refuses("may not administer", "backup", c.path("stolen"))
	c.refuses("may not administer", "member", "remove", "c")
	c.env[1] += "x"
	c.refuses("wrong", "status")
}

func (c *secured) checkTools() {
	c.check(os.WriteFile(c.path("keys.tsv"), []byte("ent:2\tshield\n"), 0o600))
	c.as("game").must("import", c.path("keys.tsv"))
	c.do("game", "b", "shield", "GET", "ent:2")
	c.as("root").must("bench", "--load-only", "--keys", "1000")
	c.must("verify", "--duration", "1s", "--rate", "50", "--load", "0", "--out", c.path("verify"))
}

// checkStranger puts in c's place a node whose certificate is right but for its authority.
func (c *secured) checkStranger() {
	c.terminate("c")
	stranger := emptyCluster(c.T)
	stranger.file = c.file
	stranger.writeFile()
	stranger.must("certs")
	stranger.start("c")
	for end := time.Now().Add(patience); !strings.Contains(stranger.log("c"), "certificate") || !strings.Contains(c.log("a"), "certificate"); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(end) {
			c.Fatal("nobody complains of a certificate")
		}
	}
	stranger.await(func(n admin.NodeStatus) bool { return n.ClusterID == 0 && len(n.Peers) == 0 }, "c")
	stranger.kill("c")

	// With the true certificate, an empty node gets its snapshot.
	c.check(os.RemoveAll(c.path("c")))
	c.start("c")
	c.as("root").await(ready, "c")
	c.do("game", "c", "sword", "GET", "ent:1")
}

func TestOpenNetworkNeedsSecurityOrConsent(t *testing.T) {
	c := newCluster(t, "a")
	_, port, _ := net.SplitHostPort(c.file.Nodes[0].Peer)
	c.file.Nodes[0].Peer, c.file.Certs = "192.0.2.1:"+port, "certs"
	c.writeFile()
	c.must("certs")
	c.refuses("--insecure", c.serveArgs("a")...) // TLS without users is not enough
}
