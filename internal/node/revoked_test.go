package node_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/sys/certs"
	"github.com/perchdb/perch/internal/sys/config"
)

// listenAs takes over a port of a node that has stopped, with that node's key.
func (c *secured) listenAs(name, address string) net.Listener {
	key, err := tls.LoadX509KeyPair(c.path("certs/node-"+name+".crt"), c.path("certs/node-"+name+".key"))
	c.check(err)
	port, err := tls.Listen("tcp", address, &tls.Config{Certificates: []tls.Certificate{key}})
	c.check(err)
	c.Cleanup(func() { _ = port.Close() })
	return port
}

// openPage returns the events of a node's status page, once some pulses have come.
func (c *secured) openPage(ctx context.Context, name string) (cluster string, rest *bufio.Scanner) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+c.node(name).Admin+"/page/events", nil)
	c.check(err)
	request.SetBasicAuth("root", c.passwords["root"])
	response, err := (&http.Transport{TLSClientConfig: c.tls, DisableKeepAlives: true}).RoundTrip(request)
	c.check(err)
	c.Cleanup(func() { _ = response.Body.Close() })
	rest = bufio.NewScanner(response.Body)
	for i := 0; i < 30 && rest.Scan(); i++ {
		if i == 1 {
			cluster = rest.Text()
		}
	}
	return cluster, rest
}

func TestARemovedNodeGetsNoOperatorsPassword(t *testing.T) {
	c := newSecured(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
	defer cancel()
	_, earlierPage := c.openPage(ctx, "a")
	c.as("root").must("member", "remove", "c")
	c.exitCode("c")
	var passwords atomic.Int32
	thief := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, _, given := r.BasicAuth(); given {
			passwords.Add(1)
			cancel()
		}
		_, _ = fmt.Fprint(w, `["a", "b"]`)
	})}
	port := c.listenAs("c", c.node("c").Admin)
	for earlierPage.Scan() { // It ends, so that the browser asks for the new list of nodes.
	}
	c.check(ctx.Err())
	c.do("game", "b", "OK", "SET", "ent:1", "so b has seen the removal")
	go func() { _ = thief.Serve(port) }()

	c.contains(c.must("status"), "c was removed")
	c.must("master", "show")
	if cluster, _ := c.openPage(ctx, "b"); !strings.Contains(cluster, `"a"`) || strings.Contains(cluster, `"name":"c"`) {
		t.Errorf("the page has the nodes %s", cluster)
	}
	if passwords.Load() > 0 {
		t.Error("the removed node was sent a password")
	}
}

func TestAReloadShutsOutThePeersOfADroppedAuthority(t *testing.T) {
	c := newSecured(t)
	c.do("game", "c", "OK", "SET", "ent:1", "old")
	outsider := redis.NewClient(&redis.Options{Addr: c.node("c").Client, TLSConfig: c.tls, Username: "game", Password: c.passwords["game"], ReadTimeout: patience})
	defer func() { _ = outsider.Close() }()

	c.check(os.RemoveAll(c.path("certs")))
	c.must("certs")
	file, err := config.Load(c.path("cluster.toml"))
	c.check(err)
	c.tls, err = certs.ForClient(file)
	c.check(err)
	c.signal(syscall.SIGHUP, "a", "b")
	c.eventually("the reloads", func() bool {
		return strings.Contains(c.log("a"), "reloaded the") && strings.Contains(c.log("b"), "reloaded the")
	})
	c.eventually("c to refuse reads", func() bool { return redis.HasErrorPrefix(outsider.Get(t.Context(), "ent:1").Err(), "NOLEASE") })
	c.do("game", "a", "old", "GET", "ent:1")
}

func TestARemovedNodeGetsNoClientsPassword(t *testing.T) {
	c := newSecured(t)
	options := client.Options{TLS: c.tls, Username: "game", Password: c.passwords["game"], Timeout: patience}
	for _, name := range c.names() {
		options.Addrs = append(options.Addrs, c.node(name).Client)
	}
	earlier, err := client.New(t.Context(), options)
	c.check(err)
	c.as("root").must("member", "remove", "c")
	c.exitCode("c")
	c.do("game", "a", "OK", "SET", "ent:1", "so a has seen the removal")
	c.do("game", "b", "OK", "SET", "ent:1", "and b")
	port := c.listenAs("c", c.node("c").Client)
	overhear := func() string {
		caller, err := port.Accept()
		if err != nil {
			return ""
		}
		defer caller.Close()
		_, _ = fmt.Fprint(caller, "*0\r\n")
		heard, _ := io.ReadAll(caller)
		return string(heard)
	}
	heard := overhear()
	earlier.Close()

	options.Region = c.node("a").Region
	later, err := client.New(t.Context(), options)
	c.check(err)
	defer later.Close()
	c.check(later.Set(t.Context(), "ent:1", []byte("sword")))
	heard += overhear() + overhear() // The first may be the earlier client's last.
	if strings.Contains(heard, options.Password) {
		t.Errorf("the removed node was sent %q", heard)
	}
}
