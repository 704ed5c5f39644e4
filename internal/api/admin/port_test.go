package admin

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/config"
)

const testPlaces = 2 * maxViewers

var readyNode = fakeNode{view: View{Cluster: "c", Replica: &replica.Status{Ready: true}, Leased: true}}

type testPort struct {
	t       *testing.T
	address string
}

func startPort(t *testing.T, n Node, users *access.Users) testPort {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	cluster := &config.Cluster{Nodes: []config.Node{{Admin: "use-1.example.net:8401"}}}
	server := NewServer(n, users, Page{Cluster: cluster}, slog.New(slog.DiscardHandler))
	t.Cleanup(func() { _ = server.Close() })
	go func() {
		_ = Port{Cluster: cluster, MaxStrangers: testPlaces, MaxOperators: testPlaces}.Serve(server, l)
	}()
	return testPort{t, l.Addr().String()}
}

type testCaller struct {
	net.Conn
	in *bufio.Reader
}

func (p testPort) dial() testCaller {
	conn, err := net.Dial("tcp", p.address)
	if err != nil {
		p.t.Fatal(err)
	}
	p.t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(8 * time.Second)) // before any timeout of the server's
	return testCaller{conn, bufio.NewReader(conn)}
}

// ask returns the answer's status, or zero.
func (c testCaller) ask(request, host string, headers ...string) int {
	_, _ = fmt.Fprintf(c, "%s HTTP/1.1\r\nHost: %s\r\n%s\r\n", request, host, strings.Join(append(headers, ""), "\r\n"))
	response, err := http.ReadResponse(c.in, nil)
	if err != nil {
		return 0
	}
	_, _ = io.Copy(io.Discard, response.Body)
	return response.StatusCode
}

// open sends a request, and leaves its answer to the caller.
func (c testCaller) open(request string) *bufio.Reader {
	_, _ = fmt.Fprintf(c, "%s HTTP/1.1\r\nHost: localhost\r\n\r\n", request)
	return c.in
}

func (c testCaller) isClosed() bool {
	_, err := c.in.ReadByte()
	timeout, ok := err.(net.Error)
	return err != nil && (!ok || !timeout.Timeout())
}

func TestWebPagesAreKeptOut(t *testing.T) {
	p := startPort(t, readyNode, nil)
	for _, test := range []struct {
		request, host, site string
		code                int
	}{
		{"GET /status", "127.0.0.1:8401", "", http.StatusOK},
		{"GET /status", "[::1]:8401", "same-origin", http.StatusOK},
		{"GET /status", "LOCALHOST:8401", "none", http.StatusOK},
		{"GET /status", "use-1.example.net", "", http.StatusOK},
		{"GET /readyz", "balancer.example.net", "", http.StatusOK},
		{"GET /", "localhost", "cross-site", http.StatusOK},

		{"GET /status", "evil.example:8401", "same-origin", http.StatusMisdirectedRequest},
		{"POST /do/remove", "127.0.0.1.evil.example", "same-origin", http.StatusMisdirectedRequest},
		{"GET /debug/pprof/", "localhost", "cross-site", http.StatusForbidden},
		{"GET /status", "localhost", "same-site", http.StatusForbidden},
	} {
		if got := p.dial().ask(test.request, test.host, "Sec-Fetch-Site: "+test.site); got != test.code {
			t.Errorf("%+v: got %d", test, got)
		}
	}
}

func TestLongHeadersAreRefused(t *testing.T) {
	got := startPort(t, readyNode, nil).dial().ask("GET /healthz", "localhost", "X: "+strings.Repeat("x", 2*maxHeaderBytes))
	if got != http.StatusRequestHeaderFieldsTooLarge {
		t.Error("got", got)
	}
}

func TestAFloodEndsOnlyItsOwnConnections(t *testing.T) {
	const password = "the-same-for-them-all"
	hash, err := access.HashPassword(password)
	if err != nil {
		t.Fatal(err)
	}
	p := startPort(t, readyNode, access.NewUsers([]access.User{
		{Name: "root", PasswordHash: hash, Admin: []string{""}},
		{Name: "monitor", PasswordHash: hash, Monitor: true},
	}))
	status := func(c testCaller, user string) {
		t.Helper()
		request := http.Request{Header: http.Header{}}
		request.SetBasicAuth(user, password)
		if got := c.ask("GET /status", "localhost", "Authorization: "+request.Header.Get("Authorization")); got != http.StatusOK {
			t.Fatalf("%s got %d", user, got)
		}
	}
	operator, firstMonitor, firstStranger := p.dial(), p.dial(), p.dial()
	status(operator, "root")
	status(firstMonitor, "monitor")
	for range 3 * testPlaces {
		p.dial()
		status(p.dial(), "monitor")
	}
	if !firstStranger.isClosed() || !firstMonitor.isClosed() {
		t.Error("the connections are not bounded")
	}
	status(operator, "root")
	if probe := p.dial(); probe.ask("GET /readyz", "localhost") != http.StatusOK || !probe.isClosed() {
		t.Error("a health check was not answered, or its connection was kept")
	}
}

func TestOnlyARequestThatTookATurnKeepsItsConnection(t *testing.T) {
	p := startPort(t, readyNode, nil)
	for range maxViewers {
		if _, err := http.ReadResponse(p.dial().open("GET /page/events"), nil); err != nil {
			t.Fatal(err)
		}
	}
	for request, code := range map[string]int{
		"GET /page/events":  http.StatusServiceUnavailable,
		"POST /do/nonsense": http.StatusBadRequest,
	} {
		c := p.dial()
		if got := c.ask(request, "localhost"); got != code {
			t.Errorf("%s: got %d", request, got)
		}
		if c.ask("GET /healthz", "localhost") != 0 {
			t.Errorf("%s: the connection was kept", request)
		}
	}
}

// A slowNode notes whether two reports were ever made at once.
type slowNode struct {
	fakeNode
	reporting  *atomic.Int64
	overlapped *atomic.Bool
}

func (n slowNode) Usage() Usage {
	if n.reporting.Add(1) > 1 {
		n.overlapped.Store(true)
	}
	time.Sleep(10 * time.Millisecond)
	n.reporting.Add(-1)
	return Usage{}
}

func TestReportsAreMadeOneAtATime(t *testing.T) {
	n := slowNode{readyNode, new(atomic.Int64), new(atomic.Bool)}
	p := startPort(t, n, nil)
	codes := make(chan int)
	for range 8 {
		c := p.dial()
		go func() { codes <- c.ask("GET /metrics", "localhost") }()
	}
	for range 8 {
		if code := <-codes; code != http.StatusOK {
			t.Error("got", code)
		}
	}
	if n.overlapped.Load() {
		t.Error("two were made at once")
	}
}
