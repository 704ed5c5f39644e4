package compat

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/devcluster"
	"github.com/perchdb/perch/internal/lab/geo"
	"github.com/perchdb/perch/internal/lab/harness"
	"github.com/perchdb/perch/internal/lab/tool"
)

// patience is only there to end a test that hangs.
const patience = 2 * time.Minute

// programs holds perch and the examples.
var programs string

func TestMain(m *testing.M) {
	programs = harness.Programs()
	harness.Main(m)
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startCluster starts a voter in each region, and returns their client addresses too.
func startCluster(t *testing.T, roundTripMS int, regions ...string) (_ *devcluster.Cluster, addresses []string) {
	return startReaders(t, 0, roundTripMS, regions...)
}

// startReaders is startCluster with so many readers beside each voter.
func startReaders(t *testing.T, readers, roundTripMS int, regions ...string) (_ *devcluster.Cluster, addresses []string) {
	return startWithClocks(t, 0, readers, roundTripMS, regions...)
}

// startWithClocks is startReaders with a bound on the clocks, unless that is zero.
func startWithClocks(t *testing.T, bound time.Duration, readers, roundTripMS int, regions ...string) (_ *devcluster.Cluster, addresses []string) {
	tool.SkipIfShort(t)
	file := filepath.Join(t.TempDir(), "geography.toml")
	text := fmt.Sprintf("regions = [\"%s\"]\ndefault_round_trip_ms = %d\n", strings.Join(regions, `", "`), roundTripMS)
	check(t, os.WriteFile(file, []byte(text), 0o644))
	geography, err := geo.Load(file)
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	dir := t.TempDir()
	c, err := devcluster.Start(ctx, devcluster.Options{
		Binary: harness.Perch(), Dir: dir, Geography: geography, ReadersPerRegion: readers, MaxClockOffset: bound,
		NoSlowSync: true, ServeArgs: []string{"--memory", "1GiB"},
	})
	check(t, err)
	t.Cleanup(func() { check(t, c.Stop()) })
	t.Cleanup(func() { showLogsOnFailure(t, dir) })
	for _, n := range c.Config().Nodes {
		addresses = append(addresses, n.Client)
	}
	return c, addresses
}

// showLogsOnFailure prints the end of each node's log, if the test has failed.
func showLogsOnFailure(t *testing.T, dir string) {
	if !t.Failed() {
		return
	}
	const maxShown = 8 << 10
	paths, _ := filepath.Glob(filepath.Join(dir, "*.log")) // the pattern is well formed
	for _, path := range paths {
		text, err := os.ReadFile(path)
		check(t, err)
		t.Logf("%s ends:\n%s", filepath.Base(path), text[max(len(text)-maxShown, 0):])
	}
}

func startPerch(t *testing.T) (address string) {
	t.Parallel()
	_, addresses := startCluster(t, 0, "use")
	return addresses[0]
}

// run returns what a program prints, and fails the test if the program does.
func run(t *testing.T, program string, args ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	out, err := exec.CommandContext(ctx, program, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", program, err, out)
	}
	return string(out)
}

// A conn speaks the protocol with no library in between.
type conn struct {
	net.Conn
	in *bufio.Reader
}

func dial(t testing.TB, network, address string) (*conn, error) {
	dialer := new(net.Dialer).DialContext
	if inMemory := bubble.NetworkOf(t); inMemory != nil {
		dialer = inMemory.Local.DialContext
	}
	socket, err := dialer(context.Background(), network, address)
	if err != nil {
		return nil, err
	}
	return &conn{socket, bufio.NewReader(socket)}, nil
}

// A reply keeps its exact spelling.
type reply struct {
	head     string // its first line
	text     string // of a bulk string
	elements []reply
}

func (r reply) String() string {
	raw := r.head + "\r\n"
	if r.head != "" && r.head[0] == '$' && r.head != "$-1" {
		raw += r.text + "\r\n"
	}
	for _, e := range r.elements {
		raw += e.String()
	}
	return raw
}

func (r reply) failed() bool { return strings.HasPrefix(r.head, "-") }

func (r reply) texts() (texts []string) {
	for _, e := range r.elements {
		texts = append(texts, e.text)
	}
	return texts
}

func readReply(in *bufio.Reader) (r reply, err error) {
	if r.head, err = in.ReadString('\n'); err != nil {
		return r, err
	}
	r.head = strings.TrimSuffix(r.head, "\r\n")
	n, _ := strconv.Atoi(r.head[1:])
	switch r.head[0] {
	case '$':
		if n >= 0 {
			text := make([]byte, n+2)
			_, err = io.ReadFull(in, text)
			r.text = string(text[:n])
		}
	case '%':
		n *= 2
		fallthrough
	case '*', '~', '>':
		r.elements = make([]reply, max(n, 0))
		for i := 0; i < n && err == nil; i++ {
			r.elements[i], err = readReply(in)
		}
	}
	return r, err
}

// pipeline sends commands together, and returns their replies.
func (c *conn) pipeline(timeout time.Duration, commands ...[]string) ([]reply, error) {
	var packet []byte
	for _, args := range commands {
		packet = resp.AppendCommand(packet, args...)
	}
	_ = c.SetDeadline(time.Now().Add(timeout)) // if that fails, so does the write
	_, err := c.Write(packet)
	replies := make([]reply, len(commands))
	for i := 0; i < len(replies) && err == nil; i++ {
		replies[i], err = readReply(c.in)
	}
	return replies, err
}

// A session is a connection whose failure fails the test.
type session struct {
	*conn
	t *testing.T
}

// connect waits for the server to listen.
func connect(t *testing.T, network, address string) session {
	c, err := dial(t, network, address)
	for end := time.Now().Add(patience); err != nil && time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		c, err = dial(t, network, address)
	}
	check(t, err)
	t.Cleanup(func() { _ = c.Close() })
	return session{c, t}
}

func (s session) all(commands ...[]string) []reply {
	s.t.Helper()
	replies, err := s.pipeline(patience, commands...)
	check(s.t, err)
	return replies
}

func (s session) do(args ...string) reply { return s.all(args)[0] }
