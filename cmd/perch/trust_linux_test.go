package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/lab/fakeserver"
	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/sys/certs"
	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/sys/poll"
)

// trustTries lets a step be repeated if a busy machine makes it time out.
const trustTries = 10

func mustSucceed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openPort(t *testing.T) *net.TCPListener {
	port, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	mustSucceed(t, err)
	t.Cleanup(func() { _ = port.Close() })
	return port
}

// serveEach hangs up on each caller once serve returns.
func serveEach(port net.Listener, serve func(net.Conn)) {
	for {
		caller, err := port.Accept()
		if err != nil {
			return
		}
		go func() {
			defer caller.Close()
			serve(caller)
		}()
	}
}

// clusterOfOneSurvivor has an authority of its own. All of its addresses hang up, and the port has the key of node c.
func clusterOfOneSurvivor(t *testing.T) (*config.Cluster, net.Listener) {
	deadAddress := func() string {
		port := openPort(t)
		go serveEach(port, func(net.Conn) {})
		return port.Addr().String()
	}
	cluster := &config.Cluster{Name: "test", Certs: t.TempDir()}
	for _, name := range []string{"a", "b", "c"} {
		node := config.Node{Name: name, Region: name, Voter: true, Peer: deadAddress(), Client: deadAddress(), Admin: deadAddress()}
		cluster.Nodes = append(cluster.Nodes, node)
	}
	_, err := certs.Make(cluster, false)
	mustSucceed(t, err)
	key, err := tls.LoadX509KeyPair(filepath.Join(cluster.Certs, "node-c.crt"), filepath.Join(cluster.Certs, "node-c.key"))
	mustSucceed(t, err)
	return cluster, tls.NewListener(openPort(t), &tls.Config{Certificates: []tls.Certificate{key}})
}

// An eavesdropper keeps all that a server reads.
type eavesdropper struct {
	mu    sync.Mutex
	heard bytes.Buffer
}

func (e *eavesdropper) Write(p []byte) (int, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.heard.Write(p)
}

func (e *eavesdropper) hasHeard(text string) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return strings.Contains(e.heard.String(), text)
}

// serve answers each packet as a node that takes no proof would, by HTTP or RESP.
func (e *eavesdropper) serve(caller net.Conn) {
	for packet := make([]byte, 4096); ; {
		n, err := io.TeeReader(caller, e).Read(packet)
		answer := "-NOAUTH Authentication required.\r\n"
		switch {
		case err != nil:
			return
		case bytes.HasPrefix(packet[:n], []byte("GET")):
			answer = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n[]"
		case bytes.HasPrefix(packet[:n], []byte("POST")):
			answer = "HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n"
		}
		_, _ = io.WriteString(caller, answer)
	}
}

// Only a and b know that c was removed, and they are down.
func TestARemovedNodeGetsNoPasswordWhileTheRestAreDown(t *testing.T) {
	t.Setenv("PERCH_USER", "root")
	t.Setenv("PERCH_PASSWORD", "secret")
	run := func(out io.Writer, args ...string) error {
		command := newRootCommand()
		command.SetArgs(args)
		command.SetIn(strings.NewReader("key\tvalue\n"))
		command.SetOut(out)
		command.SetErr(io.Discard)
		return command.ExecuteContext(t.Context())
	}
	for name, logIn := range map[string]func(c *config.Cluster, file, flag string, sends bool) error{
		"status": func(_ *config.Cluster, file, flag string, _ bool) error {
			return run(io.Discard, "status", "--config", file, flag)
		},
		"import": func(_ *config.Cluster, file, flag string, _ bool) error {
			return run(io.Discard, "import", "--config", file, flag)
		},
		"the Go client": func(c *config.Cluster, _, _ string, sends bool) error {
			trust, _ := certs.ForClient(c)
			addrs := []string{c.Nodes[0].Client, c.Nodes[1].Client, c.Nodes[2].Client}
			_, err := client.New(t.Context(), client.Options{Addrs: addrs, TLS: trust, Username: "root", Password: "secret", SendPassword: sends})
			return err
		},
	} {
		for _, sends := range []bool{false, true} {
			cluster, port := clusterOfOneSurvivor(t)
			cluster.Nodes[2].Admin = port.Addr().String()
			if name != "status" {
				cluster.Nodes[2].Admin, cluster.Nodes[2].Client = cluster.Nodes[2].Client, cluster.Nodes[2].Admin
			}
			file, text := filepath.Join(t.TempDir(), "cluster.toml"), bytes.NewBuffer(cluster.Marshal())
			mustSucceed(t, run(text, "user", "root", "--admin", ""))
			mustSucceed(t, os.WriteFile(file, text.Bytes(), 0o600))
			removed := new(eavesdropper)
			go serveEach(port, removed.serve)

			hasPassword := func() bool { return removed.hasHeard("secret") || removed.hasHeard("cm9vdDpzZWNyZXQ") }
			hasLoggedIn := func() bool { return hasPassword() || removed.hasHeard("n=root") }
			for try := 0; try < trustTries && !hasLoggedIn(); try++ {
				t.Log(logIn(cluster, file, fmt.Sprint("--send-password=", sends), sends))
			}
			if !hasLoggedIn() || hasPassword() != sends {
				t.Errorf("%s, told to send the password (%v), has tried to log in (%v), and has sent it (%v)", name, sends, hasLoggedIn(), hasPassword())
			}
		}
	}
}

// A reloadWatch is a log that is closed by the line about a reload.
type reloadWatch chan struct{}

func (w reloadWatch) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "reloaded the certificates") {
		close(w)
	}
	return len(line), nil
}

func TestAnEdgeLeavesTheNodesOfADroppedAuthority(t *testing.T) {
	tool.SkipIfShort(t)
	old, nodePort := clusterOfOneSurvivor(t)
	node := fakeserver.Start(t, "c").Nodes[0]
	go serveEach(nodePort, func(caller net.Conn) {
		if plain, err := net.Dial("tcp", node.Client); err == nil {
			defer plain.Close()
			go func() { _, _ = io.Copy(caller, plain) }()
			_, _ = io.Copy(plain, caller)
		}
	})
	reloaded := make(reloadWatch)
	e := edgeFlags{authority: filepath.Join(old.Certs, "ca.crt")}
	e.Nodes = []string{nodePort.Addr().String()}
	e.Log = slog.New(slog.NewTextHandler(reloaded, nil))
	mustSucceed(t, e.loadCertificates())
	edgePort, err := poll.Listen(openPort(t))
	mustSucceed(t, err)
	server := e.newEdge()
	go func() { _ = server.Serve(t.Context(), edgePort) }()
	application := redis.NewClient(&redis.Options{Addr: edgePort.Addr().String(), Protocol: 2, DisableIdentity: true})
	defer func() { _ = application.Close() }()
	mustSucceed(t, writeThrough(t.Context(), application))

	next, _ := clusterOfOneSurvivor(t)
	mustSucceed(t, os.Rename(filepath.Join(next.Certs, "ca.crt"), e.authority))
	mustSucceed(t, syscall.Kill(os.Getpid(), syscall.SIGHUP))
	<-reloaded
	if writeThrough(t.Context(), application) == nil {
		t.Error("after the reload, a node of the dropped authority took a write")
	}
}

func TestAReloadKnowsWhetherItHasNewCertificates(t *testing.T) {
	old, _ := clusterOfOneSurvivor(t)
	next, _ := clusterOfOneSurvivor(t)
	e := edgeFlags{authority: filepath.Join(old.Certs, "ca.crt")}
	first, err := e.readCertificates()
	mustSucceed(t, err)
	again, err := e.readCertificates()
	mustSucceed(t, err)
	mustSucceed(t, os.Rename(filepath.Join(next.Certs, "ca.crt"), e.authority))
	renewed, err := e.readCertificates()
	mustSucceed(t, err)
	if !first.equals(again) || first.equals(renewed) {
		t.Errorf("the same files count as the same: %t; new ones do: %t", first.equals(again), first.equals(renewed))
	}
}

// writeThrough tags its write, since the fake node knows ONCE only after a tag.
func writeThrough(ctx context.Context, application *redis.Client) error {
	var write *redis.Cmd
	for range trustTries {
		write = application.Do(ctx, "TAGGED", "t", "SET", "k", "1")
		if fmt.Sprint(write.Val()) == "[t OK]" {
			return nil
		}
	}
	return fmt.Errorf("the write failed: %s", write)
}
