package devcluster

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/sys/config"
)

// TestMain lets the test binary stand in for perch, so that these tests check
// the harness whatever state the server is in.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || strings.HasPrefix(os.Args[1], "-") {
		// Under the race detector, each child would sleep a second before exiting.
		_ = os.Setenv("GORACE", os.Getenv("GORACE")+" atexit_sleep_ms=0")
		os.Exit(m.Run())
	}
	if err := fakePerch(os.Args[1], os.Args[2:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

func fakePerch(command string, args []string) error {
	flags := flag.NewFlagSet(command, flag.ExitOnError)
	path, name, data := flags.String("config", "", ""), flags.String("node", "", ""), flags.String("data", "", "")
	flags.Duration("clock-offset", 0, "")
	flags.Int("clock-drift-ppm", 0, "")
	if err := flags.Parse(args); err != nil {
		return err
	}
	if command == "host" {
		return fakeHost(*data)
	}
	c, err := config.Load(*path)
	if err != nil {
		return err
	}
	dir := folder(filepath.Dir(*path))
	if command == "init" {
		if _, err := os.Stat(dir.path("leader")); err == nil {
			return errors.New("the cluster already exists")
		}
		return setLeader(dir, c.Nodes[0].Name)
	}
	self, err := c.Node(*name)
	if err != nil {
		return err
	}
	return fakeNode{self, c, dir}.run()
}

// fakeHost runs a cluster until it is killed.
func fakeHost(dir string) error {
	if _, err := Start(context.Background(), testOptions(dir)); err != nil {
		return err
	}
	fmt.Println("ready")
	_, err := io.Copy(io.Discard, os.Stdin)
	return err
}

// setLeader tells all fake nodes who leads.
func setLeader(dir folder, name string) error {
	return os.WriteFile(dir.path("leader"), []byte(name), 0o644)
}

type fakeNode struct {
	config.Node
	cluster *config.Cluster
	dir     folder
}

func (n fakeNode) run() error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	client, clientErr := net.Listen("tcp", n.Client)
	peer, peerErr := net.Listen("tcp", n.Peer)
	if err := errors.Join(clientErr, peerErr); err != nil {
		return err
	}
	go acceptAll(client, n.serveInfo)
	go acceptAll(peer, echo)
	fmt.Println("serving")
	failed := make(chan error)
	go func() { failed <- http.ListenAndServe(n.Admin, n) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
		return nil
	}
}

func (n fakeNode) serveInfo(conn net.Conn) {
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		if lines.Text() == "INFO" {
			leader, _ := os.ReadFile(n.dir.path("leader"))
			info := fmt.Sprintf("# Perch\r\nperch_leader:%s\r\nperch_lease:held\r\n", leader)
			fmt.Fprintf(conn, "$%d\r\n%s\r\n", len(info), info)
		}
	}
}

func (n fakeNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var err error
	switch r.URL.Path {
	case "/readyz":
		_, err = os.Stat(n.dir.path("leader"))
	case "/crash":
		fmt.Println("panic: as asked", strings.Repeat("\na stack frame", 100))
		os.Exit(2)
	case "/sync":
		err = n.sync()
	case "/pid":
		_, err = io.WriteString(w, strconv.Itoa(os.Getpid()))
	case "/ping":
		err = n.ping(r.Context(), r.URL.RawQuery)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

func (n fakeNode) sync() error {
	file, err := os.Create(n.dir.path(n.Name + ".sync"))
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// ping has a byte echoed by another node, at the address in this node's file.
func (n fakeNode) ping(ctx context.Context, name string) error {
	other, err := n.cluster.Node(name)
	if err != nil {
		return err
	}
	conn, err := net.DialTimeout("tcp", other.Peer, time.Minute)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	if _, err := conn.Write([]byte{1}); err != nil {
		return err
	}
	_, err = conn.Read(make([]byte, 1))
	return err
}

func acceptAll(l net.Listener, serve func(net.Conn)) {
	for {
		conn, err := l.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			serve(conn)
		}()
	}
}

func echo(conn net.Conn) { _, _ = io.Copy(conn, conn) }
