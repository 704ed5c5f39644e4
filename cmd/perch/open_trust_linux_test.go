package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/lab/fakeserver"
	"github.com/perchdb/perch/internal/lab/knownbug"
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

// Only a and b know that c was removed, and they are down.
func TestARemovedNodeGetsNoPasswordWhileTheRestAreDown(t *testing.T) {
	knownbug.Shows(t, "lone-removed-node-gets-the-password", "the removed node was sent the password", func(t *testing.T) {
		cluster, port := clusterOfOneSurvivor(t)
		cluster.Nodes[2].Admin = port.Addr().String()
		file := filepath.Join(t.TempDir(), "cluster.toml")
		text := bytes.NewBuffer(cluster.Marshal())
		user := newRootCommand()
		user.SetArgs([]string{"user", "root", "--admin", ""})
		user.SetOut(text)
		user.SetErr(io.Discard)
		mustSucceed(t, user.ExecuteContext(t.Context()))
		mustSucceed(t, os.WriteFile(file, text.Bytes(), 0o600))
		var hasPassword atomic.Bool
		removed := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if _, password, _ := r.BasicAuth(); password == "secret" {
				hasPassword.Store(true)
			}
			_, _ = fmt.Fprint(w, "[]")
		})}
		go func() { _ = removed.Serve(port) }()

		t.Setenv("PERCH_USER", "root")
		t.Setenv("PERCH_PASSWORD", "secret")
		for range trustTries {
			status := newRootCommand()
			status.SetArgs([]string{"status", "--config", file})
			status.SetOut(io.Discard)
			t.Log(status.ExecuteContext(t.Context()))
			if hasPassword.Load() {
				t.Fatal("the removed node was sent the password")
			}
		}
	})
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
